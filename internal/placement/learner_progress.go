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
