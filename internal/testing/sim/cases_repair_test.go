package sim_test

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/kiwave/kvgate/client"
	"github.com/kiwave/kvgate/internal/kv/layout"
	"github.com/kiwave/kvgate/internal/node"
	"github.com/kiwave/kvgate/internal/testing/sim"
	"github.com/kiwave/kvgate/internal/wire"
)

const pebbleDirectory = sim.DataDirectory + "/node/state/pebble"

// testLogger implements pebble.Logger.
type testLogger struct{ *testing.T }

func (testLogger) Infof(string, ...any) {}

// alterStoredValue edits a stopped node's database through Pebble, so that every file checksum holds. It leaves the row
// without a checksum of its own, as an earlier entry version does.
func alterStoredValue(t *testing.T, disk *sim.DiskImage, value []byte) {
	t.Helper()
	replaceStoredRow(t, disk, value, func(stored []byte) []byte { return layout.TrimChecksum(zeroValue(stored, value)) })
}

// alterLeadersValue writes a value, zeroes it on a node in a way that passes its files' checksums, and makes that node the leader.
func (s *scenario) alterLeadersValue(name string) client.Key {
	key := client.Key{Partition: "altered"}
	s.requireNoError(s.putValue(key, 100))
	s.putValues(20, 16<<10, 10*time.Millisecond)
	s.Crash(name)
	alterStoredValue(s.t, s.Disk(name), s.acknowledged[key])
	s.Restart(name)
	s.TransferLeadership(1, name)
	return key
}

func zeroValue(stored, value []byte) []byte {
	return bytes.Replace(stored, value, make([]byte, len(value)), 1)
}

// replaceStoredRow applies alter to the first stored row that contains value.
func replaceStoredRow(t *testing.T, disk *sim.DiskImage, value []byte, alter func(stored []byte) []byte) {
	t.Helper()
	db, err := pebble.Open(pebbleDirectory, &pebble.Options{FS: disk, DisableWAL: true, DisableAutomaticCompactions: true, Logger: testLogger{t}})
	if err != nil {
		t.Fatal(err)
	}
	defer db.Close()
	iterator, err := db.NewIter(nil)
	if err != nil {
		t.Fatal(err)
	}
	defer iterator.Close()
	for iterator.First(); iterator.Valid(); iterator.Next() {
		if bytes.Contains(iterator.Value(), value) {
			if err := errors.Join(db.Set(iterator.Key(), alter(iterator.Value()), pebble.NoSync), db.Flush()); err != nil {
				t.Fatal(err)
			}
			return
		}
	}
	t.Fatal("the scenario needs the value to be flushed")
}

func TestPeriodicChecksumRebuildsDivergentReplica(t *testing.T) {
	t.Parallel()
	for _, leaderName := range []string{"s0", "s2"} {
		t.Run("leader="+leaderName, func(t *testing.T) {
			runScenario(t, sim.Options{}, func(t *testing.T, s *scenario) {
				key := client.Key{Partition: "altered"}
				if err := s.putValue(key, 100); err != nil {
					t.Fatal(err)
				}
				s.putValues(20, 16<<10, 10*time.Millisecond)
				before := s.GetReplicas(1)
				s.Crash("s2")
				alterStoredValue(t, s.Disk("s2"), s.acknowledged[key])
				s.Restart("s2")
				s.TransferLeadership(1, leaderName)
				s.WaitUntil(recoveryTimeout, func() error {
					if replica := s.GetReplicas(1)["s2"]; replica.GetReplicaId() <= before["s2"].ReplicaId {
						return fmt.Errorf("the divergent replica was not rebuilt: %v", replica)
					}
					return s.CheckHealthy()
				})
				for _, name := range []string{"s0", "s1"} {
					if replica := s.GetReplicas(1)[name]; replica.GetReplicaId() != before[name].ReplicaId {
						t.Errorf("the intact replica on node=%s was replaced: %v", name, replica)
					}
				}
				s.forEachLeader(s.verifyValues)
			}, func(_ string, config *node.StorageConfig) { config.Controller.ChecksumInterval = 10 * time.Second })
		})
	}
}

