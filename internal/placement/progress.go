package placement

import (
	"math"
	"time"

	"github.com/kiwave/kvgate/internal/wire"
)

// learnerProgress has the best that a learner has reached. Attempts that only repeat it are no progress.
type learnerProgress struct {
	observedAt time.Time
	// stalledDuration is the time since the last progress, without the waits for a transfer slot.
	stalledDuration time.Duration
	// maxSentBytes belongs to the leader of term.
	term, maxSentBytes uint64
	// minLag is the least number of committed entries that the learner had yet to apply.
	minLag uint64
}

func (h *History) observeLearners(view *ClusterView, now time.Time) {
	learners := map[replicaKey]learnerProgress{}
	for _, shard := range view.Shards {
		for _, learner := range shard.Learners {
			if shard.Leader == nil || !learner.Node.IsLive() || shard.isReady(learner) {
				continue
			}
			key := replicaKey{shard.Descriptor.ShardId, learner.id}
			progress, found := h.learners[key]
			if !found {
				progress = learnerProgress{observedAt: now, minLag: math.MaxUint64}
			}
			progress.observeReports(shard.Leader.Report, learner, now)
			learners[key] = progress
		}
	}
	h.learners = learners
}

func (p *learnerProgress) observeReports(leader *wire.ReplicaReport, learner *ReplicaView, now time.Time) {
	if p.term != leader.Term {
		p.term, p.maxSentBytes = leader.Term, 0
	}
	snapshot := findSnapshotProgress(leader, learner.id)
	lag := leader.CommitIndex - min(leader.CommitIndex, learner.Report.GetAppliedIndex())
	switch {
	case snapshot.GetMaxSentBytes() > p.maxSentBytes || lag < p.minLag:
		p.stalledDuration = 0
	case !snapshot.GetQueued():
		p.stalledDuration += now.Sub(p.observedAt)
	}
	p.observedAt, p.maxSentBytes, p.minLag = now, max(p.maxSentBytes, snapshot.GetMaxSentBytes()), min(p.minLag, lag)
}

// findSnapshotProgress returns nil unless the replica waits for a snapshot from leader.
func findSnapshotProgress(leader *wire.ReplicaReport, replicaID uint64) *wire.SnapshotProgress {
	for _, reported := range leader.Snapshots {
		if reported.ReplicaId == replicaID {
			return reported
		}
	}
	return nil
}

// voterProgress is the position of a lagging voter, which has not changed since reachedAt.
type voterProgress struct {
	position  [3]uint64
	reachedAt time.Time
}

// observeLaggingVoters tracks each healthy voter that is the only one to lag. A path that drops large packets shows in no other way,
// because heartbeats are small. If every path drops them, no entry commits and no voter lags.
func (h *History) observeLaggingVoters(view *ClusterView, now time.Time) {
	laggingVoters := map[replicaKey]voterProgress{}
	for _, shard := range view.Shards {
		if shard.Leader == nil || len(shard.Leader.Report.LaggingReplicaIds) == 0 {
			continue
		}
		for _, voter := range shard.Voters {
			snapshot := findSnapshotProgress(shard.Leader.Report, voter.id)
			if shard.isInSync(voter) || !voter.Node.isHealthy() || snapshot.GetQueued() ||
				CountMatches(shard.Voters, shard.isInSync) < len(shard.Voters)-1 {
				continue
			}
			key := replicaKey{shard.Descriptor.ShardId, voter.id}
			position := [3]uint64{voter.Report.GetLastLogIndex(), voter.Report.GetAppliedIndex(), snapshot.GetMaxSentBytes()}
			progress, found := h.laggingVoters[key]
			if !found || progress.position != position {
				progress = voterProgress{position, now}
			}
			laggingVoters[key] = progress
		}
	}
	h.laggingVoters = laggingVoters
}
