package sim_test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kiwave/kvgate/client"
	"github.com/kiwave/kvgate/internal/adminclient"
	"github.com/kiwave/kvgate/internal/node"
	"github.com/kiwave/kvgate/internal/placement"
	"github.com/kiwave/kvgate/internal/testing/sim"
	"github.com/kiwave/kvgate/internal/wire"
)

// serviceTimeout bounds the time from trust-survivors until a shard with little data serves.
const serviceTimeout = 10 * time.Second

var versionedKey = client.Key{Partition: "versioned"}

func (s *scenario) putVersioned(key client.Key) (version uint64) {
	s.t.Helper()
	s.WaitUntil(serviceTimeout, func() (err error) { version, err = s.kv.Put(s.t.Context(), key, nil); return err })
	return version
}

func (s *scenario) requireVersionAbove(key client.Key, lostVersion uint64) {
	s.t.Helper()
	if version := s.putVersioned(key); version <= lostVersion {
		s.t.Errorf("reused version: key=%v got version=%d after version=%d", key, version, lostVersion)
	}
}

func (s *scenario) requireRecovery(lostNames ...string) adminclient.RecoveryResult {
	s.t.Helper()
	result, err := adminclient.TrustSurvivors(s.t.Context(), s.Pool, s.StorageAddresses(), lostNames)
	if err != nil || result.Generation == 0 {
		s.t.Fatalf("lost_names=%v returned result=%+v, error=%v, expected a new generation", lostNames, result, err)
	}
	return result
}

func (s *scenario) fetchConfig() (config *wire.ClusterConfig) {
	s.t.Helper()
	s.WaitUntil(recoveryTimeout, func() (err error) {
		config, err = adminclient.FetchConfig(s.t.Context(), s.Pool, s.StorageAddresses())
		return err
	})
	return config
}

// addNamespace returns the resulting configuration, whose last namespace is the new one.
func (s *scenario) addNamespace(name string) *wire.ClusterConfig {
	s.t.Helper()
	config := s.fetchConfig()
	config.Namespaces = append(config.Namespaces, &wire.Namespace{Name: name})
	s.WaitUntil(recoveryTimeout, func() error {
		return s.Administer(&wire.ClusterAdminRequest{Action: &wire.ClusterAdminRequest_ApplyConfig{ApplyConfig: config}})
	})
	return s.fetchConfig()
}

func (s *scenario) requireNamespace(name string) {
	s.t.Helper()
	if config := s.fetchConfig(); !slices.ContainsFunc(config.Namespaces, func(namespace *wire.Namespace) bool { return namespace.Name == name }) {
		s.t.Errorf("lost change: config=%v lacks namespace=%s", config, name)
	}
}

// commitOnlyOnS2 leaves s2 with the only copy of the writes of during, in later terms than s0 and s1 know. s0 is
// down meanwhile, and s1 returns on an older disk once loseS2 has run.
func (s *scenario) commitOnlyOnS2(during, loseS2 func()) {
	s.t.Helper()
	s.putValues(5, 100, 0)
	time.Sleep(time.Second)
	oldDisk := s.CopyDisk("s1")
	s.Crash("s0")
	for _, name := range []string{"s1", "s2", "s1", "s2"} {
		s.TransferLeadership(1, name)
	}
	during()
	s.CutPower("s1")
	loseS2()
	s.RestartWithDisk("s1", oldDisk)
	s.Restart("s0")
	time.Sleep(3 * time.Second)
}

