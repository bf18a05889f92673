package controller

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"github.com/kiwave/kvgate/internal/adminclient"
	"github.com/kiwave/kvgate/internal/transport"
	"github.com/kiwave/kvgate/internal/wire"
)

const (
	// maxConcurrentUpdates bounds the join and administration requests in progress on one node.
	maxConcurrentUpdates = 256
)

// Service is the control plane on one storage node.
type Service struct {
	config   Config
	pool     *transport.Pool
	metadata *metadataStore
	metrics  *metrics

	ctx         context.Context
	cancel      context.CancelFunc
	updateSlots chan struct{}
	relaySlots  chan struct{}
	statusCalls chan *transport.Call

	// mutex orders the start of a request's goroutine with Close.
	mutex      sync.Mutex
	goroutines sync.WaitGroup
}

// Start returns a running Service.
func Start(config Config) *Service {
	config = config.withDefaults()
	pool := transport.NewPool(transport.ChannelOptions{Network: config.Network})
	s := &Service{
		config:      config,
		pool:        pool,
		metadata:    newMetadataStore(config.Node, pool),
		metrics:     newMetrics(),
		updateSlots: make(chan struct{}, maxConcurrentUpdates),
		relaySlots:  make(chan struct{}, maxConcurrentRelays),
		statusCalls: make(chan *transport.Call, maxQueuedStatusCalls),
	}
	s.ctx, s.cancel = context.WithCancel(context.Background())
	if config.Registerer != nil {
		config.Registerer.MustRegister(s.metrics)
	}
	s.goroutines.Go(s.serveStatusCalls)
	s.goroutines.Go(s.runControlLoop)
	return s
}

// Close stops the Service and waits for its goroutines. Later requests are refused.
func (s *Service) Close() {
	s.mutex.Lock()
	s.cancel()
	s.mutex.Unlock()
	s.goroutines.Wait()
	s.pool.Close()
	if s.config.Registerer != nil {
		s.config.Registerer.Unregister(s.metrics)
	}
}

// Handle serves METHOD_JOIN, METHOD_CLUSTER_ADMIN, METHOD_CLUSTER_STATUS and METHOD_RELAY. It does not block.
func (s *Service) Handle(call *transport.Call) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.ctx.Err() != nil {
		call.Fail(errors.New("the node is shutting down"))
		return
	}
	switch call.Method {
	case wire.Method_METHOD_JOIN:
		request := &wire.JoinRequest{}
		s.startUpdate(call, request, func(ctx context.Context) (*wire.ClusterState, error) { return s.joinNode(ctx, request) })
	case wire.Method_METHOD_CLUSTER_ADMIN:
		request := &wire.ClusterAdminRequest{}
		s.startUpdate(call, request, func(ctx context.Context) (*wire.ClusterState, error) { return s.administerCluster(ctx, request) })
	case wire.Method_METHOD_CLUSTER_STATUS:
		select {
		case s.statusCalls <- call:
		default:
			call.Reply(&wire.ClusterStatus{Error: fmt.Sprintf("%d status requests are already waiting", maxQueuedStatusCalls)})
		}
	case wire.Method_METHOD_RELAY:
		s.startRelay(call)
	default:
		call.Fail(fmt.Errorf("the controller does not serve method=%s", call.Method))
	}
}

// startUpdate decodes the call into request and answers it with the result of update.
func (s *Service) startUpdate(call *transport.Call, request interface{ UnmarshalVT([]byte) error }, update func(context.Context) (*wire.ClusterState, error)) {
	select {
	case s.updateSlots <- struct{}{}:
	default:
		call.Reply(wire.NewAdminFailure(wire.CodeOverloaded, "%d cluster updates are already in progress", maxConcurrentUpdates))
		return
	}
	s.goroutines.Go(func() {
		defer func() { <-s.updateSlots }()
		if err := request.UnmarshalVT(call.Payload); err != nil {
			call.CloseConnection()
			return
		}
		if s.config.Node.ClusterState() == nil {
			call.Reply(newAdminResponse(nil, adminclient.ErrNotMember))
			return
		}
		ctx, cancel := context.WithTimeout(s.ctx, adminclient.UpdateTimeout)
		defer cancel()
		call.Reply(newAdminResponse(update(ctx)))
	})
}

func newAdminResponse(state *wire.ClusterState, err error) *wire.AdminResponse {
	if err == nil {
		return &wire.AdminResponse{State: state}
	}
	code := wire.CodeUnavailable
	if rejection, ok := errors.AsType[*wire.RequestError](err); ok {
		code = rejection.Code
	} else if errors.Is(err, adminclient.ErrOutcomeUnknown) {
		code = wire.CodeOutcomeUnknown
	}
	return wire.NewAdminFailure(code, "%v", err)
}
