package controller

import (
	"slices"

	"github.com/kiwave/kvgate/internal/wire"
)

// findCounter returns the counter of key versions of replica after the entry of sample.
func findCounter(replica *replicaView, sample *wire.VersionSample) (lastVersion uint64, found bool) {
	for _, own := range replica.report.GetVersionSamples() {
		if own.Index == sample.Index && own.Term == sample.Term {
			return own.LastVersion, true
		}
	}
	return 0, false
}

// judgeCounters returns the one to rebuild if the counters of leader and follower differ after an entry, so that a write has
// succeeded on only one of them. Clients have acted on the leader's results, but it may have begun to lead after the divergence.
// It therefore loses to two replicas that agree and have applied more writes. Without a third counter, that has to wait.
func judgeCounters(leader, follower *replicaView, replicas []*replicaView) (loser *replicaView, index uint64) {
	for _, sample := range slices.Backward(leader.report.GetVersionSamples()) {
		counter, found := findCounter(follower, sample)
		if !found || counter == sample.LastVersion {
			continue
		}
		if counter < sample.LastVersion {
			return follower, sample.Index
		}
		for _, third := range replicas {
			if thirdCounter, found := findCounter(third, sample); !found || third == leader || third == follower {
				continue
			} else if thirdCounter == counter {
				return leader, sample.Index
			}
			loser, index = follower, sample.Index
		}
		if loser != nil {
			break
		}
	}
	return loser, index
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

// hasCorrectVoter reports whether a voter without a verdict is live or can return.
func hasCorrectVoter(shard *shardView, corrupt map[replicaKey]bool) bool {
	return slices.ContainsFunc(shard.voters, func(voter *replicaView) bool {
		return !corrupt[replicaKey{shard.descriptor.ShardId, voter.id}] && !voter.node.hasDeparted()
	})
}

// judgeLearners gives a verdict to the learners of a corrupt leader, which may have sent them its snapshot.
func judgeLearners(shard *shardView, corrupt map[replicaKey]bool) {
	shardID := shard.descriptor.ShardId
	if shard.leader != nil && corrupt[replicaKey{shardID, shard.leader.id}] && hasCorrectVoter(shard, corrupt) {
		for _, learner := range shard.learners {
			corrupt[replicaKey{shardID, learner.id}] = true
		}
	}
}

// judgeChildren extends a verdict to the shards that were split from shard after checksumIndex. A child has its parent's replica IDs.
func judgeChildren(view *clusterView, shard *shardView, replicaID, checksumIndex uint64, corrupt map[replicaKey]bool) {
	for _, split := range shard.descriptor.Splits {
		index := slices.IndexFunc(view.shards, func(child *shardView) bool { return child.descriptor.ShardId == split.Child.ShardId })
		if index >= 0 && split.Child.ConfigIndex > checksumIndex && split.Child.FindReplica(replicaID) != nil {
			corrupt[replicaKey{split.Child.ShardId, replicaID}] = true
			judgeChildren(view, view.shards[index], replicaID, 0, corrupt)
		}
	}
}

// isolateCorruptReplicas precedes their rebuilding. It marks them, so that they serve no quorum reads, their rows are saved,
// and another controller knows the verdict. Then it raises the leader's counter to theirs: one that has led may have issued those versions.
// That makes the counters equal, and so must follow the marks.
func (p *planner) isolateCorruptReplicas(shard *shardPlan) {
	var minLastVersion uint64
	for _, replica := range slices.Concat(shard.voters, shard.learners) {
		if !p.isCorrupt(shard, replica) || replica.report.GetShard() == nil {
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
		// It serves no client, so any successor is better. Any other step could discard the only correct copy.
		if successor := p.chooseLeader(shard); successor != nil && p.acceptsTransfer(shard) {
			p.transferLeadership(shard, successor, "transfer leadership from a corrupt replica")
		}
		shard.hasStep = shard.hasStep || hasCorrectVoter(shard.shardView, p.history.corrupt)
	case minLastVersion != 0:
		request := &wire.ShardAdminRequest{Action: &wire.ShardAdminRequest_MinLastVersion{MinLastVersion: minLastVersion}}
		p.addStep(shard, shard.leader.node, shard.leader.node, request, "skip the key versions of a corrupt replica")
		shard.hasStep = true
	}
}
