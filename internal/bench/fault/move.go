package fault

import (
	"context"
	"errors"

	"github.com/kiwave/kvgate/internal/adminclient"
	"github.com/kiwave/kvgate/internal/localcluster"
	"github.com/kiwave/kvgate/internal/wire"
)

// startMove drains the victim with snapshots held, so that the move cannot finish before
// releaseSnapshots. The victim then becomes the move's source, its target or the shard's leader.
func (i *injection) startMove(ctx context.Context) error {
	if err := i.updateRules(ctx, func(rules *Rules) { rules.HoldSnapshots = true }, i.ListNames(localcluster.RoleStorage)...); err != nil {
		return err
	}
	for _, name := range append([]string{i.victim}, excludeNames(i.ListNames(localcluster.RoleStorage), i.victim)...) {
		i.drainedNode = i.before.reports[name].Node
		if err := i.sendAdminRequest(ctx, &wire.ClusterAdminRequest{Action: &wire.ClusterAdminRequest_DrainNode{DrainNode: name}}); err != nil {
			return err
		}
		participants, err := i.waitForHeldMove(ctx)
		if err != nil {
			return err
		}
		if len(participants) > 0 {
			i.victim, i.moveTarget = chooseElement(i.random, participants), participants[1]
			return nil
		}
		if err := i.undrainNode(ctx); err != nil {
			return err
		}
	}
	return errors.New("no drain needed a snapshot")
}

// waitForHeldMove returns no names if drainedNode empties without a snapshot, which happens when the
// controller was already moving all its replicas.
func (i *injection) waitForHeldMove(ctx context.Context) (names []string, err error) {
	err = i.waitUntil(ctx, confirmationTimeout, func() error {
		reports, err := i.fetchReports(ctx)
		if err != nil {
			return err
		}
		names = findMoveParticipants(reports, i.drainedNode.Name)
		if len(reports[i.drainedNode.Name].Replicas) == 0 {
			return nil
		}
		return errors.Join(i.checkEffect(ctx, localcluster.RoleStorage, heldSnapshotChunks),
			expectTrue(len(names) > 0, "no shard on %s has a learner that awaits its snapshot", i.drainedNode.Name))
	})
	return names, err
}

// findMoveParticipants returns the source, target and leader of a shard that is leaving sourceName
// and whose learner has no data yet, or nil.
func findMoveParticipants(reports map[string]*wire.NodeReport, sourceName string) []string {
	for _, source := range reports[sourceName].Replicas {
		var target, leader string
		for name, report := range reports {
			if source.Shard.FindReplicaOnNode(report.Node.Id) != nil && !hasShardData(report, source.ShardId) {
				target = name
			}
			if report.Node.Id == source.LeaderNodeId {
				leader = name
			}
		}
		if target != "" && leader != "" {
			return []string{sourceName, target, leader}
		}
	}
	return nil
}

func hasShardData(report *wire.NodeReport, shardID uint64) bool {
	for _, replica := range report.Replicas {
		if replica.ShardId == shardID && replica.Shard != nil {
			return true
		}
	}
	return false
}

func (i *injection) releaseSnapshots(ctx context.Context) error {
	return i.updateRules(ctx, func(rules *Rules) { rules.HoldSnapshots = false }, i.ListNames(localcluster.RoleStorage)...)
}

// finishMove requires the drain to complete despite the fault, and then undrains the node and
// requires its zone to be used again.
func (i *injection) finishMove(ctx context.Context) error {
	_, err := i.WaitReplicated(ctx, i.options.ReplicationTimeout, func(snapshot *Snapshot) error {
		replicaCount := snapshot.findStatus(i.drainedNode.Id).GetReplicaCount()
		return expectTrue(replicaCount == 0, "the drained node %s has replica_count=%d", i.drainedNode.Name, replicaCount)
	})
	if err != nil {
		return err
	}
	if err := i.undrainNode(ctx); err != nil {
		return err
	}
	_, err = i.WaitReplicated(ctx, i.options.ReplicationTimeout, func(snapshot *Snapshot) error {
		state := snapshot.findStatus(i.drainedNode.Id).GetNode().GetState()
		return errors.Join(expectTrue(state == wire.NodeState_NODE_STATE_ACTIVE, "%s has state=%s", i.drainedNode.Name, state), snapshot.checkZones())
	})
	return err
}

func (i *injection) undrainNode(ctx context.Context) error {
	return i.sendAdminRequest(ctx, &wire.ClusterAdminRequest{Action: &wire.ClusterAdminRequest_UndrainNode{UndrainNode: i.drainedNode.Name}})
}

func (i *injection) sendAdminRequest(ctx context.Context, request *wire.ClusterAdminRequest) error {
	return i.waitUntil(ctx, confirmationTimeout, func() error {
		_, err := adminclient.Administer(ctx, i.pool, i.listRunningStorageAddresses(), request)
		if errors.As(err, new(*wire.RequestError)) {
			return permanentError{err}
		}
		return err
	})
}
