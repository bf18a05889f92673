package snapshot

import (
	"context"

	"golang.org/x/time/rate"
)

// NewYieldLimiter returns the limiter of background transfers with a maximum of bytesPerSecond while
// foreground traffic is congested. It allows a burst of 100 ms.
func NewYieldLimiter(bytesPerSecond int) *rate.Limiter {
	bytesPerSecond = min(bytesPerSecond/yieldDivisor, maxYieldBytesPerSecond)
	return rate.NewLimiter(rate.Limit(max(bytesPerSecond, 1)), max(bytesPerSecond/10, 1))
}

// WaitForBytes accepts a byteCount above the limiter's burst.
func WaitForBytes(ctx context.Context, limiter *rate.Limiter, byteCount int) error {
	for ; byteCount > 0; byteCount -= limiter.Burst() {
		if err := limiter.WaitN(ctx, min(byteCount, limiter.Burst())); err != nil {
			return err
		}
	}
	return nil
}
