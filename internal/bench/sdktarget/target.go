// Package sdktarget drives kvgate through its public SDK, as a product service would.
//
// Only errors for which the SDK guarantees that nothing was applied become target.Refused.
package sdktarget

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"sync"

	"github.com/kiwave/kvgate/client"
	"github.com/kiwave/kvgate/internal/bench/target"
	"github.com/kiwave/kvgate/internal/security"
)

// Submission is how a stage is passed to the SDK. A stage of one call is always a single call.
type Submission string

// The submissions.
const (
	// SubmitBatch sends a stage as one explicit client.Batch.
	SubmitBatch Submission = "batch"
	// SubmitUnordered is SubmitBatch with client.Batch.Unordered, which a stage allows, since its calls are concurrent.
	SubmitUnordered Submission = "unordered"
	// SubmitCalls makes each call on its own goroutine, and leaves batching to the SDK.
	SubmitCalls Submission = "calls"
)

// Config describes a set of SDK clients.
type Config struct {
	// Client is the configuration of every instance. Its Tenant is the prefix of the tenant names.
	Client      client.Config
	Access      security.TenantAccess
	ClientCount int
	// TenantCount is the number of tenants, which are assigned to the clients in rotation.
	TenantCount int
	// Tenants, if set, has the number of each client's tenant instead.
	Tenants    []int
	Submission Submission
}

// Target is a set of SDK clients.
type Target struct {
	clients    []*client.Client
	submission Submission
}

// Dial connects every client.
func Dial(ctx context.Context, config Config) (*Target, error) {
	t := &Target{submission: config.Submission}
	for index := range config.ClientCount {
		clientConfig := config.Client
		tenant := index % config.TenantCount
		if config.Tenants != nil {
			tenant = config.Tenants[index]
		}
		clientConfig.Tenant += strconv.Itoa(tenant)
		instance, err := client.Dial(ctx, config.Access.Apply(clientConfig))
		if err != nil {
			return nil, errors.Join(fmt.Errorf("connect to gateways %v: %w", clientConfig.Seeds, err), t.Close())
		}
		t.clients = append(t.clients, instance)
	}
	return t, nil
}

// Clients returns the instances, for their statistics.
func (t *Target) Clients() []*client.Client { return t.clients }

// FrameCount implements target.Target.
func (t *Target) FrameCount() (count uint64) {
	for _, instance := range t.clients {
		count += instance.Stats().Frames
	}
	return count
}

// CountCalls returns the calls so far, and how many of them the SDK hedged.
func (t *Target) CountCalls() (callCount, hedgeCount uint64) {
	for _, instance := range t.clients {
		stats := instance.Stats()
		callCount, hedgeCount = callCount+stats.Calls, hedgeCount+stats.Hedges
	}
	return callCount, hedgeCount
}

// AddGatewayLoads implements target.Fleet.
func (t *Target) AddGatewayLoads(loads map[string]target.GatewayLoad) {
	for _, instance := range t.clients {
		for address, stats := range instance.Stats().Gateways {
			loads[address] = loads[address].Add(target.GatewayLoad{FrameCount: stats.Frames, OutstandingCallSeconds: stats.OutstandingCallSeconds})
		}
	}
}

// Close closes every client.
func (t *Target) Close() (err error) {
	for _, instance := range t.clients {
		err = errors.Join(err, instance.Close())
	}
	return err
}

// NewExecutor implements target.Target.
func (t *Target) NewExecutor() target.Executor {
	return &executor{target: t, batch: client.Batch{Unordered: t.submission == SubmitUnordered}}
}

// StageSender sends stages as batches through clients that the caller manages. The zero value is
// ready for use by one goroutine.
type StageSender struct{ executor executor }

// SendStage is target.Executor.ExecuteStage on instance.
func (s *StageSender) SendStage(ctx context.Context, instance *client.Client, calls []target.Call) {
	s.executor.client = instance
	s.executor.ExecuteStage(ctx, calls)
}

type executor struct {
	// target is nil in a StageSender.
	target *Target
	client *client.Client
	batch  client.Batch
	// items backs the pages of the current stage.
	items []target.Item
}

func (e *executor) BeginAction(ctx context.Context, clientKey int) context.Context {
	e.JoinAction(ctx, clientKey)
	return client.WithAction(ctx)
}

// JoinAction implements target.ActionJoiner. The context carries the action from client to client.
func (e *executor) JoinAction(_ context.Context, clientKey int) {
	e.client = e.target.clients[clientKey%len(e.target.clients)]
}

