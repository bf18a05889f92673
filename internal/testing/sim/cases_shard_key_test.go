package sim_test

import (
	"errors"
	"fmt"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/kiwave/kvgate/client"
	"github.com/kiwave/kvgate/internal/adminclient"
	"github.com/kiwave/kvgate/internal/backup"
	"github.com/kiwave/kvgate/internal/node"
	"github.com/kiwave/kvgate/internal/testing/readpolicy"
	"github.com/kiwave/kvgate/internal/testing/shardkeys"
	"github.com/kiwave/kvgate/internal/testing/sim"
	"github.com/kiwave/kvgate/internal/wire"
)

func newDeclaredNamespace() *wire.Namespace {
	return &wire.Namespace{Name: "chat", ShardKey: shardkeys.NewShardKey()}
}

// listPartitionsOfOneShardKey returns two partitions with the same hash, and two others.
func listPartitionsOfOneShardKey() []string {
	first, second := shardkeys.FindCollidingKeys()
	return []string{first, second, "settings:42", "{42}"}
}

func (s *scenario) applyDeclaredNamespace(limits *wire.ShardLimits) error {
	config := &wire.ClusterConfig{Namespaces: []*wire.Namespace{{Name: "default"}, newDeclaredNamespace()}, Shards: limits}
	_, err := adminclient.ApplyConfig(s.t.Context(), s.Pool, s.StorageAddresses(), 0, config, 0)
	return err
}

// requireSeparateIncrements uses one request ID in every partition. A repeated call must change nothing.
func requireSeparateIncrements(t *testing.T, kv *client.Client, requestID string) {
	t.Helper()
	for index, partition := range listPartitionsOfOneShardKey() {
		key, expected := client.Key{Partition: partition, Sort: requestID}, int64(index+1)
		value, _, err := kv.Increment(t.Context(), key, expected, client.WithRequestID(requestID))
		item, getErr := kv.Get(t.Context(), key)
		if err := errors.Join(err, getErr); err != nil || value != expected || string(item.Value) != strconv.Itoa(index+1) {
			t.Fatalf("key=%v: result=%d, value=%q and error=%v, expected %d", key, value, item.Value, err, expected)
		}
	}
}

func TestSimulationWithShardKey(t *testing.T) {
	result := sim.RunSeed(t, 1, sim.Variant{HasShardKey: true}, t.TempDir())
	if result.Counts["audited_reads"] == 0 || result.Counts["checked_operations"] == 0 {
		t.Errorf("counts=%v, expected audited reads and checked operations", result.Counts)
	}
}

func TestPartitionsOfAShardKeyShareAShardAndNoRequestRecord(t *testing.T) {
	runScenario(t, sim.Options{ShardCount: 8, Namespace: newDeclaredNamespace()}, func(t *testing.T, s *scenario) {
		partitions := listPartitionsOfOneShardKey()
		nativeID := s.kv.NewRequestID("settings:42")
		_, err := s.kv.Put(t.Context(), client.Key{Partition: "settings:42"}, nil, client.WithRequestID(nativeID))
		s.requireNoError(err)
		lookUp := func(partition, requestID string) *wire.Result {
			lookup := &wire.Operation{Type: wire.OpLookup, PartitionKey: []byte(partition), RequestId: []byte(requestID)}
			return s.kv.Execute(t.Context(), &wire.Request{Operations: []*wire.Operation{lookup}}).ResultAt(0)
		}
		for range 5 {
			requireSeparateIncrements(t, s.kv, "opaque")
			if result := lookUp("", nativeID); !result.GetDetail().GetOutcome().GetApplied() {
				t.Fatalf("the lookup of a generated ID alone has result=%v, expected applied", result)
			}
			if result := lookUp("", "opaque"); result.Code != wire.CodeInvalidArgument {
				t.Fatalf("the lookup of an ID in several partitions has result=%v, expected invalid_argument", result)
			}
			if result := lookUp("other:42", "opaque"); result.Code != wire.CodeOK || result.Detail.Outcome.Applied {
				t.Fatalf("the lookup in an unused partition has result=%v, expected not_applied", result)
			}
			// The leader of the one shard serves all of them.
			shardID := s.FindShard("42")
			request := &wire.Request{NamespaceId: 2 | wire.ShardKeyNamespaceBit, ShardKey: shardkeys.NewShardKey()}
			response := &wire.Response{}
			for _, partition := range partitions {
				get := &wire.Operation{Type: wire.OpGet, PartitionKey: []byte(partition), SortKey: []byte("opaque")}
				request.Operations = append(request.Operations, get)
			}
			s.requireNoError(s.Call(s.FindLeader(shardID), wire.Method_METHOD_EXECUTE, request, response))
			for index, partition := range partitions {
				if result := response.ResultAt(index); result.Code != wire.CodeOK || s.FindShard(partition) != shardID {
					t.Fatalf("partition=%q has result=%v on the leader of shard_id=%d", partition, result, shardID)
				}
			}
			s.requireSplit(shardID)
			time.Sleep(3 * time.Second)
		}
		s.CompareChecksums()
	})
}

