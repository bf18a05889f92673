package resp

import (
	"io"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kiwave/kvgate/internal/admission"
	"github.com/kiwave/kvgate/internal/wire"
)

// timeoutExecutor lets all operations of a round time out, except for the first servedCount.
type timeoutExecutor struct {
	queueExecutor
	servedCount int
}

func (e *timeoutExecutor) ExecuteIndependent(operations []*wire.Operation, timeout time.Duration, _ admission.Decision, results []*wire.Result) []*wire.Result {
	time.Sleep(timeout)
	for index := range operations {
		result := wire.NewFailure(wire.CodeDeadlineExceeded, "no answer")
		if index < e.servedCount {
			result = &wire.Result{Value: []byte("$-1\r\n")}
		}
		results = append(results, result)
	}
	return results
}

// countRefusedPipelines has 400 connections send pipelines of 32 gets for duration, with a pause of one hint after each.
func countRefusedPipelines(t *testing.T, servedCount int, duration time.Duration) (refusedCount int32) {
	const connectionCount, getCount = 400, 32
	var pipeline strings.Builder
	for index := range getCount {
		pipeline.WriteString("GET key" + strconv.Itoa(index) + "\r\n")
	}
	synctest.Test(t, func(t *testing.T) {
		server := NewServer(&timeoutExecutor{servedCount: servedCount}, Options{})
		defer server.Close()
		var clients sync.WaitGroup
		var refused atomic.Int32
		deadline := time.Now().Add(duration)
		for range connectionCount {
			time.Sleep(DefaultTimeout / connectionCount)
			connection := connectThroughPipe(t, server)
			clients.Go(func() {
				for ; time.Now().Before(deadline); time.Sleep(admission.RetryAfter) {
					_, _ = io.WriteString(connection, pipeline.String())
					var reply string
					for range getCount {
						reply, _ = connection.reader.ReadString('\n')
					}
					if strings.HasPrefix(reply, refusalPrefix) {
						refused.Add(1)
					}
				}
			})
		}
		clients.Wait()
		refusedCount = refused.Load()
	})
	return refusedCount
}

func TestTimeoutsOnSomePartitionsCauseNoShedding(t *testing.T) {
	if refusedCount := countRefusedPipelines(t, 8, 4*DefaultTimeout); refusedCount > 0 {
		t.Errorf("refused_count=%d, expected 0", refusedCount)
	}
}

// A round that has timed out gives the controller no sample.
func TestPipelinesAreRefusedWhileAllRoundsTimeOut(t *testing.T) {
	if refusedCount := countRefusedPipelines(t, 0, 4*DefaultTimeout); refusedCount < 400 {
		t.Errorf("refused_count=%d, expected at least 400", refusedCount)
	}
}
