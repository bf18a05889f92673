package placement

import (
	"cmp"
	"maps"
	"time"

	"github.com/kiwave/kvgate/internal/health"
)

type replicaKey struct{ shardID, replicaID uint64 }

type nodeHistory struct {
	// incarnation is that of the last report.
	incarnation uint64
	// Each time is zero while its condition does not hold.
	healthySince, downSince, fullSince time.Time
	// runs also covers a node without replicas, which has no peers. Its times count from history.epoch.
	runs health.CrashLoop
	// crashLoopTime is the time since the first exit of the node's crash loop, or 0.
	crashLoopTime time.Duration
}

type leadershipTransfer struct {
	targetNodeID uint64
	requestedAt  time.Time
}

// History is what the planner needs from earlier rounds. Losing it only restarts the timers.
type History struct {
	policy Policy
	// epoch precedes the first round.
	epoch time.Time
	nodes map[uint64]nodeHistory
	// learners has those that are reachable but not ready.
	learners map[replicaKey]learnerProgress
	// laggingVoters has the voters that lag behind both others.
	laggingVoters map[replicaKey]voterProgress
	// corrupt keeps a verdict until the replica is removed, because a restart erases the checksums.
	corrupt map[replicaKey]bool
	// mismatchIndexes has, by shard ID, the checksum_index of the last reported mismatch.
	mismatchIndexes map[uint64]uint64
	// transfers has, by shard ID, the leadership transfers of the last StableDelay.
	transfers map[uint64]leadershipTransfer
	// zoneOutageAt and clusterOutageAt are the last times at which an outage was observed.
	zoneOutageAt    map[string]time.Time
	clusterOutageAt time.Time
	checksums       checksumSchedule
	load            loadHistory
	returnDelays    returnDelays
	// splitAt is the time of the last round that planned a split.
	splitAt time.Time
}

// NewHistory returns the History of a controller that has seen no round. policy must have its defaults.
func NewHistory(policy Policy) *History {
	return &History{
		policy:          policy,
		nodes:           map[uint64]nodeHistory{},
		mismatchIndexes: map[uint64]uint64{},
		transfers:       map[uint64]leadershipTransfer{},
		zoneOutageAt:    map[string]time.Time{},
		load:            loadHistory{shards: map[uint64]*shardLoad{}},
		returnDelays:    returnDelays{},
	}
}

// ObserveView records one round's view and returns the checksum mismatches that are new in it.
func (h *History) ObserveView(view *ClusterView, now time.Time) []ChecksumMismatch {
	h.observeNodes(view, now)
	h.observeOutages(view, now)
	h.observeLearners(view, now)
	h.observeLaggingVoters(view, now)
	h.returnDelays.deleteExpired(now, h.policy)
	h.load.observeView(view, now)
	maps.DeleteFunc(h.transfers, func(_ uint64, transfer leadershipTransfer) bool {
		return now.Sub(transfer.requestedAt) >= h.policy.StableDelay
	})
	h.checksums.advanceTo(now, h.policy.ChecksumInterval, len(view.Shards))
	return h.observeChecksums(view)
}

func (h *History) observeNodes(view *ClusterView, now time.Time) {
	h.epoch = orNow(h.epoch, now.Add(-time.Second))
	elapsed := now.Sub(h.epoch)
	for _, node := range view.Nodes {
		previous := h.nodes[node.Id]
		current := nodeHistory{
			incarnation: cmp.Or(node.Report.GetIncarnation(), previous.incarnation), runs: previous.runs, crashLoopTime: node.crashLoopTime,
		}
		if startedAt := current.runs.Update(elapsed, node.IsLive(), current.incarnation != previous.incarnation); startedAt != 0 {
			current.crashLoopTime = max(current.crashLoopTime, elapsed-startedAt)
		}
		if node.Report.GetDiskFull() {
			current.fullSince = orNow(previous.fullSince, now)
		}
		switch {
		case !node.IsLive():
			current.downSince = orNow(previous.downSince, now)
		case node.isHealthy() && current.incarnation == previous.incarnation:
			current.healthySince = orNow(previous.healthySince, now)
		case node.isHealthy():
			current.healthySince = now
		}
		h.nodes[node.Id] = current
	}
}

// RecordSteps notes the steps that the executor is about to send.
func (h *History) RecordSteps(steps []Step, now time.Time) {
	for _, planned := range steps {
		switch {
		case planned.Request.GetTransferLeadershipTo() != 0:
			h.transfers[planned.Request.ShardId] = leadershipTransfer{targetNodeID: planned.Subject.Id, requestedAt: now}
		case planned.Request.GetSplitShard() != nil:
			h.splitAt = now
		case planned.returnDelay != nil:
			h.returnDelays.addDelay(planned.Request.ShardId, planned.Subject.Id, *planned.returnDelay, now, h.policy)
		}
	}
}

// hasLasted reports whether a condition that has held since the given time has held for duration.
func hasLasted(since time.Time, duration time.Duration, now time.Time) bool {
	return !since.IsZero() && now.Sub(since) >= duration
}

func orNow(since, now time.Time) time.Time {
	if since.IsZero() {
		return now
	}
	return since
}
