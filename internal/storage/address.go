package storage

import (
	"context"
	"strings"
	"sync"
	"time"

	"github.com/kiwave/kvgate/internal/transport"
	"github.com/kiwave/kvgate/internal/wire"
)

// Changing a node's address in the cluster state needs the metadata shard, whose voters may be the nodes that
// moved. So heartbeats carry addresses too. An announced address is only a hint: it counts once the expected
// identity answers a heartbeat there, and is dropped when it does not. See journal/addresses.md.

// announcementInterval separates the announcements of a node whose address the cluster state lacks.
const announcementInterval = 500 * time.Millisecond

// FindAddress returns where member answers, which the cluster state may not have yet.
func (n *Node) FindAddress(member *wire.Node) string {
	if member.Id == n.id {
		return n.config.Address
	}
	if remote := n.peers.load()[member.Id]; remote != nil && remote.isLive() {
		return remote.selectAddress(member)
	}
	return member.Address
}

// selectAddress returns the address of the next heartbeat to member.
func (p *peer) selectAddress(member *wire.Node) string {
	announced := p.announcedAddress.Load()
	if announced == nil {
		return member.Address
	}
	if *announced == member.Address {
		p.announcedAddress.CompareAndSwap(announced, nil)
	}
	return *announced
}

// forgetAddress follows a heartbeat to address that the peer did not answer.
func (p *peer) forgetAddress(address string) {
	if announced := p.announcedAddress.Load(); announced != nil && *announced == address {
		p.announcedAddress.CompareAndSwap(announced, nil)
	}
}

// closeIfMisrouted ends a connection that was meant for another node, and reports whether it did. A host name can
// resolve to its previous IP address for a while, and the connection would otherwise outlast that.
func (n *Node) closeIfMisrouted(call *transport.Call, expectedNodeID uint64) bool {
	isMisrouted := expectedNodeID != 0 && expectedNodeID != n.id
	if isMisrouted {
		call.CloseMisroutedConnection(expectedNodeID)
	}
	return isMisrouted
}

// redialIfMisrouted is closeIfMisrouted for heartbeats, whose answer the sender needs. It also covers the right
// node under an address that it has left, where the peer would stay live although no new connection reaches it.
// It is paced because either can last.
func (p *peer) redialIfMisrouted(links *peerLinks, response *wire.Heartbeat) {
	isMisrouted := response.Envelope.GetFromNodeId() != p.id || response.Address != "" && response.Address != links.control.Address()
	if now := p.node.getUptime(); isMisrouted && now >= links.redialAt {
		links.redialAt = now + heartbeatTimeout
		links.control.Reset()
		links.raft.Reset()
	}
}

// listMovedNodes lets two nodes that have both moved find each other through a third.
func (n *Node) listMovedNodes() (moved []*wire.Node) {
	for _, remote := range n.peers.load() {
		if announced := remote.announcedAddress.Load(); announced != nil && remote.isLive() {
			moved = append(moved, &wire.Node{Id: remote.id, Address: *announced})
		}
	}
	return moved
}

// learnAddresses takes a heartbeat or its response, whichever identity it was meant for.
func (n *Node) learnAddresses(heartbeat *wire.Heartbeat) {
	if state := n.ClusterState(); state != nil && heartbeat.Envelope.GetClusterId() == state.ClusterId {
		n.learnAddress(state, heartbeat.Envelope.FromNodeId, heartbeat.Address)
		for _, moved := range heartbeat.MovedNodes {
			// Conflicting reports would otherwise interrupt each other's dials.
			if remote := n.peers.load()[moved.Id]; remote == nil || remote.announcedAddress.Load() == nil {
				n.learnAddress(state, moved.Id, moved.Address)
			}
		}
	}
}

func (n *Node) learnAddress(state *wire.ClusterState, nodeID uint64, address string) {
	remote := n.peers.load()[nodeID]
	if nodeID == n.id || address == "" || remote != nil && remote.isLive() {
		return
	}
	member := state.FindNode(nodeID)
	if member == nil || member.IsRetired() || address == member.Address && (remote == nil || remote.announcedAddress.Load() == nil) {
		return
	}
	if remote = n.getPeer(nodeID); remote.selectAddress(member) != address {
		remote.announcedAddress.Store(new(strings.Clone(address)))
		// A heartbeat may be waiting for a machine that no longer exists.
		remote.links.Swap(nil).close()
		remote.requestHeartbeat()
	}
}

// runAnnouncer tells every known address where this node is, and asks the metadata shard to record it, for as
// long as the cluster state has another address.
func (n *Node) runAnnouncer() {
	for isRunning := true; isRunning; isRunning = n.sleep(announcementInterval) {
		if recorded := n.ClusterState().FindNode(n.id); recorded == nil || recorded.Address == n.config.Address {
			continue
		}
		var calls sync.WaitGroup
		for _, address := range n.listJoinAddresses() {
			calls.Go(func() { n.announceAddress(address) })
		}
		// This process's controller reaches the metadata shard through FindAddress.
		if err := n.joinThrough(n.config.Address); err != nil {
			n.logger.Debug("the new address is not recorded yet", "error", err)
		}
		calls.Wait()
	}
}

func (n *Node) announceAddress(recipientAddress string) {
	ctx, cancel := context.WithTimeout(n.context, heartbeatTimeout)
	defer cancel()
	response := &wire.Heartbeat{}
	if n.pool.Get(recipientAddress).Call(ctx, wire.Method_METHOD_HEARTBEAT, n.buildHeartbeat(0), response) == nil {
		n.learnAddresses(response)
	}
}
