package gatewaycache

func (m *model) expandHome(s *state, emit emitter) {
	if !s.leaders[s.term].isGranted && s.remaining.grants > 0 {
		next = *s
		next.remaining.grants--
		next.leaders[s.term].isGranted = true
		emit(&next, "home shard commits a grant in term %d", int(s.term), -1)
	}
	if s.remaining.homeElections == 0 {
		return
	}
	// The successor may commit entries that its predecessor has not applied.
	for writerMask := range 1 << m.writerCount {
		next = *s
		next.remaining.homeElections--
		next.term++
		next.leaders[next.term] = s.leaders[s.term]
		isValid := true
		for id := range m.writerCount {
			if w := &next.writers[id]; writerMask>>id&1 != 0 {
				isValid = isValid && w.phase == writerReady && w.term == s.term && m.commitWrite(&next, w, &next.leaders[next.term])
				w.version = 1 // The entry is committed, so resumeInLaterTerm does not propose it again.
			}
		}
		if m.mutation == dropGrantAtSplit {
			next.leaders[next.term].isGranted = false
		}
		if isValid {
			emit(&next, "home shard elects the leader of term %d, and commits writer_mask=%02b", int(next.term), writerMask)
		}
	}
}

func (m *model) expandIdleWriter(s *state, id int, emit emitter) {
	allKeys := uint8(1<<m.keyCount - 1)
	for term := uint8(0); term <= s.term; term++ {
		isGranted := s.leaders[term].isGranted
		for keyMask := uint8(1); keyMask <= allKeys && s.remaining.writes > 0; keyMask++ {
			next = *s
			next.remaining.writes--
			if isGranted {
				next.writers[id] = writer{phase: writerMarked, keyMask: keyMask, term: term, hasMark: true, isInvalidated: true}
				emit(&next, "leader of term %d marks key_mask=%02b for a write", int(term), int(keyMask))
			} else if term == s.term {
				next.writers[id] = writer{phase: writerReady, keyMask: keyMask, term: term}
				emit(&next, "leader of term %d sees no grant, and queues a write of key_mask=%02b", int(term), int(keyMask))
			}
		}
		if isGranted && s.remaining.withdrawals > 0 {
			next = *s
			next.remaining.withdrawals--
			next.writers[id] = writer{phase: writerMarked, keyMask: allKeys, term: term, isWithdrawal: true}
			next.writers[id].hasMark = m.mutation != withdrawWithoutMark
			emit(&next, "leader of term %d starts a withdrawal", int(term), -1)
		}
	}
}

func (m *model) expandWriter(s *state, id int, emit emitter) {
	current := s.writers[id]
	next = *s
	w := &next.writers[id]
	switch current.phase {
	case writerIdle:
		m.expandIdleWriter(s, id, emit)
	case writerMarked:
		if s.recordCount < m.maxRecordCount {
			m.appendRecord(&next, record{kind: recordInvalidation, mask: w.keyMask})
			w.phase = writerRecorded
			w.recordIndex = next.recordCount
			emit(&next, "log appends invalidation %d for writer %d", int(w.recordIndex), id)
		}
	case writerRecorded:
		if m.isEffective(s, w.recordIndex) {
			w.phase = writerReady
			w.hasMark = w.hasMark && m.mutation != releaseBeforeApply
			emit(&next, "writer %d learns that record %d is effective", id, int(w.recordIndex))
		}
	case writerReady:
		if current.term == s.term {
			if m.commitWrite(&next, w, &next.leaders[s.term]) && w.hasMark {
				w.phase = writerApplied
			} else {
				*w = writer{}
			}
			emit(&next, "home shard applies the entry of writer %d; last_version=%d", id, int(next.lastVersion))
		} else if m.mutation == resumeInLaterTerm && s.term == current.term+2 && current.version == 0 {
			w.term = s.term
			emit(&next, "the node of writer %d leads again in term %d, and keeps the queued write", id, int(s.term))
		}
		if m.mutation == publishWithoutCommit {
			m.expandPublication(s, id, emit)
		}
	case writerApplied:
		*w = writer{}
		emit(&next, "writer %d releases its mark", id, -1)
		m.expandPublication(s, id, emit)
		if s.remaining.writes > 0 && !current.isWithdrawal {
			next = *s
			next.remaining.writes--
			next.writers[id].phase = writerReady
			emit(&next, "writer %d queues another write under its mark", id, -1)
		}
	case writerPublishing:
		*w = writer{}
		isSuperseded := false
		for _, later := range s.records[min(current.recordIndex, s.recordCount):s.recordCount] {
			isSuperseded = isSuperseded || later.kind == recordInvalidation && later.mask&current.keyMask != 0
		}
		if s.recordCount < m.maxRecordCount && (!isSuperseded || m.mutation == publishAfterLaterRecord) {
			m.appendRecord(&next, record{kind: recordValue, mask: current.keyMask, version: current.version})
			emit(&next, "log appends value record %d with version %d", int(next.recordCount), int(current.version))
		} else {
			emit(&next, "log drops the value of writer %d", id, -1)
		}
	}
}

// expandPublication publishes any one key that the mark covers.
func (m *model) expandPublication(s *state, id int, emit emitter) {
	w := s.writers[id]
	if !m.publishesValues || !s.leaders[w.term].isGranted && m.mutation != publishWithoutGrant {
		return
	}
	for key := range m.keyCount {
		keyMask, version := uint8(1<<key), s.leaders[w.term].versions[key]
		if w.keyMask&keyMask != 0 && (!isMarked(s, w.term, keyMask, id) || m.mutation == publishUnderOtherMark) {
			next = *s
			next.writers[id] = writer{phase: writerPublishing, keyMask: keyMask, recordIndex: w.recordIndex, version: version}
			emit(&next, "writer %d releases its mark and sends version %d to the log", id, int(version))
		}
	}
}
