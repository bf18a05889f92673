package kv

import (
	"bytes"
	"math"
	"time"

	"github.com/kiwave/kvgate/internal/kv/layout"
	"github.com/kiwave/kvgate/internal/wire"
)

// The sequence number of an appended row is its first version. The shard's counter of versions only increases, across
// leaders, splits, restores and forced reconfigurations, and no delete lowers it. It does not follow rows that are copied
// from another shard with puts, so this file raises it for those. See journal/append.md.

const (
	// maxSequenceLeadMs is how far a sequence number, read as a time in nanoseconds, may be ahead of the shard's time. A restore
	// and trust-survivors continue from the time, so it must be less than they take. Otherwise one client's key could make
	// every namespace of the shard use versions that follow those of the recovered shard.
	maxSequenceLeadMs         = 1000
	nanosecondsPerMillisecond = uint64(time.Millisecond)
)

// applyAppend stores the value under the next sequence number, unless a live row of the prefix would follow it.
func (b *Batch) applyAppend(target partition, operation *wire.Operation) (*wire.Result, error) {
	prefix := operation.SortKey
	sortKey := wire.FormatSequenceKey(prefix, b.state.LastVersion+1)
	lastSortKey, err := b.findLastSortKey(target, prefix, sortKey)
	if err != nil {
		return nil, err
	}
	// The result and the request record have the sort key too.
	if !b.meter.ChargeBytes(len(sortKey)) {
		return b.newWorkLimitResult(), nil
	}
	if lastSortKey != nil {
		// The sort key can continue after its sequence number, as that of a reaction to a message would.
		if sequence, ok := wire.ParseSequenceKey(lastSortKey[:min(len(sortKey), len(lastSortKey))]); ok {
			b.skipCopiedSequence(sequence)
			sortKey = wire.FormatSequenceKey(prefix, b.state.LastVersion+1)
		}
		if bytes.Compare(sortKey, lastSortKey) <= 0 {
			return wire.NewFailure(wire.CodeConditionFailed,
				"an append to prefix=%q would sort before the existing sort_key=%q; delete that row or use another prefix",
				prefix, lastSortKey), nil
		}
	}
	put := &wire.Operation{Type: wire.OpPut, SortKey: sortKey, Value: operation.Value, Options: operation.Options}
	result, err := b.applyRowMutation(b.memory.keepAppended(target.appendRowKey(b.memory.encoded, sortKey)), put)
	if err == nil && result.Code == wire.CodeOK {
		result.Value = sortKey
	}
	return result, err
}

// findLastSortKey returns a copy of the highest sort key with prefix, from start on, that has a live row, or nil.
// The range is nearly always empty, also of dead rows, because no append has used it yet.
func (b *Batch) findLastSortKey(target partition, prefix, start []byte) ([]byte, error) {
	lower := target.encodeRowKey(start)
	sortKeyOffset := len(lower) - len(start)
	upper := layout.GetPrefixEnd(lower[:sortKeyOffset+len(prefix)])
	keys := scanRange{lower: lower, upper: upper, reverse: true, maxKeyCount: unlimitedKeyCount}
	b.meter.ChargeRead(len(lower))
	scanner, err := b.view.startScan(b.shard, readStep{state: b.state, batch: b}, keys)
	if err != nil {
		return nil, err
	}
	defer scanner.stop()
	for {
		position, err := scanner.readNext()
		if err != nil || position.state == cursorExhausted {
			return nil, err
		}
		if position.row.IsLive(b.state.TimeMs) {
			b.meter.ChargeRead(len(position.key) + len(position.row.Value))
			return bytes.Clone(position.key[sortKeyOffset:]), nil
		}
	}
}

// observeCopiedRow raises the counter if a put would create the row at key, and an append could have assigned its sort key.
// A reader may stop at that row, so later appends must follow it even after it is deleted.
func (b *Batch) observeCopiedRow(key []byte, put *wire.Operation) error {
	sequence, ok := wire.ParseSequenceKey(put.SortKey)
	if !ok || !wire.RuleAppend.IsActive(b.state.EntryVersion) {
		return nil
	}
	stored, err := b.getRow(key)
	switch {
	case err != nil:
		return err
	case stored.IsLive(b.state.TimeMs):
		b.meter.ChargeRead(len(key) + len(stored.Value))
	default:
		b.meter.ChargeRead(len(key))
		b.skipCopiedSequence(sequence)
	}
	return nil
}

// skipCopiedSequence raises the counter to a sequence number from another shard, unless that is too far ahead. Like a restore, it
// also raises it to the time in nanoseconds: a reader may have seen later rows there, which were deleted before the copy.
func (b *Batch) skipCopiedSequence(sequence uint64) {
	timeMs := min(b.state.TimeMs, math.MaxInt64/nanosecondsPerMillisecond-maxSequenceLeadMs)
	b.state.LastVersion = max(b.state.LastVersion, timeMs*nanosecondsPerMillisecond)
	if sequence <= (timeMs+maxSequenceLeadMs)*nanosecondsPerMillisecond {
		b.state.LastVersion = max(b.state.LastVersion, sequence)
	}
}