func (e *executor) ExecuteStage(ctx context.Context, calls []target.Call) {
	e.items = e.items[:0]
	if e.target != nil && len(calls) == 1 && calls[0].RequestID == "" {
		result := e.executeCall(ctx, &calls[0])
		calls[0].Result = e.convertResult(&result)
		return
	}
	submit := e.submitBatch
	if e.target != nil && e.target.submission == SubmitCalls {
		submit = e.submitCalls
	}
	results, err := submit(ctx, calls)
	for index := range calls {
		if err != nil {
			// The batch exceeded a limit, so nothing was sent.
			calls[index].Result = target.Result{Status: target.Refused, Err: err}
		} else {
			calls[index].Result = e.convertResult(&results[index])
		}
	}
}

func (e *executor) submitBatch(ctx context.Context, calls []target.Call) ([]client.Result, error) {
	e.batch.Reset()
	for index := range calls {
		call := &calls[index]
		key := client.Key{Partition: call.Partition, Sort: call.Sort}
		switch call.Kind {
		case target.Get:
			e.batch.Get(key)
		case target.Put:
			options := getPutOptions(call)
			e.batch.Put(key, call.Value, options[:]...)
		case target.Delete:
			e.batch.Delete(key, getRequestIDOption(call))
		case target.Increment:
			e.batch.Increment(key, call.Delta, getRequestIDOption(call))
		case target.Scan:
			e.batch.ScanPage(call.Partition, getScanOptions(call))
		}
	}
	return e.client.Do(ctx, &e.batch)
}

func (e *executor) submitCalls(ctx context.Context, calls []target.Call) ([]client.Result, error) {
	results := make([]client.Result, len(calls))
	var group sync.WaitGroup
	for index := range calls {
		group.Go(func() { results[index] = e.executeCall(ctx, &calls[index]) })
	}
	group.Wait()
	return results, nil
}

func (e *executor) executeCall(ctx context.Context, call *target.Call) client.Result {
	key := client.Key{Partition: call.Partition, Sort: call.Sort}
	switch call.Kind {
	case target.Get:
		item, err := e.client.Get(ctx, key)
		return client.Result{Value: item.Value, Version: item.Version, Err: err}
	case target.Put:
		options := getPutOptions(call)
		version, err := e.client.Put(ctx, key, call.Value, options[:]...)
		return client.Result{Version: version, Err: err}
	case target.Delete:
		return client.Result{Err: e.client.Delete(ctx, key)}
	case target.Increment:
		value, version, err := e.client.Increment(ctx, key, call.Delta)
		return client.Result{Value: strconv.AppendInt(nil, value, 10), Version: version, Err: err}
	default:
		page, err := e.client.ScanPage(ctx, call.Partition, getScanOptions(call))
		return client.Result{Items: page.Items, NextCursor: page.NextCursor, Err: err}
	}
}

func getRequestIDOption(call *target.Call) client.WriteOption {
	if call.RequestID == "" {
		return client.WriteOption{}
	}
	return client.WithRequestID(call.RequestID)
}

func getPutOptions(call *target.Call) (options [3]client.WriteOption) {
	options[2] = getRequestIDOption(call)
	if call.TTL > 0 {
		options[0] = client.WithTTL(call.TTL)
	}
	if call.IfVersion != 0 {
		options[1] = client.IfVersion(call.IfVersion)
	}
	return options
}

func getScanOptions(call *target.Call) client.ScanOptions {
	return client.ScanOptions{Limit: call.Limit, Reverse: true}
}

func (e *executor) convertResult(result *client.Result) target.Result {
	switch err := result.Err; {
	case err == nil:
	case errors.Is(err, client.ErrNotFound):
		return target.Result{Status: target.NotFound}
	case errors.Is(err, client.ErrConditionFailed):
		return target.Result{Status: target.ConditionFailed}
	case errors.Is(err, client.ErrRefused):
		refusal, ok := errors.AsType[*client.Error](err)
		return target.Result{Status: target.Refused, Err: err, HasRetryHint: ok && refusal.RetryAfter > 0}
	default:
		return target.Result{Status: target.Unknown, Err: err}
	}
	start := len(e.items)
	for _, item := range result.Items {
		e.items = append(e.items, target.Item{Sort: item.SortKey, Value: item.Value})
	}
	return target.Result{
		Status: target.OK, Value: result.Value, Version: result.Version,
		Items: e.items[start:], HasMore: result.NextCursor != "",
	}
}
