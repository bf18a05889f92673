package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/klauspost/compress/zstd"

	"github.com/kiwave/kvgate/internal/wire"
)

const backupTenant = "kvgate-backup"

// errIndexTaken means that another process with the same worker number has continued the log first.
var errIndexTaken = errors.New("another process has written the index")

// A logWriter continues the log of a stream with the namespace's changes.
type logWriter struct {
	*stream
	cluster *Cluster
	header  *continuousHeader
	encoder *zstd.Encoder
	// tail is the last index in the store. Its Sequence is 0 if there is none.
	tail *logIndex
}

// A logRound reads each hash of the stream up to the present.
type logRound struct {
	*logWriter
	report       *wire.BackupReport
	historyStart uint64
	// positions follow changes, which is an encoded wire.ChangeLog. erasures has its purges.
	positions []*wire.ChangePosition
	changes   []byte
	erasures  erasureSet
}

// copyChanges adds the writes that were acknowledged before the call to the log. With startsHistory it skips them instead.
func (w *logWriter) copyChanges(ctx context.Context, report *wire.BackupReport, startsHistory bool) (err error) {
	round := &logRound{logWriter: w, report: report, historyStart: w.tail.HistoryStart, erasures: erasureSet{}}
	hashRange := w.worker.getHashRange()
	if startsHistory || w.tail.Sequence == 0 {
		round.historyStart = w.tail.Sequence + 1
		round.positions = wire.AppendPosition(nil, hashRange.First, hashRange.Last, 0)
	} else if round.positions, err = w.parsePositions(w.tail); err != nil {
		return err
	}
	// This clock is a further witness, in case those of a shard are ahead.
	resolvedTimeMs := uint64(time.Now().UnixMilli())
	for pending := w.cluster.splitByShard([]*wire.HashRange{hashRange}); len(pending) > 0; {
		ranges := slices.Clone(pending[:min(len(pending), w.cluster.options.Parallelism)])
		pending = pending[len(ranges):]
		pages := make([]*wire.ShardChanges, len(ranges))
		err := runConcurrently(ctx, len(ranges), len(ranges), func(ctx context.Context, index int) (err error) {
			pages[index], err = round.readPage(ctx, ranges[index])
			return err
		})
		if err != nil {
			return err
		}
		for index, page := range pages {
			// After a split, a page covers only a prefix of its range.
			covered := &wire.HashRange{First: ranges[index].First, Last: page.Positions[len(page.Positions)-1].Last}
			if rest := cutRange(ranges[index], covered.Last); rest != nil {
				pending = append(pending, rest)
			}
			if page.IsComplete {
				resolvedTimeMs = min(resolvedTimeMs, page.TimeMs)
			} else {
				pending = append(pending, covered)
			}
			if err := round.addPage(ctx, covered, page); err != nil {
				return err
			}
		}
	}
	return round.writeIndex(ctx, resolvedTimeMs)
}

func (r *logRound) readPage(ctx context.Context, hashRange *wire.HashRange) (*wire.ShardChanges, error) {
	query := &wire.ChangeQuery{Positions: wire.ClipPositions(r.positions, hashRange.First, hashRange.Last), Backup: r.report}
	return r.cluster.readChangeLog(ctx, &wire.Namespace{Id: r.header.NamespaceID, ShardKey: r.header.ShardKey}, query)
}

// readChangeLog returns a page from the shard of the query's first hash.
func (c *Cluster) readChangeLog(ctx context.Context, namespace *wire.Namespace, query *wire.ChangeQuery) (*wire.ShardChanges, error) {
	firstHash := query.Positions[0].First
	value, err := query.MarshalVT()
	if err != nil {
		return nil, err
	}
	request := &wire.Request{
		ClusterId: c.ID(), NamespaceId: namespace.Id, ShardKey: namespace.ShardKey, Tenant: backupTenant,
		Operations: []*wire.Operation{{
			Type: wire.OpReadChanges, PartitionKey: []byte(backupTenant), Value: value,
			Options: &wire.OperationOptions{HashRange: &wire.HashRange{First: firstHash, Last: firstHash}},
		}},
	}
	var result *wire.Result
	err = c.retryCall(ctx, func() (_ *wire.Result, err error) {
		_, address := c.findRoute(firstHash)
		result, err = c.executeOperation(ctx, address, wire.Method_METHOD_READ_CHANGE_LOG, request)
		return result, err
	})
	page := &wire.ShardChanges{}
	if err == nil {
		err = page.UnmarshalVTUnsafe(result.Value)
	}
	if err == nil && len(page.Positions) == 0 {
		err = errors.New("the page has no position")
	}
	if err != nil {
		return nil, fmt.Errorf("read the changes from hash=%016x: %w", firstHash, err)
	}
	return page, nil
}

