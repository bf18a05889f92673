package kv

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"math"

	"github.com/cockroachdb/pebble/v2"

	"github.com/kiwave/kvgate/internal/kv/engine"
	"github.com/kiwave/kvgate/internal/kv/layout"
	"github.com/kiwave/kvgate/internal/wire"
)

const (
	// maxChangeScanBytes is the work at which a shard's page of changes ends.
	maxChangeScanBytes = 1 << 20
	// The work of a seek, and of a record besides its value.
	changeSeekBytes, changeStepBytes = 256, 64
)

// checkChangePosition returns nil if the shard has every change of the namespace after position.
func checkChangePosition(state *wire.ShardState, namespaceID uint32, position *wire.ChangePosition) *wire.Result {
	feeds := state.Feeds
	switch feed := feeds.FindFeed(namespaceID); {
	case feed == nil:
		return wire.NewFailure(wire.CodeFeedDisabled, "the namespace has no change feed; start it with 'kvgate namespace enable-feed'")
	case position.Version < feeds.HistoryStartVersion || position.Version > state.LastVersion:
		return newCursorFailure(wire.CodeCursorInvalid, position, "the shard has since continued without a lost or damaged replica")
	case position.Version < feed.StartVersion:
		return newCursorFailure(wire.CodeCursorExpired, position, "the feed has been disabled since")
	case position.Version < feeds.ExpiredVersion:
		return newExpiredCursorFailure(position)
	}
	return nil
}

func newExpiredCursorFailure(position *wire.ChangePosition) *wire.Result {
	return newCursorFailure(wire.CodeCursorExpired, position, "the changes that follow it are no longer kept")
}

func newCursorFailure(code wire.Code, position *wire.ChangePosition, cause string) *wire.Result {
	return wire.NewFailure(code, "the cursor has version=%d for the hashes %016x to %016x, and %s; start again from an export or a scan",
		position.Version, position.First, position.Last, cause)
}

// decodeChangeQuery returns nil if the operation's query is not valid.
func decodeChangeQuery(call *ReadCall) *wire.ChangeQuery {
	query := &wire.ChangeQuery{}
	if query.UnmarshalVTUnsafe(call.Operation.Value) != nil {
		return nil
	}
	var err error
	if query.Positions, err = wire.SortPositions(query.Positions); err != nil || len(query.Positions) == 0 ||
		query.Positions[0].First != call.Hash {
		return nil
	}
	return query
}

// executeChangeRead reads the part of the query that the shard owns, and returns the positions of the rest unchanged.
func (v *view) executeChangeRead(namespaceID uint32, step readStep, budget *responseBudget) error {
	call, state := step.call, step.state
	query := decodeChangeQuery(call)
	if query == nil || step.batch != nil {
		setResult(call.Result, wire.NewFailure(wire.CodeInvalidArgument,
			"the query of changes is malformed, or shares its request with a write"))
		return nil
	}
	lastHash := state.Shard.HashRange.Last
	positions := wire.ClipPositions(query.Positions, call.Hash, lastHash)
	call.LastHash = positions[len(positions)-1].Last
	oldest := &wire.ChangePosition{Version: math.MaxUint64}
	for _, position := range positions {
		if position.Version == 0 {
			position.Version = state.LastVersion
		}
		if failure := checkChangePosition(state, namespaceID, position); failure != nil {
			setResult(call.Result, failure)
			return nil
		}
		if position.Version < oldest.Version {
			oldest = position
		}
	}
	limitBytes := min(max(budget.remainingBytes, 1), maxChangeScanBytes)
	reader := changeReader{shard: call.Shard, state: state, namespaceID: namespaceID, marks: view{db: v.db}, remainingBytes: limitBytes}
	if reader.isLog = query.Backup != nil; query.IsPartition {
		reader.partitionKey = call.Operation.PartitionKey
	}
	if err := reader.selectSource(call.Hash, oldest.Version); err != nil {
		return err
	}
	page, err := reader.readPage(positions)
	if err != nil {
		return err
	}
	if oldest.Version < call.Shard.changes.expiredVersion.Load() {
		setResult(call.Result, newExpiredCursorFailure(oldest))
		return nil
	}
	if query.Positions[len(query.Positions)-1].Last > lastHash && !reader.isLog {
		page.Positions = append(page.Positions, wire.ClipPositions(query.Positions, lastHash+1, math.MaxUint64)...)
		page.IsComplete = false
	}
	page.TimeMs = min(call.NowMs, state.GetResolvedTimeMs(namespaceID))
	if reader.isLog {
		page.MinCommitTimeMs = state.GetFinalTimeMs(namespaceID)
	}
	if refusal := call.reserveReply(page.SizeVT()); refusal != nil {
		setResult(call.Result, refusal)
		return nil
	}
	budget.remainingBytes -= limitBytes - reader.remainingBytes - len(page.Changes)
	call.Result.Value, err = page.MarshalVT()
	return err
}

