package election

import (
	"slices"
	"testing"
	"time"
)

const startedAt = time.Minute

func newCandidate(shardID, replicaID uint64) Candidate {
	return Candidate{ShardID: shardID, ReplicaID: replicaID, VoterIDs: []uint64{1, 2, 3}}
}

func TestSurvivorsTakeTurnsThatRotateWithTheShard(t *testing.T) {
	for shardID, expectedDelays := range map[uint64][]time.Duration{4: {0, campaignStagger}, 5: {campaignStagger, 0}} {
		var delays []time.Duration
		for _, replicaID := range []uint64{1, 3} {
			var timer CampaignTimer
			timer.ObserveLostLeader(startedAt, 2, newCandidate(shardID, replicaID))
			delays = append(delays, timer.GetCampaignTime()-startedAt)
		}
		if !slices.Equal(delays, expectedDelays) {
			t.Errorf("shard_id=%d: delays=%v, expected %v", shardID, delays, expectedDelays)
		}
	}
}

func TestBackoffIsBoundedAndEndsWhenAVoterReturns(t *testing.T) {
	var timer CampaignTimer
	candidate, now := newCandidate(0, 1), startedAt
	timer.ObserveVoters(now, true, 1, candidate)
	for range 10 {
		now = timer.GetCampaignTime()
		timer.RecordCampaign(now, candidate)
		timer.ObserveVoters(now, true, 1, candidate)
	}
	if delay := timer.GetCampaignTime() - now; delay < maxCampaignInterval || delay >= 2*maxCampaignInterval {
		t.Errorf("delay=%s after 10 campaigns, expected %s to twice that", delay, maxCampaignInterval)
	}
	timer.ObserveVoters(now, true, 2, candidate)
	if delay := timer.GetCampaignTime() - now; delay != campaignStagger {
		t.Errorf("delay=%s after a voter has returned, expected %s", delay, campaignStagger)
	}
}

func TestPreVoteMovesOnlyTheFirstCampaign(t *testing.T) {
	var timer CampaignTimer
	candidate := newCandidate(0, 3)
	timer.ObserveLostLeader(startedAt, 1, candidate)
	if timer.ObservePreVote(startedAt, true, candidate) || timer.GetCampaignTime() < startedAt+minCampaignInterval {
		t.Errorf("campaign_at=%s does not wait for a voter that can win", timer.GetCampaignTime())
	}
	if !timer.ObservePreVote(startedAt, false, candidate) || timer.GetCampaignTime() != startedAt {
		t.Errorf("campaign_at=%s waits for a voter that cannot win", timer.GetCampaignTime())
	}
	timer.RecordCampaign(startedAt, candidate)
	if timer.ObservePreVote(startedAt, false, candidate) {
		t.Error("a pre-vote has ended the backoff")
	}
}

func TestTakeoverKeepsItsTimeAndIsNotRepeatedAtOnce(t *testing.T) {
	var timer CampaignTimer
	candidate := newCandidate(0, 1)
	first := timer.ScheduleTakeover(startedAt, 2, candidate)
	repeated := timer.ScheduleTakeover(startedAt+time.Second, 2, candidate)
	timer.RecordTakeover(first)
	times := []time.Duration{first, repeated, timer.ScheduleTakeover(first, 2, candidate)}
	if expected := []time.Duration{startedAt, startedAt, startedAt + maxCampaignInterval}; !slices.Equal(times, expected) {
		t.Errorf("times=%v, expected %v", times, expected)
	}
}

func TestLeaderContactEndsWithSilenceOrARestart(t *testing.T) {
	var contact LeaderContact
	contact.RecordMessage(startedAt, 7, 1)
	results := []bool{contact.IsCurrent(startedAt, 7), contact.IsCurrent(startedAt, 8), contact.IsCurrent(startedAt+leaderSilenceTimeout, 7)}
	contact.Expire(startedAt)
	results = append(results, contact.IsCurrent(startedAt, 7))
	if expected := []bool{true, false, false, false}; !slices.Equal(results, expected) {
		t.Errorf("results=%v, expected %v", results, expected)
	}
}

func TestLeaderAnnouncesOnlyWhatFollowersNeed(t *testing.T) {
	for _, test := range []struct {
		name     string
		timer    HeartbeatTimer
		isActive bool
		elapsed  time.Duration
		expected Announcement
	}{
		{"idle", HeartbeatTimer{}, false, ActiveTickInterval, AnnounceNothing},
		{"idle for long", HeartbeatTimer{}, false, IdleTickInterval, AnnounceHeartbeat},
		{"new commit", HeartbeatTimer{NeedsCommitNotices: true}, false, ActiveTickInterval, AnnounceCommit},
		{"new commit, too early", HeartbeatTimer{NeedsCommitNotices: true}, false, ActiveTickInterval - 1, AnnounceNothing},
		{"lagging follower", HeartbeatTimer{NeedsCommitNotices: true}, true, ActiveTickInterval, AnnounceHeartbeat},
		{"unaware follower", HeartbeatTimer{NeedsHeartbeat: true}, false, ActiveTickInterval, AnnounceHeartbeat},
	} {
		if due, nextAt := test.timer.Advance(test.elapsed, test.isActive); due != test.expected || nextAt <= test.elapsed {
			t.Errorf("%s: announcement=%d and next_at=%s, expected %d and a later time", test.name, due, nextAt, test.expected)
		}
	}
}

func TestPlannedLeaderSkipsOnlyItsFirstTurn(t *testing.T) {
	candidate := Candidate{ShardID: 2, ReplicaID: 1, VoterIDs: []uint64{1, 2, 3}}
	var timer CampaignTimer
	timer.SetPlannedLeader(10 * time.Millisecond)
	timer.ObserveVoters(time.Second, true, 0, candidate)
	if campaignAt := timer.GetCampaignTime(); campaignAt != 1010*time.Millisecond {
		t.Fatalf("the first campaign is at %s, expected 1.01s", campaignAt)
	}
	timer.ObserveVoters(2*time.Second, false, 0, candidate)
	timer.ObserveVoters(3*time.Second, true, 0, candidate)
	if campaignAt, expected := timer.GetCampaignTime(), 3*time.Second+3*campaignStagger; campaignAt != expected {
		t.Fatalf("the campaign after a lost quorum is at %s, expected %s", campaignAt, expected)
	}
}
