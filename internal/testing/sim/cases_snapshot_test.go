package sim_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/kiwave/kvgate/client"
	"github.com/kiwave/kvgate/internal/node"
	"github.com/kiwave/kvgate/internal/testing/sim"
	"github.com/kiwave/kvgate/internal/wire"
)

// transferMonitor counts snapshot transfers, and stalls the first by dropping its last chunk.
type transferMonitor struct {
	active                     map[uint64]bool
	startCount, maxActiveCount int
	stalledShardID             uint64
	stalledTransferID          uint64
	stalledAt, retriedAt       time.Time
}

func (m *transferMonitor) observeFrame(sent frame) frameAction {
	chunk := &wire.SnapshotChunk{}
	if !sent.decodeRequest(wire.Method_METHOD_SNAPSHOT, chunk) {
		return deliverFrame
	}
	if chunk.Sequence == 0 {
		m.startCount++
		m.active[chunk.TransferId] = true
		if shardID := chunk.State.Shard.ShardId; m.stalledAt.IsZero() {
			m.stalledShardID, m.stalledTransferID, m.stalledAt = shardID, chunk.TransferId, time.Now()
		} else if shardID == m.stalledShardID && m.retriedAt.IsZero() {
			m.retriedAt = time.Now()
			delete(m.active, m.stalledTransferID)
		}
		m.maxActiveCount = max(m.maxActiveCount, len(m.active))
	}
	if chunk.Last {
		if chunk.TransferId == m.stalledTransferID {
			return dropFrame
		}
		delete(m.active, chunk.TransferId)
	}
	return deliverFrame
}

func getP99(latencies []time.Duration) time.Duration {
	return slices.Sorted(slices.Values(latencies))[len(latencies)*99/100]
}

// https://github.com/cockroachdb/cockroach/issues/8639, https://github.com/cockroachdb/cockroach/issues/76295
func TestReturningNodeGetsOneSnapshotPerShard(t *testing.T) {
	const shardCount, retainBytes, maxConcurrentTransfers, chunkTimeout = 100, 256 << 10, 8, 20 * time.Second
	runScenario(t, sim.Options{ShardCount: shardCount}, func(t *testing.T, s *scenario) {
		keyByShard := map[uint64]client.Key{}
		for len(keyByShard) < shardCount {
			key := s.getUnusedKey()
			keyByShard[s.FindShard(key.Partition)] = key
		}
		// The load visits every shard once in 2.5 s, and writes retainBytes in 3 s.
		var writeCount uint64
		var maxLogBytes int64
		runLoad := func(count int) (latencies []time.Duration) {
			for range count {
				writeCount++
				startedAt := time.Now()
				if err := s.putValue(keyByShard[1+writeCount%shardCount], 2<<10); err != nil {
					t.Fatal(err)
				}
				latencies = append(latencies, time.Since(startedAt))
				time.Sleep(20 * time.Millisecond)
			}
			for _, name := range []string{"s0", "s1"} {
				maxLogBytes = max(maxLogBytes, s.sumFileBytes(name, sim.DataDirectory+"/node/log"))
			}
			return latencies
		}
		s.Crash("s2")
		time.Sleep(time.Second)
		baseline := runLoad(3 * shardCount)

		monitor := &transferMonitor{active: map[uint64]bool{}}
		s.setFilter(monitor.observeFrame)
		for _, name := range []string{"s0", "s1"} {
			s.Network.SetLinkLatency(name, "s2", 40*time.Millisecond, 0)
			s.Network.SetLinkLatency("s2", name, 40*time.Millisecond, 0)
		}
		s.Restart("s2")
		var latencies []time.Duration
		for deadline := time.Now().Add(chunkTimeout + 10*time.Second); s.CheckHealthy() != nil; {
			if latencies = append(latencies, runLoad(shardCount/2)...); time.Now().After(deadline) {
				t.Fatal(s.CheckHealthy())
			}
		}
		s.CompareChecksums()
		s.setFilter(nil)

		if monitor.startCount <= shardCount || monitor.startCount > shardCount*11/10 {
			t.Errorf("transfer_count=%d, expected about one for each of %d shards", monitor.startCount, shardCount)
		}
		if monitor.maxActiveCount > maxConcurrentTransfers {
			t.Errorf("concurrent_transfer_count=%d, expected at most %d", monitor.maxActiveCount, maxConcurrentTransfers)
		}
		if delay := monitor.retriedAt.Sub(monitor.stalledAt); delay < chunkTimeout || delay > chunkTimeout+2*time.Second {
			t.Errorf("the stalled transfer was retried after %v, expected just over %v", delay, chunkTimeout)
		}
		if maxLogBytes > 5*retainBytes {
			t.Errorf("log_bytes=%d, expected at most 5 times retain_bytes=%d", maxLogBytes, retainBytes)
		}
		if p99, baselineP99 := getP99(latencies), getP99(baseline); p99 > baselineP99*3/2 {
			t.Errorf("p99=%v during the transfers, expected at most 1.5 times baseline_p99=%v", p99, baselineP99)
		}
		s.verifyValues()
	}, disableController, func(_ string, config *node.StorageConfig) { config.LogRetainBytes = retainBytes })
}

