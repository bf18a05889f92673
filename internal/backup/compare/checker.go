// Package compare finds and repairs the differences between a source and a cluster, while an application writes to both.
//
// Two stores cannot be read at one moment, and an application's two writes are not atomic, so one unequal check proves nothing.
// journal/live-migration.md has the alternatives.
//
// Invariants:
//   - A key is reported only if it is unequal in every check of at least two rounds, which are Options.RecheckDelay apart.
//   - A repair is conditional on what the cluster held before the source was read.
//   - A key counts as repaired only if it is equal in a later round, by which a write that was in flight has arrived.
//   - Memory is bounded by maxSuspectCount and the keys in progress, whatever the number of differences.
package compare

import (
	"context"
	"errors"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
)

const (
	// DefaultRecheckDelay is far above the time between the two writes of a healthy application.
	DefaultRecheckDelay = time.Second
	// DefaultExpiryTolerance covers that time and the difference between synchronized clocks.
	DefaultExpiryTolerance = 5 * time.Second

	// maxSuspectCount is the number of unequal keys that share their rounds, and so the delays between those.
	maxSuspectCount = 64 << 10
	maxRoundCount   = 8
	// checksPerRound gives a key that changes all the time several chances to be seen between two dual writes.
	checksPerRound = 8
	maxBatchCount  = 512
)

// ErrEmptySource refuses Options.DeletesExtra for a source without keys, which is what a failed export or a restart leaves.
var ErrEmptySource = errors.New("the source is empty, so --delete-extra would delete every key")

// A Kind says how a key differs.
type Kind string

// The kinds of a check's result.
const (
	Equal Kind = ""
	// Missing keys are only in the source, and Extra ones only in the cluster.
	Missing Kind = "missing"
	Extra   Kind = "extra"
	// OtherValue includes another type.
	OtherValue  Kind = "value"
	OtherExpiry Kind = "expiry"
	// Unsupported keys of the source cannot be stored.
	Unsupported Kind = "unsupported"
	// Changing keys were unequal in every check, and changed between every two rounds.
	Changing Kind = "changing"
)

// Options configure a Checker.
type Options struct {
	// RecheckDelay must exceed the time between an application's writes of one key to the two stores.
	RecheckDelay time.Duration
	// ExpiryTolerance is the difference up to which expiry times are equal. Each store starts a TTL by its own clock.
	ExpiryTolerance time.Duration
	// Repairs allows writes of the source's keys, and DeletesExtra the deletion of those that it lacks.
	Repairs, DeletesExtra bool
	// RepairsAtOnce is for keys that the caller has already seen change. Their first check may repair them.
	RepairsAtOnce bool
	Parallelism   int
	// ReportDifference is given each difference, also a repaired one. Calls do not overlap.
	ReportDifference func(Difference) error
}

// A Name identifies a Redis key if IsRedisKey is set, and otherwise a row of the partition Key.
type Name struct {
	Namespace, Key, SortKey string
	IsRedisKey              bool
}

// A Difference is a key that was not equal.
type Difference struct {
	Name
	Kind       Kind
	IsRepaired bool
}

// Result is valid also after an error.
type Result struct {
	ComparedCount int64 `json:"compared_count"`
	// DifferenceCount excludes the differences that RepairedCount counts.
	DifferenceCount int64 `json:"difference_count"`
	RepairedCount   int64 `json:"repaired_count"`
}

// A Suspect is a key that is not known to be equal.
type Suspect struct {
	Name
	checker *Checker
	// kind and digest are those of the latest check.
	kind   Kind
	digest uint64
	// isConfirmed means that neither store has changed since the previous round.
	isConfirmed bool
	// isWritten is set from a repair to the end of its round, and repairedKind is what the first repair has replaced.
	isWritten    bool
	repairedKind Kind
}

// A CheckFunc reads each of suspects from both stores and calls its RecordCheck. Calls overlap.
type CheckFunc func(ctx context.Context, suspects []*Suspect) error

// A Checker checks keys until each is equal or known to differ. It is not safe for concurrent use.
type Checker struct {
	Options
	Check  CheckFunc
	Result Result

	suspects []*Suspect
	// round is 0 during the first check of a key. checkIndex counts the checks within a round.
	round, checkIndex int
	checkedAt         time.Time
}

