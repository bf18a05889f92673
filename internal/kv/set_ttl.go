package kv

import (
	"bytes"
	"fmt"

	"github.com/kiwave/kvgate/internal/kv/layout"
	"github.com/kiwave/kvgate/internal/wire"
)

// A row holds its value and its expiry time, so a TTL change copies the value. maxCopiedValueBytes keeps a small
// request from doing much more work than the largest batch of puts.
const maxCopiedValueBytes = wire.MaxBatchBytes

func (b *Batch) applySetTTL(key []byte, operation *wire.Operation, previous layout.Row) *wire.Result {
	if previous.Version == 0 {
		return wire.NewFailure(wire.CodeNotFound, "sort_key=%q is absent", operation.SortKey)
	}
	b.progress.CopiedValueBytes += int64(len(previous.Value))
	return b.storeRow(key, layout.Row{Value: bytes.Clone(previous.Value)}, operation.GetOptions().GetTtlMs())
}

// newCopyLimitRefusal returns the result of every write that follows the limit in a request. Those writes leave no
// record, and a resend of them keeps the order of the writes to each key.
func newCopyLimitRefusal() *wire.Result {
	return wire.NewRefusal(wire.CodeOverloaded, 0, copyLimitMessage)
}

var copyLimitMessage = fmt.Sprintf("earlier operations of the request changed the TTL of more than %d bytes of values", maxCopiedValueBytes)