// The load writes twice retainBytes during the transfer, so an unconditional truncation would remove
// the entries that follow the snapshot.
func TestLogOutlastsSlowSnapshot(t *testing.T) {
	const retainBytes = 256 << 10
	runScenario(t, sim.Options{}, func(t *testing.T, s *scenario) {
		s.TransferLeadership(1, "s0")
		s.Crash("s2")
		s.putValues(64, 16<<10, 5*time.Millisecond)
		s.Restart("s2")
		s.putValues(2*retainBytes/(4<<10), 4<<10, 20*time.Millisecond)
		if s.CheckHealthy() == nil {
			t.Fatal("the scenario needs the transfer to outlast the load")
		}
		s.CompareChecksums()
		if count := s.CountLogs(`msg="snapshot installed" host=s2 shard_id=1 `); count != 1 {
			t.Errorf("snapshot_count=%d, expected 1", count)
		}
	}, disableController, func(_ string, config *node.StorageConfig) {
		config.LogRetainBytes, config.SnapshotBytesPerSecond = retainBytes, 256<<10
	})
}

// Foreground writes that wait for the disk of either end slow a snapshot to its minimum rate.
func TestSnapshotYieldsToForegroundTraffic(t *testing.T) {
	const bytesPerSecond, minBytesPerSecond, dataBytes = 2 << 20, 256 << 10, 2 << 20
	t.Parallel()
	// The sender's fellow voters are slowed with it, or it would hand the shard to one of them.
	for congestedEnd, slowNames := range map[string][]string{"none": nil, "sender": {"s0", "s1", "s2"}, "receiver": {"s3"}} {
		t.Run("congested="+congestedEnd, func(t *testing.T) {
			runScenario(t, sim.Options{}, func(t *testing.T, s *scenario) {
				s.addReadyStorage()
				s.TransferLeadership(0, "s0")
				s.TransferLeadership(1, "s0")
				s.putValues(32, dataBytes/32, 10*time.Millisecond)
				// A learner of the metadata shard gives s3 a Raft log to write to.
				s.addLearner(0, "s3")
				for _, name := range slowNames {
					s.DiskFaults(name).SetSyncLatency(80 * time.Millisecond)
				}
				s.startLoop(50*time.Millisecond, func() {
					action := &wire.ShardAdminRequest_ComputeChecksum{ComputeChecksum: true}
					_ = s.AdministerShard("s0", &wire.ShardAdminRequest{Action: action}) // It only causes log writes.
				})
				time.Sleep(time.Second)
				startedAt := time.Now()
				s.addLearner(1, "s3")
				expected := time.Second * dataBytes / minBytesPerSecond
				if slowNames == nil {
					expected = time.Second * dataBytes / bytesPerSecond
				}
				if elapsed := time.Since(startedAt); elapsed < expected*3/4 || elapsed > expected+2*time.Second {
					t.Errorf("the snapshot of %d bytes took %v, expected about %v", dataBytes, elapsed, expected)
				}
			}, disableController, func(_ string, config *node.StorageConfig) { config.SnapshotBytesPerSecond = bytesPerSecond })
		})
	}
}

// addLearner returns once the learner has caught up.
func (s *scenario) addLearner(shardID uint64, name string) {
	s.t.Helper()
	nodeID := s.requireReport(name).Node.Id
	s.WaitUntil(recoveryTimeout, func() error { return s.changeReplicas(shardID, &wire.ChangeReplicas{AddLearnerNodeId: nodeID}) })
	s.WaitUntil(recoveryTimeout, func() error {
		if replica := s.GetReplicas(shardID)[name]; !replica.GetCaughtUp() {
			return fmt.Errorf("the learner on node=%s has not caught up: %v", name, replica)
		}
		return nil
	})
}
