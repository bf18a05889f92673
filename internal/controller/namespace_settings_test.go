package controller

import (
	"strings"
	"testing"

	"github.com/kiwave/kvgate/internal/adminclient"
	"github.com/kiwave/kvgate/internal/placement"
	"github.com/kiwave/kvgate/internal/wire"
)

func TestShardKeyWaitsForAShardThatAnEarlierReleaseCouldLead(t *testing.T) {
	upgraded := &placement.ReplicaView{Report: &wire.ReplicaReport{EntryVersion: wire.EntryVersion5}}
	outdated, unreachable := &placement.ReplicaView{Report: &wire.ReplicaReport{EntryVersion: wire.EntryVersion4}}, &placement.ReplicaView{}
	view := &placement.ClusterView{Shards: []*placement.ShardView{
		{Descriptor: &wire.ShardDescriptor{ShardId: wire.MetadataShardID}, Voters: []*placement.ReplicaView{outdated}},
		{Descriptor: &wire.ShardDescriptor{ShardId: 1}, Voters: []*placement.ReplicaView{unreachable, outdated, upgraded}},
		{Descriptor: &wire.ShardDescriptor{ShardId: 2}, Voters: []*placement.ReplicaView{unreachable, outdated, outdated}},
	}}
	setting := &adminclient.NewSetting{Namespace: "chat", Name: "shard_key", Rule: wire.RuleShardKeys}
	if err := checkShardsKnowSetting(view, setting); err == nil || !strings.Contains(err.Error(), "shard_id=2") {
		t.Errorf("error=%v, expected one that names shard 2", err)
	}
	view.Shards[2].Voters[1] = upgraded
	if err := checkShardsKnowSetting(view, setting); err != nil {
		t.Errorf("error=%v, expected none", err)
	}
}
