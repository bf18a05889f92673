package cachelog

import (
	"fmt"
	"slices"
	"testing"

	"github.com/kiwave/kvgate/internal/topology"
	"github.com/kiwave/kvgate/internal/wire"
)

func TestGroupsAreFewAndContainNoPair(t *testing.T) {
	for _, test := range []struct{ nodeCount, zoneCount, maxGroupCount int }{{12, 3, 0}, {24, 3, 4}, {120, 3, 7}, {120, 1, 9}, {600, 3, 14}} {
		var nodes []*wire.Node
		var nodeIDs []uint64
		for index := range test.nodeCount {
			name := fmt.Sprint("storage-", index)
			nodes = append(nodes, &wire.Node{Id: uint64(index + 1), Name: name, Zone: fmt.Sprint(index % test.zoneCount), Address: name + ":1"})
			nodeIDs = append(nodeIDs, uint64(index+1))
		}
		state, err := topology.NewClusterState(1, nodes, 4*test.nodeCount)
		if err != nil {
			t.Fatal(err)
		}
		state.Config.Namespaces[0].CachedPrefixes = []string{""}
		pairs := findSharingPairs(state)
		groups := buildGroups(slices.Clone(nodeIDs), state, pairs)
		if len(groups) > test.maxGroupCount || test.maxGroupCount > 0 && !slices.Equal(slices.Sorted(slices.Values(slices.Concat(groups...))), nodeIDs) {
			t.Errorf("test=%+v: groups=%v, expected each node once", test, groups)
		}
		for pair := range pairs {
			if slices.ContainsFunc(groups, func(group []uint64) bool { return slices.Contains(group, pair[0]) && slices.Contains(group, pair[1]) }) {
				t.Errorf("test=%+v: one group has both nodes of pair=%v", test, pair)
			}
		}
	}
}
