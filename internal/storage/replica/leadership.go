package replica

import (
	"cmp"
	"slices"

	"github.com/kiwave/kvgate/internal/health"
	"github.com/kiwave/kvgate/internal/storage/peer"
	"github.com/kiwave/kvgate/internal/wire"
)

// Leadership is the right to serve a shard: the replica leads in term and has applied an entry of
// that term. It is immutable; a change of the descriptor replaces it.
type Leadership struct {
	Term       uint64
	Descriptor *wire.ShardDescriptor
	// Voters are the other voters, in the order in which reads ask them.
	Voters []RemoteVoter
	// quorums has bit m set if the leader and the voters in mask m are a quorum, and remoteQuorums if those voters alone are.
	quorums, remoteQuorums uint64
}

// RemoteVoter is a voter on another node.
type RemoteVoter struct {
	replicaID uint64
	Peer      *peer.Peer
}

// VoterMask selects from Leadership.Voters by index.
type VoterMask uint8

// maxRemoteVoters is how many voters the masks in Leadership.quorums can select from.
const maxRemoteVoters = 6

func (r *Replica) newLeadership(term uint64, descriptor *wire.ShardDescriptor) *Leadership {
	created := &Leadership{Term: term, Descriptor: descriptor}
	for _, member := range descriptor.Replicas {
		if member.IsVoter() && member.Id != r.ID {
			created.Voters = append(created.Voters, RemoteVoter{member.Id, r.config.Peers.Get(member.NodeId)})
		}
	}
	// Each node prefers the node IDs that follow its own, which spreads confirmations evenly and
	// concentrates those of one node in few messages.
	slices.SortFunc(created.Voters, func(left, right RemoteVoter) int {
		return cmp.Compare(left.Peer.ID-r.config.NodeID, right.Peer.ID-r.config.NodeID)
	})
	for mask := range 1 << len(created.Voters) {
		isSelected := func(member *wire.Replica) bool {
			index := slices.IndexFunc(created.Voters, func(voter RemoteVoter) bool { return voter.replicaID == member.Id })
			return index >= 0 && mask&(1<<index) != 0
		}
		if descriptor.HasQuorum(func(member *wire.Replica) bool { return member.Id == r.ID || isSelected(member) }) {
			created.quorums |= 1 << mask
		}
		if descriptor.HasQuorum(isSelected) {
			created.remoteQuorums |= 1 << mask
		}
	}
	return created
}

// FindVoter returns the index in Voters of the replica on remote, or -1.
func (l *Leadership) FindVoter(remote *peer.Peer) int {
	return slices.IndexFunc(l.Voters, func(voter RemoteVoter) bool { return voter.Peer == remote })
}

// BuildTermQuery returns the question by which the voter at voterIndex confirms the leadership.
func (l *Leadership) BuildTermQuery(voterIndex int) peer.TermQuery {
	return peer.TermQuery{ShardID: l.Descriptor.ShardId, ReplicaID: l.Voters[voterIndex].replicaID, Term: l.Term}
}

// IsQuorum reports whether the leader and the voters in mask are a quorum.
func (l *Leadership) IsQuorum(mask VoterMask) bool {
	return l.quorums&(1<<mask) != 0
}

// hasQuorum reports whether the leader and the live voters that satisfy accept are a quorum.
func (l *Leadership) hasQuorum(accept func(*peer.State) bool) bool {
	return l.HasQuorumOf(true, accept)
}

// HasQuorumOf reports whether the live voters that satisfy accept, and the leader if includesLeader is set, are a quorum.
func (l *Leadership) HasQuorumOf(includesLeader bool, accept func(*peer.State) bool) bool {
	var mask VoterMask
	for index, voter := range l.Voters {
		if state := voter.Peer.GetState(); state.IsLive && accept(state) {
			mask |= 1 << index
		}
	}
	return includesLeader && l.IsQuorum(mask) || l.remoteQuorums&(1<<mask) != 0
}

// HasLiveQuorum reports whether the leader and the live voters are a quorum.
func (l *Leadership) HasLiveQuorum() bool {
	return l.hasQuorum(func(*peer.State) bool { return true })
}

// LacksQuorum reports whether the leader needs a voter that is down or satisfies isFaulty.
func (l *Leadership) LacksQuorum(isFaulty func(*peer.State) bool) bool {
	return !l.hasQuorum(func(state *peer.State) bool { return !isFaulty(state) })
}

// GetFollowerPressure returns why the followers cannot take more writes, or "". A minority under
// pressure is left behind instead; see isPausedFollower.
func (l *Leadership) GetFollowerPressure() string {
	for _, voter := range l.Voters {
		if state := voter.Peer.GetState(); state.IsLive && state.WritePressure != "" && l.LacksQuorum(func(state *peer.State) bool {
			return state.Health.Space == health.SpaceExhausted || state.WritePressure != ""
		}) {
			return state.WritePressure
		}
	}
	return ""
}
