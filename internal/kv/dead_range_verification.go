package kv

import (
	"github.com/kiwave/kvgate/internal/kv/cache"
	"github.com/kiwave/kvgate/internal/kv/layout"
)

// maxVerifiedKeys bounds the keys of an unverified range that one commit examines.
const maxVerifiedKeys = 4096

// verifyDeadRange continues a scan of the shard's unverified range, which records what is still dead.
func (b *Batch) verifyDeadRange() error {
	unverified := b.shard.cache.GetUnverifiedRange()
	if unverified == nil {
		return nil
	}
	if err := b.shard.store.engine.Acquire(); err != nil {
		return err
	}
	defer b.shard.store.engine.Release()
	// The row before the range is included, because its old versions can be what made the range costly.
	lower := unverified.Lower
	if previous := lower[:len(lower)-1]; lower[len(previous)] == 0 {
		lower = previous
	}
	keys := scanRange{lower: lower, upper: unverified.Upper, maxKeyCount: maxVerifiedKeys}
	next, err := b.visitCommittedRows(keys, limitVisitedBytes(func([]byte, layout.Row) {}))
	if next == nil {
		b.shard.cache.SetUnverifiedRange(nil)
	} else {
		b.shard.cache.SetUnverifiedRange(&cache.DeadRange{Lower: next, Upper: unverified.Upper})
	}
	return b.view.closeIterator(err)
}

// visitCommittedRows is view.visitRows within one partition, except that it may omit expired rows.
func (b *Batch) visitCommittedRows(keys scanRange, visit rowVisitor) (next []byte, err error) {
	keys.ignoresPendingRows = true
	scanner, err := b.view.startScan(b.shard, readStep{state: b.state, batch: b}, keys)
	if err != nil {
		return nil, err
	}
	defer scanner.stop()
	return visitPositions(scanner.readNext, visit)
}
