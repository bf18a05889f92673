package sim_test

import (
	"maps"
	"slices"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/kiwave/kvgate/client"
	"github.com/kiwave/kvgate/internal/testing/sim"
	"github.com/kiwave/kvgate/internal/wire"
)

func hasPromotion(message *wire.RaftMessage) bool {
	return slices.ContainsFunc(message.Entries, func(entry *wire.LogEntry) bool {
		change := &raftpb.ConfChangeV2{}
		return raftpb.EntryType(entry.Type) == raftpb.EntryConfChangeV2 && proto.Unmarshal(entry.Data, change) == nil &&
			slices.ContainsFunc(change.Changes, func(single *raftpb.ConfChangeSingle) bool { return single.GetType() == raftpb.ConfChangeAddNode })
	})
}

// The only majority after the leader's crash includes a replica that has not seen its own promotion.
// https://github.com/etcd-io/etcd/pull/10998
func TestLearnerVotesBeforeItLearnsOfItsPromotion(t *testing.T) {
	runScenario(t, sim.Options{}, func(t *testing.T, s *scenario) {
		isolated, isIsolated := make(chan struct{}), false
		s.setFilter(func(sent frame) frameAction {
			if isIsolated || sent.to != "s3" || !hasRaftMessage(sent, hasPromotion) {
				return deliverFrame
			}
			isIsolated = true
			s.Partition([]string{"s3"}, []string{"s0", "s1", "s2"})
			close(isolated)
			return dropFrame
		})
		verify := s.startWorkload(100 * time.Millisecond)
		time.Sleep(time.Second)
		s.addReadyStorage()
		s.drainNode("s0")
		waitForClose(t, isolated, "the promotion")
		time.Sleep(100 * time.Millisecond)

		leaderName := s.FindLeader(1)
		value := s.incrementOn(leaderName)
		replicas := s.GetReplicas(1)
		learner := replicas["s3"]
		if learner.Shard.FindReplica(learner.ReplicaId).IsVoter() || !replicas[leaderName].Shard.FindReplica(learner.ReplicaId).IsVoter() {
			t.Fatalf("the scenario needs a committed promotion that s3 does not know: %v", replicas)
		}
		s.Crash(leaderName)
		s.Network.ResetConnections(leaderName, "s3")
		s.Network.Heal()
		crashedAt := time.Now()
		if !s.checkRead(s.FindLeader(1), value) || time.Since(crashedAt) > 5*peerTimeout {
			t.Errorf("no successor served a read %v after the crash", time.Since(crashedAt))
		}
		s.Restart(leaderName)
		s.waitUntilEmpty("s0")
		verify()
	})
}

func TestUnpromotedLearnerIsInNoQuorum(t *testing.T) {
	runScenario(t, sim.Options{}, func(t *testing.T, s *scenario) {
		s.addReadyStorage()
		s.TransferLeadership(1, "s0")
		s.addLearner(1, "s3")
		value := s.incrementOn("s0")
		// No two voters reach each other, and each reaches the learner.
		voterNames := s.listOtherNodes("s3")
		s.Partition(voterNames, voterNames)
		if s.checkRead("s0", value) {
			t.Error("the leader served a read that only a learner confirmed")
		}
		s.Network.Heal()
		s.TransferLeadership(1, "s0")
		s.WaitHealthy(recoveryTimeout)
		s.incrementOn("s0")
		s.Partition(voterNames, voterNames)
		for deadline := time.Now().Add(10 * time.Second); time.Now().Before(deadline); time.Sleep(100 * time.Millisecond) {
			for _, name := range s.StorageNames() {
				if _, err := s.tryIncrement(name); err == nil {
					t.Fatalf("node=%s committed a write with one voter and a learner", name)
				}
			}
		}
		s.Network.Heal()
		s.incrementOn(voterNames...)
	}, disableController, delayFailureDetection)
}

