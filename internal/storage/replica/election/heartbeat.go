package election

import "time"

const (
	// ActiveTickInterval applies to a leader with something to resend or to wait for.
	ActiveTickInterval = 100 * time.Millisecond
	// IdleTickInterval applies to every other replica.
	IdleTickInterval = 2 * time.Second
	// leaderSilenceTimeout covers a live node whose replica no longer leads.
	leaderSilenceTimeout = 7 * time.Second
)

// LeaderContact is what a follower last heard from its leader.
type LeaderContact struct {
	// CommitIndex is the highest one that a leader has sent.
	CommitIndex uint64
	incarnation uint64
	receivedAt  time.Duration
}

// RecordMessage takes an append or a heartbeat from the leader's process with incarnation.
func (c *LeaderContact) RecordMessage(now time.Duration, incarnation, commitIndex uint64) {
	c.incarnation = incarnation
	c.receivedAt = now
	c.CommitIndex = max(c.CommitIndex, commitIndex)
}

// IsCurrent reports whether the process that now runs on the leader's node has recently acted as the leader.
func (c *LeaderContact) IsCurrent(now time.Duration, incarnation uint64) bool {
	return incarnation == c.incarnation && now-c.receivedAt < leaderSilenceTimeout
}

// Expire makes IsCurrent false until the next message.
func (c *LeaderContact) Expire(now time.Duration) { c.receivedAt = now - leaderSilenceTimeout }

// Announcement is what a leader sends to its followers at a tick.
type Announcement int

const (
	// AnnounceNothing means that the previous announcement is recent enough.
	AnnounceNothing Announcement = iota
	// AnnounceCommit calls for commit notices. If a follower cannot take one, the leader sends a heartbeat.
	AnnounceCommit
	// AnnounceHeartbeat calls for Raft's heartbeat.
	AnnounceHeartbeat
)

// HeartbeatTimer schedules a leader's announcements.
type HeartbeatTimer struct {
	// AnnouncedAt is the time of the last announcement, or the start of the leadership.
	AnnouncedAt time.Duration
	// NeedsHeartbeat is set when a follower shows that it does not know the leader.
	NeedsHeartbeat bool
	// NeedsCommitNotices is set while a follower has not been told all that the leader has committed and applied.
	NeedsCommitNotices bool
}

// Advance returns what is due now, and the time of the next call. isActive means that the leader waits for a follower or a transfer.
func (t *HeartbeatTimer) Advance(now time.Duration, isActive bool) (due Announcement, nextAt time.Duration) {
	isActive = isActive || t.NeedsHeartbeat
	interval := IdleTickInterval
	if isActive || t.NeedsCommitNotices {
		interval = ActiveTickInterval
	}
	if now-t.AnnouncedAt < interval {
		return AnnounceNothing, t.AnnouncedAt + interval
	}
	t.AnnouncedAt = now
	if t.NeedsCommitNotices && !isActive {
		return AnnounceCommit, now + interval
	}
	return AnnounceHeartbeat, now + interval
}

// RecordHeartbeat notes that Raft's heartbeat, which includes the commit index, has gone to every follower.
func (t *HeartbeatTimer) RecordHeartbeat() {
	t.NeedsHeartbeat = false
	t.NeedsCommitNotices = false
}
