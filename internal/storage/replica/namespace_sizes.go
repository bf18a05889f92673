package replica

import (
	"time"

	"github.com/kiwave/kvgate/internal/kv"
	"github.com/kiwave/kvgate/internal/wire"
)

// One voter of each shard measures the stored bytes of the namespaces, by reading all its rows. See journal/tenant-usage.md.
const (
	// A step is followed by a pause this many times as long. So the first measurements take 5% of one CPU, and later ones 0.5%.
	firstSizePauseRatio = 20
	sizePauseRatio      = 200
	minSizePause        = time.Millisecond
	maxSizePause        = 5 * time.Second
	// A shard is measured again after minNamespaceSizeAge if it has applied entries since, and otherwise after maxNamespaceSizeAge.
	minNamespaceSizeAge = time.Minute
	maxNamespaceSizeAge = 24 * time.Hour
	// followerApplyDelay is about the longest time from a write's acknowledgement until a healthy follower applies it.
	followerApplyDelay = 300 * time.Millisecond
)

// namespaceSizes is one measurement of a shard. It is immutable once its pass is finished.
type namespaceSizes struct {
	*kv.SizePass
	member    *Replica
	shard     *kv.Shard
	startedAt time.Duration
}

// isCurrent is false once a split or a snapshot has changed what the pass reads.
func (n *namespaceSizes) isCurrent() bool {
	return n.member.shard.Load() == n.shard && n.member.GetDescriptor().GetHashRange().EqualVT(n.State.Shard.HashRange)
}

// isSizeOwner reports whether this node measures the shard. The choice does not change with the leader, and seldom with a move.
func (r *Replica) isSizeOwner() bool {
	var ownerID, highestRank uint64
	for _, member := range r.GetDescriptor().GetReplicas() {
		rank := wire.MixFingerprint(wire.MixFingerprint(0, r.ShardID), member.NodeId)
		if member.Role != wire.ReplicaRole_REPLICA_ROLE_LEARNER && rank >= highestRank {
			ownerID, highestRank = member.NodeId, rank
		}
	}
	return ownerID == r.config.NodeID && r.ShardID != wire.MetadataShardID
}

// getNamespaceSizes returns nil unless the replica has a measurement of its present hash range.
func (p *publishedState) getNamespaceSizes() *namespaceSizes {
	if sizes := p.usage.namespaceSizes.Load(); sizes != nil && sizes.State.Shard.HashRange.EqualVT(p.GetDescriptor().GetHashRange()) {
		return sizes
	}
	return nil
}

func (s *Set) runNamespaceSizes() {
	isDue := func(sizes *namespaceSizes) bool {
		age := s.config.Scope.GetUptime() - sizes.startedAt
		return age >= maxNamespaceSizeAge || age >= minNamespaceSizeAge && sizes.State.AppliedIndex != sizes.member.GetState().GetAppliedIndex()
	}
	for pause := maxSizePause; s.config.Scope.Sleep(pause); {
		if pause = maxSizePause; s.host.GetHealth().IsCongested {
			continue
		}
		startedAt := time.Now()
		if measured := s.runSizeStep(isDue); measured != nil {
			ratio := time.Duration(sizePauseRatio)
			if measured.getNamespaceSizes() == nil {
				ratio = firstSizePauseRatio
			}
			pause = min(max(ratio*time.Since(startedAt), minSizePause), maxSizePause)
		}
	}
}

// RefreshStoredBytes measures without pauses, until each of the node's shards has a measurement from after the call or timeout
// has passed. It does nothing while the node is congested.
func (s *Set) RefreshStoredBytes(timeout time.Duration) {
	scope := s.config.Scope
	deadline := scope.GetUptime() + timeout
	scope.Sleep(followerApplyDelay)
	requestedAt := scope.GetUptime()
	isDue := func(sizes *namespaceSizes) bool { return sizes.startedAt < requestedAt }
	for scope.GetUptime() < deadline && !s.host.GetHealth().IsCongested {
		if s.runSizeStep(isDue) == nil {
			return
		}
	}
}

// runSizeStep continues the pass in progress, or starts that of the most outdated shard. It returns the pass's replica, or nil
// if there is nothing to do.
func (s *Set) runSizeStep(isDue func(*namespaceSizes) bool) *Replica {
	var current *namespaceSizes
	select {
	case current = <-s.sizePass:
		defer func() { s.sizePass <- current }()
	case <-s.config.Scope.Done():
		return nil
	}
	var err error
	if current == nil || current.IsFinished() || !current.isCurrent() || s.GetTable().ByShard[current.member.ShardID] != current.member {
		if current = s.selectOutdatedShard(isDue); current == nil {
			return nil
		}
		current.SizePass, err = current.shard.StartSizePass()
	}
	if err == nil {
		err = current.RunStep()
	}
	if err != nil {
		current = nil
		s.config.Scope.Fail(err)
		return nil
	}
	if current.IsFinished() && current.isCurrent() {
		current.member.usage.namespaceSizes.Store(current)
	}
	return current.member
}

// selectOutdatedShard returns a measurement without its pass, or nil. It prefers a shard that has none.
func (s *Set) selectOutdatedShard(isDue func(*namespaceSizes) bool) (selected *namespaceSizes) {
	now := s.config.Scope.GetUptime()
	oldestAt := now + 1
	for _, member := range s.GetTable().ByHash {
		shard, sizes := member.shard.Load(), member.getNamespaceSizes()
		switch {
		case shard == nil || !member.isSizeOwner():
		case sizes == nil:
			return &namespaceSizes{member: member, shard: shard, startedAt: now}
		case sizes.startedAt < oldestAt && isDue(sizes):
			selected, oldestAt = &namespaceSizes{member: member, shard: shard, startedAt: now}, sizes.startedAt
		}
	}
	return selected
}

// GetStoredBytes sums the measurements of the shards for which this node is responsible. It never waits.
func (s *Set) GetStoredBytes() *wire.StoredBytes {
	stored, bytesByID := &wire.StoredBytes{NamespaceBytes: map[string]uint64{}}, map[uint32]uint64{}
	for _, member := range s.GetTable().ByHash {
		sizes := member.getNamespaceSizes()
		if sizes == nil || !member.isSizeOwner() {
			continue
		}
		stored.MeasuredRanges = append(stored.MeasuredRanges, sizes.State.Shard.HashRange)
		stored.AgeMs = max(stored.AgeMs, uint64((s.config.Scope.GetUptime() - sizes.startedAt).Milliseconds()))
		for id, sizeBytes := range sizes.NamespaceBytes {
			bytesByID[id] += sizeBytes
		}
	}
	for _, namespace := range s.host.ClusterState().GetConfig().GetNamespaces() {
		stored.NamespaceBytes[namespace.Name] = bytesByID[namespace.Id]
	}
	return stored
}
