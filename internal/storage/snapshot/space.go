package snapshot

import (
	"errors"
	"maps"
	"slices"
	"time"
)

// refusalMemory is the longest time for which the controller delays the next attempt of a move.
const refusalMemory = time.Hour

var errMoveLacksSpace = errors.New("the moved replica would leave the disk too little space")

// A refusedMove did not fit. It counts until the node has minRoomBytes, since the disk may have been full for another reason.
type refusedMove struct {
	replicaID    uint64
	minRoomBytes int64
	refusedAt    time.Time
}

// checkSpace returns nil if transfer may write chunkBytes more. A move must leave the node room to grow: the controller chose it
// by an estimate, and only the transfer shows the shard's size. Its retries fail at once, because each would fill the disk as far again.
func (t *Transfers) checkSpace(transfer *incomingTransfer, chunkBytes int) error {
	if first := transfer.first; transfer.isNewReplica && isMove(first) {
		shardID := first.State.Shard.ShardId
		roomBytes, marginBytes := t.host.MeasureRoom()
		if t.LacksSpace(shardID, first.ToReplicaId, roomBytes+transfer.writtenBytes) {
			return errMoveLacksSpace
		}
		if roomBytes < 0 {
			t.mutex.Lock()
			defer t.mutex.Unlock()
			t.refusedMoves[shardID] = refusedMove{first.ToReplicaId, transfer.writtenBytes + marginBytes, time.Now()}
			return errMoveLacksSpace
		}
	}
	return t.host.CheckSpace(chunkBytes, transfer.isNewReplica)
}

// LacksSpace reports whether a move to the replica has been refused, and roomBytes, as of Host.MeasureRoom, is still too little.
func (t *Transfers) LacksSpace(shardID, replicaID uint64, roomBytes int64) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	refused, found := t.refusedMoves[shardID]
	return found && refused.replicaID == replicaID && roomBytes < refused.minRoomBytes
}

// ListRefusedShardIDs returns, in ascending order, the shards for which LacksSpace holds with any replica ID.
func (t *Transfers) ListRefusedShardIDs(roomBytes int64) []uint64 {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	maps.DeleteFunc(t.refusedMoves, func(_ uint64, refused refusedMove) bool { return time.Since(refused.refusedAt) >= refusalMemory })
	return slices.DeleteFunc(slices.Sorted(maps.Keys(t.refusedMoves)), func(shardID uint64) bool {
		return roomBytes >= t.refusedMoves[shardID].minRoomBytes
	})
}