func TestDamagedRowIsNeverServed(t *testing.T) {
	t.Parallel()
	// A row of entry version 3 gets its checksum after the upgrade.
	for _, entryVersion := range []uint32{wire.EntryVersion3, wire.MaxEntryVersion} {
		t.Run(fmt.Sprint("entry_version=", entryVersion), func(t *testing.T) {
			var nodes releases
			runScenario(t, sim.Options{}, func(t *testing.T, s *scenario) {
				key, nodeID := client.Key{Partition: "altered"}, s.requireReport("s0").Node.Id
				s.requireNoError(s.putValue(key, 100))
				nodes.upgrade(s, s.StorageNames()...)
				s.WaitUntil(recoveryTimeout, func() error { return s.checkEntryVersion(wire.MaxEntryVersion) })
				time.Sleep(10 * time.Second)
				s.putValues(20, 16<<10, 10*time.Millisecond)
				s.Crash("s0")
				replaceStoredRow(t, s.Disk("s0"), s.acknowledged[key], func(stored []byte) []byte { return zeroValue(stored, s.acknowledged[key]) })
				s.Restart("s0")
				s.TransferLeadership(1, "s0")
				result, err := s.Execute("s0", &wire.Operation{Type: wire.OpGet, PartitionKey: []byte(key.Partition)})
				if err == nil && result.Code == wire.CodeOK {
					t.Fatalf("the damaged replica returned result=%v", result)
				}
				s.waitForRejoin("s0", nodeID)
				s.forEachLeader(s.verifyValues)
			}, nodes.configureFrom(entryVersion))
		})
	}
}

// waitForRejoin requires a node to have a new identity, and its former data to be kept in quarantine.
func (s *scenario) waitForRejoin(name string, formerNodeID uint64) {
	s.t.Helper()
	s.WaitUntil(recoveryTimeout, func() error {
		if s.requireReport(name).Node.Id == formerNodeID {
			return fmt.Errorf("node=%s still has node_id=%016x", name, formerNodeID)
		}
		return s.CheckHealthy()
	})
	paths := s.Disk(name).ListFiles(sim.DataDirectory)
	if !slices.ContainsFunc(paths, func(path string) bool {
		return strings.Contains(path, "/quarantine-") && strings.HasSuffix(path, ".sst")
	}) {
		s.t.Errorf("node=%s has no quarantined table among paths=%v", name, paths)
	}
}

// The corruption is found by the reads of a running leader, or by a restart.
func TestCorruptTableQuarantinesAndRebuildsNode(t *testing.T) {
	t.Parallel()
	for _, restarts := range []bool{false, true} {
		t.Run(fmt.Sprintf("restarts=%t", restarts), func(t *testing.T) {
			runScenario(t, sim.Options{}, func(t *testing.T, s *scenario) {
				s.TransferLeadership(1, "s0")
				s.putValues(100, 16<<10, 5*time.Millisecond)
				time.Sleep(time.Second)
				nodeID := s.requireReport("s0").Node.Id
				for _, path := range s.Disk("s0").ListFiles(pebbleDirectory) {
					if !strings.HasSuffix(path, ".sst") {
						continue
					}
					if err := s.Disk("s0").CorruptFile(path, 0.1); err != nil {
						t.Fatal(err)
					}
				}
				if restarts {
					s.Restart("s0")
					s.WaitHealthy(recoveryTimeout)
					s.TransferLeadership(1, "s0")
				}
				s.verifyValues()
				s.waitForRejoin("s0", nodeID)
				s.forEachLeader(s.verifyValues)
				s.CompareChecksums()
			})
		})
	}
}

