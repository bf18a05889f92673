package storage

import (
	"cmp"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/kiwave/kvgate/internal/kv"
	"github.com/kiwave/kvgate/internal/raftlog"
	"github.com/kiwave/kvgate/internal/wire"
)

// replicaKey identifies a replica across the cluster.
type replicaKey struct {
	shardID, replicaID uint64
}

// replicaTable is an immutable view of a node's replicas. A node has at most one per shard.
type replicaTable struct {
	byShard    map[uint64]*replica
	tombstones map[replicaKey]*wire.Tombstone
	// byHash has the replicas with data, in hash order. firstHashes and lastHashes are parallel.
	byHash      []*replica
	firstHashes []uint64
	lastHashes  []uint64
}

// findByHash returns the index in byHash of the replica that owns hash, or -1.
func (t *replicaTable) findByHash(hash uint64) int {
	index, _ := slices.BinarySearch(t.lastHashes, hash)
	if index == len(t.byHash) || t.firstHashes[index] > hash {
		return -1
	}
	return index
}

// replicaSet publishes a replicaTable by copy on write.
type replicaSet struct {
	mutex sync.Mutex
	table atomic.Pointer[replicaTable]
}

func (s *replicaSet) load() *replicaTable {
	if table := s.table.Load(); table != nil {
		return table
	}
	return &replicaTable{}
}

// update lets change edit the maps of a copy, and rebuilds the hash order.
func (s *replicaSet) update(change func(*replicaTable)) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	table := &replicaTable{byShard: map[uint64]*replica{}, tombstones: map[replicaKey]*wire.Tombstone{}}
	maps.Copy(table.byShard, s.load().byShard)
	maps.Copy(table.tombstones, s.load().tombstones)
	change(table)
	for _, member := range table.byShard {
		if member.getDescriptor() != nil {
			table.byHash = append(table.byHash, member)
		}
	}
	slices.SortFunc(table.byHash, func(left, right *replica) int {
		return cmp.Compare(left.getDescriptor().HashRange.First, right.getDescriptor().HashRange.First)
	})
	for _, member := range table.byHash {
		hashRange := member.getDescriptor().HashRange
		table.firstHashes = append(table.firstHashes, hashRange.First)
		table.lastHashes = append(table.lastHashes, hashRange.Last)
	}
	s.table.Store(table)
}

// loadReplicas pairs the stored shards with their logs. Either side may be missing or older than
// the other, which is the same as an older copy of the disk.
func (n *Node) loadReplicas() error {
	n.unpairedLogs = make(map[uint64]*raftlog.Log)
	defer func() { n.unpairedLogs = nil }()
	for _, log := range n.log.Logs() {
		n.unpairedLogs[log.ShardID()] = log
	}
	n.replicas.update(func(table *replicaTable) {
		for _, tombstone := range n.store.Tombstones() {
			table.tombstones[replicaKey{tombstone.ShardId, tombstone.ReplicaId}] = tombstone
		}
		for _, shard := range n.store.Shards() {
			n.addStoredReplica(table, shard)
		}
	})
	if err := n.replayUnflushedSplits(); err != nil {
		return err
	}
	n.replicas.update(func(table *replicaTable) {
		for shardID, log := range n.unpairedLogs {
			if table.tombstones[replicaKey{shardID, log.ReplicaID()}] != nil {
				log.Destroy()
			} else {
				table.byShard[shardID] = newReplica(n, log, nil)
			}
		}
	})
	n.witness.ReleaseUnclaimedSlots()
	return nil
}

// addStoredReplica pairs shard with its log in unpairedLogs, or with a new one.
func (n *Node) addStoredReplica(table *replicaTable, shard *kv.Shard) {
	descriptor := shard.State().Shard
	// A stored descriptor always contains this node: a replica is destroyed instead of applying its
	// own removal.
	replicaID := descriptor.FindReplicaOnNode(n.id).Id
	log := n.unpairedLogs[descriptor.ShardId]
	if log == nil || log.ReplicaID() != replicaID {
		log = n.log.Create(descriptor.ShardId, replicaID)
	}
	delete(n.unpairedLogs, descriptor.ShardId)
	table.byShard[descriptor.ShardId] = newReplica(n, log, shard)
}

// resolveReplica returns the node's replica of key.shardID, which may have another replica ID, or
// else the tombstone of key. If there is neither, it creates a replica without data, or returns two
// nils for a shard that may not exist.
func (n *Node) resolveReplica(key replicaKey) (*replica, *wire.Tombstone) {
	table := n.replicas.load()
	member := table.byShard[key.shardID]
	if (member == nil || member.shard.Load() == nil) && table.mayBeDiscardedChild(key.shardID) {
		return nil, nil
	}
	if member != nil && member.id == key.replicaID {
		return member, nil
	}
	if table.tombstones[key] == nil && member == nil {
		n.replicas.update(func(updated *replicaTable) {
			if updated.tombstones[key] == nil && updated.byShard[key.shardID] == nil {
				updated.byShard[key.shardID] = newReplica(n, n.log.Create(key.shardID, key.replicaID), nil)
			}
			table = updated
		})
	}
	if tombstone := table.tombstones[key]; tombstone != nil {
		return nil, tombstone
	}
	return table.byShard[key.shardID], nil
}
