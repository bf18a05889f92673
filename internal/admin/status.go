package admin

import (
	"fmt"
	"strings"
	"time"

	"github.com/kiwave/kvgate/internal/wire"
)

// Status is the JSON form of the cluster status. Zero counts and empty lists are always present.
type Status struct {
	ClusterID                 wire.ClusterID `json:"cluster_id,omitempty"`
	ShardCount                uint32         `json:"shard_count"`
	UnavailableShardCount     uint32         `json:"unavailable_shard_count"`
	UnderReplicatedShardCount uint32         `json:"under_replicated_shard_count"`
	// SharedZoneShardCount is the length of SharedZoneShards.
	SharedZoneShardCount int               `json:"shared_zone_shard_count"`
	ConfigRevision       uint64            `json:"config_revision"`
	Nodes                []NodeStatus      `json:"nodes"`
	Problems             []ShardProblem    `json:"problems"`
	SharedZoneShards     []SharedZoneShard `json:"shared_zone_shards"`
	Gateways             []string          `json:"gateways"`
	LostGateways         []LostGateway     `json:"lost_gateways"`
	Refusals             []Refusal         `json:"refusals"`
	// ClockConflicts describes the voters that would refuse writes with a TTL after the stop of another node.
	ClockConflicts     []string            `json:"clock_conflicts,omitempty"`
	OversizedShardKeys []OversizedShardKey `json:"oversized_shard_keys,omitempty"`
	// Repair is nil unless an under-replicated shard is being copied.
	Repair *RepairProgress `json:"repair,omitempty"`
	// Reporter is the storage node that collected the status. An earlier release leaves it empty.
	Reporter string `json:"reporter,omitempty"`
	// MayBeOutdated means that Reporter could not confirm that its cluster state is the current one.
	MayBeOutdated bool `json:"may_be_outdated,omitempty"`
	// EntryVersion is the cluster's, or 0 if it is unknown. NewStatus leaves it 0.
	EntryVersion uint32 `json:"entry_version,omitempty"`
}

// LostGateway is a gateway that left without draining, and has neither returned nor been dismissed.
type LostGateway struct {
	Address string    `json:"address"`
	LostAt  time.Time `json:"lost_at"`
}

// Refusal is a reason, other than overload, for which users' calls are being refused.
type Refusal struct {
	Reason      string   `json:"reason"`
	Description string   `json:"description"`
	Advice      string   `json:"advice"`
	ShardIDs    []uint64 `json:"shard_ids"`
	Nodes       []string `json:"nodes"`
}

// NodeStatus describes one storage node.
type NodeStatus struct {
	ID            string `json:"id"`
	Name          string `json:"name"`
	Zone          string `json:"zone"`
	Address       string `json:"address"`
	State         string `json:"state"`
	Live          bool   `json:"live"`
	ReplicaCount  uint32 `json:"replica_count"`
	LeaderCount   uint32 `json:"leader_count"`
	DiskFreeBytes uint64 `json:"disk_free_bytes"`
	// Condition is "healthy", or says why the node gives up its leaderships.
	Condition string `json:"condition"`
	// ExclusionCause is the fault for which a live node gets no replica, or one only as a repair's last resort.
	ExclusionCause string `json:"exclusion_cause,omitempty"`
	// MaxEntryVersion is the highest one of the node's release, or 0 if it is unknown. NewStatus leaves it 0.
	MaxEntryVersion uint32 `json:"max_entry_version,omitempty"`
}

// ShardProblem says why a shard is unavailable or under-replicated.
type ShardProblem struct {
	ShardID     uint64 `json:"shard_id"`
	Unavailable bool   `json:"unavailable"`
	Cause       string `json:"cause"`
}

// SharedZoneShard is a shard with two voters in one zone. It would not survive the failure of that zone.
type SharedZoneShard struct {
	ShardID uint64 `json:"shard_id"`
	Zone    string `json:"zone"`
}

// FormatNodeID returns the NodeStatus.ID of nodeID.
func FormatNodeID(nodeID uint64) string { return fmt.Sprintf("%016x", nodeID) }

// NewStatus converts status to its JSON form.
func NewStatus(status *wire.ClusterStatus) Status {
	converted := Status{
		ClusterID:                 wire.ClusterID(status.ClusterId),
		ShardCount:                status.ShardCount,
		UnavailableShardCount:     status.UnavailableShardCount,
		UnderReplicatedShardCount: status.UnderReplicatedShardCount,
		ConfigRevision:            status.ConfigRevision,
		Nodes:                     []NodeStatus{},
		Problems:                  []ShardProblem{},
		SharedZoneShards:          []SharedZoneShard{},
		Refusals:                  []Refusal{},
		LostGateways:              []LostGateway{},
		Gateways:                  append([]string{}, status.GatewayAddresses...),
		ClockConflicts:            status.ClockConflicts,
		OversizedShardKeys:        convertOversizedShardKeys(status.OversizedShardKeys),
		Repair:                    convertRepairProgress(status.Repair),
		Reporter:                  status.ReporterName,
		MayBeOutdated:             status.MayBeOutdated,
	}
	for _, entry := range status.Nodes {
		condition := entry.Condition.Name()
		if entry.DiskExhausted {
			condition = "disk_exhausted"
		}
		converted.Nodes = append(converted.Nodes, NodeStatus{
			ID:             FormatNodeID(entry.Node.GetId()),
			Name:           entry.Node.GetName(),
			Zone:           entry.Node.GetZone(),
			Address:        entry.Node.GetAddress(),
			State:          strings.ToLower(strings.TrimPrefix(entry.Node.GetState().String(), "NODE_STATE_")),
			Live:           entry.Live,
			ReplicaCount:   entry.ReplicaCount,
			LeaderCount:    entry.LeaderCount,
			DiskFreeBytes:  entry.DiskFreeBytes,
			Condition:      condition,
			ExclusionCause: entry.ExclusionCause,
		})
	}
	for _, gateway := range status.LostGateways {
		converted.LostGateways = append(converted.LostGateways, LostGateway{gateway.Address, time.UnixMilli(gateway.LostUnixMs).UTC().Truncate(time.Second)})
	}
	for _, problem := range status.Problems {
		converted.Problems = append(converted.Problems, ShardProblem{ShardID: problem.ShardId, Unavailable: problem.Unavailable, Cause: problem.Cause})
	}
	for _, refusal := range status.Refusals {
		converted.Refusals = append(converted.Refusals, Refusal{
			Reason:      strings.ToLower(strings.TrimPrefix(refusal.Reason.String(), "REFUSAL_REASON_")),
			Description: refusal.Description,
			Advice:      refusal.Advice,
			ShardIDs:    append([]uint64{}, refusal.ShardIds...),
			Nodes:       append([]string{}, refusal.NodeNames...),
		})
	}
	for _, shard := range status.Shards {
		if shard.SharedZone != "" {
			converted.SharedZoneShards = append(converted.SharedZoneShards, SharedZoneShard{ShardID: shard.ShardId, Zone: shard.SharedZone})
		}
	}
	converted.SharedZoneShardCount = len(converted.SharedZoneShards)
	return converted
}
