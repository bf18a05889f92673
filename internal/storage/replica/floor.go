package replica

import (
	"cmp"

	"github.com/kiwave/kvgate/internal/wire"
)

// isLogBefore reports whether the log that ends at left is less up to date than the one at right.
func isLogBefore(left, right *wire.MinLogPosition) bool {
	return cmp.Or(cmp.Compare(left.GetLogTerm(), right.GetLogTerm()), cmp.Compare(left.GetLogIndex(), right.GetLogIndex())) < 0
}

// mergeFloors returns the higher term and the more up-to-date log position. Either may be nil.
func mergeFloors(left, right *wire.MinLogPosition) *wire.MinLogPosition {
	position := left
	if isLogBefore(left, right) {
		position = right
	}
	return &wire.MinLogPosition{Term: max(left.GetTerm(), right.GetTerm()), LogTerm: position.GetLogTerm(), LogIndex: position.GetLogIndex()}
}

// floorEvidence is what a recovering replica has heard, by replica ID. It includes the replica's
// own disk as one more answer.
type floorEvidence struct {
	selfID  uint64
	answers map[uint64]*wire.FloorAnswer
	// isLost selects the replicas that an operator has declared lost.
	isLost func(*wire.Replica) bool
}

// getCommitted returns the newest committed descriptor in any answer, or nil.
func (e floorEvidence) getCommitted() *wire.ShardDescriptor {
	var newest *wire.ShardDescriptor
	for _, answer := range e.answers {
		if answer.Committed != nil && (newest == nil || answer.Committed.IsNewerThan(newest)) {
			newest = answer.Committed
		}
	}
	return newest
}

// listDescriptors returns the newest committed descriptor and the later ones. An earlier incarnation may
// have voted or acknowledged under any of them.
func (e floorEvidence) listDescriptors() []*wire.ShardDescriptor {
	committed := e.getCommitted()
	descriptors := []*wire.ShardDescriptor{committed}
	for _, answer := range e.answers {
		for _, pending := range answer.Pending {
			if pending.IsNewerThan(committed) {
				descriptors = append(descriptors, pending)
			}
		}
	}
	return descriptors
}

// listMissing returns the replicas whose answer is still needed.
func (e floorEvidence) listMissing() []*wire.Replica {
	hasAnswered := func(member *wire.Replica) bool { return e.answers[member.Id] != nil || e.isLost(member) }
	var missing []*wire.Replica
	for _, descriptor := range e.listDescriptors() {
		// A non-voter took part in no quorum. It needs only a quorum's word that no later
		// descriptor has made it a voter.
		if !descriptor.FindReplica(e.selfID).IsVoter() && descriptor.HasQuorum(hasAnswered) {
			continue
		}
		// A voter formed a quorum with any one other voter, and the leader may still be counting
		// its old acknowledgements, so it needs them all.
		for _, member := range descriptor.GetReplicas() {
			if member.IsVoter() && !hasAnswered(member) {
				missing = append(missing, member)
			}
		}
	}
	return missing
}

// computeFloor returns the floor, or nil while answers are missing.
//
// Of a non-voter's log only the committed part counts. Its other entries are in no quorum, and it
// cannot be elected to spread them, so a floor that included them might never be reached.
func (e floorEvidence) computeFloor() *wire.MinLogPosition {
	committed := e.getCommitted()
	if committed == nil || len(e.listMissing()) > 0 {
		return nil
	}
	var floor *wire.MinLogPosition
	for replicaID, answer := range e.answers {
		floor = mergeFloors(floor, answer.CommittedFloor)
		if committed.FindReplica(replicaID).IsVoter() {
			floor = mergeFloors(floor, answer.Floor)
		}
	}
	return floor
}
