package gatewaycache

import (
	"fmt"
	"hash/maphash"
	"slices"
	"unsafe"
)

// hashSet stores 64-bit hashes of states with linear probing. With 100 million states, the
// probability that a collision hides one is about 3 in 10,000.
type hashSet struct {
	seed  maphash.Seed
	slots []uint64
	count int
}

func (h *hashSet) addState(s *state) (isNew bool) {
	if h.count*3 >= len(h.slots)*2 {
		previous := h.slots
		h.slots = make([]uint64, max(2*len(previous), 1024))
		h.count = 0
		for _, hash := range previous {
			if hash != 0 {
				h.addHash(hash)
			}
		}
	}
	return h.addHash(max(maphash.Bytes(h.seed, unsafe.Slice((*byte)(unsafe.Pointer(s)), unsafe.Sizeof(*s))), 1))
}

func (h *hashSet) addHash(hash uint64) (isNew bool) {
	for index := hash; ; index++ {
		switch slot := &h.slots[index&uint64(len(h.slots)-1)]; *slot {
		case hash:
			return false
		case 0:
			*slot = hash
			h.count++
			return true
		}
	}
}

type searchResult struct {
	stateCount, hitStateCount int
	isComplete                bool
	violation                 string
	trace                     []string
}

// searchStates is breadth-first, so a counterexample is a shortest one.
func (m *model) searchStates() (result searchResult) {
	visited, frontier := hashSet{seed: maphash.MakeSeed()}, []state{m.buildInitialState()}
	visited.addState(&frontier[0])
	parents, ordinals := []uint32{0}, []uint8{0}
	var successors []state
	var parent uint32
	var ordinal uint8
	visitState := func(next *state, _ string, _, _ int) {
		ordinal++
		if result.violation != "" || !visited.addState(next) {
			return
		}
		successors = append(successors, *next)
		parents = append(parents, parent)
		ordinals = append(ordinals, ordinal)
		var isHit bool
		result.violation, isHit = m.findViolation(next)
		if isHit {
			result.hitStateCount++
		}
	}
	for len(frontier) > 0 && result.violation == "" && visited.count < maxStateCount {
		for index := range frontier {
			ordinal = 0
			m.expandState(&frontier[index], visitState)
			parent++
		}
		frontier, successors = successors, frontier[:0]
	}
	result.stateCount = visited.count
	result.isComplete = len(frontier) == 0
	if result.violation != "" {
		var path []uint8
		for index := uint32(len(parents) - 1); index != 0; index = parents[index] {
			path = append(path, ordinals[index])
		}
		slices.Reverse(path)
		result.trace = m.replayPath(path)
	}
	return result
}

func (m *model) replayPath(path []uint8) (trace []string) {
	current := m.buildInitialState()
	for _, remaining := range path {
		source := current
		m.expandState(&source, func(next *state, action string, first, second int) {
			remaining--
			if remaining != 0 {
				return
			}
			arguments := []any{first, second}
			current = *next
			if second < 0 {
				arguments = arguments[:1]
			}
			trace = append(trace, fmt.Sprintf(action, arguments...))
		})
	}
	return trace
}
