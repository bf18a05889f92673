package backup

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/kiwave/kvgate/internal/contexttime"
	"github.com/kiwave/kvgate/internal/wire"
)

const (
	// copyInterval is the time between two reads of a range that is up to date. The lag is this plus about two round trips.
	copyInterval = 500 * time.Millisecond
	// pagesPerTransfer is the number of pages in memory for each unit of Options.Parallelism.
	pagesPerTransfer = 32
	// chunkBytes is the most changes in one step.
	chunkBytes = 2 << 20
)

// errNotStandby means that a shard of the target has another role than that of a loaded standby of the source.
var errNotStandby = errors.New("a shard is no standby of the source")

// A changeCopier applies the feed of source to its standby. The positions are stored in the target's shards, so the copier has no
// state, and any number of them can run.
type changeCopier struct {
	source, target *site
	progress       *Progress
	// required is nil, or ends the copy of each range that has reached it.
	required []*wire.StandbyPosition
	// handleOutage, if set, gets each ErrUnavailable. The copy goes on if it returns nil.
	handleOutage func(context.Context, error) error
	// onCaughtUp, if set, is called once every hash has been up to date.
	onCaughtUp func()

	group *errgroup.Group
	slots *semaphore.Weighted
	// behindCount is the number of ranges that have not been up to date yet.
	mutex       sync.Mutex
	behindCount int
}

// A rangeCopy is the copy of hashes that lie in one shard of each cluster. It shrinks when one of those splits.
type rangeCopy struct {
	*changeCopier
	hashRange *wire.HashRange
	isBehind  bool
	// positions and epoch are those of the target, or nil and 0 if they must be read.
	positions []*wire.StandbyPosition
	epoch     uint64
}

// copyRanges returns after an error, or once required is reached.
func (c *changeCopier) copyRanges(ctx context.Context, ranges []*wire.HashRange) error {
	c.group, ctx = errgroup.WithContext(ctx)
	c.slots = semaphore.NewWeighted(int64(c.target.cluster.options.Parallelism * pagesPerTransfer))
	ranges = c.target.cluster.splitByShard(c.source.cluster.splitByShard(ranges))
	c.behindCount = len(ranges)
	for _, hashRange := range ranges {
		c.startCopy(ctx, hashRange, true)
	}
	return c.group.Wait()
}

func (c *changeCopier) startCopy(ctx context.Context, hashRange *wire.HashRange, isBehind bool) {
	c.group.Go(func() error { return (&rangeCopy{changeCopier: c, hashRange: hashRange, isBehind: isBehind}).run(ctx) })
}

func (c *changeCopier) addBehindCount(delta int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.behindCount += delta; c.behindCount == 0 && c.onCaughtUp != nil {
		c.onCaughtUp()
	}
}

func (r *rangeCopy) run(ctx context.Context) error {
	for {
		// The jitter spreads the ranges over the interval.
		nextReadAt := time.Now().Add(copyInterval - rand.N(copyInterval/4))
		if err := r.slots.Acquire(ctx, 1); err != nil {
			return err
		}
		isComplete, err := r.copyPage(ctx)
		r.slots.Release(1)
		if errors.Is(err, ErrUnavailable) && r.handleOutage != nil {
			err = r.handleOutage(ctx, err)
		}
		if err != nil {
			return err
		}
		if isComplete && r.isBehind {
			r.isBehind = false
			r.progress.finishRange(r.hashRange)
			r.addBehindCount(-1)
		}
		if isComplete && r.required != nil {
			return nil
		}
		if isComplete && !contexttime.Sleep(ctx, time.Until(nextReadAt)) {
			return context.Cause(ctx)
		}
	}
}

// shrinkRange passes the hashes above last to another copy.
func (r *rangeCopy) shrinkRange(ctx context.Context, last uint64) {
	rest := cutRange(r.hashRange, last)
	if rest == nil {
		return
	}
	if r.isBehind {
		r.addBehindCount(1)
	}
	r.startCopy(ctx, rest, r.isBehind)
	r.hashRange = &wire.HashRange{First: r.hashRange.First, Last: last}
	r.positions = wire.ClipStandbyPositions(r.positions, r.hashRange)
}

func (r *rangeCopy) loadPositions(ctx context.Context) error {
	shard, err := r.target.cluster.readShardState(ctx, r.hashRange)
	if err != nil {
		return err
	}
	role := shard.State.FindRole(r.target.namespace.Id)
	if role.GetMode() != wire.RoleStandby || !r.source.isPeerIn(role) || shard.State.IsRestoring(role.NamespaceId) {
		return errNotStandby
	}
	r.shrinkRange(ctx, shard.HashRange.Last)
	r.positions = wire.ClipStandbyPositions(role.Positions, r.hashRange)
	r.epoch = role.Epoch
	return nil
}

