package contexttime

import (
	"context"
	"testing"
	"testing/synctest"
	"time"
)

func TestSleepEndsWithItsDurationOrItsContext(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
		defer cancel()
		for _, step := range []struct {
			duration, expectedDuration time.Duration
			isLive                     bool
		}{{0, 0, true}, {time.Second, time.Second, true}, {time.Hour, 2 * time.Second, false}, {0, 0, false}} {
			startedAt := time.Now()
			isLive := Sleep(ctx, step.duration)
			if elapsed := time.Since(startedAt); isLive != step.isLive || elapsed != step.expectedDuration {
				t.Errorf("is_live=%t after elapsed=%s, expected %+v", isLive, elapsed, step)
			}
		}
	})
}
