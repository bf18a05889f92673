package gateway

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/kiwave/kvgate/internal/admission"
	"github.com/kiwave/kvgate/internal/balancer"
	"github.com/kiwave/kvgate/internal/gateway/rowcache"
	"github.com/kiwave/kvgate/internal/quota"
	"github.com/kiwave/kvgate/internal/schedulerdelay"
	"github.com/kiwave/kvgate/internal/telemetry"
	"github.com/kiwave/kvgate/internal/topology"
	"github.com/kiwave/kvgate/internal/transport"
	"github.com/kiwave/kvgate/internal/wire"
)

// Gateway serves client requests. It is safe for concurrent use.
type Gateway struct {
	config      Config
	id          uint64
	admission   *admission.Controller
	levels      admission.LevelHistory
	unavailable balancer.UnavailabilityMeter
	metrics     *metrics
	telemetry   telemetry.Recorder
	scheduler   *schedulerdelay.Monitor
	limiter     *quota.Limiter
	largeReads  *quota.Scheduler
	directory   *directory
	prober      nodeProber
	outages     outageTable
	clock       wire.ClusterClock
	concurrency balancer.ConcurrencyMeter
	startedAt   time.Time

	view atomic.Pointer[view]
	// viewMutex serializes the writers of view.
	viewMutex   sync.Mutex
	viewChanged chan struct{}
	// tenantsChanged has capacity 1, and wakes runUsageReports.
	tenantsChanged chan struct{}
	// seedChannels reach the seeds that the cluster state does not list under the same address.
	seedChannels *transport.Pool
	// silenceDetected has capacity 1, and tells the cluster state's poll to check its source.
	silenceDetected chan struct{}
	// storageSheddingUntil is when every node's report has expired, relative to startedAt.
	storageSheddingUntil atomic.Int64
	actionStartCount     atomic.Uint64
	startFanOut          fanOutMeter
	// fullShardsUntil is the same for the nodes' fullShards.
	fullShardsUntil atomic.Int64
	hotPartitions   hotPartitionSet
	cache           *rowcache.Cache
	// parked counts the requests that wait for a leader.
	parked        quota.Destination
	stateChecks   singleflight.Group
	changeWaiters changeWaiters
	changePages   *quota.Scheduler

	// ctx ends at Close, and announcement at Withdraw or Close.
	ctx              context.Context
	cancel           context.CancelFunc
	announcement     context.Context
	stopAnnouncement context.CancelFunc
	// isInitialPolicyChecked is set by the first CheckPolicy that allows a request after hasBeenListed.
	isInitialPolicyChecked atomic.Bool
	hasBeenListed          atomic.Bool
	isInitialPolicyStarted atomic.Bool
	initialPolicyDone      chan struct{}
	closeOnce              sync.Once
	goroutines             sync.WaitGroup

	// stateMutex serializes the changes of the membership. It is acquired before viewMutex.
	stateMutex sync.Mutex

	// mutex guards executions, and orders additions to it and to goroutines before the end of ctx.
	mutex      sync.Mutex
	executions map[*execution]struct{}
}

// New starts a gateway. It does not wait for the cluster; see Ready.
func New(config Config) (*Gateway, error) {
	config.Limits = config.Limits.WithDefaults(quota.GatewayLimits)
	config.Limits.Disabled = config.Admission.Disabled
	if err := config.validate(); err != nil {
		return nil, err
	}
	config.Seeds = slices.Clone(config.Seeds)
	config.Logger = cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	config.Reads = config.Reads.withDefaults()
	config.MaxParkTime = cmp.Or(config.MaxParkTime, time.Second)
	if config.Network == nil {
		config.Network = transport.TCP
	}
	limits := quota.New(config.Limits)
	config.Admission.GetOutstandingCalls = limits.OutstandingCalls
	g := &Gateway{
		initialPolicyDone: make(chan struct{}),
		config:            config,
		id:                rand.Uint64() | 1,
		admission:         admission.New(config.Admission),
		scheduler:         schedulerdelay.NewMonitor(),
		limiter:           limits,
		directory:         newDirectory(config.Address, config.Zone),
		prober:            nodeProber{tickDue: make(chan struct{}, 1)},
		viewChanged:       make(chan struct{}, 1),
		tenantsChanged:    make(chan struct{}, 1),
		executions:        map[*execution]struct{}{},
	}
	g.largeReads = limits.NewLargeReadScheduler(g.admission.GetSmallRequestDelay)
	g.changePages = quota.NewScheduler(quota.NewOverheadResource(pageCost, g.GetQueueDelay))
	g.seedChannels = transport.NewPool(transport.ChannelOptions{Network: config.Network, OnSilence: g.handleSilence})
	g.silenceDetected = make(chan struct{}, 1)
	g.startedAt, g.hotPartitions.policy = time.Now(), config.Reads.HotPartitions
	g.view.Store(newView(&membership{}, topology.NewRoutingTable()))
	g.cache = rowcache.New(cmp.Or(config.CacheBytes, DefaultCacheBytes))
	g.telemetry.FindNamespace = func(name string) *wire.Namespace { return g.view.Load().settings.namespaces[name] }
	g.metrics = newMetrics(g)
	if err := g.metrics.register(config.Registerer); err != nil {
		return nil, err
	}
	g.ctx, g.cancel = context.WithCancel(context.Background())
	g.announcement, g.stopAnnouncement = context.WithCancel(g.ctx)
	g.startGoroutine(g.watchClusterState)
	g.startGoroutine(g.watchGateways)
	g.startGoroutine(g.rerouteOnViewChange)
	g.startGoroutine(g.runProber)
	g.startGoroutine(g.runUsageReports)
	g.startGoroutine(g.runUsageArchiving)
	g.startGoroutine(func() { g.scheduler.Run(g.ctx) })
	return g, nil
}

