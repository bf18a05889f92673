package placement

import (
	"slices"
	"time"

	"github.com/kiwave/kvgate/internal/wire"
)

// loadPeriodCount is the number of periods in a load window. A shard's sustained load is its mean in the
// quietest period, so a burst that is shorter than about two thirds of the window does not count.
const loadPeriodCount = 6

// LoadRates are per second. Calls load the leader, and writes every replica.
type LoadRates struct{ Calls, Writes float64 }

// shardLoad is the load of one hash range of a shard.
type shardLoad struct {
	lastHash uint64
	// sum adds up sampleCount reports of the current period.
	sum         LoadRates
	sampleCount int
	// periods has the means of the last periods, at most loadPeriodCount.
	periods []LoadRates
}

// loadHistory is by shard ID. A split starts a shard's history again.
type loadHistory struct {
	shards          map[uint64]*shardLoad
	periodStartedAt time.Time
	// isPeriodEnd is true in the round that ends a period.
	isPeriodEnd bool
}

func (h *loadHistory) observeView(view *ClusterView, now time.Time) {
	h.periodStartedAt = orNow(h.periodStartedAt, now)
	h.isPeriodEnd = now.Sub(h.periodStartedAt) >= view.State.GetConfig().GetShards().LoadWindow()/loadPeriodCount
	if h.isPeriodEnd {
		h.periodStartedAt = now
	}
	for _, shard := range view.Shards {
		shardID, lastHash := shard.Descriptor.ShardId, shard.Descriptor.HashRange.GetLast()
		load := h.shards[shardID]
		if load == nil || load.lastHash != lastHash {
			load = &shardLoad{lastHash: lastHash}
			h.shards[shardID] = load
		}
		rates := shard.SumRates()
		load.sum = LoadRates{load.sum.Calls + rates.Calls, load.sum.Writes + rates.Writes}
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
	l.periods = append(l.periods, LoadRates{l.sum.Calls / float64(l.sampleCount), l.sum.Writes / float64(l.sampleCount)})
	l.sum, l.sampleCount = LoadRates{}, 0
}

// getSustainedRates returns false until the shard has been observed for a whole window.
func (h *loadHistory) getSustainedRates(shardID uint64) (sustained LoadRates, isKnown bool) {
	load := h.shards[shardID]
	if load == nil || len(load.periods) < loadPeriodCount {
		return LoadRates{}, false
	}
	sustained = load.periods[0]
	for _, period := range load.periods {
		sustained = LoadRates{min(sustained.Calls, period.Calls), min(sustained.Writes, period.Writes)}
	}
	return sustained, true
}

// getUsage returns nil unless the replica has measured the shard's current hash range.
func (s *ShardView) getUsage(replica *ReplicaView) *wire.ShardUsage {
	if replica == nil || replica.Report.GetShard().GetHashRange().GetLast() != s.Descriptor.HashRange.GetLast() {
		return nil
	}
	return replica.Report.GetUsage()
}

// SumRates includes every voter, because the leader may have changed during the measurement.
func (s *ShardView) SumRates() (rates LoadRates) {
	for _, voter := range s.Voters {
		usage := s.getUsage(voter)
		rates.Calls += float64(usage.GetCallsPerSecond())
		rates.Writes += float64(usage.GetWritesPerSecond())
	}
	return rates
}

// GetSizeBytes returns the least estimate of any voter, which includes its unflushed rows and the least uncompacted garbage.
func (s *ShardView) GetSizeBytes() (sizeBytes uint64, isKnown bool) {
	for _, voter := range s.Voters {
		if usage := s.getUsage(voter); usage != nil && (!isKnown || usage.SizeBytes+usage.UnflushedBytes < sizeBytes) {
			sizeBytes, isKnown = usage.SizeBytes+usage.UnflushedBytes, true
		}
	}
	return sizeBytes, isKnown
}
