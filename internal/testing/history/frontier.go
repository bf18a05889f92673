package history

import (
	"math"
	"slices"
	"time"
)

// frontier is the steps that real-time order allows after a searchState.
type frontier struct {
	// enabledSteps are the unordered steps that start no later than deadline.
	enabledSteps []*step
	// nextIndex is the index in search.stepsByStart of the first step that starts after deadline.
	nextIndex int
	// deadline is the earliest end of an unordered step. The next step precedes that one or is that
	// one, so it takes effect by then. It never decreases along a path.
	deadline time.Duration
	// forcedStep, if not nil, is the only step that the search needs to try.
	forcedStep *step
}

func (s *search) buildFrontier(state *searchState) *frontier {
	built := &frontier{deadline: math.MaxInt64}
	if state.previous != nil {
		previous := state.previous.frontier
		built.nextIndex = previous.nextIndex
		built.enabledSteps = slices.DeleteFunc(slices.Clone(previous.enabledSteps), func(current *step) bool { return current == state.lastStep })
	}
	for _, current := range built.enabledSteps {
		built.deadline = min(built.deadline, current.End)
	}
	for ; built.nextIndex < len(s.stepsByStart) && s.stepsByStart[built.nextIndex].Start <= built.deadline; built.nextIndex++ {
		current := s.stepsByStart[built.nextIndex]
		built.enabledSteps = append(built.enabledSteps, current)
		built.deadline = min(built.deadline, current.End)
	}
	if !s.disablesReduction {
		built.forcedStep = s.findForcedStep(state.table, built)
	}
	return built
}

// findForcedStep returns an enabled read-only step that is possible in before and expires no row,
// or nil. Ordering it first replaces 2^n subsets of n such steps with one path.
//
// The reduction is sound because it only removes orders. It is complete because a valid order stays
// valid when this step moves to its front: the step is enabled, it leaves before unchanged, and no
// other step's deadline decreases. At its former position it can only have expired rows, and any
// later step can expire those itself, because its deadline is no earlier.
func (s *search) findForcedStep(before table, candidates *frontier) *step {
	for _, current := range candidates.enabledSteps {
		if !current.isReadOnly() {
			continue
		}
		if after, isPossible := s.model.applyOperation(before, current, candidates.deadline); isPossible && len(after.rows) == len(before.rows) {
			return current
		}
	}
	return nil
}

// isReadOnly reports whether the step's result proves that it wrote nothing, at whichever position.
// That holds for a read, a failed write and a delete of an absent key. It never holds for a range
// delete, whose result does not tell what it removed, and a Redis write has no version to tell by.
func (s *step) isReadOnly() bool {
	return s.Request.Kind.isRead() || s.Result.Code != CodeOK || (s.Request.Kind == KindDelete && s.Result.Version == 0 && !s.Request.isRedis())
}
