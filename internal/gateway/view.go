package gateway

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/kiwave/kvgate/internal/admission"
	"github.com/kiwave/kvgate/internal/gateway/readplan"
	"github.com/kiwave/kvgate/internal/quota"
	"github.com/kiwave/kvgate/internal/topology"
	"github.com/kiwave/kvgate/internal/transport"
	"github.com/kiwave/kvgate/internal/wire"
)

// noNode is the node index of a node that the view does not have.
const noNode = readplan.NoNode

// storageNode is the gateway's state for one identity at one address. Views share it.
type storageNode struct {
	id        uint64
	address   string
	zone      string
	channel   *transport.Channel
	timing    readTiming
	waiting   quota.Destination
	report    atomic.Pointer[admission.Report]
	reach     reachMeter
	stopWatch context.CancelFunc
	// fullShards is nil while all of the node's shards accept data.
	fullShards atomic.Pointer[fullShardList]
	// reportedAt is the gateway's age at the last report to this node.
	reportedAt atomic.Int64
	// failingSince is the gateway's age at the first of consecutive failed dials, or 0.
	failingSince atomic.Int64
	// hasListedGateway is set once the node has answered a leadership poll.
	hasListedGateway atomic.Bool
	nodeTiming
}

// membership is the parsed form of one wire.ClusterState. It is immutable.
type membership struct {
	clusterID uint64
	// version is 0 until the first state arrives.
	version  uint64
	settings settings
	// nodes has the nodes that are not retired, and nodeIndexes their indexes by ID.
	nodes       []*storageNode
	nodeIndexes map[uint64]int32
	// replicaNodes has the node indexes of each shard's replicas, by shard ID.
	replicaNodes map[uint64][]int32
	// learnerNodes has those of them that are no voters.
	learnerNodes map[uint64][]int32
	// isVoter reports, by node index, which nodes are a voter of any shard.
	isVoter []bool
	// describedNodes has the retired nodes too.
	describedNodes []*wire.Node
}

// view is everything that a request needs for routing, behind one pointer. It is immutable.
type view struct {
	*membership
	table *topology.RoutingTable
	// markLeaders reports, by node index, which nodes lead a data shard. It walks the table only at its first call.
	markLeaders func() []bool
}

func newView(members *membership, table *topology.RoutingTable) *view {
	return &view{members, table, sync.OnceValue(func() []bool {
		isLeader := make([]bool, len(members.nodes))
		for route := range table.Routes() {
			if index := members.findNode(route.LeaderNodeID); index != noNode && route.Last != wire.MetadataHash {
				isLeader[index] = true
			}
		}
		return isLeader
	})}
}

func (m *membership) findNode(nodeID uint64) int32 {
	if index, found := m.nodeIndexes[nodeID]; found {
		return index
	}
	return noNode
}

// selectNode returns the node for an operation that has failed failureCount times on the route. The
// leader gets a second attempt, since one lost connection says little. After that it alternates
// with the other replicas, which can name a leader whose announcement has not arrived.
func (v *view) selectNode(route *topology.Route, failureCount int) int32 {
	leader := v.findNode(route.LeaderNodeID)
	if leader != noNode && (failureCount == 0 || failureCount%2 == 1) {
		return leader
	}
	replicas := v.replicaNodes[route.ShardID]
	switch {
	case len(replicas) == 0:
		return leader
	case leader == noNode:
		return replicas[failureCount%len(replicas)]
	default:
		return replicas[(slices.Index(replicas, leader)+failureCount/2)%len(replicas)]
	}
}

func (v *view) knowsAllLeaders() bool {
	for route := range v.table.Routes() {
		if route.Last != wire.MetadataHash && v.findNode(route.LeaderNodeID) == noNode {
			return false
		}
	}
	return true
}

// learnLeaders merges announcements or redirects into the view.
func (g *Gateway) learnLeaders(leaders []*wire.ShardLeader) {
	if len(leaders) == 0 {
		return
	}
	g.viewMutex.Lock()
	defer g.viewMutex.Unlock()
	current := g.view.Load()
	if table := current.table.WithLeaders(leaders); table != current.table {
		current.recordElections(leaders)
		g.publishViewLocked(newView(current.membership, table))
	}
}

func (g *Gateway) publishViewLocked(v *view) {
	g.view.Store(v)
	select {
	case g.viewChanged <- struct{}{}:
	default:
	}
}

