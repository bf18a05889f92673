package wire

import (
	"sync/atomic"
	"time"
)

// maxTrustedClockError is how far the local clock may be from the cluster's and still be preferred, since it
// does not lag by the delay of a message. It is far below MaxRequestIDClockSkew and RequestIDRetention.
const maxTrustedClockError = time.Minute

// ClusterClock gives the time of new request IDs, so that a wrong local clock does not get them rejected.
// The zero value follows the local clock. It is safe for concurrent use.
type ClusterClock struct {
	reading atomic.Pointer[clusterReading]
}

type clusterReading struct {
	clusterTime, receivedAt time.Time
}

// ObserveTime takes a time that the cluster has just reported. It ignores 0.
func (c *ClusterClock) ObserveTime(now time.Time, clusterTimeMs uint64) {
	if clusterTimeMs != 0 {
		c.reading.Store(&clusterReading{time.UnixMilli(int64(clusterTimeMs)), now})
	}
}

// EstimateTimeMs returns the cluster's time at now in Unix milliseconds, or 0 if it has reported none. The
// estimate advances with the monotonic clock, so a step of the local clock does not change it.
func (c *ClusterClock) EstimateTimeMs(now time.Time) uint64 {
	reading := c.reading.Load()
	if reading == nil {
		return 0
	}
	return uint64(reading.clusterTime.Add(now.Sub(reading.receivedAt)).UnixMilli())
}

// NewRequestID returns a native request ID for a write to the partition with partitionHash.
func (c *ClusterClock) NewRequestID(now time.Time, partitionHash uint64) []byte {
	if estimateMs := int64(c.EstimateTimeMs(now)); estimateMs != 0 {
		if errorMs := now.UnixMilli() - estimateMs; max(errorMs, -errorMs) > maxTrustedClockError.Milliseconds() {
			now = time.UnixMilli(estimateMs)
		}
	}
	return NewRequestID(now, partitionHash)
}
