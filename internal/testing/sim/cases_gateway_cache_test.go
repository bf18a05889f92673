package sim_test

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kiwave/kvgate/client"
	"github.com/kiwave/kvgate/internal/backup"
	"github.com/kiwave/kvgate/internal/node"
	"github.com/kiwave/kvgate/internal/redis/rediscmd"
	"github.com/kiwave/kvgate/internal/testing/sim"
	"github.com/kiwave/kvgate/internal/wire"
)

// cachedPrefix is declared in the default namespace of a cacheScenario.
const cachedPrefix = "cached"

// cacheScenario reads through the cache of g0, and writes through g1.
type cacheScenario struct {
	*scenario
	counter *sim.ReadCounter
}

func runCacheScenario(t *testing.T, options sim.Options, run func(*testing.T, cacheScenario), storageOptions ...storageOption) {
	t.Helper()
	counter := &sim.ReadCounter{}
	options.GatewayCount = max(options.GatewayCount, 2)
	options.ConfigureGateway = func(_ string, config *node.GatewayConfig) { counter.Attach(config) }
	runScenario(t, options, func(t *testing.T, s *scenario) {
		s.requireNoError(s.SetCachedPrefixes(cachedPrefix))
		time.Sleep(time.Second)
		run(t, cacheScenario{s, counter})
	}, storageOptions...)
}

func newGet(partition, sortKey string) *wire.Operation {
	return &wire.Operation{Type: wire.OpGet, PartitionKey: []byte(partition), SortKey: []byte(sortKey)}
}

func newPut(partition, sortKey, value string) *wire.Operation {
	return &wire.Operation{Type: wire.OpPut, PartitionKey: []byte(partition), SortKey: []byte(sortKey), Value: []byte(value)}
}

func (s cacheScenario) executeOn(name string, operation *wire.Operation) *wire.Result {
	s.t.Helper()
	result, err := s.Execute(name, operation)
	s.requireNoError(err)
	return result
}

// write returns how long the write took.
func (s cacheScenario) write(operation *wire.Operation) time.Duration {
	s.t.Helper()
	startedAt := time.Now()
	if result := s.executeOn("g1", operation); result.Code != wire.CodeOK {
		s.t.Fatalf("operation=%v has result=%v", operation, result)
	}
	return time.Since(startedAt)
}

// read reports whether g0's cache has answered.
func (s cacheScenario) read(operation *wire.Operation) (result *wire.Result, isHit bool) {
	s.t.Helper()
	hitCount := s.counter.CountCacheReads("hit")
	result = s.executeOn("g0", operation)
	return result, s.counter.CountCacheReads("hit") > hitCount
}

// fill returns once g0 answers operation from its cache.
func (s cacheScenario) fill(operation *wire.Operation) {
	s.t.Helper()
	s.WaitUntil(5*time.Second, func() error {
		if _, isHit := s.read(operation); !isHit {
			return errors.New("the read is no hit: " + operation.String())
		}
		return nil
	})
}

// requireValue accepts any failure of the read.
func (s cacheScenario) requireValue(operation *wire.Operation, expected string) {
	s.t.Helper()
	if result, _ := s.read(operation); !result.Code.IsRetryable() && string(result.Value) != expected {
		s.t.Fatalf("stale read: operation=%v has result=%v, expected value=%q", operation, result, expected)
	}
}

// findCachedPartition returns a partition of shard 2, which does not have the invalidation log.
func (s cacheScenario) findCachedPartition() string {
	for {
		if partition := cachedPrefix + s.getUnusedKey().Partition; s.FindShard(partition) == 2 {
			return partition
		}
	}
}