// applyClusterState replaces the membership. With omitsKnownShards it keeps the shards that state lacks. The caller holds stateMutex.
func (g *Gateway) applyClusterState(state *wire.ClusterState, omitsKnownShards bool) {
	previous := g.view.Load().membership
	members := g.parseMembership(state, previous)
	if omitsKnownShards {
		members.inheritShards(previous)
	}
	members.markVoters()
	members.settings = g.parseSettings(state.Config)

	g.viewMutex.Lock()
	g.publishViewLocked(newView(members, g.view.Load().table.WithShards(state.Shards)))
	g.viewMutex.Unlock()

	for _, node := range previous.nodes {
		if index := members.findNode(node.id); index == noNode || members.nodes[index] != node {
			node.stopWatch()
			node.channel.Close()
		}
	}
	// An unused connection would still look usable after the node has left the seed's address.
	for _, node := range members.nodes {
		g.seedChannels.Remove(node.address)
	}
}

func (g *Gateway) parseMembership(state *wire.ClusterState, previous *membership) *membership {
	members := &membership{
		clusterID:    state.ClusterId,
		version:      state.Version,
		nodeIndexes:  map[uint64]int32{},
		replicaNodes: make(map[uint64][]int32, len(state.Shards)),
		learnerNodes: map[uint64][]int32{},
	}
	for _, node := range state.Nodes {
		members.describedNodes = append(members.describedNodes, node.CloneVT())
		if !node.IsRetired() {
			members.nodeIndexes[node.Id] = int32(len(members.nodes))
			members.nodes = append(members.nodes, g.reuseOrOpenNode(node, previous, state.ClusterId))
		}
	}
	// Small slices would survive among the decoded state's garbage, and keep its pages resident.
	indexes := make([]int32, 0, 3*len(state.Shards))
	for _, shard := range state.Shards {
		start := len(indexes)
		for _, replica := range shard.Replicas {
			if index := members.findNode(replica.NodeId); index != noNode {
				if indexes = append(indexes, index); !replica.IsVoter() {
					members.learnerNodes[shard.ShardId] = append(members.learnerNodes[shard.ShardId], index)
				}
			}
		}
		members.replicaNodes[shard.ShardId] = indexes[start:]
	}
	return members
}

// inheritShards adds the shards of previous that m lacks, whose nodes may have other indexes by now.
func (m *membership) inheritShards(previous *membership) {
	indexes := make([]int32, 0, 3*len(previous.replicaNodes))
	convertIndexes := func(previousIndexes []int32) []int32 {
		start := len(indexes)
		for _, previousIndex := range previousIndexes {
			if index := m.findNode(previous.nodes[previousIndex].id); index != noNode {
				indexes = append(indexes, index)
			}
		}
		return indexes[start:]
	}
	for shardID, replicas := range previous.replicaNodes {
		if _, isChanged := m.replicaNodes[shardID]; isChanged {
			continue
		}
		if m.replicaNodes[shardID] = convertIndexes(replicas); len(previous.learnerNodes[shardID]) > 0 {
			m.learnerNodes[shardID] = convertIndexes(previous.learnerNodes[shardID])
		}
	}
}

func (m *membership) markVoters() {
	m.isVoter = make([]bool, len(m.nodes))
	for shardID, replicas := range m.replicaNodes {
		for _, index := range replicas {
			m.isVoter[index] = m.isVoter[index] || !slices.Contains(m.learnerNodes[shardID], index)
		}
	}
}

func (g *Gateway) reuseOrOpenNode(described *wire.Node, previous *membership, clusterID uint64) *storageNode {
	if index := previous.findNode(described.Id); index != noNode && previous.nodes[index].address == described.Address {
		return previous.nodes[index]
	}
	ctx, cancel := context.WithCancel(g.ctx)
	node := &storageNode{id: described.Id, address: described.Address, zone: described.Zone, stopWatch: cancel}
	node.channel = transport.NewChannel(described.Address, transport.ChannelOptions{
		OnSilence: g.handleSilence, CountsIdleTime: true,
		Network: g.config.Network, LendsPayloads: true, Loops: g.config.Loops,
		RequestPool: g.limiter.Requests, RequestPeer: &node.waiting.Requests, ResponsePool: g.limiter.Responses,
	})
	g.startGoroutine(func() { g.watchLeadership(ctx, node, clusterID) })
	return node
}
