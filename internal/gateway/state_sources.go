package gateway

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/kiwave/kvgate/internal/contexttime"
	"github.com/kiwave/kvgate/internal/jitter"
	"github.com/kiwave/kvgate/internal/seeds"
	"github.com/kiwave/kvgate/internal/transport"
	"github.com/kiwave/kvgate/internal/wire"
)

// sourceCheckInterval is how long a poll waits for a source that is not connected while another one is.
// After a move most addresses can be silent, and each would hide the new ones for a dial's timeout.
const sourceCheckInterval = 20 * time.Millisecond

// confirmedGracePeriod is how long a start waits for further seeds once two agree, for the same reason.
const confirmedGracePeriod = 50 * time.Millisecond

// stateSource is a node or seed that can be polled for the cluster state.
type stateSource struct {
	*transport.Channel
	// node is nil for a seed.
	node *storageNode
}

func (s stateSource) isFailingNode() bool {
	return s.node != nil && s.node.isFailing()
}

// isConnected reports whether the source has a connection that is not known to fail.
func (s stateSource) isConnected() bool {
	return s.Ready() && !s.IsSilent() && !s.isFailingNode()
}

// watchClusterState asks another source each time, so one that is cut off from the metadata shard
// cannot keep the gateway on an old version. A connected source takes over a failed poll without a backoff.
func (g *Gateway) watchClusterState() {
	g.selectCluster()
	g.startGoroutine(g.watchFailingNodes)
	sourceIndex := rand.IntN(1 << 30)
	g.repeatPoll(g.ctx, "cluster_state", func() error {
		sourceIndex++
		selected := g.selectSource(sourceIndex)
		err := g.pollClusterState(selected)
		if err != nil {
			if replacement, found := g.findReplacementSource(selected); found {
				return g.pollClusterState(replacement)
			}
		}
		return err
	})
}

// selectCluster returns once the gateway has the newest state of the cluster of most seeds, or is closed.
func (g *Gateway) selectCluster() {
	selector := seeds.Selector[*wire.ClusterState]{ConfirmedGracePeriod: confirmedGracePeriod}
	querySeed := func(ctx context.Context, address string) (uint64, *wire.ClusterState, error) {
		response, err := g.fetchStateOnce(ctx, address, jitter.Spread(startupWait))
		if err == nil && response.State == nil {
			err = fmt.Errorf("storage node %s belongs to no cluster", address)
		}
		if err == nil {
			err = g.checkSeedRelease(ctx, address, response.State)
		}
		return response.State.GetClusterId(), response.State, err
	}
	ctx, cancel := context.WithCancel(g.ctx)
	defer cancel()
	var loggedConflict string
	g.repeatPoll(ctx, "cluster_state", func() error {
		answers, err := selector.Select(ctx, g.config.Network, g.config.Seeds, querySeed)
		if (errors.Is(err, seeds.ErrConflict) || errors.Is(err, wire.ErrUnsupportedRelease)) && err.Error() != loggedConflict {
			loggedConflict = err.Error()
			g.config.Logger.Warn("the gateway joins no cluster; correct --seeds or the nodes at those addresses", "error", err)
		}
		if err != nil {
			return err
		}
		defer cancel()
		newest := slices.MaxFunc(answers, func(a, b seeds.Answer[*wire.ClusterState]) int { return cmp.Compare(a.Value.Version, b.Value.Version) })
		return g.acceptState(newest.Address, &wire.WatchClusterStateResponse{State: newest.Value})
	})
}

// watchFailingNodes asks the addresses of the failing nodes for a newer state. Such a node may have left its address
// to another, while every node that does not fail has an old state, which lacks that change.
func (g *Gateway) watchFailingNodes() {
	for g.ctx.Err() == nil {
		contexttime.Sleep(g.ctx, jitter.Spread(singleSourceWait))
		var polls sync.WaitGroup
		for _, node := range g.view.Load().nodes {
			if node.isFailing() {
				polls.Go(func() {
					// watchLeadership logs the node's failure.
					if response, err := g.fetchStateOnce(g.ctx, node.address, time.Millisecond); err == nil {
						_ = g.acceptState(node.address, response)
					}
				})
			}
		}
		polls.Wait()
	}
}

