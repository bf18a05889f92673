package replica

import (
	"github.com/kiwave/kvgate/internal/storage/peer"
	"github.com/kiwave/kvgate/internal/wire"
)

// memberView locates the other members of a replica's group, and judges their liveness and health. It has no Raft state.
type memberView struct {
	own    *publishedState
	config *Config
	host   Host
	// nodeIDs maps replica IDs to nodes, from descriptors and from received messages. Only the pass uses it.
	nodeIDs map[uint64]uint64
}

func (m *memberView) learnReplicas(descriptor *wire.ShardDescriptor) {
	for _, member := range descriptor.GetReplicas() {
		m.nodeIDs[member.Id] = member.NodeId
	}
}

// getPeer returns the node of another replica, or nil if that is unknown.
func (m *memberView) getPeer(replicaID uint64) *peer.Peer {
	if nodeID := m.nodeIDs[replicaID]; nodeID != 0 && nodeID != m.config.NodeID {
		return m.config.Peers.Get(nodeID)
	}
	return nil
}

func (m *memberView) isReplicaLive(member *wire.Replica) bool {
	return member.NodeId == m.config.NodeID || m.config.Peers.Get(member.NodeId).IsLive()
}

// sumVoterEpochs increases whenever another voter's node restarts or becomes live.
func (m *memberView) sumVoterEpochs() (sum uint64) {
	for _, member := range m.own.GetDescriptor().GetReplicas() {
		if member.IsVoter() && member.NodeId != m.config.NodeID && m.isReplicaLive(member) {
			sum += m.config.Peers.Get(member.NodeId).GetState().Epoch
		}
	}
	return sum
}

// keepHeartbeatsRunning marks every member's node as in use, also those of learners, which no quorum
// check visits.
func (m *memberView) keepHeartbeatsRunning() {
	for _, member := range m.own.GetDescriptor().GetReplicas() {
		if member.NodeId != m.config.NodeID {
			m.config.Peers.Get(member.NodeId)
		}
	}
}

func (m *memberView) hasLiveQuorumWithout(excludedID uint64) bool {
	return m.own.GetDescriptor().HasQuorum(func(member *wire.Replica) bool { return member.Id != excludedID && m.isReplicaLive(member) })
}
