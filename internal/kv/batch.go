package kv

import (
	"bytes"
	"fmt"
	"time"

	"github.com/kiwave/kvgate/internal/kv/cache"
	"github.com/kiwave/kvgate/internal/kv/layout"
	"github.com/kiwave/kvgate/internal/wire"
)

// minDeletedExpiredBytes is the length from which a batch deletes an expired value that it has loaded.
const minDeletedExpiredBytes = 4 << 10

// A Batch applies consecutive log entries of one shard and commits them atomically, unless AllowParts is called.
// It holds no resource, so it can be dropped instead of committed, and must be after an error.
type Batch struct {
	applyState
	shard *Shard
	// state is private to the batch until Commit publishes it.
	state  *wire.ShardState
	view   view
	memory *batchMemory
	// meter is that of the current write.
	meter wire.WorkMeter
	// childStates are those of the shards that the batch splits off.
	childStates []*wire.ShardState
	// redisWorkBytes is the cost of the last Redis program.
	redisWorkBytes int
	// isTrial is set while a prepared Redis program runs without effect.
	isTrial bool
	// discard is nil unless the batch discards an unfinished restore.
	discard *discard
	// convertedRange is nil unless the batch ends the conversion of legacy records. It covers the children of later splits.
	convertedRange *wire.HashRange
	// compactedPrefixes are those of deleted keys whose bytes must leave the disk soon.
	compactedPrefixes [][]byte
	// purgedHashes has the hashes of the partitions that the batch has purged.
	purgedHashes map[uint64]bool
	// deletionPrefixes are those of the expiry requests that the batch's deletes need.
	deletionPrefixes [][]byte
	// changesCursor is set if the batch writes or deletes the cursor of an entry that is committed in parts.
	changesCursor bool
	// pointDeletionBytes counts toward maxPointDeletionBytes.
	pointDeletionBytes int
	// change is nil unless the current write belongs to a namespace with a feed.
	change *changeRecorder
	// firstKeptChangeHour is 0 unless the batch trims the change table.
	firstKeptChangeHour uint32
	// trimsChangesWithinHour is set if the batch expires some changes of an hour that it keeps.
	trimsChangesWithinHour bool
}

// applyState is the part of a Batch that outlasts the commit of a part.
type applyState struct {
	// isPartFull is nil unless AllowParts has been called.
	isPartFull func(memoryBytes int) bool
	// previousIndex and previousTerm are those of the entry before the current one.
	previousIndex, previousTerm uint64
	// ttlStartMs is the time at which the TTLs of the current command start.
	ttlStartMs uint64
	// laterClockMs is that of the current command.
	laterClockMs uint64
	progress     entryProgress
	// opaqueIDs is from the current request.
	opaqueIDs opaqueIDOptions
	// defaultTTLMs is from the current request.
	defaultTTLMs uint64
	// takenFragmentCount is the number of staged fragments that the end of the current entry deletes.
	takenFragmentCount uint32
	// resultBytes is the cost of the results that the caller holds. It is local to the leader.
	resultBytes int
}

// NewBatch returns an empty batch. A shard has at most one batch at a time.
func (sh *Shard) NewBatch() *Batch {
	memory := batchMemoryPool.Get().(*batchMemory)
	rows := view{db: sh.store.db, buffer: sh.buffer, pendingRecords: &memory.records}
	rows.selectFilters(sh.store.engine)
	b := &Batch{shard: sh, memory: memory, view: rows, state: copyState(sh.State())}
	b.view.auxiliary = &memory.auxiliary
	b.view.auxiliary.start(&b.view, sh, sourceLatest, cache.NoFill)
	return b
}

// SetDescriptor replaces the shard's descriptor with a copy of descriptor.
func (b *Batch) SetDescriptor(descriptor *wire.ShardDescriptor) {
	if !descriptor.GetHashRange().EqualVT(b.state.Shard.HashRange) || descriptor.ShardId != b.state.Shard.ShardId {
		panic(fmt.Sprintf("kv: descriptor=%v changes the ID or hash range of %v", descriptor, b.state.Shard))
	}
	b.state.Shard = descriptor.CloneVT()
}

// SetPendingReconfiguration sets that field of the state to a copy of request, which is nil once the reconfiguration is complete.
func (b *Batch) SetPendingReconfiguration(request *wire.ForceReconfiguration) {
	b.state.PendingReconfiguration = request.CloneVT()
}

// GetState returns the state that the batch would commit. The result must not be modified, and changes with the batch.
func (b *Batch) GetState() *wire.ShardState {
	return b.state
}

// SkipVersions leaves the next count key versions unused, and invalidates the cursors of the shard's feeds.
func (b *Batch) SkipVersions(count uint64) {
	b.raiseLastVersion(b.state.LastVersion + count)
}

