package sim_test

import (
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/kiwave/kvgate/internal/node"
	"github.com/kiwave/kvgate/internal/testing/sim"
	"github.com/kiwave/kvgate/internal/wire"
)

// restartServiceTimeout is the time from a restart beside a dead node until every shard serves.
const restartServiceTimeout = 5 * time.Second

// requireService requires writes to all shards to succeed within timeout from now, and every earlier value.
func (s *scenario) requireService(timeout time.Duration) {
	s.t.Helper()
	startedAt := time.Now()
	for range 20 {
		s.WaitUntil(timeout, func() error { return s.putValue(s.getUnusedKey(), 100) })
	}
	if elapsed := time.Since(startedAt); elapsed > timeout {
		s.t.Fatalf("service resumed after %v, expected at most %v", elapsed, timeout)
	}
	s.verifyValues()
}

// requireWaitFor requires s1 and s2 to serve no stale read of the counter, and status to name the command.
func (s *scenario) requireWaitFor(awaitedName string, value int64) {
	s.t.Helper()
	for range 20 {
		time.Sleep(500 * time.Millisecond)
		s.checkRead("s1", value)
		s.checkRead("s2", value)
	}
	status, err := s.GetStatus()
	if expected := "kvgate node trust-survivors " + awaitedName; !strings.Contains(status.String(), expected) {
		s.t.Fatalf("status=%v, error=%v, expected the command %q", status, err, expected)
	}
}

func TestRestartBesideDeadNodeResumesService(t *testing.T) {
	for name, stop := range map[string]func(*sim.Cluster, ...string){"killed": (*sim.Cluster).Crash, "silent": (*sim.Cluster).CutPower} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, sim.Options{ShardCount: 3}, func(_ *testing.T, s *scenario) {
				s.putValues(20, 100, 0)
				stop(s.Cluster, "s0")
				time.Sleep(3 * time.Second)
				for _, restarted := range []string{"s1", "s2", "s1"} {
					s.Restart(restarted)
					s.requireService(restartServiceTimeout)
				}
				// The second process is seen by its peer, and dies before it has its floor.
				s.setFilter(func(sent frame) frameAction {
					if len(sent.listPeerMessages()) > 0 {
						return dropFrame
					}
					return deliverFrame
				})
				s.Restart("s1")
				time.Sleep(500 * time.Millisecond)
				s.Restart("s1")
				s.setFilter(nil)
				s.requireService(restartServiceTimeout)
				s.Restart("s0")
				s.WaitHealthy(recoveryTimeout)
				s.CompareChecksums()
			}, disableController)
		})
	}
}

// The restart meets each step of the dead voter's demotion and of its replacement.
func TestRestartDuringRepairResumesService(t *testing.T) {
	runScenario(t, sim.Options{StorageCount: 4, ShardCount: 4}, func(_ *testing.T, s *scenario) {
		s.putValues(20, 100, 0)
		s.Crash("s0")
		for round := range 12 {
			time.Sleep(time.Duration(round*37) * time.Millisecond)
			s.Restart([]string{"s1", "s2"}[round%2])
			s.requireService(restartServiceTimeout)
		}
		s.WaitHealthy(recoveryTimeout)
	}, func(_ string, config *node.StorageConfig) {
		config.Controller.DemoteRefusedDelay, config.Controller.ReplaceRefusedDelay = 100*time.Millisecond, 200*time.Millisecond
		config.Controller.PollInterval = 100 * time.Millisecond
	})
}

func TestRebootBesideSilentNodeResumesServiceAfterDemotion(t *testing.T) {
	runScenario(t, sim.Options{ShardCount: 3}, func(_ *testing.T, s *scenario) {
		s.putValues(20, 100, 0)
		s.CutPower("s0")
		time.Sleep(40 * time.Second)
		s.CutPower("s1")
		s.Restart("s1")
		s.requireService(restartServiceTimeout)
	})
}

