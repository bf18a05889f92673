package client

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/kiwave/kvgate/internal/balancer"
	"github.com/kiwave/kvgate/internal/contexttime"
	"github.com/kiwave/kvgate/internal/jitter"
	"github.com/kiwave/kvgate/internal/transport"
	"github.com/kiwave/kvgate/internal/wire"
)

// A read of changes can wait for seconds, so it is no execution: it is never hedged, and its duration tells the balancer nothing.

const (
	// firstChangeTimeout is the time that a gateway has besides the wait. It doubles each time that it passes.
	firstChangeTimeout = 2 * time.Second
	// changeTimeoutMargin lets the gateway's own answer arrive first.
	changeTimeoutMargin = 200 * time.Millisecond
)

// ExecuteChangeRead sends request with the client's failover and retries. It serves kvgate's own protocol adapters; applications
// use ReadChanges. The header's namespace and tenant default to the client's.
func (c *Client) ExecuteChangeRead(ctx context.Context, request *wire.ReadChangesRequest) *wire.ReadChangesResponse {
	response, _ := c.executeChangeRead(ctx, request)
	return response
}

// executeChangeRead also returns the context error or ErrClosed that has ended the read, or nil.
func (c *Client) executeChangeRead(ctx context.Context, request *wire.ReadChangesRequest) (_ *wire.ReadChangesResponse, cause error) {
	header, now := request.Header, time.Now()
	header.Namespace = cmp.Or(header.Namespace, c.namespace)
	header.Tenant = cmp.Or(header.Tenant, c.core.config.Tenant)
	header.TraceParent = cmp.Or(header.TraceParent, findTraceParent(ctx))
	if failure := cmp.Or(wire.ValidateRequest(header), request.Validate()); failure != nil {
		return &wire.ReadChangesResponse{Failure: failure}, nil
	}
	waitEnd := now.Add(request.GetWait())
	deadline := computeDeadline(ctx, waitEnd, header.TimeoutUs)
	if lastWaitEnd := deadline.Add(-min(deadline.Sub(now)/4, firstChangeTimeout)); lastWaitEnd.Before(waitEnd) {
		waitEnd = lastWaitEnd
	}
	ctx, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()

	var backend *balancer.Backend
	failure := &wire.Result{Code: wire.CodeDeadlineExceeded}
	timeout, refusedCount, deniedCount := firstChangeTimeout, 0, 0
	for failureCount := 1; ctx.Err() == nil; failureCount++ {
		var channel *transport.Channel
		if backend, channel = c.core.fleet.selectChannel(backend); channel == nil {
			return &wire.ReadChangesResponse{Failure: newUnavailableResult("the client is closed")}, ErrClosed
		}
		request.SetWait(time.Until(waitEnd))
		header.SetTimeout(min(timeout, time.Until(deadline)-request.GetWait()))
		response, err := c.core.callForChanges(ctx, channel, request)
		pause := min(failoverBackoff*time.Duration(max(failureCount-immediateFailovers, 0)), maxFailoverBackoff)
		switch denial := transport.FindDenial(err); {
		case err == nil && !response.Failure.GetCode().IsRetryable():
			return response, nil
		case err == nil:
			failure, pause = response.Failure, response.Failure.RetryAfter()
			if refusedCount++; refusedCount >= c.core.config.MaxAttempts || pause >= time.Until(deadline) {
				return response, nil
			}
		case ctx.Err() != nil:
		case denial != nil:
			failure = wire.NewFailure(denial.Code, "gateway=%s: %v", backend.Address(), err)
			if deniedCount++; deniedCount >= maxDeniedFrames {
				return &wire.ReadChangesResponse{Failure: failure}, nil
			}
		default:
			failure = newUnavailableResult("gateway=%s: %v", backend.Address(), err)
			c.core.fleet.suspectGateway(backend)
		}
		if errors.Is(err, context.DeadlineExceeded) || failure.Code == wire.CodeDeadlineExceeded {
			timeout = min(2*timeout, wire.MaxTimeout)
		}
		contexttime.Sleep(ctx, jitter.Lengthen(pause))
	}
	return &wire.ReadChangesResponse{Failure: failure}, ctx.Err()
}

// callForChanges makes one attempt.
func (c *core) callForChanges(
	ctx context.Context, channel *transport.Channel, request *wire.ReadChangesRequest,
) (*wire.ReadChangesResponse, error) {
	ctx, cancel := context.WithTimeout(ctx, request.GetWait()+request.Header.Timeout()+changeTimeoutMargin)
	defer cancel()
	request.Header.ClusterId = c.fleet.cluster.id.Load()
	request.Header.MinGeneration = c.fleet.cluster.generation.Load()
	response := &wire.ReadChangesResponse{}
	if err := channel.Call(ctx, wire.Method_METHOD_READ_CHANGES, request, response); err != nil {
		return nil, err
	}
	return response, c.fleet.cluster.observe(response.Load.GetClusterId(), response.Load.GetGeneration())
}

// selectChannel returns a gateway other than previous if there is one, or nil once the client is closed.
func (f *fleet) selectChannel(previous *balancer.Backend) (*balancer.Backend, *transport.Channel) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.isClosed {
		return nil, nil
	}
	now := time.Now()
	backend, _ := f.balancer.Pick(now, previous)
	// A client that only follows changes learns of the gateways' recovery from these probes alone.
	if stale := f.balancer.NextProbe(now); stale != nil {
		f.sendProbeLocked(now, stale)
	}
	return backend, f.openLocked(backend).channel
}

// suspectGateway makes the balancer avoid backend until it answers a probe.
func (f *fleet) suspectGateway(backend *balancer.Backend) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if now := time.Now(); !f.isClosed && f.isReadyLocked(backend) && f.balancer.Suspect(now, backend) {
		f.sendProbeLocked(now, backend)
	}
}
