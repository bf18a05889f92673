package sim_test

import (
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/kiwave/kvgate/internal/node"
	"github.com/kiwave/kvgate/internal/testing/sim"
	"github.com/kiwave/kvgate/internal/testing/simnet"
	"github.com/kiwave/kvgate/internal/wire"
)

var (
	cacheGatewayCount   = flag.Int("cache.gateways", 6, "the gateways of TestCacheHitsUnderSharedWrites")
	cacheStorageCount   = flag.Int("cache.storage", 4, "its storage nodes, each with two shards")
	cacheDuration       = flag.Duration("cache.duration", time.Second, "the virtual time of each of its phases")
	cacheRoundTrip      = flag.Duration("cache.round-trip", 750*time.Microsecond, "the mean round trip of its network")
	cachePacketCost     = flag.Duration("cache.packet-cost", 0, "the CPU time that each read or write of a connection costs a storage node")
	cacheLossPhaseCount = flag.Int("cache.loss-phases", 0, "the phases after the loss of every cache, which replace that with the pauses")
	cacheStageRate      = flag.Int("cache.stages", 133, "the requests a second of each gateway")
)

// The default rates are those of a gateway, and of the whole cluster, at 2M calls a second with 600 gateways.
const (
	sharedKeyCount   = 10_000
	sharedWriteDelay = time.Second / 700
)

// sharedLoad reads and writes shared keys with one Zipf distribution, and checks the version of every read.
type sharedLoad struct {
	cacheScenario
	minVersions [sharedKeyCount]atomic.Uint64
	timeoutUs   uint32

	mutex                 sync.Mutex
	readTimes, writeTimes []time.Duration
}

func formatSharedKey(index uint64) string { return fmt.Sprint(cachedPrefix, index) }

