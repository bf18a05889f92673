package gateway

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/kiwave/kvgate/internal/transport"
	"github.com/kiwave/kvgate/internal/wire"
)

// sourceCheckInterval is how long a poll waits for a source that is not connected while another one is.
// After a move most addresses can be silent, and each would hide the new ones for a dial's timeout.
const sourceCheckInterval = 20 * time.Millisecond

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

func (g *Gateway) pollClusterState(source stateSource) error {
	known := g.view.Load().membership
	wait := addJitter(singleSourceWait)
	if known.version == 0 {
		wait = addJitter(startupWait)
	}
	request := &wire.WatchClusterStateRequest{KnownVersion: known.version, MaxWaitMs: uint32(wait.Milliseconds())}
	response := &wire.WatchClusterStateResponse{}
	ctx, cancel := context.WithCancel(g.ctx)
	g.startGoroutine(func() {
		g.waitUntilReplaceable(ctx, source)
		cancel()
	})
	err := callWithTimeout(ctx, wait+pollGrace, source.Channel, wire.Method_METHOD_WATCH_CLUSTER_STATE, request, response)
	cancel()
	// watchLeadership resets the nodes' channels.
	if source.node == nil && errors.Is(err, context.DeadlineExceeded) {
		source.Reset()
	}
	state := response.State
	switch {
	case err != nil || state.GetVersion() <= known.version:
		return err
	case known.version != 0 && state.ClusterId != known.clusterID:
		return fmt.Errorf("storage node %s has cluster_id=%x, expected %x", source.Address(), state.ClusterId, known.clusterID)
	case response.TopologyUnchanged:
		g.applyConfig(state)
	default:
		g.applyClusterState(state)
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
