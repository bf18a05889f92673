package gateway

import (
	"errors"
	"fmt"
	"time"

	"github.com/kiwave/kvgate/internal/transport"
	"github.com/kiwave/kvgate/internal/wire"
)

// unreachableDelay is how long dials must have failed, or a probe have waited, before a node counts as
// unreachable. It exceeds the time in which storage nodes replace a failed leader. Waiting would then not
// help, and another gateway may be able to serve the operation.
const unreachableDelay = time.Second

// recordPoll takes the outcome of a leadership poll, which dials whenever there is no connection. A node
// of another cluster fails the poll itself. One lost connection says nothing, and the next poll follows at once.
func (g *Gateway) recordPoll(node *storageNode, err error) {
	switch {
	case err == nil:
		node.failingSince.Store(0)
		node.silentSince.Store(0)
	case !errors.Is(err, transport.ErrConnectionLost):
		node.failingSince.CompareAndSwap(0, int64(time.Since(g.startedAt))+1)
	}
}

// recordLostSendLocked is recordFailureLocked for a send to node that has ended with err. A dropped flow to the leader is
// no failure of the shard: a new connection works, and the silence that preceded it was that of the old one.
func (e *execution) recordLostSendLocked(now time.Time, node *storageNode, task *task, err error) {
	if errors.Is(err, transport.ErrFlowDropped) {
		node.silentSince.Store(0)
		if node.id == task.route.LeaderNodeID {
			e.gateway.outages.recordSuccess(task.route.ShardID)
			task.failureCount, task.giveUpAfter = 0, 0
			return
		}
	}
	e.recordFailureLocked(now, task)
}

// recordElections discards the failed dials and probes of new leaders, which may just have restarted or returned.
func (m *membership) recordElections(leaders []*wire.ShardLeader) {
	for _, leader := range leaders {
		if index := m.findNode(leader.GetNodeId()); index != noNode {
			m.nodes[index].failingSince.Store(0)
			m.nodes[index].silentSince.Store(0)
		}
	}
}

// isUnreachable takes the gateway's age, and an index that may be noNode.
func (m *membership) isUnreachable(age time.Duration, nodeIndex int32) bool {
	if nodeIndex == noNode {
		return false
	}
	node := m.nodes[nodeIndex]
	hasLasted := func(since int64) bool { return since != 0 && age-time.Duration(since) >= unreachableDelay }
	return hasLasted(node.silentSince.Load()) || hasLasted(node.failingSince.Load()) && !node.channel.Ready()
}

// mayBeUnreachable is a cheap precondition of isUnreachable.
func (n *storageNode) mayBeUnreachable() bool {
	return n.failingSince.Load()|n.silentSince.Load() != 0
}

// detourTable has the node that one dispatch has selected for the writes of each partition hash. A
// node's reachability can change during a dispatch, and those writes must stay in one frame.
type detourTable map[uint64]int32

// selectDetourLocked returns the node for task in place of selected, or records a failure and returns noNode.
func (e *execution) selectDetourLocked(now time.Time, v *view, detours *detourTable, task *task, selected int32) int32 {
	// The node is probed even if it gets no request, so that its recovery is noticed.
	e.gateway.recordRequest(now, v.nodes[selected])
	isWrite := task.operation.IsWrite()
	nodeIndex, found := (*detours)[task.hash]
	if !found || !isWrite {
		nodeIndex = v.selectReachableNode(e.gateway.getAge(now), task.route.ShardID, int(task.failureCount), selected)
	}
	if isWrite && !found {
		if *detours == nil {
			*detours = detourTable{}
		}
		(*detours)[task.hash] = nodeIndex
	}
	if nodeIndex == noNode {
		e.lastFailure = fmt.Sprintf("no replica of shard=%d answers", task.route.ShardID)
		e.recordFailureLocked(now, task)
	}
	return nodeIndex
}

// selectReachableNode replaces an unreachable node, which would hold the operation for seconds and leave
// its outcome unknown, by another replica of the shard or by noNode.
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
	return noNode
}