func TestSurvivingQuorumReusesNoTermOrVersion(t *testing.T) {
	for name, loseS2 := range map[string]func(*scenario){
		"lost node restarts":      func(s *scenario) { s.CutPower("s2") },
		"lost node keeps running": func(s *scenario) { s.Partition([]string{"s2"}, []string{"s0", "s1", "g0", sim.OperatorHost}) },
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, sim.Options{}, func(t *testing.T, s *scenario) {
				var lostVersion, lostTerm uint64
				lostNodeID := s.requireReport("s2").Node.Id
				s.commitOnlyOnS2(func() {
					for range 20 {
						lostVersion = s.putVersioned(versionedKey)
					}
					lostTerm = s.GetReplicas(1)["s2"].Term
				}, func() { loseS2(s) })
				if result := s.requireRecovery("s2"); slices.ContainsFunc(result.Shards, func(shard adminclient.RecoveredShard) bool { return shard.IsForced }) {
					t.Errorf("shards=%+v, expected both survivors to keep their data", result.Shards)
				}
				leader := s.GetReplicas(1)[s.FindLeader(1)]
				if leader.Term <= lostTerm {
					t.Fatalf("reused term: the leader has term=%d after term=%d", leader.Term, lostTerm)
				}
				s.requireVersionAbove(versionedKey, lostVersion)
				if descriptor := s.GetReplicas(1)["s0"].Shard; descriptor.NextReplicaId < wire.ReplicaIDMargin {
					t.Errorf("reused replica ID: descriptor=%v", descriptor)
				}
				s.putValues(40, 100, 0)
				if s.Network.Heal(); s.Storage("s2") == nil {
					s.Restart("s2")
				}
				s.waitForRejoin("s2", lostNodeID)
				s.forEachLeader(s.verifyValues)
				s.CompareChecksums()
			})
		})
	}
}

// s2 cannot receive the state that retires it, and its messages reach the survivors.
func TestSurvivorsIgnoreRetiredNodeThatKeepsRunning(t *testing.T) {
	runScenario(t, sim.Options{}, func(t *testing.T, s *scenario) {
		s.commitOnlyOnS2(func() { s.putVersioned(versionedKey) }, func() { s.Partition([]string{"s2"}, []string{"s0", "s1", "g0", sim.OperatorHost}) })
		s.requireRecovery("s2")
		s.setFilter(func(sent frame) frameAction {
			if sent.to == "s2" && (sent.decodeRequest(wire.Method_METHOD_PUSH_CLUSTER_STATE, &wire.ClusterState{}) ||
				sent.decodeRequest(wire.Method_METHOD_PUSH_CLUSTER_DELTA, &wire.ClusterStateDelta{})) {
				return dropFrame
			}
			return deliverFrame
		})
		// If the retired node is heard, the leader keeps starting new terms. That is slow to simulate, and can fail any later step.
		requireNoTermRestart := func() {
			if count := s.CountLogs("follower lost acknowledged entries"); count > 0 {
				t.Fatalf("the retired node takes part: term_restart_count=%d, expected 0", count)
			}
		}
		defer requireNoTermRestart()
		s.Network.Heal()
		s.putVersioned(versionedKey)
		for index := range 40 {
			requireNoTermRestart()
			if err := s.putValue(s.getUnusedKey(), 100); err != nil {
				t.Fatalf("the retired node takes part: write %d has error=%v", index, err)
			}
			time.Sleep(100 * time.Millisecond)
		}
		if leader := s.GetReplicas(1)[s.FindLeader(1)]; len(leader.ReplicatingReplicaIds) != 2 {
			t.Errorf("the retired node takes part: the leader has report=%v", leader)
		}
	}, disableController)
}

func TestGatewayCopyOfHotPartitionEndsWithItsGeneration(t *testing.T) {
	data := &wire.ReadEvidence{ReplicaId: 3, ConfigIndex: 20, Term: 5, DataIndex: 90}
	first := &wire.ReadEvidence{ReplicaId: 1, ConfigIndex: 20, Term: wire.ForcedTermMargin + 1, TouchIndex: 30}
	second := &wire.ReadEvidence{ReplicaId: 2, ConfigIndex: 20, Term: wire.ForcedTermMargin + 1, TouchIndex: 30}
	if wire.ProvesCurrent(data, first, second) {
		t.Error("stale read: the evidence of generation 1 proves a copy of generation 0")
	}
	if data.Term = wire.ForcedTermMargin + 1; !wire.ProvesCurrent(data, first, second) {
		t.Error("the evidence does not prove a copy of its own generation")
	}
}