// Apply executes the log entry at index. A nil command only advances the applied index. The results
// are indexed by request, then by operation, and are nil unless needResults is set. The memory of
// command must stay unchanged until Commit returns. An error means an I/O failure, corruption, or a
// command that this release cannot decode.
func (b *Batch) Apply(index, term uint64, command *wire.Command, needResults bool) ([][]*wire.Result, error) {
	if index <= b.state.AppliedIndex {
		panic(fmt.Sprintf("kv: shard_id=%d: index=%d is not above applied_index=%d", b.state.Shard.ShardId, index, b.state.AppliedIndex))
	}
	b.previousIndex, b.previousTerm = b.state.AppliedIndex, b.state.AppliedTerm
	b.state.AppliedIndex, b.state.AppliedTerm = index, term
	b.startEntry()
	defer b.finishEntry()
	if command == nil {
		return nil, nil
	}
	if err := b.shard.store.engine.Acquire(); err != nil {
		return nil, err
	}
	defer b.shard.store.engine.Release()
	b.advanceTime(command.TimeMs)
	b.ttlStartMs, b.laterClockMs = max(b.state.TimeMs, command.TtlStartMs), command.LaterClockMs
	results, err := b.applyCommand(command, needResults)
	if err = b.view.closeIterator(err); err != nil {
		return nil, fmt.Errorf("apply index=%d to shard_id=%d: %w", index, b.state.Shard.ShardId, err)
	}
	return results, nil
}

func (b *Batch) advanceTime(timeMs uint64) {
	const retentionMs = uint64(wire.RequestIDRetention / time.Millisecond)
	b.state.TimeMs = max(b.state.TimeMs, timeMs)
	b.endExpiredWatches()
	if b.state.TimeMs > retentionMs {
		b.state.RequestWatermarkMs = max(b.state.RequestWatermarkMs, (b.state.TimeMs-retentionMs)/hourMs*hourMs)
	}
}

func (b *Batch) applyCommand(command *wire.Command, needResults bool) (results [][]*wire.Result, err error) {
	if err := b.adoptEntryVersion(command); err != nil {
		return nil, err
	}
	b.raiseLastVersion(command.MinLastVersion)
	b.applyFeedSettings(command.Feeds)
	b.trimChanges(command.FirstKeptChangeHour)
	b.trimChangesThrough(command.LastExpiredChangeVersion)
	b.dropNamespaces(command.DroppedNamespaces)
	if command.MigrateRecords && b.progress.OperationCount == 0 {
		if err := b.migrateRecords(); err != nil {
			return nil, err
		}
	}
	if b.progress.OperationCount == 0 {
		if err := b.deleteUnusedHeaders(command.UnusedHashHeaders); err != nil {
			return nil, err
		}
	}
	if needResults {
		results = make([][]*wire.Result, len(command.Requests))
	}
	var position int64
	for requestIndex, request := range command.Requests {
		if needResults {
			results[requestIndex] = make([]*wire.Result, len(request.Operations))
		}
		current := newAppliedRequest(request, needResults)
		current.isMarked = b.applyCacheChange(request.CacheChange)
		b.opaqueIDs = opaqueIDOptions{request.OpaqueIdRetentionHours, request.RejectsOpaqueIds, request.UnrecordedIndex}
		b.defaultTTLMs = request.DefaultTtlMs
		for operationIndex, operation := range request.Operations {
			// A part that was committed before a restart has applied the first operations.
			if position++; position <= b.progress.OperationCount {
				continue
			}
			if err := b.commitPartIfFull(); err != nil {
				return nil, err
			}
			if b.progress.OperationCount = position; operationIndex == 0 {
				b.progress.startRequest(request)
			}
			result, err := b.applyOperation(&current, operation)
			if err == nil && result.GetCode() == wire.CodeInvalidArgument {
				err = checkRejectedProgram(command, operation)
			}
			if err != nil {
				return nil, err
			}
			if needResults {
				results[requestIndex][operationIndex] = result
			}
		}
	}
	return results, nil
}

// getRow is view.getRow through the row cache, and resolves the row. Only this batch can change the shard, so any
// iterator is current.
func (b *Batch) getRow(key []byte) (layout.Row, error) {
	if pending, found := b.view.pendingRows.getRow(key); found {
		return b.view.auxiliary.resolveRowAt(key, pending), nil
	}
	stored, epoch, found := b.shard.cache.GetRow(key, &b.shard.applyBuffers)
	if !found {
		var err error
		if stored, err = b.view.getRow(key); err != nil {
			return stored, err
		}
		b.shard.cache.FillRow(key, stored, epoch, &b.shard.applyBuffers)
	}
	stored = b.view.auxiliary.resolveRowAt(key, stored)
	// No meter may count a dead row, so each large one is loaded only once.
	if len(stored.Value) >= minDeletedExpiredBytes && stored.IsExpired(b.state.GetFinalTimeMs(layout.GetNamespaceID(key))) {
		b.getBatchRows().setRow(bytes.Clone(key), layout.Row{})
	}
	return stored, nil
}

func (b *Batch) applyRead(source namespace, operation *wire.Operation, budget *responseBudget) (*wire.Result, error) {
	hash := operation.RoutingHash(source.shardKey)
	call := ReadCall{Shard: b.shard, Hash: hash, Operation: operation, TTLStartMs: b.ttlStartMs, Result: &wire.Result{}}
	b.view.arena.expectedValueCount = 0
	return call.Result, b.view.executeRead(source.id, readStep{call: &call, state: b.state, cacheEpoch: cache.NoFill, batch: b}, budget)
}
