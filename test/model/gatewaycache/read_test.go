package gatewaycache

import (
	"fmt"
	"math/bits"
)

func (g *gateway) evictKeys(keyMask uint8) {
	for key := range g.cache {
		if keyMask>>key&1 != 0 {
			g.cache[key] = 0
		}
	}
	g.read.earlyKeyMask &^= keyMask
}

func (g *gateway) storeVersion(key, version uint8) {
	if g.cache[key] != version+1 {
		g.evictKeys(1 << key)
		g.cache[key] = version + 1
	}
}

func (m *model) expandGateway(s *state, id int, emit emitter) {
	position, g := s.gateways[id].position, &next.gateways[id]
	if position < s.recordCount {
		next = *s
		switch applied := s.records[position]; applied.kind {
		case recordInvalidation:
			g.evictKeys(applied.mask)
			if applied.mask>>g.fill.key&1 != 0 && m.mutation != storeInvalidatedFill {
				g.fill = fill{}
			}
		case recordValue:
			g.storeVersion(uint8(bits.TrailingZeros8(applied.mask)), applied.version)
		case recordMembership:
		}
		g.position = position + 1
		emit(&next, "gateway %d applies record %d", id, int(position+1))
	}
	for target := position + 1; target <= s.recordCount && s.remaining.gapCount > 0; target++ {
		next = *s
		next.remaining.gapCount--
		if m.mutation != keepCacheAtGap {
			g.evictKeys(0xff)
		}
		if m.mutation != keepFillsAtGap {
			g.fill = fill{}
		}
		g.position = target
		emit(&next, "gateway %d skips a gap to position %d", id, int(target))
	}
	if s.remaining.gatewayRestarts > 0 {
		next = *s
		next.remaining.gatewayRestarts--
		*g = gateway{}
		emit(&next, "gateway %d restarts at position %d", id, int(g.position))
	}
}

func (m *model) isCacheable(s *state, term, key uint8) bool {
	return (s.leaders[term].isGranted || m.mutation == fillWithoutGrant) &&
		(!isMarked(s, term, 1<<key, -1) || m.mutation == fillUnderMark)
}

// expandFill models the check of the marks and the read of the row as two steps.
func (m *model) expandFill(s *state, id int, emit emitter) {
	current, g := s.gateways[id].fill, &next.gateways[id]
	if current.phase != fillIdle {
		next = *s
		g.fill = fill{}
		emit(&next, "gateway %d abandons its fill", id, -1)
	}
	switch current.phase {
	case fillIdle:
		for key := range m.keyCount {
			next = *s
			g.fill = fill{phase: fillSent, key: uint8(key), term: s.term}
			emit(&next, "gateway %d sends a fill of key %d", id, key)
		}
	case fillSent:
		for term := uint8(0); term <= s.term; term++ {
			version := s.leaders[term].versions[current.key]
			// Touch indexes prove the data of a deposed leader current if no later write has the key.
			isCurrent := version == s.leaders[s.term].versions[current.key]
			isProven := term >= current.term || m.mutation == fillWithTouchIndexProof && isCurrent
			next = *s
			g.fill.phase = fillFirstStepDone
			g.fill.term = term
			if isProven && m.mutation == checkMarksAfterRead {
				g.fill.version = version
				emit(&next, "leader of term %d reads version %d", int(term), int(version))
			} else if isProven && m.isCacheable(s, term, current.key) {
				emit(&next, "leader of term %d finds key %d cacheable", int(term), int(current.key))
			}
		}
	case fillFirstStepDone:
		next = *s
		g.fill.phase = fillAnswered
		g.fill.term = 0
		if m.mutation != checkMarksAfterRead {
			g.fill.version = s.leaders[current.term].versions[current.key]
			emit(&next, "leader of term %d reads version %d", int(current.term), int(g.fill.version))
		} else if m.isCacheable(s, current.term, current.key) {
			emit(&next, "leader of term %d finds key %d cacheable", int(current.term), int(current.key))
		}
	case fillAnswered:
		next = *s
		g.storeVersion(current.key, current.version)
		g.fill = fill{}
		emit(&next, "gateway %d stores version %d", id, int(current.version))
	}
}

