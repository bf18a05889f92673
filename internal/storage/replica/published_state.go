package replica

import (
	"sync/atomic"

	"github.com/kiwave/kvgate/internal/kv"
	"github.com/kiwave/kvgate/internal/wire"
)

// publishedState is what a replica shows to other goroutines. It has no Raft state, so its methods are safe outside the pass.
type publishedState struct {
	ShardID uint64
	ID      uint64

	// shard is nil until the replica has received its first snapshot.
	shard atomic.Pointer[kv.Shard]
	// term is the highest term seen, or 0 until the replica knows its floor.
	term atomic.Uint64
	// leadership is nil unless the replica serves requests.
	leadership atomic.Pointer[Leadership]
	// leaderHint is nil unless the replica follows another node.
	leaderHint atomic.Pointer[wire.ShardLeader]
	report     atomic.Pointer[wire.ReplicaReport]
	checksum   atomic.Pointer[computedChecksum]
	// proposedSplitHash is the split point of the split that this leader has in flight, or 0.
	proposedSplitHash atomic.Uint64
	usage             usageTracker
	quorumReads       quorumReadState
	snapshotProgress  snapshotProgressTable
}

// GetShard returns nil for a replica without data.
func (p *publishedState) GetShard() *kv.Shard { return p.shard.Load() }

// GetLeadership returns nil unless the replica serves requests.
func (p *publishedState) GetLeadership() *Leadership { return p.leadership.Load() }

// KnowsFloor reports whether the replica takes part in Raft.
func (p *publishedState) KnowsFloor() bool { return p.term.Load() != 0 }

// GetState returns the applied state, or nil for a replica without data.
func (p *publishedState) GetState() *wire.ShardState {
	if shard := p.shard.Load(); shard != nil {
		return shard.State()
	}
	return nil
}

// GetDescriptor returns the applied configuration, or nil for a replica without data.
func (p *publishedState) GetDescriptor() *wire.ShardDescriptor {
	return p.GetState().GetShard()
}