// copyPage reports whether the range has reached the required versions, or without those the present.
func (r *rangeCopy) copyPage(ctx context.Context) (isComplete bool, err error) {
	if r.positions == nil {
		if err := r.loadPositions(ctx); err != nil {
			return false, err
		}
	}
	if r.required != nil && wire.HasReachedVersions(r.positions, r.required) {
		return true, nil
	}
	// This clock is a further witness, in case those of the source are ahead.
	startedAtMs := uint64(time.Now().UnixMilli())
	page, err := r.readWholeWrites(ctx)
	if err != nil {
		return false, err
	}
	r.shrinkRange(ctx, page.Positions[len(page.Positions)-1].Last)
	step := &wire.StandbyChanges{Epoch: r.epoch, FromPositions: r.positions, Changes: page.Changes}
	for _, position := range page.Positions {
		reached := &wire.StandbyPosition{First: position.First, Last: position.Last, Version: position.Version}
		if page.IsComplete {
			reached.ResolvedTimeMs = min(page.TimeMs, startedAtMs)
			reached.MinCommitTimeMs = page.MinCommitTimeMs
		}
		step.ToPositions = append(step.ToPositions, reached)
	}
	r.positions = nil
	switch err := r.applyChanges(ctx, step); {
	case errors.Is(err, ErrConflict):
		// Another copier or an earlier attempt was first, or the shard has split or changed its role.
		return false, nil
	case err != nil:
		return false, fmt.Errorf("apply the changes from hash=%016x: %w", r.hashRange.First, err)
	}
	r.positions = step.ToPositions
	r.progress.AddCounts(Counts{StoredBytes: int64(len(page.Changes))})
	return page.IsComplete && r.required == nil, nil
}

func (r *rangeCopy) readPage(ctx context.Context, positions []*wire.ChangePosition) (*wire.ShardChanges, []*wire.LoggedChange, error) {
	query := &wire.ChangeQuery{Positions: positions, Backup: &wire.BackupReport{}}
	page, err := r.source.cluster.readChangeLog(ctx, r.source.namespace, query)
	if err != nil {
		return nil, nil, err
	}
	changes, err := decodeChangeLog(page.Changes, r.hashRange)
	return page, changes, err
}

// readWholeWrites returns the next page. If that ends within a write, it adds the rest of the write, so that none applies in part.
func (r *rangeCopy) readWholeWrites(ctx context.Context) (*wire.ShardChanges, error) {
	page, changes, err := r.readPage(ctx, wire.ConvertToChangePositions(r.positions))
	for err == nil && len(changes) > 0 && changes[len(changes)-1].Change.IsContinued {
		open := changes[len(changes)-1]
		if _, changes, err = r.readPage(ctx, wire.AppendPosition(nil, open.Hash, open.Hash, open.Change.Version)); err != nil {
			break
		}
		if len(changes) == 0 {
			return nil, fmt.Errorf("the write with hash=%016x does not continue after version=%d", open.Hash, open.Change.Version)
		}
		if last := slices.IndexFunc(changes, func(logged *wire.LoggedChange) bool { return !logged.Change.IsContinued }); last >= 0 {
			changes = changes[:last+1]
		}
		var encoded []byte
		if encoded, err = (&wire.ChangeLog{Changes: changes}).MarshalVT(); err == nil {
			page.Changes = append(slices.Clip(page.Changes), encoded...)
			reached := wire.AppendPosition(nil, open.Hash, open.Hash, changes[len(changes)-1].Change.Version)
			page.Positions, err = replacePositions(page.Positions, reached)
		}
	}
	return page, err
}

// applyChanges stages what does not fit in the step.
func (r *rangeCopy) applyChanges(ctx context.Context, step *wire.StandbyChanges) error {
	for step.StagingId = rand.Uint64(); len(step.Changes) > chunkBytes; step.ChunkCount++ {
		chunk := &wire.StagedChunk{StagingId: step.StagingId, Index: step.ChunkCount, Data: step.Changes[:chunkBytes]}
		if err := r.sendStep(ctx, &wire.StandbyStep{Action: &wire.StandbyStep_StageChunk{StageChunk: chunk}}); err != nil {
			return err
		}
		step.Changes = step.Changes[chunkBytes:]
	}
	return r.sendStep(ctx, &wire.StandbyStep{Action: &wire.StandbyStep_ApplyChanges{ApplyChanges: step}})
}

func (r *rangeCopy) sendStep(ctx context.Context, step *wire.StandbyStep) error {
	cluster := r.target.cluster
	return cluster.retryCall(ctx, func() (*wire.Result, error) {
		last, address := cluster.findRoute(r.hashRange.First)
		if last < r.hashRange.Last {
			return wire.NewFailure(wire.CodeConditionFailed, "the shard has split"), nil
		}
		return cluster.sendRestoreStep(ctx, address, r.hashRange, r.target.wrapStep(step))
	})
}