func TestEveryReadPathTellsCollidingPartitionsApart(t *testing.T) {
	for _, path := range []sim.ReadPath{sim.ReadPathParallel, sim.ReadPathLeader, sim.ReadPathFollowers} {
		t.Run(fmt.Sprint("path=", path), func(t *testing.T) {
			counter := &sim.ReadCounter{}
			configure := func(_ string, config *node.GatewayConfig) {
				config.Reads = path.NewConfig(readpolicy.EagerHotPartitions{})
				counter.Attach(config)
			}
			runScenario(t, sim.Options{Namespace: newDeclaredNamespace(), ConfigureGateway: configure}, func(t *testing.T, s *scenario) {
				s.overwriteAndReadPartitions(listPartitionsOfOneShardKey())
				if count := counter.CountReads("cache"); count == 0 && path != sim.ReadPathLeader {
					t.Error("no read came from a gateway's snapshot")
				}
			})
		})
	}
}

// overwriteAndReadPartitions reads the same sort key of every partition after each write to one.
func (s *scenario) overwriteAndReadPartitions(partitions []string) {
	expected := map[string]string{}
	for round := range 60 {
		written := partitions[round%len(partitions)]
		expected[written] = fmt.Sprint(written, round)
		_, err := s.kv.Put(s.t.Context(), client.Key{Partition: written, Sort: "key"}, []byte(expected[written]))
		s.requireNoError(err)
		for range 4 {
			for partition, value := range expected {
				item, err := s.kv.Get(s.t.Context(), client.Key{Partition: partition, Sort: "key"})
				if err != nil || string(item.Value) != value {
					s.t.Fatalf("partition=%q has value=%q and error=%v, expected %q", partition, item.Value, err, value)
				}
			}
		}
	}
}

func TestRestoreKeepsTheShardKey(t *testing.T) {
	runScenario(t, sim.Options{ShardCount: 3, Namespace: newDeclaredNamespace()}, func(t *testing.T, s *scenario) {
		for user := range 40 {
			s.requireNoError(s.putValue(client.Key{Partition: fmt.Sprint("chat:", user)}, 100))
		}
		requireSeparateIncrements(t, s.kv, "before")
		store := s.writeBackup(backup.Options{})
		s.requireSplit(s.FindShard("42"))
		s.dropNamespace("chat")
		s.requireNoError(s.restoreFrom(store, backup.RestoreOptions{Namespace: "chat", IntoNamespace: "restored"}))
		restored := s.inNamespace("restored")
		restored.verifyValues()
		requireSeparateIncrements(t, restored.kv, "before")
		namespace := s.Storage("s0").Node().ClusterState().Config.FindNamespace("restored")
		if !namespace.ShardKey.EqualVT(shardkeys.NewShardKey()) {
			t.Errorf("namespace=%v, expected the shard key of the backup", namespace)
		}
		s.CompareChecksums()
	})
}

