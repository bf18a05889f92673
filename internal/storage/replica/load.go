package replica

import (
	"math"

	"github.com/kiwave/kvgate/internal/kv"
	"github.com/kiwave/kvgate/internal/raftlog"
)

// Load pairs the stored shards with their logs. Either side may be missing or older than
// the other, which is the same as an older copy of the disk.
func (s *Set) Load(logs *raftlog.Store) error {
	s.log = logs
	s.unpairedLogs = make(map[uint64]*raftlog.Log)
	defer func() { s.unpairedLogs = nil }()
	for _, log := range s.log.Logs() {
		s.unpairedLogs[log.ShardID()] = log
	}
	s.update(func(table *Table) {
		for _, tombstone := range s.config.Store.Tombstones() {
			table.tombstones[replicaKey{tombstone.ShardId, tombstone.ReplicaId}] = tombstone
		}
		for _, shard := range s.config.Store.Shards() {
			s.addStoredReplica(table, shard)
		}
	})
	if err := s.finishForcedReconfigurations(); err != nil {
		return err
	}
	if err := s.replayUnflushedSplits(); err != nil {
		return err
	}
	s.update(func(table *Table) {
		for shardID, log := range s.unpairedLogs {
			if table.tombstones[replicaKey{shardID, log.ReplicaID()}] != nil {
				log.Destroy()
			} else {
				table.ByShard[shardID] = s.newReplica(log, nil)
			}
		}
	})
	s.config.Witness.ReleaseUnclaimedSlots()
	return nil
}

// addStoredReplica pairs shard with its log in unpairedLogs, or with a new one.
func (s *Set) addStoredReplica(table *Table, shard *kv.Shard) {
	descriptor := shard.State().Shard
	// A stored descriptor always contains this node: a replica is destroyed instead of applying its
	// own removal.
	replicaID := descriptor.FindReplicaOnNode(s.config.NodeID).Id
	log := s.unpairedLogs[descriptor.ShardId]
	if log == nil || log.ReplicaID() != replicaID {
		log = s.log.Create(descriptor.ShardId, replicaID)
	}
	delete(s.unpairedLogs, descriptor.ShardId)
	table.ByShard[descriptor.ShardId] = s.newReplica(log, shard)
}

// ReadFlushedIndex implements raftlog.Options.GetFlushedIndex.
func (s *Set) ReadFlushedIndex(shardID, replicaID uint64) uint64 {
	for _, tombstone := range s.config.Store.Tombstones() {
		if tombstone.ShardId == shardID && tombstone.ReplicaId == replicaID {
			return math.MaxUint64
		}
	}
	state, err := s.config.Store.ReadFlushedState(shardID)
	// With 0 the log keeps its entries, and a failed store stops the node by itself.
	if err != nil || state == nil || state.Shard.FindReplicaOnNode(s.config.NodeID).GetId() != replicaID {
		return 0
	}
	return state.AppliedIndex
}