// fetchStateOnce polls on a connection of its own, because a node closes one on which a leadership poll names another node.
func (g *Gateway) fetchStateOnce(ctx context.Context, address string, wait time.Duration) (*wire.WatchClusterStateResponse, error) {
	channel := transport.NewChannel(address, transport.ChannelOptions{Network: g.config.Network})
	defer channel.Close()
	return g.fetchState(ctx, channel, wait)
}

func (g *Gateway) fetchState(ctx context.Context, channel *transport.Channel, wait time.Duration) (*wire.WatchClusterStateResponse, error) {
	request := &wire.WatchClusterStateRequest{KnownVersion: g.view.Load().version, MaxWaitMs: uint32(wait.Milliseconds()), KeepsShards: true}
	response := &wire.WatchClusterStateResponse{}
	return response, callWithTimeout(ctx, wait+pollGrace, channel, wire.Method_METHOD_WATCH_CLUSTER_STATE, request, response)
}

func (g *Gateway) pollClusterState(source stateSource) error {
	ctx, cancel := context.WithCancel(g.ctx)
	g.startGoroutine(func() {
		g.waitUntilReplaceable(ctx, source)
		cancel()
	})
	response, err := g.fetchState(ctx, source.Channel, jitter.Spread(singleSourceWait))
	cancel()
	// watchLeadership resets the nodes' channels.
	if source.node == nil && errors.Is(err, context.DeadlineExceeded) {
		source.Reset()
	}
	if err != nil {
		return err
	}
	return g.acceptState(source.Address(), response)
}

// acceptState applies the response of address if it is a newer state of the gateway's cluster.
func (g *Gateway) acceptState(address string, response *wire.WatchClusterStateResponse) error {
	g.stateMutex.Lock()
	defer g.stateMutex.Unlock()
	known, state := g.view.Load().membership, response.State
	switch {
	case state.GetVersion() <= known.version:
	case known.version != 0 && state.ClusterId != known.clusterID:
		return fmt.Errorf("storage node %s has cluster_id=%x, expected %x", address, state.ClusterId, known.clusterID)
	case response.TopologyUnchanged:
		g.applyConfig(state)
	default:
		g.applyClusterState(state, response.OmitsKnownShards)
		g.refreshDirectory()
	}
	return nil
}

// waitUntilReplaceable returns when ctx ends, or when source is not connected and another source is.
func (g *Gateway) waitUntilReplaceable(ctx context.Context, source stateSource) {
	for {
		var checkDue <-chan time.Time
		if !source.isConnected() {
			checkDue = time.After(sourceCheckInterval)
		}
		select {
		case <-ctx.Done():
			return
		case <-g.silenceDetected:
		case <-checkDue:
		}
		if !source.isConnected() {
			if _, found := g.findReplacementSource(source); found {
				return
			}
		}
	}
}

// findReplacementSource returns a random connected source other than failed. It also dials every seed
// that is not connected, as watchLeadership does for the nodes.
func (g *Gateway) findReplacementSource(failed stateSource) (replacement stateSource, found bool) {
	var candidates []stateSource
	for _, source := range g.listStateSources() {
		if source.node == nil {
			if source.IsSilent() {
				source.Reset()
			}
			source.Connect()
		}
		if source != failed && source.isConnected() {
			candidates = append(candidates, source)
		}
	}
	if len(candidates) == 0 {
		return stateSource{}, false
	}
	return candidates[rand.IntN(len(candidates))], true
}

// selectSource skips the failing nodes, unless there is no other source.
func (g *Gateway) selectSource(index int) stateSource {
	sources := g.listStateSources()
	if remaining := slices.DeleteFunc(slices.Clone(sources), stateSource.isFailingNode); len(remaining) > 0 {
		sources = remaining
	}
	return sources[index%len(sources)]
}

// listStateSources returns the known nodes and the other seeds, which stay in use in case every known address changes.
func (g *Gateway) listStateSources() []stateSource {
	nodes := g.view.Load().nodes
	sources := make([]stateSource, 0, len(nodes)+len(g.config.Seeds))
	for _, node := range nodes {
		sources = append(sources, stateSource{node.channel, node})
	}
	for _, seed := range g.config.Seeds {
		if !slices.ContainsFunc(nodes, func(node *storageNode) bool { return node.address == seed }) {
			sources = append(sources, stateSource{Channel: g.seedChannels.Get(seed)})
		}
	}
	return sources
}
