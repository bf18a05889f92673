package wire

import (
	"testing"
	"time"
)

func TestClusterClockReplacesOnlyAWrongLocalClock(t *testing.T) {
	now := time.UnixMilli(1_800_000_000_000)
	for offset, expectedOffset := range map[time.Duration]time.Duration{-3 * time.Hour: -3 * time.Hour, 30 * time.Hour: 30 * time.Hour, -time.Second: 0} {
		var clock ClusterClock
		clock.ObserveTime(now, uint64(now.Add(offset).UnixMilli()))
		clock.ObserveTime(now, 0)
		later := now.Add(time.Hour)
		if actual, expected := ParseRequestID(clock.NewRequestID(later, 1)).TimeMs, later.Add(expectedOffset).UnixMilli(); actual != uint64(expected) {
			t.Errorf("cluster offset=%s: the ID has time_ms=%d, expected %d", offset, actual, expected)
		}
	}
}
