package controller

import (
	"strings"
	"testing"

	"github.com/kiwave/kvgate/internal/wire"
)

func TestShardKeyWaitsForAShardThatAnEarlierReleaseCouldLead(t *testing.T) {
	upgraded := &replicaView{report: &wire.ReplicaReport{EntryVersion: wire.EntryVersion5}}
	outdated, unreachable := &replicaView{report: &wire.ReplicaReport{EntryVersion: wire.EntryVersion4}}, &replicaView{}
	view := &clusterView{shards: []*shardView{
		{descriptor: &wire.ShardDescriptor{ShardId: wire.MetadataShardID}, voters: []*replicaView{outdated}},
		{descriptor: &wire.ShardDescriptor{ShardId: 1}, voters: []*replicaView{unreachable, outdated, upgraded}},
		{descriptor: &wire.ShardDescriptor{ShardId: 2}, voters: []*replicaView{unreachable, outdated, outdated}},
	}}
	namespace := &wire.Namespace{Name: "chat"}
	if err := checkShardsKnowShardKeys(view, namespace); err == nil || !strings.Contains(err.Error(), "shard_id=2") {
		t.Errorf("error=%v, expected one that names shard 2", err)
	}
	view.shards[2].voters[1] = upgraded
	if err := checkShardsKnowShardKeys(view, namespace); err != nil {
		t.Errorf("error=%v, expected none", err)
	}
}
