package placement

import (
	"slices"

	"github.com/kiwave/kvgate/internal/wire"
)

// findCounter returns the counter of key versions of replica after the entry of sample.
func findCounter(replica *ReplicaView, sample *wire.VersionSample) (lastVersion uint64, found bool) {
	for _, own := range replica.Report.GetVersionSamples() {
		if own.Index == sample.Index && own.Term == sample.Term {
			return own.LastVersion, true
		}
	}
	return 0, false
}

// judgeCounters returns the one to rebuild if the counters of leader and follower differ after an entry, so that a write has
// succeeded on only one of them. Clients have acted on the leader's results, but it may have begun to lead after the divergence.
// It therefore loses to two replicas that agree and have applied more writes. Without a third counter, that has to wait.
func judgeCounters(leader, follower *ReplicaView, replicas []*ReplicaView) (loser *ReplicaView, index uint64) {
	for _, sample := range slices.Backward(leader.Report.GetVersionSamples()) {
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
func findMinLastVersion(replica, leader *ReplicaView) (minLastVersion uint64) {
	leaderSamples := leader.Report.GetVersionSamples()
	if len(leaderSamples) == 0 {
		return 0
	}
	latest := leaderSamples[len(leaderSamples)-1]
	for _, sample := range replica.Report.GetVersionSamples() {
		if sample.Index <= latest.Index && sample.LastVersion > latest.LastVersion {
			minLastVersion = sample.LastVersion
		}
	}
	return minLastVersion
}

// hasCorrectVoter reports whether a voter without a verdict is live or can return.
func hasCorrectVoter(shard *ShardView, corrupt map[replicaKey]bool) bool {
	return slices.ContainsFunc(shard.Voters, func(voter *ReplicaView) bool {
		return !corrupt[replicaKey{shard.Descriptor.ShardId, voter.id}] && !voter.Node.HasDeparted()
	})
}

// judgeLearners gives a verdict to the learners of a corrupt leader, which may have sent them its snapshot.
func judgeLearners(shard *ShardView, corrupt map[replicaKey]bool) {
	shardID := shard.Descriptor.ShardId
	if shard.Leader != nil && corrupt[replicaKey{shardID, shard.Leader.id}] && hasCorrectVoter(shard, corrupt) {
		for _, learner := range shard.Learners {
			corrupt[replicaKey{shardID, learner.id}] = true
		}
	}
}

// judgeChildren extends a verdict to the shards that were split from shard after ChecksumIndex. A child has its parent's replica IDs.
func judgeChildren(view *ClusterView, shard *ShardView, replicaID, checksumIndex uint64, corrupt map[replicaKey]bool) {
	for _, split := range shard.Descriptor.Splits {
		index := slices.IndexFunc(view.Shards, func(child *ShardView) bool { return child.Descriptor.ShardId == split.Child.ShardId })
		if index >= 0 && split.Child.ConfigIndex > checksumIndex && split.Child.FindReplica(replicaID) != nil {
			corrupt[replicaKey{split.Child.ShardId, replicaID}] = true
			judgeChildren(view, view.Shards[index], replicaID, 0, corrupt)
		}
	}
}

// isolateCorruptReplicas precedes their rebuilding. It marks them, so that they serve no quorum reads, their rows are saved,
// and another controller knows the verdict. Then it raises the leader's counter to theirs: one that has led may have issued those versions.
// That makes the counters equal, and so must follow the marks.
func (p *planner) isolateCorruptReplicas(shard *shardPlan) {
	var minLastVersion uint64
	for _, replica := range slices.Concat(shard.Voters, shard.Learners) {
		if !p.isCorrupt(shard, replica) || replica.Report.GetShard() == nil {
			continue
		}
		if shard.Leader != nil {
			minLastVersion = max(minLastVersion, findMinLastVersion(replica, shard.Leader))
		}
		if !replica.Report.Corrupt {
			request := &wire.ShardAdminRequest{Action: &wire.ShardAdminRequest_MarkCorrupt{MarkCorrupt: replica.id}}
			p.addStep(shard, replica.Node, replica.Node, request, "mark a corrupt replica")
			shard.hasStep = true
		}
	}
	switch {
	case !shard.acceptsStep():
	case p.isCorrupt(shard, shard.Leader):
		// It serves no client, so any successor is better. Any other step could discard the only correct copy.
		if successor := p.chooseLeader(shard); successor != nil && p.acceptsTransfer(shard) {
			p.transferLeadership(shard, successor, "transfer leadership from a corrupt replica")
		}
		shard.hasStep = shard.hasStep || hasCorrectVoter(shard.ShardView, p.history.corrupt)
	case minLastVersion != 0:
		request := &wire.ShardAdminRequest{Action: &wire.ShardAdminRequest_MinLastVersion{MinLastVersion: minLastVersion}}
		p.addStep(shard, shard.Leader.Node, shard.Leader.Node, request, "skip the key versions of a corrupt replica")
		shard.hasStep = true
	}
}
