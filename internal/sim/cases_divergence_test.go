package sim_test

import (
	"encoding/binary"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/kiwave/kvgate/client"
	"github.com/kiwave/kvgate/internal/sim"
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
				ReadQuery: &wire.ReadQuery{ShardIds: []uint64{1}, TouchHashCounts: []uint32{1}, TouchHashes: []uint64{wire.PartitionHash([]byte("p"))}},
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
		s.putValues(20, 16<<10, 10*time.Millisecond)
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
