package kv

import (
	"bytes"
	"errors"

	"github.com/cockroachdb/pebble/v2"

	"github.com/kiwave/kvgate/internal/kv/engine"
	"github.com/kiwave/kvgate/internal/wire"
)

// One step of a SizePass ends at either limit.
const (
	maxSizeStepRows  = 1000
	maxSizeStepBytes = 256 << 10
)

// A SizePass reads the rows of a shard in short steps, and sums their sizes by namespace. It holds no resource between
// steps, so it is no snapshot. One goroutine at a time may use it, and any goroutine may.
type SizePass struct {
	// State is the shard's at the start.
	State *wire.ShardState
	// NamespaceBytes has the partition keys, sort keys and values of the live rows so far, by namespace ID.
	NamespaceBytes map[uint32]uint64

	shard *Shard
	// next is nil at the end of the shard.
	next, upper []byte
}

// StartSizePass returns a pass that includes every write that the shard has applied.
func (sh *Shard) StartSizePass() (*SizePass, error) {
	pass := &SizePass{State: sh.State(), NamespaceBytes: map[uint32]uint64{}, shard: sh}
	pass.next, pass.upper = rowSegment.getBounds(pass.State.Shard.HashRange)
	return pass, sh.buffer.Drain()
}

// IsFinished reports whether NamespaceBytes covers the whole hash range of State.
func (p *SizePass) IsFinished() bool {
	return p.next == nil
}

// RunStep adds the next rows.
func (p *SizePass) RunStep() (err error) {
	store := p.shard.store
	if err := store.engine.Acquire(); err != nil {
		return err
	}
	defer store.engine.Release()
	iterator, err := store.db.NewIter(&pebble.IterOptions{LowerBound: p.next, UpperBound: p.upper})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, iterator.Close()) }()
	filter := deadRowFilter{reader: store.db, state: p.shard.State()}
	p.next = nil
	for rowCount, sizeBytes, isValid := 0, 0, iterator.First(); isValid; rowCount, isValid = rowCount+1, iterator.Next() {
		if rowCount >= maxSizeStepRows || sizeBytes >= maxSizeStepBytes {
			p.next = bytes.Clone(iterator.Key())
			break
		}
		value, err := iterator.ValueAndErr()
		if err == nil {
			err = p.addRow(&filter, iterator.Key(), value)
		}
		if err != nil {
			return err
		}
		sizeBytes += len(value)
	}
	return nil
}

func (p *SizePass) addRow(filter *deadRowFilter, key, value []byte) error {
	decoded, err := decodeDataKey(key)
	if err != nil {
		return engine.MarkCorruption(err)
	}
	stored, err := decodeStoredRow(key, value)
	if err != nil || decoded.namespaceID == stagingNamespaceID || isAuxiliaryKey(key) {
		return err
	}
	isDead, err := filter.isDead(key, stored)
	if !isDead {
		p.NamespaceBytes[decoded.namespaceID&^wire.ListNamespaceBit] += uint64(len(decoded.name) + len(decoded.suffix) + len(stored.Value))
	}
	return err
}
