package client_test

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/kiwave/kvgate/client"
)

// fakeProcessor is one CPU with a FIFO queue.
type fakeProcessor struct {
	mutex     sync.Mutex
	idleAt    time.Time
	peakDelay time.Duration
}

func (p *fakeProcessor) getDelay() time.Duration {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return max(time.Until(p.idleAt), 0)
}

func (p *fakeProcessor) runFor(cost time.Duration) {
	p.mutex.Lock()
	delay := max(time.Until(p.idleAt), 0) + cost
	p.idleAt, p.peakDelay = time.Now().Add(delay), max(p.peakDelay, delay)
	p.mutex.Unlock()
	time.Sleep(delay)
}

type actionCounts struct{ succeeded, refused, broken atomic.Int32 }

// offerActions starts actions of 4 stages at a fixed interval. Each stage takes 1 ms of processor, so that
// serves 250 actions per second.
func offerActions(t *testing.T, db *client.Client, processor *fakeProcessor, interval, duration time.Duration) *actionCounts {
	counts := &actionCounts{}
	var actions sync.WaitGroup
	for index := range int(duration / interval) {
		time.Sleep(interval)
		actions.Go(func() {
			ctx, cancel := context.WithTimeout(client.WithAction(t.Context()), 2*time.Second)
			defer cancel()
			for stage := range 4 {
				if _, err := db.Get(ctx, newKey(index)); stage == 0 && errors.Is(err, client.ErrOverloaded) {
					counts.refused.Add(1)
					return
				} else if !errors.Is(err, client.ErrNotFound) {
					counts.broken.Add(1)
					return
				}
				processor.runFor(time.Millisecond)
			}
			counts.succeeded.Add(1)
		})
	}
	actions.Wait()
	return counts
}

func TestProcessShortOfCPUShedsOnlyNewActions(t *testing.T) {
	runWithCluster(t, 2, client.Config{}, func(t *testing.T, _ *fakeCluster, db *client.Client) {
		processor := &fakeProcessor{}
		db.SetSchedulerDelay(processor.getDelay)
		expectEqual(t, "successes at 60% load", offerActions(t, db, processor, 7*time.Millisecond, 2100*time.Millisecond).succeeded.Load(), 300)
		burst := offerActions(t, db, processor, 800*time.Microsecond, 3*time.Second)
		if burst.succeeded.Load() < 600 || burst.broken.Load() > 0 {
			t.Errorf("%d actions succeeded and %d broke at 5 times the capacity, expected at least 600 and 0", burst.succeeded.Load(), burst.broken.Load())
		}
		time.Sleep(time.Second)
		expectEqual(t, "refusals after the burst", offerActions(t, db, processor, 7*time.Millisecond, time.Second).refused.Load(), 0)
	})
}

func TestHealthyProcessLearnsTheCostOfWholeActions(t *testing.T) {
	runWithCluster(t, 2, client.Config{}, func(t *testing.T, _ *fakeCluster, db *client.Client) {
		processor := &fakeProcessor{}
		db.SetSchedulerDelay(processor.getDelay)
		offerActions(t, db, processor, 7*time.Millisecond, 3*time.Second)
		offerActions(t, db, processor, 800*time.Microsecond, time.Second)
		// The delay is in virtual time. With the cost of only the first stage, it exceeds 150 ms.
		if processor.peakDelay > 100*time.Millisecond {
			t.Errorf("peakDelay=%s at the start of a burst, expected at most 100ms", processor.peakDelay)
		}
	})
}

func TestDelayFromOtherWorkBelowTheLimitRefusesNoLongAction(t *testing.T) {
	runWithCluster(t, 2, client.Config{}, func(t *testing.T, _ *fakeCluster, db *client.Client) {
		var delay atomic.Int64
		db.SetSchedulerDelay(func() time.Duration { return time.Duration(delay.Load()) })
		var refusedCount atomic.Int32
		var actions sync.WaitGroup
		for index := range 500 {
			if time.Sleep(16 * time.Millisecond); index == 250 {
				delay.Store(int64(20 * time.Millisecond))
			}
			actions.Go(func() {
				ctx, cancel := context.WithTimeout(client.WithAction(t.Context()), 2*time.Second)
				defer cancel()
				for range 30 {
					time.Sleep(time.Duration(delay.Load()))
					if _, err := db.Get(ctx, newKey(index)); errors.Is(err, client.ErrOverloaded) {
						refusedCount.Add(1)
						return
					}
				}
			})
		}
		actions.Wait()
		expectEqual(t, "refused actions", refusedCount.Load(), 0)
	})
}

func TestCallsOutsideActionsAreNotShedForLocalDelay(t *testing.T) {
	runWithCluster(t, 2, client.Config{}, func(t *testing.T, _ *fakeCluster, db *client.Client) {
		processor := &fakeProcessor{}
		db.SetSchedulerDelay(processor.getDelay)
		runConcurrently(500, func(index int) {
			for range 6 {
				processor.runFor(time.Millisecond)
				_, err := db.Get(t.Context(), newKey(index))
				expectError(t, err, client.ErrNotFound)
			}
		})
	})
}

func TestLocalDelayPostponesHedges(t *testing.T) {
	for schedulerDelay, expectedHedges := range map[time.Duration]uint64{0: 1, 50 * time.Millisecond: 0} {
		runWithCluster(t, 2, client.Config{}, func(t *testing.T, cluster *fakeCluster, db *client.Client) {
			countRefusedPuts(t, db, 50)
			db.SetSchedulerDelay(func() time.Duration { return schedulerDelay })
			cluster.setServiceTime(100 * time.Millisecond)
			_, err := db.Get(t.Context(), newKey(0))
			requireNoError(t, err)
			expectEqual(t, "hedges at a scheduler delay of "+schedulerDelay.String(), db.Stats().Hedges, expectedHedges)
		})
	}
}
