package backup

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kiwave/kvgate/internal/wire"
)

// A key of an effectStore is the hash, the length of the partition key, that key, one of these kinds, and a suffix. A value starts
// with the effect's number in the order of the log.
const (
	// The suffix of a prefix deletion or a hash expiry is its number, and the value has its commit time and the wire.Mutation.
	kindPrefixEffect byte = iota
	kindListPrefixEffect
	// The suffix of a row is its sort key, and the value has its last put or delete.
	kindRow
	kindListRow
	// The suffix of a request record is its name.
	kindRecord

	effectNumberBytes      = 8
	partitionHeaderBytes   = 8 + 2
	effectMemoryTableBytes = 64 << 20
	// effectCacheBytes leaves room for blocks beside two memtables, which Pebble charges to the cache.
	effectCacheBytes = 3 * effectMemoryTableBytes
	// visitBytes fills the steps that a part has in flight twice.
	visitBytes = 2 * stepsPerPart * stepBytes
)

// An effectStore has the net effect of a log on each partition, in a temporary directory, since it can exceed the memory.
// After the last addChanges, it is safe for concurrent use.
type effectStore struct {
	directory   string
	db          *pebble.DB
	namespaceID uint32
	effectCount uint64
}

type silentLogger struct{ pebble.Logger }

func (silentLogger) Infof(string, ...any) {}

func openEffectStore(namespaceID uint32) (*effectStore, error) {
	directory, err := os.MkdirTemp("", "kvgate-restore-")
	if err != nil {
		return nil, fmt.Errorf("create a directory for the changes in TMPDIR: %w", err)
	}
	options := &pebble.Options{FS: vfs.Default, DisableWAL: true, MemTableSize: effectMemoryTableBytes, CacheSize: effectCacheBytes,
		Logger: silentLogger{pebble.DefaultLogger}}
	db, err := pebble.Open(directory, options)
	if err != nil {
		return nil, errors.Join(err, os.RemoveAll(directory))
	}
	return &effectStore{directory: directory, db: db, namespaceID: namespaceID}, nil
}

// close ignores errors, since nothing needs the files.
func (s *effectStore) close() {
	_ = s.db.Close()
	_ = os.RemoveAll(s.directory)
}

func encodePartitionPrefix(hash uint64, partitionKey []byte) []byte {
	prefix := binary.BigEndian.AppendUint16(binary.BigEndian.AppendUint64(nil, hash), uint16(len(partitionKey)))
	return slices.Clip(append(prefix, partitionKey...))
}

func encodeEffectKey(partitionPrefix []byte, kind byte, suffix []byte) []byte {
	return slices.Concat(partitionPrefix, []byte{kind}, suffix)
}

func getRowKind(isList bool) byte {
	if isList {
		return kindListRow
	}
	return kindRow
}

// addChanges takes the changes of each partition in order.
func (s *effectStore) addChanges(changes []*wire.LoggedChange) (err error) {
	batch := s.db.NewBatch()
	defer batch.Close()
	setEffect := func(key []byte, timeMs uint64, message interface{ MarshalVT() ([]byte, error) }) {
		encoded, marshalErr := message.MarshalVT()
		value := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, s.effectCount), timeMs)
		err = errors.Join(err, marshalErr, batch.Set(key, append(value, encoded...), nil))
	}
	for _, logged := range changes {
		prefix := encodePartitionPrefix(logged.Hash, logged.Change.PartitionKey)
		for index, mutation := range slices.Concat(logged.Change.Mutations, logged.Details.ListMutations) {
			s.effectCount++
			kind, suffix := getRowKind(index >= len(logged.Change.Mutations)), mutation.SortKey
			switch mutation.Type {
			case wire.MutationListChanged:
				continue
			case wire.MutationDeletePrefix, wire.MutationExpireHash:
				kind, suffix = kind-kindRow+kindPrefixEffect, binary.BigEndian.AppendUint64(nil, s.effectCount)
			}
			setEffect(encodeEffectKey(prefix, kind, suffix), logged.Change.CommitTimeMs, mutation)
		}
		for _, record := range logged.Details.Records {
			setEffect(encodeEffectKey(prefix, kindRecord, record.Keyed.Name), 0, record)
		}
	}
	if err != nil {
		return err
	}
	return batch.Commit(pebble.NoSync)
}

