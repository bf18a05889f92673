package peer

import (
	"sync"
	"sync/atomic"

	"github.com/kiwave/kvgate/internal/storage/lifecycle"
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
		batch := &wire.PeerBatch{Envelope: p.set.BuildEnvelope(p.ID), Sequence: o.sequence, Messages: remaining[:count]}
		// A lost batch is resent by the leader's next tick, or by the next floor query.
		_ = links.raft.Send(wire.Method_METHOD_PEER_BATCH, batch)
		remaining = remaining[count:]
	}
	clear(o.sending)
}
