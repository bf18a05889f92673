package controller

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
			m := newModelCluster(t, 1, test.nodeCount, 3, 24, Config{})
			for _, index := range test.stoppedIndexes {
				m.stopNode(m.state.Nodes[index], false)
				m.runFor(50 * time.Second)
				m.requireRepaired()
			}
		})
	}
}

func TestDrainedAndStoppedNodesAreNoOutage(t *testing.T) {
	m := newModelCluster(t, 1, 11, 3, 24, Config{})
	for _, node := range m.state.Nodes[:5] {
		node.State = wire.NodeState_NODE_STATE_DRAINING
		m.runUntilIdle()
		m.stopNode(node, false)
	}
	m.stopNode(m.state.Nodes[5], false)
	m.runFor(50 * time.Second)
	m.requireRepaired()
}

// A new controller relies on the leaders' timers, so a failover does not extend the delay.
func TestOutageDelayIsNamedAndBounded(t *testing.T) {
	m := newModelCluster(t, 1, 6, 3, 24, Config{})
	m.stopNode(m.state.Nodes[0], false)
	m.stopNode(m.state.Nodes[3], true)
	m.runFor(9 * time.Minute)
	requireEqual(t, "add_count", m.addCount, 0)
	if cause := summarizeStatus(m.buildView()).Problems[0].Cause; !strings.Contains(cause, `after 10 minutes or 'kvgate node remove', because all of zone "zone-0" is down`) {
		t.Errorf("cause=%q, expected the outage", cause)
	}
	m.history = newHistory(m.history.config)
	m.runFor(90 * time.Second)
	m.requireRepaired()
}

// The second death precedes the removal of the first node's last learners.
func TestReplacedLearnersAreNoOutage(t *testing.T) {
	m := newModelCluster(t, 1, 5, 3, 6, Config{})
	m.stopNode(m.state.Nodes[0], false)
	for summarizeStatus(m.buildView()).UnderReplicatedShardCount > 0 {
		m.runRound()
	}
	m.stopNode(m.state.Nodes[3], false)
	m.runFor(50 * time.Second)
	m.requireRepaired()
}
