package kv

import (
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kiwave/kvgate/internal/kv/engine"
	"github.com/kiwave/kvgate/internal/kv/layout"
	"github.com/kiwave/kvgate/internal/wire"
)

// Replicas that differ can each have acknowledged writes that the other lacks, and only an operator can merge them. So a store
// saves a shard's rows before it deletes a corrupt shard, or replaces any shard with the snapshot of a corrupt one.

// savedStateFileName has a wire.ClusterState with only the namespaces and the saved shard's descriptor.
const savedStateFileName = "cluster-state"

// SavedReplicaOptions configure the directories in which a Store saves rows.
type SavedReplicaOptions struct {
	// ParentDirectory must be on the store's file system. The default is the store's directory.
	ParentDirectory string
	// ListNamespaces returns the cluster's current namespaces.
	ListNamespaces func() []*wire.Namespace
}

// MarkCorrupt durably sets ShardState.IsCorrupt. It must be called on the apply goroutine.
func (sh *Shard) MarkCorrupt() error {
	batch := sh.NewBatch()
	batch.state.IsCorrupt = true
	if err := batch.Commit(); err != nil {
		return err
	}
	return sh.store.Flush()
}

// saveReplica atomically and durably creates a directory with the rows of the stored shard that has state.
func (s *Store) saveReplica(state *wire.ShardState) error {
	shardID := state.Shard.ShardId
	name := fmt.Sprintf("saved-shard-%d-%s", shardID, time.Now().UTC().Format("20060102T150405.000000000"))
	temporaryPath, path := s.fs.PathJoin(s.incomingDirectory, name), s.fs.PathJoin(s.SavedReplicas.ParentDirectory, name)
	err := s.writeSavedReplica(temporaryPath, state.Shard)
	if err == nil {
		err = s.fs.Rename(temporaryPath, path)
	}
	if err == nil {
		err = errors.Join(engine.SyncDirectory(s.fs, s.SavedReplicas.ParentDirectory), engine.SyncDirectory(s.fs, s.incomingDirectory))
	}
	if err != nil {
		return fmt.Errorf("save the rows of shard_id=%d in path=%s: %w", shardID, path, err)
	}
	s.logger.Error("saved the rows of a replica that differs from another; read them with 'kvgate export --saved-replica'", "shard_id", shardID, "path", path)
	return nil
}

func (s *Store) writeSavedReplica(directory string, descriptor *wire.ShardDescriptor) error {
	if err := s.fs.MkdirAll(directory, 0o700); err != nil {
		return err
	}
	stateKey := encodeStateKey(descriptor.ShardId)
	lower, upper := rowSegment.getBounds(descriptor.HashRange)
	spans := []pebble.CheckpointSpan{{Start: stateKey, End: layout.GetSuccessor(stateKey)}, {Start: lower, End: upper}}
	if err := s.engine.WriteCheckpoint(s.fs.PathJoin(directory, databaseDirectoryName), spans); err != nil {
		return err
	}
	cluster := &wire.ClusterState{Shards: []*wire.ShardDescriptor{descriptor}, Config: &wire.ClusterConfig{Namespaces: s.SavedReplicas.ListNamespaces()}}
	encoded, err := cluster.MarshalVT()
	if err != nil {
		return err
	}
	file, err := s.fs.Create(s.fs.PathJoin(directory, savedStateFileName), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.Write(encoded)
	return errors.Join(err, file.Sync(), file.Close(), engine.SyncDirectory(s.fs, directory))
}

// A SavedReplica reads a directory that a Store has saved.
type SavedReplica struct {
	// Namespaces are those that the node knew when it saved the rows.
	Namespaces []*wire.Namespace
	db         *pebble.DB
	state      *wire.ShardState
}

// OpenSavedReplica opens directory and changes none of its data. The caller must close the result.
func OpenSavedReplica(fileSystem vfs.FS, directory string) (*SavedReplica, error) {
	file, err := fileSystem.Open(fileSystem.PathJoin(directory, savedStateFileName))
	if err != nil {
		return nil, err
	}
	encoded, err := io.ReadAll(file)
	cluster := &wire.ClusterState{}
	if err := errors.Join(err, file.Close(), cluster.UnmarshalVT(encoded)); err != nil {
		return nil, err
	}
	if len(cluster.Shards) != 1 {
		return nil, fmt.Errorf("file=%s has shard_count=%d, expected 1", savedStateFileName, len(cluster.Shards))
	}
	db, err := engine.OpenCheckpoint(fileSystem, fileSystem.PathJoin(directory, databaseDirectoryName))
	if err != nil {
		return nil, err
	}
	key := encodeStateKey(cluster.Shards[0].ShardId)
	states, err := loadMessages[wire.ShardState](db, &pebble.IterOptions{LowerBound: key, UpperBound: layout.GetSuccessor(key)})
	if err == nil && len(states) == 0 {
		err = fmt.Errorf("the state of shard_id=%d is missing", cluster.Shards[0].ShardId)
	}
	if err == nil {
		err = validateState(states[0])
	}
	if err != nil {
		return nil, errors.Join(err, db.Close())
	}
	return &SavedReplica{Namespaces: cluster.Config.GetNamespaces(), db: db, state: states[0]}, nil
}

// VisitRows calls visit for each row that was live when it was saved, in key order. visit must not retain the row.
func (r *SavedReplica) VisitRows(visit func(*wire.BackupRow) error) (err error) {
	lower, upper := rowSegment.getBounds(r.state.Shard.HashRange)
	iterator, err := r.db.NewIter(&pebble.IterOptions{LowerBound: lower, UpperBound: upper})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, iterator.Close()) }()
	filter, row := deadRowFilter{reader: r.db, state: r.state}, &wire.BackupRow{}
	for isValid := iterator.First(); isValid; isValid = iterator.Next() {
		decoded, err := decodeDataKey(iterator.Key())
		if err != nil {
			return err
		}
		stored, err := readRow(iterator)
		if err != nil {
			return err
		}
		isDead, err := filter.isDead(iterator.Key(), stored)
		if err == nil {
			stored, err = filter.resolveRow(iterator.Key(), stored)
		}
		if err == nil && !isDead && decoded.namespaceID != stagingNamespaceID && !isAuxiliaryKey(iterator.Key()) {
			fillBackupRow(row, decoded, stored)
			err = visit(row)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// Close releases the directory.
func (r *SavedReplica) Close() error { return r.db.Close() }