// Handle is the transport.Handler of the gateway's listener.
func (g *Gateway) Handle(call *transport.Call) {
	switch call.Method {
	case wire.Method_METHOD_EXECUTE:
		g.handleAuthorizedExecute(call)
	case wire.Method_METHOD_READ_CHANGES:
		g.handleReadChanges(call)
	case wire.Method_METHOD_PROBE:
		g.handleProbe(call)
	case wire.Method_METHOD_WATCH_GATEWAYS:
		g.handleWatchGateways(call)
	case wire.Method_METHOD_TELEMETRY:
		g.handleTelemetry(call)
	case wire.Method_METHOD_READ_USAGE:
		call.Reply(g.buildUsageReport())
	default:
		call.Fail(fmt.Errorf("method=%s is not served by a gateway", call.Method))
	}
}

func (g *Gateway) handleProbe(call *transport.Call) {
	request := &wire.ProbeRequest{}
	if err := request.UnmarshalVT(call.Payload); err != nil {
		call.CloseConnection()
		return
	}
	now := time.Now()
	members := g.view.Load().membership
	load := g.getLoad(now)
	load.GatewayId = g.id
	load.UptimeUs = uint64(now.Sub(g.startedAt).Microseconds())
	load.ConfigRevision = members.settings.revision
	members.describeCluster(load)
	if g.checkGeneration(members, request.MinGeneration) != nil {
		load.UnavailableRatio = 1
	}
	call.Reply(load)
}

// GetCacheSizeBytes returns the memory that the cached rows take now.
func (g *Gateway) GetCacheSizeBytes() int64 { return g.cache.GetSizeBytes() }

// Limiter returns the limiter that the servers in front of the gateway must share.
func (g *Gateway) Limiter() *quota.Limiter { return g.limiter }

// StorageAddresses returns the addresses of the storage nodes. It has none until the seeds have selected a cluster.
func (g *Gateway) StorageAddresses() []string {
	nodes := g.view.Load().nodes
	addresses := make([]string, len(nodes))
	for index, node := range nodes {
		addresses[index] = node.address
	}
	return addresses
}

// Ready reports whether CheckReady passes.
func (g *Gateway) Ready() bool {
	return g.CheckReady() == nil
}

// CheckReady returns nil if the gateway trusts its cluster state, knows a leader for every data shard, and reaches most of them.
func (g *Gateway) CheckReady() error {
	current := g.view.Load()
	if err := g.checkState(current.membership); err != nil {
		return err
	}
	if g.ctx.Err() != nil || !current.knowsAllLeaders() || !current.reachesCluster() {
		return errors.New("the gateway does not know a leader for every shard, or cannot reach most of them in its cluster")
	}
	return nil
}

// checkState returns the reason for which the gateway refuses every request although it has a cluster state, or nil.
func (g *Gateway) checkState(members *membership) error {
	if g.config.OnConfig != nil && members.version != 0 && !g.isInitialPolicyChecked.Load() {
		return errUnconfirmedPolicy
	}
	return g.checkGeneration(members, 0)
}

// ClusterID returns the ID of the cluster that the seeds have selected, or 0.
func (g *Gateway) ClusterID() uint64 {
	return g.view.Load().clusterID
}

// Withdraw removes the gateway from the gateway list. It goes on serving requests.
func (g *Gateway) Withdraw() {
	g.directory.withdrawGateway()
	g.stopAnnouncement()
}

// Close answers every outstanding request and stops the gateway's goroutines.
func (g *Gateway) Close() {
	g.closeOnce.Do(func() {
		g.mutex.Lock()
		g.cancel()
		g.mutex.Unlock()
		for _, execution := range g.listExecutions() {
			execution.abort("the gateway shut down")
		}
		g.goroutines.Wait()
		g.hotPartitions.expireWindow(nil)
		g.seedChannels.Close()
		for _, node := range g.view.Load().nodes {
			node.channel.Close()
		}
		g.metrics.unregister(g.config.Registerer)
	})
}

// startGoroutine runs task on a goroutine that Close waits for. It returns false after Close.
func (g *Gateway) startGoroutine(task func()) bool {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.ctx.Err() != nil {
		return false
	}
	g.goroutines.Go(task)
	return true
}

// addExecution returns false after Close.
func (g *Gateway) addExecution(e *execution) bool {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.ctx.Err() != nil {
		return false
	}
	g.executions[e] = struct{}{}
	return true
}

func (g *Gateway) removeExecution(e *execution) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	delete(g.executions, e)
}

func (g *Gateway) listExecutions() []*execution {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	executions := make([]*execution, 0, len(g.executions))
	for e := range g.executions {
		executions = append(executions, e)
	}
	return executions
}

// rerouteOnViewChange moves parked operations, and those in flight to a former leader, to the new
// leader. An execution is added before it reads the view, so it either sees a change or is visited.
func (g *Gateway) rerouteOnViewChange() {
	for {
		select {
		case <-g.ctx.Done():
			return
		case <-g.viewChanged:
			g.changeWaiters.announceRoutes(g.view.Load())
			for _, execution := range g.listExecutions() {
				execution.reconcileAttempts()
			}
		}
	}
}
