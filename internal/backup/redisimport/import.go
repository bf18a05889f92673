// Package redisimport copies strings, hashes, lists and their expiry times from a running Redis or Valkey server,
// and compares the two stores.
//
// Invariants:
//   - The source gets only reads, and each key is read with its expiry time at one moment.
//   - The replies that the source holds fit its free memory, and keys that it evicts meanwhile are reported.
//   - Keys are written by Redis commands, so they are stored as a sidecar would store them.
//   - Copying a key replaces it, or with IfAbsent keeps it, so any part of the work can be repeated.
//   - With IfAbsent, the source is read again after each copy, and a copy that it has outdated is repaired.
//   - A checkpoint is saved only after every key before its cursor is acknowledged or reported as skipped.
//   - A key of several transactions is in the checkpoint before its first one, so a finished import leaves no partial key unreported.
//   - One process uses a checkpoint at a time, and no part of a list extends the copy of another run.
//   - A key of several transactions counts as copied only if it is read back unchanged after the last.
//   - No error or checkpoint contains a password.
package redisimport

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/kiwave/kvgate/internal/backup"
	"github.com/kiwave/kvgate/internal/backup/compare"
	"github.com/kiwave/kvgate/internal/backup/objectstore"
	"github.com/kiwave/kvgate/internal/redis/rediscmd"
	"github.com/kiwave/kvgate/internal/wire"
)

// keysPerWorker is the number of keys that one SCAN requests for each worker.
const keysPerWorker = 512

// Options configure Import.
type Options struct {
	Source Source
	// Match is the pattern of the keys to copy, as for SCAN.
	Match     string
	Namespace string
	// ClusterID identifies the destination in the checkpoint.
	ClusterID      uint64
	CheckpointPath string
	Parallelism    int
	// IfAbsent copies only the keys that the cluster lacks.
	IfAbsent bool
	// ReportNotice gets one message for each skipped or inexact key, and for a checkpoint that was found. Calls do not overlap.
	ReportNotice func(message string)
}

// Result counts keys, including those of earlier runs. SCAN can return a key twice, which then counts twice.
type Result struct {
	CopiedCount  int64 `json:"copied_count"`
	SkippedCount int64 `json:"skipped_count"`
	// ExpiredCount counts the keys that have expired by the cluster's clock, and ExistingCount those that IfAbsent has left out.
	ExpiredCount  int64 `json:"expired_count"`
	ExistingCount int64 `json:"existing_count"`
	// OutdatedCount is the number of keys that the source has changed during their copy with IfAbsent, and that could not be repaired.
	OutdatedCount int64 `json:"outdated_count,omitempty"`
	// EvictedCount is the number of keys, of any name or database, that the source has evicted since the scan began.
	EvictedCount int64 `json:"evicted_count,omitempty"`
	// MayHaveEvicted means that the source may have evicted keys for the first connection, before any count was read.
	MayHaveEvicted bool `json:"may_have_evicted,omitempty"`
	// InexactCount is the number of copied hashes of which a field has lost an expiry time of its own.
	InexactCount int64 `json:"inexact_count,omitempty"`
}

type importer struct {
	Options
	sender   backup.Sender
	progress *backup.Progress
	reader   keyReader
	checker  compare.Checker

	// mutex guards the following fields while workers run.
	mutex      sync.Mutex
	checkpoint checkpoint
	// result includes the current page.
	result Result
	// changedKeys are those of the current page that must be copied again.
	changedKeys []string
}

// Import copies every key that exists on the source from start to end. It continues from the checkpoint
// if there is one, and removes it once the scan is complete.
func Import(ctx context.Context, sender backup.Sender, options Options, progress *backup.Progress) (Result, error) {
	i := &importer{Options: options, sender: sender, progress: progress}
	unlock, err := objectstore.LockFile(options.CheckpointPath, ErrCheckpointInUse)
	if err != nil {
		return Result{}, err
	}
	defer unlock()
	// Its end closes the connections.
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	err = i.copyDatabase(ctx)
	if err != nil && ctx.Err() != nil {
		err = context.Cause(ctx)
	}
	return i.result, err
}

// connectSource opens the connections of i.reader.
func (i *importer) connectSource(ctx context.Context) (server serverDescription, err error) {
	first, err := i.Source.dialServer(ctx)
	if err != nil {
		return server, err
	}
	if server, err = first.describeServer(); err != nil {
		return server, err
	}
	if server.isClusterNode && !i.Source.IsClusterNode {
		return server, ErrClusterNode
	}
	i.reader.redial = func() (sourceConnection, error) { return i.Source.redialServer(ctx, server.runID) }
	i.reader.budget = newMemoryBudget(server)
	i.reader.connections = make(chan sourceConnection, i.reader.budget.limitConnections(i.Parallelism))
	for i.reader.connections <- first; len(i.reader.connections) < cap(i.reader.connections); {
		connection, err := i.Source.dialServer(ctx)
		if err != nil {
			return server, err
		}
		i.reader.connections <- connection
	}
	return server, nil
}

