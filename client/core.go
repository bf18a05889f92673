package client

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"time"

	"github.com/kiwave/kvgate/internal/batchorder"
	"github.com/kiwave/kvgate/internal/seeds"
	"github.com/kiwave/kvgate/internal/transport"
	"github.com/kiwave/kvgate/internal/wire"
)

// core is the state that the clients of all namespaces share. A call passes through it in this
// order: batcher (single calls only), execution, fleet, transport.
type core struct {
	actionCounter actionCounter

	config      Config
	fleet       *fleet
	batcher     batcher
	registry    executionRegistry
	discovery   *discovery
	local       localLoad
	releaseLoad func()
	// lifetime ends when the client is closed.
	lifetime    context.Context
	endLifetime context.CancelFunc
	watcher     sync.WaitGroup
}

func startCore(ctx context.Context, config Config) (*core, error) {
	c := &core{config: config, fleet: newFleet(config)}
	c.local, c.releaseLoad = selectSharedLoad().acquireLoad()
	c.lifetime, c.endLifetime = context.WithCancel(context.Background())
	if _, hasDeadline := ctx.Deadline(); !hasDeadline {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, wire.DefaultTimeout)
		defer cancel()
	}
	c.discovery = &discovery{fleet: c.fleet, seeds: config.Seeds, usesSeedsOnly: config.DisableDiscovery}
	c.fleet.cluster.id.Store(config.ClusterID)
	if err := c.discovery.fetchFirstList(ctx); err != nil {
		c.close()
		if denial := transport.FindDenial(err); denial != nil {
			return nil, newError(wire.NewFailure(denial.Code, "%s", denial.Message), nil, nil)
		}
		if errors.Is(err, seeds.ErrConflict) || errors.Is(err, wire.ErrUnsupportedRelease) {
			return nil, newError(newUnavailableResult("Seeds=%q: %v", config.Seeds, err), nil, errors.Join(err, ctx.Err()))
		}
		return nil, newError(newUnavailableResult("no gateway in Seeds=%q answered: %v", config.Seeds, err), nil, ctx.Err())
	}
	c.watcher.Go(func() { c.discovery.watch(c.lifetime) })
	return c, nil
}

// close stops the fleet first, so that nothing is sent once any call has returned ErrClosed.
func (c *core) close() {
	c.fleet.close()
	c.endLifetime()
	c.registry.abortAll()
	c.watcher.Wait()
	c.releaseLoad()
}

// Execute sends request with the client's balancing and retries, and returns one result per
// operation. It serves kvgate's own protocol adapters; applications use the typed methods.
//
// The request's namespace and tenant default to the client's, and its action and trace parent to
// those of ctx. The earlier of its timeout and the deadline of ctx applies. A write without a request
// ID gets one in place. Reads are fetched until all are served, whatever MaxResponseBytes says.
func (c *Client) Execute(ctx context.Context, request *wire.Request) *wire.Response {
	return c.ExecuteBounded(ctx, request, 0)
}

// ExecuteBounded is Execute, but once it holds maxResultBytes of results it answers the remaining reads
// CODE_TOO_LARGE. 0 means no limit. With a limit, results may alias the request's values and scan pages have
// their items encoded. Reads are refused once the wire.ResultReserver of ctx, if any, does not cover a response.
func (c *Client) ExecuteBounded(ctx context.Context, request *wire.Request, maxResultBytes int) *wire.Response {
	if failure := wire.ValidateRequest(request); failure != nil {
		return &wire.Response{Failure: failure}
	}
	if request.Namespace == "" {
		request.Namespace = c.namespace
	}
	if request.Tenant == "" {
		request.Tenant = c.core.config.Tenant
	}
	states, run, failure := c.core.executeBatch(ctx, nil, request, batchOptions{maxResultBytes: maxResultBytes})
	if failure != nil {
		return &wire.Response{Failure: failure}
	}
	response := &wire.Response{Results: make([]*wire.Result, len(states)), Load: run.action.describeAdmission()}
	for index := range states {
		response.Results[index] = states[index].result
	}
	return response
}

var statePool wire.MessagePool[operationState]

type batchOptions struct {
	// argumentFailures is nil or has a result, possibly nil, for each operation.
	argumentFailures []*wire.Result
	maxResultBytes   int
	isUnordered      bool
}

// executeBatch runs request in frames of its own and returns the final state of each operation, in arena.
// If request has too many stages, it sends nothing and returns only that failure.
func (c *core) executeBatch(ctx context.Context, arena *wire.Arena, request *wire.Request, options batchOptions) ([]operationState, *execution, *wire.Result) {
	now := time.Now()
	deadline := computeDeadline(ctx, now, request.TimeoutUs)
	var schedule *batchorder.Schedule
	if !options.isUnordered {
		schedule = batchorder.Plan(request.Operations)
	}
	if schedule != nil {
		if failure := schedule.CheckStageCount(deadline.Sub(now)); failure != nil {
			return nil, nil, failure
		}
		// A late answer to any stage may still use the states.
		arena, schedule.SharesValues = nil, options.maxResultBytes > 0
	}
	states := statePool.Structs.Allocate(arena, len(request.Operations))
	traceParent := cmp.Or(request.TraceParent, findTraceParent(ctx))
	run := c.newExecution(request.Namespace, findRequestAction(ctx, request), traceParent, deadline)
	run.tenant, run.isOrdered, run.done = request.Tenant, !options.isUnordered, make(chan struct{})
	if run.maxResultBytes, run.arena = options.maxResultBytes, arena; run.maxResultBytes > 0 {
		run.reserveResults = wire.GetResultReserver(ctx)
	}
	run.states = statePool.Pointers.Allocate(arena, len(states))[:0]
	for index, operation := range request.Operations {
		state := &states[index]
		if options.argumentFailures != nil {
			state.result = options.argumentFailures[index]
		}
		if state.prepare(&c.fleet.clock, now, operation) {
			run.states = append(run.states, state)
		}
	}
	if schedule != nil {
		run.runInStages(ctx, schedule, states)
	} else {
		run.runToCompletion(ctx)
	}
	return states, run, nil
}

func findRequestAction(ctx context.Context, request *wire.Request) *action {
	if request.ActionId == 0 && request.Priority == 0 {
		return findAction(ctx)
	}
	return convertToAction(request)
}

// computeDeadline returns the earlier of the deadline of ctx and timeoutUs, where 0 means none.
func computeDeadline(ctx context.Context, now time.Time, timeoutUs uint32) time.Time {
	deadline, hasDeadline := ctx.Deadline()
	timeout := wire.DefaultTimeout
	if timeoutUs != 0 {
		timeout = time.Duration(timeoutUs) * time.Microsecond
	} else if hasDeadline {
		timeout = wire.MaxTimeout
	}
	if limit := now.Add(timeout); !hasDeadline || limit.Before(deadline) {
		return limit
	}
	return deadline
}