// An effect is a decoded value of a row or a prefix.
type effect struct {
	number, commitTimeMs uint64
	mutation             *wire.Mutation
}

func getEffectMessage(value []byte) []byte { return value[2*effectNumberBytes:] }

func decodeEffect(value []byte) (effect, error) {
	decoded := effect{binary.BigEndian.Uint64(value), binary.BigEndian.Uint64(value[effectNumberBytes:]), &wire.Mutation{}}
	return decoded, decoded.mutation.UnmarshalVT(getEffectMessage(value))
}

// getRowEffect returns the last put or delete of a row. Its number is 0 if there is none.
func (s *effectStore) getRowEffect(key []byte) (effect, error) {
	value, closer, err := s.db.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return effect{}, nil
	} else if err != nil {
		return effect{}, err
	}
	defer closer.Close()
	return decodeEffect(value)
}

// loadPartition returns nil if the log has no effect on the partition's rows.
func (s *effectStore) loadPartition(iterator *pebble.Iterator, prefix []byte) (*partitionEffects, error) {
	var loaded *partitionEffects
	for isValid := iterator.SeekGE(prefix); isValid && bytes.HasPrefix(iterator.Key(), prefix); isValid = iterator.Next() {
		kind := iterator.Key()[len(prefix)]
		if loaded == nil && kind != kindRecord {
			loaded = newPartitionEffects(s, prefix)
		}
		if kind >= kindRow {
			break
		}
		decoded, err := decodeEffect(iterator.Value())
		if err != nil {
			return nil, err
		}
		loaded.addPrefixEffect(kind == kindListPrefixEffect, decoded)
	}
	return loaded, iterator.Error()
}

// updateBaseRows applies the log to rows, and removes those that it has deleted or replaced.
func (s *effectStore) updateBaseRows(rows []*wire.BackupRow) (kept []*wire.BackupRow, err error) {
	iterator, err := s.db.NewIter(nil)
	if err != nil {
		return nil, err
	}
	defer iterator.Close()
	var prefix []byte
	var effects *partitionEffects
	for _, row := range rows {
		if next := encodePartitionPrefix(row.RoutingHash(), row.PartitionKey); !bytes.Equal(next, prefix) {
			prefix = next
			if effects, err = s.loadPartition(iterator, prefix); err != nil {
				return nil, err
			}
		}
		isKept := effects == nil
		if effects != nil {
			// A partition's rows are in the order of their keys, so a seek rarely leaves the iterator's block.
			key := encodeEffectKey(prefix, getRowKind(wire.IsListNamespace(row.NamespaceId)), row.SortKey)
			isReplaced := iterator.SeekGE(key) && bytes.Equal(iterator.Key(), key)
			if err = iterator.Error(); err == nil && !isReplaced {
				isKept, err = effects.updateRow(row, 0)
			}
			if err != nil {
				return nil, err
			}
		}
		if isKept {
			kept = append(kept, row)
		}
	}
	return kept, nil
}

// visitEntries passes the rows and records that the log has added in hashRange to visit, about visitBytes at a time.
func (s *effectStore) visitEntries(ctx context.Context, hashRange *wire.HashRange, visit func(*wire.BackupEntries) error) error {
	iterator, err := s.db.NewIterWithContext(ctx, &pebble.IterOptions{LowerBound: binary.BigEndian.AppendUint64(nil, hashRange.First)})
	if err != nil {
		return err
	}
	defer iterator.Close()
	entries, sizeBytes := &wire.BackupEntries{}, 0
	var effects *partitionEffects
	for isValid := iterator.First(); isValid && binary.BigEndian.Uint64(iterator.Key()) <= hashRange.Last; isValid = iterator.Next() {
		key := iterator.Key()
		prefix := key[:partitionHeaderBytes+int(binary.BigEndian.Uint16(key[partitionHeaderBytes-2:]))]
		if effects == nil || !bytes.Equal(prefix, effects.prefix) {
			effects = newPartitionEffects(s, bytes.Clone(prefix))
		}
		if err := effects.addEntry(entries, key[len(prefix)], iterator.Value()); err != nil {
			return err
		}
		if sizeBytes += len(key) + len(iterator.Value()); sizeBytes >= visitBytes {
			if err := visit(entries); err != nil {
				return err
			}
			entries, sizeBytes = &wire.BackupEntries{}, 0
		}
	}
	if err := iterator.Error(); err != nil {
		return err
	}
	return visit(entries)
}
