package transport

import (
	"bytes"
	"sync/atomic"

	"github.com/kiwave/kvgate/internal/quota"
	"github.com/kiwave/kvgate/internal/wire"
)

// decoder turns a byte stream, split at arbitrary offsets, into messages. It does no I/O and keeps
// no reference to its input. At most one fragmented message is incomplete at a time.
type decoder struct {
	maxMessageBytes int
	// grant, if set, has the methods whose payloads are kept. The other messages go to discard.
	grant *wire.Grant
	// deliver owns payload. Its error stops decoding.
	deliver func(h header, payload []byte) error
	// retainPayload, if set, replaces the copy of a payload that arrived in one read. deliver follows at
	// once, while data is still valid.
	retainPayload func(h header, data []byte) []byte
	// deliverFragments replaces deliver for a fragmented message of unorderedKind, and owns fragments.
	unorderedKind    frameKind
	deliverFragments func(h header, fragments *fragmentBuffer) error
	// discard replaces deliver for a message that the budget of the charges did not cover.
	discard func(h header) error
	// selectPool, if set, returns the pool of a fragmented message at its first fragment.
	selectPool func(h header) *quota.Pool
	// beforeJoin, if set, precedes the joining of fragments in decode, which takes up to milliseconds.
	beforeJoin func(sizeBytes int)

	headerBuffer [headerBytes]byte
	headerSize   int

	// The frame in progress, valid once headerSize is headerBytes.
	frame          header
	flags          uint8
	remainingBytes int
	payload        []byte
	// frameCharge covers payload, if that takes several reads.
	frameCharge      quota.Charge
	isFrameDiscarded bool

	// The fragmented message in progress. Its kind is 0 if there is none.
	fragmented header
	fragments  fragmentBuffer

	// heldMessageID is not 0 while an incomplete message is charged. Any goroutine may read it.
	heldMessageID atomic.Uint64
	messageCount  uint64
}

// decode consumes all of data. After an error the decoder must not be used again.
func (d *decoder) decode(data []byte) error {
	for len(data) > 0 {
		if d.headerSize < headerBytes {
			size := copy(d.headerBuffer[d.headerSize:], data)
			data = data[size:]
			if d.headerSize += size; d.headerSize < headerBytes {
				return nil
			}
			if err := d.beginFrame(); err != nil {
				return err
			}
		}
		size := min(len(data), d.remainingBytes)
		d.consumePayload(data[:size])
		data = data[size:]
		if d.remainingBytes == 0 {
			if err := d.endFrame(); err != nil {
				return err
			}
		}
	}
	return nil
}

func (d *decoder) beginFrame() error {
	frame, flags, payloadBytes := parseHeader(d.headerBuffer[:])
	switch {
	case frame.kind < kindRequest || frame.kind > kindFinishAck:
		return newMalformedError("kind=%d is unknown", frame.kind)
	case flags != 0 && flags != flagFragment && flags != flagFragment|flagLastFragment:
		return newMalformedError("flags=%#x is invalid", flags)
	case payloadBytes > maxFramePayloadBytes:
		return newMalformedError("length=%d exceeds the limit of %d", payloadBytes, maxFramePayloadBytes)
	case !frame.kind.hasPayload() && (payloadBytes != 0 || flags != 0):
		return newMalformedError("kind=%d has length=%d and flags=%#x, expected 0", frame.kind, payloadBytes, flags)
	}
	messageBytes := int(payloadBytes)
	if flags != 0 {
		if d.fragmented.kind != 0 && d.fragmented != frame {
			return newMalformedError("fragment of call_id=%d interrupts call_id=%d", frame.callID, d.fragmented.callID)
		}
		if d.fragmented.kind == 0 && d.selectPool != nil {
			d.fragments.charge.Pool = d.selectPool(frame)
		}
		d.fragmented = frame
		messageBytes += d.fragments.sizeBytes
	}
	if limitBytes := getMessageLimit(frame, d.maxMessageBytes); messageBytes > limitBytes {
		return newMalformedError("message has at least %d bytes, the limit is %d", messageBytes, limitBytes)
	}
	if payloadBytes > 0 && !d.grant.AllowsMethod(frame.method) {
		if flags == 0 {
			d.isFrameDiscarded = true
		} else {
			d.fragments.isDiscarded = true
		}
	}
	d.frame, d.flags, d.remainingBytes = frame, flags, int(payloadBytes)
	return nil
}

func (d *decoder) consumePayload(data []byte) {
	d.remainingBytes -= len(data)
	switch {
	case d.flags != 0:
		d.fragments.append(data)
		d.publishHeldMessage()
	case d.isFrameDiscarded:
	case d.payload == nil && d.remainingBytes == 0 && d.retainPayload != nil:
		d.payload = d.retainPayload(d.frame, data)
	case d.payload == nil && d.remainingBytes == 0:
		d.payload = bytes.Clone(data)
	case d.frameCharge.Size() == 0 && !d.frameCharge.TryAdd(len(data)+d.remainingBytes):
		d.isFrameDiscarded = true
	default:
		d.payload = appendBounded(d.payload, data, d.remainingBytes)
		d.publishHeldMessage()
	}
}

func (d *decoder) publishHeldMessage() {
	if d.frameCharge.Size()+d.fragments.charge.Size() == 0 {
		d.heldMessageID.Store(0)
	} else if d.heldMessageID.Load() == 0 {
		d.messageCount++
		d.heldMessageID.Store(d.messageCount)
	}
}

// release frees the incomplete messages of a closed connection.
func (d *decoder) release() {
	d.frameCharge.Release()
	d.fragments.releaseChunks()
}

// appendBounded appends data, and reserves capacity for the bytes that may follow. The reserve never
// exceeds the bytes already received, whatever length the peer has claimed.
func appendBounded(buffer, data []byte, maxFollowingBytes int) []byte {
	if size := len(buffer) + len(data); size > cap(buffer) {
		buffer = append(make([]byte, 0, size+min(size, maxFollowingBytes)), buffer...)
	}
	return append(buffer, data...)
}

func (d *decoder) endFrame() error {
	d.headerSize = 0
	var payload []byte
	var fragments *fragmentBuffer
	var isDiscarded bool
	switch d.flags {
	case flagFragment:
		return nil
	case 0:
		payload, isDiscarded, d.payload, d.isFrameDiscarded = d.payload, d.isFrameDiscarded, nil, false
		d.frameCharge.Release()
	default:
		if d.frame.kind == d.unorderedKind && !d.fragments.isDiscarded {
			fragments = d.fragments.moveMessage()
		} else {
			if d.beforeJoin != nil {
				d.beforeJoin(d.fragments.sizeBytes)
			}
			payload, isDiscarded = d.fragments.takeMessage()
		}
		d.fragmented = header{}
	}
	if d.heldMessageID.Load() != 0 {
		d.publishHeldMessage()
	}
	switch {
	case isDiscarded:
		return d.discard(d.frame)
	case fragments != nil:
		return d.deliverFragments(d.frame, fragments)
	default:
		return d.deliver(d.frame, payload)
	}
}
