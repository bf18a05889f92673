package replica

import (
	"testing"

	"github.com/kiwave/kvgate/internal/storage/peer"
	"github.com/kiwave/kvgate/internal/wire"
)

func TestInboxesOfAllReplicasShareOneLimit(t *testing.T) {
	set, data := NewSet(Config{}, nil), make([]byte, wire.MaxBatchBytes)
	// No worker runs, so the messages stay in the inbox.
	newMember := func() *Replica { return &Replica{set: set, scheduled: true} }
	tryEnqueue := func(member *Replica, entryBytes int) bool {
		previousCount := len(member.inbox.messages)
		member.enqueueMessage(peer.Message{PeerMessage: &wire.PeerMessage{Raft: &wire.RaftMessage{Entries: []*wire.LogEntry{{Data: data[:entryBytes]}}}}})
		return len(member.inbox.messages) > previousCount
	}
	var members []*Replica
	queuedBytes := 0
	for range 128 {
		member := newMember()
		members = append(members, member)
		for range maxInflightBytes / maxAppendMessageBytes {
			if tryEnqueue(member, maxAppendMessageBytes) {
				queuedBytes += maxAppendMessageBytes
			}
		}
	}
	if queuedBytes > 64<<20 || queuedBytes < 32<<20 {
		t.Errorf("queued_bytes=%d, expected most of 64 MiB", queuedBytes)
	}
	if !tryEnqueue(members[0], 0) || !tryEnqueue(newMember(), 1<<10) {
		t.Error("a message without data, or a small append of another shard, was dropped")
	}
	for _, member := range members {
		member.releaseInbox(&member.inbox)
	}
	if !tryEnqueue(members[0], len(data)) {
		t.Error("the largest entry was dropped after the inboxes were processed")
	}
}
