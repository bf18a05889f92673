package storage

// acceptsEntries reports whether a follower can take a new entry at once. One with a full disk still needs the deletes, and the
// entries before them.
func (s *peerState) acceptsEntries() bool {
	return !s.diskCritical && s.writePressure == ""
}

// getFollowerPressure returns why the followers cannot take more writes, or "". A minority under
// pressure is left behind instead; see isPausedFollower.
func (l *leadership) getFollowerPressure() string {
	for _, voter := range l.voters {
		if state := voter.peer.state.Load(); state.live && state.writePressure != "" && l.lacksQuorum(func(state *peerState) bool { return state.diskExhausted || state.writePressure != "" }) {
			return state.writePressure
		}
	}
	return ""
}
