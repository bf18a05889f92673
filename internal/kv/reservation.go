package kv

import (
	"github.com/kiwave/kvgate/internal/kv/layout"
	"github.com/kiwave/kvgate/internal/wire"
)

// minReservedValueBytes is the length from which a get reserves its value before it copies it. The caller
// of Read accounts for shorter ones together.
const minReservedValueBytes = 16 << 10

// A Reserver grants the memory of read results.
type Reserver interface {
	// Reserve returns nil if it grants sizeBytes more, and otherwise the read's result.
	Reserve(sizeBytes int) (refusal *wire.Result)
}

// A ReplyReserver grants the memory of scan pages and Redis replies, whose size shows while they are built.
type ReplyReserver interface {
	// ResizeReply returns nil if it raises a grant of previousBytes to sizeBytes. Otherwise it ends the
	// grant, and returns the read's result, which has a Detail.
	ResizeReply(previousBytes, sizeBytes int) (refusal *wire.Result)
}

// reserveReply returns nil if the call's reply may grow to sizeBytes, and otherwise a refusal. The caller of Read
// accounts for a remainder below minReservedValueBytes.
func (c *ReadCall) reserveReply(sizeBytes int) (refusal *wire.Result) {
	if c.ReplyReserver == nil || sizeBytes-c.reservedReplyBytes < minReservedValueBytes {
		return nil
	}
	if refusal, c.reservedReplyBytes = c.ReplyReserver.ResizeReply(c.reservedReplyBytes, sizeBytes), sizeBytes; refusal != nil {
		c.reservedReplyBytes = 0
	}
	return refusal
}

// reserveValue reports whether the get may copy the value of stored. Otherwise it has set the result.
func (step *readStep) reserveValue(stored layout.Row) bool {
	call := step.call
	if len(stored.Value) < minReservedValueBytes || call.Reserver == nil || !stored.IsLive(step.state.TimeMs) || stored.IsExpired(call.NowMs) {
		return true
	}
	refusal := call.Reserver.Reserve(len(stored.Value))
	if refusal != nil {
		setResult(call.Result, refusal)
	}
	return refusal == nil
}
