package snapshot

import (
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/kiwave/kvgate/internal/wire"
)

// A Purpose decides how much of the receiver's disk a snapshot may take.
type Purpose int

const (
	// ReplacesRows means that the node stores an outdated copy of the shard.
	ReplacesRows Purpose = iota
	// RepairsShard means that the shard lacks a voter's copy.
	RepairsShard
	// MovesReplica means that the shard has all its voters without the new replica.
	MovesReplica
)

// ErrMoveLacksSpace is the result of Host.CheckSpace for a move that would leave the node too little space to grow.
// The controller chose the target by an estimate, and only the transfer shows the shard's size.
var ErrMoveLacksSpace = errors.New("the moved replica would leave the disk too little space")

// refusalMemory is the longest time for which the controller delays the next attempt.
const refusalMemory = time.Hour

type refusedMove struct {
	replicaID uint64
	refusedAt time.Time
}

func (t *Transfers) classifyTransfer(transfer *incomingTransfer) Purpose {
	switch {
	case t.host.HasShardData(transfer.first.State.Shard.ShardId):
		return ReplacesRows
	case isMove(transfer.first):
		return MovesReplica
	}
	return RepairsShard
}

// checkSpace refuses the retries of a move that did not fit at once, because each would fill the disk as far again.
func (t *Transfers) checkSpace(first *wire.SnapshotChunk, purpose Purpose, chunkBytes int) error {
	shardID := first.State.Shard.ShardId
	if purpose == MovesReplica && t.LacksSpace(shardID, first.ToReplicaId) {
		return ErrMoveLacksSpace
	}
	err := t.host.CheckSpace(chunkBytes, purpose)
	if errors.Is(err, ErrMoveLacksSpace) {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		t.refusedMoves[shardID] = refusedMove{first.ToReplicaId, time.Now()}
	}
	return err
}

// LacksSpace reports whether a snapshot for the replica has recently ended with ErrMoveLacksSpace.
func (t *Transfers) LacksSpace(shardID, replicaID uint64) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	refused, found := t.refusedMoves[shardID]
	return found && refused.replicaID == replicaID && time.Since(refused.refusedAt) < storeErrorDuration
}

// ListRefusedShardIDs returns the shards with ErrMoveLacksSpace in the last refusalMemory, in ascending order.
func (t *Transfers) ListRefusedShardIDs() []uint64 {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	maps.DeleteFunc(t.refusedMoves, func(_ uint64, refused refusedMove) bool { return time.Since(refused.refusedAt) >= refusalMemory })
	return slices.Sorted(maps.Keys(t.refusedMoves))
}
