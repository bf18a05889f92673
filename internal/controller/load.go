package controller

import (
	"slices"
	"time"

	"github.com/kiwave/kvgate/internal/wire"
)

// loadPeriodCount is the number of periods in a load window. A shard's sustained load is its mean in the
// quietest period, so a burst that is shorter than about two thirds of the window does not count.
const loadPeriodCount = 6

// loadRates are per second. Calls load the leader, and writes every replica.
type loadRates struct{ calls, writes float64 }

// shardLoad is the load of one hash range of a shard.
type shardLoad struct {
	lastHash uint64
	// sum adds up sampleCount reports of the current period.
	sum         loadRates
	sampleCount int
	// periods has the means of the last periods, at most loadPeriodCount.
	periods []loadRates
}

// loadHistory is by shard ID. A split starts a shard's history again.
type loadHistory struct {
	shards          map[uint64]*shardLoad
	periodStartedAt time.Time
	// isPeriodEnd is true in the round that ends a period.
	isPeriodEnd bool
}

func (h *loadHistory) observeView(view *clusterView, now time.Time) {
	h.periodStartedAt = orNow(h.periodStartedAt, now)
	h.isPeriodEnd = now.Sub(h.periodStartedAt) >= view.state.GetConfig().GetShards().LoadWindow()/loadPeriodCount
	if h.isPeriodEnd {
		h.periodStartedAt = now
	}
	for _, shard := range view.shards {
		shardID, lastHash := shard.descriptor.ShardId, shard.descriptor.HashRange.GetLast()
		load := h.shards[shardID]
		if load == nil || load.lastHash != lastHash {
			load = &shardLoad{lastHash: lastHash}
			h.shards[shardID] = load
		}
		rates := shard.sumRates()
		load.sum = loadRates{load.sum.calls + rates.calls, load.sum.writes + rates.writes}
		load.sampleCount++
		if h.isPeriodEnd {
			load.finishPeriod()
		}
	}
}

func (l *shardLoad) finishPeriod() {
	if len(l.periods) == loadPeriodCount {
		l.periods = slices.Delete(l.periods, 0, 1)
	}
	l.periods = append(l.periods, loadRates{l.sum.calls / float64(l.sampleCount), l.sum.writes / float64(l.sampleCount)})
	l.sum, l.sampleCount = loadRates{}, 0
}

// getSustainedRates returns false until the shard has been observed for a whole window.
func (h *loadHistory) getSustainedRates(shardID uint64) (sustained loadRates, isKnown bool) {
	load := h.shards[shardID]
	if load == nil || len(load.periods) < loadPeriodCount {
		return loadRates{}, false
	}
	sustained = load.periods[0]
	for _, period := range load.periods {
		sustained = loadRates{min(sustained.calls, period.calls), min(sustained.writes, period.writes)}
	}
	return sustained, true
}

// getUsage returns nil unless the replica has measured the shard's current hash range.
func (s *shardView) getUsage(replica *replicaView) *wire.ShardUsage {
	if replica == nil || replica.report.GetShard().GetHashRange().GetLast() != s.descriptor.HashRange.GetLast() {
		return nil
	}
	return replica.report.GetUsage()
}

// sumRates includes every voter, because the leader may have changed during the measurement.
func (s *shardView) sumRates() (rates loadRates) {
	for _, voter := range s.voters {
		usage := s.getUsage(voter)
		rates.calls += float64(usage.GetCallsPerSecond())
		rates.writes += float64(usage.GetWritesPerSecond())
	}
	return rates
}

// getSizeBytes returns the least estimate of any voter, which includes the least uncompacted garbage.
func (s *shardView) getSizeBytes() (sizeBytes uint64, isKnown bool) {
	for _, voter := range s.voters {
		if usage := s.getUsage(voter); usage != nil && (!isKnown || usage.SizeBytes < sizeBytes) {
			sizeBytes, isKnown = usage.SizeBytes, true
		}
	}
	return sizeBytes, isKnown
}