// A changeReader builds one page of a shard's changes.
type changeReader struct {
	shard       *Shard
	state       *wire.ShardState
	namespaceID uint32
	// partitionKey is nil, or selects one partition.
	partitionKey []byte
	// isLog selects every record, for a backup.
	isLog bool
	// usesTail selects tailPages instead of iterator.
	usesTail  bool
	tailPages []tailPage
	// iterator is nil until a bucket may have a change. marks reads the purge marks.
	iterator       *pebble.Iterator
	marks          view
	hours          []*wire.ChangeHour
	remainingBytes int
	// changes is an encoded wire.ChangeList or wire.ChangeLog.
	changes []byte
	key     []byte
}

// selectSource finds the changes after version in the shard's tail, or makes Pebble show those of r.state.
func (r *changeReader) selectSource(partitionHash, version uint64) error {
	shard := r.shard
	switch {
	case version >= r.state.LastChangeVersion:
		return nil
	case r.partitionKey == nil:
		if r.tailPages, r.usesTail = shard.store.changeTails.findPages(shard.changeTail, version); r.usesTail {
			return nil
		}
		return shard.buffer.Drain()
	case shard.changes.mayHaveChange(partitionHash, partitionHash, version):
		return shard.buffer.DrainGroup(getBucketPosition(partitionHash, r.state.Shard.HashRange))
	}
	return nil
}

// readPage first brings all positions to the highest of their versions, and only then to the shard's. So a cursor has
// at most three positions in a shard however far behind it is, and no bucket starves.
func (r *changeReader) readPage(positions []*wire.ChangePosition) (page *wire.ShardChanges, err error) {
	var highestVersion uint64
	for _, position := range positions {
		highestVersion = max(highestVersion, position.Version)
	}
	positions, isComplete, err := r.advancePositions(positions, highestVersion)
	if err == nil && isComplete {
		positions, isComplete, err = r.advancePositions(positions, r.state.LastVersion)
	}
	if r.iterator != nil {
		err = errors.Join(err, r.iterator.Close())
	}
	return &wire.ShardChanges{Changes: r.changes, Positions: positions, IsComplete: isComplete}, r.marks.closeIterator(err)
}

// advancePositions reads bucket after bucket up to targetVersion, until the page is full.
func (r *changeReader) advancePositions(
	positions []*wire.ChangePosition, targetVersion uint64,
) (advanced []*wire.ChangePosition, isComplete bool, err error) {
	isComplete = true
	for _, position := range positions {
		if position.Version >= min(targetVersion, r.state.LastChangeVersion) {
			advanced = wire.AppendPosition(advanced, position.First, position.Last, targetVersion)
			continue
		}
		for first, isDone := position.First, false; !isDone; {
			last, version := position.Last, position.Version
			if isComplete && r.usesTail {
				version, err = r.readTail(first, last, position.Version, targetVersion)
			} else if isComplete {
				last = min(first|bucketMask, position.Last)
				version, err = r.readBucket(first, last, position.Version, targetVersion)
			}
			if err != nil {
				return nil, false, err
			}
			isComplete = version == targetVersion
			advanced = wire.AppendPosition(advanced, first, last, version)
			first, isDone = last+1, last == position.Last
		}
	}
	return advanced, isComplete, nil
}