func TestShardKeyNeedsEveryNodeAndGatewayUpgraded(t *testing.T) {
	var nodes releases
	runScenario(t, sim.Options{}, func(t *testing.T, s *scenario) {
		nodes.upgrade(s, "s0", "s1")
		if err := s.applyDeclaredNamespace(nil); err == nil || !strings.Contains(err.Error(), "upgrade every storage node") {
			t.Fatalf("error=%v, expected a refusal during the upgrade", err)
		}
		nodes.upgrade(s, "s2")
		s.WaitUntil(recoveryTimeout, func() error { return s.applyDeclaredNamespace(nil) })
		s.waitForGateways()
		requireSeparateIncrements(t, s.kv.WithNamespace("chat"), "id")
		// A gateway of an earlier release knows the ID, and sends no shard key.
		for _, operationType := range []wire.OperationType{wire.OpGet, wire.OpPut} {
			operation := &wire.Operation{Type: operationType, PartitionKey: []byte("settings:42"), SortKey: []byte("id")}
			request := &wire.Request{NamespaceId: 2 | wire.ShardKeyNamespaceBit, Operations: []*wire.Operation{operation}}
			for _, name := range s.StorageNames() {
				response := &wire.Response{}
				s.requireNoError(s.Call(name, wire.Method_METHOD_EXECUTE, request, response))
				result := response.ResultAt(0)
				if result.Code != wire.CodeUnavailable || !strings.Contains(result.Detail.Message, "upgrade the gateway") {
					t.Errorf("node=%s has result=%v, expected a refusal", name, result)
				}
			}
		}
	}, nodes.configureFrom(wire.EntryVersion4))
}

func (s *scenario) listOversizedShardKeys() []*wire.OversizedShardKey {
	s.t.Helper()
	status := &wire.ClusterStatus{}
	s.requireNoError(s.Call("s1", wire.Method_METHOD_CLUSTER_STATUS, &wire.ClusterStatusRequest{}, status))
	return status.OversizedShardKeys
}

func TestStatusNamesAShardKeyThatIsTooLargeToSplit(t *testing.T) {
	runScenario(t, sim.Options{Namespace: newDeclaredNamespace()}, func(t *testing.T, s *scenario) {
		s.requireNoError(s.applyDeclaredNamespace(&wire.ShardLimits{MaxSizeMib: 1}))
		for index := range 150 {
			s.requireNoError(s.putValue(client.Key{Partition: fmt.Sprintf("chat%d:large", index)}, 16<<10))
			s.requireNoError(s.putValue(client.Key{Partition: fmt.Sprint("chat:", index)}, 100))
			if keys := s.listOversizedShardKeys(); index < 40 && len(keys) > 0 {
				t.Fatalf("oversized_shard_keys=%v below the limit", keys)
			}
		}
		time.Sleep(20 * time.Second)
		s.requireShardCount(1, 1)
		keys := s.listOversizedShardKeys()
		if len(keys) != 1 || keys[0].Namespace != "chat" || string(keys[0].Usage.Value) != "large" || keys[0].Usage.SizeBytes <= 1<<20 {
			t.Errorf("oversized_shard_keys=%v, expected the size of the value large", keys)
		}
		s.verifyValues()
	})
}

func TestStatusNamesAShardKeyThatIsTooBusyToSplit(t *testing.T) {
	runScenario(t, sim.Options{Namespace: newDeclaredNamespace()}, func(t *testing.T, s *scenario) {
		s.requireNoError(s.applyDeclaredNamespace(&wire.ShardLimits{MaxCallsPerSecond: 300, LoadWindowMs: 3000}))
		stop := s.startLoop(95*time.Millisecond, func() {
			var batch client.Batch
			for index := range 99 {
				batch.Get(client.Key{Partition: fmt.Sprintf("chat%d:busy", index)})
			}
			batch.Get(client.Key{Partition: "chat:quiet"})
			if _, err := s.kv.Do(t.Context(), &batch); err != nil {
				t.Error(err)
			}
		})
		time.Sleep(20 * time.Second)
		s.requireShardCount(1, 1)
		keys := s.listOversizedShardKeys()
		if len(keys) != 1 || string(keys[0].Usage.Value) != "busy" || keys[0].Usage.CallsPerSecond < 300 {
			t.Errorf("oversized_shard_keys=%v, expected the load of the value busy", keys)
		}
		stop()
		time.Sleep(3 * time.Second)
		if keys := s.listOversizedShardKeys(); len(keys) > 0 {
			t.Errorf("oversized_shard_keys=%v without load", keys)
		}
	})
}
