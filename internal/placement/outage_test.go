package placement

import (
	"strings"
	"testing"
	"time"

	"github.com/kiwave/kvgate/internal/wire"
)

func TestSuccessiveDeathsAreNoOutage(t *testing.T) {
	for name, test := range map[string]struct {
		nodeCount      int
		stoppedIndexes []int
	}{"zone": {6, []int{0, 3}}, "over a third": {10, []int{0, 1, 2, 3, 4}}} {
		t.Run(name, func(t *testing.T) {
			m := newModelCluster(t, 1, test.nodeCount, 3, 24, Policy{})
			for _, index := range test.stoppedIndexes {
				m.StopNode(m.State.Nodes[index], false)
				m.runFor(50 * time.Second)
				m.RequireRepaired()
			}
		})
	}
}

func TestDrainedAndStoppedNodesAreNoOutage(t *testing.T) {
	m := newModelCluster(t, 1, 11, 3, 24, Policy{})
	for _, node := range m.State.Nodes[:5] {
		node.State = wire.NodeState_NODE_STATE_DRAINING
		m.runUntilIdle()
		m.StopNode(node, false)
	}
	m.StopNode(m.State.Nodes[5], false)
	m.runFor(50 * time.Second)
	m.RequireRepaired()
}

// A new controller relies on the leaders' timers, so a failover does not extend the delay.
func TestOutageDelayIsNamedAndBounded(t *testing.T) {
	m := newModelCluster(t, 1, 6, 3, 24, Policy{})
	m.StopNode(m.State.Nodes[0], false)
	m.StopNode(m.State.Nodes[3], true)
	m.runFor(9 * time.Minute)
	requireEqual(t, "add_count", m.AddCount, 0)
	if cause := SummarizeStatus(m.buildView()).Problems[0].Cause; !strings.Contains(cause, `after 10 minutes or 'kvgate node remove', because all of zone "zone-0" is down`) {
		t.Errorf("cause=%q, expected the outage", cause)
	}
	m.history = NewHistory(m.history.policy)
	m.runFor(90 * time.Second)
	m.RequireRepaired()
}

// The second death precedes the removal of the first node's last learners.
func TestReplacedLearnersAreNoOutage(t *testing.T) {
	m := newModelCluster(t, 1, 5, 3, 6, Policy{})
	m.StopNode(m.State.Nodes[0], false)
	for SummarizeStatus(m.buildView()).UnderReplicatedShardCount > 0 {
		m.runRound()
	}
	m.StopNode(m.State.Nodes[3], false)
	m.runFor(50 * time.Second)
	m.RequireRepaired()
}

func TestOutageIgnoresNodeInCrashLoop(t *testing.T) {
	// The first of stoppedIndexes is in a crash loop.
	for name, test := range map[string]struct {
		nodeCount      int
		stoppedIndexes []int
		isOutage       bool
	}{
		"beside one dead node":     {6, []int{0, 3}, false},
		"beside three dead nodes":  {10, []int{0, 1, 2, 3}, false},
		"beside the rest of zone0": {9, []int{0, 3, 6}, true},
	} {
		t.Run(name, func(t *testing.T) {
			m := newModelCluster(t, 1, test.nodeCount, 3, 24, Policy{})
			for _, index := range test.stoppedIndexes {
				m.StopNode(m.State.Nodes[index], false)
			}
			reports := m.BuildReports()
			reports[0].Peers = append(reports[0].Peers, &wire.PeerReport{NodeId: m.State.Nodes[0].Id, CrashLoopMs: 1})
			found := NewClusterView(m.State, reports).outages
			requireEqual(t, "is_outage", len(found.zones) > 0 || found.isClusterWide, test.isOutage)
		})
	}
}