// checkPlacement requires each shard to have one voter in each zone, and the nodes to be even.
func (s *scenario) checkPlacement(shardCount uint64, maxLeaderDifference uint32) error {
	status, err := s.GetStatus()
	if err != nil {
		return err
	}
	var replicaCounts, leaderCounts []uint32
	zoneByName := map[string]string{}
	for _, member := range status.Nodes {
		replicaCounts, leaderCounts = append(replicaCounts, member.ReplicaCount), append(leaderCounts, member.LeaderCount)
		zoneByName[member.Node.Name] = member.Node.Zone
	}
	if slices.Max(replicaCounts)-slices.Min(replicaCounts) > 1 || slices.Max(leaderCounts)-slices.Min(leaderCounts) > maxLeaderDifference {
		return fmt.Errorf("replica_counts=%v and leader_counts=%v are uneven", replicaCounts, leaderCounts)
	}
	for shardID := range shardCount + 1 {
		var zones []string
		for name := range s.GetReplicas(shardID) {
			zones = append(zones, zoneByName[name])
		}
		if slices.Sort(zones); !slices.Equal(zones, []string{"zone0", "zone1", "zone2"}) {
			return fmt.Errorf("shard_id=%d has replicas in zones=%v", shardID, zones)
		}
	}
	return s.CheckHealthy()
}

func TestJoiningNodesReceiveReplicasAndLeaders(t *testing.T) {
	const shardCount = 12
	runScenario(t, sim.Options{ShardCount: shardCount}, func(_ *testing.T, s *scenario) {
		s.putValues(50, 1<<10, 0)
		verify := s.startWorkload(100 * time.Millisecond)
		for range 3 {
			s.addReadyStorage()
		}
		// The counts include the metadata shard's leader, which is not balanced.
		s.WaitUntil(recoveryTimeout, func() error { return s.checkPlacement(shardCount, 2) })
		verify()
		s.verifyValues()
	})
}

func TestDeadNodeIsReplacedWithoutCommand(t *testing.T) {
	t.Parallel()
	for _, isSilent := range []bool{false, true} {
		t.Run(fmt.Sprintf("is_silent=%t", isSilent), func(t *testing.T) {
			runScenario(t, sim.Options{StorageCount: 4, ShardCount: 4}, func(t *testing.T, s *scenario) {
				s.putValues(50, 1<<10, 0)
				stop, replaceDelay := s.Crash, 30*time.Second
				if isSilent {
					stop, replaceDelay = s.CutPower, 2*time.Minute
				}
				// The controller stops with the node.
				deadName := s.FindLeader(0)
				stop(deadName)
				s.putValues(int(replaceDelay/time.Second)-5, 100, time.Second)
				if s.CheckHealthy() == nil {
					t.Errorf("node=%s was replaced before replace_delay=%v", deadName, replaceDelay)
				}
				s.WaitHealthy(15 * time.Second)
				s.CompareChecksums()
				// Only complete replacements let the shards survive the loss of a second node.
				s.Crash(s.listOtherNodes(deadName)[0])
				s.verifyValues()
				s.putValues(20, 100, 0)
			})
		})
	}
}

func (s *scenario) removeNode(name string) error {
	return s.Administer(&wire.ClusterAdminRequest{Action: &wire.ClusterAdminRequest_RemoveNode{RemoveNode: name}})
}

func TestDrainAndRemoveKeepFullReplication(t *testing.T) {
	runScenario(t, sim.Options{StorageCount: 4, ShardCount: 4}, func(t *testing.T, s *scenario) {
		s.putValues(50, 1<<10, 0)
		verify := s.startWorkload(100 * time.Millisecond)
		stopWrites := s.startLoop(20*time.Millisecond, func() {
			if err := s.putValue(s.getUnusedKey(), 100); err != nil {
				t.Errorf("a write during the drain: %v", err)
			}
			for _, name := range s.StorageNames() {
				report, _ := s.GetReport(name)
				for _, replica := range report.GetReplicas() {
					if replica.Shard != nil && len(slices.DeleteFunc(replica.Shard.Replicas, func(member *wire.Replica) bool { return !member.IsVoter() })) < 3 {
						t.Errorf("shard_id=%d has fewer than 3 voters during the drain", replica.ShardId)
					}
				}
			}
		})
		s.drainNode("s0")
		s.waitUntilEmpty("s0")
		stopWrites()
		s.Crash("s0")
		if err := s.removeNode("s0"); err != nil {
			t.Fatal(err)
		}
		// A node reports from its cached cluster state, which the change reaches asynchronously. Only the
		// node list may lag: every answer has to show full replication.
		s.WaitUntil(time.Second, func() error {
			status, err := s.GetStatus()
			if err != nil || len(status.Problems) > 0 {
				t.Fatalf("GetStatus returned status=%v, error=%v, expected no problem", status, err)
			}
			if len(status.Nodes) != 3 {
				return fmt.Errorf("nodes=%v, expected 3", status.Nodes)
			}
			return nil
		})
		verify()
		s.verifyValues()
	})
}

