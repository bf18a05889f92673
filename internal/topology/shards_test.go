package topology

import (
	"math"
	"slices"
	"testing"

	"github.com/kiwave/kvgate/internal/wire"
)

func splitDescriptor(parent *wire.ShardDescriptor, configIndex uint64) (next, child *wire.ShardDescriptor) {
	splitHash := parent.HashRange.FindMiddleSplitPoint()
	next = parent.CloneVT()
	child = &wire.ShardDescriptor{
		ShardId: wire.GetChildShardID(splitHash), HashRange: &wire.HashRange{First: splitHash, Last: parent.HashRange.Last}, ConfigIndex: configIndex,
	}
	next.HashRange.Last, next.ConfigIndex, next.Splits = splitHash-1, configIndex, append(next.Splits, &wire.Split{Child: child})
	return next, child
}

func TestMergeShardsCoversEveryHashOnce(t *testing.T) {
	metadata := &wire.ShardDescriptor{HashRange: &wire.HashRange{}}
	original := &wire.ShardDescriptor{ShardId: 1, HashRange: &wire.HashRange{First: 1, Last: math.MaxUint64}}
	parent, firstChild := splitDescriptor(original, 20)
	child, grandchild := splitDescriptor(firstChild, 30)
	forced := &wire.ShardDescriptor{ShardId: 1, HashRange: original.HashRange, ConfigIndex: 1 << 40}
	type descriptors = []*wire.ShardDescriptor
	for name, merge := range map[string]struct{ newer, expected descriptors }{
		"the parent names its child":   {descriptors{parent}, descriptors{parent, firstChild}},
		"the parent is outdated":       {descriptors{child, grandchild}, descriptors{original}},
		"the child is outdated":        {descriptors{grandchild, parent}, descriptors{parent, firstChild}},
		"every descriptor is current":  {descriptors{child, parent, original}, descriptors{parent, child, grandchild}},
		"the split has been discarded": {descriptors{forced, child}, descriptors{forced}},
	} {
		if merged := MergeShards(descriptors{metadata, original}, merge.newer); !slices.Equal(merged[1:], merge.expected) {
			t.Errorf("%s: shards=%v, expected %v", name, merged[1:], merge.expected)
		}
	}
	if _, superseded := NewShardMap(descriptors{forced, child}).List(); superseded[child.ShardId] != forced || superseded[grandchild.ShardId] != forced {
		t.Errorf("superseded=%v, expected the child and the grandchild", superseded)
	}
}
