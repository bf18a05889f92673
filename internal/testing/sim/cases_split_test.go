package sim_test

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/kiwave/kvgate/client"
	"github.com/kiwave/kvgate/internal/adminclient"
	"github.com/kiwave/kvgate/internal/testing/sim"
	"github.com/kiwave/kvgate/internal/wire"
)

// middleHash is where SplitShard divides a cluster's only shard.
const middleHash = 1 << 63

var childShardID = wire.GetChildShardID(middleHash)

// findKey returns the index-th key that the split at middleHash gives to the child, or leaves to the parent.
func findKey(isInChild bool, index int) client.Key {
	for serial := 0; ; serial++ {
		if partition := fmt.Sprintf("key-%d-%d", index, serial); (wire.HashKey([]byte(partition)) >= middleHash) == isInChild {
			return client.Key{Partition: partition}
		}
	}
}

func (s *scenario) requireNoError(err error) {
	s.t.Helper()
	if err != nil {
		s.t.Fatal(err)
	}
}

func (s *scenario) requireSplit(shardID uint64) {
	s.t.Helper()
	s.WaitUntil(recoveryTimeout, func() error { return s.SplitShard(shardID) })
}

func (s *scenario) listShards() []adminclient.ShardSummary {
	s.t.Helper()
	shards, err := adminclient.ListShards(s.t.Context(), s.Pool, s.StorageAddresses())
	s.requireNoError(err)
	return shards
}

func hasSplitEntry(sent frame) bool {
	return hasRaftMessage(sent, func(message *wire.RaftMessage) bool {
		return slices.ContainsFunc(message.Entries, func(entry *wire.LogEntry) bool { return entry.Type == int32(raftpb.EntryConfChangeV2) })
	})
}

// splitWithoutFollower splits shard 1 and cuts off name, either just before the split's entry or just after.
func (s *scenario) splitWithoutFollower(name string, receivesEntry bool) {
	s.t.Helper()
	isCutOff := false
	s.setFilter(func(sent frame) frameAction {
		if sent.to != name {
			return deliverFrame
		}
		wasCutOff := isCutOff
		if isCutOff = isCutOff || hasSplitEntry(sent); wasCutOff || isCutOff && !receivesEntry {
			return dropFrame
		}
		return deliverFrame
	})
	s.requireSplit(1)
	time.Sleep(50 * time.Millisecond)
	s.Partition([]string{name}, s.StorageNames())
	s.setFilter(nil)
}

// The controller is off, so the gateway's shard map never shows a split, as when the metadata shard is down.
func TestSplitsFailNoCallAndPauseForMilliseconds(t *testing.T) {
	runScenario(t, sim.Options{}, func(t *testing.T, s *scenario) {
		const maxLatency = 40 * time.Millisecond
		verify := s.startWorkload(5 * time.Millisecond)
		var mutex sync.Mutex
		var slowest time.Duration
		var stops []func()
		for index := range 8 {
			key := findKey(index%2 == 0, index)
			stops = append(stops, s.startLoop(time.Millisecond, func() {
				startedAt := time.Now()
				_, _, err := s.kv.Increment(t.Context(), key, 1)
				if err != nil {
					t.Errorf("increment of key=%v: %v", key, err)
				}
				mutex.Lock()
				defer mutex.Unlock()
				slowest = max(slowest, time.Since(startedAt))
			}))
		}
		leaderName := s.FindLeader(1)
		for _, shardID := range []uint64{1, childShardID, 1, childShardID} {
			time.Sleep(200 * time.Millisecond)
			s.requireSplit(shardID)
		}
		time.Sleep(200 * time.Millisecond)
		for _, stop := range stops {
			stop()
		}
		if t.Logf("slowest increment: %v", slowest); slowest > maxLatency {
			t.Errorf("an increment took %v of virtual time, expected at most %v", slowest, maxLatency)
		}
		shards := s.listShards()
		if len(shards) != 5 || slices.ContainsFunc(shards, func(shard adminclient.ShardSummary) bool { return shard.LeaderName != leaderName }) {
			t.Errorf("shards=%v, expected 5 with leader=%s", shards, leaderName)
		}
		verify()
	}, disableController)
}

