package kv

import (
	"bytes"
	"errors"

	"github.com/cockroachdb/pebble/v2"

	"github.com/kiwave/kvgate/internal/kv/engine"
	"github.com/kiwave/kvgate/internal/kv/layout"
	"github.com/kiwave/kvgate/internal/wire"
)

// DroppedKeys is one step of the deletion of dropped namespaces from a shard. Keys start with their hash, so a
// namespace is no key range, and the steps scan the whole shard.
type DroppedKeys struct {
	// state is the shard's before the scan.
	state *wire.ShardState
	keys  []droppedKey
	// nextCursor is nil after the last step.
	nextCursor []byte
}

type droppedKey struct {
	key        []byte
	valueBytes uint32
}

// Count returns the number of keys.
func (d *DroppedKeys) Count() int { return len(d.keys) }

// FindDroppedKeys scans about maxBytes from ShardState.DropCursor on. It is safe to call from any goroutine.
func (sh *Shard) FindDroppedKeys(maxBytes int) (found *DroppedKeys, err error) {
	if err := sh.store.engine.Acquire(); err != nil {
		return nil, err
	}
	defer sh.store.engine.Release()
	// A drop is not buffered, so Pebble has every write that precedes this state's.
	found = &DroppedKeys{state: sh.State()}
	if len(found.state.DropCursor) == 0 {
		return found, nil
	}
	iterator, err := sh.store.db.NewIter(&pebble.IterOptions{LowerBound: found.state.DropCursor})
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, iterator.Close()) }()
	hashRange := found.state.Shard.HashRange
	for isValid := iterator.First(); isValid; {
		if maxBytes <= 0 {
			found.nextCursor = bytes.Clone(iterator.Key())
			break
		}
		key, err := decodeDataKey(iterator.Key())
		if err != nil {
			return nil, engine.MarkCorruption(err)
		}
		switch value := iterator.LazyValue(); {
		case key.position < hashRange.First:
			isValid = iterator.SeekGE(key.segment.appendPosition(nil, hashRange.First))
		case key.position > hashRange.Last:
			isValid = iterator.SeekGE(layout.GetPrefixEnd(key.segment.appendPrefix(nil)))
		default:
			if found.state.Namespaces.GetDropped().Contains(key.namespaceID) {
				found.keys = append(found.keys, droppedKey{bytes.Clone(iterator.Key()), uint32(value.Len())})
			}
			maxBytes -= wire.StepWorkBytes + len(iterator.Key()) + value.Len()
			isValid = iterator.Next()
		}
	}
	return found, nil
}

// DeleteDroppedKeys deletes found and advances the cursor, unless a drop or a split has intervened. It must be
// called on the apply goroutine. It changes no result and no checksum, so it needs no replication, and no cache
// needs an update, because no read of such a key is served.
func (sh *Shard) DeleteDroppedKeys(found *DroppedKeys) error {
	current := sh.State()
	if !current.Namespaces.GetDropped().EqualVT(found.state.Namespaces.GetDropped()) ||
		!current.Shard.HashRange.EqualVT(found.state.Shard.HashRange) {
		return nil
	}
	// The state in Pebble must not get ahead of the buffered writes.
	if err := sh.buffer.Drain(); err != nil {
		return err
	}
	next := current.CloneVT()
	next.DropCursor = found.nextCursor
	err := sh.store.engine.Commit(func(batch *pebble.Batch) error {
		for _, dropped := range found.keys {
			// The size lets Pebble prefer the compactions that free the most.
			if err := batch.DeleteSized(dropped.key, dropped.valueBytes, nil); err != nil {
				return err
			}
		}
		return writeMessage(batch, encodeStateKey(next.Shard.ShardId), next)
	})
	if err == nil {
		sh.state.Store(next)
	}
	return err
}
