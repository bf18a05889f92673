package cli

import (
	"strings"
	"testing"

	"github.com/kiwave/kvgate/internal/admin"
)

func TestStatusShowsNoFreeSpaceFigureForAnUnreachableNode(t *testing.T) {
	text := formatStatus(admin.Status{Nodes: []admin.NodeStatus{{Name: "down"}, {Name: "up", Live: true, DiskFreeBytes: 3 << 30}}})
	if strings.Count(text, "GiB") != 1 || !strings.Contains(text, "3.0 GiB") || !strings.Contains(text, "unknown") {
		t.Errorf("expected 3.0 GiB for one node and unknown for the other:\n%s", text)
	}
}

func TestStatusListsShardsWithTwoVotersInOneZone(t *testing.T) {
	status := admin.Status{SharedZoneShards: []admin.SharedZoneShard{{ShardID: 99, Zone: "b"}}}
	for shardID := range uint64(12) {
		status.SharedZoneShards = append(status.SharedZoneShards, admin.SharedZoneShard{ShardID: shardID, Zone: "a"})
	}
	const expected = "Shards with two voters in zone a, which stop if it fails: 0, 1, 2, 3, 4, 5, 6, 7, 8, 9 and 2 more\n" +
		"Shards with two voters in zone b, which stop if it fails: 99"
	if text := formatStatus(status); !strings.HasSuffix(text, expected) {
		t.Errorf("got\n%s\nexpected the suffix\n%s", text, expected)
	}
}

func TestCheckServiceFailsOnlyWhileCallsAreRefused(t *testing.T) {
	nodes := startTestCluster(t)
	requireResult(t, "status --check-service --wait 30s", exitOK, "Shards:")
	if err := nodes[2].Close(); err != nil {
		t.Fatal(err)
	}
	requireResult(t, "status --check-service --wait 30s", exitOK, "under-replicated")
	if err := nodes[1].Close(); err != nil {
		t.Fatal(err)
	}
	address := " --address " + nodes[0].Address()
	requireResult(t, "status --check-service"+address, exitRefusing, "kvgate node trust-survivors storage-1 storage-2 --accept-data-loss")
	requireResult(t, "status --output json"+address, exitOK, `"no_quorum"`)
}
