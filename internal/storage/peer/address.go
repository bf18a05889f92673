package peer

import (
	"context"
	"strings"

	"github.com/kiwave/kvgate/internal/transport"
	"github.com/kiwave/kvgate/internal/wire"
)

// Changing a node's address in the cluster state needs the metadata shard, whose voters may be the nodes that
// moved. So heartbeats carry addresses too. An announced address is only a hint: it counts once the expected
// identity answers a heartbeat there, and is dropped when it does not. See journal/addresses.md.

// FindAddress returns where member answers, which the cluster state may not have yet.
func (s *Set) FindAddress(member *wire.Node) string {
	if member.Id == s.config.NodeID {
		return s.config.Address
	}
	if remote := s.List()[member.Id]; remote != nil && remote.IsLive() {
		return remote.selectAddress(member)
	}
	return member.Address
}

// selectAddress returns the address of the next heartbeat to member.
func (p *Peer) selectAddress(member *wire.Node) string {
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
func (p *Peer) forgetAddress(address string) {
	if announced := p.announcedAddress.Load(); announced != nil && *announced == address {
		p.announcedAddress.CompareAndSwap(announced, nil)
	}
}

// CloseIfMisrouted ends a connection that was meant for another node, and reports whether it did. A host name can
// resolve to its previous IP address for a while, and the connection would otherwise outlast that.
func (s *Set) CloseIfMisrouted(call *transport.Call, expectedNodeID uint64) bool {
	isMisrouted := expectedNodeID != 0 && expectedNodeID != s.config.NodeID
	if isMisrouted {
		call.CloseMisroutedConnection(expectedNodeID)
	}
	return isMisrouted
}

// redialIfMisrouted is CloseIfMisrouted for heartbeats, whose answer the sender needs. It also covers the right
// node under an address that it has left, where the peer would stay live although no new connection reaches it.
// It is paced because either can last.
func (p *Peer) redialIfMisrouted(links *linkPair, response *wire.Heartbeat) {
	isMisrouted := response.Envelope.GetFromNodeId() != p.ID || response.Address != "" && response.Address != links.control.Address()
	if now := p.set.config.Scope.GetUptime(); isMisrouted && now >= links.redialAt {
		links.redialAt = now + heartbeatTimeout
		links.control.Reset()
		links.raft.Reset()
	}
}

// listMovedNodes lets two nodes that have both moved find each other through a third.
func (s *Set) listMovedNodes() (moved []*wire.Node) {
	for _, remote := range s.List() {
		if announced := remote.announcedAddress.Load(); announced != nil && remote.IsLive() {
			moved = append(moved, &wire.Node{Id: remote.ID, Address: *announced})
		}
	}
	return moved
}

// learnAddresses takes a heartbeat or its response, whichever identity it was meant for.
func (s *Set) learnAddresses(heartbeat *wire.Heartbeat) {
	if state := s.host.ClusterState(); state != nil && heartbeat.Envelope.GetClusterId() == state.ClusterId {
		s.learnAddress(state, heartbeat.Envelope.FromNodeId, heartbeat.Address)
		for _, moved := range heartbeat.MovedNodes {
			// Conflicting reports would otherwise interrupt each other's dials.
			if remote := s.List()[moved.Id]; remote == nil || remote.announcedAddress.Load() == nil {
				s.learnAddress(state, moved.Id, moved.Address)
			}
		}
	}
}

func (s *Set) learnAddress(state *wire.ClusterState, nodeID uint64, address string) {
	remote := s.List()[nodeID]
	if nodeID == s.config.NodeID || address == "" || remote != nil && remote.IsLive() {
		return
	}
	member := state.FindNode(nodeID)
	if member == nil || member.IsRetired() || address == member.Address && (remote == nil || remote.announcedAddress.Load() == nil) {
		return
	}
	if remote = s.Get(nodeID); remote.selectAddress(member) != address {
		remote.announcedAddress.Store(new(strings.Clone(address)))
		// A heartbeat may be waiting for a machine that no longer exists.
		remote.links.Swap(nil).close()
		remote.requestHeartbeat()
	}
}

// AnnounceAddress exchanges a heartbeat with whichever node is at recipientAddress.
func (s *Set) AnnounceAddress(recipientAddress string) {
	ctx, cancel := context.WithTimeout(s.config.Scope.Context(), heartbeatTimeout)
	defer cancel()
	response := &wire.Heartbeat{}
	if s.config.Pool.Get(recipientAddress).Call(ctx, wire.Method_METHOD_HEARTBEAT, s.buildHeartbeat(0), response) == nil {
		s.learnAddresses(response)
	}
}
