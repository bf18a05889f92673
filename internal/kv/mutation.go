package kv

import (
	"cmp"
	"strconv"

	"github.com/kiwave/kvgate/internal/kv/layout"
	"github.com/kiwave/kvgate/internal/wire"
)

// maxIntegerBytes is the length of math.MinInt64 in decimal.
const maxIntegerBytes = 20

// applyMutation changes the pending rows. An operation that fails changes nothing.
func (b *Batch) applyMutation(target partition, operation *wire.Operation) (*wire.Result, error) {
	b.getBatchRows()
	b.shard.valueChanges.recordWrite(target, operation, b.state.AppliedIndex)
	if operation.Type == wire.OpRedisWrite {
		return b.applyRedisProgram(target, operation)
	}
	if operation.Type == wire.OpAtomicBatch {
		return b.applyAtomicBatch(target, operation.GetOptions().GetOperations())
	}
	if operation.GetOptions().GetPurge() && wire.RulePurge.IsActive(b.state.EntryVersion) {
		return b.applyPurge(target, operation)
	}
	return b.applySingleMutation(target, operation)
}

// getBatchRows returns the overlay that the batch commits, and creates it on first use.
func (b *Batch) getBatchRows() *overlay {
	if b.view.pendingRows == nil {
		b.view.pendingRows = newOverlay(nil)
	}
	return cmp.Or(b.view.pendingRows.parent, b.view.pendingRows)
}

// A savepoint is the state before an operation that may be undone.
type savepoint struct {
	lastVersion uint64
	watches     []*wire.Watch
}

// startChanges directs the following writes to an overlay of their own, until keepChanges or undoChanges. So undoing
// them takes no time that grows with the rest of the batch.
func (b *Batch) startChanges() savepoint {
	b.view.pendingRows = newOverlay(b.view.pendingRows)
	b.change.setSavepoint()
	return savepoint{b.state.LastVersion, b.state.Watches}
}

func (b *Batch) keepChanges() error {
	defer b.releaseChanges()
	return b.view.pendingRows.mergeIntoParent()
}

func (b *Batch) undoChanges(saved savepoint) {
	b.change.undoEffects()
	b.releaseChanges()
	if b.state.LastVersion = saved.lastVersion; wire.RuleExactWatchEnds.IsActive(b.state.EntryVersion) {
		b.state.Watches = saved.watches
	}
}

func (b *Batch) releaseChanges() {
	changes := b.view.pendingRows
	b.view.pendingRows = changes.parent
	changes.release()
}

func (b *Batch) applyAtomicBatch(target partition, operations []*wire.Operation) (*wire.Result, error) {
	saved := b.startChanges()
	results, copyLimitBytes := make([]*wire.Result, len(operations)), b.progress.CopiedValueBytes+maxCopiedValueBytes
	for index, operation := range operations {
		result, err := b.applySingleMutation(target, operation)
		if err != nil {
			return nil, err
		}
		if b.meter.IsExceeded() {
			b.undoChanges(saved)
			return b.newWorkLimitResult(), nil
		}
		if b.progress.CopiedValueBytes > copyLimitBytes {
			result = wire.NewFailure(wire.CodeTooLarge, "the atomic batch changes the TTL of more than %d bytes of values", maxCopiedValueBytes)
		}
		if result.Code != wire.CodeOK {
			b.undoChanges(saved)
			failure := wire.NewFailure(result.Code, "operations[%d]: %s", index, result.Detail.Message)
			if wire.RuleFailedIndex.IsActive(b.state.EntryVersion) {
				failure.Detail.FailedIndex = new(uint32(index))
			}
			return failure, nil
		}
		results[index] = result
	}
	return &wire.Result{Detail: &wire.ResultDetail{Results: results}}, b.keepChanges()
}