func TestChildKeepsRecordsFencesVersionsAndCursors(t *testing.T) {
	runScenario(t, sim.Options{}, func(t *testing.T, s *scenario) {
		ctx, key := t.Context(), findKey(true, 0)
		for _, sortKey := range []string{"a", "b", "c"} {
			s.requireNoError(s.putValue(client.Key{Partition: key.Partition, Sort: sortKey}, 10))
		}
		page, err := s.kv.ScanPage(ctx, key.Partition, client.ScanOptions{Limit: 2})
		s.requireNoError(err)
		_, version, err := s.kv.Increment(ctx, key, 1, client.WithRequestID("applied"))
		s.requireNoError(err)
		_, err = s.kv.Resolve(ctx, "fenced", key.Partition)
		s.requireNoError(err)

		// The gateway sends its lookup for the whole hash range before it learns of the child.
		s.Network.Block("g0", s.FindLeader(1))
		var lookup sync.WaitGroup
		lookup.Go(func() {
			if outcome, err := s.kv.Lookup(ctx, "applied", ""); err != nil || !outcome.Applied {
				t.Errorf("a lookup by ID alone returned outcome=%+v, error=%v, expected applied", outcome, err)
			}
		})
		s.requireSplit(1)
		s.Network.Heal()
		lookup.Wait()

		if value, retryVersion, err := s.kv.Increment(ctx, key, 1, client.WithRequestID("applied")); err != nil || value != 1 || retryVersion != version {
			t.Errorf("a retry returned value=%d, version=%d, error=%v, expected 1 and version=%d", value, retryVersion, err, version)
		}
		if _, err := s.kv.Put(ctx, key, nil, client.WithRequestID("fenced")); !errors.Is(err, client.ErrRequestFenced) {
			t.Errorf("a resolved write returned error=%v, expected request_fenced", err)
		}
		if nextVersion, err := s.kv.Put(ctx, key, nil); err != nil || nextVersion <= version {
			t.Errorf("a put returned version=%d, error=%v, expected more than %d", nextVersion, err, version)
		}
		if rest, err := s.kv.ScanPage(ctx, key.Partition, client.ScanOptions{Cursor: page.NextCursor}); err != nil || len(rest.Items) != 1 {
			t.Errorf("the next page=%v, error=%v, expected one item", rest, err)
		}
	})
}

func TestLeaderServesNoReadOfChildWhileSplitIsInFlight(t *testing.T) {
	runScenario(t, sim.Options{}, func(t *testing.T, s *scenario) {
		s.TransferLeadership(1, "s0")
		time.Sleep(time.Second)
		s.setFilter(func(sent frame) frameAction {
			if sent.to == "s0" && len(sent.listPeerMessages()) > 0 {
				return dropFrame
			}
			return deliverFrame
		})
		var split sync.WaitGroup
		split.Go(func() { _ = s.SplitShard(1) }) // The check of the child below covers its outcome.
		time.Sleep(50 * time.Millisecond)
		for isInChild, expected := range map[bool]wire.Code{false: wire.CodeNotFound, true: wire.CodeNotLeader} {
			result, err := s.Execute("s0", &wire.Operation{Type: wire.OpGet, PartitionKey: []byte(findKey(isInChild, 0).Partition)})
			if err != nil || result.Code != expected {
				t.Errorf("is_in_child=%t: result=%v, error=%v, expected code=%s", isInChild, result, err, expected)
			}
		}
		s.setFilter(nil)
		split.Wait()
		s.FindLeader(childShardID)
	}, disableController)
}

