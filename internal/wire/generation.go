package wire

// A generation is a history of the cluster. Each run of trust-survivors that changes anything starts the next
// one, and the lost nodes may have advanced any counter of the previous one. Every such counter therefore has
// its generation in its high bits: it is the generation times the counter's margin, plus the number of increments.
// See journal/bug-reused-history.md.
const (
	// ForcedTermMargin applies to the shards that have stopped waiting for a node, and to their children.
	ForcedTermMargin = 1 << 24
	// ReplicaIDMargin applies to the same shards.
	ReplicaIDMargin = 1 << 20
	// ForcedIndexMargin applies to the log of a shard that was reconfigured by force, and of its children.
	ForcedIndexMargin = 1 << 40

	StateVersionMargin = 1 << 40
	RevisionMargin     = 1 << 32
	// NamespaceIDMargin exceeds the number of namespaces that a cluster can have.
	NamespaceIDMargin = 1 << 13
)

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
