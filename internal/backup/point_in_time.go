package backup

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"github.com/kiwave/kvgate/internal/wire"
)

const (
	// maxLag is how long a restore waits for a running backup to reach its time.
	maxLag = time.Minute
	// maxClockErrorMs is the lead of a shard's time over a worker's clock from which neither is trusted.
	maxClockErrorMs = 60_000
	// recordRetention exceeds the time for which a cluster keeps the record of an ID with a time.
	recordRetention = wire.RequestIDRetention + 2*time.Hour
)

// A pointInTime presents the bases of a continuous backup, with their logs up to a time applied, as the parts of an ordinary backup.
// So the restore of those has the same steps, which may be repeated and reordered. See journal/continuous-backup.md.
type pointInTime struct {
	location *Continuous
	timeMs   uint64
	streams  []*streamPlan
	// lastVersion is at least that of every change, and the records of IDs below watermarkMs are left out.
	lastVersion, watermarkMs uint64
	erasures                 erasureSet
	// effects is nil until loadChanges.
	effects *effectStore
}

// A streamPlan has the files of a stream that a time needs. Later files change nothing in it.
type streamPlan struct {
	*stream
	base   *baseManifest
	last   *logIndex
	reader *Reader
}

// OpenAt returns the namespace as it was at a time. The caller must Close the result.
func (c *Continuous) OpenAt(ctx context.Context, at time.Time, parallelism int, progress *Progress) (*Reader, error) {
	p := &pointInTime{location: c, timeMs: uint64(max(at.UnixMilli(), 0)), erasures: erasureSet{}}
	p.watermarkMs = uint64(max(at.Add(-recordRetention).Truncate(time.Hour).UnixMilli(), 0))
	if err := p.planStreams(ctx, parallelism, progress); err != nil {
		return nil, err
	}
	// A restore continues an unfinished one only if that has the same files.
	identity := fmt.Append(nil, c.header.BackupID, p.timeMs)
	combined := manifest{Summary: Summary{Identity: c.header.Identity, FinishedAt: convertTime(p.timeMs)}}
	combined.StartedAt = combined.FinishedAt
	combined.Config = slices.MaxFunc(p.streams, func(a, b *streamPlan) int {
		return cmp.Compare(a.base.TimeMs, b.base.TimeMs)
	}).base.Config
	for _, plan := range p.streams {
		identity = fmt.Append(identity, " ", plan.base.Sequence, plan.last.Sequence)
		combined.Parts = append(combined.Parts, plan.base.Parts...)
		positions, err := plan.parsePositions(plan.last)
		if err != nil {
			return nil, err
		}
		for _, position := range positions {
			p.lastVersion = max(p.lastVersion, position.Version)
		}
	}
	digest := sha256.Sum256(identity)
	combined.BackupID = Hex(max(binary.BigEndian.Uint64(digest[:]), 1))
	reader, err := newReader(c.store, combined)
	if err != nil {
		return nil, newDamageError(c.store, baseListDirectory, "%v", err)
	}
	reader.pointInTime = p
	return reader, nil
}

func (p *pointInTime) planStreams(ctx context.Context, parallelism int, progress *Progress) error {
	at := convertTime(p.timeMs)
	progress.StartPhase("find the files for " + FormatTime(at))
	streams := p.location.listStreams()
	p.streams = make([]*streamPlan, len(streams))
	for isFirstAttempt := true; ; isFirstAttempt = false {
		err := runConcurrently(ctx, len(streams), parallelism, func(ctx context.Context, index int) (err error) {
			if p.streams[index] == nil {
				p.streams[index], err = streams[index].planRestore(ctx, p.timeMs)
			}
			if p.streams[index] == nil && err == nil && isFirstAttempt {
				err = streams[index].checkSequences(ctx)
			}
			return err
		})
		if err != nil || !slices.Contains(p.streams, nil) {
			return err
		}
		periods, err := p.location.ListPeriods(ctx, parallelism)
		if err != nil {
			return err
		}
		if age := time.Since(at); len(periods) == 0 || at.Before(periods[len(periods)-1].From) || age.Abs() > maxLag {
			return fmt.Errorf("%w: --at=%s is not in the backup, which can restore %s", ErrInvalidOptions, FormatTime(at),
				FormatPeriods(periods))
		}
		progress.StartPhase(fmt.Sprintf("wait for the continuous backup to reach %s; it has the writes up to %s",
			FormatTime(at), FormatTime(periods[len(periods)-1].To)))
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-time.After(time.Second):
		}
	}
}

// planRestore returns nil if the stream cannot restore timeMs.
func (s *stream) planRestore(ctx context.Context, timeMs uint64) (*streamPlan, error) {
	bases, err := s.readBases(ctx)
	if err != nil {
		return nil, err
	}
	for _, base := range slices.Backward(bases) {
		if base.TimeMs > timeMs {
			continue
		}
		last, err := s.findIndex(ctx, base, timeMs)
		if err != nil {
			return nil, err
		}
		if last.ResolvedTimeMs >= timeMs {
			return &streamPlan{stream: s, base: base, last: last}, nil
		}
	}
	return nil, nil //nolint:nilnil // The caller describes what all streams can restore.
}

