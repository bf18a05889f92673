package replica

import (
	"sync/atomic"
	"testing"

	"github.com/kiwave/kvgate/internal/storage/peer"
	"github.com/kiwave/kvgate/internal/wire"
)

func TestInboxesOfAllReplicasShareOneLimit(t *testing.T) {
	var nodeBytes atomic.Int64
	data := make([]byte, wire.MaxBatchBytes)
	tryEnqueue := func(member *inbox, entryBytes int) bool {
		message := &wire.PeerMessage{Raft: &wire.RaftMessage{Entries: []*wire.LogEntry{{Data: data[:entryBytes]}}}}
		return member.tryAddMessage(peer.Message{PeerMessage: message}, &nodeBytes)
	}
	var members []*inbox
	queuedBytes := 0
	for range 128 {
		member := &inbox{}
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
	if !tryEnqueue(members[0], 0) || !tryEnqueue(&inbox{}, 1<<10) {
		t.Error("a message without data, or a small append of another shard, was dropped")
	}
	for _, member := range members {
		member.release(&nodeBytes)
	}
	if !tryEnqueue(members[0], len(data)) {
		t.Error("the largest entry was dropped after the inboxes were processed")
	}
}