// The learner s3 has the entries, or the descriptor, that the surviving voters lack.
func TestQuorumBehindLiveLearnerIsReconfiguredByForce(t *testing.T) {
	for name, isAddedLate := range map[string]bool{"entries": false, "descriptor": true} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, sim.Options{}, func(_ *testing.T, s *scenario) {
				learnerName := s.AddStorage()
				s.WaitHealthy(recoveryTimeout)
				if !isAddedLate {
					s.addLearner(1, learnerName)
				}
				var lostVersion uint64
				s.commitOnlyOnS2(func() {
					if isAddedLate {
						s.addLearner(1, learnerName)
					}
					lostVersion = s.putVersioned(versionedKey)
					time.Sleep(time.Second)
				}, func() { s.CutPower("s2") })
				isForced := func(shard adminclient.RecoveredShard) bool { return shard.ShardID == 1 && shard.IsForced }
				if result := s.requireRecovery("s2"); !slices.ContainsFunc(result.Shards, isForced) {
					s.t.Fatalf("shard_id=1 was not forced: result=%+v", result)
				}
				s.requireVersionAbove(versionedKey, lostVersion)
				s.verifyValues()
			}, disableController)
		})
	}
}

// A lost node's controller can keep running, and its requests can be delayed.
func TestSurvivorsRefuseStepsOfDiscardedHistory(t *testing.T) {
	runScenario(t, sim.Options{}, func(t *testing.T, s *scenario) {
		lostState := s.Storage("s2").Node().ClusterState()
		s.commitOnlyOnS2(func() {}, func() { s.CutPower("s2") })
		s.requireRecovery("s2")
		s.putVersioned(versionedKey)
		proof := lostState.Shards[1].CloneVT()
		proof.ConfigIndex, proof.Replicas = 1000, nil
		s.requireNoError(s.AdministerShard("s0", &wire.ShardAdminRequest{ShardId: 1, Action: &wire.ShardAdminRequest_DestroyRemovedReplica{DestroyRemovedReplica: proof}}))
		if s.GetReplicas(1)["s0"] == nil {
			t.Fatal("discarded history: its descriptor has removed a survivor")
		}
		if s.AdministerShard(s.FindLeader(1), &wire.ShardAdminRequest{
			ShardId: 1, StateVersion: lostState.Version, Action: &wire.ShardAdminRequest_ComputeChecksum{ComputeChecksum: true},
		}) == nil {
			t.Error("discarded history: a step that was planned in it has applied")
		}
	}, disableController)
}

// s3 became a learner in the discarded history, and is down during the command. Its descriptor has the highest index.
func TestNodeOfDiscardedHistoryReturnsWithoutBeingNamed(t *testing.T) {
	runScenario(t, sim.Options{}, func(t *testing.T, s *scenario) {
		learnerName := s.AddStorage()
		s.WaitHealthy(recoveryTimeout)
		s.commitOnlyOnS2(func() {
			s.putValues(30, 100, 0)
			s.addLearner(1, learnerName)
			time.Sleep(time.Second)
		}, func() { s.CutPower("s2", learnerName) })
		s.requireRecovery("s2")
		s.putVersioned(versionedKey)
		s.Partition([]string{learnerName}, []string{"s1"})
		s.setFilter(func(sent frame) frameAction {
			if sent.to == learnerName && len(sent.listPeerMessages()) > 0 {
				return dropFrame
			}
			return deliverFrame
		})
		s.Restart(learnerName)
		time.Sleep(3 * time.Second)
		if shard := s.listShards()[0]; shard.Descriptor.GetGeneration() == 0 {
			t.Errorf("discarded history: the shard list has descriptor=%v", shard.Descriptor)
		}
	}, disableController)
}

// Zone 0 misses a namespace and its own removal. The other zones are then lost, and one of their nodes returns.
func TestLostStateIsSuperseded(t *testing.T) {
	for name, keepsGateway := range map[string]bool{"gateway has the lost state": true, "gateway restarts": false} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, sim.Options{StorageCount: 6, ShardCount: 2}, func(t *testing.T, s *scenario) {
				survivorNames, lostNames := []string{"s0", "s3"}, []string{"s1", "s2", "s4", "s5"}
				lostNodeID := s.requireReport("s1").Node.Id
				time.Sleep(time.Second)
				s.Crash(survivorNames...)
				time.Sleep(15 * time.Second)
				lostConfig := s.addNamespace("chat")
				for _, name := range survivorNames {
					s.requireNoError(s.removeNode(name))
				}
				time.Sleep(8 * time.Second)
				if s.Crash(lostNames...); !keepsGateway {
					s.Restart("g0")
				}
				s.Restart(survivorNames...)
				time.Sleep(3 * time.Second)
				s.requireRecovery(lostNames...)
				if keepsGateway {
					s.requireNamespace("chat")
				}
				config := s.addNamespace("billing")
				if config.Revision <= lostConfig.Revision || config.Namespaces[len(config.Namespaces)-1].Id < lostConfig.NextNamespaceId {
					t.Errorf("reused ID: config=%v follows config=%v", config, lostConfig)
				}
				s.putVersioned(versionedKey)
				s.putValues(10, 100, 0)
				if time.Sleep(5 * time.Second); !s.Gateway("g0").Ready() {
					t.Error("the gateway is not ready although one zone serves every shard")
				}
				s.Restart("s1")
				s.waitForRejoin("s1", lostNodeID)
				s.requireNamespace("billing")
				s.verifyValues()
				if count := s.CountLogs(quarantineLogText); count != 1 {
					t.Errorf("quarantine_count=%d, expected only that of s1", count)
				}
			})
		})
	}
}

