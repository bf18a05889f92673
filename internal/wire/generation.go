package wire

import (
	"math"
	"slices"
	"time"
)

// A generation is a history of the cluster. Each run of trust-survivors that changes anything starts a later one, and the
// lost nodes may have advanced any counter of the earlier ones. Such a counter therefore has its generation in its high
// bits: it is the generation times the counter's margin, plus the number of increments. See journal/bugs/reused-history.md.
const (
	// ForcedTermMargin applies to the shards that have stopped waiting for a node, and to their children.
	ForcedTermMargin = 1 << 24
	// ReplicaIDMargin applies to the same shards.
	ReplicaIDMargin    = 1 << 20
	StateVersionMargin = 1 << 31
	// RevisionMargin keeps a revision exact as a JSON number.
	RevisionMargin = 1 << 20
)

// ForcedIndexMargin is what a forced reconfiguration adds to a shard's log index, which its children inherit.
const ForcedIndexMargin = 1 << 40

// ChooseGeneration returns a generation after known. It is the time in Unix seconds, unless the clock is wrong,
// because the survivors' disks may be older than the last generation.
func ChooseGeneration(known uint64, now time.Time) uint64 {
	if seconds := now.Unix(); seconds > 0 && seconds <= math.MaxUint32 {
		return max(known+1, uint64(seconds))
	}
	return known + 1
}

// AdvanceToGeneration returns counter in generation, or unchanged if it has reached that generation.
func AdvanceToGeneration(counter, margin, generation uint64) uint64 {
	return max(counter, generation*margin+counter%margin)
}

// GetGeneration returns 0 for a nil state.
func (x *ClusterState) GetGeneration() uint64 {
	return x.GetVersion() / StateVersionMargin
}

// GetGeneration returns the last generation that the shard has entered.
func (x *ShardDescriptor) GetGeneration() uint64 {
	return x.GetNextReplicaId() / ReplicaIDMargin
}

// IsNewerThan orders the committed descriptors of a shard and its ancestors. A discarded history can have higher indexes.
func (x *ShardDescriptor) IsNewerThan(other *ShardDescriptor) bool {
	if x.GetGeneration() != other.GetGeneration() {
		return x.GetGeneration() > other.GetGeneration()
	}
	return x.GetConfigIndex() > other.GetConfigIndex()
}

// IsDiscardedNode reports whether the node joined only in a history that x has discarded, and so is as good as
// retired. knownVersion is that of the node's own state, or 0 if it has none.
func (x *ClusterState) IsDiscardedNode(nodeID, knownVersion uint64) bool {
	return knownVersion != 0 && knownVersion/StateVersionMargin < x.GetGeneration() && x.FindNode(nodeID) == nil &&
		!slices.ContainsFunc(x.Shards, func(shard *ShardDescriptor) bool { return shard.FindReplicaOnNode(nodeID) != nil })
}
