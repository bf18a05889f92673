package controller

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/kiwave/kvgate/internal/wire"
)

// shardRecovery is what one shard needs to continue without the lost nodes.
type shardRecovery struct {
	shard *shardView
	// recipients are the replicas that await a lost node, or the one survivor of a forced reconfiguration.
	recipients []*replicaView
	// otherVoters do not wait. The request makes them campaign at once, in the new generation.
	otherVoters []*replicaView
	// target is the node of the second voter of a forced reconfiguration, and otherwise nil.
	target *nodeView
}

// recoveryPlanner plans the shards of one view, in which the lost nodes are retired. It changes nothing.
type recoveryPlanner struct {
	view    *clusterView
	planned []shardRecovery
	// addedReplicaCounts has the new voters of planned, by node ID.
	addedReplicaCounts map[uint64]int
}

// planRecovery returns a plan for every shard that needs one, or an error if any has none. It plans no request of attempted again.
func planRecovery(view *clusterView, abandonedShardIDs []uint64, attempted []shardRecovery) ([]shardRecovery, error) {
	p := &recoveryPlanner{view: view, addedReplicaCounts: map[uint64]int{}}
	var orphanedShardIDs []uint64
	for _, shard := range view.shards {
		var err error
		shardID := shard.descriptor.ShardId
		earlier := slices.DeleteFunc(slices.Clone(attempted), func(recovery shardRecovery) bool { return recovery.shard.descriptor.ShardId != shardID })
		switch {
		case len(earlier) > 0 && earlier[0].target != nil:
		case len(earlier) > 0 || !p.needsForce(shard):
			err = p.planTrust(shard, earlier)
		case shard.findBestSurvivor() != nil:
			err = p.planForce(shard)
		case !p.isSplitOffByForce(shard) && !slices.Contains(abandonedShardIDs, shardID):
			orphanedShardIDs, err = append(orphanedShardIDs, shardID), checkLive(view.nodes)
		}
		if err != nil {
			return nil, fmt.Errorf("shard_id=%d: %w", shard.descriptor.ShardId, err)
		}
	}
	if len(orphanedShardIDs) > 0 {
		return nil, &NoSurvivorError{orphanedShardIDs}
	}
	isBlocked := func(shard *shardView) bool { return len(shard.listMissingVoters()) > 0 }
	makesProgress := slices.ContainsFunc(p.planned, func(recovery shardRecovery) bool { return !isBlocked(recovery.shard) })
	if len(attempted) == 0 && !makesProgress && slices.ContainsFunc(view.shards, isBlocked) {
		return nil, checkLive(view.nodes)
	}
	return p.planned, nil
}

// listMissingVoters returns the nodes for which a shard with a lost voter stays unavailable, whatever the plan.
func (s *shardView) listMissingVoters() []*nodeView {
	if s.isAvailable() || len(s.listVoterNodes((*nodeView).IsRetired)) == 0 {
		return nil
	}
	return s.listVoterNodes((*nodeView).isMissing)
}

// NoSurvivorError names the shards whose voters with data are all lost.
type NoSurvivorError struct{ ShardIDs []uint64 }

func (e *NoSurvivorError) Error() string {
	return fmt.Sprintf("no voter with data survives in shard_ids=%v", e.ShardIDs)
}

func (s *shardView) hasSurvivingQuorum() bool {
	return s.hasQuorum(func(voter *replicaView) bool { return !voter.node.IsRetired() })
}

// listWaitingReplicas omits the replicas whose descriptor is outdated and that are no voters, which could form a group under it.
func (p *recoveryPlanner) listWaitingReplicas(s *shardView) []*replicaView {
	learners := slices.DeleteFunc(slices.Clone(s.learners), func(learner *replicaView) bool {
		return learner.report.GetShard() != nil && learner.report.Shard.ConfigIndex != s.descriptor.ConfigIndex
	})
	return slices.DeleteFunc(slices.Concat(s.voters, learners), func(replica *replicaView) bool {
		return !slices.ContainsFunc(replica.report.GetAwaitedNodeIds(), func(nodeID uint64) bool { return p.view.state.FindNode(nodeID).IsRetired() })
	})
}

// needsForce is also true for a quorum that waits and may lack what another live node knows to be committed. Its
// log would otherwise continue with other entries at the indexes of that node's descriptor or log.
func (p *recoveryPlanner) needsForce(s *shardView) bool {
	if !s.hasSurvivingQuorum() {
		return true
	}
	isVoterDown := func(voter *replicaView) bool { return voter.node.isMissing() }
	if s.isAvailable() || len(p.listWaitingReplicas(s)) == 0 || slices.ContainsFunc(s.voters, isVoterDown) {
		// A voter that is not lost may have those entries, and the others still wait for it.
		return false
	}
	hasDescriptor := func(voter *replicaView) bool {
		return voter.report.GetShard() != nil && min(voter.report.Shard.ConfigIndex, voter.report.AppliedIndex) == s.descriptor.ConfigIndex
	}
	return !slices.ContainsFunc(s.voters, hasDescriptor) ||
		slices.ContainsFunc(s.learners, func(learner *replicaView) bool { return compareLogs(learner, s.findBestSurvivor()) > 0 })
}

