package kv

import (
	"encoding/binary"

	"github.com/kiwave/kvgate/internal/wire"
)

// A follower serves no reads, so the row that a condition, an increment or a delete depends on is rarely
// in its caches. The leader therefore attaches those rows to the command, as of its applied index
// (journal/apply-cost.md). They change no result: a replica that cannot use them reads its own.
//
// Command.PreviousRows is a list, in order, of the operation's index in the command as a varint, and
// the sized encoding of its row, which is empty for an absent one.

func needsPreviousRow(operation *wire.Operation) bool {
	options := operation.Options
	return operation.Type == wire.OpDelete || operation.Type == wire.OpIncrement ||
		operation.Type == wire.OpPut && (options.GetIfVersion() != 0 || options.GetIfAbsent() || options.GetIfPresent())
}

// AttachPreviousRows sets command.PreviousRows. It must be called on the apply goroutine, without an
// open Batch. After an error command is unchanged and still valid.
func (sh *Shard) AttachPreviousRows(command *wire.Command) error {
	if err := sh.store.acquire(); err != nil {
		return err
	}
	defer sh.store.release()
	r := readerPool.Get().(*reader)
	r.view.db = sh.store.db
	encoded, err := sh.encodePreviousRows(&r.view, command)
	if err = r.view.closeIterator(err); err == nil && len(encoded) > 0 {
		command.PreviousRows, command.PreviousRowsIndex = encoded, sh.State().AppliedIndex
	}
	r.view.db = nil
	readerPool.Put(r)
	return err
}

func (sh *Shard) encodePreviousRows(v *view, command *wire.Command) (encoded []byte, err error) {
	index, hashRange := uint64(0), sh.State().Shard.HashRange
	for _, request := range command.Requests {
		for _, operation := range request.Operations {
			if index++; !needsPreviousRow(operation) {
				continue
			}
			target := newPartition(request.NamespaceId, operation.PartitionKey)
			if !hashRange.Contains(target.hash) {
				continue
			}
			v.keyBuffer = target.appendRowKey(v.keyBuffer[:0], operation.SortKey)
			stored, err := sh.getCommittedRow(v, v.keyBuffer)
			if err != nil {
				return nil, err
			}
			encoded = appendPreviousRow(binary.AppendUvarint(encoded, index-1), operation, stored)
		}
	}
	return encoded, nil
}

// appendPreviousRow omits the value, except for enough of it to decide an increment.
func appendPreviousRow(encoded []byte, operation *wire.Operation, stored row) []byte {
	if stored.version == 0 {
		return appendSized(encoded, nil)
	}
	var buffer [maxRowHeaderBytes + maxIntegerBytes + 1]byte
	encodedRow := stored.appendHeader(buffer[:0])
	if operation.Type == wire.OpIncrement {
		encodedRow = append(encodedRow, stored.value[:min(len(stored.value), maxIntegerBytes+1)]...)
	}
	return appendSized(encoded, encodedRow)
}

// previousRows reads the rows that are attached to the command being applied.
type previousRows struct {
	remaining []byte
	nextIndex uint64
	// operation is nil unless row is attached for the current operation.
	operation *wire.Operation
	row       row
}

// loadPreviousRows ignores rows from before the batch. Otherwise the batch holds every change since they
// were read, so a row that it has not changed is still current.
func (b *Batch) loadPreviousRows(command *wire.Command) {
	b.previous = previousRows{}
	if command.PreviousRowsIndex >= b.shard.State().AppliedIndex {
		b.previous.remaining = command.PreviousRows
	}
}

// advance must be called for each operation of the command in turn.
func (p *previousRows) advance(operation *wire.Operation) {
	p.operation, p.row = nil, row{}
	p.nextIndex++
	index, rest, ok := cutUvarint(p.remaining)
	if !ok || index != p.nextIndex-1 {
		return
	}
	var encodedRow []byte
	var err error
	if encodedRow, p.remaining, ok = cutSized(rest); len(encodedRow) > 0 {
		p.row, err = decodeRow(encodedRow)
	}
	if ok && err == nil {
		p.operation = operation
	}
}

// getPreviousRow is getRow, except that the value is valid only for an increment.
func (b *Batch) getPreviousRow(key []byte, operation *wire.Operation) (row, error) {
	if b.previous.operation != operation {
		return b.getRow(key)
	}
	if pending, found := b.view.pendingRows.getRow(key); found {
		return pending, nil
	}
	return b.previous.row, nil
}