func (b *Batch) applySingleMutation(target partition, operation *wire.Operation) (*wire.Result, error) {
	if operation.Type == wire.OpAppend && wire.RuleAppend.IsActive(b.state.EntryVersion) {
		return b.applyAppend(target, operation)
	}
	key := b.memory.keepAppended(target.appendRowKey(b.memory.encoded, operation.SortKey))
	if operation.Type == wire.OpPut {
		if err := b.observeCopiedRow(key, operation); err != nil {
			return nil, err
		}
	}
	switch kind := operation.Type; {
	case kind == wire.OpPut || kind == wire.OpDelete || kind == wire.OpIncrement || kind == wire.OpSetTTL && wire.RuleSetTTL.IsActive(b.state.EntryVersion):
		return b.applyRowMutation(key, operation)
	case kind == wire.OpCheck && wire.RuleChecks.IsActive(b.state.EntryVersion):
		return b.applyRowMutation(key, operation)
	case kind != wire.OpDeleteRange:
		return wire.NewFailure(wire.CodeInvalidArgument, "operation type=%d is not valid here", operation.Type), nil
	case !b.meter.ChargeWrite(len(key)):
		return b.newWorkLimitResult(), nil
	}
	b.endWatchRow(key)
	b.deletePrefix(key)
	// A non-empty prefix could match the elements of a list without its header.
	if len(operation.SortKey) == 0 && wire.RuleLists.IsActive(b.state.EntryVersion) {
		target.namespaceID |= wire.ListNamespaceBit
		b.deletePrefix(target.encodeRowKey(nil))
	} else {
		b.noteRowDeletion(key)
	}
	return &wire.Result{}, nil
}

func (b *Batch) applyRowMutation(key []byte, operation *wire.Operation) (*wire.Result, error) {
	options := operation.Options
	var previous layout.Row
	if readsRow(operation) {
		stored, valueBytes, err := b.getPreviousRow(key, operation)
		if err != nil {
			return nil, err
		}
		if stored.IsLive(b.state.TimeMs) {
			previous = stored
		} else {
			valueBytes = 0
		}
		if !b.meter.ChargeRead(len(key) + valueBytes) {
			return b.newWorkLimitResult(), nil
		}
	}
	if failure := checkCondition(operation, previous.Version); failure != nil {
		return failure, nil
	}
	if operation.Type == wire.OpCheck {
		return &wire.Result{Version: previous.Version, ExpiresAtMs: previous.ExpiresAtMs}, nil
	}
	writtenBytes := len(key) + len(operation.Value)
	if operation.Type == wire.OpSetTTL {
		writtenBytes += len(previous.Value)
	}
	if !b.meter.ChargeWrite(writtenBytes) {
		return b.newWorkLimitResult(), nil
	}
	switch operation.Type {
	case wire.OpDelete:
		if previous.Version != 0 {
			b.noteRowDeletion(key)
			b.deleteRow(key)
		}
		return &wire.Result{Version: previous.Version}, nil
	case wire.OpIncrement:
		return b.applyIncrement(key, operation, previous), nil
	case wire.OpSetTTL:
		return b.applySetTTL(key, operation, previous), nil
	default:
		if expiresAtMs := options.GetExpiresAtMs(); expiresAtMs != 0 {
			isHashExpiry := options.IsHashExpiry && wire.RulePutHashExpiry.IsActive(b.state.EntryVersion)
			return b.storeRow(key, layout.Row{Value: operation.Value, ExpiresAtMs: expiresAtMs, IsHashExpiry: isHashExpiry}, 0), nil
		}
		return b.storeRow(key, layout.Row{Value: operation.Value}, options.GetTtlMs()), nil
	}
}

// storeRow is putRow with a new expiry time, unless ttlMs is 0. It returns the result of the write.
func (b *Batch) storeRow(key []byte, updated layout.Row, ttlMs uint64) *wire.Result {
	if ttlMs == 0 && updated.ExpiresAtMs == 0 {
		ttlMs = b.defaultTTLMs
	}
	if ttlMs != 0 {
		updated.ExpiresAtMs, updated.IsHashExpiry = b.ttlStartMs+ttlMs, false
	}
	b.putRow(key, updated)
	result := &wire.Result{Version: b.state.LastVersion}
	if wire.RuleExpiryInResults.IsActive(b.state.EntryVersion) {
		result.ExpiresAtMs = updated.ExpiresAtMs
	}
	return result
}

