package resp

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kiwave/kvgate/internal/admission"
	"github.com/kiwave/kvgate/internal/wire"
)

const refusalPrefix = "-OVERLOADED retry_after_ms=100 not applied"

// connectThroughPipe serves a connection in memory, which works in virtual time.
func connectThroughPipe(t *testing.T, server *Server) *testClient {
	local, remote := net.Pipe()
	server.startSession(remote)
	return &testClient{t, local, bufio.NewReaderSize(local, 256)}
}

// isPipelineServed sends writeCount writes to different partitions, which must all be served or all refused.
func (c *testClient) isPipelineServed(writeCount int) bool {
	var commands strings.Builder
	for index := range writeCount {
		fmt.Fprintf(&commands, "SET key%d value\r\n", index)
	}
	_, _ = io.WriteString(c, commands.String())
	var replies []string
	for range writeCount {
		reply, _ := c.reader.ReadString('\n')
		replies = append(replies, reply)
		if reply != replies[0] || reply != "+OK\r\n" && !strings.HasPrefix(reply, refusalPrefix) {
			c.t.Errorf("replies=%q, expected only OK or only refusals", replies)
		}
	}
	return replies[0] == "+OK\r\n"
}

// queueExecutor serves one round at a time, in 1 ms.
type queueExecutor struct {
	Executor
	shedding     admission.Shedding
	refusedCount atomic.Int64

	mutex     sync.Mutex
	idleAt    time.Time
	decisions []admission.Decision
}

func (e *queueExecutor) CountRefusedAction() { e.refusedCount.Add(1) }

func (e *queueExecutor) FindShedding(time.Time, []byte) admission.Shedding { return e.shedding }

func (e *queueExecutor) ExecuteIndependent(operations []*wire.Operation, _ time.Duration, decision admission.Decision, results []*wire.Result) []*wire.Result {
	e.mutex.Lock()
	delay := max(time.Until(e.idleAt), 0) + time.Millisecond
	e.idleAt, e.decisions = time.Now().Add(delay), append(e.decisions, decision)
	e.mutex.Unlock()
	time.Sleep(delay)
	for range operations {
		results = append(results, &wire.Result{Value: []byte("+OK\r\n")})
	}
	return results
}

func runWithQueue(t *testing.T, shedding admission.Shedding, test func(*testing.T, *queueExecutor, *Server)) {
	synctest.Test(t, func(t *testing.T) {
		executor := &queueExecutor{shedding: shedding}
		server := NewServer(executor, Options{})
		defer server.Close()
		test(t, executor, server)
	})
}

func TestGatewayLevelAdmitsWholeActionsOfAConnection(t *testing.T) {
	shedding := admission.Shedding{Level: 1}
	runWithQueue(t, shedding, func(t *testing.T, executor *queueExecutor, server *Server) {
		connection, servedCount := connectThroughPipe(t, server), 0
		for range 300 {
			time.Sleep(time.Second)
			if !connection.isPipelineServed(2) {
				continue
			}
			if servedCount++; !connection.isPipelineServed(2) {
				t.Fatal("the second pipeline of an admitted action was refused")
			}
		}
		// The level admits 110 of 300 actions, with a standard deviation of 8.
		if servedCount < 60 || servedCount > 160 {
			t.Errorf("served_count=%d, expected about 110", servedCount)
		}
		if refusedCount := int(executor.refusedCount.Load()); refusedCount != 300-servedCount {
			t.Errorf("refused_count=%d, expected %d", refusedCount, 300-servedCount)
		}
		for index, decision := range executor.decisions {
			if decision.Level != shedding.Level || decision.InProgress != (index%2 == 1) || shedding.Refuses(time.Now(), &admission.RequestInfo{ActionID: decision.ActionID}) {
				t.Fatalf("round %d has decision=%+v, expected an admitted rank at level 1, in progress after a pipeline's first round", index, decision)
			}
		}
	})
}

func TestActionContinuesOnAnotherConnection(t *testing.T) {
	runWithQueue(t, admission.Shedding{Level: 1}, func(t *testing.T, _ *queueExecutor, server *Server) {
		for servedCount := 0; servedCount < 30; time.Sleep(time.Second) {
			if !connectThroughPipe(t, server).isPipelineServed(2) {
				continue
			}
			time.Sleep(time.Millisecond)
			if servedCount++; !connectThroughPipe(t, server).isPipelineServed(2) {
				t.Fatal("the second pipeline of an admitted action was refused")
			}
		}
	})
}

func TestShedCrossPartitionWriteIsARefusal(t *testing.T) {
	runWithQueue(t, admission.Shedding{Level: 100}, func(t *testing.T, _ *queueExecutor, server *Server) {
		connection := connectThroughPipe(t, server)
		connection.exchange("KVGATE.CROSSPARTITION SPLIT;MSET a 1 b 2;PING;HSCAN a 0", "+OK", refusalPrefix, "+PONG", refusalPrefix)
	})
}

func TestClosedLoopAtFullSpeedIsNotRefused(t *testing.T) {
	runWithQueue(t, admission.Shedding{}, func(t *testing.T, _ *queueExecutor, server *Server) {
		var clients sync.WaitGroup
		for range 50 {
			connection := connectThroughPipe(t, server)
			clients.Go(func() {
				for range 8 {
					if !connection.isPipelineServed(16) {
						t.Error("a pipeline was refused")
					}
				}
			})
		}
		clients.Wait()
	})
}

// The executor serves 250 pipelines per second. Without shedding, the last of the burst would wait 16 s.
func TestLongReplyWaitsShedNewPipelines(t *testing.T) {
	runWithQueue(t, admission.Shedding{}, func(t *testing.T, _ *queueExecutor, server *Server) {
		offerPipelines := func(interval, duration time.Duration) (promptCount, refusedCount int32) {
			var clients sync.WaitGroup
			var prompt, refused atomic.Int32
			for range duration / interval {
				time.Sleep(interval)
				connection := connectThroughPipe(t, server)
				clients.Go(func() {
					defer connection.Close()
					if startedAt := time.Now(); !connection.isPipelineServed(4) {
						refused.Add(1)
					} else if time.Since(startedAt) < DefaultTimeout {
						prompt.Add(1)
					}
				})
			}
			clients.Wait()
			return prompt.Load(), refused.Load()
		}
		if _, refusedCount := offerPipelines(7*time.Millisecond, 2*time.Second); refusedCount > 0 {
			t.Errorf("refused_count=%d at 60%% load, expected 0", refusedCount)
		}
		promptCount, refusedCount := offerPipelines(800*time.Microsecond, 4*time.Second)
		if promptCount < 500 || refusedCount < 2500 {
			t.Errorf("of 5,000 pipelines, %d were served within the timeout and %d refused, expected at least 500 and 2,500", promptCount, refusedCount)
		}
	})
}
