package gateway

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/kiwave/kvgate/internal/admission"
	"github.com/kiwave/kvgate/internal/quota"
	"github.com/kiwave/kvgate/internal/tracing"
	"github.com/kiwave/kvgate/internal/transport"
	"github.com/kiwave/kvgate/internal/wire"
)

const (
	// unavailableRetryAfter is the hint of a refusal whose end the gateway cannot estimate.
	unavailableRetryAfter = 100 * time.Millisecond
	spanName              = "kvgate.gateway/Execute"
)

// checkAddressee makes a caller that expects a storage node at this address try another one. Only clients name a namespace.
func checkAddressee(request *wire.Request) *wire.Result {
	if request.Namespace == "" {
		return wire.NewFailure(wire.CodeNotLeader, "the request has no namespace name, and this is a gateway, not a storage node")
	}
	return nil
}

func (g *Gateway) handleExecute(call *transport.Call) {
	// Reserve applies the stricter share of a new action, once that is known.
	decoding := quota.Charge{Pool: g.limiter.Requests, Tenant: &call.GetTenant().Requests, IsInProgress: true}
	if refusal := g.reserveDecoding(call, &decoding); refusal != nil {
		call.Reply(g.newFailureResponse(time.Now(), refusal))
		return
	}
	request, err := call.Arena.DecodeClientRequest(call.Payload)
	decoding.Release()
	switch {
	case err == nil:
		if failure := cmp.Or(call.Grant.AuthorizeRequest(request), checkAddressee(request)); failure != nil {
			call.Reply(g.newFailureResponse(time.Now(), failure))
			return
		}
		tenant := g.limiter.GetTenant(request.Tenant)
		call.SetTenant(tenant)
		results := &quota.Charge{Pool: g.limiter.Responses, Tenant: &tenant.Responses, Peer: call.AssignTenant(&tenant.Responses), IsInProgress: request.ActionInProgress}
		arena := call.Arena
		if arena == nil {
			arena = &wire.Arena{}
		}
		held := resources{tenant: tenant, resultCharge: results, arena: arena}
		g.startRequest(request, call.ReceivedAt, call.ReceivedAt.Add(request.Timeout()), len(call.Payload), held, func(response *wire.Response) {
			g.view.Load().describeCluster(response.Load)
			call.SetReservedBytes(results.Size())
			call.Reply(response)
			results.Release()
			arena.Release()
		})
	case errors.Is(err, wire.ErrTooManyOperations), errors.Is(err, wire.ErrFieldTooLarge):
		call.Reply(g.newFailureResponse(time.Now(), wire.NewFailure(wire.CodeTooLarge, "%v", err)))
	case errors.Is(err, wire.ErrNestingTooDeep):
		call.Reply(g.newFailureResponse(time.Now(), wire.NewFailure(wire.CodeInvalidArgument, "%v", err)))
	default:
		call.CloseConnection()
	}
}

func (g *Gateway) executeOnce(ctx context.Context, request *wire.Request, receivedAt, deadline time.Time, results *quota.Charge) *wire.Response {
	sizeBytes := request.SizeVT()
	held := resources{tenant: g.limiter.GetTenant(request.Tenant), isRequestCharged: sizeBytes > quota.MaxSmallBytes,
		resultCharge: results}
	return g.executeWithResources(ctx, request, receivedAt, deadline, sizeBytes, held)
}

func (g *Gateway) executeWithResources(
	ctx context.Context, request *wire.Request, receivedAt, deadline time.Time, sizeBytes int, held resources,
) *wire.Response {
	if ctx.Err() != nil {
		return g.refuseAsUnavailable(time.Now(), request.Tenant, causeCancelled, len(request.Operations), "the request was cancelled before it was sent")
	}
	responses := make(chan *wire.Response, 1)
	execution := g.startRequest(request, receivedAt, deadline, sizeBytes, held, func(response *wire.Response) { responses <- response })
	select {
	case response := <-responses:
		return response
	case <-ctx.Done():
		if execution != nil {
			execution.abort("the request was cancelled")
		}
		return <-responses
	}
}

// startRequest calls reply exactly once. It returns nil if the request was not admitted.
func (g *Gateway) startRequest(request *wire.Request, receivedAt, deadline time.Time, sizeBytes int, held resources, reply func(*wire.Response)) *execution {
	now := time.Now()
	e := &execution{resources: held, reply: reply}
	e.gateway, e.request, e.receivedAt, e.deadline = g, request, receivedAt, deadline
	e.span = tracing.StartSpan(g.config.Tracer, spanName, request, receivedAt)
	if response := g.admit(now, e, sizeBytes); response == unknownNamespaceResponse {
		g.answerUnknownNamespace(now, e, sizeBytes)
		return nil
	} else if response != nil {
		e.span.End(response, e.getQueueDelay(now))
		reply(response)
		return nil
	}
	e.start(now)
	return e
}