func TestEveryWriteInvalidatesTheCache(t *testing.T) {
	const key = cachedPrefix
	newRedis := func(commands ...string) *wire.Operation { return sim.NewRedisOperation([]byte(key), commands...) }
	newWrite := func(operationType wire.OperationType, sortKey string, options *wire.OperationOptions) *wire.Operation {
		return &wire.Operation{Type: operationType, PartitionKey: []byte(key), SortKey: []byte(sortKey), Options: options}
	}
	nestedDelete := &wire.OperationOptions{Operations: []*wire.Operation{{Type: wire.OpDelete, SortKey: []byte("a")}}}
	writes := []*wire.Operation{
		newPut(key, "a", "2"), newPut(key, "absent", "2"), newPut(key, "", "string"),
		newWrite(wire.OpDelete, "a", nil), newWrite(wire.OpIncrement, "a", &wire.OperationOptions{Delta: 1}),
		newWrite(wire.OpSetTTL, "a", &wire.OperationOptions{TtlMs: 100}), newWrite(wire.OpAtomicBatch, "", nestedDelete),
		newWrite(wire.OpDeleteRange, "a", nil), newWrite(wire.OpDeleteRange, "", &wire.OperationOptions{Purge: true}),
		newRedis("hset cached a 2"), newRedis("hdel cached absent a"), newRedis("hincrby cached absent 2"), newRedis("del cached"),
		newRedis("set cached string"), newRedis("pexpire cached 100"), newRedis("del cached", "rpush cached element"),
	}
	reads := []*wire.Operation{newGet(key, "a"), newGet(key, "absent"), newRedis("hmget cached a absent"), newRedis("mget cached")}
	runCacheScenario(t, sim.Options{}, func(t *testing.T, s cacheScenario) {
		leaderName := s.FindLeader(1)
		for _, write := range writes {
			s.write(newRedis("del cached", "hset cached a 1"))
			for _, read := range reads {
				s.fill(read)
			}
			s.write(write)
			for _, pause := range []time.Duration{0, 0, time.Second} {
				time.Sleep(pause)
				for _, read := range reads {
					result, _ := s.read(read)
					if expected := s.executeOn(leaderName, read); !result.EqualVT(expected) {
						t.Fatalf("stale read: after write=%v, read=%v has result=%v, expected %v", write, read, result, expected)
					}
				}
			}
		}
		// A new sort key ends with the next version of the shard.
		appendRow := newWrite(wire.OpAppend, "log", nil)
		next := fmt.Appendf(nil, "log~%020d", s.executeOn("g1", appendRow).Version+1)
		s.fill(newGet(key, string(next)))
		appendRow.Value = []byte("appended")
		if assigned := s.executeOn("g1", appendRow).Value; !bytes.Equal(assigned, next) {
			t.Fatalf("sort_key=%q, expected %q", assigned, next)
		}
		s.requireValue(newGet(key, string(next)), "appended")
	}, disableController)
}

func TestWriteToOneFieldKeepsTheOthersCached(t *testing.T) {
	runCacheScenario(t, sim.Options{}, func(t *testing.T, s cacheScenario) {
		key := []byte("{" + cachedPrefix + "}")
		s.requireNoError(s.SetCachedPrefixes("{"))
		s.write(sim.NewRedisOperation(key, "hset {cached}.flags a 1 b 1"))
		readA, readB := sim.NewRedisOperation(key, "hget {cached}.flags a"), sim.NewRedisOperation(key, "hget {cached}.flags b")
		s.fill(readA)
		s.fill(readB)
		s.write(sim.NewRedisOperation(key, "hset {cached}.flags a 2"))
		if _, isHit := s.read(readB); !isHit {
			t.Error("the read of another field is no hit")
		}
		s.requireValue(readA, "$1\r\n2\r\n")
	})
}

// A sidecar orders a pipeline by comparing fingerprints, whichever gateway or leader has returned them.
func TestCachedStringHasTheFingerprintOfItsLeader(t *testing.T) {
	runCacheScenario(t, sim.Options{}, func(t *testing.T, s cacheScenario) {
		newRead := func(command string) *wire.Operation {
			read := sim.NewRedisOperation([]byte(cachedPrefix), command)
			read.Value[1] |= byte(wire.RedisFingerprint)
			return read
		}
		get, previous := newRead("get cached"), uint64(0)
		for range 2 {
			s.write(newPut(cachedPrefix, "", "same"))
			s.fill(get)
			s.TransferLeadership(1, s.listOtherNodes(s.FindLeader(1))[0])
			result, isHit := s.read(get)
			if expected := s.executeOn(s.FindLeader(1), get).Version; !isHit || result.Version != expected || expected == previous {
				t.Errorf("is_hit=%t and fingerprint=%x, expected the leader's %x, which differs from %x",
					isHit, result.Version, expected, previous)
			}
			previous = result.Version
		}
		s.write(sim.NewRedisOperation([]byte(cachedPrefix), "del cached"))
		s.fill(sim.NewRedisOperation([]byte(cachedPrefix), "mget cached"))
		if result, isHit := s.read(newRead("mget cached")); isHit {
			t.Errorf("result=%v with the fingerprint of an absent row is a hit", result)
		}
	}, disableController)
}

