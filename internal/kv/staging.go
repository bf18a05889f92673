package kv

import (
	"encoding/binary"
	"fmt"
	"math"

	"github.com/kiwave/kvgate/internal/kv/layout"
	"github.com/kiwave/kvgate/internal/wire"
)

// stagingNamespaceID holds the fragments of a shard's incomplete command. They are rows at the shard's
// first hash, so they are part of its snapshots and its checksum, and stay with it in a split.
const stagingNamespaceID = math.MaxUint32

func encodeStagingKey(state *wire.ShardState, sortKey []byte) []byte {
	return partition{hash: state.Shard.HashRange.First, namespaceID: stagingNamespaceID}.encodeRowKey(sortKey)
}

// loadFragmentPresence initializes hasNoFragments of a stored shard.
func (sh *Shard) loadFragmentPresence() error {
	rows := view{db: sh.store.db}
	first, err := rows.getRow(encodeStagingKey(sh.State(), binary.BigEndian.AppendUint32(nil, 0)))
	sh.hasNoFragments = err == nil && first.Version == 0
	return rows.closeIterator(err)
}

func (b *Batch) encodeFragmentKey(index uint32) []byte {
	return encodeStagingKey(b.state, binary.BigEndian.AppendUint32(nil, index))
}

func (b *Batch) setFragmentRow(index uint32, fragment layout.Row) {
	b.getBatchRows().setRow(b.encodeFragmentKey(index), fragment)
}

func (b *Batch) deleteTakenFragments() {
	for index := range b.takenFragmentCount {
		b.setFragmentRow(index, layout.Row{})
		b.shard.hasNoFragments = true
	}
	b.takenFragmentCount = 0
}

// StageFragment stores payload, which must stay unchanged until Commit returns, for TakeFragments.
func (b *Batch) StageFragment(index uint32, payload []byte) {
	b.deleteTakenFragments()
	b.shard.hasNoFragments = false
	b.setFragmentRow(index, layout.Row{Version: 1, Value: payload})
}

// TakeFragments removes the staged fragments from index 0 up to the first absent one, and returns
// their number. It passes each to visit, which must not retain it. No part of the entry commits
// the removal, so its replay still finds them.
func (b *Batch) TakeFragments(visit func(payload []byte)) (count uint32, err error) {
	if err := b.shard.store.engine.Acquire(); err != nil {
		return 0, err
	}
	defer b.shard.store.engine.Release()
	b.deleteTakenFragments()
	if b.shard.hasNoFragments {
		return 0, nil
	}
	for ; ; count++ {
		var fragment layout.Row
		if fragment, err = b.view.getRow(b.encodeFragmentKey(count)); err != nil || fragment.Version == 0 {
			break
		}
		visit(fragment.Value)
	}
	b.takenFragmentCount = count
	if err = b.view.closeIterator(err); err != nil {
		return 0, fmt.Errorf("read fragment %d of shard_id=%d: %w", count, b.state.Shard.ShardId, err)
	}
	b.shard.hasNoFragments = count == 0
	return count, nil
}
