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
	return s.createFirstReplicas(state, state.EntryVersion, true)
}

// RecoverFirstReplicas creates the first replicas that the node has missed, since a shard may have no other replica to send a
// snapshot. They equal a copy of the disk from just after Bootstrap, and so ask the other voters for their floors.
// The node must never have had a replica of state's cluster, as far as its disk shows.
func (s *Set) RecoverFirstReplicas(state *wire.ClusterState) error {
	if table := s.GetTable(); state.InitialEntryVersion == nil || len(table.ByShard)+len(table.tombstones) > 0 {
		return nil
	}
	return s.createFirstReplicas(state, state.GetInitialEntryVersion(), false)
}

func (s *Set) createFirstReplicas(state *wire.ClusterState, entryVersion uint32, skipsRecovery bool) error {
	var states []*wire.ShardState
	for _, descriptor := range state.Shards {
		if descriptor.ConfigIndex == 0 && descriptor.FindReplicaOnNode(s.config.NodeID) != nil {
			states = append(states, &wire.ShardState{
				Shard: descriptor, AppliedIndex: bootstrapIndex, AppliedTerm: bootstrapTerm, EntryVersion: entryVersion,
			})
		}
	}
	if len(states) == 0 {
		return nil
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
		if skipsRecovery {
			member.recovery = nil
			member.updateWitness()
			member.startRaft()
			member.scheduleFirstCampaign()
		}
		created = append(created, member)
	}
	s.update(func(table *Table) {
		for _, member := range created {
			table.ByShard[member.ShardID] = member
		}
	})
	return nil
}
