package replica

import (
	"sync"
	"sync/atomic"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/kiwave/kvgate/internal/storage/peer"
)

// Raft resends the messages that are dropped at these limits.
const (
	// maxInboxMessages bounds the peer messages that wait for one replica.
	maxInboxMessages = 4096
	// maxInboxBytes bounds the entries that wait for all replicas of a node, since Raft's flow control is per shard.
	maxInboxBytes = 48 << 20
	// Inboxes of up to maxSmallInboxBytes have a reserve, so replicas that catch up do not cost the others their entries.
	inboxReserveBytes, maxSmallInboxBytes = 16 << 20, 256 << 10
)

// mailbox collects the input of a replica from any goroutine, and allows one pass at a time.
type mailbox struct {
	mutex   sync.Mutex
	waiting inbox
	// isScheduled is true while the replica is in a queue of the scheduler, or in a pass.
	isScheduled bool
}

// addInput calls add under the mutex. If it returns true, the caller must start a pass.
func (m *mailbox) addInput(add func(waiting *inbox)) (wasIdle bool) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	add(&m.waiting)
	wasIdle = !m.isScheduled
	m.isScheduled = true
	return wasIdle
}

// takeInput exchanges the waiting input with the empty input, if canTake accepts it. Otherwise the caller must start another pass.
func (m *mailbox) takeInput(input *inbox, canTake func(waiting *inbox) bool) bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if !canTake(&m.waiting) {
		return false
	}
	*input, m.waiting = m.waiting, *input
	return true
}

// finishPass calls hasOwnWork under the mutex. If it returns true, the caller must start another pass.
func (m *mailbox) finishPass(hasOwnWork func() bool) (hasWork bool) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.isScheduled = hasOwnWork() || !m.waiting.isEmpty()
	return m.isScheduled
}

// inbox is the input of one processing pass.
type inbox struct {
	messages []peer.Message
	durable  []durableResponse
	writes   []*Write
	tasks    []func()
	tick     bool
	// entryBytes is the size of the entries in messages. It counts in the total of the node.
	entryBytes int64
}

// durableResponse tells rawNode that its log write is on disk.
type durableResponse struct {
	rawNode *raft.RawNode
	message *raftpb.Message
}

func (i *inbox) isEmpty() bool {
	return len(i.messages)+len(i.durable)+len(i.writes)+len(i.tasks) == 0 && !i.tick
}

// tryAddMessage counts the message's entries in nodeBytes, or drops it. It compares the bytes before them with the
// limit, so that smaller appends cannot starve a large one.
func (i *inbox) tryAddMessage(message peer.Message, nodeBytes *atomic.Int64) bool {
	sizeBytes, limitBytes := int64(0), int64(maxInboxBytes)
	for _, entry := range message.Raft.GetEntries() {
		sizeBytes += int64(len(entry.Data))
	}
	if i.entryBytes+sizeBytes <= maxSmallInboxBytes {
		limitBytes += inboxReserveBytes
	}
	if len(i.messages) >= maxInboxMessages || sizeBytes > 0 && nodeBytes.Load() >= limitBytes {
		return false
	}
	i.messages = append(i.messages, message)
	i.entryBytes += sizeBytes
	nodeBytes.Add(sizeBytes)
	return true
}

// release empties an inbox that has been processed.
func (i *inbox) release(nodeBytes *atomic.Int64) {
	nodeBytes.Add(-i.entryBytes)
	clear(i.messages)
	clear(i.durable)
	clear(i.writes)
	*i = inbox{messages: i.messages[:0], durable: i.durable[:0], writes: i.writes[:0]}
}
