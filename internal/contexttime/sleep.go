// Package contexttime has waits that a context can end.
package contexttime

import (
	"context"
	"time"
)

// Sleep waits for duration, or until ctx ends. It reports whether ctx is still live. It does not block if duration is not positive.
func Sleep(ctx context.Context, duration time.Duration) bool {
	if duration > 0 {
		select {
		case <-time.After(duration):
		case <-ctx.Done():
		}
	}
	return ctx.Err() == nil
}
