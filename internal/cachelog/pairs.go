package cachelog

import (
	"maps"
	"slices"

	"github.com/kiwave/kvgate/internal/wire"
)

// Pair is two node IDs in ascending order.
type Pair [2]uint64

// NewPair takes the IDs in any order.
func NewPair(firstID, secondID uint64) Pair {
	return Pair{min(firstID, secondID), max(firstID, secondID)}
}

// PairSet is the decoded form of wire.NodePairs. Every value is true.
type PairSet map[Pair]bool

func countBitmapBytes(nodeCount int) int {
	return (nodeCount*(nodeCount-1)/2 + 7) / 8
}

// isValidEncoding accepts nil.
func isValidEncoding(encoded *wire.NodePairs) bool {
	return len(encoded.GetBitmap()) == countBitmapBytes(len(encoded.GetNodeIds()))
}

// DecodePairs takes nil, or pairs that have been committed or have passed ListNewBatches.
func DecodePairs(encoded *wire.NodePairs) PairSet {
	pairs, bit := PairSet{}, 0
	for upperIndex, upperID := range encoded.GetNodeIds() {
		for _, lowerID := range encoded.NodeIds[:upperIndex] {
			if encoded.Bitmap[bit/8]&(1<<(bit%8)) != 0 {
				pairs[NewPair(lowerID, upperID)] = true
			}
			bit++
		}
	}
	return pairs
}

// Encode returns the set as changed at position.
func (s PairSet) Encode(position uint64) *wire.NodePairs {
	nodeIDs := s.ListNodes()
	encoded := &wire.NodePairs{Position: position, NodeIds: nodeIDs, Bitmap: make([]byte, countBitmapBytes(len(nodeIDs)))}
	for pair := range s {
		lowerIndex, _ := slices.BinarySearch(nodeIDs, pair[0])
		upperIndex, _ := slices.BinarySearch(nodeIDs, pair[1])
		bit := upperIndex*(upperIndex-1)/2 + lowerIndex
		encoded.Bitmap[bit/8] |= 1 << (bit % 8)
	}
	return encoded
}

// ListNodes returns the IDs of the set's nodes in ascending order.
func (s PairSet) ListNodes() []uint64 {
	nodeIDs := map[uint64]bool{}
	for pair := range s {
		nodeIDs[pair[0]] = true
		nodeIDs[pair[1]] = true
	}
	return slices.Sorted(maps.Keys(nodeIDs))
}

// findSharingPairs returns the pairs of nodes that are voters of one data shard, or none unless the configuration caches something.
func findSharingPairs(state *wire.ClusterState) PairSet {
	pairs := PairSet{}
	if !state.GetConfig().HasCachedPrefixes() {
		return pairs
	}
	for _, shard := range state.Shards {
		for index, first := range shard.Replicas {
			for _, second := range shard.Replicas[:index] {
				if shard.ShardId != wire.MetadataShardID && first.IsVoter() && second.IsVoter() && first.NodeId != second.NodeId {
					pairs[NewPair(first.NodeId, second.NodeId)] = true
				}
			}
		}
	}
	return pairs
}
