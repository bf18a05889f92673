package gateway

import (
	"errors"
	"time"

	"github.com/kiwave/kvgate/internal/transport"
	"github.com/kiwave/kvgate/internal/wire"
)

// unreachableDelay is how long dials must have failed before a node counts as unreachable. It exceeds
// one dial with its backoff, and the time in which storage nodes replace a failed leader. So if they
// still name such a node as the leader, only this gateway's link to it is broken. Waiting would not
// help, and another gateway can serve the operation.
const unreachableDelay = 3 * time.Second

// recordPoll takes the outcome of a leadership poll, which dials whenever there is no connection. A node
// of another cluster fails the poll itself. One lost connection says nothing, and the next poll follows at once.
func (g *Gateway) recordPoll(node *storageNode, err error) {
	switch {
	case err == nil:
		node.failingSince.Store(0)
	case !errors.Is(err, transport.ErrConnectionLost):
		node.failingSince.CompareAndSwap(0, int64(time.Since(g.startedAt))+1)
	}
}

// recordElections discards the failed dials to new leaders, which may just have restarted or returned.
func (m *membership) recordElections(leaders []*wire.ShardLeader) {
	for _, leader := range leaders {
		if index := m.findNode(leader.GetNodeId()); index != noNode {
			m.nodes[index].failingSince.Store(0)
		}
	}
}

// isUnreachable takes the gateway's age, and an index that may be noNode.
func (m *membership) isUnreachable(age time.Duration, nodeIndex int32) bool {
	if nodeIndex == noNode {
		return false
	}
	node := m.nodes[nodeIndex]
	failingSince := node.failingSince.Load()
	return failingSince != 0 && age-time.Duration(failingSince) >= unreachableDelay && !node.channel.Ready()
}

// detourTable has the node that one dispatch has selected for the writes of each partition hash. A
// node's reachability can change during a dispatch, and those writes must stay in one frame.
type detourTable map[uint64]int32

func (d *detourTable) selectNode(v *view, age time.Duration, task *task, selected int32) int32 {
	isWrite := task.operation.IsWrite()
	if nodeIndex, found := (*d)[task.hash]; found && isWrite {
		return nodeIndex
	}
	selected = v.selectReachableNode(age, task.route.ShardID, int(task.failureCount), selected)
	if isWrite {
		if *d == nil {
			*d = detourTable{}
		}
		(*d)[task.hash] = selected
	}
	return selected
}

// selectReachableNode replaces an unreachable node, whose dial would hold the operation for seconds, by
// another replica of the shard.
func (v *view) selectReachableNode(age time.Duration, shardID uint64, failureCount int, selected int32) int32 {
	if !v.isUnreachable(age, selected) {
		return selected
	}
	replicas := v.replicaNodes[shardID]
	for offset := range replicas {
		if candidate := replicas[(failureCount+offset)%len(replicas)]; !v.isUnreachable(age, candidate) {
			return candidate
		}
	}
	return selected
}

// expireIfLeaderUnreachableLocked ends the park time of a task that was redirected to an unreachable leader.
func (e *execution) expireIfLeaderUnreachableLocked(now time.Time, task *task, hint *wire.ShardLeader) {
	members := e.gateway.view.Load().membership
	if hint.Term == task.route.Term && hint.NodeId == task.route.LeaderNodeID && members.isUnreachable(now.Sub(e.gateway.startedAt), members.findNode(hint.NodeId)) {
		task.giveUpAfter = max(now.Sub(e.startedAt), 1)
	}
}

func (g *Gateway) checkNodeConnections() {
	for _, node := range g.view.Load().nodes {
		node.channel.CheckLiveness()
	}
}
