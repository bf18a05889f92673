package balancer

import (
	"math"
	"sync/atomic"
	"time"

	"github.com/kiwave/kvgate/internal/monotonic"
)

// UnavailabilityMeter is the gateway's side of Load.UnavailableRatio: a moving average over frames
// that fades within reportLifetime, so that a gateway which every client avoids gets traffic again.
// The zero value is ready. It is safe for concurrent use, although a race may lose a sample.
type UnavailabilityMeter struct {
	ratioBits     atomic.Uint64
	sampledAtNano atomic.Int64
}

// RecordFrame records an answer in which unavailableCount of resultCount results were refused as
// unavailable. It writes nothing while the gateway is healthy.
func (m *UnavailabilityMeter) RecordFrame(now time.Time, unavailableCount, resultCount int) {
	if unavailableCount == 0 && m.ratioBits.Load() == 0 {
		return
	}
	ratio := m.GetRatio(now)
	ratio += (float64(unavailableCount)/float64(max(resultCount, 1)) - ratio) / 8
	if ratio < 1e-3 {
		ratio = 0
	}
	m.sampledAtNano.Store(monotonic.ConvertToNanos(now))
	m.ratioBits.Store(math.Float64bits(ratio))
}

// GetRatio returns the recent ratio, from 0 to 1.
func (m *UnavailabilityMeter) GetRatio(now time.Time) float64 {
	bits := m.ratioBits.Load()
	if bits == 0 {
		return 0
	}
	return math.Float64frombits(bits) * computeFade(now, monotonic.ConvertToTime(m.sampledAtNano.Load()), reportLifetime)
}