// The namespace is in the log of s0's metadata replica, and in no surviving cache.
func TestCommittedConfigurationOutlastsGeneration(t *testing.T) {
	runScenario(t, sim.Options{}, func(_ *testing.T, s *scenario) {
		s.addReadyStorage()
		s.setFilter(func(sent frame) frameAction {
			if sent.decodeRequest(wire.Method_METHOD_PUSH_CLUSTER_STATE, &wire.ClusterState{}) ||
				sent.decodeRequest(wire.Method_METHOD_PUSH_CLUSTER_DELTA, &wire.ClusterStateDelta{}) {
				return dropFrame
			}
			return deliverFrame
		})
		s.addNamespace("chat")
		time.Sleep(2 * time.Second)
		s.CutPower("s1", "s2")
		s.setFilter(nil)
		time.Sleep(5 * time.Second)
		s.requireRecovery("s1", "s2")
		s.requireNamespace("chat")
	}, disableController)
}

// s0 returns with a state and replicas from before s3 replaced it. Only the gateway knows of s3.
func TestTrustSurvivorsFindsCurrentVoterThroughGateway(t *testing.T) {
	runScenario(t, sim.Options{}, func(t *testing.T, s *scenario) {
		time.Sleep(2 * time.Second)
		s.Crash("s0")
		s.AddStorage()
		time.Sleep(40 * time.Second)
		s.putValues(10, 100, 0)
		time.Sleep(35 * time.Second)
		s.Crash("s1", "s2")
		s.Restart("s0")
		time.Sleep(5 * time.Second)
		result, err := adminclient.TrustSurvivors(t.Context(), s.Pool, s.StorageAddresses()[:3], []string{"s1", "s2"})
		if err != nil || len(result.Shards) != 2 || result.Shards[1].SurvivorName != "s3" {
			t.Fatalf("wrong survivor: result=%+v, error=%v, expected s3", result, err)
		}
		s.putVersioned(versionedKey)
		s.verifyValues()
	})
}

func TestTrustSurvivorsChangesNothingUnlessEveryShardHasPlan(t *testing.T) {
	for _, abandons := range []bool{false, true} {
		t.Run(fmt.Sprintf("abandons=%t", abandons), func(t *testing.T) {
			runScenario(t, sim.Options{StorageCount: 6, ShardCount: 12}, func(t *testing.T, s *scenario) {
				lostNames := []string{"s3", "s4", "s5"}
				s.Crash("s0")
				s.putValues(60, 100, 0)
				s.Crash(lostNames...)
				s.Restart("s0")
				time.Sleep(3 * time.Second)
				result, err := adminclient.TrustSurvivors(t.Context(), s.Pool, s.StorageAddresses(), lostNames)
				orphaned, isOrphaned := errors.AsType[*placement.NoSurvivorError](err)
				if !isOrphaned || result.Generation != 0 {
					t.Fatalf("partial change: result=%+v, error=%v, expected a refusal", result, err)
				}
				if !abandons {
					s.Restart(lostNames...)
					s.requireIntactCluster()
					return
				}
				_, err = adminclient.TrustSurvivors(t.Context(), s.Pool, s.StorageAddresses(), lostNames, orphaned.ShardIDs...)
				s.requireNoError(err)
				s.WaitUntil(recoveryTimeout, func() error {
					if status, err := s.GetStatus(); err != nil || int(status.UnderReplicatedShardCount) != len(orphaned.ShardIDs) {
						return fmt.Errorf("problems=%v, error=%w, expected only shard_ids=%v", status.GetProblems(), err, orphaned.ShardIDs)
					}
					return nil
				})
			})
		})
	}
}

