package sim_test

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"path"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/kiwave/kvgate/client"
	"github.com/kiwave/kvgate/internal/backup"
	"github.com/kiwave/kvgate/internal/backup/objectstore"
	"github.com/kiwave/kvgate/internal/kv"
	"github.com/kiwave/kvgate/internal/testing/sim"
	"github.com/kiwave/kvgate/internal/wire"
)

// skipStoredVersions advances the counter of key versions of shard 1 on a stopped node, as writes that succeeded only there would.
func skipStoredVersions(t *testing.T, disk *sim.DiskImage, count uint64) {
	t.Helper()
	db, err := pebble.Open(pebbleDirectory, &pebble.Options{FS: disk, DisableWAL: true, DisableAutomaticCompactions: true, Logger: testLogger{t}})
	if err != nil {
		t.Fatal(err)
	}
	defer db.Close()
	key, state := binary.BigEndian.AppendUint64([]byte{0x02}, 1), &wire.ShardState{}
	encoded, closer, err := db.Get(key)
	if err == nil {
		err = errors.Join(state.UnmarshalVT(encoded), closer.Close())
	}
	if state.LastVersion += count; err == nil {
		encoded, err = state.MarshalVT()
	}
	if err = errors.Join(err, db.Set(key, encoded, pebble.NoSync), db.Flush()); err != nil {
		t.Fatal(err)
	}
}

func TestFollowersThatDivergedAreRebuiltFromLeader(t *testing.T) {
	const skippedCount = 1000
	runScenario(t, sim.Options{}, func(t *testing.T, s *scenario) {
		s.TransferLeadership(1, "s0")
		s.putValues(20, 16<<10, 10*time.Millisecond)
		before := s.GetReplicas(1)
		s.Crash("s1", "s2")
		skipStoredVersions(t, s.Disk("s1"), skippedCount)
		skipStoredVersions(t, s.Disk("s2"), skippedCount/2)
		s.Restart("s1", "s2")
		key := client.Key{Partition: "later"}
		s.WaitUntil(recoveryTimeout, func() error { return s.putValue(key, 1) })
		s.WaitUntil(recoveryTimeout, func() error {
			for _, name := range []string{"s1", "s2"} {
				if replica := s.GetReplicas(1)[name]; replica.GetReplicaId() <= before[name].ReplicaId {
					return fmt.Errorf("the replica on node=%s was not rebuilt: %v", name, replica)
				}
			}
			return s.CheckHealthy()
		})
		if replica := s.GetReplicas(1)["s0"]; replica.GetReplicaId() != before["s0"].ReplicaId {
			t.Errorf("the leader's replica was replaced: %v", replica)
		}
		s.forEachLeader(s.verifyValues)
		s.CompareChecksums()
		if version, err := s.kv.Put(t.Context(), s.getUnusedKey(), nil); err != nil || version <= skippedCount {
			t.Errorf("version=%d, error=%v, expected a version that no replica has issued", version, err)
		}
	})
}

func TestCorruptReplicaServesNoQuorumRead(t *testing.T) {
	runScenario(t, sim.Options{}, func(t *testing.T, s *scenario) {
		s.TransferLeadership(1, "s0")
		s.requireNoError(s.putValue(client.Key{Partition: "p"}, 1))
		time.Sleep(time.Second)
		requireCode := func(expected wire.Code) {
			t.Helper()
			request, response := &wire.Request{
				NamespaceId: 1, Operations: []*wire.Operation{{Type: wire.OpGet, PartitionKey: []byte("p")}},
				ReadQuery: &wire.ReadQuery{ShardIds: []uint64{1}, TouchHashCounts: []uint32{1}, TouchHashes: []uint64{wire.HashKey([]byte("p"))}},
			}, &wire.Response{}
			if err := s.Call("s1", wire.Method_METHOD_EXECUTE, request, response); err != nil || response.ResultAt(0).Code != expected {
				t.Fatalf("response=%v, error=%v, expected code=%v", response, err, expected)
			}
		}
		requireCode(wire.CodeOK)
		mark := &wire.ShardAdminRequest_MarkCorrupt{MarkCorrupt: s.GetReplicas(1)["s1"].ReplicaId}
		s.requireNoError(s.AdministerShard("s1", &wire.ShardAdminRequest{ShardId: 1, Action: mark}))
		requireCode(wire.CodeNotLeader)
	}, disableController)
}

