package replica

import (
	"slices"
	"testing"

	"github.com/kiwave/kvgate/internal/wire"
)

// newDescriptor returns replicas 1, 2, ... with the given roles, on nodes 101, 102, ...
func newDescriptor(configIndex uint64, roles ...wire.ReplicaRole) *wire.ShardDescriptor {
	descriptor := &wire.ShardDescriptor{ConfigIndex: configIndex, NextReplicaId: uint64(len(roles)) + 1}
	for index, role := range roles {
		descriptor.Replicas = append(descriptor.Replicas, &wire.Replica{Id: uint64(index) + 1, NodeId: uint64(index) + 101, Role: role})
	}
	return descriptor
}

func newAnswer(term, lastIndex, commitIndex uint64, committed *wire.ShardDescriptor, pending ...*wire.ShardDescriptor) *wire.FloorAnswer {
	return &wire.FloorAnswer{
		Floor:          &wire.MinLogPosition{Term: term, LogTerm: term, LogIndex: lastIndex},
		CommittedFloor: &wire.MinLogPosition{Term: term, LogTerm: term, LogIndex: commitIndex},
		Committed:      committed,
		Pending:        pending,
	}
}

func TestComputeFloor(t *testing.T) {
	const voter, learner = wire.RoleVoter, wire.RoleLearner
	threeVoters := newDescriptor(0, voter, voter, voter)
	thirdDemoted := newDescriptor(20, voter, voter, learner)
	joint := newDescriptor(30, voter, voter, wire.RoleVoterOutgoing, wire.RoleVoterIncoming)
	own := newAnswer(2, 11, 11, threeVoters)
	type answers = map[uint64]*wire.FloorAnswer

	for name, test := range map[string]struct {
		answers         answers
		lostNodeID      uint64
		expectedMissing []uint64
		expectedFloor   *wire.MinLogPosition
	}{
		"one of two other voters is not enough": {
			answers:         answers{1: own, 2: newAnswer(5, 40, 40, threeVoters)},
			expectedMissing: []uint64{3},
		},
		"the most up-to-date log wins over the longest": {
			answers:       answers{1: own, 2: newAnswer(4, 90, 30, threeVoters), 3: newAnswer(5, 40, 30, threeVoters)},
			expectedFloor: &wire.MinLogPosition{Term: 5, LogTerm: 5, LogIndex: 40},
		},
		"a committed demotion ends the wait": {
			answers:       answers{1: own, 2: newAnswer(5, 40, 40, thirdDemoted)},
			expectedFloor: &wire.MinLogPosition{Term: 5, LogTerm: 5, LogIndex: 40},
		},
		"an uncommitted demotion does not": {
			answers:         answers{1: own, 2: newAnswer(5, 40, 19, threeVoters, thirdDemoted)},
			expectedMissing: []uint64{3},
		},
		"a pending descriptor adds its voters": {
			answers:         answers{1: own, 2: newAnswer(5, 40, 29, threeVoters, joint), 3: newAnswer(5, 29, 29, threeVoters)},
			expectedMissing: []uint64{4},
		},
		"only the committed part of a learner's log counts": {
			answers:       answers{1: own, 2: newAnswer(5, 25, 20, thirdDemoted), 3: newAnswer(5, 90, 30, thirdDemoted)},
			expectedFloor: &wire.MinLogPosition{Term: 5, LogTerm: 5, LogIndex: 30},
		},
		"a learner needs a majority": {
			answers: answers{
				1: newAnswer(0, 0, 0, nil),
				2: newAnswer(5, 40, 40, newDescriptor(20, learner, voter, voter, voter)),
				3: newAnswer(5, 41, 40, threeVoters),
			},
			expectedFloor: &wire.MinLogPosition{Term: 5, LogTerm: 5, LogIndex: 41},
		},
		"no descriptor means no floor": {
			answers: answers{1: newAnswer(0, 0, 0, nil), 2: newAnswer(0, 0, 0, nil)},
		},
		"a node declared lost is not awaited": {
			answers:       answers{1: own, 2: newAnswer(5, 40, 40, threeVoters)},
			lostNodeID:    103,
			expectedFloor: &wire.MinLogPosition{Term: 5, LogTerm: 5, LogIndex: 40},
		},
	} {
		t.Run(name, func(t *testing.T) {
			evidence := floorEvidence{selfID: 1, answers: test.answers, isLost: func(member *wire.Replica) bool {
				return member.NodeId == test.lostNodeID
			}}
			var missing []uint64
			for _, member := range evidence.listMissing() {
				missing = append(missing, member.Id)
			}
			if missing = slices.Compact(missing); !slices.Equal(missing, test.expectedMissing) {
				t.Errorf("missing replicas = %v, expected %v", missing, test.expectedMissing)
			}
			if floor := evidence.computeFloor(); !floor.EqualVT(test.expectedFloor) {
				t.Errorf("floor = %v, expected %v", floor, test.expectedFloor)
			}
		})
	}
}