// The follower s1 has the invalidation of a write, and the leader s0 of the request's other operations lacks it.
func TestConfirmingFollowerCountsOnlyIfItsLeaderHasCaughtUp(t *testing.T) {
	runCacheScenario(t, sim.Options{ShardCount: 2}, func(t *testing.T, s cacheScenario) {
		s.TransferLeadership(1, "s1")
		s.TransferLeadership(2, "s0")
		other := s.getUnusedKey().Partition
		for s.FindShard(other) != 2 {
			other = s.getUnusedKey().Partition
		}
		cached := cachedPrefix
		for s.FindShard(cached) != 1 {
			cached += "-"
		}
		readBesideWrite := func() *wire.Result {
			operations := []*wire.Operation{newGet(cached, ""), newGet(other, "a"), newPut(other, "b", "")}
			request, response := &wire.Request{Namespace: "default", Operations: operations}, &wire.Response{}
			request.SetTimeout(500 * time.Millisecond)
			s.requireNoError(s.Call("g0", wire.Method_METHOD_EXECUTE, request, response))
			return response.ResultAt(0)
		}
		s.fill(newGet(cached, ""))
		s.Partition([]string{"g0"}, []string{"s1", "s2"})
		hitCount := s.counter.CountCacheReads("hit")
		if result := readBesideWrite(); s.counter.CountCacheReads("hit") == hitCount {
			t.Errorf("result=%v is no hit, although the leader's follower can validate it", result)
		}
		s.setFilter(func(sent frame) frameAction {
			if sent.to == "s0" && sent.decodeRequest(wire.Method_METHOD_CACHE_LOG, &wire.CacheLogRequest{}) {
				return dropFrame
			}
			return deliverFrame
		})
		s.write(newPut(cached, "", "new"))
		if result := readBesideWrite(); result.Code == wire.CodeNotFound {
			t.Errorf("stale read: result=%v", result)
		}
	}, disableController)
}

func TestPublishedValueSavesTheRefill(t *testing.T) {
	runCacheScenario(t, sim.Options{GatewayCount: 4}, func(t *testing.T, s cacheScenario) {
		time.Sleep(5 * time.Second)
		s.fill(newGet(cachedPrefix, ""))
		s.fill(newGet(cachedPrefix, "other"))
		s.write(newPut(cachedPrefix, "", "new"))
		time.Sleep(50 * time.Millisecond)
		if result, isHit := s.read(newGet(cachedPrefix, "")); !isHit || string(result.Value) != "new" {
			t.Errorf("result=%v and is_hit=%t, expected the new value from the cache", result, isHit)
		}
	})
}

func TestCachedReadDoesNotBypassWriteIntent(t *testing.T) {
	runCacheScenario(t, sim.Options{ShardCount: 2}, func(_ *testing.T, s cacheScenario) {
		partition := s.findCachedPartition()
		set := sim.NewRedisOperation([]byte(partition), "set "+partition+" new")
		set.RequestId = []byte("intent")
		prepare := set.CloneVT()
		envelope := [][]byte{[]byte(wire.RedisPrepareEnvelope), []byte("decision"), []byte("decision"), []byte(wire.PreparedWrite)}
		header := set.Value[:wire.RedisProgramHeaderBytes]
		prepare.Value = slices.Concat(header, rediscmd.AppendCommand(nil, envelope), set.Value[len(header):])
		decision := newPut("decision", "", "")
		decision.RequestId = []byte("decision")
		s.fill(newGet(partition, ""))
		s.write(prepare)
		s.write(decision)
		// The leader ends the abandoned intent for this read.
		s.requireValue(newGet(partition, ""), "new")
		s.fill(newGet(partition, ""))
		s.requireValue(newGet(partition, ""), "new")
	})
}