// A child that needed a floor from every voter would wait for s2 for good.
func TestChildServesWithoutVoterLostDuringSplit(t *testing.T) {
	runScenario(t, sim.Options{StorageCount: 3}, func(_ *testing.T, s *scenario) {
		s.TransferLeadership(1, "s0")
		s.splitWithoutFollower("s2", false)
		s.CutPower("s2")
		s.requireNoError(s.putValue(findKey(true, 0), 100))
		s.Network.Heal()
		s.RestartWithEmptyDisk("s2")
		s.WaitHealthy(recoveryTimeout)
		s.verifyValues()
		s.CompareChecksums()
	})
}

func TestChildWritesSurvivePowerLossBeforeAnyFlush(t *testing.T) {
	runScenario(t, sim.Options{}, func(_ *testing.T, s *scenario) {
		s.requireSplit(1)
		s.requireSplit(childShardID)
		s.putValues(30, 100, 0)
		s.CutPower(s.StorageNames()...)
		s.Restart(s.StorageNames()...)
		s.WaitHealthy(recoveryTimeout)
		s.verifyValues()
		s.CompareChecksums()
	})
}

func TestFollowerReceivesSnapshotsAcrossSplit(t *testing.T) {
	for _, hasEntry := range []bool{false, true} {
		t.Run(fmt.Sprintf("has_split_entry=%t", hasEntry), func(t *testing.T) {
			runScenario(t, sim.Options{}, func(t *testing.T, s *scenario) {
				s.TransferLeadership(1, "s0")
				deleted := findKey(true, 0)
				_, err := s.kv.Put(t.Context(), deleted, nil)
				s.requireNoError(err)
				s.splitWithoutFollower("s2", hasEntry)
				s.requireNoError(s.kv.Delete(t.Context(), deleted))
				time.Sleep(time.Second)
				s.putValues(150, 16<<10, 10*time.Millisecond)
				s.Network.Heal()
				s.WaitHealthy(recoveryTimeout)

				// A follower that has the entry applies it first, so it never drops the child's data.
				snapshotCount, splitCount := s.CountLogs(`msg="snapshot installed" host=s2 shard_id=1 `), s.CountLogs(`msg="shard split" host=s2`)
				if snapshotCount == 0 || (splitCount == 1) != hasEntry {
					t.Errorf("s2 has snapshot_count=%d and split_count=%d", snapshotCount, splitCount)
				}
				s.TransferLeadership(childShardID, "s2")
				if _, err := s.kv.Get(t.Context(), deleted); !errors.Is(err, client.ErrNotFound) {
					t.Errorf("a deleted key returned error=%v, expected not_found", err)
				}
				s.verifyValues()
				s.CompareChecksums()
			}, disableController)
		})
	}
}

func TestDiskFromBeforeSplitLosesNoWrite(t *testing.T) {
	runScenario(t, sim.Options{}, func(_ *testing.T, s *scenario) {
		s.TransferLeadership(1, "s0")
		image := s.CopyDisk("s1")
		s.splitWithoutFollower("s2", true)
		s.requireNoError(s.putValue(findKey(true, 0), 100))
		s.CutPower("s0", "s1")
		s.Network.Heal()
		s.RestartWithDisk("s1", image)
		time.Sleep(5 * time.Second)
		s.Restart("s0")
		s.WaitHealthy(recoveryTimeout)
		s.verifyValues()
		s.CompareChecksums()
	})
}

