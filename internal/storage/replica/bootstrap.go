package replica

import (
	"github.com/kiwave/kvgate/internal/raftlog"
	"github.com/kiwave/kvgate/internal/wire"
)

// A bootstrapped log starts after this position. No log has an entry at or before it, so a
// replica that was created later always receives a snapshot first.
const (
	bootstrapIndex = 10
	bootstrapTerm  = 1
)

// Bootstrap creates the first replicas of a new cluster. They alone skip recovery, because
// they cannot have promised anything yet.
func (s *Set) Bootstrap(state *wire.ClusterState) error {
	var states []*wire.ShardState
	for _, descriptor := range state.Shards {
		if descriptor.FindReplicaOnNode(s.config.NodeID) != nil {
			states = append(states, &wire.ShardState{
				Shard: descriptor, AppliedIndex: bootstrapIndex, AppliedTerm: bootstrapTerm, EntryVersion: state.EntryVersion,
			})
		}
	}
	shards, err := s.config.Store.CreateShards(states)
	if err != nil {
		return err
	}
	created := make([]*Replica, 0, len(shards))
	for _, shard := range shards {
		descriptor := shard.State().Shard
		replicaID := descriptor.FindReplicaOnNode(s.config.NodeID).Id
		log := s.log.Create(descriptor.ShardId, replicaID)
		log.Reset(raftlog.HardState{Term: bootstrapTerm, Commit: bootstrapIndex}, bootstrapIndex, bootstrapTerm)
		member := s.newReplica(log, shard)
		member.recovery = nil
		member.updateWitness()
		member.startRaft()
		member.scheduleFirstCampaign()
		created = append(created, member)
	}
	s.update(func(table *Table) {
		for _, member := range created {
			table.ByShard[member.ShardID] = member
		}
	})
	return nil
}
