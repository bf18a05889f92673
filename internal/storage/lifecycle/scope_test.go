package lifecycle

import (
	"errors"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"
)

func TestWaitCoversRunAndNothingStartsAfterTheFirstStop(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		scope, failure, startedAt := NewScope(slog.New(slog.DiscardHandler)), errors.New("disk failed"), time.Now()
		go scope.Run(func() { time.Sleep(time.Second) })
		scope.Spawn(func() { scope.Sleep(time.Hour) })
		synctest.Wait()
		scope.Fail(failure)
		scope.Close()
		scope.Run(func() { t.Error("Run called its function in a stopped scope") })
		if scope.Spawn(func() {}) {
			t.Error("Spawn returned true in a stopped scope")
		}
		scope.Wait()
		if duration := time.Since(startedAt); duration != time.Second || !errors.Is(scope.GetFailure(), failure) {
			t.Errorf("Wait returned after %s with failure=%v, expected 1s and %v", duration, scope.GetFailure(), failure)
		}
	})
}
