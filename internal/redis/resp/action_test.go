package resp

import (
	"fmt"
	"io"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kiwave/kvgate/internal/admission"
	"github.com/kiwave/kvgate/internal/wire"
)

const roundTripTime = 10 * time.Millisecond

// priorityExecutor refuses the first request of an action with a negative priority, and answers any other
// with OK after roundTripTime.
type priorityExecutor struct {
	queueExecutor
	startCount int
	timeouts   []time.Duration
}

func (e *priorityExecutor) StartAction(_ uint64, priority int32) ActionExecutor {
	e.startCount++
	var firstRequest sync.Once
	return func(operations []*wire.Operation, timeout time.Duration, _ admission.Decision, results []*wire.Result) []*wire.Result {
		result := &wire.Result{Value: okReply}
		if priority < 0 {
			firstRequest.Do(func() { result = shedRefusal })
		}
		e.mutex.Lock()
		e.timeouts = append(e.timeouts, timeout)
		e.mutex.Unlock()
		time.Sleep(roundTripTime)
		return append(results, slices.Repeat([]*wire.Result{result}, len(operations))...)
	}
}

// runWithActions sheds every command outside an action.
func runWithActions(t *testing.T, test func(*testing.T, *priorityExecutor, *Server)) {
	synctest.Test(t, func(t *testing.T) {
		executor := &priorityExecutor{queueExecutor: queueExecutor{shedding: admission.Shedding{Level: 100}}}
		server := NewServer(executor, Options{})
		defer server.Close()
		test(t, executor, server)
	})
}

func TestActionIsDecidedOnceForAllConnections(t *testing.T) {
	runWithActions(t, func(t *testing.T, executor *priorityExecutor, server *Server) {
		for range 3 {
			connectThroughPipe(t, server).exchange("KVGATE.ACTION low PRIORITY -1;SET a 1;SET b 1;KVGATE.ACTION high;SET a 1;SET b 1;KVGATE.ACTION;SET a 1",
				"+OK", refusalPrefix, refusalPrefix, "+OK", "+OK", "+OK", "+OK", refusalPrefix)
		}
		if executor.startCount != 2 || len(executor.timeouts) != 7 {
			t.Errorf("start_count=%d and request_count=%d, expected 2 and 7", executor.startCount, len(executor.timeouts))
		}
		time.Sleep(refusalLifetime)
		connectThroughPipe(t, server).exchange("KVGATE.ACTION low;SET a 1;RESET;SET a 1", "+OK", "+OK", "+RESET", refusalPrefix)
	})
}

func TestActionsOfOneConnectionAreConcurrent(t *testing.T) {
	runWithActions(t, func(t *testing.T, _ *priorityExecutor, server *Server) {
		const actionCount = 100
		connection := connectThroughPipe(t, server)
		for index := range actionCount {
			time.Sleep(roundTripTime / 7)
			_, err := fmt.Fprintf(connection, "KVGATE.ACTION %d PRIORITY %d ORDERING PARTITION\r\nSET a 1\r\nSET b 1\r\nKVGATE.ACTION\r\n", index, -(index % 2))
			requireNoError(t, err)
		}
		sentAt := time.Now()
		for range actionCount / 2 {
			connection.expectLines("+OK", "+OK", "+OK", "+OK", "+OK", refusalPrefix, refusalPrefix, "+OK")
		}
		if elapsed := time.Since(server.startedAt); time.Since(sentAt) != roundTripTime || elapsed > 16*roundTripTime {
			t.Errorf("the last action took %s of virtual time and all took %s, expected one round trip and at most 16", time.Since(sentAt), elapsed)
		}
	})
}

func TestActionDeadlineBoundsEachRound(t *testing.T) {
	runWithActions(t, func(t *testing.T, executor *priorityExecutor, server *Server) {
		connection := connectThroughPipe(t, server)
		connection.exchange("KVGATE.ACTION first TIMEOUT 20;SET a 1;SET b 1;SET c 1", "+OK", "+OK", "+OK", "-TIMEOUT not applied")
		connection.exchange("KVGATE.ACTION second TIMEOUT 60000;SET a 1", "+OK", "+OK")
		if expected := []time.Duration{2 * roundTripTime, roundTripTime, DefaultTimeout}; !slices.Equal(executor.timeouts, expected) {
			t.Errorf("timeouts=%v, expected %v", executor.timeouts, expected)
		}
	})
}

