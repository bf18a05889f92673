package backup

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"

	"github.com/kiwave/kvgate/internal/wire"
)

const (
	// stepsPerPart is the number of steps that one part has in flight.
	stepsPerPart  = 2
	restoreTenant = "kvgate-restore"
	// restoreNamespaceID is arbitrary, but the metadata namespace would bypass admission control.
	restoreNamespaceID = wire.MetadataNamespaceID + 1
)

type hashedEntry struct {
	hash uint64
	entry
}

func (r *restoration) loadPart(ctx context.Context, listed *part) error {
	var mutex sync.Mutex
	mark := &wire.RestoreStep{Action: &wire.RestoreStep_MarkLoaded{MarkLoaded: true}}
	err := r.source.readPart(ctx, listed, r.progress, func(entries *wire.BackupEntries) error {
		namespaceIDs, err := r.mapNamespaces(ctx)
		if err != nil {
			return err
		}
		groups := groupEntries(r.prepareEntries(entries, namespaceIDs))
		return runConcurrently(ctx, len(groups), stepsPerPart, func(ctx context.Context, index int) error {
			positions, err := r.loadEntries(ctx, groups[index])
			mutex.Lock()
			defer mutex.Unlock()
			mark.AcknowledgedLoads = append(mark.AcknowledgedLoads, positions...)
			return err
		})
	})
	if err == nil {
		err = r.applyToRange(ctx, listed.getHashRange(), mark)
	}
	if err == nil {
		r.progress.finishRange(listed.getHashRange())
	}
	return err
}

// prepareEntries gives entries the cluster's namespace IDs, and returns them in hash order.
func (r *restoration) prepareEntries(entries *wire.BackupEntries, namespaceIDs map[uint32]uint32) []hashedEntry {
	prepared := make([]hashedEntry, 0, len(entries.Rows)+len(entries.Records))
	for _, row := range entries.Rows {
		row.NamespaceId = namespaceIDs[getNamespaceID(row)] | row.NamespaceId&wire.ListNamespaceBit
		prepared = append(prepared, hashedEntry{wire.PartitionHash(row.PartitionKey), row})
	}
	for _, record := range entries.Records {
		record.NamespaceId = namespaceIDs[record.NamespaceId]
		if record.Keyed == nil && record.ResultEndMs == 0 && wire.ParseRequestID(record.RequestId).Kind == wire.RequestIDOpaque {
			// Entry version 1 did not record when a result was written, but that was before the backup ended.
			record.ResultEndMs = uint64(r.source.manifest.FinishedAt.UnixMilli())
		}
		for record != nil {
			prepared = append(prepared, hashedEntry{record.RoutingHash(), record})
			shardLast, _ := r.cluster.findRoute(record.RoutingHash())
			record = record.CutAfter(shardLast)
		}
	}
	slices.SortFunc(prepared, func(a, b hashedEntry) int { return cmp.Compare(a.hash, b.hash) })
	return prepared
}

// groupEntries cuts entries into runs of about messageBytes.
func groupEntries(entries []hashedEntry) (groups [][]hashedEntry) {
	start, sizeBytes := 0, 0
	for index, current := range entries {
		if sizeBytes += current.SizeVT(); sizeBytes >= messageBytes || index == len(entries)-1 {
			groups = append(groups, entries[start:index+1])
			start, sizeBytes = index+1, 0
		}
	}
	return groups
}

// loadEntries sends one step to each shard that entries, in hash order, belong to, and returns
// the log entries that applied the steps.
func (r *restoration) loadEntries(ctx context.Context, entries []hashedEntry) (positions []*wire.LoadPosition, err error) {
	for len(entries) > 0 {
		last, value, err := r.applyToPrefix(ctx, &wire.HashRange{First: entries[0].hash, Last: entries[len(entries)-1].hash}, func(last uint64) *wire.RestoreStep {
			load := &wire.BackupEntries{}
			for _, current := range entries[:countEntries(entries, last)] {
				switch typed := current.entry.(type) {
				case *wire.BackupRow:
					load.Rows = append(load.Rows, typed)
				case *wire.BackupRecord:
					load.Records = append(load.Records, typed)
				}
			}
			return &wire.RestoreStep{Action: &wire.RestoreStep_Load{Load: load}}
		})
		if err != nil {
			return nil, err
		}
		// The value is empty if the shard is complete, or is in the middle of a rolling upgrade.
		if len(value) > 0 {
			position := &wire.LoadPosition{HashRange: &wire.HashRange{First: entries[0].hash, Last: last}}
			if err := position.UnmarshalVT(value); err != nil {
				return nil, fmt.Errorf("decode the position of the load from hash=%016x: %w", entries[0].hash, err)
			}
			positions = append(positions, position)
		}
		entries = entries[countEntries(entries, last):]
	}
	return positions, nil
}

// countEntries returns the number of entries with a hash up to last.
func countEntries(entries []hashedEntry, last uint64) int {
	if index := slices.IndexFunc(entries, func(current hashedEntry) bool { return current.hash > last }); index >= 0 {
		return index
	}
	return len(entries)
}

// applyToRange applies step to each shard that overlaps hashRange.
func (r *restoration) applyToRange(ctx context.Context, hashRange *wire.HashRange, step *wire.RestoreStep) error {
	for hashRange != nil {
		last, _, err := r.applyToPrefix(ctx, hashRange, func(uint64) *wire.RestoreStep { return step })
		if err != nil {
			return err
		}
		hashRange = cutRange(hashRange, last)
	}
	return nil
}

// applyToPrefix applies a step to the shard of the first hash, unless an earlier run has completed that
// shard. It returns the last hash that it covered and the value of the step's result.
// Each attempt builds the step again, because a split can shorten the prefix.
func (r *restoration) applyToPrefix(ctx context.Context, hashRange *wire.HashRange, newStep func(last uint64) *wire.RestoreStep) (last uint64, resultValue []byte, err error) {
	for _, unlocked := range r.unlockedRanges {
		if unlocked.Contains(hashRange.First) {
			return min(unlocked.Last, hashRange.Last), nil, nil
		}
	}
	err = r.cluster.retryCall(ctx, func() (*wire.Result, error) {
		shardLast, address := r.cluster.findRoute(hashRange.First)
		last = min(shardLast, hashRange.Last)
		step := newStep(last)
		step.BackupId, step.ChecksHistory = cmp.Or(step.BackupId, r.backupID), true
		value, err := step.MarshalVT()
		if err == nil {
			err = r.cluster.limiter.WaitN(ctx, min(len(value), maxMessageBytes))
		}
		if err != nil {
			return nil, err
		}
		request := &wire.Request{ClusterId: r.cluster.ID(), NamespaceId: restoreNamespaceID, Tenant: restoreTenant, Operations: []*wire.Operation{{
			Type: wire.OpRestore, Value: value, Options: &wire.OperationOptions{HashRange: &wire.HashRange{First: hashRange.First, Last: last}},
		}}}
		request.SetTimeout(r.cluster.options.CallTimeout)
		response := &wire.Response{}
		if err := r.cluster.callNode(ctx, address, wire.Method_METHOD_RESTORE, request, response); err != nil {
			return nil, err
		}
		if response.Failure == nil && len(response.Results) != 1 {
			return nil, fmt.Errorf("address=%s returned %d results, expected 1", address, len(response.Results))
		}
		resultValue = response.ResultAt(0).Value
		return response.ResultAt(0), nil
	})
	if err != nil {
		return 0, nil, fmt.Errorf("restore from hash=%016x: %w", hashRange.First, err)
	}
	return last, resultValue, nil
}