// execute returns nil after a failure.
func (l *sharedLoad) execute(gatewayName string, times *[]time.Duration, operations ...*wire.Operation) []*wire.Result {
	startedAt, response := time.Now(), &wire.Response{}
	request := &wire.Request{Namespace: "default", Operations: operations, TimeoutUs: l.timeoutUs}
	err := l.Call(gatewayName, wire.Method_METHOD_EXECUTE, request, response)
	isFailure := func(result *wire.Result) bool { return result.Code.IsRetryable() }
	if err != nil || response.Failure != nil || slices.ContainsFunc(response.Results, isFailure) {
		l.t.Errorf("gateway=%s: response=%.300v and error=%v", gatewayName, response, err)
		return nil
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	*times = append(*times, time.Since(startedAt))
	return response.Results
}

func (l *sharedLoad) readKeys(gatewayName, userKey string, indexes []uint64) {
	var operations []*wire.Operation
	var minVersions []uint64
	for _, index := range indexes {
		operations = append(operations, newGet(formatSharedKey(index), ""))
		minVersions = append(minVersions, l.minVersions[index].Load())
	}
	results := l.execute(gatewayName, &l.readTimes, append(operations, newGet(userKey, ""))...)
	for position := 0; results != nil && position < len(indexes); position++ {
		if results[position].Version < minVersions[position] {
			l.t.Errorf("stale read: gateway=%s returned result=%v after version=%d", gatewayName, results[position], minVersions[position])
		}
	}
}

// runPhase returns the hit ratio.
func (l *sharedLoad) runPhase(name string, gatewayNames []string) float64 {
	var group sync.WaitGroup
	endsAt := time.Now().Add(*cacheDuration)
	startLoop := func(stream int, interval time.Duration, newCall func(*rand.Rand, *rand.Zipf) func()) {
		random := rand.New(rand.NewPCG(l.random.Uint64(), uint64(stream)))
		keys := rand.NewZipf(random, 1.001, 1, sharedKeyCount-1)
		group.Go(func() {
			for ; time.Now().Before(endsAt) && !l.t.Failed(); time.Sleep(time.Duration(random.ExpFloat64() * float64(interval))) {
				group.Go(newCall(random, keys))
			}
		})
	}
	countOutcomes := func() (counts [4]float64) {
		for index, outcome := range []string{"hit", "miss", "invalidated", "unvalidated"} {
			counts[index] = float64(l.counter.CountCacheReads(outcome))
		}
		return counts
	}
	before := countOutcomes()
	frameCounts := map[string]int{}
	l.setFilter(func(sent frame) frameAction {
		frameCounts[sent.from]++
		return deliverFrame
	})
	l.readTimes = nil
	l.writeTimes = nil
	for index, gatewayName := range gatewayNames {
		startLoop(index, time.Second/time.Duration(*cacheStageRate), func(random *rand.Rand, keys *rand.Zipf) func() {
			userKey := fmt.Sprint("user", random.Uint64())
			indexes := []uint64{keys.Uint64(), keys.Uint64(), keys.Uint64()}[:2+random.IntN(3)/2]
			return func() { l.readKeys(gatewayName, userKey, indexes) }
		})
	}
	startLoop(-1, sharedWriteDelay, func(random *rand.Rand, keys *rand.Zipf) func() {
		gatewayName, index := gatewayNames[random.IntN(len(gatewayNames))], keys.Uint64()
		return func() {
			put := newPut(formatSharedKey(index), "", string(make([]byte, 200)))
			if results := l.execute(gatewayName, &l.writeTimes, put); results != nil {
				l.minVersions[index].Store(results[0].Version)
			}
		}
	})
	group.Wait()
	l.setFilter(nil)
	sentCounts := slices.Sorted(maps.Values(frameCounts))
	l.t.Logf("%s: the median node sends %.0f frames a second, and the busiest %.0f", name,
		float64(sentCounts[len(sentCounts)/2])/cacheDuration.Seconds(), float64(slices.Max(sentCounts))/cacheDuration.Seconds())
	counts, totalCount := countOutcomes(), 0.0
	for index := range counts {
		counts[index] -= before[index]
		totalCount += counts[index]
	}
	describeTimes := func(times []time.Duration) string {
		slices.Sort(times)
		times = append(times, 0)
		return fmt.Sprintf("p50=%s p99=%s", times[(len(times)-1)/2], times[(len(times)-1)*99/100])
	}
	l.t.Logf("%s: hit=%.3f miss=%.3f invalidated=%.3f unvalidated=%.3f; stages %s; writes %s", name, counts[0]/totalCount,
		counts[1]/totalCount, counts[2]/totalCount, counts[3]/totalCount, describeTimes(l.readTimes), describeTimes(l.writeTimes))
	return counts[0] / totalCount
}

// Invalidations alone would leave about 30% of the reads as hits.
func TestCacheHitsUnderSharedWrites(t *testing.T) {
	options := sim.Options{
		GatewayCount: *cacheGatewayCount, StorageCount: *cacheStorageCount, ShardCount: 2 * *cacheStorageCount,
		NetworkLatency: *cacheRoundTrip / 3, OmitsSyncedCopies: true,
	}
	runCacheScenario(t, options, func(t *testing.T, s cacheScenario) {
		load, gatewayNames := &sharedLoad{cacheScenario: s}, s.GatewayNames()
		allIndexes := make([]uint64, sharedKeyCount)
		for index := range allIndexes {
			allIndexes[index] = uint64(index)
		}
		var fills sync.WaitGroup
		for _, name := range gatewayNames {
			fills.Go(func() {
				load.readKeys(name, "user", allIndexes[:1])
				for indexes := range slices.Chunk(allIndexes, 100) {
					load.readKeys(name, "user", indexes)
				}
			})
		}
		fills.Wait()
		const minHitRatio = 0.75
		healthyRatio := load.runPhase("healthy", gatewayNames)
		if *cacheLossPhaseCount > 0 {
			// The removal of any prefix empties every cache.
			s.requireNoError(s.SetCachedPrefixes(cachedPrefix, "removed"))
			time.Sleep(time.Second)
			s.requireNoError(s.SetCachedPrefixes(cachedPrefix))
			for index := range *cacheLossPhaseCount {
				load.runPhase(fmt.Sprint("all caches lost, phase ", index), gatewayNames)
			}
			return
		}
		// A node that leads no shard delays nothing.
		paused := s.listOtherNodes(s.FindLeader(1))[0]
		for _, shardID := range s.ListShardIDs() {
			if replicas := s.GetReplicas(shardID); replicas[paused].GetServing() {
				delete(replicas, paused)
				s.TransferLeadership(shardID, slices.Min(slices.Collect(maps.Keys(replicas))))
			}
		}
		s.Network.Pause(paused)
		s.Network.Pause(gatewayNames[0])
		if pausedRatio := load.runPhase("paused node and gateway", gatewayNames[1:]); min(healthyRatio, pausedRatio) < minHitRatio {
			t.Errorf("hit_ratio=%.3f, and %.3f during the pauses, expected at least %.2f", healthyRatio, pausedRatio, minHitRatio)
		}
	}, disableController, func(_ string, config *node.StorageConfig) {
		if *cachePacketCost > 0 {
			config.Network = simnet.NewProcessor(config.Network, simnet.Costs{Call: *cachePacketCost}, 1)
		}
	})
}

// The writes overlap, so without pauses the row would stay marked, and every read would go to its leader. With the short timeout, each
// write reaches its time limit during a pause, as it does with a longer one on a slow network.
func TestBusyLeaderKeepsAPopularRowCachedBetweenWrites(t *testing.T) {
	for _, timeout := range []time.Duration{wire.DefaultTimeout, 500 * time.Millisecond} {
		t.Run(timeout.String(), func(t *testing.T) { checkPopularRowStaysCached(t, timeout) })
	}
}

func checkPopularRowStaysCached(t *testing.T, timeout time.Duration) {
	options := sim.Options{GatewayCount: 4, NetworkLatency: time.Millisecond, OmitsSyncedCopies: true}
	runCacheScenario(t, options, func(t *testing.T, s cacheScenario) {
		load := &sharedLoad{cacheScenario: s, timeoutUs: uint32(timeout.Microseconds())}
		var calls sync.WaitGroup
		stopWrites := s.startLoop(10*time.Millisecond, func() {
			calls.Go(func() { load.execute("g0", &load.writeTimes, newPut(formatSharedKey(0), "", "")) })
		})
		stopReads := s.startLoop(2*time.Millisecond, func() {
			for _, name := range s.GatewayNames() {
				calls.Go(func() { load.readKeys(name, "user", make([]uint64, 10)) })
			}
		})
		time.Sleep(time.Second)
		stopWrites()
		stopReads()
		calls.Wait()
		hitCount, missCount := s.counter.CountCacheReads("hit"), s.counter.CountCacheReads("miss")
		if slowest := slices.Max(load.writeTimes); hitCount < missCount || slowest > 400*time.Millisecond {
			t.Errorf("hit_count=%d, miss_count=%d and a write of %s, expected mostly hits and at most 400ms", hitCount, missCount, slowest)
		}
		t.Logf("hit_count=%d, miss_count=%d and a write of %s", hitCount, missCount, slices.Max(load.writeTimes))
	}, disableController, func(_ string, config *node.StorageConfig) {
		config.Network = simnet.NewProcessor(config.Network, simnet.Costs{Call: 200 * time.Microsecond}, 1)
	})
}
