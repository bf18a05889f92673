package kv

import (
	"bytes"
	"fmt"

	"github.com/kiwave/kvgate/internal/kv/layout"
)

// PERSIST leaves a header that never expires, and its last field can go without a Redis command: by a delete of the row, or
// by a TTL of its own. Writes can tell whether a live header exists, so the sweep has the leader delete it through the log.

// noteRowDeletion requests a sweep of the hash of key, where a delete may have left a header without fields.
func (b *Batch) noteRowDeletion(key []byte) {
	if b.shard.mayHaveHashHeaders(layout.GetNamespaceID(key)) {
		b.deletionPrefixes = append(b.deletionPrefixes, getSweepPrefix(key))
	}
}

// fileDeletionRequests calls add with each result of expiryQueue.fileRequest for the deletions of the batch.
func (b *Batch) fileDeletionRequests(add func(key []byte)) {
	for _, prefix := range b.deletionPrefixes {
		add(b.shard.expiry.fileRequest(b.state, prefix, getUnusedHeaderDueMs(b.state)))
	}
}

// deleteUnusedHeaders applies wire.Command.UnusedHashHeaders.
func (b *Batch) deleteUnusedHeaders(keys [][]byte) error {
	for _, key := range keys {
		decoded, err := decodeDataKey(key)
		if err != nil || decoded.segment != rowSegment || !isHashHeaderKey(key) {
			return fmt.Errorf("key=%x is not that of a hash header", key)
		}
		prefix := getFieldPrefix(key)
		if checkOwnership(b.state, decoded.position) != nil || checkNamespace(b.state, layout.GetNamespaceID(prefix)) != nil {
			continue
		}
		rows := b.getBatchRows()
		hasLiveRow, err := b.hasLiveRow(prefix)
		if err != nil {
			return err
		}
		if !hasLiveRow {
			rows.deletePrefix(prefix)
			rows.setRow(bytes.Clone(key), layout.Row{})
		}
	}
	return nil
}

func (b *Batch) hasLiveRow(prefix []byte) (bool, error) {
	keys := scanRange{lower: prefix, upper: layout.GetPrefixEnd(prefix), maxKeyCount: unlimitedKeyCount}
	scanner, err := b.view.startScan(b.shard, readStep{state: b.state, batch: b}, keys)
	if err != nil {
		return false, err
	}
	defer scanner.stop()
	for {
		position, err := scanner.readNext()
		if err != nil || position.state != cursorAtRow {
			return false, err
		}
		if position.row.IsLive(b.state.GetFinalTimeMs(layout.GetNamespaceID(prefix))) {
			return true, nil
		}
	}
}
