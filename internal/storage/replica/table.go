package replica

import (
	"cmp"
	"maps"
	"slices"

	"github.com/kiwave/kvgate/internal/wire"
)

// replicaKey identifies a replica across the cluster.
type replicaKey struct {
	shardID, replicaID uint64
}

// Table is an immutable view of a node's replicas. A node has at most one per shard.
type Table struct {
	ByShard    map[uint64]*Replica
	tombstones map[replicaKey]*wire.Tombstone
	// ByHash has the replicas with data, in hash order. firstHashes and lastHashes are parallel.
	ByHash      []*Replica
	firstHashes []uint64
	lastHashes  []uint64
}

// FindByHash returns the index in ByHash of the replica that owns hash, or -1.
func (t *Table) FindByHash(hash uint64) int {
	index, _ := slices.BinarySearch(t.lastHashes, hash)
	if index == len(t.ByHash) || t.firstHashes[index] > hash {
		return -1
	}
	return index
}

// update lets change edit the maps of a copy, and rebuilds the hash order.
func (s *Set) update(change func(*Table)) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	table := &Table{ByShard: map[uint64]*Replica{}, tombstones: map[replicaKey]*wire.Tombstone{}}
	maps.Copy(table.ByShard, s.GetTable().ByShard)
	maps.Copy(table.tombstones, s.GetTable().tombstones)
	change(table)
	for _, member := range table.ByShard {
		if member.GetDescriptor() != nil {
			table.ByHash = append(table.ByHash, member)
		}
	}
	slices.SortFunc(table.ByHash, func(left, right *Replica) int {
		return cmp.Compare(left.GetDescriptor().HashRange.First, right.GetDescriptor().HashRange.First)
	})
	for _, member := range table.ByHash {
		hashRange := member.GetDescriptor().HashRange
		table.firstHashes = append(table.firstHashes, hashRange.First)
		table.lastHashes = append(table.lastHashes, hashRange.Last)
	}
	s.table.Store(table)
}

// resolveReplica returns the node's replica of key.shardID, which may have another replica ID, or
// else the tombstone of key. If there is neither, it creates a replica without data, or returns two
// nils for a shard that may not exist.
func (s *Set) resolveReplica(key replicaKey) (*Replica, *wire.Tombstone) {
	table := s.GetTable()
	member := table.ByShard[key.shardID]
	if (member == nil || member.shard.Load() == nil) && table.mayBeDiscardedChild(key.shardID) {
		return nil, nil
	}
	if member != nil && member.ID == key.replicaID {
		return member, nil
	}
	if table.tombstones[key] == nil && member == nil {
		s.update(func(updated *Table) {
			if updated.tombstones[key] == nil && updated.ByShard[key.shardID] == nil {
				updated.ByShard[key.shardID] = s.newReplica(s.log.Create(key.shardID, key.replicaID), nil)
			}
			table = updated
		})
	}
	if tombstone := table.tombstones[key]; tombstone != nil {
		return nil, tombstone
	}
	return table.ByShard[key.shardID], nil
}