func TestSurvivorRestartDoesNotPostponeDemotion(t *testing.T) {
	runScenario(t, sim.Options{ShardCount: 3}, func(_ *testing.T, s *scenario) {
		s.putValues(20, 100, 0)
		s.CutPower("s0")
		time.Sleep(20 * time.Second)
		s.Restart("s2")
		time.Sleep(20 * time.Second)
		s.CutPower("s1")
		s.Restart("s1")
		s.requireService(restartServiceTimeout)
	})
}

// Only s2 has every entry. Its campaigns reach their longest interval while s1 waits for the floor of s0.
func TestElectionFollowsTheEndOfAWaitAtOnce(t *testing.T) {
	const shardCount, waitDuration, electionTimeout = 8, 10 * time.Second, 700 * time.Millisecond
	for name, endWait := range map[string]func(*scenario){
		"the awaited node restarts": func(s *scenario) { s.Restart("s0") },
		"only the candidate reaches it": func(s *scenario) {
			s.Partition([]string{"s0"}, []string{"s1"})
			s.Restart("s0")
		},
		"a partition between the other voters ends": func(s *scenario) {
			s.setFilter(func(sent frame) frameAction {
				if sent.from != "s2" && sent.to != "s2" && len(sent.listPeerMessages()) > 0 {
					return dropFrame
				}
				return deliverFrame
			})
			s.Restart("s0")
			time.Sleep(waitDuration)
			s.setFilter(nil)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, sim.Options{ShardCount: shardCount}, func(t *testing.T, s *scenario) {
				s.putValues(20, 100, 0)
				s.Crash("s0")
				olderDisk := s.CopyDisk("s1")
				s.putValues(10*shardCount, 100, 0)
				s.RestartWithDisk("s1", olderDisk)
				time.Sleep(waitDuration)
				endWait(s)
				endedAt := time.Now()
				for _, shardID := range s.ListShardIDs() {
					s.FindLeader(shardID)
				}
				if elapsed := time.Since(endedAt); elapsed > electionTimeout {
					t.Errorf("the last shard had a leader after %v, expected at most %v", elapsed, electionTimeout)
				}
				s.requireService(restartServiceTimeout)
			}, disableController)
		})
	}
}

// In each case s0 and s1 commit an increment without s2. Then s0 dies, and s1 returns on a disk without it.
func TestOldDiskWaitsDespiteWitness(t *testing.T) {
	for name, leaveHost := range map[string]func(s *scenario, hasWitness *bool) (returnToHost func()){
		"same boot":  func(*scenario, *bool) func() { return func() {} },
		"reboot":     func(s *scenario, _ *bool) func() { return func() { s.CutPower("s1") } },
		"other host": func(s *scenario, _ *bool) func() { return s.MoveDiskToOtherHost("s1") },
		"release without witnesses": func(_ *scenario, hasWitness *bool) func() {
			*hasWitness = false
			return func() { *hasWitness = true }
		},
	} {
		t.Run(name, func(t *testing.T) {
			hasWitness := true
			runScenario(t, sim.Options{}, func(_ *testing.T, s *scenario) {
				s.TransferLeadership(1, "s0")
				s.incrementOn("s0")
				time.Sleep(time.Second)
				s.Crash("s1")
				olderDisk, returnToHost := s.CopyDisk("s1"), leaveHost(s, &hasWitness)
				s.Restart("s1")
				s.WaitHealthy(recoveryTimeout)
				s.Partition([]string{"s0"}, []string{"s2"})
				value := s.incrementOn("s0")
				s.Crash("s0")
				returnToHost()
				// The second restart must not take the first one's records or answers for proof.
				for range 2 {
					s.RestartWithDisk("s1", olderDisk)
					s.requireWaitFor("s0", value)
				}
				s.Network.Heal()
				s.Restart("s0")
				s.WaitHealthy(recoveryTimeout)
				s.requireNextIncrement(value)
			}, disableController, func(_ string, config *node.StorageConfig) {
				if !hasWitness {
					config.OpenWitness = nil
				}
			})
		})
	}
}