func TestLeaderThatLacksWritesOfBothFollowersIsRebuilt(t *testing.T) {
	runScenario(t, sim.Options{}, func(t *testing.T, s *scenario) {
		s.TransferLeadership(1, "s0")
		// Small values cause no flush, so both followers replay the same entries after the change of their counters.
		s.putValues(20, 16, 10*time.Millisecond)
		before := s.GetReplicas(1)
		s.Crash("s1", "s2")
		skipStoredVersions(t, s.Disk("s1"), 20)
		skipStoredVersions(t, s.Disk("s2"), 20)
		s.Restart("s1")
		time.Sleep(5 * time.Second)
		s.Restart("s2")
		s.WaitUntil(recoveryTimeout, func() error {
			if replica := s.GetReplicas(1)["s0"]; replica.GetReplicaId() <= before["s0"].ReplicaId {
				return fmt.Errorf("the replica on node=s0 was not rebuilt: %v", replica)
			}
			return s.CheckHealthy()
		})
		for _, name := range []string{"s1", "s2"} {
			if replica := s.GetReplicas(1)[name]; replica.GetReplicaId() != before[name].ReplicaId {
				t.Errorf("the replica on node=%s was replaced: %v", name, replica)
			}
		}
		s.forEachLeader(s.verifyValues)
		s.CompareChecksums()
	})
}

// stopOnlyCorrectReplica makes both followers of s0 diverge, and crashes s0 as soon as their repair has reached isDue.
func (s *scenario) stopOnlyCorrectReplica(isDue func(replicas map[string]*wire.ReplicaReport) bool) (correctReplicaID uint64) {
	s.TransferLeadership(1, "s0")
	s.putValues(20, 16<<10, 10*time.Millisecond)
	correctReplicaID = s.GetReplicas(1)["s0"].ReplicaId
	s.Crash("s1", "s2")
	skipStoredVersions(s.t, s.Disk("s1"), 1000)
	skipStoredVersions(s.t, s.Disk("s2"), 500)
	s.Restart("s1", "s2")
	for deadline := time.Now().Add(recoveryTimeout); !isDue(s.GetReplicas(1)); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			s.t.Fatal("the repair has not reached the expected step")
		}
	}
	s.Crash("s0")
	return correctReplicaID
}

func areFollowersMarked(replicas map[string]*wire.ReplicaReport) bool {
	return replicas["s1"].GetCorrupt() && replicas["s2"].GetCorrupt()
}

func (s *scenario) requireRepairFrom(correctReplicaID uint64) {
	s.WaitUntil(2*recoveryTimeout, s.checkRepaired)
	time.Sleep(10 * time.Second)
	if replica := s.GetReplicas(1)["s0"]; replica.GetReplicaId() != correctReplicaID || replica.Corrupt {
		s.t.Errorf("the correct replica was given up: %v", replica)
	}
	s.CompareChecksums()
}

func TestSnapshotOfCorruptLeaderReplacesNoCorrectReplica(t *testing.T) {
	runScenario(t, sim.Options{}, func(_ *testing.T, s *scenario) {
		firstNewID := s.GetReplicas(1)["s0"].Shard.NextReplicaId
		correctReplicaID := s.stopOnlyCorrectReplica(func(replicas map[string]*wire.ReplicaReport) bool {
			return replicas["s0"].Shard.NextReplicaId > firstNewID
		})
		voter, learner := "s1", "s2"
		if !s.GetReplicas(1)[voter].GetCorrupt() {
			voter, learner = learner, voter
		}
		s.Partition([]string{"s0"}, []string{learner})
		s.Restart("s0")
		time.Sleep(time.Second)
		s.TransferLeadership(1, voter)
		time.Sleep(2 * time.Second)
		s.Network.Heal()
		s.requireRepairFrom(correctReplicaID)
	})
}

func TestRepairKeepsOnlyCorrectReplicaWhileItIsDown(t *testing.T) {
	runScenario(t, sim.Options{}, func(t *testing.T, s *scenario) {
		correctReplicaID := s.stopOnlyCorrectReplica(areFollowersMarked)
		for range 20 {
			time.Sleep(3 * time.Second)
			if _, err := s.kv.Get(t.Context(), client.Key{Partition: "absent"}); !errors.Is(err, client.ErrUnavailable) {
				t.Fatalf("error=%v without a correct replica, expected ErrUnavailable", err)
			}
		}
		s.waitForRefusals(recoveryTimeout, wire.RefusalReason_REFUSAL_REASON_CORRUPT_LEADER)
		store, err := objectstore.Open(t.TempDir(), "")
		s.requireNoError(err)
		cluster, err := backup.Connect(t.Context(), s.Pool, s.StorageAddresses(), backup.Options{RetryTimeout: 5 * time.Second})
		s.requireNoError(err)
		if _, err := backup.Create(t.Context(), cluster, store, backup.CreateOptions{}, &backup.Progress{}); err == nil ||
			!strings.Contains(err.Error(), "corrupt data") {
			t.Errorf("a backup returned error=%v, expected one that names the corrupt leader", err)
		}
		s.Restart("s0")
		s.requireRepairFrom(correctReplicaID)
	})
}

