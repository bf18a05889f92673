package placement

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/kiwave/kvgate/internal/wire"
)

// ShardRecovery is what one shard needs to continue without the lost nodes.
type ShardRecovery struct {
	Shard *ShardView
	// Recipients are the replicas that await a lost node, or the one survivor of a forced reconfiguration.
	Recipients []*ReplicaView
	// OtherVoters do not wait. The request makes them campaign at once, in the new generation.
	OtherVoters []*ReplicaView
	// Target is the node of the second voter of a forced reconfiguration, and otherwise nil.
	Target *NodeView
}

// recoveryPlanner plans the shards of one view, in which the lost nodes are retired. It changes nothing.
type recoveryPlanner struct {
	view    *ClusterView
	planned []ShardRecovery
	// addedReplicaCounts has the new voters of planned, by node ID.
	addedReplicaCounts map[uint64]int
}

// PlanRecovery returns a plan for every shard that needs one, or an error if any has none. It plans no request of attempted again.
func PlanRecovery(view *ClusterView, abandonedShardIDs []uint64, attempted []ShardRecovery) ([]ShardRecovery, error) {
	p := &recoveryPlanner{view: view, addedReplicaCounts: map[uint64]int{}}
	var orphanedShardIDs []uint64
	for _, shard := range view.Shards {
		var err error
		shardID := shard.Descriptor.ShardId
		earlier := slices.DeleteFunc(slices.Clone(attempted), func(recovery ShardRecovery) bool { return recovery.Shard.Descriptor.ShardId != shardID })
		switch {
		case len(earlier) > 0 && earlier[0].Target != nil:
		case len(earlier) > 0 || !p.needsForce(shard):
			err = p.planTrust(shard, earlier)
		case shard.FindBestSurvivor() != nil:
			err = p.planForce(shard)
		case !p.isSplitOffByForce(shard) && !slices.Contains(abandonedShardIDs, shardID):
			orphanedShardIDs, err = append(orphanedShardIDs, shardID), checkLive(view.Nodes)
		}
		if err != nil {
			return nil, fmt.Errorf("shard_id=%d: %w", shard.Descriptor.ShardId, err)
		}
	}
	if len(orphanedShardIDs) > 0 {
		return nil, &NoSurvivorError{orphanedShardIDs}
	}
	isBlocked := func(shard *ShardView) bool { return len(shard.ListMissingVoters()) > 0 }
	makesProgress := slices.ContainsFunc(p.planned, func(recovery ShardRecovery) bool { return !isBlocked(recovery.Shard) })
	if len(attempted) == 0 && !makesProgress && slices.ContainsFunc(view.Shards, isBlocked) {
		return nil, checkLive(view.Nodes)
	}
	return p.planned, nil
}

// ListMissingVoters returns the nodes for which a shard with a lost voter stays unavailable, whatever the plan.
func (s *ShardView) ListMissingVoters() []*NodeView {
	if s.IsAvailable() || len(s.listVoterNodes((*NodeView).IsRetired)) == 0 {
		return nil
	}
	return s.listVoterNodes((*NodeView).isMissing)
}

// NoSurvivorError names the shards whose voters with data are all lost.
type NoSurvivorError struct{ ShardIDs []uint64 }

func (e *NoSurvivorError) Error() string {
	return fmt.Sprintf("no voter with data survives in shard_ids=%v", e.ShardIDs)
}

// HasSurvivingQuorum reports whether the voters that are not retired are a quorum.
func (s *ShardView) HasSurvivingQuorum() bool {
	return s.HasQuorum(func(voter *ReplicaView) bool { return !voter.Node.IsRetired() })
}

// listWaitingReplicas omits the replicas whose descriptor is outdated and that are no voters, which could form a group under it.
func (p *recoveryPlanner) listWaitingReplicas(s *ShardView) []*ReplicaView {
	learners := slices.DeleteFunc(slices.Clone(s.Learners), func(learner *ReplicaView) bool {
		return learner.Report.GetShard() != nil && learner.Report.Shard.ConfigIndex != s.Descriptor.ConfigIndex
	})
	return slices.DeleteFunc(slices.Concat(s.Voters, learners), func(replica *ReplicaView) bool {
		return !slices.ContainsFunc(replica.Report.GetAwaitedNodeIds(), func(nodeID uint64) bool { return p.view.State.FindNode(nodeID).IsRetired() })
	})
}

// needsForce is also true for a quorum that waits and may lack what another live node knows to be committed. Its
// log would otherwise continue with other entries at the indexes of that node's descriptor or log.
func (p *recoveryPlanner) needsForce(s *ShardView) bool {
	if !s.HasSurvivingQuorum() {
		return true
	}
	isVoterDown := func(voter *ReplicaView) bool { return voter.Node.isMissing() }
	if s.IsAvailable() || len(p.listWaitingReplicas(s)) == 0 || slices.ContainsFunc(s.Voters, isVoterDown) {
		// A voter that is not lost may have those entries, and the others still wait for it.
		return false
	}
	hasDescriptor := func(voter *ReplicaView) bool {
		return voter.Report.GetShard() != nil && min(voter.Report.Shard.ConfigIndex, voter.Report.AppliedIndex) == s.Descriptor.ConfigIndex
	}
	return !slices.ContainsFunc(s.Voters, hasDescriptor) ||
		slices.ContainsFunc(s.Learners, func(learner *ReplicaView) bool { return compareLogs(learner, s.FindBestSurvivor()) > 0 })
}