// findShardApartFromMetadata returns a shard that shares no node with the metadata shard, and a key in it.
func (s *scenario) findShardApartFromMetadata() (uint64, client.Key) {
	s.t.Helper()
	metadataReplicas := s.GetReplicas(0)
	for range 100 {
		key := s.getUnusedKey()
		shardID := s.FindShard(key.Partition)
		names := slices.Collect(maps.Keys(s.GetReplicas(shardID)))
		if !slices.ContainsFunc(names, func(name string) bool { return metadataReplicas[name] != nil }) {
			return shardID, key
		}
	}
	s.t.Fatal("the scenario needs a shard that shares no node with the metadata shard")
	return 0, client.Key{}
}

func TestTrafficContinuesWithoutMetadataShard(t *testing.T) {
	runScenario(t, sim.Options{StorageCount: 6, ShardCount: 2}, func(t *testing.T, s *scenario) {
		shardID, key := s.findShardApartFromMetadata()
		// The third voter stays up, as the seed of the new gateway.
		stoppedNames := slices.Sorted(maps.Keys(s.GetReplicas(0)))[1:]
		s.Crash(stoppedNames...)
		requireTraffic := func() {
			t.Helper()
			if err := s.putValue(key, 100); err != nil {
				t.Fatal(err)
			}
			s.verifyValues()
		}
		requireTraffic()
		time.Sleep(recoveryTimeout)
		requireTraffic()

		leaderName := s.FindLeader(shardID)
		s.Crash(leaderName)
		requireTraffic()

		s.Crash("g0")
		s.AddGateway()
		s.kv = s.NewClient("c1")
		requireTraffic()

		status, err := s.GetStatus()
		if !slices.ContainsFunc(status.GetProblems(), func(problem *wire.ShardProblem) bool { return problem.ShardId == 0 && problem.Unavailable }) {
			t.Errorf("status=%v, error=%v, expected the metadata shard to be unavailable", status, err)
		}
		s.Restart(append(stoppedNames, leaderName)...)
		s.WaitHealthy(recoveryTimeout)
		requireTraffic()
	})
}

func TestIdleShardsSendAlmostNoMessages(t *testing.T) {
	const shardCount, seconds = 60, 10
	runScenario(t, sim.Options{ShardCount: shardCount}, func(t *testing.T, s *scenario) {
		s.putValues(2*shardCount, 10, 0)
		time.Sleep(5 * time.Second)
		countByName := map[string]int{}
		s.setFilter(func(sent frame) frameAction {
			countByName["raft_message"] += len(sent.listPeerMessages())
			if sent.getKind() <= kindOneWay && sent.getMethod() != wire.Method_METHOD_PEER_BATCH {
				countByName["other_request"]++
			}
			return deliverFrame
		})
		time.Sleep(seconds * time.Second)
		s.setFilter(nil)
		// Per shard and follower, a heartbeat and its response every 2 s. Per ordered node pair, 20
		// heartbeats a second. The controller adds a few requests a second.
		for name, limit := range map[string]int{"raft_message": (shardCount + 1) * 2 * seconds, "other_request": (6*20 + 10) * seconds} {
			if count := countByName[name]; count == 0 || count > limit*11/10 {
				t.Errorf("%s_count=%d in %d idle seconds, expected 1 to %d", name, count, seconds, limit)
			}
		}
	})
}

func TestTransferEndsWithTheLossOfItsTarget(t *testing.T) {
	runScenario(t, sim.Options{}, func(t *testing.T, s *scenario) {
		s.TransferLeadership(1, "s0")
		s.incrementOn("s0")
		transfer := &wire.ShardAdminRequest_TransferLeadershipTo{TransferLeadershipTo: s.GetReplicas(1)["s1"].ReplicaId}
		s.Partition([]string{"s1"}, s.listOtherNodes("s1"))
		lostAt := time.Now()
		s.requireNoError(s.AdministerShard("s0", &wire.ShardAdminRequest{ShardId: 1, Action: transfer}))
		if s.incrementOn("s0"); time.Since(lostAt) > 2*peerTimeout {
			t.Errorf("writes resumed after %v, expected at most %v", time.Since(lostAt), 2*peerTimeout)
		}
	}, disableController)
}