// The spare s4 is in a better zone than s3.
func TestTrustSurvivorsChoosesNoOutdatedNode(t *testing.T) {
	runScenario(t, sim.Options{StorageCount: 4}, func(t *testing.T, s *scenario) {
		s.addReadyStorage()
		s.Crash("s1", "s2")
		time.Sleep(3 * time.Second)
		s.requireRecovery("s1", "s2")
		if report := s.GetReplicas(1)["s4"]; report != nil {
			t.Fatalf("wrong target: the outdated node has replica=%v", report)
		}
		s.putVersioned(versionedKey)
	}, func(name string, config *node.StorageConfig) {
		if name == "s4" {
			config.MaxEntryVersion = wire.EntryVersion3
		}
	})
}

// The second run starts from a disk that lacks the first one, and no gateway remembers it.
func TestSecondRecoveryFromOlderDiskReusesNoVersion(t *testing.T) {
	runScenario(t, sim.Options{}, func(t *testing.T, s *scenario) {
		time.Sleep(time.Second)
		oldDisk := s.CopyDisk("s0")
		var lostVersion uint64
		var lostConfig *wire.ClusterConfig
		for _, namespace := range []string{"chat", "billing"} {
			s.CutPower(s.NodeNames()...)
			s.RestartWithDisk("s0", oldDisk)
			s.RestartWithEmptyDisk("s1")
			s.Restart("g0")
			time.Sleep(3 * time.Second)
			s.requireRecovery("s1", "s2")
			s.requireVersionAbove(versionedKey, lostVersion)
			lostVersion = s.putVersioned(versionedKey)
			config := s.addNamespace(namespace)
			if config.Revision <= lostConfig.GetRevision() || config.Namespaces[1].Id < lostConfig.GetNextNamespaceId() {
				t.Errorf("reused ID: config=%v follows config=%v", config, lostConfig)
			}
			lostConfig = config
		}
	})
}

// s3 joins and gets replicas while s0 is down, so the command cannot name it.
func TestLostNodeThatSurvivorsDoNotKnowQuarantinesItsData(t *testing.T) {
	runScenario(t, sim.Options{}, func(_ *testing.T, s *scenario) {
		s.Crash("s0")
		s.AddStorage()
		time.Sleep(40 * time.Second)
		lostNodeID := s.requireReport("s3").Node.Id
		s.Crash(s.NodeNames()...)
		s.RestartWithEmptyDisk("s1")
		s.Restart("s0", "g0")
		time.Sleep(3 * time.Second)
		s.requireRecovery("s1", "s2")
		s.Restart("s3")
		s.waitForRejoin("s3", lostNodeID)
	})
}

// startSecondGroup restarts s1 and s2 after the command, cut off from the survivors. They had demoted s0, so they serve without it.
func (s *scenario) startSecondGroup() (value int64) {
	s.t.Helper()
	s.addReadyStorage()
	s.incrementOn("g0")
	time.Sleep(time.Second)
	s.TransferLeadership(1, "s1")
	demotedID := s.GetReplicas(1)["s0"].ReplicaId
	s.Crash("s0", "s3")
	s.requireNoError(s.changeReplicas(1, &wire.ChangeReplicas{DemoteReplicaId: demotedID}))
	time.Sleep(time.Second)
	s.Crash("s1", "s2", "g1")
	s.Restart("s0", "s3")
	time.Sleep(3 * time.Second)
	s.requireRecovery("s1", "s2")
	s.incrementOn("g0")
	s.Partition([]string{"s1", "s2"}, []string{"s0", "s3"})
	s.Restart("s1", "s2")
	s.incrementOn("s1", "s2")
	s.incrementOn("g0")
	return s.incrementOn("g0")
}

