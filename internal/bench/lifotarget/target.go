// Package lifotarget is the control arm of the burst scenarios: clients with a conventional
// connection pool behind a layer-4 balancer.
//
// A connection carries one request at a time and lives until a request on it times out. A request
// takes the most recently returned connection, or opens one to a uniformly random gateway. Nothing
// else prefers one gateway to another, so any concentration of load comes from the pool's order.
package lifotarget

import (
	"context"
	"errors"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/kiwave/kvgate/client"
	"github.com/kiwave/kvgate/internal/bench/sdktarget"
	"github.com/kiwave/kvgate/internal/bench/target"
	"github.com/kiwave/kvgate/internal/security"
)

// Spec is the behavior of one client's pool.
type Spec struct {
	// InitialConnections are opened at the start.
	InitialConnections int `yaml:"initial_connections" range:"0,10000"`
	// MaxConnections bounds a pool. Further requests wait for a connection.
	MaxConnections int `yaml:"max_connections" range:"1,10000"`
	// RequestTimeout applies to each attempt, whatever time the action has left.
	RequestTimeout time.Duration `yaml:"request_timeout" range:"1ms,60s"`
	// MaxAttempts is how often a stage that times out is sent, with no backoff and no budget.
	MaxAttempts int `yaml:"max_attempts" range:"1,100"`
}

// Config describes a set of clients.
type Config struct {
	Spec
	Gateways []string
	Access   security.TenantAccess
	// Network, unless nil, replaces TCP.
	Network client.Network
	// TenantCount tenants, named TenantPrefix and a number, are assigned to the clients in rotation.
	TenantPrefix             string
	ClientCount, TenantCount int
}

// Target is a set of clients. It implements target.Fleet.
type Target struct {
	config Config
	pools  []*pool
	meters []target.LoadMeter
}

// Dial returns clients with their initial connections.
func Dial(ctx context.Context, config Config) (*Target, error) {
	t := &Target{config: config, meters: make([]target.LoadMeter, len(config.Gateways))}
	for index := range config.ClientCount {
		added := &pool{
			tenant:  config.TenantPrefix + strconv.Itoa(index%config.TenantCount),
			access:  config.Access,
			network: config.Network,
			slots:   make(chan struct{}, config.MaxConnections),
		}
		t.pools = append(t.pools, added)
		for range min(config.InitialConnections, config.MaxConnections) {
			opened, err := added.openConnection(ctx, config.Gateways)
			if err != nil {
				return nil, errors.Join(err, t.Close())
			}
			added.idle = append(added.idle, opened)
		}
	}
	return t, nil
}

// AddGatewayLoads implements target.Fleet.
func (t *Target) AddGatewayLoads(loads map[string]target.GatewayLoad) {
	for index, address := range t.config.Gateways {
		loads[address] = loads[address].Add(t.meters[index].UpdateLoad(0, target.GatewayLoad{}))
	}
}

// FrameCount implements target.Target.
func (t *Target) FrameCount() (count uint64) {
	for index := range t.meters {
		count += t.meters[index].UpdateLoad(0, target.GatewayLoad{}).FrameCount
	}
	return count
}

// Close closes every connection. No stage may be in progress.
func (t *Target) Close() (err error) {
	for _, pool := range t.pools {
		for _, idle := range pool.idle {
			err = errors.Join(err, idle.client.Close())
		}
	}
	return err
}

// NewExecutor implements target.Target.
func (t *Target) NewExecutor() target.Executor { return &executor{target: t} }

// connection is an SDK client that is confined to one gateway, which leaves it nothing to balance.
type connection struct {
	client       *client.Client
	gatewayIndex int
}

type pool struct {
	access  security.TenantAccess
	network client.Network
	tenant  string
	// slots has an element for each connection in use.
	slots chan struct{}
	mutex sync.Mutex
	idle  []connection
}

func (p *pool) acquireConnection(ctx context.Context, gateways []string) (acquired connection, err error) {
	if err := ctx.Err(); err != nil {
		return acquired, err
	}
	select {
	case p.slots <- struct{}{}:
	case <-ctx.Done():
		return acquired, ctx.Err()
	}
	p.mutex.Lock()
	if last := len(p.idle) - 1; last >= 0 {
		acquired, p.idle = p.idle[last], p.idle[:last]
	}
	p.mutex.Unlock()
	if acquired.client != nil {
		return acquired, nil
	}
	if acquired, err = p.openConnection(ctx, gateways); err != nil {
		<-p.slots
	}
	return acquired, err
}

func (p *pool) openConnection(ctx context.Context, gateways []string) (opened connection, err error) {
	opened.gatewayIndex = rand.IntN(len(gateways))
	opened.client, err = client.Dial(ctx, p.access.Apply(client.Config{
		Seeds: []string{gateways[opened.gatewayIndex]}, Tenant: p.tenant, Network: p.network, DisableDiscovery: true,
		MaxAttempts: 1, MaxConnectionAge: 365 * 24 * time.Hour, MaxConnectionRequests: math.MaxInt32,
	}))
	return opened, err
}

func (p *pool) releaseConnection(released connection, isReusable bool) {
	if isReusable {
		p.mutex.Lock()
		p.idle = append(p.idle, released)
		p.mutex.Unlock()
	} else {
		_ = released.client.Close() // The connection is discarded either way.
	}
	<-p.slots
}

type executor struct {
	target *Target
	pool   *pool
	sender sdktarget.StageSender
}

func (e *executor) BeginAction(ctx context.Context, clientKey int) context.Context {
	e.pool = e.target.pools[clientKey%len(e.target.pools)]
	return ctx
}

func (e *executor) ExecuteStage(ctx context.Context, calls []target.Call) {
	writeCount := uint64(0)
	for index := range calls {
		calls[index].Result = target.Result{Status: target.Unknown, Err: ctx.Err()}
		if calls[index].Kind.IsWrite() {
			calls[index].RequestID = client.NewRequestID(calls[index].Partition)
			writeCount++
		}
	}
	for attempt := range e.target.config.MaxAttempts {
		isAnswered, err := e.sendAttempt(ctx, calls, writeCount)
		for index := range calls {
			// The first attempt may still apply after a later one was refused.
			if result := &calls[index].Result; result.Status == target.Refused && attempt > 0 {
				result.Status = target.Unknown
			} else if result.Status == target.Unknown && result.Err == nil {
				result.Err = err
			}
		}
		if isAnswered || err != nil {
			return
		}
	}
}

// sendAttempt returns an error if the action got no connection in time.
func (e *executor) sendAttempt(ctx context.Context, calls []target.Call, writeCount uint64) (isAnswered bool, err error) {
	acquired, err := e.pool.acquireConnection(ctx, e.target.config.Gateways)
	if err != nil {
		return false, err
	}
	requestContext, cancel := context.WithTimeout(context.WithoutCancel(ctx), e.target.config.RequestTimeout)
	defer cancel()
	meter := &e.target.meters[acquired.gatewayIndex]
	meter.UpdateLoad(len(calls), target.GatewayLoad{FrameCount: 1, WriteCount: writeCount})
	e.sender.SendStage(requestContext, acquired.client, calls)
	meter.UpdateLoad(-len(calls), target.GatewayLoad{})
	isAnswered = !slices.ContainsFunc(calls, func(call target.Call) bool { return call.Result.Status == target.Unknown })
	e.pool.releaseConnection(acquired, isAnswered)
	return isAnswered, nil
}
