package workload

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kiwave/kvgate/internal/bench/check"
	"github.com/kiwave/kvgate/internal/bench/target"
)

const (
	sweepBatchCalls = 256
	sweepBatchBytes = 1 << 20
	// sweepTimeout bounds one batch, retries included.
	sweepTimeout       = time.Minute
	sweepMinRetryDelay = 10 * time.Millisecond
	sweepMaxRetryDelay = time.Second
)

// SweepOptions controls a closed-loop pass over every key.
type SweepOptions struct {
	// Concurrency is the number of batches in flight.
	Concurrency int
	// CallCount, if set, counts the calls answered, for progress reports.
	CallCount *atomic.Int64
}

// Preload writes every key once, except the absent ones.
func (w *Workload) Preload(ctx context.Context, store target.Target, options SweepOptions) error {
	return w.sweepKeys(ctx, store, options, func(t *table) (target.Kind, int) {
		switch t.class {
		case check.Absent:
			return target.Put, 0
		case check.Counter:
			return target.Increment, t.keyCount
		default:
			return target.Put, t.keyCount
		}
	})
}

// ReadBack reads every register and counter, and the newest page of every conversation. It detects
// lost and repeated writes that no action happened to read.
func (w *Workload) ReadBack(ctx context.Context, store target.Target, options SweepOptions) error {
	return w.sweepKeys(ctx, store, options, func(t *table) (target.Kind, int) {
		switch {
		case t.class == check.Absent:
			return target.Get, 0
		case t.class == check.Log && (t.keyCount > 0 || w.spec.WriteMix.Append > 0):
			return target.Scan, 1
		default:
			return target.Get, t.keyCount
		}
	})
}

// sweepPlan returns the operation for a table, and the number of its keys to visit.
type sweepPlan func(t *table) (kind target.Kind, keyCount int)

type sweepCall struct {
	operation operation
	user, key int
}

func (w *Workload) sweepKeys(ctx context.Context, store target.Target, options SweepOptions, plan sweepPlan) error {
	group, groupCtx := errgroup.WithContext(ctx)
	batches := make(chan []sweepCall)
	for clientKey := range max(options.Concurrency, 1) {
		group.Go(func() error {
			actor := w.NewActor(store)
			for batch := range batches {
				if err := actor.executeUntilAnswered(groupCtx, clientKey, batch); err != nil {
					return err
				}
				if options.CallCount != nil {
					options.CallCount.Add(int64(len(batch)))
				}
			}
			return nil
		})
	}
	w.produceBatches(plan, func(batch []sweepCall) bool {
		select {
		case batches <- batch:
			return true
		case <-groupCtx.Done():
			return false
		}
	})
	close(batches)
	if err := group.Wait(); err != nil {
		return err
	}
	return ctx.Err()
}

func (w *Workload) produceBatches(plan sweepPlan, yield func([]sweepCall) bool) {
	var batch []sweepCall
	batchBytes := 0
	for id := range w.tables {
		t := &w.tables[id]
		kind, keyCount := plan(t)
		userCount := w.spec.Users
		if t.isGlobal() {
			userCount = 1
		}
		callBytes := t.size.Bytes
		if kind == target.Scan {
			callBytes *= w.spec.Action.ScanLimit
		}
		for index := range userCount * keyCount {
			if t.isGlobal() && index%w.part.Count != w.part.Index {
				continue
			}
			batch = append(batch, sweepCall{operation{table: t.id, kind: kind}, index / keyCount, index % keyCount})
			if batchBytes += callBytes; len(batch) < sweepBatchCalls && batchBytes < sweepBatchBytes {
				continue
			}
			if !yield(batch) {
				return
			}
			batch, batchBytes = make([]sweepCall, 0, sweepBatchCalls), 0
		}
	}
	if len(batch) > 0 {
		yield(batch)
	}
}

// executeUntilAnswered repeats unanswered calls. A repeated write is a new write to the checker.
func (a *Actor) executeUntilAnswered(ctx context.Context, clientKey int, batch []sweepCall) error {
	ctx, cancel := context.WithTimeout(ctx, sweepTimeout)
	defer cancel()
	a.source.Seed(a.workload.seed, uint64(batch[0].user)<<32|uint64(batch[0].key))
	for delay := sweepMinRetryDelay; ; delay = min(2*delay, sweepMaxRetryDelay) {
		a.resetStage()
		for index := range batch {
			a.addCall(&batch[index].operation, batch[index].user, batch[index].key)
		}
		outcome := Outcome{Status: target.OK}
		a.executeCalls(a.executor.BeginAction(ctx, clientKey), a.executor, 0, len(a.calls), &outcome)
		if outcome.Status == target.OK {
			return nil
		}
		unanswered := batch[:0]
		for index := range batch {
			if !a.calls[index].Result.Status.IsAnswer() {
				unanswered = append(unanswered, batch[index])
			}
		}
		batch = unanswered
		select {
		case <-time.After(delay):
		case <-ctx.Done():
			return fmt.Errorf("%d calls are unanswered: %w: last error: %w", len(batch), ctx.Err(), outcome.Err)
		}
	}
}
