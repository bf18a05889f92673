package cli

import (
	"fmt"
	"strings"
	"testing"

	"github.com/kiwave/kvgate/internal/admin"
	"github.com/kiwave/kvgate/internal/wire"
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

func TestStatusSaysWhetherARollbackIsPossible(t *testing.T) {
	for expected, maxEntryVersions := range map[string][]uint32{
		"2 of 3 storage nodes support an entry version above 4. A rollback is possible":         {5, 5, 4},
		"2 of 3 storage nodes support an entry version above 4. No node of the earlier release": {5, 5, 0},
	} {
		status := admin.Status{EntryVersion: 4}
		for _, version := range maxEntryVersions {
			status.Nodes = append(status.Nodes, admin.NodeStatus{MaxEntryVersion: version})
		}
		if text := formatStatus(status); !strings.Contains(text, expected) {
			t.Errorf("got\n%s\nexpected %q", text, expected)
		}
		for _, status.EntryVersion = range []uint32{0, 5} {
			if text := formatStatus(status); strings.Contains(text, "Upgrade") {
				t.Errorf("entry_version=%d: got\n%s\nexpected no upgrade", status.EntryVersion, text)
			}
		}
	}
}

func TestStatusShowsEntryVersions(t *testing.T) {
	startTestCluster(t)
	requireResult(t, "status --wait 30s", exitOK, fmt.Sprintf("Entry version: %d\n", wire.MaxEntryVersion))
	requireResult(t, "status --output json", exitOK, fmt.Sprintf(`"max_entry_version":%d`, wire.MaxEntryVersion))
}
