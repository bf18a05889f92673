package sim_test

import (
	"testing"
	"time"

	"golang.org/x/time/rate"

	"github.com/kiwave/kvgate/client"
	"github.com/kiwave/kvgate/internal/node"
	"github.com/kiwave/kvgate/internal/testing/sim"
	"github.com/kiwave/kvgate/internal/wire"
)

func TestRepairOfLargeRowsFinishesBehindASlowLink(t *testing.T) {
	if testing.Short() {
		t.Skip("large values are slow with the race detector")
	}
	const bytesPerSecond, rowCount, valueBytes = 32 << 10, 3, 1 << 20
	limiter := rate.NewLimiter(rate.Inf, 1500)
	runScenario(t, sim.Options{}, func(t *testing.T, s *scenario) {
		s.putValues(rowCount, valueBytes, 0)
		limiter.SetLimit(bytesPerSecond)
		s.RestartWithEmptyDisk("s2")
		// Heartbeats and reports take about a quarter of this link, so the 96 s of data take 127 s.
		const dataDuration, repairTimeout = time.Second * rowCount * valueBytes / bytesPerSecond, 145 * time.Second
		time.Sleep(dataDuration)
		s.WaitHealthy(repairTimeout - dataDuration)
		if count := s.CountLogs(`msg="snapshot failed"`); count > 0 {
			t.Errorf("failed_snapshot_count=%d, expected 0", count)
		}
		limiter.SetLimit(rate.Inf)
		s.CompareChecksums()
	}, func(name string, config *node.StorageConfig) {
		config.MaxEntryBytes = 0
		if name == "s2" {
			config.Network = sim.NewThrottledNetwork(config.Network, limiter)
		}
	})
}

// startOverwrites writes 40 KiB/s to 16 rows, so the logs grow and the shards do not.
func (s *scenario) startOverwrites() (stop func()) {
	var keys []client.Key
	for range 16 {
		keys = append(keys, s.getUnusedKey())
	}
	writeCount := 0
	return s.startLoop(50*time.Millisecond, func() {
		_ = s.putValue(keys[writeCount%len(keys)], 2<<10) // verifyValues allows for failed writes.
		writeCount++
	})
}

func configureSlowSnapshotsAndShortLog(_ string, config *node.StorageConfig) {
	config.SnapshotBytesPerSecond, config.LogSegmentBytes, config.LogRetainBytes = 64<<10, 8<<10, 16<<10
	config.Controller.StableDelay = time.Hour
}

// Each transfer, and each wait for one of the sender's slots, takes several times as long as the log lasts.
func TestSnapshotThatOutlastsTheLogIsSentOnce(t *testing.T) {
	if testing.Short() {
		t.Skip("the transfers take over a minute with the race detector")
	}
	const shardCount = 6
	runScenario(t, sim.Options{ShardCount: shardCount}, func(t *testing.T, s *scenario) {
		s.putValues(96, 8<<10, 0)
		s.Crash("s2")
		time.Sleep(15 * time.Second)
		for _, shardID := range s.ListShardIDs() {
			s.TransferLeadership(shardID, "s0")
		}
		stopWrites := s.startOverwrites()
		s.RestartWithEmptyDisk("s2")
		s.WaitHealthy(3 * time.Minute)
		stopWrites()
		if count := s.CountLogs(`msg="snapshot installed"`); count != shardCount+1 {
			t.Errorf("installed_count=%d, expected one for each of %d shards", count, shardCount+1)
		}
		s.verifyValues()
	}, configureSlowSnapshotsAndShortLog)
}

// With less than 1.5 reserves free, the log shrinks whatever a follower needs.
func TestStatusNamesARepeatedSnapshot(t *testing.T) {
	const reserveBytes = 512 << 10
	runScenario(t, sim.Options{}, func(_ *testing.T, s *scenario) {
		s.putValues(64, 8<<10, 0)
		s.startLoop(100*time.Millisecond, func() {
			s.DiskFaults("s0").SetFreeBytes(reserveBytes * 5 / 4)
			s.DiskFaults("s1").SetFreeBytes(reserveBytes * 5 / 4)
		})
		stopWrites := s.startOverwrites()
		s.RestartWithEmptyDisk("s2")
		s.waitForCause(2*time.Minute, "needs snapshot number 2")
		stopWrites()
		s.WaitHealthy(2 * time.Minute)
	}, configureSlowSnapshotsAndShortLog, func(_ string, config *node.StorageConfig) { config.DiskReserveBytes = reserveBytes })
}

// s2 answers heartbeats, but the entries do not reach it until both halves have taken writes.
func TestShardSplitsBesideASlowFollower(t *testing.T) {
	runScenario(t, sim.Options{}, func(t *testing.T, s *scenario) {
		s.TransferLeadership(1, "s0")
		s.putValues(5, 100, 0)
		snapshotCount := s.CountLogs(`msg="snapshot installed"`)
		s.withholdEntries("s2")
		s.putValues(200, 100, 0)
		if err := s.SplitShard(1); err != nil {
			t.Fatalf("split beside a slow follower: %v", err)
		}
		s.putValues(50, 100, 0)
		s.setFilter(nil)
		s.WaitHealthy(recoveryTimeout)
		if count := s.CountLogs(`msg="snapshot installed"`) - snapshotCount; count > 0 {
			t.Errorf("installed_count=%d, expected the follower to apply the split", count)
		}
		s.CompareChecksums()
		s.Crash("s0")
		s.verifyValues()
	}, disableController)
}

// s2 answers heartbeats long before it has synced the first append.
func TestBacklogIsSentOnceToAFollowerThatAnswersLate(t *testing.T) {
	const valueCount, valueBytes = 64, 8 << 10
	runScenario(t, sim.Options{}, func(t *testing.T, s *scenario) {
		s.TransferLeadership(1, "s0")
		s.Partition([]string{"s2"}, []string{"s0", "s1"})
		time.Sleep(time.Second)
		s.putValues(valueCount, valueBytes, 0)
		sentBytes := 0
		s.setFilter(func(sent frame) frameAction {
			if sent.to == "s2" && sent.getMethod() == wire.Method_METHOD_PEER_BATCH {
				sentBytes += len(sent.encoded)
			}
			return deliverFrame
		})
		s.DiskFaults("s2").SetSyncLatency(700 * time.Millisecond)
		s.Network.Heal()
		time.Sleep(10 * time.Second)
		s.WaitHealthy(recoveryTimeout)
		if s.setFilter(nil); sentBytes < valueCount*valueBytes || sentBytes > valueCount*valueBytes*3/2 {
			t.Errorf("sent_bytes=%d, expected about %d", sentBytes, valueCount*valueBytes)
		}
	}, disableController, func(_ string, config *node.StorageConfig) { config.LogSegmentBytes = 1 << 20 })
}
