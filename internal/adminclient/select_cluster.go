package adminclient

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/kiwave/kvgate/internal/seeds"
	"github.com/kiwave/kvgate/internal/transport"
	"github.com/kiwave/kvgate/internal/wire"
)

// SelectCluster returns those of addresses that answer for the cluster of selector, and its status.
// A gateway that cannot reach its storage nodes has a vote, so their outage selects no other cluster.
func SelectCluster(ctx context.Context, pool *transport.Pool, addresses []string, selector *seeds.Selector[*wire.ClusterStatus]) ([]string, *wire.ClusterStatus, error) {
	memberAddresses, status, err := selectFirstStatus(ctx, pool, addresses, selector)
	if err != nil {
		return nil, nil, err
	}
	return memberAddresses, findCurrentStatus(ctx, pool, addresses, status), nil
}

func selectFirstStatus(ctx context.Context, pool *transport.Pool, addresses []string, selector *seeds.Selector[*wire.ClusterStatus]) ([]string, *wire.ClusterStatus, error) {
	var group sync.WaitGroup
	defer group.Wait()
	statusCtx, cancel := context.WithCancel(ctx)
	defer cancel()
	// A status call outlives its query, because a gateway can vote before it has the status.
	var mutex sync.Mutex
	var calls []*statusCall
	selector.GracePeriod = statusGracePeriod
	answers, err := selector.Select(ctx, pool.Network(), addresses, func(ctx context.Context, address string) (uint64, *wire.ClusterStatus, error) {
		call := &statusCall{address: address, done: make(chan struct{})}
		group.Go(func() {
			defer close(call.done)
			call.status, call.err = FetchStatusFrom(statusCtx, pool, address)
		})
		mutex.Lock()
		calls = append(calls, call)
		mutex.Unlock()
		return call.waitForVote(ctx, pool)
	})
	if err != nil {
		return nil, nil, fmt.Errorf("fetch the cluster status: %w", err)
	}
	var memberAddresses []string
	var status *wire.ClusterStatus
	for _, answer := range answers {
		memberAddresses, status = append(memberAddresses, answer.Address), cmp.Or(status, answer.Value)
	}
	if status != nil {
		return memberAddresses, status, nil
	}
	finished := make(chan *statusCall, len(calls))
	for _, call := range calls {
		group.Go(func() { <-call.done; finished <- call })
	}
	err = errNoAddresses
	for range calls {
		call := <-finished
		switch isMember, clusterID := slices.Contains(memberAddresses, call.address), call.status.GetClusterId(); {
		case isMember && call.err == nil:
			return memberAddresses, call.status, nil
		case isMember:
			err = call.err
		case clusterID != 0 && clusterID == selector.ClusterID:
			return append(memberAddresses, call.address), call.status, nil
		}
	}
	return nil, nil, fmt.Errorf("fetch the cluster status: %w", err)
}

// A statusCall has status or err once done is closed.
type statusCall struct {
	address string
	done    chan struct{}
	status  *wire.ClusterStatus
	err     error
}

// waitForVote is a seeds.Query. It returns no status for a gateway that is slow to get one, or that has none.
func (c *statusCall) waitForVote(ctx context.Context, pool *transport.Pool) (uint64, *wire.ClusterStatus, error) {
	delay := statusHedgeDelay
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
		delay = min(delay, time.Until(deadline)/statusHedgesPerTimeout)
	}
	select {
	case <-c.done:
		if _, isLive := errors.AsType[statusError](c.err); !isLive {
			return c.getVote()
		}
	case <-time.After(delay):
	case <-ctx.Done():
	}
	if vote := fetchGatewayVote(ctx, pool.Network(), c.address); vote != 0 {
		return vote, nil, nil
	}
	select {
	case <-c.done:
		return c.getVote()
	case <-ctx.Done():
		return 0, nil, fmt.Errorf("address=%s: %w", c.address, ctx.Err())
	}
}

func (c *statusCall) getVote() (uint64, *wire.ClusterStatus, error) {
	return c.status.GetClusterId(), c.status, c.err
}

// fetchGatewayVote returns 0 after a failure. It has its own connection, which a server that rejects the call may close.
func fetchGatewayVote(ctx context.Context, network transport.Network, address string) uint64 {
	ctx, cancel := context.WithTimeout(ctx, statusHedgeDelay)
	defer cancel()
	channel := transport.NewChannel(address, transport.ChannelOptions{Network: network})
	defer channel.Close()
	// A monitor's certificate permits only the probe.
	load := &wire.Load{}
	if channel.Call(ctx, wire.Method_METHOD_PROBE, &wire.ProbeRequest{}, load) != nil {
		return 0
	}
	return load.ClusterId
}