func (s *stream) openBaseReader(base *baseManifest) (*Reader, error) {
	described := manifest{Summary: Summary{Identity: Identity{BackupID: s.backupID}}, Config: base.Config, Parts: base.Parts}
	reader, err := newReader(s.openBase(base.Sequence), described)
	if err != nil {
		return nil, newDamageError(s.store, getDocumentName(baseListDirectory, base.Sequence), "%v", err)
	}
	return reader, nil
}

// findPart returns the element of parts, which are in order, that contains hash, or nil.
func findPart(parts []*part, hash uint64) *part {
	index, _ := slices.BinarySearchFunc(parts, hash, func(listed *part, hash uint64) int { return cmp.Compare(uint64(listed.Last), hash) })
	if index == len(parts) || uint64(parts[index].First) > hash {
		return nil
	}
	return parts[index]
}

// loadChanges verifies the logs of parts, which are in order, and stores their effects. It precedes readPart for those.
func (p *pointInTime) loadChanges(ctx context.Context, parts []*part, parallelism int, progress *Progress) (err error) {
	if _, err := p.erasures.readFiles(ctx, p.location.store, parallelism); err != nil {
		return err
	}
	if p.effects, err = openEffectStore(p.location.header.NamespaceID); err != nil {
		return err
	}
	for _, plan := range p.streams {
		if !slices.ContainsFunc(plan.base.Parts, func(listed *part) bool { return findPart(parts, uint64(listed.First)) != nil }) {
			continue
		}
		if plan.reader, err = plan.openBaseReader(plan.base); err != nil {
			return err
		}
		if err := p.erasures.readStream(ctx, plan.stream, plan.base.Sequence, parallelism); err != nil {
			return err
		}
		progress.startRange("read the log of worker "+plan.worker.String(), plan.worker.getHashRange())
		addChanges := func(index *logIndex, changes []*wire.LoggedChange) error { return p.addChanges(parts, index, changes) }
		if err := plan.visitLog(ctx, plan.base.Sequence+1, plan.last.Sequence, parallelism, progress, addChanges); err != nil {
			return err
		}
	}
	return nil
}

// addChanges stores the changes that are later than their part and no later than the time. Those of a partition are a prefix of its
// writes.
func (p *pointInTime) addChanges(parts []*part, index *logIndex, changes []*wire.LoggedChange) error {
	var selected []*wire.LoggedChange
	for _, logged := range changes {
		change, details, listed := logged.Change, logged.Details, findPart(parts, logged.Hash)
		if listed == nil || change.Version <= listed.LastVersion {
			continue
		}
		// The write happened between its commit time and the earlier of the two later readings, unless its commit time is wrong.
		isIncluded := change.CommitTimeMs <= p.timeMs
		if isIncluded && p.timeMs < min(details.LaterClockMs, index.WrittenTimeMs) ||
			!isIncluded && p.timeMs > index.WrittenTimeMs+maxClockErrorMs {
			return fmt.Errorf("%w: clocks disagree on whether a write precedes --at=%s: it has commit_time=%s, and was copied at %s; "+
				"choose a time outside that interval", ErrInvalidOptions, FormatTime(convertTime(p.timeMs)),
				FormatTime(convertTime(change.CommitTimeMs)), FormatTime(convertTime(index.WrittenTimeMs)))
		}
		if !isIncluded {
			continue
		}
		if p.erasures.isErased(logged.Hash, change.PartitionKey, change.Version) {
			change.Mutations = nil
			details.ListMutations = nil
		}
		details.Records = slices.DeleteFunc(details.Records, func(record *wire.BackupRecord) bool {
			p.erasures.eraseResult(record, change.Version)
			return record.Keyed.IdKind != uint32(wire.RequestIDOpaque) && record.Keyed.MaxIdTimeMs < p.watermarkMs
		})
		selected = append(selected, logged)
	}
	return p.effects.addChanges(selected)
}

// readPart is Reader.readPart. The rows of the base that the log has left come first, and then what the log has added.
func (p *pointInTime) readPart(ctx context.Context, listed *part, progress *Progress, visit func(*wire.BackupEntries) error) error {
	isOwner := func(plan *streamPlan) bool { return plan.worker.getHashRange().Contains(uint64(listed.First)) }
	base := p.streams[slices.IndexFunc(p.streams, isOwner)].reader
	err := base.readPart(ctx, listed, progress, func(entries *wire.BackupEntries) (err error) {
		entries.Rows = slices.DeleteFunc(entries.Rows, func(row *wire.BackupRow) bool {
			return p.erasures.isErased(row.RoutingHash(), row.PartitionKey, listed.LastVersion)
		})
		for _, record := range entries.Records {
			p.erasures.eraseResult(record, listed.LastVersion)
		}
		if entries.Rows, err = p.effects.updateBaseRows(entries.Rows); err != nil {
			return err
		}
		return visit(entries)
	})
	if err != nil {
		return err
	}
	return p.effects.visitEntries(ctx, listed.getHashRange(), func(entries *wire.BackupEntries) error {
		progress.AddCounts(Counts{RowCount: int64(len(entries.Rows)), RecordCount: int64(len(entries.Records))})
		return visit(entries)
	})
}

func (p *pointInTime) close() {
	for _, plan := range p.streams {
		if plan.reader != nil {
			plan.reader.Close()
		}
	}
	if p.effects != nil {
		p.effects.close()
	}
}
