package storage

import (
	"sync"
	"sync/atomic"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/kiwave/kvgate/internal/transport"
	"github.com/kiwave/kvgate/internal/wire"
)

const (
	// maxOutboxBytes bounds the messages that wait for one peer. Raft resends what is dropped.
	maxOutboxBytes = 64 << 20
	// maxPeerBatchBytes is the size at which a batch takes no further message.
	maxPeerBatchBytes = 4 << 20
	// maxInlineSendBytes is what a Raft worker or the log's writer encodes itself, in about 10 µs.
	maxInlineSendBytes = 32 << 10
)

// outbox merges the messages of all shards for one peer into few frames, in order.
type outbox struct {
	mutex    sync.Mutex
	messages []*wire.PeerMessage
	// bytes is the size of messages, none of which is empty. It changes under mutex.
	bytes atomic.Int64
	wake  chan struct{}

	// sendMutex keeps the batches in order, and guards sending and sequence.
	sendMutex sync.Mutex
	sending   []*wire.PeerMessage
	sequence  uint64

	// inboundMutex guards the position of the newest batch received from the peer.
	inboundMutex       sync.Mutex
	inboundIncarnation uint64
	inboundSequence    uint64
}

// enqueue adds message for the next flush. It returns false if the message was dropped.
func (p *peer) enqueue(message *wire.PeerMessage) bool {
	if !p.isLive() {
		return false
	}
	size := int64(message.SizeVT())
	p.outbox.mutex.Lock()
	defer p.outbox.mutex.Unlock()
	if p.outbox.bytes.Load()+size > maxOutboxBytes {
		return false
	}
	p.outbox.messages = append(p.outbox.messages, message)
	p.outbox.bytes.Add(size)
	return true
}

// flush starts sending what has been enqueued for any peer. It passes a few messages to the transport itself,
// which saves a wake-up on each leg of a write, and leaves a longer encoding to the peer's sender.
func (s *peerSet) flush() {
	for _, remote := range s.load() {
		switch queuedBytes := remote.outbox.bytes.Load(); {
		case queuedBytes == 0:
		case queuedBytes <= maxInlineSendBytes && remote.outbox.sendMutex.TryLock():
			remote.sendQueuedLocked()
			remote.outbox.sendMutex.Unlock()
		default:
			signal(remote.outbox.wake)
		}
	}
}

func (p *peer) runSender() {
	for {
		select {
		case <-p.outbox.wake:
		case <-p.node.context.Done():
			return
		}
		p.outbox.sendMutex.Lock()
		p.sendQueuedLocked()
		p.outbox.sendMutex.Unlock()
	}
}

func (p *peer) sendQueuedLocked() {
	o := &p.outbox
	o.mutex.Lock()
	o.sending, o.messages = o.messages, o.sending[:0]
	totalBytes := o.bytes.Swap(0)
	o.mutex.Unlock()

	links := p.links.Load()
	for remaining := o.sending; links != nil && len(remaining) > 0; {
		count := len(remaining)
		if totalBytes > maxPeerBatchBytes {
			count = 0
			for size := 0; count < len(remaining) && size < maxPeerBatchBytes; count++ {
				size += remaining[count].SizeVT()
			}
		}
		o.sequence++
		batch := &wire.PeerBatch{Envelope: p.node.buildEnvelope(p.id), Sequence: o.sequence, Messages: remaining[:count]}
		// A lost batch is resent by the leader's next tick, or by the next floor query.
		_ = links.raft.Send(wire.Method_METHOD_PEER_BATCH, batch)
		remaining = remaining[count:]
	}
	clear(o.sending)
}

// handlePeerBatch passes the messages to their replicas. Batches are accepted only in order: a
// leader takes a rejection below a follower's acknowledged index as proof of lost entries.
func (n *Node) handlePeerBatch(call *transport.Call, batch *wire.PeerBatch) {
	if !n.isAddressedHere(batch.Envelope) {
		n.closeIfMisrouted(call, batch.Envelope.GetToNodeId())
		return
	}
	remote := n.verifySender(batch.Envelope)
	if remote == nil {
		return
	}
	incarnation := batch.Envelope.FromIncarnation
	remote.outbox.inboundMutex.Lock()
	defer remote.outbox.inboundMutex.Unlock()
	if remote.outbox.inboundIncarnation == incarnation && batch.Sequence <= remote.outbox.inboundSequence {
		return
	}
	remote.outbox.inboundIncarnation, remote.outbox.inboundSequence = incarnation, batch.Sequence
	for _, message := range batch.Messages {
		member, tombstone := n.resolveReplica(replicaKey{message.ShardId, message.ToReplicaId})
		if member != nil {
			member.enqueueMessage(inboundMessage{message, remote, incarnation})
		} else if tombstone != nil && message.FloorQuery != nil {
			remote.enqueue(buildReply(message, &wire.PeerMessage{FloorAnswer: &wire.FloorAnswer{
				Nonce: message.FloorQuery.Nonce, Floor: tombstone.Floor, CommittedFloor: tombstone.Floor, Committed: tombstone.Shard,
			}}))
			n.peers.flush()
		}
	}
}

// buildReply addresses reply to the sender of request.
func buildReply(request, reply *wire.PeerMessage) *wire.PeerMessage {
	reply.ShardId, reply.FromReplicaId, reply.ToReplicaId = request.ShardId, request.ToReplicaId, request.FromReplicaId
	return reply
}

func encodeRaftMessage(shardID uint64, message *raftpb.Message) *wire.PeerMessage {
	encoded := &wire.RaftMessage{
		Type: int32(message.GetType()), Term: message.GetTerm(), LogTerm: message.GetLogTerm(),
		Index: message.GetIndex(), Commit: message.GetCommit(),
		Reject: message.GetReject(), RejectHint: message.GetRejectHint(), Context: message.Context,
		Entries: make([]*wire.LogEntry, len(message.Entries)),
	}
	for index, entry := range message.Entries {
		encoded.Entries[index] = &wire.LogEntry{
			Term: entry.GetTerm(), Index: entry.GetIndex(), Type: int32(entry.GetType()), Data: entry.Data,
		}
	}
	return &wire.PeerMessage{ShardId: shardID, FromReplicaId: message.GetFrom(), ToReplicaId: message.GetTo(), Raft: encoded}
}

// decodeRaftMessage returns a message whose fields point into encoded.
func decodeRaftMessage(encoded *wire.PeerMessage) *raftpb.Message {
	fields := encoded.Raft
	message := &raftpb.Message{
		Type: (*raftpb.MessageType)(&fields.Type), From: &encoded.FromReplicaId, To: &encoded.ToReplicaId,
		Term: &fields.Term, LogTerm: &fields.LogTerm, Index: &fields.Index, Commit: &fields.Commit,
		Reject: &fields.Reject, RejectHint: &fields.RejectHint, Context: fields.Context,
		Entries: make([]*raftpb.Entry, len(fields.Entries)),
	}
	for index, entry := range fields.Entries {
		message.Entries[index] = &raftpb.Entry{
			Term: &entry.Term, Index: &entry.Index, Type: (*raftpb.EntryType)(&entry.Type), Data: entry.Data,
		}
	}
	return message
}