func compareLogs(a, b *ReplicaView) int {
	return cmp.Or(cmp.Compare(a.Report.GetLastLogTerm(), b.Report.GetLastLogTerm()), cmp.Compare(a.Report.GetLastLogIndex(), b.Report.GetLastLogIndex()))
}

// FindBestSurvivor returns the live voter with the most up-to-date log, or nil if none has data. The choice is
// deterministic, so a repeated run cannot start a second group.
func (s *ShardView) FindBestSurvivor() *ReplicaView {
	survivors := slices.DeleteFunc(slices.Clone(s.Voters), func(voter *ReplicaView) bool { return voter.Report.GetShard() == nil })
	if len(survivors) == 0 {
		return nil
	}
	return slices.MaxFunc(survivors, compareLogs)
}

func (p *recoveryPlanner) planTrust(shard *ShardView, earlier []ShardRecovery) error {
	recipients := p.listWaitingReplicas(shard)
	for _, recovery := range earlier {
		recipients = slices.DeleteFunc(recipients, func(replica *ReplicaView) bool {
			return slices.ContainsFunc(recovery.Recipients, func(recipient *ReplicaView) bool { return recipient.id == replica.id })
		})
	}
	if len(recipients) == 0 {
		return nil
	}
	for _, learner := range shard.Learners {
		// It may have committed entries that the survivors lack.
		if err := checkLive([]*NodeView{learner.Node}); err != nil {
			return err
		}
	}
	if !p.view.Shards[0].IsAvailable() && CountMatches(p.view.Nodes, (*NodeView).isMissing) > 1 {
		// The state may be outdated, and those nodes a quorum of a descriptor that older disks lack.
		return checkLive(p.view.Nodes)
	}
	otherVoters := slices.DeleteFunc(slices.Clone(shard.Voters), func(voter *ReplicaView) bool {
		return voter.Report == nil || voter.Report.Recovering || slices.Contains(recipients, voter)
	})
	p.planned = append(p.planned, ShardRecovery{Shard: shard, Recipients: recipients, OtherVoters: otherVoters})
	return nil
}

func (p *recoveryPlanner) planForce(shard *ShardView) error {
	survivor := shard.FindBestSurvivor()
	// A node that does not report may hold a newer descriptor, under which the shard has a quorum.
	if err := checkLive(p.view.Nodes); err != nil {
		return err
	}
	target := p.chooseTarget(survivor.Node)
	if target == nil {
		return wire.NewRequestError(wire.CodeConditionFailed,
			"no healthy node can hold a second voter; start a node with an empty disk at the address of a lost node")
	}
	p.addedReplicaCounts[target.Id]++
	p.planned = append(p.planned, ShardRecovery{Shard: shard, Recipients: []*ReplicaView{survivor}, Target: target})
	return nil
}

// isSplitOffByForce reports whether a voter of child gets its data from the forced reconfiguration of an ancestor.
func (p *recoveryPlanner) isSplitOffByForce(child *ShardView) bool {
	return slices.ContainsFunc(p.planned, func(ancestor ShardRecovery) bool {
		survivor := ancestor.Recipients[0]
		return ancestor.Target != nil && survivor.Report.Shard.HashRange.Contains(child.Descriptor.HashRange.First) &&
			child.Descriptor.FindReplicaOnNode(survivor.Node.Id).IsVoter()
	})
}

// isMissing reports whether the node is down and not lost.
func (n *NodeView) isMissing() bool { return !n.IsLive() && !n.IsRetired() }

// checkLive returns an error if one of nodes is missing.
func checkLive(nodes []*NodeView) error {
	for _, node := range nodes {
		if node.isReplaced() {
			return wire.NewRequestError(wire.CodeConditionFailed, "node %q is down too, with node_id=%016x, and runs on another data directory; restart it on that of this ID, or name it as lost",
				node.Name, node.Id)
		}
		if node.isMissing() {
			return wire.NewRequestError(wire.CodeConditionFailed, "node %q is down too; start it, or name it as lost", node.Name)
		}
	}
	return nil
}

// AcceptsForcedVoter reports whether a forced reconfiguration can put its second voter on the node.
func (n *NodeView) AcceptsForcedVoter() bool {
	return n.IsLive() && !n.needsUpgrade && !n.Report.DiskFull && !n.Report.DiskStalled
}

// chooseTarget returns the node for a new voter, or nil. It prefers another zone, then a node that
// is not draining, then the fewest replicas.
func (p *recoveryPlanner) chooseTarget(survivor *NodeView) *NodeView {
	candidates := slices.DeleteFunc(slices.Clone(p.view.Nodes), func(node *NodeView) bool { return node == survivor || !node.AcceptsForcedVoter() })
	if len(candidates) == 0 {
		return nil
	}
	getCost := func(node *NodeView) []int {
		return []int{toInt(node.Zone == survivor.Zone), toInt(node.isDraining()), len(node.Report.Replicas) + p.addedReplicaCounts[node.Id]}
	}
	return slices.MinFunc(candidates, func(a, b *NodeView) int { return slices.Compare(getCost(a), getCost(b)) })
}