// addPage leaves the keys of purged partitions out of the log. Their erasures have the effect of the purges.
func (r *logRound) addPage(ctx context.Context, covered *wire.HashRange, page *wire.ShardChanges) error {
	changes, err := decodeChangeLog(page.Changes, covered)
	if err != nil {
		return err
	}
	for _, logged := range changes {
		change := logged.Change
		if slices.ContainsFunc(change.Mutations, (*wire.Mutation).GetIsPurge) {
			logged.PurgeVersion = cmp.Or(logged.PurgeVersion, change.Version)
		}
		if logged.PurgeVersion != 0 {
			r.erasures.addErasure(newErasedPartition(logged.Hash, change.PartitionKey), logged.PurgeVersion)
			change.PartitionKey = nil
			change.Mutations = nil
			logged.Details.ListMutations = nil
		}
	}
	encoded, err := (&wire.ChangeLog{Changes: changes}).MarshalVT()
	if err != nil {
		return err
	}
	r.changes = append(r.changes, encoded...)
	if r.positions, err = replacePositions(r.positions, page.Positions); err != nil || len(r.changes) < fileBytes {
		return err
	}
	return r.writeIndex(ctx, 0)
}

// replacePositions returns positions with replacement, which tiles one range, in place of their part of that range.
func replacePositions(positions, replacement []*wire.ChangePosition) ([]*wire.ChangePosition, error) {
	replaced := append(wire.ClipPositions(positions, 0, replacement[0].First-1), replacement...)
	if rest := cutRange(newFullRange(), replacement[len(replacement)-1].Last); rest != nil {
		replaced = append(replaced, wire.ClipPositions(positions, rest.First, rest.Last)...)
	}
	return wire.SortPositions(replaced)
}

// writeIndex writes the files first, so that a restore finds the erasures of every index that it can see.
func (r *logRound) writeIndex(ctx context.Context, resolvedTimeMs uint64) error {
	cursor := &wire.ChangeCursor{
		ClusterID: r.cluster.ID(), NamespaceID: r.header.NamespaceID, Namespace: r.header.Namespace, Positions: r.positions,
	}
	index := &logIndex{
		BackupID: r.backupID, Sequence: r.tail.Sequence + 1, HistoryStart: r.historyStart, Cursor: cursor.Encode(),
		ResolvedTimeMs: max(resolvedTimeMs, r.tail.ResolvedTimeMs), WrittenTimeMs: uint64(time.Now().UnixMilli()),
		ErasuresName: r.tail.ErasuresName, versioned: versioned{formatVersion},
	}
	if len(r.erasures) > 0 {
		index.ErasuresName = newErasuresName(index.Sequence)
		if err := r.erasures.writeFile(ctx, r.store, index.ErasuresName, r.tail.ErasuresName); err != nil {
			return err
		}
	}
	if len(r.changes) > 0 {
		compressed := r.encoder.EncodeAll(r.changes, nil)
		index.SHA256 = computeChecksum(compressed)
		if err := r.store.Put(ctx, index.getChangesName(), compressed); err != nil {
			return err
		}
	}
	if err := createDocument(ctx, r.store, getDocumentName(logDirectory, index.Sequence), index); err != nil {
		return err
	}
	stored, err := r.readIndex(ctx, index.Sequence)
	if err != nil {
		return err
	}
	if r.tail = stored; *stored != *index {
		return errIndexTaken
	}
	r.changes = r.changes[:0]
	clear(r.erasures)
	return nil
}
