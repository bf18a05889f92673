package sim_test

import (
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/kiwave/kvgate/internal/testing/sim"
	"github.com/kiwave/kvgate/internal/wire"
)

// A confirmation that was answered before a leader was deposed must not confirm a later read.
// https://github.com/etcd-io/etcd/issues/20418
func TestPausedLeaderIgnoresDelayedAndDuplicatedConfirmations(t *testing.T) {
	runScenario(t, sim.Options{}, func(t *testing.T, s *scenario) {
		duplicateCount := 0
		s.setFilter(func(sent frame) frameAction {
			if !slices.Contains(s.StorageNames(), sent.to) || sent.isFragment() || sent.getKind() > kindResponse {
				return deliverFrame
			}
			duplicateCount++
			return duplicateFrame
		})
		verify := s.startWorkload(20 * time.Millisecond)
		for range 4 {
			s.TransferLeadership(1, "s0")
			oldValue := s.incrementOn("s0")
			// The first read's confirmations are answered now, and delivered after the second read.
			s.Network.Block("s1", "s0")
			s.Network.Block("s2", "s0")
			var reads sync.WaitGroup
			reads.Go(func() { s.checkRead("s0", oldValue) })
			time.Sleep(5 * time.Millisecond)
			s.Network.Pause("s0")
			newValue := s.incrementOn("s1", "s2")
			s.Network.Resume("s0")
			reads.Go(func() { s.checkRead("s0", newValue) })
			time.Sleep(5 * time.Millisecond)
			s.Network.Heal()
			reads.Wait()
			s.checkRead("s0", newValue)
			s.WaitHealthy(recoveryTimeout)
		}
		s.setFilter(nil)
		if duplicateCount < 100 {
			t.Errorf("duplicate_count=%d, expected at least 100", duplicateCount)
		}
		verify()
	}, disableController, delayFailureDetection)
}

// Every node is read directly, before, during and after the removal of the leader's replica.
// https://github.com/etcd-io/raft/pull/542
func TestRemovedLeaderServesNoStaleRead(t *testing.T) {
	runScenario(t, sim.Options{}, func(t *testing.T, s *scenario) {
		s.addReadyStorage()
		s.TransferLeadership(1, "s0")
		var acknowledged, servedCount atomic.Int64
		acknowledged.Store(s.incrementOn("s0"))
		stops := []func(){s.startLoop(5*time.Millisecond, func() {
			if value, err := s.tryIncrement("g0"); err == nil {
				acknowledged.Store(value)
			}
		})}
		for _, name := range s.StorageNames() {
			stops = append(stops, s.startLoop(5*time.Millisecond, func() {
				if s.checkRead(name, acknowledged.Load()) && name == "s0" {
					servedCount.Add(1)
				}
			}))
		}
		time.Sleep(50 * time.Millisecond)
		s.drainNode("s0")
		s.waitUntilEmpty("s0")
		for _, stop := range stops {
			stop()
		}
		value := s.incrementOn(s.listOtherNodes("s0")...)
		if s.checkRead("s0", value) || servedCount.Load() == 0 || !s.checkRead("g0", value) {
			t.Errorf("expected s0 to serve reads only before its removal (served_count=%d), and g0 afterwards", servedCount.Load())
		}
	})
}

// The stale reads of the Raft library need a leader that removes itself, or a single voter.
func TestLeaderKeepsItselfAndOneOtherVoter(t *testing.T) {
	runScenario(t, sim.Options{}, func(t *testing.T, s *scenario) {
		s.TransferLeadership(1, "s0")
		s.WaitHealthy(recoveryTimeout)
		replicas := s.GetReplicas(1)
		for _, step := range []struct {
			change     *wire.ChangeReplicas
			isAccepted bool
		}{
			{&wire.ChangeReplicas{DemoteReplicaId: replicas["s0"].ReplicaId}, false},
			{&wire.ChangeReplicas{RemoveReplicaId: replicas["s0"].ReplicaId}, false},
			{&wire.ChangeReplicas{DemoteReplicaId: replicas["s1"].ReplicaId}, true},
			{&wire.ChangeReplicas{DemoteReplicaId: replicas["s2"].ReplicaId}, false},
		} {
			if err := s.changeReplicas(1, step.change); (err == nil) != step.isAccepted {
				t.Errorf("change=%v returned error=%v, expected is_accepted=%t", step.change, err, step.isAccepted)
			}
		}
	}, disableController)
}

// The followers hold an acknowledged write but do not know that it is committed.
// https://github.com/etcd-io/etcd/issues/7331
func TestNewLeaderServesNoReadBeforeItsFirstCommit(t *testing.T) {
	runScenario(t, sim.Options{SyncLatency: 10 * time.Millisecond}, func(t *testing.T, s *scenario) {
		for _, leaderName := range s.StorageNames() {
			s.TransferLeadership(1, leaderName)
			followerNames := s.listOtherNodes(leaderName)
			for _, name := range followerNames {
				s.Network.SetLinkLatency(leaderName, name, 10*time.Millisecond, 0)
			}
			value := s.incrementOn(leaderName)
			s.Network.Isolate(leaderName)
			for deadline := time.Now().Add(recoveryTimeout); !s.checkRead(followerNames[0], value) && !s.checkRead(followerNames[1], value); {
				if time.Now().After(deadline) {
					t.Fatalf("no successor of leader=%s serves reads", leaderName)
				}
			}
			s.Network.Heal()
			s.WaitHealthy(recoveryTimeout)
		}
	}, disableController)
}

// A transfer elects the successor before the former leader can detect any failure.
// https://github.com/tikv/tikv/issues/1593
func TestIsolatedLeaderServesNoStaleReadAfterTransfer(t *testing.T) {
	runScenario(t, sim.Options{}, func(t *testing.T, s *scenario) {
		verify := s.startWorkload(50 * time.Millisecond)
		time.Sleep(500 * time.Millisecond)
		s.TransferLeadership(1, "s0")
		s.incrementOn("s0")
		time.Sleep(20 * time.Millisecond)
		// The gateway keeps routing to s0, and s0 never hears of the new term.
		s.Partition([]string{"g0"}, []string{"s1", "s2"})
		var isolatedAt time.Time
		isolated := make(chan struct{})
		s.setFilter(func(sent frame) frameAction {
			if isolatedAt.IsZero() && hasRaftMessage(sent, isTimeoutNow) {
				isolatedAt = time.Now()
				s.Network.Block("s1", "s0")
				s.Network.Block("s2", "s0")
				close(isolated)
			}
			return deliverFrame
		})
		action := &wire.ShardAdminRequest_TransferLeadershipTo{TransferLeadershipTo: s.GetReplicas(1)["s1"].ReplicaId}
		if err := s.AdministerShard("s0", &wire.ShardAdminRequest{ShardId: 1, Action: action}); err != nil {
			t.Fatal(err)
		}
		waitForClose(t, isolated, "MsgTimeoutNow")
		time.Sleep(2 * time.Millisecond)
		s.Partition([]string{"s0"}, []string{"s1", "s2"})
		value := s.incrementOn("s1")
		if elapsed := time.Since(isolatedAt); elapsed > peerTimeout/2 {
			t.Fatalf("the transfer took %v; the scenario needs it to finish well within peer_timeout=%v", elapsed, peerTimeout)
		}
		var reads sync.WaitGroup
		for range 100 {
			reads.Go(func() { s.checkRead("s0", value) })
			reads.Go(func() { s.checkRead("g0", value) })
			time.Sleep(25 * time.Millisecond)
		}
		s.Network.Heal()
		reads.Wait()
		verify()
	}, disableController)
}