// s1 and s2 split shard 1 and are lost. They return after the forced reconfiguration.
func TestTrustSurvivorsAcrossSplit(t *testing.T) {
	for name, variant := range map[string]struct{ hasEntry, isStored bool }{
		"survivor has the entry": {hasEntry: true}, "cluster state has the split": {isStored: true}, "nobody knows of the split": {},
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, sim.Options{}, func(t *testing.T, s *scenario) {
				lostNames, expectedCount := []string{"s1", "s2"}, 2
				s.addReadyStorage()
				s.putValues(20, 100, 0)
				s.TransferLeadership(1, "s1")
				time.Sleep(time.Second)
				s.splitWithoutFollower("s0", variant.hasEntry)
				lostVersion, err := s.kv.Put(t.Context(), findKey(true, 0), nil)
				s.requireNoError(err)
				if variant.isStored {
					s.pushSplitState("s3", "s1")
				}
				s.CutPower(lostNames...)
				s.Network.Heal()
				time.Sleep(5 * time.Second)
				_, err = s.trustSurvivors(lostNames...)
				s.requireNoError(err)
				if !variant.hasEntry && !variant.isStored {
					// The gateway has a route to a shard that no longer exists.
					expectedCount = 1
					// Without contact to a survivor, the lost nodes keep their data until a descriptor supersedes it.
					s.Partition(lostNames, []string{"s0", "s3"})
					s.Restart(lostNames...)
					time.Sleep(time.Second)
					s.destroyDiscardedChild(s.GetReplicas(1)["s0"].Shard, lostNames)
					s.Network.Heal()
				}

				s.Restart(lostNames...)
				time.Sleep(10 * time.Second)
				if version, err := s.kv.Put(t.Context(), findKey(true, 0), nil); err != nil || version <= lostVersion+1 {
					t.Errorf("a put returned version=%d, error=%v, expected a jump past lost_version=%d", version, err, lostVersion)
				}
				s.verifyValues()
				shards := s.listShards()
				for _, shard := range shards {
					if len(shards) != expectedCount || !slices.Equal(shard.VoterNames, []string{"s0", "s3"}) {
						t.Errorf("shard=%+v is one of %d, expected %d on s0 and s3", shard, len(shards), expectedCount)
					}
				}
				for _, name := range lostNames {
					if replicas := s.requireReport(name).Replicas; len(replicas) > 0 {
						t.Errorf("node=%s has replicas=%v, expected none", name, replicas)
					}
				}
			}, disableController)
		})
	}
}

// pushSplitState gives a node the cluster state that a controller would store after the split of shard 1.
func (s *scenario) pushSplitState(name, leaderName string) {
	s.t.Helper()
	state, parent := s.Storage(name).Node().ClusterState().CloneVT(), s.GetReplicas(1)[leaderName].Shard
	state.Version++
	state.Shards = []*wire.ShardDescriptor{state.Shards[0], parent, parent.Splits[0].Child}
	s.requireNoError(s.Call(name, wire.Method_METHOD_PUSH_CLUSTER_STATE, state, &wire.AdminResponse{}))
}

// destroyDiscardedChild sends the step that a controller would.
func (s *scenario) destroyDiscardedChild(proof *wire.ShardDescriptor, names []string) {
	s.t.Helper()
	for _, name := range names {
		action := &wire.ShardAdminRequest_DestroyRemovedReplica{DestroyRemovedReplica: proof}
		s.requireNoError(s.AdministerShard(name, &wire.ShardAdminRequest{ShardId: childShardID, Action: action}))
	}
	if replicas := s.GetReplicas(childShardID); len(replicas) > 0 {
		s.t.Errorf("the discarded child has replicas=%v, expected none", replicas)
	}
}

// s2 takes part in the child before it learns that the split is committed.
func TestLateFollowerNeedsNoSnapshotOfChild(t *testing.T) {
	runScenario(t, sim.Options{}, func(t *testing.T, s *scenario) {
		s.TransferLeadership(1, "s0")
		s.putValues(10, 100, 0)
		s.setFilter(func(sent frame) frameAction {
			if sent.to == "s2" && hasSplitEntry(sent) {
				return dropFrame
			}
			return deliverFrame
		})
		s.requireSplit(1)
		time.Sleep(2 * time.Second)
		if report := s.GetReplicas(childShardID)["s2"]; report.GetLeaderNodeId() == 0 || report.Shard != nil {
			t.Fatalf("the scenario needs a follower without data in report=%v", report)
		}
		s.setFilter(nil)
		s.WaitHealthy(recoveryTimeout)
		if snapshotCount := s.CountLogs(`msg="snapshot `); snapshotCount > 0 {
			t.Errorf("snapshot_count=%d, expected 0", snapshotCount)
		}
		s.CompareChecksums()
	}, disableController)
}
