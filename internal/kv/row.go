package kv

import (
	"fmt"

	"github.com/cockroachdb/pebble/v2"

	"github.com/kiwave/kvgate/internal/kv/engine"
	"github.com/kiwave/kvgate/internal/kv/layout"
	"github.com/kiwave/kvgate/internal/wire"
)

// encodeRowHeader returns memory that is valid until its next call. It adds a checksum once no earlier release can read the
// shard. That depends on where a batch ends, so replicas can differ in which rows have one.
func (b *Batch) encodeRowHeader(key []byte, r layout.Row) []byte {
	return r.AppendStoredHeader(b.memory.rowHeader[:0], key, wire.RuleRowChecksums.IsActive(b.state.EntryVersion))
}

// writeRowTo adds r, or its deletion if it is absent, to batch.
func (b *Batch) writeRowTo(batch *pebble.Batch, key []byte, r layout.Row) error {
	if r.Version == 0 {
		return batch.Delete(key, nil)
	}
	header := b.encodeRowHeader(key, r)
	operation := batch.SetDeferred(len(key), len(header)+len(r.Value))
	copy(operation.Key, key)
	copy(operation.Value, header)
	copy(operation.Value[len(header):], r.Value)
	return operation.Finish()
}

// readRow decodes the row at the iterator's position. Its value is valid until the iterator moves.
func readRow(iterator *pebble.Iterator) (layout.Row, error) {
	encoded, err := iterator.ValueAndErr()
	if err != nil {
		return layout.Row{}, err
	}
	return decodeStoredRow(iterator.Key(), encoded)
}

func decodeStoredRow(key, encoded []byte) (layout.Row, error) {
	decoded, err := layout.DecodeStoredRow(key, encoded)
	if err != nil {
		return layout.Row{}, engine.MarkCorruption(fmt.Errorf("key=%x: %w", key, err))
	}
	return decoded, nil
}
