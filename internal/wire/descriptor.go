package wire

// ReplicationFactor is the number of voters of a healthy shard.
const ReplicationFactor = 3

// FindReplica returns the replica with replicaID, or nil.
func (x *ShardDescriptor) FindReplica(replicaID uint64) *Replica {
	for _, replica := range x.GetReplicas() {
		if replica.Id == replicaID {
			return replica
		}
	}
	return nil
}

// FindReplicaOnNode returns the replica on nodeID, or nil.
func (x *ShardDescriptor) FindReplicaOnNode(nodeID uint64) *Replica {
	for _, replica := range x.GetReplicas() {
		if replica.NodeId == nodeID {
			return replica
		}
	}
	return nil
}

// ProvesRemoval reports whether replicaID was once a member of the shard and no longer is.
func (x *ShardDescriptor) ProvesRemoval(replicaID uint64) bool {
	return replicaID < x.GetNextReplicaId() && x.FindReplica(replicaID) == nil
}

// IsMoveTarget reports whether the shard has all its voters without replicaID. Otherwise a copy to that replica is a repair.
func (x *ShardDescriptor) IsMoveTarget(replicaID uint64) bool {
	otherVoterCount := 0
	for _, replica := range x.GetReplicas() {
		if replica.IsVoter() && replica.Id != replicaID {
			otherVoterCount++
		}
	}
	return otherVoterCount >= ReplicationFactor
}

// IsJoint reports whether the descriptor is a joint configuration.
func (x *ShardDescriptor) IsJoint() bool {
	for _, replica := range x.GetReplicas() {
		if replica.Role == RoleVoterIncoming || replica.Role == RoleVoterOutgoing {
			return true
		}
	}
	return false
}

// HasQuorum reports whether the replicas selected by include are a majority of the voters; in a
// joint configuration, of both halves.
func (x *ShardDescriptor) HasQuorum(include func(*Replica) bool) bool {
	return x.hasMajority(RoleVoterIncoming, include) && x.hasMajority(RoleVoterOutgoing, include)
}

func (x *ShardDescriptor) hasMajority(jointRole ReplicaRole, include func(*Replica) bool) bool {
	voterCount, includedCount := 0, 0
	for _, replica := range x.GetReplicas() {
		if replica.Role == RoleVoter || replica.Role == jointRole {
			voterCount++
			if include(replica) {
				includedCount++
			}
		}
	}
	return 2*includedCount > voterCount
}

// Short names of the replica roles.
const (
	RoleVoter         = ReplicaRole_REPLICA_ROLE_VOTER
	RoleLearner       = ReplicaRole_REPLICA_ROLE_LEARNER
	RoleVoterIncoming = ReplicaRole_REPLICA_ROLE_VOTER_INCOMING
	RoleVoterOutgoing = ReplicaRole_REPLICA_ROLE_VOTER_OUTGOING
)

// IsVoter reports whether the replica votes in either half of the configuration.
func (x *Replica) IsVoter() bool {
	return x != nil && x.Role != RoleLearner
}

// FindNode returns the node with nodeID, or nil.
func (x *ClusterState) FindNode(nodeID uint64) *Node {
	for _, node := range x.GetNodes() {
		if node.Id == nodeID {
			return node
		}
	}
	return nil
}

// IsRemoving reports whether an operator has removed the node, which is not retired yet.
func (x *Node) IsRemoving() bool {
	return x.GetState() == NodeState_NODE_STATE_DRAINING && x.RemovalRequested
}

// MarkRemoving makes IsRemoving true.
func (x *Node) MarkRemoving() {
	x.State, x.RemovalRequested = NodeState_NODE_STATE_DRAINING, true
}

// IsRetired reports whether the node's identity is out of use for good.
func (x *Node) IsRetired() bool {
	return x.GetState() == NodeState_NODE_STATE_RETIRED
}