func TestWithdrawalEmptiesTheCacheOfAGatewayWithAnOldConfiguration(t *testing.T) {
	runCacheScenario(t, sim.Options{}, func(_ *testing.T, s cacheScenario) {
		s.fill(newGet(cachedPrefix, ""))
		s.Network.Pause("g0")
		s.requireNoError(s.SetCachedPrefixes())
		time.Sleep(time.Second)
		s.write(newPut(cachedPrefix, "", "new"))
		s.requireNoError(s.SetCachedPrefixes(cachedPrefix))
		time.Sleep(time.Second)
		s.Network.Resume("g0")
		for range 20 {
			s.requireValue(newGet(cachedPrefix, ""), "new")
			time.Sleep(100 * time.Millisecond)
		}
	})
}

func TestChangesOfCachedPrefixesFailNoWrite(t *testing.T) {
	runCacheScenario(t, sim.Options{SyncLatency: 10 * time.Millisecond}, func(t *testing.T, s cacheScenario) {
		for range 4 {
			s.startLoop(time.Millisecond, func() {
				result, err := s.Execute("g1", newPut(cachedPrefix, "", ""))
				if t.Context().Err() == nil && (err != nil || result.Code != wire.CodeOK) {
					t.Errorf("result=%v and error=%v", result, err)
				}
			})
		}
		for index := range 6 {
			s.requireNoError(s.SetCachedPrefixes([]string{cachedPrefix}[:index%2]...))
			time.Sleep(300 * time.Millisecond)
		}
	})
}

// The gateway can keep the old configuration for a while, and the rows of the old ID with it.
func TestRestoreAndDropEndCachedReads(t *testing.T) {
	runCacheScenario(t, sim.Options{ShardCount: 2}, func(t *testing.T, s cacheScenario) {
		get := newGet(s.findCachedPartition(), "")
		store := s.writeOtherBackup(func(source *scenario) {
			source.requireNoError(source.SetCachedPrefixes(cachedPrefix))
			source.putValues(8, 32<<10, 0)
			_, err := source.kv.Put(t.Context(), client.Key{Partition: string(get.PartitionKey)}, []byte("restored"))
			source.requireNoError(err)
		})
		s.fill(get)
		s.interruptRestore(store, backup.RestoreOptions{})
		if result, _ := s.read(get); !result.Code.IsRefusal() {
			t.Fatalf("stale read: result=%v during the restore, expected a refusal", result)
		}
		s.requireNoError(s.restoreFrom(store, backup.RestoreOptions{}))
		s.fill(get)
		s.requireValue(get, "restored")
		s.addNamespace("other")
		droppedID := s.fetchConfig().FindNamespace("default").Id
		s.dropNamespace("default")
		s.WaitUntil(serviceTimeout, func() error {
			request, response := &wire.Request{NamespaceId: droppedID, Operations: []*wire.Operation{get}}, &wire.Response{}
			if err := s.Call(s.FindLeader(2), wire.Method_METHOD_EXECUTE, request, response); err != nil {
				return err
			}
			if result := response.ResultAt(0); !strings.Contains(result.GetDetail().GetMessage(), "dropped") {
				return errors.New("the shard has not dropped the namespace: " + result.String())
			}
			return nil
		})
	})
}

func TestNewGenerationEmptiesTheCache(t *testing.T) {
	runCacheScenario(t, sim.Options{}, func(t *testing.T, s cacheScenario) {
		s.write(newPut(cachedPrefix, "", "kept"))
		s.commitOnlyOnS2(func() {
			time.Sleep(2 * time.Second)
			s.write(newPut(cachedPrefix, "", "lost"))
			s.fill(newGet(cachedPrefix, ""))
		}, func() { s.CutPower("s2") })
		s.requireRecovery("s2")
		s.WaitUntil(recoveryTimeout, func() error {
			_, err := s.kv.Put(t.Context(), client.Key{Partition: cachedPrefix + "-other"}, nil)
			return err
		})
		for range 50 {
			s.requireValue(newGet(cachedPrefix, ""), "kept")
			time.Sleep(100 * time.Millisecond)
		}
		s.fill(newGet(cachedPrefix, ""))
	}, disableController)
}

