package history

import (
	"cmp"
	"slices"
	"time"

	"github.com/anishathalye/porcupine"
)

// maxSearchStates bounds the time and memory of one partition's search. A timeout would depend on
// the machine, and would never expire inside a synctest bubble.
const maxSearchStates = 2_000_000

// step is a read with an answer, or an executed write with all its attempts merged.
type step struct {
	Operation
	// sentAt is the start of the first attempt, at which a TTL may begin. A lookup that finds nothing
	// moves Start past it.
	sentAt time.Duration
	// rank is the position, from 1, among the writes that created a version, or 0 for other steps.
	// Versions increase, so these writes have only one possible order.
	rank int
}

// searchState is a state of the model and the path to it.
type searchState struct {
	table
	lastRank int
	// frontier is computed on first use, since porcupine discards most states as duplicates.
	frontier *frontier

	previous *searchState
	lastStep *step
	depth    int
}

// search is one run of porcupine.
type search struct {
	model model
	// disablesReduction makes the search try every order. It is the reference of the differential test.
	disablesReduction bool

	stepsByStart []*step
	stateCount   int
	deepest      *searchState
}

// checkLinearizability returns false if the search was abandoned.
func (c *partitionCheck) checkLinearizability(steps []*step) bool {
	assignRanks(steps)
	strict := search{model: model{clockSlack: c.history.ClockSlack, accurateClocks: c.history.AccurateClocks, clockFaults: c.history.ClockFaults}}
	if strict.findLinearization(steps) {
		return true
	}
	blocked := strict.findBlockedStep(steps)
	if strict.stateCount >= maxSearchStates {
		c.addViolation(PromiseUndecided, "the search ended after state_count=%d, at %s", strict.stateCount, blocked)
		return false
	}
	relaxed := search{model: model{ignoresExpiryRules: true}}
	promise := PromiseLinearizability
	if relaxed.findLinearization(steps) {
		promise = PromiseTTL
	} else if blocked.Request.IsReadBack {
		promise = PromiseDurability
	}
	c.addViolation(promise, "no order explains %s; the longest valid order has %d of %d operations and ends with rows=%s",
		blocked, strict.deepest.depth, len(steps), formatJSON(strict.deepest.rows))
	return true
}

func assignRanks(steps []*step) {
	versioned := slices.DeleteFunc(slices.Clone(steps), func(current *step) bool { return current.getCreatedVersion() == 0 })
	slices.SortStableFunc(versioned, func(left, right *step) int {
		return cmp.Compare(left.getCreatedVersion(), right.getCreatedVersion())
	})
	for index, current := range versioned {
		current.rank = index + 1
	}
}

// getCreatedVersion returns the first version that the step created, or 0.
func (s *step) getCreatedVersion() uint64 {
	createsVersion := func(write *Request) bool { return write.Kind == KindPut || write.Kind == KindIncrement }
	if createsVersion(s.Request) {
		return s.Result.Version
	}
	if index := slices.IndexFunc(s.Request.Writes, createsVersion); index >= 0 && index < len(s.Result.Results) {
		return s.Result.Results[index].Version
	}
	return 0
}

func (s *search) findLinearization(steps []*step) bool {
	operations := make([]porcupine.Operation, len(steps))
	for index, current := range steps {
		operations[index] = porcupine.Operation{Input: current, Call: int64(current.Start), Return: int64(current.End)}
	}
	s.stepsByStart = slices.SortedStableFunc(slices.Values(steps), func(left, right *step) int { return cmp.Compare(left.Start, right.Start) })
	initial := &searchState{}
	s.deepest = initial
	return porcupine.CheckOperations(porcupine.Model{
		Init: func() any { return initial },
		Step: func(state, input, _ any) (bool, any) {
			next := s.applyStep(state.(*searchState), input.(*step))
			return next != nil, next
		},
		// Porcupine compares only states with the same set of steps, which determines the other fields.
		Equal: func(left, right any) bool { return slices.Equal(left.(*searchState).rows, right.(*searchState).rows) },
	}, operations)
}

// applyStep returns nil if current cannot follow state.
func (s *search) applyStep(state *searchState, current *step) *searchState {
	if s.stateCount >= maxSearchStates || (current.rank != 0 && current.rank != state.lastRank+1) {
		return nil
	}
	if state.frontier == nil {
		state.frontier = s.buildFrontier(state)
	}
	if forced := state.frontier.forcedStep; forced != nil && forced != current {
		return nil
	}
	after, isPossible := s.model.applyOperation(state.table, current, state.frontier.deadline)
	if !isPossible {
		return nil
	}
	s.stateCount++
	next := &searchState{table: after, lastRank: max(state.lastRank, current.rank), previous: state, lastStep: current, depth: state.depth + 1}
	if next.depth > s.deepest.depth {
		s.deepest = next
	}
	return next
}

// findBlockedStep returns the earliest step to end among those outside the longest valid order.
func (s *search) findBlockedStep(steps []*step) *step {
	isOrdered := map[*step]bool{}
	for state := s.deepest; state != nil; state = state.previous {
		isOrdered[state.lastStep] = true
	}
	remaining := slices.DeleteFunc(slices.Clone(steps), func(current *step) bool { return isOrdered[current] })
	return slices.MinFunc(remaining, func(left, right *step) int { return cmp.Compare(left.End, right.End) })
}