// An identity is retired after an operator has removed it, or a new identity has replaced it.
func TestRetiredIdentityQuarantinesItsData(t *testing.T) {
	t.Parallel()
	for _, isRemoved := range []bool{false, true} {
		t.Run(fmt.Sprintf("is_removed=%t", isRemoved), func(t *testing.T) {
			runScenario(t, sim.Options{}, func(t *testing.T, s *scenario) {
				s.TransferLeadership(1, "s2")
				s.incrementOn("s2")
				nodeID, retiredDisk := s.requireReport("s2").Node.Id, s.CopyDisk("s2")
				if isRemoved {
					s.Crash("s2")
					s.addStorageAndRemove("s2")
				} else {
					s.RestartWithEmptyDisk("s2")
				}
				s.WaitHealthy(recoveryTimeout)
				s.waitForRetirement(nodeID)
				value := s.incrementOn("g0")
				s.RestartWithDisk("s2", retiredDisk)
				stopReads := s.startLoop(5*time.Millisecond, func() { s.checkRead("s2", value) })
				s.waitForRejoin("s2", nodeID)
				stopReads()
				if !s.checkRead("g0", value) {
					t.Error("the gateway serves no read after the rejoin")
				}
				s.CompareChecksums()
			})
		})
	}
}

func (s *scenario) addStorageAndRemove(name string) {
	s.t.Helper()
	s.AddStorage()
	s.WaitUntil(recoveryTimeout, func() error { return s.removeNode(name) })
}

// The controller's step is delayed until the partition that caused it has ended.
func TestLateDemotionOfReturnedVoterIsRefused(t *testing.T) {
	runScenario(t, sim.Options{}, func(t *testing.T, s *scenario) {
		s.WaitHealthy(recoveryTimeout)
		s.Partition([]string{"s2"}, []string{"s0", "s1"})
		time.Sleep(time.Second)
		s.TransferLeadership(wire.MetadataShardID, "s1")
		s.TransferLeadership(1, "s0")
		var demotion *wire.ShardAdminRequest
		s.setFilter(func(sent frame) frameAction {
			request := &wire.ShardAdminRequest{}
			if sent.to != "s0" || !sent.decodeRequest(wire.Method_METHOD_SHARD_ADMIN, request) {
				return deliverFrame
			}
			if request.GetChangeReplicas().GetDemoteReplicaId() != 0 {
				demotion = request
			}
			return dropFrame
		})
		time.Sleep(35 * time.Second)
		s.Network.Heal()
		time.Sleep(5 * time.Second)
		if s.setFilter(nil); demotion == nil {
			t.Fatal("the scenario needs a demotion that was sent to s0")
		}
		if err := s.AdministerShard("s0", demotion); err == nil || !strings.Contains(err.Error(), "reachable again") {
			t.Errorf("error=%v, expected a refusal because the voter is reachable again", err)
		}
	})
}

func TestStatusReportsDemotionBeforeItCommits(t *testing.T) {
	runScenario(t, sim.Options{}, func(t *testing.T, s *scenario) {
		s.TransferLeadership(1, "s0")
		s.WaitHealthy(recoveryTimeout)
		for _, name := range s.StorageNames() {
			s.DiskFaults(name).SetSyncLatency(200 * time.Millisecond)
		}
		outcome, demotedID := make(chan error, 1), s.GetReplicas(1)["s2"].ReplicaId
		go func() { outcome <- s.changeReplicas(1, &wire.ChangeReplicas{DemoteReplicaId: demotedID}) }()
		if time.Sleep(50 * time.Millisecond); s.CheckHealthy() == nil {
			t.Error("the status shows full replication while a demotion is in flight")
		}
		s.requireNoError(<-outcome)
	}, disableController)
}
