package replica

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/kiwave/kvgate/internal/storage/peer"
	"github.com/kiwave/kvgate/internal/transport"
	"github.com/kiwave/kvgate/internal/wire"
)

// HandlePeerBatch passes the messages to their replicas. It does not block.
func (s *Set) HandlePeerBatch(call *transport.Call, batch *wire.PeerBatch) {
	s.config.Peers.ReceiveBatch(call, batch, s.deliverMessage)
	s.startInlinePasses()
}

// HandleHeartbeat answers a node's heartbeat, and passes its commit notices to their replicas. It does not block.
func (s *Set) HandleHeartbeat(call *transport.Call, heartbeat *wire.Heartbeat) {
	s.config.Peers.ReceiveHeartbeat(call, heartbeat, s.deliverMessage)
	s.startInlinePasses()
}

// deliverMessage passes message to its replica.
func (s *Set) deliverMessage(message peer.Message) {
	member, tombstone := s.resolveReplica(replicaKey{message.ShardId, message.ToReplicaId})
	if member != nil {
		member.enqueueMessage(message)
	} else if tombstone != nil && message.FloorQuery != nil {
		message.Sender.Enqueue(message.BuildReply(&wire.PeerMessage{FloorAnswer: &wire.FloorAnswer{
			Nonce: message.FloorQuery.Nonce, Floor: tombstone.Floor, CommittedFloor: tombstone.Floor, Committed: tombstone.Shard,
		}}))
		s.config.Peers.Flush()
	}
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

func mustAppendMessage(buffer []byte, message transport.Marshaler) []byte {
	offset, sizeBytes := len(buffer), message.SizeVT()
	buffer = slices.Grow(buffer, sizeBytes)[:offset+sizeBytes]
	if _, err := message.MarshalToSizedBufferVT(buffer[offset:]); err != nil {
		panic(err)
	}
	return buffer
}
