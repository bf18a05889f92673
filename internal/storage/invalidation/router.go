package invalidation

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/kiwave/kvgate/internal/transport"
	"github.com/kiwave/kvgate/internal/wire"
)

// relayDuration is how long a third node carries the calls to a node after a direct one has failed.
const relayDuration = 5 * time.Second

// router sends the log's requests. Without its relays, one cut link to the log's leader would block a node's writes.
type router struct {
	service *Service
	// pool has its own connections, so that no snapshot delays a request.
	pool *transport.Pool

	mutex sync.Mutex
	// relayUntil is by node ID.
	relayUntil map[uint64]time.Time
}

func (r *router) initialize(service *Service) {
	r.service = service
	r.relayUntil = map[uint64]time.Time{}
	r.pool = transport.NewPool(transport.ChannelOptions{
		Network: service.config.Network, Loops: service.config.Loops, OnSilence: service.CheckConnections, CountsIdleTime: true,
	})
}

func (r *router) preferRelay(nodeID uint64, isPreferred bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	delete(r.relayUntil, nodeID)
	if isPreferred {
		r.relayUntil[nodeID] = time.Now().Add(relayDuration)
	}
}

// selectHop returns the node that gets the request for nodeID first.
func (r *router) selectHop(state *wire.ClusterState, nodeID uint64) *wire.Node {
	r.mutex.Lock()
	usesRelay := time.Now().Before(r.relayUntil[nodeID])
	r.mutex.Unlock()
	if usesRelay {
		relays := slices.DeleteFunc(slices.Clone(state.Nodes), func(node *wire.Node) bool {
			return node.IsRetired() || node.Id == nodeID || node.Id == r.service.config.NodeID
		})
		if len(relays) > 0 {
			return relays[rand.IntN(len(relays))]
		}
	}
	return state.FindNode(nodeID)
}

// call completes request with its sender, and returns the response, or nil. After a failure the next call takes the other kind of route.
func (r *router) call(ctx context.Context, request *wire.CacheLogRequest) *wire.CacheLogResponse {
	s := r.service
	state := s.host.ClusterState()
	request.ClusterId = state.ClusterId
	request.FromNodeId = s.config.NodeID
	if request.ToNodeId == s.config.NodeID {
		return r.callLocally(ctx, request)
	}
	hop := r.selectHop(state, request.ToNodeId)
	response := r.callNode(ctx, hop, request)
	if response.SizeVT() == 0 && !errors.Is(ctx.Err(), context.Canceled) {
		r.preferRelay(request.ToNodeId, hop.GetId() == request.ToNodeId && response == nil)
	}
	return response
}

func (r *router) callLocally(ctx context.Context, request *wire.CacheLogRequest) *wire.CacheLogResponse {
	responses := make(chan *wire.CacheLogResponse, 1)
	r.service.serve(request, func(response *wire.CacheLogResponse) { responses <- response })
	select {
	case response := <-responses:
		return response
	case <-ctx.Done():
		return nil
	}
}

// callNode accepts a nil node.
func (r *router) callNode(ctx context.Context, node *wire.Node, request *wire.CacheLogRequest) *wire.CacheLogResponse {
	response := &wire.CacheLogResponse{}
	if node == nil || r.pool.Get(r.service.host.FindAddress(node)).Call(ctx, wire.Method_METHOD_CACHE_LOG, request, response) != nil {
		return nil
	}
	return response
}

// forward calls reply once, with an empty response after a failure.
func (r *router) forward(request *wire.CacheLogRequest, reply func(*wire.CacheLogResponse)) {
	s := r.service
	if request.IsRelayed || !s.config.Scope.Spawn(func() {
		ctx, cancel := context.WithTimeout(s.config.Scope.Context(), maxInvalidationWait)
		defer cancel()
		request.IsRelayed = true
		response := r.callNode(ctx, s.host.ClusterState().FindNode(request.ToNodeId), request)
		if response == nil {
			response = &wire.CacheLogResponse{}
		}
		reply(response)
	}) {
		reply(&wire.CacheLogResponse{})
	}
}
