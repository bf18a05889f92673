package peer

import (
	"sync"
	"sync/atomic"

	"github.com/kiwave/kvgate/internal/storage/lifecycle"
	"github.com/kiwave/kvgate/internal/transport"
	"github.com/kiwave/kvgate/internal/wire"
)

const (
	// maxOutboxBytes bounds the messages that wait for one peer. Raft resends what is dropped.
	maxOutboxBytes = 64 << 20
	// batchOverheadBytes bounds the envelope and the sequence of a batch, and messageOverheadBytes the tag and the
	// length of each message in it.
	batchOverheadBytes, messageOverheadBytes = 64, 5
	// maxInlineSendBytes is what the caller of Flush encodes itself, in about 20 µs.
	maxInlineSendBytes = 2 * transport.MaxUnfragmentedBytes
)

// outbox merges the messages of all shards for one peer into few frames, in order.
type outbox struct {
	mutex    sync.Mutex
	messages []*wire.PeerMessage
	// bytes is the size of messages, none of which is empty. It changes under mutex.
	bytes atomic.Int64
	wake  lifecycle.Signal

	// sendMutex keeps the batches in order, and guards sending and sequence.
	sendMutex sync.Mutex
	sending   []*wire.PeerMessage
	sequence  uint64
}

// Enqueue adds message for the next flush. It returns false if the message was dropped.
func (p *Peer) Enqueue(message *wire.PeerMessage) bool {
	if !p.IsLive() {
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

// Flush starts sending what has been enqueued for any peer. It passes a few messages to the transport itself,
// which saves a wake-up on each leg of a write, and leaves a longer encoding to the peer's sender.
func (s *Set) Flush() {
	for _, remote := range s.List() {
		switch queuedBytes := remote.outbox.bytes.Load(); {
		case queuedBytes == 0:
		case queuedBytes <= maxInlineSendBytes && remote.outbox.sendMutex.TryLock():
			remote.sendQueuedLocked()
			remote.outbox.sendMutex.Unlock()
		default:
			remote.outbox.wake.Notify()
		}
	}
}

func (p *Peer) runSender() {
	for {
		select {
		case <-p.outbox.wake:
		case <-p.set.config.Scope.Done():
			return
		}
		p.outbox.sendMutex.Lock()
		p.sendQueuedLocked()
		p.outbox.sendMutex.Unlock()
	}
}

func (p *Peer) sendQueuedLocked() {
	o := &p.outbox
	o.mutex.Lock()
	o.sending, o.messages = o.messages, o.sending[:0]
	o.bytes.Store(0)
	o.mutex.Unlock()

	links := p.links.Load()
	for remaining := o.sending; links != nil && len(remaining) > 0; {
		count := countBatchMessages(remaining)
		o.sequence++
		batch := &wire.PeerBatch{Envelope: p.set.BuildEnvelope(p.ID), Sequence: o.sequence, Messages: remaining[:count]}
		// A lost batch is resent by the leader's next tick, or by the next floor query.
		_ = links.raft.Send(wire.Method_METHOD_PEER_BATCH, batch)
		remaining = remaining[count:]
	}
	clear(o.sending)
}

// countBatchMessages returns the length of the longest prefix of messages that fits in one frame, or else 1.
func countBatchMessages(messages []*wire.PeerMessage) int {
	sizeBytes := batchOverheadBytes
	for index, message := range messages {
		if sizeBytes += messageOverheadBytes + message.SizeVT(); sizeBytes > transport.MaxUnfragmentedBytes {
			return max(index, 1)
		}
	}
	return len(messages)
}
