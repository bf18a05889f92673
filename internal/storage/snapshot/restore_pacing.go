package snapshot

import (
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"
)

// A restorePacer gives the loads of restores the rate of snapshots while the node has foreground traffic. It has
// a limiter of its own, so that a restore does not slow a repair.
type restorePacer struct {
	limiter *rate.Limiter
	// hasLoaded is set by each load, and cleared by each tick.
	hasLoaded     atomic.Bool
	hasForeground atomic.Bool
}

// ChargeRestore takes the size of a restore step that has been served, and returns how long its sender must pause.
func (t *Transfers) ChargeRestore(now time.Time, sizeBytes int) (pause time.Duration) {
	restores := &t.restores
	t.pacer.windowBytes.Add(int64(sizeBytes))
	if restores.hasLoaded.Store(true); !restores.hasForeground.Load() {
		return 0
	}
	if t.host.IsCongested() {
		t.pacer.decreaseRate(now)
	}
	restores.limiter.SetLimitAt(now, t.pacer.selectLimiter(t.host.IsCongested()).Limit())
	for burst := restores.limiter.Burst(); sizeBytes > 0; sizeBytes -= burst {
		pause = restores.limiter.ReserveN(now, min(sizeBytes, burst)).DelayFrom(now)
	}
	return pause
}