func (i *importer) copyDatabase(ctx context.Context) error {
	server, err := i.connectSource(ctx)
	if err != nil {
		return err
	}
	if err := i.loadCheckpoint(server.runID); err != nil {
		return err
	}
	if i.checkpoint.InitialEvictedCount == nil {
		i.checkpoint.InitialEvictedCount, i.checkpoint.MayHaveEvicted = new(server.evictedCount), server.mayHaveJustEvicted()
	}
	i.progress.StartPhase("copying")
	i.result = i.checkpoint.Result
	resume, copyPage := i.replaceUnfinishedKeys, i.copyPage
	if i.IfAbsent {
		i.startRechecks()
		resume, copyPage = i.resumeRechecks, i.copyAbsentKeys
	}
	if err := resume(ctx); err != nil {
		return err
	}
	for {
		i.checkpoint.Result, i.checkpoint.UnfinishedKeys = i.result, nil
		// The first save finds an unwritable path before anything is copied.
		if err := i.saveCheckpoint(); err != nil {
			return err
		}
		keys, cursor, err := i.scanPage(ctx, i.checkpoint.Cursor)
		if err != nil {
			return err
		}
		if err := copyPage(ctx, keys); err != nil {
			return err
		}
		if server, err = i.updateBudget(ctx); err != nil {
			return err
		}
		i.result.EvictedCount = max(i.result.EvictedCount, server.evictedCount-*i.checkpoint.InitialEvictedCount)
		if i.checkpoint.Cursor = cursor; cursor == firstCursor {
			if err := i.finishRechecks(ctx); err != nil {
				return err
			}
			return os.Remove(i.CheckpointPath)
		}
		if i.Match == "*" {
			finishedCount := i.result.CopiedCount + i.result.SkippedCount + i.result.ExistingCount
			i.progress.SetFraction(min(float64(finishedCount)/float64(max(server.keyCount, 1)), 1))
		}
	}
}

func (i *importer) scanPage(ctx context.Context, cursor string) (keys []string, nextCursor string, err error) {
	err = i.reader.useConnection(ctx, 0, func(c sourceConnection) (err error) {
		keys, nextCursor, err = c.scanKeys(cursor, i.Match, keysPerWorker*i.Parallelism, i.reader.budget.replyBytes/scannedKeyBytes)
		return err
	})
	return keys, nextCursor, err
}

// updateBudget follows the source's free memory. No read of keys may be in progress.
func (i *importer) updateBudget(ctx context.Context) (server serverDescription, err error) {
	err = i.reader.useConnection(ctx, 0, func(c sourceConnection) (err error) {
		server, err = c.describeServer()
		return err
	})
	i.reader.budget = newMemoryBudget(server)
	return server, err
}

// replaceUnfinishedKeys deletes what an interrupted run may have copied in part, and copies those keys again.
// The scan alone would miss a key that the source has deleted since.
func (i *importer) replaceUnfinishedKeys(ctx context.Context) error {
	var keys []string
	for _, key := range i.checkpoint.UnfinishedKeys {
		keys = append(keys, string(key))
	}
	if err := i.deleteCopies(ctx, keys); err != nil {
		return err
	}
	err := i.copyPage(ctx, keys)
	// The scan counts these keys when it returns them again.
	i.result.CopiedCount, i.result.InexactCount = i.checkpoint.CopiedCount, i.checkpoint.InexactCount
	return err
}

func (i *importer) deleteCopies(ctx context.Context, keys []string) error {
	for _, key := range keys {
		deletion := rediscmd.NewWriteTransaction([]byte(key), [][]byte{[]byte("del"), []byte(key)})
		if _, err := i.sender.SendOperations(ctx, i.Namespace, []*wire.Operation{deletion}); err != nil {
			return fmt.Errorf("delete the partial copy of key=%.200q: %w", key, err)
		}
	}
	return nil
}

// copyPage copies keys, and then replaces those whose copies another writer has changed with a new read of the source.
func (i *importer) copyPage(ctx context.Context, keys []string) error {
	for attempt := 1; len(keys) > 0; attempt++ {
		if err := i.copyKeys(ctx, keys, attempt < maxCopyAttempts); err != nil {
			return err
		}
		keys, i.changedKeys = i.changedKeys, nil
		if err := i.deleteCopies(ctx, keys); err != nil {
			return err
		}
	}
	return nil
}

// copyKeys gives each key to one worker, because the parts of two copies of a long list must not interleave.
func (i *importer) copyKeys(ctx context.Context, keys []string, mayRepeat bool) error {
	slices.Sort(keys)
	keys = slices.Compact(keys)
	workers, ctx := errgroup.WithContext(ctx)
	for index := range i.Parallelism {
		share := keys[index*len(keys)/i.Parallelism : (index+1)*len(keys)/i.Parallelism]
		workers.Go(func() error {
			return i.reader.readKeys(ctx, share, func(entries []*entry) error { return i.writeEntries(ctx, entries, mayRepeat) })
		})
	}
	return workers.Wait()
}

// recordEntry counts an entry that is written or skipped.
func (i *importer) recordEntry(finished *entry) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	switch {
	case finished.err == nil:
		i.result.CopiedCount++
		if i.progress.AddCounts(finished.countData()); finished.inexactField != nil {
			i.result.InexactCount++
			i.ReportNotice(fmt.Sprintf("copied key=%.200q, but its first field=%.100q expires with the hash instead of earlier", finished.key, finished.inexactField))
		}
	case errors.Is(finished.err, errKeyExpired):
		i.result.ExpiredCount++
	case errors.Is(finished.err, errConditionFailed):
		i.result.ExistingCount++
	case !errors.Is(finished.err, errKeyRemoved):
		i.result.SkippedCount++
		i.ReportNotice(finished.describeSkip())
	}
}