// s1 has heard its floor from s0, and restarts again before it has the increment.
func TestReplicaBelowItsFloorGetsNoWitness(t *testing.T) {
	runScenario(t, sim.Options{}, func(_ *testing.T, s *scenario) {
		s.TransferLeadership(1, "s0")
		olderDisk := s.CopyDisk("s1")
		s.Partition([]string{"s0"}, []string{"s2"})
		value := s.incrementOn("s0")
		s.setFilter(func(sent frame) frameAction {
			if sent.from == "s0" && hasRaftMessage(sent, isLeaderMessage) {
				return dropFrame
			}
			return deliverFrame
		})
		s.RestartWithDisk("s1", olderDisk)
		s.WaitUntil(recoveryTimeout, func() error {
			if report := s.GetReplicas(1)["s1"]; report == nil || report.Recovering {
				return fmt.Errorf("s1 has report=%v, expected one with a floor", report)
			}
			return nil
		})
		time.Sleep(100 * time.Millisecond)
		s.Crash("s0")
		s.Restart("s1")
		s.requireWaitFor("s0", value)
	}, disableController)
}

// crashLeaderBeforeItWritesCommits lets the followers commit increments that wait behind the stalled sync of s0, whose
// process then loses them. It crashes s1 too, and returns the counter's last acknowledged value.
func (s *scenario) crashLeaderBeforeItWritesCommits() int64 {
	s.TransferLeadership(1, "s0")
	value := s.incrementOn("s0")
	s.DiskFaults("s0").Stall()
	var writes sync.WaitGroup
	defer writes.Wait()
	for range 2 {
		writes.Go(func() { _, _ = s.tryIncrement("s0") }) // The check of the counter covers any outcome.
		time.Sleep(20 * time.Millisecond)
	}
	s.Crash("s0", "s1")
	return value
}

func TestLeaderThatLostCommittedEntriesRestartsBesideDeadNode(t *testing.T) {
	runScenario(t, sim.Options{}, func(_ *testing.T, s *scenario) {
		s.putValues(20, 100, 0)
		value := s.crashLeaderBeforeItWritesCommits()
		s.Restart("s0")
		s.requireService(restartServiceTimeout)
		s.requireNextIncrement(value + 2)
	}, disableController)
}

// If s0 trusted its disk, it could form a quorum with a follower that has been rolled back. So at every restart it must
// neither campaign nor describe a floor without the committed entries.
func TestLeaderThatLostCommittedEntriesDoesNotTrustItsDisk(t *testing.T) {
	runScenario(t, sim.Options{}, func(t *testing.T, s *scenario) {
		value := s.crashLeaderBeforeItWritesCommits()
		var answer atomic.Pointer[wire.FloorAnswer]
		var hasCampaigned atomic.Bool
		s.setFilter(func(sent frame) frameAction {
			action := deliverFrame
			for _, message := range sent.listPeerMessages() {
				switch {
				case message.ShardId != 1:
				case message.Raft != nil:
					hasCampaigned.CompareAndSwap(false, sent.from == "s0" && message.Raft.Type == int32(raftpb.MsgPreVote))
					action = dropFrame
				case sent.from == "s0" && message.FloorAnswer != nil:
					answer.Store(message.FloorAnswer)
				}
			}
			return action
		})
		for range 3 {
			s.Restart("s0")
			time.Sleep(2 * time.Second)
		}
		replicas := s.GetReplicas(1)
		committedIndex := replicas["s2"].LastLogIndex
		if restarted := replicas["s0"]; restarted.Recovering || restarted.LastLogIndex >= committedIndex {
			t.Errorf("replicas=%v, expected s0 to lack entries and to know its floor", replicas)
		}
		s.CutPower("s1") // Without its witness it must ask s0.
		s.Restart("s1")
		time.Sleep(3 * time.Second)
		if last := answer.Load(); hasCampaigned.Load() || last.GetFloor().GetLogIndex() != committedIndex || last.GetCommittedFloor().GetLogIndex() != committedIndex {
			t.Errorf("lost commit: s0 has_campaigned=%t, floor_answer=%v, expected no campaign and log_index=%d", hasCampaigned.Load(), last, committedIndex)
		}
		s.setFilter(nil)
		s.WaitHealthy(recoveryTimeout)
		if !s.checkRead("g0", value+2) {
			t.Error("the shard serves no read")
		}
	}, disableController)
}
