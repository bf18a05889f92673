package storage

import (
	"testing"

	"github.com/kiwave/kvgate/internal/health"
)

func TestOneNodesBacklogDoesNotLimitTheCluster(t *testing.T) {
	healthy, behind, dead := &peerState{live: true}, &peerState{live: true, health: health.Status{HasBacklog: true}}, &peerState{}
	for name, test := range map[string]struct {
		states   []*peerState
		expected bool
	}{
		"healthy peers":    {[]*peerState{healthy, healthy}, true},
		"a peer is behind": {[]*peerState{healthy, behind}, false},
		"a peer is dead":   {[]*peerState{healthy, dead}, false},
		"no peers":         {nil, false},
	} {
		peers := map[uint64]*peer{}
		for index, state := range test.states {
			peers[uint64(index)] = &peer{}
			peers[uint64(index)].state.Store(state)
		}
		if actual := canPeersKeepUp(peers); actual != test.expected {
			t.Errorf("%s: canPeersKeepUp returned %t, expected %t", name, actual, test.expected)
		}
	}
}
