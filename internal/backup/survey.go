package backup

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/kiwave/kvgate/internal/wire"
)

// surveyBytes is the size of the reads that look for a first row.
const surveyBytes = 64 << 10

// A shardSurvey has a confirmed state of every shard. It is immutable.
type shardSurvey struct {
	// shards is in hash order.
	shards []*wire.OpenRangeResponse
	// foundRow is nil, or a row of a namespace that had to be empty.
	foundRow *wire.BackupRow
	// clockOffset is how far the local clock is behind the cluster's, or 0.
	clockOffset time.Duration
}

// surveyShards also looks for a row of mustBeEmpty in the shards that have not started the restore with restoreID. It
// changes nothing, so a restore that is aimed at a cluster in use does not interrupt it.
func (c *Cluster) surveyShards(
	ctx context.Context, restoreID uint32, mustBeEmpty *wire.NamespaceSet, progress *Progress,
) (*shardSurvey, error) {
	progress.StartPhase("check the cluster")
	var mutex sync.Mutex
	survey := &shardSurvey{}
	visit := func(ctx context.Context, shard *snapshot) (err error) {
		clockOffset := time.Until(time.UnixMilli(int64(shard.NowMs)))
		var firstRow *wire.BackupRow
		if mustBeEmpty != nil && shard.State.Namespaces.FindRestore(restoreID) == nil && !shard.State.Restore.GetLocked() {
			if firstRow, err = shard.findLiveRow(ctx, mustBeEmpty); err != nil {
				return err
			}
		}
		progress.finishRange(shard.HashRange)
		mutex.Lock()
		defer mutex.Unlock()
		survey.shards = append(survey.shards, shard.OpenRangeResponse)
		survey.foundRow = cmp.Or(survey.foundRow, firstRow)
		survey.clockOffset = max(survey.clockOffset, clockOffset)
		return nil
	}
	reads := traversal{rowsOnly: true, stateOnly: mustBeEmpty == nil, acceptsLocked: true, visit: visit}
	err := c.traverseRanges(ctx, []*wire.HashRange{newFullRange()}, reads)
	slices.SortFunc(survey.shards, func(a, b *wire.OpenRangeResponse) int { return cmp.Compare(a.HashRange.First, b.HashRange.First) })
	return survey, err
}

func (s *snapshot) findLiveRow(ctx context.Context, namespaces *wire.NamespaceSet) (*wire.BackupRow, error) {
	for !s.isRead {
		rows, err := s.readLiveRows(ctx, surveyBytes)
		if err != nil {
			return nil, err
		}
		if index := slices.IndexFunc(rows, func(row *wire.BackupRow) bool { return namespaces.Contains(row.NamespaceId) }); index >= 0 {
			return rows[index], nil
		}
	}
	return nil, nil
}

// getTime returns the later of the local time and the cluster's.
func (s *shardSurvey) getTime() time.Time { return time.Now().Add(s.clockOffset) }

// findUnfinishedShard returns nil if every shard has finished the restore with restoreID.
func (s *shardSurvey) findUnfinishedShard(restoreID uint32) *wire.ShardState {
	for _, shard := range s.shards {
		if !shard.State.Namespaces.FindRestore(restoreID).GetIsFinished() {
			return shard.State
		}
	}
	return nil
}

func (s *shardSurvey) isFinished(restoreID uint32) bool {
	return s.findUnfinishedShard(restoreID) == nil
}

// findFinishedRange returns the hashes of the shard of hash if that has finished the restore with restoreID, or nil.
func (s *shardSurvey) findFinishedRange(restoreID uint32, hash uint64) *wire.HashRange {
	index, _ := slices.BinarySearchFunc(s.shards, hash, func(shard *wire.OpenRangeResponse, hash uint64) int {
		return cmp.Compare(shard.HashRange.Last, hash)
	})
	if shard := s.shards[index]; shard.State.Namespaces.FindRestore(restoreID).GetIsFinished() {
		return shard.HashRange
	}
	return nil
}

func (s *shardSurvey) hasLoads(restoreID uint32) bool {
	return slices.ContainsFunc(s.shards, func(shard *wire.OpenRangeResponse) bool {
		restore := shard.State.Namespaces.FindRestore(restoreID)
		return restore.GetIsFinished() || len(restore.GetLastLoads()) > 0
	})
}

// selectPendingParts returns those of parts, which are in hash order, that a shard lacks.
func (s *shardSurvey) selectPendingParts(restoreID uint32, parts []*part) (pending []*part) {
	var loaded []*wire.HashRange
	for _, shard := range s.shards {
		restore := shard.State.Namespaces.FindRestore(restoreID)
		if restore.GetIsFinished() {
			loaded = append(loaded, shard.HashRange)
		}
		// After a split both halves list all ranges of the parent, and each half has only its own entries.
		for _, hashRange := range restore.GetLoadedRanges() {
			if first, last := max(hashRange.First, shard.HashRange.First), min(hashRange.Last, shard.HashRange.Last); first <= last {
				loaded = append(loaded, &wire.HashRange{First: first, Last: last})
			}
		}
	}
	loaded = wire.MergeHashRanges(loaded)
	for _, listed := range parts {
		hashRange := listed.getHashRange()
		for len(loaded) > 0 && loaded[0].Last < hashRange.First {
			loaded = loaded[1:]
		}
		if len(loaded) == 0 || !loaded[0].Covers(hashRange) {
			pending = append(pending, listed)
		}
	}
	return pending
}
