package storage

import (
	"testing"

	"github.com/kiwave/kvgate/internal/wire"
)

func TestReplicasDigestIgnoresOnlyUsageAndLogPositions(t *testing.T) {
	other := &wire.ReplicaReport{ShardId: 2}
	known := computeReplicasDigest([]*wire.ReplicaReport{{ShardId: 1}, other})
	busy := &wire.ReplicaReport{ShardId: 1, AppliedIndex: 5, CommitIndex: 6, LastLogIndex: 7, Usage: &wire.ShardUsage{SizeBytes: 8}}
	unmodified := busy.CloneVT()
	if digest := computeReplicasDigest([]*wire.ReplicaReport{other, busy}); digest != known || !busy.EqualVT(unmodified) {
		t.Errorf("digest=%x and report=%v, expected %x and %v", digest, busy, known, unmodified)
	}
	for _, changed := range []*wire.ReplicaReport{
		{ShardId: 1, Term: 1}, {ShardId: 1, CaughtUp: true}, {ShardId: 1, Checksum: 1}, {ShardId: 1, LaggingReplicaIds: []uint64{1}},
		{ShardId: 1, Shard: &wire.ShardDescriptor{ConfigIndex: 1}},
	} {
		if computeReplicasDigest([]*wire.ReplicaReport{changed, other}) == known {
			t.Errorf("report=%v left the digest unchanged", changed)
		}
	}
}
