package sim_test

import (
	"fmt"
	"slices"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/kiwave/kvgate/client"
	"github.com/kiwave/kvgate/internal/kv"
	"github.com/kiwave/kvgate/internal/node"
	"github.com/kiwave/kvgate/internal/redis/rediscmd"
	"github.com/kiwave/kvgate/internal/testing/sim"
	"github.com/kiwave/kvgate/internal/wire"
)

// hasPendingReconfiguration reports whether the store of a stopped node has applied part of a forced reconfiguration.
func (s *scenario) hasPendingReconfiguration(name string) bool {
	store, err := kv.Open(sim.DataDirectory+"/node/state", kv.Options{FS: s.CopyDisk(name), CacheBytes: 1 << 20})
	s.requireNoError(err)
	defer store.Close()
	for _, shard := range store.Shards() {
		if shard.State().PendingReconfiguration != nil {
			return true
		}
	}
	return false
}

// The survivor does not know that its last entry is committed. That entry is small, but writes more rows than one batch may hold.
func TestForcedReconfigurationAppliesLargeSuffixInParts(t *testing.T) {
	if testing.Short() {
		t.Skip("the entry writes about 60 MiB on two nodes")
	}
	t.Parallel()
	// Which flush has the first part depends on the order of goroutines.
	for _, syncCount := range slices.Repeat([]int{3, 2}, 4) {
		wasPending := false
		// The outer test waits for the inner one, which is parallel.
		t.Run(fmt.Sprint("sync_count=", syncCount), func(t *testing.T) {
			t.Run("scenario", func(t *testing.T) { interruptForcedReconfiguration(t, syncCount, &wasPending) })
		})
		if wasPending {
			return
		}
	}
	t.Error("no power loss has left a part of the entry on the disk")
}

func interruptForcedReconfiguration(t *testing.T, syncCount int, wasPending *bool) {
	const listCount = 14
	request := &wire.Request{Namespace: "default", NamespaceId: 1, TimeoutUs: 1_000_000, MaxResponseBytes: wire.MaxBatchBytes}
	for index := range listCount {
		// Each element's row has the key of 1,000 bytes.
		key := fmt.Appendf(nil, "%01000d", index)
		command := append([][]byte{[]byte("rpush"), key}, slices.Repeat([][]byte{{'x'}}, 4000)...)
		request.Operations = append(request.Operations,
			&wire.Operation{Type: wire.OpRedisWrite, PartitionKey: key, Value: rediscmd.AppendCommand(rediscmd.AppendProgramHeader(nil, wire.RedisWrites|wire.RedisAddsData), command)},
			&wire.Operation{Type: wire.OpIncrement, PartitionKey: []byte("counter"), Options: &wire.OperationOptions{Delta: 1}})
	}
	isS1Replaced := false
	runScenario(t, sim.Options{ShardCount: 1}, func(t *testing.T, s *scenario) {
		s.Crash("s2")
		s.requireCause(12*time.Second, "only 2 voters")
		time.Sleep(time.Second)
		s.TransferLeadership(1, "s1")
		s.Network.SetLinkLatency("s1", "s0", 5*time.Millisecond, 0)
		response := &wire.Response{}
		s.requireNoError(s.Call("s1", wire.Method_METHOD_EXECUTE, request, response))
		s.Network.Block("s1", "s0")
		s.CutPower("s1")
		s.Network.ResetConnections("s1", "s0")
		s.Network.Unblock("s1", "s0")
		isS1Replaced = true
		s.RestartWithEmptyDisk("s1")
		s.Restart("s2")
		time.Sleep(5 * time.Second)
		if report := s.GetReplicas(1)["s0"]; report.GetCommitIndex() >= report.GetLastLogIndex() {
			t.Fatalf("the scenario needs an uncommitted entry in report=%v", report)
		}

		var command sync.WaitGroup
		command.Go(func() { _, _ = s.trustSurvivors("s1") }) // The power loss can fail it.
		s.CutPowerDuringSync("s0", "/pebble/MANIFEST", syncCount, time.Minute)
		*wasPending = s.hasPendingReconfiguration("s0")
		s.Restart("s0")
		if report := s.requireReport("s0"); *wasPending && slices.ContainsFunc(report.Replicas, func(replica *wire.ReplicaReport) bool {
			return replica.ShardId == 1 && replica.Shard.GetGeneration() == 0
		}) {
			t.Errorf("uncommitted entries are applied under the old descriptor in replicas=%v", report.Replicas)
		}
		command.Wait()
		s.WaitUntil(recoveryTimeout, func() error {
			_, err := s.trustSurvivors("s1")
			if s.CheckHealthy() == nil {
				return nil
			}
			return fmt.Errorf("the cluster is not healthy after trust-survivors returned error=%w", err)
		})
		if item, err := s.kv.Get(t.Context(), client.Key{Partition: "counter"}); err != nil || string(item.Value) != strconv.Itoa(listCount) {
			t.Errorf("counter=%q, error=%v, expected %d", item.Value, err, listCount)
		}
		s.CompareChecksums()
	}, func(name string, config *node.StorageConfig) {
		config.MaxEntryBytes = 1 << 20
		// The first process of s1 keeps the shard at an entry version without work limits.
		if name == "s1" && !isS1Replaced {
			config.MaxEntryVersion = wire.EntryVersion3
		}
	})
}