// readBucket adds the changes of the hashes from first to last that follow version, and returns the version that it has reached.
func (r *changeReader) readBucket(first, last, version, targetVersion uint64) (reachedVersion uint64, err error) {
	if !r.shard.changes.mayHaveChange(first, last, version) {
		return targetVersion, nil
	}
	if r.remainingBytes <= 0 {
		return version, nil
	}
	if r.iterator == nil {
		if r.iterator, err = r.marks.db.NewIter(makeTableBounds(tableChanges)); err != nil {
			return 0, err
		}
		r.hours = ListChangeHours(r.state)
	}
	position := getBucketPosition(first, r.state.Shard.HashRange)
	for _, hour := range r.hours {
		if hour.LastVersion <= version {
			continue
		}
		r.key = appendChangeKey(r.key[:0], hour.Hour, position, r.namespaceID, version+1)
		// Without a bound, the seek in each empty bucket would pass the tombstones that a trim has left in all the later ones.
		r.iterator.SetBounds(r.key, layout.GetPrefixEnd(r.key[:changeKeyBytes-changeKeySuffixBytes]))
		r.remainingBytes -= changeSeekBytes
		for isValid := r.iterator.SeekGE(r.key); isValid; isValid = r.iterator.Next() {
			changeVersion, hash, err := decodeChangeKey(r.iterator.Key())
			if err != nil {
				return 0, engine.MarkCorruption(fmt.Errorf("key=%x: %w", r.iterator.Key(), err))
			}
			if changeVersion > targetVersion {
				return targetVersion, nil
			}
			if first <= hash && hash <= last {
				value, err := r.iterator.ValueAndErr()
				if err == nil {
					err = r.addChange(r.iterator.Key(), value, hash, changeVersion)
				}
				if err != nil {
					return 0, err
				}
			}
			if r.remainingBytes -= changeStepBytes; r.remainingBytes <= 0 {
				return changeVersion, nil
			}
		}
		if err := r.iterator.Error(); err != nil {
			return 0, err
		}
	}
	return targetVersion, nil
}

// addChange adds a record, whose key has hash and version, unless a consumer does not get it.
func (r *changeReader) addChange(key, encoded []byte, hash, version uint64) error {
	r.remainingBytes -= len(encoded)
	stored, err := decodeChangeRecord(key, encoded)
	if err != nil {
		return engine.MarkCorruption(fmt.Errorf("key=%x: %w", key, err))
	}
	target := partition{hash: hash, namespaceID: r.namespaceID, key: stored.getPartitionKey()}
	isVisible := stored.hasMutations && string(target.key) != wire.ImportPartitionKey
	if !r.isLog && (!isVisible || r.partitionKey != nil && !bytes.Equal(target.key, r.partitionKey)) {
		return nil
	}
	purgeVersion, err := r.findPurge(binary.BigEndian.Uint32(key[1:]), target, version)
	switch {
	case err != nil:
	case r.isLog:
		r.changes, err = stored.appendToLog(r.changes, target, purgeVersion)
	case purgeVersion == 0:
		r.changes = stored.appendToList(r.changes)
	}
	return err
}

// findPurge returns the version of the purge that hides a change, or 0. A purge cannot visit the changes of its partition, just as it
// cannot visit the request records. Its marks cover both.
func (r *changeReader) findPurge(hour uint32, target partition, version uint64) (uint64, error) {
	if version >= r.state.Feeds.PurgeVersion {
		return 0, nil
	}
	owner := newResultOwner(target, version)
	mark, err := r.marks.getRecord(encodePurgeMarkKey(hour, r.namespaceID, &owner, r.state.Shard.HashRange))
	if mark == nil || version >= mark.owner.version {
		return 0, err
	}
	return mark.owner.version, err
}
