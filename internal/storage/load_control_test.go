package storage

import (
	"testing"

	"github.com/kiwave/kvgate/internal/health"
	"github.com/kiwave/kvgate/internal/storage/peer"
)

func TestOneNodesBacklogDoesNotLimitTheCluster(t *testing.T) {
	healthy, behind, dead := &peer.State{IsLive: true}, &peer.State{IsLive: true, Health: health.Status{HasBacklog: true}}, &peer.State{}
	for name, test := range map[string]struct {
		states   []*peer.State
		expected bool
	}{
		"healthy peers":    {[]*peer.State{healthy, healthy}, true},
		"a peer is behind": {[]*peer.State{healthy, behind}, false},
		"a peer is dead":   {[]*peer.State{healthy, dead}, false},
		"no peers":         {nil, false},
	} {
		if actual := canPeersKeepUp(test.states); actual != test.expected {
			t.Errorf("%s: canPeersKeepUp returned %t, expected %t", name, actual, test.expected)
		}
	}
}
