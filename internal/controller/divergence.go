package controller

import (
	"slices"

	"github.com/kiwave/kvgate/internal/wire"
)

// findDivergentIndex returns the index of an entry after which the counters of key versions of two replicas differ, or 0.
// A write has then succeeded on only one of them.
func findDivergentIndex(left, right *wire.ReplicaReport) uint64 {
	for _, sample := range left.GetVersionSamples() {
		if slices.ContainsFunc(right.GetVersionSamples(), func(other *wire.VersionSample) bool {
			return other.Index == sample.Index && other.Term == sample.Term && other.LastVersion != sample.LastVersion
		}) {
			return sample.Index
		}
	}
	return 0
}

// findMinLastVersion returns the highest counter that replica has sampled, if that is above the leader's at a later index, or else 0.
func findMinLastVersion(replica, leader *replicaView) (minLastVersion uint64) {
	leaderSamples := leader.report.GetVersionSamples()
	if len(leaderSamples) == 0 {
		return 0
	}
	latest := leaderSamples[len(leaderSamples)-1]
	for _, sample := range replica.report.GetVersionSamples() {
		if sample.Index <= latest.Index && sample.LastVersion > latest.LastVersion {
			minLastVersion = sample.LastVersion
		}
	}
	return minLastVersion
}

// isolateCorruptReplicas precedes their rebuilding. It marks them, so that they serve no quorum reads and another
// controller knows the verdict. Then it raises the leader's counter to theirs: one that has led may have issued those versions.
// That makes the counters equal, and so must follow the marks.
func (p *planner) isolateCorruptReplicas(shard *shardPlan) {
	var minLastVersion uint64
	for _, replica := range slices.Concat(shard.voters, shard.learners) {
		// A node of an earlier release reports no samples, and knows no mark.
		if !p.isCorrupt(shard, replica) || len(replica.report.GetVersionSamples()) == 0 {
			continue
		}
		if shard.leader != nil {
			minLastVersion = max(minLastVersion, findMinLastVersion(replica, shard.leader))
		}
		if !replica.report.Corrupt {
			request := &wire.ShardAdminRequest{Action: &wire.ShardAdminRequest_MarkCorrupt{MarkCorrupt: replica.id}}
			p.addStep(shard, replica.node, replica.node, request, "mark a corrupt replica")
			shard.hasStep = true
		}
	}
	switch {
	case !shard.acceptsStep():
	case p.isCorrupt(shard, shard.leader):
		// A replacement must not get its snapshot from this replica.
		p.vacateLeadership(shard)
	case minLastVersion != 0:
		request := &wire.ShardAdminRequest{Action: &wire.ShardAdminRequest_MinLastVersion{MinLastVersion: minLastVersion}}
		p.addStep(shard, shard.leader.node, shard.leader.node, request, "skip the key versions of a corrupt replica")
		shard.hasStep = true
	}
}