func TestRemovalOfOnlyCorrectReplicaEndsTheWait(t *testing.T) {
	runScenario(t, sim.Options{}, func(_ *testing.T, s *scenario) {
		s.stopOnlyCorrectReplica(areFollowersMarked)
		s.AddStorage()
		time.Sleep(5 * time.Second)
		s.WaitUntil(recoveryTimeout, func() error { return s.removeNode("s0") })
		s.WaitUntil(4*recoveryTimeout, func() error { return s.putValue(client.Key{Partition: "later"}, 1) })
	})
}

func (s *scenario) checkRepaired() error {
	for name, replica := range s.GetReplicas(1) {
		if replica.Corrupt {
			return fmt.Errorf("the replica on node=%s is still corrupt", name)
		}
	}
	return s.CheckHealthy()
}

// findSavedValue returns the value of key in a replica that the stopped node has saved, or nil.
func (s *scenario) findSavedValue(name string, key client.Key) (value []byte) {
	disk := s.Disk(name)
	names, err := disk.List(sim.DataDirectory)
	s.requireNoError(err)
	for _, directoryName := range names {
		if !strings.HasPrefix(directoryName, "saved-shard-1-") {
			continue
		}
		saved, err := kv.OpenSavedReplica(disk, path.Join(sim.DataDirectory, directoryName))
		s.requireNoError(err)
		s.requireNoError(errors.Join(saved.VisitRows(func(row *wire.BackupRow) error {
			if string(row.PartitionKey) == key.Partition && row.NamespaceId == saved.Namespaces[0].Id {
				value = bytes.Clone(row.Value)
			}
			return nil
		}), saved.Close()))
	}
	return value
}

// Under an earlier release s0 missed a write that its peers have, and later became the leader.
func TestRepairOfDivergenceSavesRowsOfLosers(t *testing.T) {
	for name, interruptRepair := range map[string]func(*scenario){
		"no fault": func(*scenario) {},
		"power loss after the verdicts": func(s *scenario) {
			for deadline := time.Now().Add(recoveryTimeout); !areFollowersMarked(s.GetReplicas(1)) && time.Now().Before(deadline); {
				time.Sleep(time.Millisecond)
			}
			s.CutPower("s0", "s1", "s2")
			s.Restart("s0", "s1", "s2")
		},
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, sim.Options{}, func(t *testing.T, s *scenario) {
				key := s.alterLeadersValue("s0")
				before := s.GetReplicas(1)
				s.Crash("s1", "s2")
				skipStoredVersions(t, s.Disk("s1"), 1000)
				skipStoredVersions(t, s.Disk("s2"), 500)
				s.Restart("s1", "s2")
				interruptRepair(s)
				s.WaitUntil(recoveryTimeout, func() error { return s.putValue(client.Key{Partition: "later"}, 1) })
				s.WaitUntil(recoveryTimeout, func() error {
					for _, name := range []string{"s1", "s2"} {
						if replica := s.GetReplicas(1)[name]; replica.GetReplicaId() <= before[name].ReplicaId {
							return fmt.Errorf("the replica on node=%s was not rebuilt: %v", name, replica)
						}
					}
					return s.CheckHealthy()
				})
				s.CutPower("s0", "s1", "s2")
				for name, expected := range map[string][]byte{"s0": nil, "s1": s.acknowledged[key], "s2": s.acknowledged[key]} {
					if value := s.findSavedValue(name, key); !bytes.Equal(value, expected) {
						t.Errorf("node=%s has saved value=%x, expected %x", name, value, expected)
					}
				}
			})
		})
	}
}

func TestMarkSurvivesSplitAndPowerLoss(t *testing.T) {
	runScenario(t, sim.Options{}, func(t *testing.T, s *scenario) {
		s.TransferLeadership(1, "s0")
		mark := &wire.ShardAdminRequest_MarkCorrupt{MarkCorrupt: s.GetReplicas(1)["s1"].ReplicaId}
		s.requireNoError(s.AdministerShard("s1", &wire.ShardAdminRequest{ShardId: 1, Action: mark}))
		s.requireSplit(1)
		time.Sleep(2 * time.Second)
		s.CutPower("s1")
		s.Restart("s1")
		time.Sleep(2 * time.Second)
		shards := s.listShards()
		for _, shard := range shards[:2] {
			for name, replica := range s.GetReplicas(shard.Descriptor.ShardId) {
				if replica.Corrupt != (name == "s1") {
					t.Errorf("node=%s has replica=%v, expected a mark only on s1", name, replica)
				}
			}
		}
	}, disableController)
}
