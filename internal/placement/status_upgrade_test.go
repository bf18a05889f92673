package placement

import (
	"testing"

	"github.com/kiwave/kvgate/internal/wire"
)

func TestStatusNamesEmptyNodeOfEarlierRelease(t *testing.T) {
	m := newModelCluster(t, 1, 3, 3, 1, Policy{})
	spare := &wire.Node{Id: 99, Name: "spare", Address: "spare:7400", State: wire.NodeState_NODE_STATE_ACTIVE}
	report := &wire.NodeReport{Node: spare, ClusterId: m.State.ClusterId, MaxEntryVersion: wire.EntryVersion3}
	reports := append(m.BuildReports(), report)
	m.State.Nodes = append(m.State.Nodes, spare)
	for entryVersion, expected := range map[uint32]string{
		wire.EntryVersion3: "",
		wire.EntryVersion4: "its release has max_entry_version=3, which is below the cluster's entry version; upgrade it",
	} {
		m.State.EntryVersion = entryVersion
		requireEqual(t, "exclusion_cause", SummarizeStatus(NewClusterView(m.State, reports)).Nodes[3].ExclusionCause, expected)
	}
}
