package workload

import (
	"context"
	"sync"
	"time"

	"github.com/kiwave/kvgate/internal/bench/target"
	"github.com/kiwave/kvgate/internal/contexttime"
)

const (
	updateTimeout     = 2 * time.Second
	maxUpdateInterval = 24 * time.Hour
)

// StartUpdates overwrites flags and shared keys at their updates_per_second, in an open loop, until ctx ends or stop is called.
// stop waits for the updates in flight. The updates are checked but belong to no measured action.
func (w *Workload) StartUpdates(ctx context.Context, store target.Target) (stop func()) {
	var goroutines sync.WaitGroup
	scheduleContext, stopSchedule := context.WithCancel(ctx)
	for id, rate := range map[tableID]float64{flagsTable: w.spec.Flags.UpdatesPerSecond, sharedTable: w.spec.Shared.UpdatesPerSecond} {
		if rate == 0 {
			continue
		}
		goroutines.Go(func() {
			startedAt, interval := time.Now(), time.Duration(min(float64(time.Second)/rate, float64(maxUpdateInterval)))
			// The parts take turns, so their updates together have the rate.
			for sequence := w.part.Index; ; sequence += w.part.Count {
				if !contexttime.Sleep(scheduleContext, time.Duration(sequence+1)*interval-time.Since(startedAt)) {
					return
				}
				goroutines.Go(func() { w.NewActor(store).updateKey(ctx, id, sequence) })
			}
		})
	}
	return func() {
		stopSchedule()
		goroutines.Wait()
	}
}

// updateKey selects the flags in rotation, and the shared keys as often as they are read.
func (a *Actor) updateKey(ctx context.Context, id tableID, sequence int) {
	ctx, cancel := context.WithTimeout(ctx, updateTimeout)
	defer cancel()
	a.source.Seed(a.workload.seed, uint64(sequence))
	key := sequence % a.workload.tables[id].keyCount
	if id == sharedTable {
		key = a.workload.sharedKeys.drawIndex(a.random)
	}
	a.addCall(&operation{table: id, kind: target.Put}, 0, key)
	a.executeCalls(a.executor.BeginAction(ctx, sequence/a.workload.part.Count), a.executor, 0, 1, &Outcome{Status: target.OK})
}