// Without a controller, the gateways' descriptors still list the lost nodes.
func TestGatewayThatReachedSurvivorUsesNoSecondGroup(t *testing.T) {
	runScenario(t, sim.Options{GatewayCount: 2}, func(t *testing.T, s *scenario) {
		value := s.startSecondGroup()
		// g1 gets the state from s0, and hears of no leader but the lost one.
		s.WaitUntil(serviceTimeout, func() error {
			replicas := s.GetReplicas(1)
			if replicas["s3"].GetServing() {
				return nil
			}
			action := &wire.ShardAdminRequest_TransferLeadershipTo{TransferLeadershipTo: replicas["s3"].GetReplicaId()}
			return errors.Join(errors.New("s3 does not lead"), s.AdministerShard("s0", &wire.ShardAdminRequest{ShardId: 1, Action: action}))
		})
		s.Partition([]string{"g1"}, []string{"s3"})
		s.Restart("g1")
		time.Sleep(15 * time.Second)
		s.Partition([]string{"g0", "g1"}, []string{"s0", "s3"})
		for range 20 {
			for _, name := range s.GatewayNames() {
				if _, err := s.tryIncrement(name); err == nil || s.checkRead(name, value) {
					t.Fatalf("second group: gateway=%s served a request without the survivors", name)
				}
			}
			time.Sleep(500 * time.Millisecond)
		}
		s.Network.Heal()
		s.WaitUntil(recoveryTimeout, func() error {
			if count := s.CountLogs(quarantineLogText); count != 2 {
				return fmt.Errorf("quarantine_count=%d, expected 2", count)
			}
			return nil
		})
		if next := s.incrementOn("g1"); next <= value {
			t.Errorf("an increment returned value=%d after value=%d", next, value)
		}
	}, disableController)
}

// This is a known issue, and the test fails once it is gone. g1 has no MinGeneration and its caller knows no generation, so
// both receive exactly the messages that they would
// if s0 were still down and nobody had run the command. See journal/bugs/second-group.md.
func TestExpectedFailureGatewayThatReachesOnlyLostNodesServesThem(t *testing.T) {
	runScenario(t, sim.Options{GatewayCount: 2}, func(t *testing.T, s *scenario) {
		value := s.startSecondGroup()
		s.Partition([]string{"g1"}, []string{"s0", "s3"})
		s.Restart("g1")
		if next := s.incrementOn("g1"); next > value {
			t.Errorf("an increment returned value=%d after value=%d, so the known issue is gone", next, value)
		}
	}, disableController)
}

func TestTrustSurvivorsNamesSilentGateway(t *testing.T) {
	runScenario(t, sim.Options{GatewayCount: 2}, func(t *testing.T, s *scenario) {
		s.addReadyStorage()
		time.Sleep(2 * time.Second)
		s.Partition([]string{"s1", "s2", "g1"}, []string{"s0", "s3", sim.OperatorHost})
		time.Sleep(5 * time.Second)
		if result := s.requireRecovery("s1", "s2"); strings.Join(result.SilentGateways, ",") != sim.GetAddress("g1") {
			t.Errorf("silent_gateways=%v, expected only g1", result.SilentGateways)
		}
	})
}

// The operator is cut off from s2, which the other nodes still reach.
func TestTrustSurvivorsRefusesNodeThatSurvivorsReach(t *testing.T) {
	runScenario(t, sim.Options{}, func(_ *testing.T, s *scenario) {
		s.Crash("s1")
		s.Partition([]string{"s2"}, []string{sim.OperatorHost})
		time.Sleep(time.Second)
		s.requireTrustError(`node "s2" is live for node "s0"`, "s1", "s2")
	})
}

func TestTrustSurvivorsAsksForSecondDownVoter(t *testing.T) {
	runScenario(t, sim.Options{}, func(_ *testing.T, s *scenario) {
		s.Crash("s1", "s2")
		time.Sleep(3 * time.Second)
		s.requireTrustError(`node "s2" is down too`, "s1")
		// s0 then waits for both.
		s.CutPower("s0")
		s.Restart("s0")
		time.Sleep(3 * time.Second)
		s.requireTrustError(`node "s2" is down too`, "s1")
	})
}

// Every voter is in one zone, and the other two zones have only a spare node that is down.
func TestZonesWithoutVotersDoNotAffectReadiness(t *testing.T) {
	runScenario(t, sim.Options{}, func(t *testing.T, s *scenario) {
		s.addReadyStorage()
		s.addReadyStorage()
		time.Sleep(5 * time.Second)
		s.Crash("s3", "s4")
		if time.Sleep(10 * time.Second); !s.Gateway("g0").Ready() {
			t.Error("the gateway is not ready although it reaches every voter")
		}
	}, disableController, func(name string, config *node.StorageConfig) {
		if name < "s3" {
			config.Zone = "zone2"
		}
	})
}