func TestUnadmittedActionsEvictNoAdmittedOne(t *testing.T) {
	table, executor := newActionTable(), &priorityExecutor{}
	admitted := table.findOrStartAction(executor, 1, 0)
	table.recordAdmission(admitted)
	for index := range uint64(2 * maxActionCount) {
		table.findOrStartAction(executor, index+2, 0)
	}
	if table.findOrStartAction(executor, 1, 0) != admitted || table.unadmitted.Len() != maxActionCount {
		t.Errorf("unadmitted_count=%d, expected %d and the admitted action to remain", table.unadmitted.Len(), maxActionCount)
	}
}

func TestRefusedActionCommandFailsTheCommandsAfterIt(t *testing.T) {
	connection := newFixture(t, Options{}).dial()
	for _, arguments := range []string{`""`, strings.Repeat("x", 129), "a PRIORITY", "a PRIORITY 3000000000", "a TIMEOUT -1", "a TIMEOUT 1.5", "a ORDERING none", "a COLOR red"} {
		connection.exchange("KVGATE.ACTION "+arguments+";INCR n;KVGATE.ACTION valid;GET n", "-ERR", "-ERR an earlier KVGATE.ACTION", "+OK", "$-1")
	}
	connection.exchange("MULTI;KVGATE.ACTION a;INCR n;EXEC;GET n;KVGATE.ACTION;GET n", "+OK", "-ERR", "-ERR", "-EXECABORT", "-ERR an earlier", "+OK", "$-1")
}

func TestInterleavedActionsKeepTheirOrder(t *testing.T) {
	for _, hasSegmentMemory := range []bool{true, false} {
		f := newFixture(t, Options{})
		if !hasSegmentMemory {
			requireNoError(t, f.server.segmentMemory.Acquire(t.Context(), maxSegmentBytes))
		}
		var commands, expected []string
		for index := range 600 {
			commands = append(commands, fmt.Sprintf("KVGATE.ACTION %d;INCR n%[1]d;MULTI;INCR n%[1]d;EXEC;PING", index%3))
			expected = append(expected, "+OK", fmt.Sprintf(":%d\r", index/3*2+1), "+OK", "+QUEUED", "*1", fmt.Sprintf(":%d\r", index/3*2+2), "+PONG")
		}
		connection := f.dial()
		connection.exchange(strings.Join(commands, ";")+";KVGATE.ACTION;INCR n2;KVGATE.ACTION last;INCR n2;QUIT", append(expected, "+OK", ":401", "+OK", ":402", "+OK")...)
		connection.expectClosed()
	}
}

func TestUnresolvedWriteBlocksOnlyItsAction(t *testing.T) {
	f := newFixture(t, Options{})
	f.executor.setIntercept(func(operation *wire.Operation) *wire.Result {
		if string(operation.PartitionKey) == "lost" {
			return wire.NewUnanswered(operation, "no quorum")
		}
		return nil
	})
	connection := f.dial()
	connection.exchange("KVGATE.ACTION first;SET lost 1", "+OK", "-OUTCOMEUNKNOWN")
	for index := range 3 * minSweepCount {
		connection.exchange(fmt.Sprintf("KVGATE.ACTION other%d;SET a 1", index), "+OK", "+OK")
	}
	connection.exchange("KVGATE.ACTION first;SET a 1", "+OK", "-UNAVAILABLE")
	f.executor.setIntercept(nil)
	connection.exchange("SET a 1", "+OK")
}

func TestSegmentsAreAnsweredAfterTheClientStopsWriting(t *testing.T) {
	connection := newFixture(t, Options{}).dial()
	_, err := io.WriteString(connection, "KVGATE.ACTION a\r\nINCR n\r\n")
	requireNoError(t, err)
	requireNoError(t, connection.Conn.(interface{ CloseWrite() error }).CloseWrite())
	connection.expectLines("+OK", ":1")
}
