package workload

import (
	"context"
	"sync"
	"time"

	"github.com/kiwave/kvgate/internal/bench/target"
)

const flagUpdateTimeout = 2 * time.Second

// StartFlagUpdates overwrites the flags in rotation, in an open loop, until ctx ends or stop is called.
// stop waits for the updates in flight. The updates are checked but belong to no measured action.
func (w *Workload) StartFlagUpdates(ctx context.Context, store target.Target) (stop func()) {
	if w.spec.Flags.UpdatesPerSecond == 0 {
		return func() {}
	}
	var goroutines sync.WaitGroup
	tickerContext, stopTicker := context.WithCancel(ctx)
	goroutines.Go(func() {
		ticker := time.NewTicker(time.Duration(min(float64(time.Second)/w.spec.Flags.UpdatesPerSecond, float64(24*time.Hour))))
		defer ticker.Stop()
		for sequence := 0; ; sequence++ {
			select {
			case <-ticker.C:
				goroutines.Go(func() { w.NewActor(store).updateFlag(ctx, sequence) })
			case <-tickerContext.Done():
				return
			}
		}
	})
	return func() {
		stopTicker()
		goroutines.Wait()
	}
}

func (a *Actor) updateFlag(ctx context.Context, sequence int) {
	ctx, cancel := context.WithTimeout(ctx, flagUpdateTimeout)
	defer cancel()
	a.source.Seed(a.workload.seed, uint64(sequence))
	a.addCall(&operation{table: flagsTable, kind: target.Put}, 0, sequence%a.workload.spec.Flags.Keys)
	a.executeCalls(a.executor.BeginAction(ctx, sequence), a.executor, 0, 1, &Outcome{Status: target.OK})
}
