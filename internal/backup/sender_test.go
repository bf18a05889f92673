package backup

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kiwave/kvgate/internal/wire"
)

// A recoveringExecutor answers with failures until recoversAt. Each request adds to otherSuccessCount, as other batches would.
type recoveringExecutor struct {
	failures          []*wire.Result
	recoversAt        time.Time
	otherSuccessCount *atomic.Int64
}

func (e recoveringExecutor) Execute(context.Context, *wire.Request) *wire.Response {
	e.otherSuccessCount.Add(1)
	if time.Now().Before(e.recoversAt) {
		return &wire.Response{Results: e.failures}
	}
	return &wire.Response{Results: []*wire.Result{{}, {}}}
}

func TestSenderOutlastsAnOverloadWhileTheImportAdvances(t *testing.T) {
	overloaded, unavailable := wire.NewRefusal(wire.CodeOverloaded, time.Second, "quota"), wire.NewRefusal(wire.CodeUnavailable, time.Second, "no leader")
	inDebt := wire.NewRefusal(wire.CodeOverloaded, wire.MaxTimeout, "quota")
	for _, test := range []struct {
		failures    []*wire.Result
		advances    bool
		expectedErr error
	}{
		{[]*wire.Result{overloaded, overloaded}, true, nil},
		{[]*wire.Result{overloaded, overloaded}, false, ErrUnavailable},
		{[]*wire.Result{inDebt, inDebt}, false, nil},
		{[]*wire.Result{overloaded, unavailable}, true, ErrUnavailable},
		{[]*wire.Result{unavailable, overloaded}, true, ErrUnavailable},
	} {
		synctest.Test(t, func(t *testing.T) {
			executor := recoveringExecutor{test.failures, time.Now().Add(5 * time.Minute), &atomic.Int64{}}
			sender := Sender{Executor: executor, RetryTimeout: time.Minute}
			if test.advances {
				sender.SuccessCount = executor.otherSuccessCount
			}
			if _, err := sender.SendOperations(t.Context(), "default", []*wire.Operation{{Type: wire.OpPut}, {Type: wire.OpPut}}); !errors.Is(err, test.expectedErr) {
				t.Errorf("error=%v after %v, expected %v", err, test.failures, test.expectedErr)
			}
		})
	}
}

// A scriptedExecutor answers with results in turn, and then succeeds. Each request adds to otherSuccessCount.
type scriptedExecutor struct {
	results           []*wire.Result
	otherSuccessCount atomic.Int64
}

func (e *scriptedExecutor) Execute(context.Context, *wire.Request) *wire.Response {
	e.otherSuccessCount.Add(1)
	result := &wire.Result{}
	if len(e.results) > 0 {
		result, e.results = e.results[0], e.results[1:]
	}
	return &wire.Response{Results: []*wire.Result{result}}
}

func TestSenderRetriesAFailureThatFollowsAnOverload(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		overloaded := wire.NewRefusal(wire.CodeOverloaded, 40*time.Second, "quota")
		executor := &scriptedExecutor{results: []*wire.Result{overloaded, overloaded, wire.NewFailure(wire.CodeRequestFenced, "resolved")}}
		sender := Sender{Executor: executor, RetryTimeout: time.Minute, SuccessCount: &executor.otherSuccessCount}
		if _, err := sender.SendOperations(t.Context(), "default", []*wire.Operation{{Type: wire.OpPut}}); err != nil {
			t.Errorf("error=%v, expected a retry of the fenced write", err)
		}
	})
}

func TestWaitOfThePendingRowLeavesTheWholeRetryTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		overloaded := wire.NewRefusal(wire.CodeOverloaded, 40*time.Second, "quota")
		// The results are those of the scan for earlier runs, of three puts of the pending row, and of the write.
		executor := &scriptedExecutor{results: []*wire.Result{{}, overloaded, overloaded, {}, wire.NewFailure(wire.CodeOutcomeUnknown, "paused")}}
		sender := Sender{Executor: executor, RetryTimeout: time.Minute, Pending: NewPendingWrites(func(string) string { return "id" })}
		if _, err := sender.SendOperations(t.Context(), "default", []*wire.Operation{{Type: wire.OpPut}}); err != nil || len(executor.results) > 0 {
			t.Errorf("error=%v and unused results=%v, expected a retry of the write", err, executor.results)
		}
	})
}

// A failingQuotaExecutor admits one request per debt, and fails it as in an outage.
type failingQuotaExecutor struct {
	mutex      sync.Mutex
	debtEndsAt time.Time
}

func (e *failingQuotaExecutor) Execute(context.Context, *wire.Request) *wire.Response {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if debt := time.Until(e.debtEndsAt); debt > 0 {
		return &wire.Response{Failure: wire.NewRefusal(wire.CodeOverloaded, min(debt, wire.MaxTimeout), "quota")}
	}
	e.debtEndsAt = time.Now().Add(100 * time.Second)
	return &wire.Response{Failure: wire.NewRefusal(wire.CodeUnavailable, time.Second, "no leader")}
}

func TestOutageEndsTheImportDespiteItsOwnQuotaDebt(t *testing.T) {
	for _, laneCount := range []int{1, 16} {
		synctest.Test(t, func(t *testing.T) {
			// The third admission is the first that follows the timeout.
			ctx, cancel := context.WithTimeout(t.Context(), 210*time.Second)
			defer cancel()
			sender := Sender{Executor: &failingQuotaExecutor{}, RetryTimeout: 2 * time.Minute, SuccessCount: &atomic.Int64{}, OutageStartedAt: &atomic.Pointer[time.Time]{}}
			// A success of another lane before the outage earns no further timeout.
			time.AfterFunc(time.Millisecond, func() { sender.SuccessCount.Add(1) })
			lanes, ctx := errgroup.WithContext(ctx)
			for range laneCount {
				lanes.Go(func() error {
					_, err := sender.SendOperations(ctx, "default", []*wire.Operation{{Type: wire.OpPut}})
					return err
				})
			}
			if err := lanes.Wait(); !errors.Is(err, ErrUnavailable) {
				t.Errorf("lane_count=%d: error=%v, expected %v", laneCount, err, ErrUnavailable)
			}
		})
	}
}
