package storage_test

import (
	"testing"
	"time"

	"github.com/kiwave/kvgate/internal/testing/sim"
)

func TestWriteWaitsForTheSecondFastestDisk(t *testing.T) {
	const fast, medium, slow = time.Millisecond, 40 * time.Millisecond, 80 * time.Millisecond
	// The first latency is the leader's.
	for _, latencies := range [][]time.Duration{{slow, medium, fast}, {medium, fast, slow}, {fast, slow, medium}} {
		runWithShard(t, func(t *testing.T, cluster *sim.Cluster, names []string) {
			for index, name := range names {
				cluster.DiskFaults(name).SetSyncLatency(latencies[index])
			}
			startedAt := time.Now()
			isAcknowledged := putValue(cluster, names[0], "value")
			if duration := time.Since(startedAt); !isAcknowledged || duration < medium || duration >= slow {
				t.Fatalf("sync_latencies=%v: acknowledged=%t after %s, expected true after about %s", latencies, isAcknowledged, duration, medium)
			}
			requireValue(t, cluster, "value")
		})
	}
}
