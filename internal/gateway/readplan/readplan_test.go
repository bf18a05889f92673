package readplan

import (
	"slices"
	"testing"
	"time"

	"github.com/kiwave/kvgate/internal/topology"
	"github.com/kiwave/kvgate/internal/wire"
)

// fakeCluster has one shard on three nodes, whose IDs are their indexes plus 1.
type fakeCluster struct {
	isDown [3]bool
	ranks  [3]Rank
}

func (fakeCluster) ListReplicas(uint64) []int32          { return []int32{0, 1, 2} }
func (fakeCluster) FindNode(nodeID uint64) int32         { return int32(nodeID) - 1 }
func (c fakeCluster) IsConnected(nodeIndex int32) bool   { return !c.isDown[nodeIndex] }
func (c fakeCluster) IsUnreachable(nodeIndex int32) bool { return c.isDown[nodeIndex] }
func (c fakeCluster) IsAvailable(nodeIndex int32) bool   { return !c.isDown[nodeIndex] }
func (c fakeCluster) GetRank(nodeIndex int32) Rank       { return c.ranks[nodeIndex] }

func planFirstAttempt(cluster fakeCluster) (*Attempt, []Frame) {
	attempt := &Attempt{Route: &topology.Route{ShardID: 1, LeaderNodeID: 1}, TaskIndexes: []int32{0}, IsHolder: true}
	plan := Plan[fakeCluster]{Cluster: cluster}
	if plan.AddLeaderData(attempt) {
		plan.AddQuorumReplica(attempt)
	}
	return attempt, plan.Frames
}

func TestFirstAttemptSelectsLeaderAndBestFollower(t *testing.T) {
	for name, test := range map[string]struct {
		cluster  fakeCluster
		expected []int32
	}{
		"same zone":             {fakeCluster{ranks: [3]Rank{2: {IsSameZone: true}}}, []int32{0, 2}},
		"shedding in same zone": {fakeCluster{ranks: [3]Rank{2: {IsSameZone: true, IsShedding: true}}}, []int32{0, 1}},
		"late and shedding":     {fakeCluster{ranks: [3]Rank{1: {LateAt: 1}, 2: {IsShedding: true}}}, []int32{0, 2}},
		"leader down":           {fakeCluster{isDown: [3]bool{0: true}}, nil},
		"followers down":        {fakeCluster{isDown: [3]bool{1: true, 2: true}}, nil},
	} {
		_, frames := planFirstAttempt(test.cluster)
		var nodeIndexes []int32
		for _, frame := range frames {
			nodeIndexes = append(nodeIndexes, frame.NodeIndex)
		}
		if !slices.Equal(nodeIndexes, test.expected) {
			t.Errorf("%s: node_indexes=%v, expected %v", name, nodeIndexes, test.expected)
		}
	}
}

func TestAttemptNeedsFollowerWithoutLaterTerm(t *testing.T) {
	for followerTerm, expected := range map[uint64]Proof{5: ProofTerm, 6: ProofNone} {
		attempt, frames := planFirstAttempt(fakeCluster{})
		data := &wire.ReadEvidence{ReplicaId: 1, Term: 5, LeaderTerm: 5, DataIndex: 7, TouchIndex: 7}
		frames[0].Parts[0].RecordAnswer(Answer{Evidence: data, Results: []*wire.Result{{}}})
		if proof, _ := attempt.FindProof(); proof != ProofNone || !attempt.MaySucceed() {
			t.Fatalf("proof=%d after the leader's answer alone", proof)
		}
		frames[1].Parts[0].RecordAnswer(Answer{Evidence: &wire.ReadEvidence{ReplicaId: 2, Term: followerTerm, TouchIndex: 8}})
		if proof, _ := attempt.FindProof(); proof != expected || attempt.MaySucceed() {
			t.Errorf("follower_term=%d: proof=%d, expected %d and no outstanding answer", followerTerm, proof, expected)
		}
	}
}

func TestLateFollowerReleasesTasksOnlyAfterLeaderAnswers(t *testing.T) {
	attempt, frames := planFirstAttempt(fakeCluster{})
	now := time.Unix(1, 0)
	late := LateFrame{NodeID: 2, SentAt: now, HedgeDelay: time.Millisecond}
	if reaction := attempt.HandleLateFrame(now, late); !reaction.AsksAllFollowers {
		t.Fatalf("first reaction=%+v, expected AsksAllFollowers", reaction)
	}
	if reaction := attempt.HandleLateFrame(now.Add(time.Second), late); reaction.ReleasesTasks || reaction.CheckAt.IsZero() {
		t.Fatalf("reaction=%+v before the leader's answer, expected only a later check", reaction)
	}
	frames[0].Parts[0].RecordAnswer(Answer{})
	if reaction := attempt.HandleLateFrame(now.Add(time.Second), late); !reaction.ReleasesTasks {
		t.Errorf("reaction=%+v after the leader's answer, expected ReleasesTasks", reaction)
	}
}

// A deposed leader knows none of its successor's marks, although its data can be current.
func TestTouchIndexDoesNotConfirmLeadersTerm(t *testing.T) {
	attempt, frames := planFirstAttempt(fakeCluster{})
	data := &wire.ReadEvidence{ReplicaId: 1, Term: 5, LeaderTerm: 5, DataIndex: 7, TouchIndex: 7}
	frames[0].Parts[0].RecordAnswer(Answer{Evidence: data, Results: []*wire.Result{{}}})
	frames[1].Parts[0].RecordAnswer(Answer{Evidence: &wire.ReadEvidence{ReplicaId: 2, Term: 6, TouchIndex: 7}})
	if proof, _ := attempt.FindProof(); proof != ProofTouchIndex {
		t.Errorf("stale read: proof=%d, expected %d", proof, ProofTouchIndex)
	}
}