// expandRead starts one read per gateway process. A read changes no other state, so one at an arbitrary time covers all.
func (m *model) expandRead(s *state, id int, emit emitter) {
	current, r := s.gateways[id].read, &next.gateways[id].read
	// A read of one key that starts before the first write can return any version.
	if !current.isStarted && (s.lastVersion > 0 || m.keyCount == 2) {
		for nodeMask := range uint8(1 << m.nodeCount) {
			if m.hasSeparateSamples && nodeMask != 0 || !m.hasSeparateSamples && bits.OnesCount8(nodeMask) != 2 ||
				m.usesSymmetry() && nodeMask != 0b011 {
				continue
			}
			next = *s
			r.isStarted = true
			r.startVersion = s.lastVersion
			if m.mutation == checkPairAtStart {
				r.startPosition = s.gateways[id].position
			}
			if cache := s.gateways[id].cache; m.keyCount == 2 && cache[0] != 0 && cache[1] != 0 {
				r.earlyKeyMask = 0b11
			}
			for node := range m.nodeCount {
				if nodeMask>>node&1 != 0 {
					r.nodeMask = nodeMask
					r.requiredPosition = max(r.requiredPosition, s.nodePositions[node])
				}
			}
			emit(&next, "a read starts, with samples of node_mask=%04b that require position %d",
				int(r.nodeMask), int(r.requiredPosition))
		}
	}
	if bits.OnesCount8(current.nodeMask) == 2 || !current.isStarted && m.mutation != reuseEarlierResponse {
		return
	}
	for node := range m.nodeCount {
		if current.nodeMask>>node&1 == 0 {
			next = *s
			r.nodeMask |= 1 << node
			r.requiredPosition = max(r.requiredPosition, s.nodePositions[node])
			emit(&next, "node %d samples position %d for the read", node, int(s.nodePositions[node]))
		}
	}
}

func (m *model) isValidated(s *state, id int) bool {
	g := &s.gateways[id]
	members := m.getMembers(s, g.position)
	if m.mutation == checkPairAtStart {
		members = m.getMembers(s, g.read.startPosition)
	}
	switch {
	case !g.read.isStarted, g.position < g.read.requiredPosition && m.mutation != skipCatchUp:
		return false
	case m.mutation == validateAtOneNode:
		return g.read.nodeMask&members != 0
	case m.mutation == validateAtUnlistedPair:
		return bits.OnesCount8(g.read.nodeMask&members) == 2
	case m.mutation == validateAtRemovedNode:
		return containsPair(g.read.nodeMask)
	}
	return containsPair(g.read.nodeMask & members)
}

func getVersionAt(s *state, key int, version uint8) uint8 {
	for version > 0 && s.writtenMasks[version]>>key&1 == 0 {
		version--
	}
	return version
}

// findViolation returns "" if the invariant holds. isHit means that a gateway may return a cached value.
func (m *model) findViolation(s *state) (violation string, isHit bool) {
	for id := range m.gatewayCount {
		g := &s.gateways[id]
		if g.cache == [maxKeyCount]uint8{} || !m.isValidated(s, id) {
			continue
		}
		isHit = true
		for key := range m.keyCount {
			if expected := getVersionAt(s, key, g.read.startVersion); g.cache[key] != 0 && g.cache[key]-1 < expected {
				return fmt.Sprintf("gateway %d returns version %d of key %d, expected at least %d",
					id, g.cache[key]-1, key, expected), true
			}
		}
		if g.read.earlyKeyMask == 0b11 || m.mutation == combineLaterEntries && g.cache[0] != 0 && g.cache[1] != 0 {
			isAtomic := false
			for version := g.read.startVersion; version <= s.lastVersion; version++ {
				isAtomic = isAtomic || getVersionAt(s, 0, version) == g.cache[0]-1 && getVersionAt(s, 1, version) == g.cache[1]-1
			}
			if !isAtomic {
				return fmt.Sprintf("gateway %d returns versions %d and %d, which were never current together",
					id, g.cache[0]-1, g.cache[1]-1), true
			}
		}
	}
	return "", isHit
}
