package resp

import (
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/kiwave/kvgate/internal/admission"
)

func (e *queueExecutor) StartAction(uint64, int32) ActionExecutor {
	return e.ExecuteIndependent
}

// The executor serves 125 actions of two pipelines per second, and sheds nothing, like a cluster that sees only a pool's closed loop.
func TestLongReplyWaitsShedNewNamedActions(t *testing.T) {
	runWithQueue(t, admission.Shedding{}, func(t *testing.T, executor *queueExecutor, server *Server) {
		actionCount := 0
		offerActions := func(interval, duration time.Duration) (promptCount, refusedCount int32) {
			var clients sync.WaitGroup
			var prompt, refused atomic.Int32
			for range duration / interval {
				time.Sleep(interval)
				actionCount++
				command := fmt.Sprint("KVGATE.ACTION ", actionCount)
				isStageServed := func() bool {
					connection := connectThroughPipe(t, server)
					defer connection.Close()
					connection.exchange(command, "+OK")
					return connection.isPipelineServed(4)
				}
				clients.Go(func() {
					if startedAt := time.Now(); !isStageServed() {
						refused.Add(1)
					} else if !isStageServed() {
						t.Error("the second pipeline of an admitted action was refused")
					} else if time.Since(startedAt) < DefaultTimeout {
						prompt.Add(1)
					}
				})
			}
			clients.Wait()
			return prompt.Load(), refused.Load()
		}
		if _, refusedCount := offerActions(14*time.Millisecond, 2*time.Second); refusedCount > 0 {
			t.Errorf("refused_count=%d at 60%% load, expected 0", refusedCount)
		}
		promptCount, refusedCount := offerActions(1600*time.Microsecond, 4*time.Second)
		if promptCount < 250 || refusedCount < 1250 || executor.refusedCount.Load() != int64(refusedCount) {
			t.Errorf("of 2,500 actions, %d were served within the timeout, %d refused and %d counted as refused, expected at least 250 and 1,250",
				promptCount, refusedCount, executor.refusedCount.Load())
		}
	})
}
