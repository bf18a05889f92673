package gateway

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kiwave/kvgate/internal/wire"
)

const withdrawalTimeout = time.Second

// ConfirmWithdrawal follows Withdraw. It waits until most storage nodes have recorded the withdrawal, or for
// withdrawalTimeout. The status reports a gateway as lost if it closes before any node has.
func (g *Gateway) ConfirmWithdrawal(ctx context.Context) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	current := g.view.Load()
	var calls sync.WaitGroup
	var confirmedCount atomic.Int64
	for _, node := range current.nodes {
		calls.Go(func() {
			request := &wire.WatchLeadershipRequest{GatewayId: g.id, ClusterId: current.clusterID, NodeId: node.id}
			err := callWithTimeout(ctx, withdrawalTimeout, node.channel, wire.Method_METHOD_WATCH_LEADERSHIP, request, &wire.Leadership{})
			if err == nil && int(confirmedCount.Add(1)) > len(current.nodes)/2 {
				cancel()
			}
		})
	}
	calls.Wait()
}
