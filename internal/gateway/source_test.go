package gateway

import (
	"testing"

	"github.com/kiwave/kvgate/internal/transport"
)

func TestClusterStatePollsSkipSilentNodes(t *testing.T) {
	pool := transport.NewPool(transport.ChannelOptions{})
	defer pool.Close()
	members := &membership{}
	for _, address := range []string{"127.0.0.1:1", "127.0.0.1:2", "127.0.0.1:3"} {
		members.nodes = append(members.nodes, &storageNode{address: address, channel: pool.Get(address)})
	}
	g := &Gateway{config: Config{Seeds: []string{members.nodes[0].address}}}
	g.view.Store(&view{membership: members})
	requireSources := func(expected ...*storageNode) {
		t.Helper()
		for index := range 6 {
			if channel := g.selectSource(index).Channel; channel != expected[index%len(expected)].channel {
				t.Fatalf("index=%d selected address=%s, expected %s", index, channel.Address(), expected[index%len(expected)].address)
			}
		}
	}
	for _, node := range members.nodes[:2] {
		node.failingSince.Store(1)
	}
	requireSources(members.nodes[2])
	members.nodes[2].failingSince.Store(1)
	requireSources(members.nodes...)
}
