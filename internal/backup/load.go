package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/kiwave/kvgate/internal/wire"
)

const (
	// stepBytes is the size of the entries in one load step. A client's write can wait for one step of its shard, and
	// a step above the size of a log entry would be stored twice, as fragments and as rows.
	stepBytes = 256 << 10
	// stepsPerPart is the number of steps that one part has in flight.
	stepsPerPart  = 4
	restoreTenant = "kvgate-restore"
	// restorePriority makes overload refuse the steps before the calls of clients.
	restorePriority = -2
	// restoreNamespaceID is arbitrary, but the metadata namespace would bypass admission control.
	restoreNamespaceID = wire.MetadataNamespaceID + 1
)

// A routedEntry is an entry with the hashes that its partition can have, which lie in one shard.
type routedEntry struct {
	firstHash, lastHash uint64
	entry
}

func (r *restoration) loadPart(ctx context.Context, restoreID uint32, listed *part) error {
	var mutex sync.Mutex
	mark := &wire.RestoreMark{}
	err := r.source.readPart(ctx, listed, r.progress, func(entries *wire.BackupEntries) error {
		namespaceIDs, err := r.mapNamespaces(ctx)
		if err != nil {
			return err
		}
		groups := groupEntries(r.prepareEntries(entries, namespaceIDs))
		return runConcurrently(ctx, len(groups), stepsPerPart, func(ctx context.Context, index int) error {
			positions, err := r.loadEntries(ctx, restoreID, groups[index])
			mutex.Lock()
			defer mutex.Unlock()
			mark.AcknowledgedLoads = append(mark.AcknowledgedLoads, positions...)
			return err
		})
	})
	if err == nil {
		step := &wire.NamespaceRestoreStep{RestoreId: restoreID, Action: &wire.NamespaceRestoreStep_MarkLoaded{MarkLoaded: mark}}
		err = r.applyToRange(ctx, listed.getHashRange(), step)
	}
	if err == nil {
		r.progress.finishRange(listed.getHashRange())
	}
	return err
}

// prepareEntries returns the entries of the restored namespaces, with the cluster's namespace IDs and in hash order.
func (r *restoration) prepareEntries(entries *wire.BackupEntries, namespaceIDs map[uint32]uint32) []routedEntry {
	deleteEntries(entries, func(stored entry) bool { return namespaceIDs[getNamespaceID(stored)] == 0 })
	prepared := make([]routedEntry, 0, len(entries.Rows)+len(entries.Records))
	for _, row := range entries.Rows {
		hash := row.RoutingHash()
		row.NamespaceId = namespaceIDs[getNamespaceID(row)] | row.NamespaceId&wire.ListNamespaceBit
		prepared = append(prepared, routedEntry{hash, hash, row})
	}
	for _, record := range entries.Records {
		record.NamespaceId = namespaceIDs[record.NamespaceId]
		if record.Keyed == nil && record.ResultEndMs == 0 && wire.ParseRequestID(record.RequestId).Kind == wire.RequestIDOpaque {
			// Entry version 1 did not record when a result was written, but that was before the backup ended.
			record.ResultEndMs = uint64(r.source.manifest.FinishedAt.UnixMilli())
		}
		for record != nil {
			shardLast, _ := r.cluster.findRoute(record.RoutingHash())
			rest := record.CutAfter(shardLast)
			firstHash, lastHash := record.GetHashBounds()
			prepared = append(prepared, routedEntry{firstHash, lastHash, record})
			record = rest
		}
	}
	slices.SortStableFunc(prepared, func(a, b routedEntry) int { return cmp.Compare(a.firstHash, b.firstHash) })
	return prepared
}

// groupEntries cuts entries into runs of about stepBytes.
func groupEntries(entries []routedEntry) (groups [][]routedEntry) {
	start, sizeBytes := 0, 0
	for index, current := range entries {
		if sizeBytes += current.SizeVT(); sizeBytes >= stepBytes || index == len(entries)-1 {
			groups = append(groups, entries[start:index+1])
			start, sizeBytes = index+1, 0
		}
	}
	return groups
}

// loadEntries sends one step to each shard that entries, in hash order, belong to, and returns
// the log entries that applied the steps.
func (r *restoration) loadEntries(
	ctx context.Context, restoreID uint32, entries []routedEntry,
) (positions []*wire.LoadPosition, err error) {
	lastHash := slices.MaxFunc(entries, func(a, b routedEntry) int { return cmp.Compare(a.lastHash, b.lastHash) }).lastHash
	for len(entries) > 0 {
		hashRange := &wire.HashRange{First: entries[0].firstHash, Last: lastHash}
		last, value, err := r.applyToPrefix(ctx, restoreID, hashRange, func(last uint64) (*wire.NamespaceRestoreStep, error) {
			encoded, err := encodeEntries(entries[:countEntries(entries, last)])
			return &wire.NamespaceRestoreStep{RestoreId: restoreID, Action: &wire.NamespaceRestoreStep_Load{Load: encoded}}, err
		})
		if err != nil {
			return nil, err
		}
		// The value is empty if the shard has finished the restore.
		if len(value) > 0 {
			position := &wire.LoadPosition{HashRange: &wire.HashRange{First: hashRange.First, Last: last}}
			if err := position.UnmarshalVT(value); err != nil {
				return nil, fmt.Errorf("decode the position of the load from hash=%016x: %w", hashRange.First, err)
			}
			positions = append(positions, position)
		}
		entries = entries[countEntries(entries, last):]
	}
	return positions, nil
}

