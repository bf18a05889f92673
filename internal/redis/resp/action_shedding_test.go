package resp

import (
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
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

// An action of 30 ordered writes takes 30 ms alone, so 128 of them would take almost 4 s.
func TestNamedActionsFinishOnSmallCluster(t *testing.T) {
	runWithQueue(t, admission.Shedding{}, func(t *testing.T, _ *queueExecutor, server *Server) {
		var clients sync.WaitGroup
		var promptCount, lateCount atomic.Int32
		for index := range 100 + 1500 {
			// The load is 60% of the capacity, and then five times it.
			if index < 100 {
				time.Sleep(44 * time.Millisecond)
			}
			time.Sleep(6 * time.Millisecond)
			clients.Go(func() {
				connection, startedAt := connectThroughPipe(t, server), time.Now()
				defer connection.Close()
				connection.exchange(fmt.Sprint("KVGATE.ACTION ", index), "+OK")
				connection.send(formatIncrements(30))
				switch isServed := connection.expectLines(make([]string, 30)...)[29] == "+OK"; {
				case isServed && time.Since(startedAt) < DefaultTimeout:
					promptCount.Add(1)
				case isServed || index < 100:
					lateCount.Add(1)
				}
			})
		}
		if clients.Wait(); lateCount.Load() > 0 || promptCount.Load() < 100+250 {
			t.Errorf("late_count=%d and prompt_count=%d, expected 0 and at least 350", lateCount.Load(), promptCount.Load())
		}
	})
}

// About 70 pipelines wait at a time, each for 210 ms, but none waits for another.
func TestSlowNamedActionsAreNotShedWithoutQueue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		server := NewServer(&delayingExecutor{delay: 7 * time.Millisecond}, Options{})
		defer server.Close()
		var clients sync.WaitGroup
		var refusedCount atomic.Int32
		for index := range 1000 {
			time.Sleep(3 * time.Millisecond)
			clients.Go(func() {
				connection := connectThroughPipe(t, server)
				defer connection.Close()
				connection.exchange(fmt.Sprint("KVGATE.ACTION ", index), "+OK")
				connection.send(formatIncrements(30))
				if connection.expectLines(make([]string, 30)...)[29] != ":1" {
					refusedCount.Add(1)
				}
			})
		}
		if clients.Wait(); refusedCount.Load() > 0 {
			t.Errorf("refused_count=%d, expected 0", refusedCount.Load())
		}
	})
}
