package peer

import (
	"sync"

	"github.com/kiwave/kvgate/internal/transport"
	"github.com/kiwave/kvgate/internal/wire"
)

// Message is a message to a local replica.
type Message struct {
	*wire.PeerMessage
	Sender *Peer
	// Incarnation is the process that sent the message, which was the sender's current one on arrival.
	Incarnation uint64
}

// BuildReply addresses reply to the replica that sent m.
func (m Message) BuildReply(reply *wire.PeerMessage) *wire.PeerMessage {
	reply.ShardId, reply.FromReplicaId, reply.ToReplicaId = m.ShardId, m.ToReplicaId, m.FromReplicaId
	return reply
}

// inboundPosition identifies the newest batch received from a peer.
type inboundPosition struct {
	mutex                 sync.Mutex
	incarnation, sequence uint64
}

// ReceiveBatch passes the messages to deliver, which must not block. Batches are accepted only in order: a
// leader takes a rejection below a follower's acknowledged index as proof of lost entries.
func (s *Set) ReceiveBatch(call *transport.Call, batch *wire.PeerBatch, deliver func(Message)) {
	if !s.IsAddressedHere(batch.Envelope) {
		s.CloseIfMisrouted(call, batch.Envelope.GetToNodeId())
		return
	}
	remote := s.verifySender(batch.Envelope)
	if remote == nil {
		return
	}
	incarnation, newest := batch.Envelope.FromIncarnation, &remote.inbound
	newest.mutex.Lock()
	defer newest.mutex.Unlock()
	if newest.incarnation == incarnation && batch.Sequence <= newest.sequence {
		return
	}
	newest.incarnation, newest.sequence = incarnation, batch.Sequence
	for _, message := range batch.Messages {
		deliver(Message{message, remote, incarnation})
	}
}

// IsAddressedHere reports whether a message comes from a member of this cluster that is not retired, and is meant for
// this identity, rather than for an earlier one at the same address.
func (s *Set) IsAddressedHere(envelope *wire.Envelope) bool {
	state := s.host.ClusterState()
	return state != nil && envelope.GetClusterId() == state.ClusterId && envelope.ToNodeId == s.config.NodeID &&
		!s.isRetired(envelope.FromNodeId) && !s.config.Scope.IsStopped()
}

// verifySender returns the sending peer if the envelope is from its current incarnation. Otherwise
// it returns nil and asks the peer which incarnation is current.
func (s *Set) verifySender(envelope *wire.Envelope) *Peer {
	remote := s.List()[envelope.FromNodeId]
	if remote == nil {
		if s.host.ClusterState().FindNode(envelope.FromNodeId) != nil {
			s.Get(envelope.FromNodeId)
		}
		return nil
	}
	if remote.state.Load().Incarnation != envelope.FromIncarnation {
		if remote.doubted.Swap(envelope.FromIncarnation) != envelope.FromIncarnation {
			s.Get(remote.ID).requestHeartbeat()
		}
		return nil
	}
	return remote
}
