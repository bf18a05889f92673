package gateway

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kiwave/kvgate/internal/contexttime"
	"github.com/kiwave/kvgate/internal/health"
	"github.com/kiwave/kvgate/internal/jitter"
	"github.com/kiwave/kvgate/internal/wire"
)

// listIntervalPerGateway spaces the changes of the gateway list in proportion to its length. Each
// change sends the whole list to every gateway and client, so while a fleet starts or restarts this
// bounds what each receives per second, whatever the fleet's size.
const listIntervalPerGateway = 4 * time.Millisecond

// listSourceWait gives the two sources together the poll rate of one. A silent source delays only the removal of an
// address, which clients avoid meanwhile, because the other source reports additions.
const listSourceWait = 2 * singleSourceWait

var errNoListSource = errors.New("no other storage node is reachable")

// listSources merges the gateway lists of two storage nodes in different zones. A node lists only the
// gateways that reach it, so a gateway is removed only when both agree, and only while this gateway
// reaches most of the cluster itself. Otherwise the merged list only grows, and is marked as partial.
type listSources struct {
	mutex   sync.Mutex
	sources [2]listSource
	// merged has the zone of each address. It is replaced, never modified.
	merged map[string]string
	// inputs is what merged was last built from, or nil.
	inputs *listInputs
	// isUnavailable is that of the published list.
	isUnavailable atomic.Bool
	// isPassive means that merged has this gateway, and that health.SelectObservers omits it.
	isPassive atomic.Bool
}

type listInputs struct {
	first, second *wire.GatewayList
	state         listState
}

type listSource struct {
	// node is nil between a failed poll and the selection of another node.
	node *storageNode
	// failed is the node of the last failed poll, which is selected only if there is no other.
	failed *storageNode
	// isCurrent is true if list is from node, and not from its predecessor.
	isCurrent bool
	list      *wire.GatewayList
}

// watchGateways follows the gateway list until the gateway is closed.
func (g *Gateway) watchGateways() {
	g.startGoroutine(func() { g.watchListSource(0) })
	g.watchListSource(1)
}

// watchListSource stays with one node until it fails, so that a change is received once.
func (g *Gateway) watchListSource(index int) {
	var digest uint64
	g.repeatPoll(g.ctx, "gateways", func() error {
		members := g.view.Load().membership
		if members.version == 0 {
			contexttime.Sleep(g.ctx, minPollBackoff)
			return nil
		}
		node, isNew := g.directory.sources.selectNode(index, members)
		if node == nil {
			g.refreshDirectory()
			return errNoListSource
		}
		if isNew {
			digest = 0
		}
		wait := jitter.Spread(listSourceWait)
		request := &wire.WatchGatewaysRequest{KnownDigest: digest, MaxWaitMs: uint32(wait.Milliseconds())}
		response := &wire.GatewayList{}
		err := callWithTimeout(g.ctx, wait+pollGrace, node.channel, wire.Method_METHOD_WATCH_GATEWAYS, request, response)
		if err == nil && response.ClusterId != 0 && response.ClusterId != members.clusterID {
			err = fmt.Errorf("storage node %s has cluster_id=%016x, expected %016x", node.address, response.ClusterId, members.clusterID)
		}
		isChanged := err == nil && response.Digest != digest
		if err != nil || isChanged {
			digest = response.Digest
			g.directory.sources.recordPoll(index, response, err)
		}
		if g.refreshDirectory(); isChanged {
			contexttime.Sleep(g.ctx, jitter.Spread(time.Duration(1+len(response.Addresses))*listIntervalPerGateway))
		}
		return err
	})
}

// selectNode returns the node of the source at index, or nil if no reachable one is independent of the
// other source's.
func (l *listSources) selectNode(index int, members *membership) (node *storageNode, isNew bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	source, other := &l.sources[index], l.sources[1-index].node
	hasSeveralZones := slices.ContainsFunc(members.nodes, func(node *storageNode) bool { return node.zone != members.nodes[0].zone })
	isExcluded := func(node *storageNode) bool {
		return node.isFailing() || other != nil && len(members.nodes) > 1 && (node == other || hasSeveralZones && node.zone == other.zone)
	}
	if source.node != nil && !isExcluded(source.node) {
		return source.node, false
	}
	source.node, source.isCurrent = nil, false
	candidates := slices.DeleteFunc(slices.Clone(members.nodes), isExcluded)
	if len(candidates) > 1 {
		candidates = slices.DeleteFunc(candidates, func(node *storageNode) bool { return node == source.failed })
	}
	if len(candidates) > 0 {
		source.node = candidates[rand.IntN(len(candidates))]
	}
	return source.node, true
}

func (l *listSources) recordPoll(index int, list *wire.GatewayList, err error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	source := &l.sources[index]
	if source.isCurrent = err == nil; source.isCurrent {
		source.list = list
	} else {
		source.node, source.failed = nil, source.node
	}
}

// refreshDirectory publishes what the sources and the gateway's own reach of the cluster now imply.
func (g *Gateway) refreshDirectory() {
	l := &g.directory.sources
	l.mutex.Lock()
	defer l.mutex.Unlock()
	current := g.view.Load()
	state := listState{clusterID: current.clusterID, generation: current.getGeneration(), isUnavailable: !current.reachesCluster()}
	if l.isUnavailable.Swap(state.isUnavailable) != state.isUnavailable {
		g.config.Logger.Info("reachability of the cluster changed", "reaches_most_leaders", !state.isUnavailable)
	}
	state.isUnavailable = state.isUnavailable || g.checkState(current.membership) != nil
	state.isPartial = state.isUnavailable || !l.sources[0].isCurrent || !l.sources[1].isCurrent
	// Every new leader causes a call, and most change no list.
	inputs := listInputs{l.sources[0].list, l.sources[1].list, state}
	if l.inputs != nil && *l.inputs == inputs {
		return
	}
	l.inputs = &inputs
	merged := make(map[string]string, len(l.merged))
	if state.isPartial {
		maps.Copy(merged, l.merged)
	}
	l.sources[0].list.CopyGateways(merged)
	l.sources[1].list.CopyGateways(merged)
	if !maps.Equal(merged, l.merged) {
		l.merged = merged
		_, isListed := merged[g.config.Address]
		_, isObserver := health.SelectObservers(merged)[g.config.Address]
		l.isPassive.Store(isListed && !isObserver)
	}
	g.directory.setAnnounced(l.merged, state)
}
