package topology

import (
	"errors"
	"fmt"
	"math"
	"math/bits"
	"net"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/kiwave/kvgate/internal/wire"
)

const (
	// ReplicationFactor is the number of voters of a fully replicated shard.
	ReplicationFactor = wire.ReplicationFactor
	// MaxShardCount keeps the cluster state below wire.MaxValueBytes, and the IDs of a new cluster's
	// shards below those that splits create.
	MaxShardCount = wire.BucketCount
	// DefaultNamespace is the namespace that a new cluster has.
	DefaultNamespace = "default"

	maxAddressBytes = 300
)

// NewClusterState returns version 1 of a cluster with shardCount data shards of equal hash range
// and the metadata shard. Replicas[0] of each shard is its preferred first leader. The result
// depends only on the arguments.
func NewClusterState(clusterID uint64, nodes []*wire.Node, shardCount int) (*wire.ClusterState, error) {
	if clusterID == 0 {
		return nil, errors.New("cluster_id=0 is reserved for nodes without a cluster")
	}
	if err := ValidateClusterSize(len(nodes), shardCount); err != nil {
		return nil, err
	}
	if err := validateInitialNodes(nodes); err != nil {
		return nil, err
	}
	state := &wire.ClusterState{
		ClusterId: clusterID,
		Version:   1,
		Config: &wire.ClusterConfig{
			Revision:        1,
			Namespaces:      []*wire.Namespace{{Name: DefaultNamespace, Id: 1}},
			NextNamespaceId: 2,
		},
	}
	for _, node := range nodes {
		state.Nodes = append(state.Nodes, node.CloneVT())
	}
	for shardID, nodeIndexes := range placeShards(nodes, shardCount+1) {
		shard := &wire.ShardDescriptor{
			ShardId:       uint64(shardID),
			HashRange:     computeHashRange(uint64(shardID), uint64(shardCount)),
			NextReplicaId: ReplicationFactor + 1,
		}
		for index, nodeIndex := range nodeIndexes {
			shard.Replicas = append(shard.Replicas, &wire.Replica{Id: uint64(index + 1), NodeId: nodes[nodeIndex].Id})
		}
		state.Shards = append(state.Shards, shard)
	}
	return state, nil
}

func computeHashRange(shardID, shardCount uint64) *wire.HashRange {
	if shardID == wire.MetadataShardID {
		return &wire.HashRange{First: wire.MetadataHash, Last: wire.MetadataHash}
	}
	computeLast := func(shardID uint64) uint64 {
		high, low := bits.Mul64(math.MaxUint64, shardID)
		quotient, _ := bits.Div64(high, low, shardCount)
		return quotient
	}
	return &wire.HashRange{First: computeLast(shardID-1) + 1, Last: computeLast(shardID)}
}

// ValidateClusterSize checks the numbers of storage nodes and data shards of a new cluster.
func ValidateClusterSize(nodeCount, shardCount int) error {
	if nodeCount < ReplicationFactor {
		return fmt.Errorf("node_count=%d, but a cluster needs at least %d storage nodes", nodeCount, ReplicationFactor)
	}
	if shardCount < 1 || shardCount > MaxShardCount {
		return fmt.Errorf("shard_count=%d must be from 1 to %d", shardCount, MaxShardCount)
	}
	return nil
}

func validateInitialNodes(nodes []*wire.Node) error {
	addressByID := make(map[uint64]string, len(nodes))
	addresses := make(map[string]bool, len(nodes))
	for _, node := range nodes {
		if err := ValidateNode(node); err != nil {
			return err
		}
		if other, found := addressByID[node.Id]; found {
			return fmt.Errorf("node_id=%016x is listed twice, with address=%q and address=%q", node.Id, other, node.Address)
		}
		if addresses[node.Address] {
			return fmt.Errorf("address=%q belongs to two nodes", node.Address)
		}
		addressByID[node.Id], addresses[node.Address] = node.Address, true
	}
	return nil
}

// ValidateNode checks the fields that a node supplies about itself. The zone may be empty.
func ValidateNode(node *wire.Node) error {
	if node.GetId() == 0 {
		return fmt.Errorf("node name=%.64q has node_id=0", node.GetName())
	}
	if node.Name == "" {
		return fmt.Errorf("node_id=%016x has an empty name", node.Id)
	}
	if err := errors.Join(
		validateText("node name", node.Name, wire.MaxNameBytes),
		validateText("zone", node.Zone, wire.MaxNameBytes),
		validateText("address", node.Address, maxAddressBytes),
	); err != nil {
		return err
	}
	if _, _, err := net.SplitHostPort(node.Address); err != nil {
		return fmt.Errorf("address=%q of node %q is not host:port", node.Address, node.Name)
	}
	return nil
}

func validateText(parameter, value string, limitBytes int) error {
	if len(value) > limitBytes {
		return fmt.Errorf("%s=%.64q is %d bytes, the limit is %d", parameter, value, len(value), limitBytes)
	}
	if !utf8.ValidString(value) || strings.ContainsFunc(value, unicode.IsControl) {
		return fmt.Errorf("%s=%q must be UTF-8 without control characters", parameter, value)
	}
	return nil
}

// ChooseShardCount returns the default number of data shards of a new cluster. Few shards make large
// Raft entries, and four leaders per node still spread over the survivors of a failure.
func ChooseShardCount(nodeCount int) int {
	return min(4*nodeCount, MaxShardCount)
}
