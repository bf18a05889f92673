package gatewaycache

func (m *model) expandLog(s *state, emit emitter) {
	for node := range m.nodeCount {
		staysSorted := !m.usesSymmetry() || node == 2 || s.nodePositions[node] < s.nodePositions[node+1]
		if s.nodePositions[node] < s.recordCount && staysSorted {
			next = *s
			next.nodePositions[node]++
			next.acknowledgedPositions[node] = max(s.acknowledgedPositions[node], next.nodePositions[node])
			emit(&next, "node %d receives and acknowledges record %d", node, int(next.nodePositions[node]))
		}
		if s.remaining.nodeRestarts > 0 {
			next = *s
			next.remaining.nodeRestarts--
			next.nodePositions[node] = s.committedCount
			if m.mutation == restartAtStaleHead {
				next.nodePositions[node] = 0
			}
			next.acknowledgedPositions[node] = max(s.acknowledgedPositions[node], next.nodePositions[node])
			emit(&next, "node %d restarts at position %d", node, int(next.nodePositions[node]))
		}
	}
	if s.committedCount < s.recordCount {
		next = *s
		next.committedCount++
		emit(&next, "log commits record %d", int(next.committedCount), -1)
	}
	if s.remaining.membershipChanges > 0 && s.recordCount < m.maxRecordCount {
		for node := range m.nodeCount {
			next = *s
			next.remaining.membershipChanges--
			members := m.getMembers(s, s.recordCount) ^ 1<<node
			m.appendRecord(&next, record{kind: recordMembership, mask: members})
			emit(&next, "log appends record %d with members=%04b", int(next.recordCount), int(members))
		}
	}
	if s.remaining.logElections > 0 {
		m.expandLogElection(s, emit)
	}
}

// expandLogElection lets the new leader inherit any position that was effective.
func (m *model) expandLogElection(s *state, emit emitter) {
	for position := uint8(0); position <= s.committedCount; position++ {
		if m.mutation != inheritCommittedAsEffective && !m.isEffective(s, position) {
			return
		}
		next = *s
		next.remaining.logElections--
		next.inheritedPosition = position
		next.acknowledgedPositions = s.nodePositions
		next.recordCount = s.committedCount
		clear(next.records[next.recordCount:])
		for id := range next.writers {
			if w := &next.writers[id]; w.phase == writerRecorded && w.recordIndex > next.recordCount {
				w.phase = writerMarked
				w.recordIndex = 0
			}
		}
		emit(&next, "log elects a leader with %d records and effective position %d", int(next.recordCount), int(position))
	}
}