func compareLogs(a, b *replicaView) int {
	return cmp.Or(cmp.Compare(a.report.GetLastLogTerm(), b.report.GetLastLogTerm()), cmp.Compare(a.report.GetLastLogIndex(), b.report.GetLastLogIndex()))
}

// findBestSurvivor returns the live voter with the most up-to-date log, or nil if none has data. The choice is
// deterministic, so a repeated run cannot start a second group.
func (s *shardView) findBestSurvivor() *replicaView {
	survivors := slices.DeleteFunc(slices.Clone(s.voters), func(voter *replicaView) bool { return voter.report.GetShard() == nil })
	if len(survivors) == 0 {
		return nil
	}
	return slices.MaxFunc(survivors, compareLogs)
}

func (p *recoveryPlanner) planTrust(shard *shardView, earlier []shardRecovery) error {
	recipients := p.listWaitingReplicas(shard)
	for _, recovery := range earlier {
		recipients = slices.DeleteFunc(recipients, func(replica *replicaView) bool {
			return slices.ContainsFunc(recovery.recipients, func(recipient *replicaView) bool { return recipient.id == replica.id })
		})
	}
	if len(recipients) == 0 {
		return nil
	}
	for _, learner := range shard.learners {
		// It may have committed entries that the survivors lack.
		if err := checkLive([]*nodeView{learner.node}); err != nil {
			return err
		}
	}
	if !p.view.shards[0].isAvailable() && countMatches(p.view.nodes, (*nodeView).isMissing) > 1 {
		// The state may be outdated, and those nodes a quorum of a descriptor that older disks lack.
		return checkLive(p.view.nodes)
	}
	otherVoters := slices.DeleteFunc(slices.Clone(shard.voters), func(voter *replicaView) bool {
		return voter.report == nil || voter.report.Recovering || slices.Contains(recipients, voter)
	})
	p.planned = append(p.planned, shardRecovery{shard: shard, recipients: recipients, otherVoters: otherVoters})
	return nil
}

func (p *recoveryPlanner) planForce(shard *shardView) error {
	survivor := shard.findBestSurvivor()
	// A node that does not report may hold a newer descriptor, under which the shard has a quorum.
	if err := checkLive(p.view.nodes); err != nil {
		return err
	}
	target := p.chooseTarget(survivor.node)
	if target == nil {
		return newRequestError(wire.CodeConditionFailed,
			"no healthy node can hold a second voter; start a node with an empty disk at the address of a lost node")
	}
	p.addedReplicaCounts[target.Id]++
	p.planned = append(p.planned, shardRecovery{shard: shard, recipients: []*replicaView{survivor}, target: target})
	return nil
}

// isSplitOffByForce reports whether a voter of child gets its data from the forced reconfiguration of an ancestor.
func (p *recoveryPlanner) isSplitOffByForce(child *shardView) bool {
	return slices.ContainsFunc(p.planned, func(ancestor shardRecovery) bool {
		survivor := ancestor.recipients[0]
		return ancestor.target != nil && survivor.report.Shard.HashRange.Contains(child.descriptor.HashRange.First) &&
			child.descriptor.FindReplicaOnNode(survivor.node.Id).IsVoter()
	})
}

// isMissing reports whether the node is down and not lost.
func (n *nodeView) isMissing() bool { return !n.isLive() && !n.IsRetired() }

// checkLive returns an error if one of nodes is missing.
func checkLive(nodes []*nodeView) error {
	for _, node := range nodes {
		if node.isReplaced() {
			return newRequestError(wire.CodeConditionFailed, "node %q is down too, with node_id=%016x, and runs on another data directory; restart it on that of this ID, or name it as lost",
				node.Name, node.Id)
		}
		if node.isMissing() {
			return newRequestError(wire.CodeConditionFailed, "node %q is down too; start it, or name it as lost", node.Name)
		}
	}
	return nil
}

func (n *nodeView) acceptsForcedVoter() bool {
	return n.isLive() && !n.needsUpgrade && !n.report.DiskFull && !n.report.DiskStalled
}

// chooseTarget returns the node for a new voter, or nil. It prefers another zone, then a node that
// is not draining, then the fewest replicas.
func (p *recoveryPlanner) chooseTarget(survivor *nodeView) *nodeView {
	candidates := slices.DeleteFunc(slices.Clone(p.view.nodes), func(node *nodeView) bool { return node == survivor || !node.acceptsForcedVoter() })
	if len(candidates) == 0 {
		return nil
	}
	getCost := func(node *nodeView) []int {
		return []int{toInt(node.Zone == survivor.Zone), toInt(node.isDraining()), len(node.report.Replicas) + p.addedReplicaCounts[node.Id]}
	}
	return slices.MinFunc(candidates, func(a, b *nodeView) int { return slices.Compare(getCost(a), getCost(b)) })
}
