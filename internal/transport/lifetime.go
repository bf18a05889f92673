package transport

import (
	"time"

	"github.com/kiwave/kvgate/internal/wire"
)

// drainTimeout bounds a drain. It covers the dial of a replacement and then the longest call.
const drainTimeout = wire.MaxTimeout + 15*time.Second

func stopTimer(timer *time.Timer) {
	if timer != nil {
		timer.Stop()
	}
}
