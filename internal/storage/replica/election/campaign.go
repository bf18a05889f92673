package election

import (
	"math/rand/v2"
	"slices"
	"time"
)

const (
	// campaignStagger separates the first campaigns of a shard's voters, to avoid a split vote.
	campaignStagger     = 50 * time.Millisecond
	minCampaignInterval = 100 * time.Millisecond
	maxCampaignInterval = 3200 * time.Millisecond
)

// Candidate describes a replica to its CampaignTimer.
type Candidate struct {
	ShardID, ReplicaID uint64
	// VoterIDs is in the order of the shard's descriptor.
	VoterIDs []uint64
	// ExtraDelay lets the other voters campaign first.
	ExtraDelay time.Duration
}

// computeTurnDelay leaves out lostLeaderID. The order rotates with the shard ID, which spreads a failed node's
// leaderships over the survivors.
func (c Candidate) computeTurnDelay(lostLeaderID uint64) time.Duration {
	voterIDs := slices.DeleteFunc(slices.Clone(c.VoterIDs), func(voterID uint64) bool { return voterID == lostLeaderID })
	index := slices.Index(voterIDs, c.ReplicaID)
	if index < 0 {
		return 0
	}
	return time.Duration((uint64(index)+c.ShardID)%uint64(len(voterIDs)))*campaignStagger + c.ExtraDelay
}

// CampaignTimer schedules the campaigns of a replica that does not lead.
type CampaignTimer struct {
	campaignAt time.Duration
	// backoff is 0 until the first campaign since the replica had a leader or a live quorum.
	backoff time.Duration
	// firstCampaignAt delays the voters of a new shard that are not its planned leader.
	firstCampaignAt time.Duration
	// plannedDelay is 0 unless the planned leader of a new shard has yet to find a live quorum.
	plannedDelay  time.Duration
	lostLeaderID  uint64
	hadLiveQuorum bool
	// voterEpochSum is the last argument of ObserveVoters.
	voterEpochSum uint64
	// takeoverAt is 0 unless the replica waits to replace an evicted leader, and never before minTakeoverAt.
	takeoverAt, minTakeoverAt time.Duration
}

// GetCampaignTime returns when the next campaign is due, if the replica has no leader then.
func (t *CampaignTimer) GetCampaignTime() time.Duration { return t.campaignAt }

// DelayFirstCampaign applies when a quorum is first found live.
func (t *CampaignTimer) DelayFirstCampaign(until time.Duration) { t.firstCampaignAt = until }

// SetPlannedLeader makes the first campaign wait for no turn, since the other voters delay theirs. It starts heartbeatInterval
// after a quorum is live, because a voter sends no vote until it has found the candidate live too.
func (t *CampaignTimer) SetPlannedLeader(heartbeatInterval time.Duration) {
	t.plannedDelay = heartbeatInterval
}

// Postpone gives the votes of an election in progress time to reach the disks.
func (t *CampaignTimer) Postpone(now time.Duration, candidate Candidate) {
	interval := max(t.backoff, minCampaignInterval)
	t.campaignAt = max(t.campaignAt, now+interval+rand.N(interval)+candidate.ExtraDelay)
}

// RecordCampaign doubles the backoff, and schedules the next campaign.
func (t *CampaignTimer) RecordCampaign(now time.Duration, candidate Candidate) {
	t.backoff = min(max(2*t.backoff, minCampaignInterval), maxCampaignInterval)
	t.Postpone(now, candidate)
}

// ObserveNewLeader ends the backoff.
func (t *CampaignTimer) ObserveNewLeader() {
	t.backoff = 0
	t.lostLeaderID = 0
}

// ObserveLostLeader schedules the first campaign, at the candidate's turn.
func (t *CampaignTimer) ObserveLostLeader(now time.Duration, leaderID uint64, candidate Candidate) {
	t.lostLeaderID = leaderID
	t.campaignAt = now + candidate.computeTurnDelay(leaderID)
}

// SetLiveQuorum sets what ObserveVoters takes as the previous state. After false, a live quorum ends the backoff.
func (t *CampaignTimer) SetLiveQuorum(hasLiveQuorum bool) { t.hadLiveQuorum = hasLiveQuorum }

// ObserveVoters runs at each tick without a leader. voterEpochSum must increase whenever another voter restarts or
// becomes live. Such a voter missed the earlier campaigns, so their backoff ends.
func (t *CampaignTimer) ObserveVoters(now time.Duration, hasLiveQuorum bool, voterEpochSum uint64, candidate Candidate) {
	isBackoffOutdated := voterEpochSum > t.voterEpochSum && t.backoff > minCampaignInterval
	if hasLiveQuorum && (!t.hadLiveQuorum || isBackoffOutdated) {
		t.backoff = 0
		t.campaignAt = max(now, t.firstCampaignAt) + campaignStagger + candidate.computeTurnDelay(t.lostLeaderID)
		if t.plannedDelay > 0 {
			t.campaignAt = now + t.plannedDelay
			t.plannedDelay = 0
		}
	}
	t.hadLiveQuorum = hasLiveQuorum
	t.voterEpochSum = voterEpochSum
}

// ObservePreVote takes another voter's pre-vote, and reports whether a campaign is now due. Before its first campaign, a
// replica waits for a voter that can win, and takes the turn of one that cannot.
func (t *CampaignTimer) ObservePreVote(now time.Duration, canSenderWin bool, candidate Candidate) (isDue bool) {
	switch {
	case t.backoff != 0:
		return false
	case canSenderWin:
		t.Postpone(now, candidate)
		return false
	}
	t.campaignAt = now
	return true
}

// ScheduleTakeover returns when the replica should replace a live leader that is unusable. Only the first call since
// CancelTakeover or RecordTakeover sets that time, to earliestAt or later.
func (t *CampaignTimer) ScheduleTakeover(earliestAt time.Duration, leaderID uint64, candidate Candidate) time.Duration {
	if t.takeoverAt == 0 {
		t.lostLeaderID = leaderID
		t.takeoverAt = max(earliestAt, t.minTakeoverAt) + candidate.computeTurnDelay(leaderID)
	}
	return t.takeoverAt
}

// CancelTakeover follows the recovery of the leader, or a change of the term or the role.
func (t *CampaignTimer) CancelTakeover() { t.takeoverAt = 0 }

// RecordTakeover delays the next one. If only that leader can win, a slow shard is better than one election after another.
func (t *CampaignTimer) RecordTakeover(now time.Duration) {
	t.takeoverAt = 0
	t.minTakeoverAt = now + maxCampaignInterval
}