func TestWriteWaitsForPairThatStillServesAGateway(t *testing.T) {
	runCacheScenario(t, sim.Options{}, func(t *testing.T, s cacheScenario) {
		s.TransferLeadership(1, "s0")
		s.fill(newGet(cachedPrefix, ""))
		s.Partition([]string{"g0"}, []string{"s0"})
		s.setFilter(func(sent frame) frameAction {
			if sent.decodeRequest(wire.Method_METHOD_CACHE_LOG, &wire.CacheLogRequest{}) {
				return dropFrame
			}
			return deliverFrame
		})
		// The second write follows the removal of the silent pairs, of which they know nothing.
		for range 2 {
			result := s.executeOn("g1", newPut(cachedPrefix, "", "new"))
			if result.Code == wire.CodeOK {
				s.requireValue(newGet(cachedPrefix, ""), "new")
			}
			if result.Code != wire.CodeUnavailable || !strings.Contains(result.Detail.Message, "cached prefix") {
				t.Fatalf("result=%v, expected a refusal that names the cached prefix", result)
			}
			s.fill(newGet(cachedPrefix, ""))
			s.write(newPut("undeclared", "", ""))
			time.Sleep(2 * time.Second)
		}
		s.setFilter(nil)
		time.Sleep(time.Second)
		s.write(newPut(cachedPrefix, "", "new"))
		s.requireValue(newGet(cachedPrefix, ""), "new")
	}, disableController)
}

func TestOnlyCachedWritesDependOnTheLogsShard(t *testing.T) {
	runCacheScenario(t, sim.Options{ShardCount: 2}, func(t *testing.T, s cacheScenario) {
		cached := s.findCachedPartition()
		undeclared := s.getUnusedKey().Partition
		for s.FindShard(undeclared) != 2 {
			undeclared = s.getUnusedKey().Partition
		}
		s.fill(newGet(cached, ""))
		s.setFilter(func(sent frame) frameAction {
			batch := &wire.PeerBatch{}
			if sent.decodeRequest(wire.Method_METHOD_PEER_BATCH, batch) && batch.Messages[0].ShardId == 1 {
				return dropFrame
			}
			return deliverFrame
		})
		resolve := &wire.Operation{Type: wire.OpResolve, PartitionKey: []byte(cached), RequestId: []byte("unknown")}
		request, response := &wire.Request{Namespace: "default", Operations: []*wire.Operation{
			newPut(undeclared, "", ""), newPut(cached, "", "new"), newPut(undeclared, "other", ""),
		}}, &wire.Response{}
		s.requireNoError(s.Call("g1", wire.Method_METHOD_EXECUTE, request, response))
		for index, expected := range []wire.Code{wire.CodeOK, wire.CodeUnavailable, wire.CodeOK} {
			if result := response.ResultAt(index); result.Code != expected {
				t.Errorf("operation=%v has result=%v, expected code=%s", request.Operations[index], result, expected)
			}
		}
		s.write(resolve)
		time.Sleep(100 * time.Millisecond)
		startedAt := time.Now()
		result := s.executeOn("g1", newPut(cached, "", "new"))
		if result.Code != wire.CodeUnavailable || time.Since(startedAt) > 50*time.Millisecond {
			t.Errorf("result=%v after %s of virtual time, expected a prompt refusal during the outage", result, time.Since(startedAt))
		}
		if result, isHit := s.read(newGet(cached, "")); !isHit || result.Code != wire.CodeNotFound {
			t.Errorf("result=%v and is_hit=%t, expected the absent row from the cache", result, isHit)
		}
	}, disableController)
}