// admit returns the response of a request that fails as a whole, or unknownNamespaceResponse. Otherwise it
// sets e.info, e.namespace and the request's shard key.
func (g *Gateway) admit(now time.Time, e *execution, sizeBytes int) *wire.Response {
	request := e.request
	callCount := 0
	for _, operation := range request.Operations {
		callCount += operation.CountCommands()
	}
	e.callCount, e.schedulerDelay = callCount, g.scheduler.RecordCalls(callCount)
	g.admission.ObserveDelay(now, admission.Queue, e.getQueueDelay(now))
	e.tenantMeter = g.countArrival(now, request, callCount, e.getQueueDelay(now))

	if failure := wire.ValidateRequest(request); failure != nil {
		return g.newFailureResponse(now, failure)
	}
	view := g.view.Load()
	members := view.membership
	if members.version == 0 {
		return g.refuseAsUnavailable(now, request.Tenant, causeNotReady, callCount, "the gateway has not reached the cluster yet")
	}
	if request.ClusterId != 0 && request.ClusterId != members.clusterID {
		return g.newFailureResponse(now, wire.NewRefusal(wire.CodeUnavailable, unavailableRetryAfter,
			fmt.Sprintf("the gateway belongs to cluster_id=%016x, not %016x", members.clusterID, request.ClusterId)))
	}
	if err := g.checkGeneration(members, request.MinGeneration); err != nil {
		g.countRefusals(request.Tenant, causeNotReady, callCount)
		response := g.newFailureResponse(now, wire.NewRefusal(wire.CodeUnavailable, unavailableRetryAfter, err.Error()))
		// Only this client's balancer must avoid the gateway.
		response.Load.UnavailableRatio = 1
		return response
	}
	namespace, found := members.settings.namespaces[request.Namespace]
	if !found {
		return unknownNamespaceResponse
	}
	e.namespace = namespace
	request.ShardKey = namespace.ShardKey
	e.info = view.newRequestInfo(request)
	e.findLeaders(now, view)
	shedding, timeout := g.computeShedLevels(now, view, &e.info, &e.leaders), e.deadline.Sub(now)
	g.levels.RecordShedding(now, e.info.Flow, shedding.applied)
	if cause, refusal := g.findRefusal(now, &e.info, shedding, timeout); refusal != nil {
		e.countRefusals(cause, callCount)
		load := e.addShedding(g.getLoad(now), view, shedding)
		// An action in progress that only this gateway refuses can continue on another.
		load.IsShed = cause == causeStorage || cause == causeOverload && !e.info.InProgress
		return &wire.Response{Failure: refusal, Load: load}
	}
	if refusal := e.reserveRequest(now, callCount, sizeBytes); refusal != nil {
		return g.newFailureResponse(now, refusal)
	}
	// Only a client that repeats the origin also repeats the level. For another, today's level is the best estimate.
	if e.level = g.levels.LimitClaim(now, e.info.Flow, request.ShedLevel); request.ActionOrigin == 0 {
		e.level = max(e.level, shedding.applied.Level)
	}
	g.admission.RecordWork(now, &e.info, admission.Work{Calls: callCount, Bytes: sizeBytes, Timeout: timeout, Level: e.level})
	return nil
}

func (g *Gateway) refuseAsUnavailable(now time.Time, tenant, cause string, callCount int, message string) *wire.Response {
	g.countRefusals(tenant, cause, callCount)
	if cause != causeCancelled {
		g.unavailable.RecordFrame(now, 1, 1)
	}
	return g.newFailureResponse(now, wire.NewRefusal(wire.CodeUnavailable, unavailableRetryAfter, message))
}

func (g *Gateway) newFailureResponse(now time.Time, failure *wire.Result) *wire.Response {
	return &wire.Response{Failure: failure, Load: g.getLoad(now)}
}

func (g *Gateway) getLoad(now time.Time) *wire.Load {
	return &wire.Load{
		UnavailableRatio:  float32(g.getUnavailableRatio(now)),
		ConcurrencyExcess: float32(g.concurrency.GetComparison(now).Excess),
		OutstandingCalls:  uint32(g.limiter.OutstandingCalls()),
		QueueDelayUs:      uint32(min(g.admission.GetDelay(now, admission.Queue), wire.MaxTimeout).Microseconds()),
	}
}

func countUnavailable(results []*wire.Result) (count int) {
	for _, result := range results {
		if result.Code == wire.CodeUnavailable {
			count++
		}
	}
	return count
}