func encodeEntries(entries []routedEntry) ([]byte, error) {
	load := &wire.BackupEntries{}
	for _, current := range entries {
		switch typed := current.entry.(type) {
		case *wire.BackupRow:
			load.Rows = append(load.Rows, typed)
		case *wire.BackupRecord:
			load.Records = append(load.Records, typed)
		}
	}
	return load.MarshalVT()
}

// countEntries returns the number of entries with a hash up to last.
func countEntries(entries []routedEntry, last uint64) int {
	if index := slices.IndexFunc(entries, func(current routedEntry) bool { return current.firstHash > last }); index >= 0 {
		return index
	}
	return len(entries)
}

// applyToShards attempts the step on every shard, also after a failure, so that no step is still in flight
// when it returns a conflict.
func (r *restoration) applyToShards(
	ctx context.Context, shards []*wire.OpenRangeResponse, newStep func(*wire.ShardState) *wire.NamespaceRestoreStep,
) error {
	conflicts := make([]error, len(shards))
	err := runConcurrently(ctx, len(shards), r.cluster.options.Parallelism*stepsPerPart, func(ctx context.Context, index int) error {
		err := r.applyToRange(ctx, shards[index].HashRange, newStep(shards[index].State))
		if errors.Is(err, ErrConflict) {
			conflicts[index], err = err, nil
		}
		return err
	})
	return cmp.Or(append([]error{err}, conflicts...)...)
}

// applyToRange applies step to each shard that overlaps hashRange.
func (r *restoration) applyToRange(ctx context.Context, hashRange *wire.HashRange, step *wire.NamespaceRestoreStep) error {
	for hashRange != nil {
		last, _, err := r.applyToPrefix(ctx, step.RestoreId, hashRange, func(uint64) (*wire.NamespaceRestoreStep, error) {
			return step, nil
		})
		if err != nil {
			return err
		}
		hashRange = cutRange(hashRange, last)
	}
	return nil
}

// applyToPrefix is Cluster.applyToPrefix, except that it skips a shard that has finished the restore.
func (r *restoration) applyToPrefix(
	ctx context.Context, restoreID uint32, hashRange *wire.HashRange, newStep func(last uint64) (*wire.NamespaceRestoreStep, error),
) (last uint64, resultValue []byte, err error) {
	if finished := r.survey.findFinishedRange(restoreID, hashRange.First); finished != nil {
		return min(finished.Last, hashRange.Last), nil, nil
	}
	return r.cluster.applyToPrefix(ctx, hashRange, func(last uint64) (*wire.RestoreStep, error) {
		step, err := newStep(last)
		return &wire.RestoreStep{BackupId: r.requested.BackupId, Action: &wire.RestoreStep_NamespaceStep{NamespaceStep: step}}, err
	})
}

// applyToPrefix applies a step to the shard of the first hash. It returns the last hash that it covered and the value of the step's
// result. Each attempt builds the step again, because a split can shorten the prefix.
func (c *Cluster) applyToPrefix(
	ctx context.Context, hashRange *wire.HashRange, newStep func(last uint64) (*wire.RestoreStep, error),
) (last uint64, resultValue []byte, err error) {
	err = c.retryCall(ctx, func() (*wire.Result, error) {
		shardLast, address := c.findRoute(hashRange.First)
		last = min(shardLast, hashRange.Last)
		step, err := newStep(last)
		if err != nil {
			return nil, err
		}
		result, err := c.sendRestoreStep(ctx, address, &wire.HashRange{First: hashRange.First, Last: last}, step)
		resultValue = result.GetValue()
		return result, err
	})
	if err != nil {
		return 0, nil, fmt.Errorf("write from hash=%016x: %w", hashRange.First, err)
	}
	return last, resultValue, nil
}

func (c *Cluster) sendRestoreStep(
	ctx context.Context, address string, hashRange *wire.HashRange, step *wire.RestoreStep,
) (*wire.Result, error) {
	value, err := step.MarshalVT()
	if err == nil {
		err = c.limiter.WaitN(ctx, min(len(value), maxMessageBytes))
	}
	if err != nil {
		return nil, err
	}
	request := &wire.Request{
		ClusterId: c.ID(), NamespaceId: restoreNamespaceID, Tenant: restoreTenant, Priority: restorePriority,
		Operations: []*wire.Operation{{Type: wire.OpRestore, Value: value, Options: &wire.OperationOptions{HashRange: hashRange}}},
	}
	result, err := c.executeOperation(ctx, address, wire.Method_METHOD_RESTORE, request)
	if err != nil {
		return nil, err
	}
	if result.Code == wire.CodeOK {
		// A node with foreground traffic asks for a pause after an applied step.
		select {
		case <-time.After(result.RetryAfter()):
		case <-ctx.Done():
		}
	}
	return result, nil
}
