package sim_test

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kiwave/kvgate/client"
)

// prepareLargeScans writes the row of scanRepeatedly, and returns a client of the noisy tenant.
func (f *isolationFixture) prepareLargeScans() *client.Client {
	if _, err := f.quiet.Put(f.t.Context(), client.Key{Partition: "p", Sort: "s"}, make([]byte, 900<<10)); err != nil {
		f.t.Fatal(err)
	}
	return f.cluster.NewClient(noisyTenant, func(config *client.Config) { config.Tenant = noisyTenant })
}

// scanRepeatedly runs an action of stageCount scans. It returns how many it has sent, and the duration and the error of the last.
func scanRepeatedly(ctx context.Context, db *client.Client, stageCount int) (sentCount int, duration time.Duration, err error) {
	ctx, cancel := context.WithTimeout(client.WithAction(ctx), 2*time.Second)
	defer cancel()
	for ; sentCount < stageCount && err == nil; sentCount++ {
		var batch client.Batch
		batch.ScanPage("p", client.ScanOptions{Limit: 10})
		startedAt := time.Now()
		results, batchErr := db.Do(ctx, &batch)
		if duration, err = time.Since(startedAt), batchErr; err == nil {
			err = results[0].Err
		}
	}
	return sentCount, duration, err
}

// A pool of callers, which call again at once after an error, runs throughout. Its refusals must not sustain themselves.
func TestBurstOfLargeScansIsRefusedQuicklyAndEnds(t *testing.T) {
	if testing.Short() {
		t.Skip("the simulation takes minutes with the race detector")
	}
	synctest.Test(t, func(t *testing.T) {
		const burstActionCount, burstDuration, poolSize = 1200, 3 * time.Second, 16
		f := startIsolationFixture(t)
		noisy := f.prepareLargeScans()
		var callers sync.WaitGroup
		var poolFailureCount atomic.Int64
		endsAt := time.Now().Add(burstDuration + 5*time.Second)
		callers.Go(func() { f.runQuietActions(time.Until(endsAt)) })
		for range poolSize {
			callers.Go(func() {
				for time.Now().Before(endsAt) {
					if _, _, err := scanRepeatedly(t.Context(), noisy, 1); err != nil {
						poolFailureCount.Add(1)
						time.Sleep(20 * time.Millisecond)
					}
				}
			})
		}
		time.Sleep(time.Second)
		var mutex sync.Mutex
		var refusalDurations []time.Duration
		timeoutCount := 0
		for range burstActionCount {
			callers.Go(func() {
				_, duration, err := scanRepeatedly(t.Context(), noisy, 10)
				mutex.Lock()
				defer mutex.Unlock()
				if errors.Is(err, client.ErrOverloaded) {
					refusalDurations = append(refusalDurations, duration)
				} else if err != nil {
					timeoutCount++
				}
			})
			time.Sleep(burstDuration / burstActionCount)
		}
		time.Sleep(2 * time.Second)
		poolFailureCount.Store(0)
		callers.Wait()
		if len(refusalDurations) < burstActionCount/2 {
			t.Fatalf("%d of %d actions were refused, expected an overload", len(refusalDurations), burstActionCount)
		}
		slices.Sort(refusalDurations)
		if p99 := refusalDurations[len(refusalDurations)*99/100]; p99 > 100*time.Millisecond || timeoutCount > burstActionCount/100 {
			t.Errorf("refusal p99=%s and timeoutCount=%d, expected at most 100ms and 1%%", p99, timeoutCount)
		}
		if count := poolFailureCount.Load(); count > 0 {
			t.Errorf("%d calls of the pool failed after the burst's actions had ended", count)
		}
	})
}

func TestActionsOfManyLargeScansCompleteOrAreRefusedAtTheirStart(t *testing.T) {
	if testing.Short() {
		t.Skip("the simulation takes minutes with the race detector")
	}
	synctest.Test(t, func(t *testing.T) {
		const stageCount, actionCount, duration = 10, 600, 3 * time.Second
		f := startIsolationFixture(t)
		noisy := f.prepareLargeScans()
		var callers sync.WaitGroup
		var usefulCount, wastedCount atomic.Int64
		callers.Go(func() { f.runQuietActions(duration) })
		for range actionCount {
			callers.Go(func() {
				if sentCount, _, err := scanRepeatedly(t.Context(), noisy, stageCount); err == nil {
					usefulCount.Add(stageCount)
				} else {
					wastedCount.Add(int64(sentCount - 1))
				}
			})
			time.Sleep(duration / actionCount)
		}
		callers.Wait()
		t.Logf("%d served scans belong to completed actions, and %d to failed ones", usefulCount.Load(), wastedCount.Load())
		if wastedCount.Load() >= usefulCount.Load()/4 {
			t.Error("expected over four fifths of the served scans to belong to completed actions")
		}
	})
}