// RecordCheck takes the result of a check, with a digest of what both stores hold. It reports whether to repair the key.
func (s *Suspect) RecordCheck(kind Kind, digest uint64) (needsRepair bool) {
	c := s.checker
	s.isConfirmed = c.round > 0 && c.checkIndex == 0 && kind == s.kind && digest == s.digest && kind != Changing
	s.kind = kind
	s.digest = digest
	// A busy key is never confirmed, so it is repaired once it has failed enough checks.
	isPersistent := s.isConfirmed || c.round == 0 && c.RepairsAtOnce || c.round > 1 && c.checkIndex >= checksPerRound/2
	return isPersistent && c.mayRepair(kind)
}

// RecordRepair follows a write that has changed the cluster.
func (s *Suspect) RecordRepair() {
	s.isWritten = true
	if s.repairedKind == Equal {
		s.repairedKind = s.kind
	}
}

// mayRepair leaves the last round to verify the repairs of the one before.
func (c *Checker) mayRepair(kind Kind) bool {
	isAllowed := kind == Extra && c.DeletesExtra || c.Repairs && (kind == Missing || kind == OtherValue || kind == OtherExpiry)
	return isAllowed && c.round < maxRoundCount
}

// AddKeys checks names once. It may leave the unequal ones to a later call, or to FinishChecks.
func (c *Checker) AddKeys(ctx context.Context, names []Name) error {
	added := make([]*Suspect, len(names))
	for index, name := range names {
		added[index] = &Suspect{Name: name, checker: c}
	}
	c.round = 0
	if err := c.checkSuspects(ctx, added); err != nil {
		return err
	}
	c.suspects = append(c.suspects, slices.DeleteFunc(added, func(s *Suspect) bool { return s.kind == Equal })...)
	if len(c.suspects) < maxSuspectCount {
		return nil
	}
	return c.FinishChecks(ctx)
}

// ListSuspects returns the keys that FinishChecks has yet to decide.
func (c *Checker) ListSuspects() []Name {
	names := make([]Name, len(c.suspects))
	for index, suspect := range c.suspects {
		names[index] = suspect.Name
	}
	return names
}

// FinishChecks decides every key that has been added.
func (c *Checker) FinishChecks(ctx context.Context) error {
	for c.round = 1; len(c.suspects) > 0; c.round++ {
		select {
		case <-time.After(time.Until(c.checkedAt.Add(c.RecheckDelay))):
		case <-ctx.Done():
			return context.Cause(ctx)
		}
		if err := c.runRound(ctx); err != nil {
			return err
		}
		var remaining []*Suspect
		for _, suspect := range c.suspects {
			isFinal := suspect.isConfirmed && !c.mayRepair(suspect.kind) || c.round == maxRoundCount
			if suspect.kind != Equal && !isFinal {
				remaining = append(remaining, suspect)
			} else if err := c.reportSuspect(suspect); err != nil {
				return err
			}
		}
		c.suspects = remaining
	}
	return nil
}

func (c *Checker) runRound(ctx context.Context) error {
	undecided := slices.Clone(c.suspects)
	for _, suspect := range undecided {
		suspect.isWritten = false
	}
	for c.checkIndex = 0; c.checkIndex < checksPerRound && len(undecided) > 0; c.checkIndex++ {
		if err := c.checkSuspects(ctx, undecided); err != nil {
			return err
		}
		undecided = slices.DeleteFunc(undecided, func(s *Suspect) bool { return s.kind == Equal || s.isConfirmed || s.isWritten })
	}
	return nil
}

// checkSuspects uses small batches for few keys, which shortens the time between the reads of the two stores.
func (c *Checker) checkSuspects(ctx context.Context, suspects []*Suspect) error {
	workers, ctx := errgroup.WithContext(ctx)
	workers.SetLimit(c.Parallelism)
	for batch := range slices.Chunk(suspects, min(len(suspects)/c.Parallelism+1, maxBatchCount)) {
		workers.Go(func() error { return c.Check(ctx, batch) })
	}
	err := workers.Wait()
	c.checkedAt = time.Now()
	return err
}

func (c *Checker) reportSuspect(suspect *Suspect) error {
	difference := Difference{Name: suspect.Name, Kind: suspect.kind}
	switch {
	case suspect.kind == Equal && suspect.repairedKind == Equal:
		return nil
	case suspect.kind == Equal:
		difference.Kind = suspect.repairedKind
		difference.IsRepaired = true
		c.Result.RepairedCount++
	case !suspect.isConfirmed:
		difference.Kind = Changing
		c.Result.DifferenceCount++
	default:
		c.Result.DifferenceCount++
	}
	return c.ReportDifference(difference)
}
