package sim_test

import (
	"strconv"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/kiwave/kvgate/client"
	"github.com/kiwave/kvgate/internal/testing/sim"
	"github.com/kiwave/kvgate/internal/wire"
)

func TestFollowersLearnOfCommitsWithoutFrames(t *testing.T) {
	const writeCount, followerCount, idleHeartbeatInterval = 20, 2, 2 * time.Second
	runScenario(t, sim.Options{}, func(t *testing.T, s *scenario) {
		reader := s.preparePairs()
		frameCount := 0
		s.setFilter(func(sent frame) frameAction {
			if hasRaftMessage(sent, func(message *wire.RaftMessage) bool {
				return len(message.Entries) == 0 && raftpb.MessageType(message.Type) != raftpb.MsgAppResp
			}) {
				frameCount++
			}
			return deliverFrame
		})
		startedAt := time.Now()
		for range writeCount {
			s.overwrite(reader, 1)
			time.Sleep(commitNoticeDelay)
			reader = &sim.PairReader{Cluster: s.Cluster, Key: reader.Key}
			if proven := reader.ReadFromEveryPair(); len(proven) < 3 {
				t.Fatalf("proven=%v after %v, expected a result from every voter", proven, commitNoticeDelay)
			}
		}
		s.setFilter(nil)
		if maxCount := 2 * followerCount * int(1+time.Since(startedAt)/idleHeartbeatInterval); frameCount > maxCount {
			t.Errorf("frame_count=%d without entries or their acknowledgements, expected at most the %d of an idle shard", frameCount, maxCount)
		}
	}, disableController)
}

// One batch writes to more shards than the heartbeats of their leaders can hold notices for.
func TestFollowersOfManyShardsLearnOfCommits(t *testing.T) {
	const shardCount = 120
	runScenario(t, sim.Options{ShardCount: shardCount}, func(t *testing.T, s *scenario) {
		// A new shard's first idle tick proposes its time.
		time.Sleep(3 * time.Second)
		for range 3 {
			batch := &client.Batch{}
			for index := range 4 * shardCount {
				batch.Put(client.Key{Partition: strconv.Itoa(index)}, oldValue)
			}
			_, err := s.kv.Do(t.Context(), batch)
			s.requireNoError(err)
			time.Sleep(500 * time.Millisecond)
			for shardID := range uint64(shardCount) {
				for _, replica := range s.GetReplicas(shardID + 1) {
					if replica.AppliedIndex != replica.LastLogIndex {
						t.Fatalf("report=%v after 500 ms without writes, expected applied_index=%d", replica, replica.LastLogIndex)
					}
				}
			}
		}
	}, disableController)
}

// A replica reports only its latest checksum, so a caller that repeats the command needs all of them to keep up.
func TestFollowersLearnOfChecksumCommandAtOnce(t *testing.T) {
	runScenario(t, sim.Options{}, func(t *testing.T, s *scenario) {
		s.preparePairs()
		for range 5 {
			action := &wire.ShardAdminRequest_ComputeChecksum{ComputeChecksum: true}
			s.requireNoError(s.AdministerShard("s0", &wire.ShardAdminRequest{ShardId: 1, Action: action}))
			time.Sleep(20 * time.Millisecond)
			replicas := s.GetReplicas(1)
			for name, replica := range replicas {
				if expectedIndex := replicas["s0"].ChecksumIndex; expectedIndex == 0 || replica.ChecksumIndex != expectedIndex {
					t.Fatalf("node=%s has checksum_index=%d after 20 ms, expected the leader's %d", name, replica.ChecksumIndex, expectedIndex)
				}
			}
		}
	}, disableController)
}
