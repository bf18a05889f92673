package sim_test

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/kiwave/kvgate/internal/cachelog"
	"github.com/kiwave/kvgate/internal/testing/sim"
	"github.com/kiwave/kvgate/internal/wire"
)

// groupedOptions has enough nodes for the invalidation log to push to groups.
var groupedOptions = sim.Options{StorageCount: 15, ShardCount: 15, OmitsSyncedCopies: true}

// countPushes returns the pushes with batches that each node sends during writeCount writes, and the longest write.
func (s cacheScenario) countPushes(partition string, writeCount int) (pushCounts map[string]int, slowest time.Duration) {
	pushCounts = map[string]int{}
	s.setFilter(func(sent frame) frameAction {
		if request := (&wire.CacheLogRequest{}); sent.decodeRequest(wire.Method_METHOD_CACHE_LOG, request) && len(request.Push.GetBatches()) > 0 {
			pushCounts[sent.from]++
		}
		return deliverFrame
	})
	defer s.setFilter(nil)
	for range writeCount {
		slowest = max(slowest, s.write(newPut(partition, "", "")))
		time.Sleep(10 * time.Millisecond)
	}
	return pushCounts, slowest
}

func TestNodesShareThePushesOfTheLog(t *testing.T) {
	runCacheScenario(t, groupedOptions, func(t *testing.T, s cacheScenario) {
		const writeCount, maxGroupCount, maxWriteTime = 20, 4, 25 * time.Millisecond
		partition, leader := s.findCachedPartition(), s.FindLeader(1)
		requireGroups := func() {
			t.Helper()
			if counts, _ := s.countPushes(partition, writeCount); counts[leader] > writeCount*maxGroupCount || len(counts) < 10 {
				t.Fatalf("push_counts=%v, expected at most %d for each write from leader=%s, and some from most nodes", counts, maxGroupCount, leader)
			}
		}
		requireGroups()
		others := s.listOtherNodes(slices.AppendSeq(slices.Collect(maps.Keys(s.GetReplicas(1))), maps.Keys(s.GetReplicas(2)))...)
		for _, fault := range []struct {
			name         string
			inject, heal func()
		}{
			{"paused node", func() { s.Network.Pause(others[0]) }, func() { s.Network.Resume(others[0]) }},
			{"crashed node", func() { s.Crash(others[1]) }, func() { s.Restart(others[1]) }},
			{"cut link to the leader", func() { s.Partition([]string{leader}, others[2:3]) }, s.Network.Heal},
		} {
			fault.inject()
			if _, slowest := s.countPushes(partition, writeCount); slowest > maxWriteTime {
				t.Errorf("%s: a write took %s of virtual time, expected at most %s", fault.name, slowest, maxWriteTime)
			}
			fault.heal()
			// Until then, the node's pushes may pass through a relay, which the next fault could hit.
			time.Sleep(6 * time.Second)
			requireGroups()
		}
	}, disableController)
}

// The nodes that pass the pushes on must not answer for a pair that none of them reaches.
func TestWriteWaitsForPairBehindItsGroups(t *testing.T) {
	runCacheScenario(t, groupedOptions, func(t *testing.T, s cacheScenario) {
		pair := slices.DeleteFunc(slices.Collect(maps.Keys(s.GetReplicas(2))), func(name string) bool { return name == s.FindLeader(1) })[:2]
		s.write(newPut(cachedPrefix, "", "old"))
		s.setFilter(func(sent frame) frameAction {
			request := &wire.CacheLogRequest{}
			if sent.decodeRequest(wire.Method_METHOD_CACHE_LOG, request) && request.Push != nil && slices.Contains(pair, sent.to) {
				return dropFrame
			}
			return deliverFrame
		})
		if result := s.executeOn("g1", newPut(cachedPrefix, "", "new")); result.Code != wire.CodeUnavailable {
			t.Errorf("result=%v, expected a refusal while pair=%v gets no push", result, pair)
		}
		s.setFilter(nil)
		time.Sleep(time.Second)
		s.write(newPut(cachedPrefix, "", "new"))
	}, disableController)
}

// Without writes, only the idle pushes show the leader that the groups answer.
func TestCacheKeepsHittingWithoutWrites(t *testing.T) {
	runCacheScenario(t, groupedOptions, func(t *testing.T, s cacheScenario) {
		partition := s.findCachedPartition()
		get := newGet(partition, "")
		s.write(newPut(partition, "", "value"))
		s.fill(get)
		for startedAt := time.Now(); time.Since(startedAt) < 4*cachelog.SilenceTimeout; time.Sleep(10 * time.Millisecond) {
			if _, isHit := s.read(get); !isHit {
				t.Fatalf("the read %s after the last write is no hit", time.Since(startedAt))
			}
		}
	}, disableController)
}
