package kv

import (
	"errors"
	"fmt"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"

	"github.com/kiwave/kvgate/internal/kv/cache"
	"github.com/kiwave/kvgate/internal/kv/engine"
	"github.com/kiwave/kvgate/internal/kv/layout"
	"github.com/kiwave/kvgate/internal/wire"
)

// A Shard is the state of one replica. It is obsolete once it is destroyed or replaced by a snapshot.
type Shard struct {
	store *Store
	state atomic.Pointer[wire.ShardState]
	// deletionWatermarkMs is raised before request records are deleted, whereas state is published
	// afterwards. Without it, a lookup in between would report an applied write as not applied.
	deletionWatermarkMs atomic.Uint64
	// hasDeletedLegacyRecords does the same for the deletion that ends their conversion.
	hasDeletedLegacyRecords atomic.Bool
	// commitTimeMs is the replicated time of the newest commit, stored before its rows are visible.
	commitTimeMs atomic.Uint64
	// hashHeaderNamespaces is that field of the state, raised before a header is visible.
	hashHeaderNamespaces atomic.Uint64
	// restoreStepCount counts the restore steps that this process has applied, before they are visible.
	restoreStepCount atomic.Uint64
	expiry           expiryQueue
	// isCreatedEmpty means that this process has committed all the shard's keys, and with them their expiry requests.
	isCreatedEmpty bool
	// cursor is nil unless the shard has committed part of an entry. It belongs to the apply goroutine.
	cursor *entryCursor
	// hasNoFragments is set while the fragment at index 0 is known to be absent. It saves each new term a
	// read from the disk, and belongs to the apply goroutine.
	hasNoFragments bool
	// recentIDs is nil until the first write with a request ID.
	recentIDs *recentIDs
	// recentRecords belongs to the apply goroutine.
	recentRecords recentRecords
	cache         *cache.Shard
	// buffer has the commits that Pebble does not show yet.
	buffer *engine.WriteBuffer
	// applyBuffers belongs to the apply goroutine.
	applyBuffers cache.Buffers
	valueChanges valueChanges
	changes      changeIndex
	// changeTail is a separate object, because the store's list of tails must not keep an obsolete shard alive.
	changeTail *changeTail
}

func (s *Store) newShard(state *wire.ShardState) *Shard {
	shard := &Shard{store: s, cache: s.rowCache.NewShard(), buffer: s.engine.NewWriteBuffer(), changeTail: &changeTail{}}
	shard.valueChanges.initialIndex = state.AppliedIndex
	shard.changes.initialVersion = state.LastChangeVersion
	// A part of the next entry may be committed already.
	shard.recentRecords.floorIndex = state.AppliedIndex + 1
	shard.hashHeaderNamespaces.Store(state.HashHeaderNamespaces)
	shard.state.Store(state)
	return shard
}

// State returns the state of the most recent commit. It is safe to call from any goroutine, and the
// result must not be modified.
func (sh *Shard) State() *wire.ShardState {
	return sh.state.Load()
}

// CreateShards creates an empty shard for each state, atomically and durably. A shard that already
// exists is an error, unless it has exactly that state.
func (s *Store) CreateShards(states []*wire.ShardState) ([]*Shard, error) {
	shards := make([]*Shard, len(states))
	err := s.engine.CommitDurably(func(batch *pebble.Batch) error {
		existing, err := loadMessages[wire.ShardState](s.db, makeTableBounds(tableShardState))
		if err != nil {
			return err
		}
		for index, state := range states {
			previous, err := findReplacedState(existing, state)
			if err != nil {
				return err
			}
			if previous != nil && !previous.EqualVT(state) {
				return fmt.Errorf("shard_id=%d already exists with applied_index=%d", state.Shard.ShardId, previous.AppliedIndex)
			}
			if err := writeMessage(batch, encodeStateKey(state.Shard.ShardId), state); err != nil {
				return err
			}
			if err := s.raiseFormatVersion(getFormatVersion(state)); err != nil {
				return err
			}
			existing = append(existing, state)
			shards[index] = s.newShard(state.CloneVT())
			shards[index].isCreatedEmpty = true
		}
		return nil
	})
	if err != nil {
		return nil, fmt.Errorf("create shards: %w", err)
	}
	return shards, nil
}