func TestOneFaultDelaysNoCachedWriteOrRead(t *testing.T) {
	for name, inject := range map[string]func(cacheScenario){
		"paused gateway":          func(s cacheScenario) { s.Network.Pause("g2") },
		"paused node":             func(s cacheScenario) { s.Network.Pause("s2") },
		"crashed node":            func(s cacheScenario) { s.Crash("s2") },
		"restarted node":          func(s cacheScenario) { s.Restart("s2") },
		"cut link to the log":     func(s cacheScenario) { s.Partition([]string{"s0"}, []string{"s1"}); time.Sleep(2 * time.Second) },
		"log with another leader": func(s cacheScenario) { s.TransferLeadership(1, "s2") },
	} {
		t.Run(name, func(t *testing.T) {
			runCacheScenario(t, sim.Options{ShardCount: 2, GatewayCount: 3}, func(t *testing.T, s cacheScenario) {
				s.TransferLeadership(1, "s0")
				s.TransferLeadership(2, "s1")
				partition := s.findCachedPartition()
				s.fill(newGet(partition, "constant"))
				inject(s)
				for range 40 {
					// Both are in virtual time, with round trips of 1.5 ms.
					const maxWriteTime, maxReadTime = 25 * time.Millisecond, 15 * time.Millisecond
					writeTime, startedAt := s.write(newPut(partition, "", "")), time.Now()
					_, isHit := s.read(newGet(partition, "constant"))
					if !isHit || writeTime > maxWriteTime || time.Since(startedAt) > maxReadTime {
						t.Fatalf("is_hit=%t, write_time=%s and read_time=%s", isHit, writeTime, time.Since(startedAt))
					}
					time.Sleep(50 * time.Millisecond)
				}
			}, disableController)
		})
	}
}

// The log's idle connections must be replaced together with those of Raft, not one after the other on their first use.
func TestCachedWritesResumeAfterDroppedFlows(t *testing.T) {
	runCacheScenario(t, sim.Options{StorageCount: 6, ShardCount: 12}, func(t *testing.T, s cacheScenario) {
		writeToAllShards := func() (slowest time.Duration) {
			for index := range 48 {
				slowest = max(slowest, s.write(newPut(fmt.Sprint(cachedPrefix, index), "", "")))
			}
			return slowest
		}
		writeToAllShards()
		for _, name := range s.StorageNames()[:3] {
			s.DropFlows([]string{name}, s.StorageNames())
			time.Sleep(4 * time.Second)
			if slowest := writeToAllShards(); slowest > 200*time.Millisecond {
				t.Errorf("a write took %s after the flows of node=%s were dropped", slowest, name)
			}
		}
	}, disableController)
}

func TestBurstOfWritesSendsFewInvalidations(t *testing.T) {
	runCacheScenario(t, sim.Options{}, func(t *testing.T, s cacheScenario) {
		s.fill(newGet(cachedPrefix, ""))
		importRows := func() {
			request, response := &wire.Request{Namespace: "default"}, &wire.Response{}
			for range 500 {
				request.Operations = append(request.Operations, newPut(cachedPrefix+s.getUnusedKey().Partition, "", ""))
			}
			s.requireNoError(s.Call("g1", wire.Method_METHOD_EXECUTE, request, response))
		}
		for range 9 {
			importRows()
		}
		invalidationCount := 0
		s.setFilter(func(sent frame) frameAction {
			if request := (&wire.CacheLogRequest{}); sent.decodeRequest(wire.Method_METHOD_CACHE_LOG, request) {
				for _, batch := range request.Push.GetBatches() {
					invalidationCount += len(batch.PartitionHashes)
				}
			}
			return deliverFrame
		})
		importRows()
		s.write(newPut(cachedPrefix, "", "new"))
		s.setFilter(nil)
		if invalidationCount > 0 {
			t.Errorf("invalidation_count=%d under the held mark, expected 0", invalidationCount)
		}
		for range 3 {
			s.requireValue(newGet(cachedPrefix, ""), "new")
		}
		s.fill(newGet(cachedPrefix, ""))
	})
}

func TestClusterWithoutCachedPrefixesSendsNothingForTheLog(t *testing.T) {
	runCacheScenario(t, sim.Options{}, func(t *testing.T, s cacheScenario) {
		s.requireNoError(s.SetCachedPrefixes())
		time.Sleep(2 * time.Second)
		s.setFilter(func(sent frame) frameAction {
			if request := (&wire.CacheLogRequest{}); sent.decodeRequest(wire.Method_METHOD_CACHE_LOG, request) {
				t.Errorf("node=%s has sent request=%v", sent.from, request)
			}
			return deliverFrame
		})
		s.write(newPut(cachedPrefix, "", ""))
		s.TransferLeadership(1, s.listOtherNodes(s.FindLeader(1))[0])
		time.Sleep(2 * time.Second)
	})
}