// putRow gives updated the next version, and returns the result of overlay.setRow.
func (b *Batch) putRow(key []byte, updated layout.Row) (replaced layout.Row) {
	b.state.LastVersion++
	updated.Version = b.state.LastVersion
	return b.storeVersionedRow(key, updated, b.state.TimeMs)
}

// storeVersionedRow is putRow for a row that has its version, and was written at timeMs.
func (b *Batch) storeVersionedRow(key []byte, updated layout.Row, timeMs uint64) (replaced layout.Row) {
	b.endWatchesOfRow(key)
	b.change.addRow(key, updated)
	return b.view.pendingRows.setRow(key, b.adaptToHashHeader(key, updated, timeMs))
}

// deleteRow, deletePrefix and putRow are the only ways in which a client's write changes rows, so that the feed misses none.
func (b *Batch) deleteRow(key []byte) {
	b.endWatchRow(key)
	b.change.addRow(key, layout.Row{})
	b.view.pendingRows.setRow(key, layout.Row{})
}

func (b *Batch) deletePrefix(prefix []byte) {
	b.change.addPrefixDeletion(prefix)
	b.view.pendingRows.deletePrefix(prefix)
}

// checkCondition returns nil if the operation's condition holds. A version of 0 means an absent key.
func checkCondition(operation *wire.Operation, version uint64) *wire.Result {
	options, sortKey := operation.Options, operation.SortKey
	switch {
	case options.GetIfAbsent() && version != 0:
		return wire.NewFailure(wire.CodeConditionFailed, "sort_key=%q has version=%d, expected it to be absent", sortKey, version)
	case options.GetIfVersion() != 0 && version == 0:
		return wire.NewFailure(wire.CodeConditionFailed, "sort_key=%q is absent, expected version=%d", sortKey, options.IfVersion)
	case options.GetIfVersion() != 0 && version != options.IfVersion:
		return wire.NewFailure(wire.CodeConditionFailed, "sort_key=%q has version=%d, expected version=%d", sortKey, version, options.IfVersion)
	case options.GetIfPresent() && version == 0:
		return wire.NewFailure(wire.CodeConditionFailed, "sort_key=%q is absent, expected it to be present", sortKey)
	}
	return nil
}

func (b *Batch) applyIncrement(key []byte, operation *wire.Operation, previous layout.Row) *wire.Result {
	var current int64
	if previous.Version != 0 {
		var ok bool
		if current, ok = parseCanonicalInteger(previous.Value); !ok {
			return wire.NewFailure(wire.CodeNotAnInteger, "the value of sort_key=%q is not a canonical 64-bit decimal integer", operation.SortKey)
		}
	}
	delta := operation.GetOptions().GetDelta()
	sum := current + delta
	if (sum > current) != (delta > 0) {
		return wire.NewFailure(wire.CodeIntegerOverflow, "increment=%d overflows value=%d of sort_key=%q", delta, current, operation.SortKey)
	}
	if options := operation.Options; options.HasMinimum() && sum < *options.Minimum && wire.RuleMinimum.IsActive(b.state.EntryVersion) {
		return wire.NewFailure(wire.CodeConditionFailed, "increment=%d would change value=%d of sort_key=%q to %d, which is below minimum=%d",
			delta, current, operation.SortKey, sum, *options.Minimum)
	}
	value := strconv.AppendInt(nil, sum, 10)
	ttlMs := operation.GetOptions().GetTtlMs()
	if ttlMs == 0 && previous.Version == 0 && wire.RuleInitialTTL.IsActive(b.state.EntryVersion) {
		ttlMs = operation.GetOptions().GetInitialTtlMs()
	}
	result := b.storeRow(key, layout.Row{Value: value, ExpiresAtMs: previous.ExpiresAtMs, IsHashExpiry: previous.IsHashExpiry}, ttlMs)
	result.Value = value
	return result
}

// parseCanonicalInteger accepts only what strconv.FormatInt produces: no "+1", "01" or "-0".
func parseCanonicalInteger(text []byte) (int64, bool) {
	if len(text) > maxIntegerBytes {
		return 0, false
	}
	value, err := strconv.ParseInt(string(text), 10, 64)
	var buffer [maxIntegerBytes]byte
	return value, err == nil && string(strconv.AppendInt(buffer[:0], value, 10)) == string(text)
}