// DestroyShard deletes shard and stores tombstone, atomically and durably. shard is nil for a replica
// that never had state. The rows of a corrupt shard are saved first. It must be called on the apply goroutine.
func (s *Store) DestroyShard(shard *Shard, tombstone *wire.Tombstone) error {
	if shard != nil && shard.State().IsCorrupt {
		if err := s.saveReplica(shard.State()); err != nil {
			return err
		}
	}
	s.destructionCount.Add(1)
	defer s.destructionCount.Add(-1)
	err := s.engine.CommitDurably(func(batch *pebble.Batch) error {
		if err := writeMessage(batch, encodeTombstoneKey(tombstone), tombstone); err != nil || shard == nil {
			return err
		}
		return s.deleteShard(batch, shard)
	})
	if err != nil {
		return fmt.Errorf("destroy replica_id=%d of shard_id=%d: %w", tombstone.ReplicaId, tombstone.ShardId, err)
	}
	return nil
}

func (s *Store) deleteShard(batch *pebble.Batch, shard *Shard) error {
	state := shard.State()
	descriptor := state.Shard
	if err := batch.Delete(encodeStateKey(descriptor.ShardId), nil); err != nil {
		return err
	}
	if err := errors.Join(deleteExpiryRequests(batch, descriptor.ShardId), s.requestErasure(batch, state, state.TimeMs)); err != nil {
		return err
	}
	_, err := s.deleteSegments(batch, descriptor.HashRange, func(segment) bool { return true })
	return err
}

// ErrRangeConflict means that a shard overlaps a stored one, which has yet to apply a split or to be
// removed. The store is unchanged.
var ErrRangeConflict = errors.New("hash ranges conflict")

func validateState(state *wire.ShardState) error {
	if hashRange := state.GetShard().GetHashRange(); hashRange == nil || hashRange.First > hashRange.Last {
		return fmt.Errorf("shard_id=%d has invalid hash_range=%v", state.GetShard().GetShardId(), hashRange)
	}
	return wire.CheckEntryVersion(state.EntryVersion, wire.MaxEntryVersion)
}

// findReplacedState returns the existing state of state's shard, or nil. Its hash range ends higher if
// it precedes a split. It fails if storing state would overwrite the keys of another shard.
func findReplacedState(existing []*wire.ShardState, state *wire.ShardState) (replaced *wire.ShardState, err error) {
	if err := validateState(state); err != nil {
		return nil, err
	}
	hashRange := state.Shard.HashRange
	for _, other := range existing {
		otherRange := other.Shard.HashRange
		isSameShard := other.Shard.ShardId == state.Shard.ShardId
		switch {
		case isSameShard && otherRange.First == hashRange.First && otherRange.Last >= hashRange.Last:
			replaced = other
		case isSameShard || hashRange.First <= otherRange.Last && otherRange.First <= hashRange.Last:
			return nil, fmt.Errorf("%w: shard_id=%d with hash_range=%v conflicts with stored shard_id=%d with hash_range=%v",
				ErrRangeConflict, state.Shard.ShardId, hashRange, other.Shard.ShardId, otherRange)
		}
	}
	return replaced, nil
}

type marshaler interface {
	SizeVT() int
	MarshalToSizedBufferVT([]byte) (int, error)
}

func writeMessage(batch *pebble.Batch, key []byte, message marshaler) error {
	operation := batch.SetDeferred(len(key), message.SizeVT())
	copy(operation.Key, key)
	if _, err := message.MarshalToSizedBufferVT(operation.Value); err != nil {
		return err
	}
	return operation.Finish()
}

// loadMessages decodes every value that an iterator with options shows.
func loadMessages[M any, P interface {
	*M
	UnmarshalVT([]byte) error
}](db *pebble.DB, options *pebble.IterOptions) (messages []P, err error) {
	iterator, err := db.NewIter(options)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, iterator.Close()) }()
	// A shard's state is overwritten by every commit, so a seek is faster than stepping over its versions.
	for isValid := iterator.First(); isValid; isValid = iterator.SeekGE(layout.GetSuccessor(iterator.Key())) {
		encoded, err := iterator.ValueAndErr()
		if err != nil {
			return nil, err
		}
		message := P(new(M))
		if err := message.UnmarshalVT(encoded); err != nil {
			return nil, engine.MarkCorruption(fmt.Errorf("key=%x: %w", iterator.Key(), err))
		}
		messages = append(messages, message)
	}
	return messages, nil
}

func makeTableBounds(table byte) *pebble.IterOptions {
	return &pebble.IterOptions{LowerBound: []byte{table}, UpperBound: []byte{table + 1}}
}
