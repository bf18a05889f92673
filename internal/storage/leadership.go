package storage

import (
	"cmp"
	"slices"

	"github.com/kiwave/kvgate/internal/storage/peer"
	"github.com/kiwave/kvgate/internal/wire"
)

// leadership is the right to serve a shard: the replica leads in term and has applied an entry of
// that term. It is immutable; a change of the descriptor replaces it.
type leadership struct {
	term       uint64
	descriptor *wire.ShardDescriptor
	// voters are the other voters, in the order in which reads ask them.
	voters []remoteVoter
	// quorums has bit m set if the leader and the voters in mask m are a quorum.
	quorums uint64
}

type remoteVoter struct {
	replicaID uint64
	peer      *peer.Peer
}

// voterMask selects from leadership.voters by index.
type voterMask uint8

// maxRemoteVoters is how many voters the masks in leadership.quorums can select from.
const maxRemoteVoters = 6

func (r *replica) newLeadership(term uint64, descriptor *wire.ShardDescriptor) *leadership {
	created := &leadership{term: term, descriptor: descriptor}
	for _, member := range descriptor.Replicas {
		if member.IsVoter() && member.Id != r.id {
			created.voters = append(created.voters, remoteVoter{member.Id, r.node.peers.Get(member.NodeId)})
		}
	}
	// Each node prefers the node IDs that follow its own, which spreads confirmations evenly and
	// concentrates those of one node in few messages.
	slices.SortFunc(created.voters, func(left, right remoteVoter) int {
		return cmp.Compare(left.peer.ID-r.node.id, right.peer.ID-r.node.id)
	})
	for mask := range 1 << len(created.voters) {
		if descriptor.HasQuorum(func(member *wire.Replica) bool {
			index := slices.IndexFunc(created.voters, func(voter remoteVoter) bool { return voter.replicaID == member.Id })
			return member.Id == r.id || mask&(1<<index) != 0
		}) {
			created.quorums |= 1 << mask
		}
	}
	return created
}

// findVoter returns the index in voters of the replica on remote, or -1.
func (l *leadership) findVoter(remote *peer.Peer) int {
	return slices.IndexFunc(l.voters, func(voter remoteVoter) bool { return voter.peer == remote })
}

// buildTermQuery returns the question by which the voter at voterIndex confirms the leadership.
func (l *leadership) buildTermQuery(voterIndex int) peer.TermQuery {
	return peer.TermQuery{ShardID: l.descriptor.ShardId, ReplicaID: l.voters[voterIndex].replicaID, Term: l.term}
}

func (l *leadership) isQuorum(mask voterMask) bool {
	return l.quorums&(1<<mask) != 0
}

// hasQuorum reports whether the leader and the live voters that satisfy accept are a quorum.
func (l *leadership) hasQuorum(accept func(*peer.State) bool) bool {
	var mask voterMask
	for index, voter := range l.voters {
		if state := voter.peer.GetState(); state.IsLive && accept(state) {
			mask |= 1 << index
		}
	}
	return l.isQuorum(mask)
}

func (l *leadership) hasLiveQuorum() bool {
	return l.hasQuorum(func(*peer.State) bool { return true })
}

// lacksQuorum reports whether the leader needs a voter that is down or satisfies isFaulty.
func (l *leadership) lacksQuorum(isFaulty func(*peer.State) bool) bool {
	return !l.hasQuorum(func(state *peer.State) bool { return !isFaulty(state) })
}
