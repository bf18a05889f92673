package client

import (
	"context"
	"errors"
	"maps"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kiwave/kvgate/internal/admission"
	"github.com/kiwave/kvgate/internal/balancer"
	"github.com/kiwave/kvgate/internal/transport"
	"github.com/kiwave/kvgate/internal/wire"
)

const (
	// overloadLifetime is how long an overload refusal suppresses speculative hedges.
	overloadLifetime = time.Second
	// maxDepartedGateways bounds the statistics kept for gateways that have left the list.
	maxDepartedGateways = 1024
)

// fleet is the client's state about gateways: the balancer, the channels, the budgets and the
// counters. Its mutex is taken a few times per frame, after an execution's and before a channel's.
type fleet struct {
	channelOptions transport.ChannelOptions
	zone           string
	shedLevels     admission.ShedLevelCache
	// origin is the gateways' latest reference to the tenant of this client.
	origin  atomic.Uint64
	cluster clusterIdentity
	clock   wire.ClusterClock
	// revocations is nil without TLS.
	revocations *revocationList
	// silenceDetected has a value after every connection for data has left a ping unanswered.
	silenceDetected chan struct{}

	mutex        sync.Mutex
	balancer     *balancer.Balancer
	gateways     map[string]*gateway
	retryBudget  balancer.Budget
	hedgeBudget  balancer.Budget
	overloadedAt time.Time
	stats        Stats
	isClosed     bool
}

type gateway struct {
	// channel is nil while the gateway is not in use.
	channel *transport.Channel
	probe   transport.Pending

	stats            GatewayStats
	outstandingCalls int
	integratedAt     time.Time
}

// route is the gateway that one frame goes to.
type route struct {
	frame     balancer.Frame
	backend   *balancer.Backend
	gateway   *gateway
	channel   *transport.Channel
	callCount int
}

// sendReason says why a frame is sent.
type sendReason int

const (
	reasonFirst sendReason = iota
	reasonRetry
	reasonFailover
	// reasonRemainder fetches the reads that did not fit into a response.
	reasonRemainder
	// reasonHedge duplicates an overdue frame.
	reasonHedge
	// reasonStallHedge is a hedge that only a stalled gateway justifies: that of an execution that
	// has been hedged recently, or that is large.
	reasonStallHedge
)

func (r sendReason) isHedge() bool { return r == reasonHedge || r == reasonStallHedge }

// dialOnlyNetwork adapts a Network to transport.Network.
type dialOnlyNetwork struct{ Network }

func (dialOnlyNetwork) Listen(string) (net.Listener, error) { return nil, errors.ErrUnsupported }

func (n dialOnlyNetwork) ResolveAddress(ctx context.Context, address string) []string {
	return transport.ResolveAddress(ctx, n.Network, address)
}

func newFleet(config Config) *fleet {
	f := &fleet{
		channelOptions: transport.ChannelOptions{
			Network:     transport.TCP,
			MaxAge:      config.MaxConnectionAge,
			MaxRequests: config.MaxConnectionRequests,
		},
		zone:        config.Zone,
		gateways:    map[string]*gateway{},
		retryBudget: balancer.NewRetryBudget(),
		hedgeBudget: balancer.NewHedgeBudget(),
	}
	f.channelOptions.OnSilence, f.silenceDetected = f.checkConnections, make(chan struct{}, 1)
	if config.Network != nil {
		f.channelOptions.Network = dialOnlyNetwork{config.Network}
	}
	if config.usesTLS() {
		f.revocations = newRevocationList(config.OnRevocation)
		f.channelOptions.Network = transport.NewTLSNetwork(f.channelOptions.Network, transport.TLSOptions{
			GetClientCredentials: newCredentialSource(config).loadCredentials,
			AdmitServer:          f.revocations.admitServer,
			OnClose:              f.revocations.removeConnection,
		})
	}
	f.balancer = balancer.New(balancer.Options{
		Random:     rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64())),
		SubsetSize: config.SubsetSize,
		Fallbacks:  config.Seeds,
		IsReady:    f.isReadyLocked,
		OnJoin:     func(backend *balancer.Backend) { f.openLocked(backend).channel.Connect() },
		OnRelease:  func(backend *balancer.Backend) { f.releaseLocked(f.gateways[backend.Address()]) },
	})
	return f
}

func (f *fleet) checkConnections() {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	hasSilent, hasResponsive := false, false
	for _, entry := range f.gateways {
		if entry.channel != nil {
			entry.channel.CheckLiveness()
			isSilent := entry.channel.IsSilent()
			hasSilent, hasResponsive = hasSilent || isSilent, hasResponsive || !isSilent && entry.channel.Ready()
		}
	}
	if hasSilent && !hasResponsive {
		select {
		case f.silenceDetected <- struct{}{}:
		default:
		}
	}
}

// setDialTimeout applies to the channels that are opened afterwards.
func (f *fleet) setDialTimeout(timeout time.Duration) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.channelOptions.DialTimeout = timeout
}

func (f *fleet) isReadyLocked(backend *balancer.Backend) bool {
	entry := f.gateways[backend.Address()]
	return entry != nil && entry.channel != nil && entry.channel.Ready()
}

// openLocked returns the gateway of backend, with a channel.
func (f *fleet) openLocked(backend *balancer.Backend) *gateway {
	entry := f.gateways[backend.Address()]
	if entry == nil {
		entry = &gateway{}
		f.gateways[backend.Address()] = entry
	}
	if entry.channel == nil {
		entry.channel = transport.NewChannel(backend.Address(), f.channelOptions)
	}
	return entry
}

func (f *fleet) releaseLocked(entry *gateway) {
	if entry != nil && entry.channel != nil {
		entry.channel.Close()
		entry.channel = nil
	}
}

func (f *fleet) setAddresses(addresses []string, zoneByAddress map[string]string) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.isClosed {
		return
	}
	if f.zone != "" {
		f.balancer.SetLocalAddresses(slices.DeleteFunc(slices.Clone(addresses), func(address string) bool { return zoneByAddress[address] != f.zone }))
	}
	f.balancer.SetAddresses(time.Now(), addresses)
	if len(f.gateways) > len(addresses)+maxDepartedGateways {
		maps.DeleteFunc(f.gateways, func(_ string, entry *gateway) bool { return entry.channel == nil })
	}
}

// beginFrame fills selected with the gateway for a frame of callCount calls, and returns the time after
// which to consider a hedge. It returns false if the client is closed, or if a hedge is not allowed.
func (f *fleet) beginFrame(now time.Time, selected *route, previous *balancer.Backend, reason sendReason, callCount int) (time.Duration, bool) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.isClosed {
		return 0, false
	}
	backend, isHealthy := f.balancer.Pick(now, previous)
	if reason.isHedge() {
		if !f.balancer.IsVerifying(now, previous) && f.balancer.Suspect(now, previous) {
			f.sendProbeLocked(now, previous)
		}
		if !isHealthy || !f.allowHedgeLocked(now, previous, reason, callCount) {
			return f.balancer.ComputeRecheckDelay(now, previous), false
		}
	}
	entry := f.openLocked(backend)
	*selected = route{backend: backend, gateway: entry, channel: entry.channel, callCount: callCount}
	f.balancer.Begin(now, &selected.frame, backend, callCount)
	f.countFrameLocked(now, selected, reason)
	if f.balancer.Verify(now, backend) {
		f.sendProbeLocked(now, backend)
	}
	if stale := f.balancer.NextProbe(now); stale != nil {
		f.sendProbeLocked(now, stale)
	}
	return f.balancer.ComputeCheckDelay(now, backend), true
}

// allowHedgeLocked admits every hedge away from a stalled gateway while others answer, which moves load
// rather than adding it. If none answers, such hedges need the budget, unless the gateway itself says that it is
// cut off. Any other hedge is speculative: an execution gets one at a time, if the budget allows it and
// the cluster is not shedding.
func (f *fleet) allowHedgeLocked(now time.Time, slow *balancer.Backend, reason sendReason, callCount int) bool {
	if f.balancer.IsStalled(now, slow) {
		return f.balancer.IsCutOff(now, slow) || f.balancer.HasPromptBackend(now) || f.hedgeBudget.Withdraw(now, callCount)
	}
	if f.balancer.IsVerifying(now, slow) && !f.balancer.IsLagging(now, slow) {
		return false
	}
	return reason == reasonHedge && now.Sub(f.overloadedAt) >= overloadLifetime && f.hedgeBudget.Withdraw(now, callCount)
}

func (f *fleet) allowRetry(now time.Time, callCount int) bool {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.retryBudget.Withdraw(now, callCount)
}

// completeFrame ends a frame that got response to resultCount operations.
func (f *fleet) completeFrame(now time.Time, selected *route, response *wire.Response, resultCount int) {
	refusedCount, isOverloaded := 0, false
	for index := range resultCount {
		// A gateway that reaches no leader answers a write that it has sent as unknown. Taken as a latency
		// sample, that would delay the hedges away from it.
		if code := response.ResultAt(index).Code; code.IsRefusal() || code == wire.CodeOutcomeUnknown {
			refusedCount++
			isOverloaded = isOverloaded || code == wire.CodeOverloaded
		}
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if isOverloaded {
		f.overloadedAt = now
	}
	selected.gateway.addOutstandingCalls(now, -selected.callCount)
	if response.Load.GetIsShed() {
		// Every gateway sheds on behalf of storage, and one that is overloaded itself reports its queue
		// delay. A penalty would only steer traffic to the gateways that are too slow to answer.
		f.balancer.RecordReport(now, selected.backend, convertLoad(response.Load))
		f.balancer.Abandon(&selected.frame)
		return
	}
	f.balancer.Complete(now, &selected.frame, convertLoad(response.Load), refusedCount)
}

// failFrame ends a frame that was not sent or whose connection broke.
func (f *fleet) failFrame(now time.Time, selected *route) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	selected.gateway.addOutstandingCalls(now, -selected.callCount)
	f.balancer.Fail(now, &selected.frame)
}

// abandonFrame ends a frame whose response is no longer needed.
func (f *fleet) abandonFrame(now time.Time, selected *route) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	selected.gateway.addOutstandingCalls(now, -selected.callCount)
	f.balancer.Abandon(&selected.frame)
}

// sendProbeLocked replaces the backend's pending probe, so a paused gateway accumulates no callbacks.
func (f *fleet) sendProbeLocked(now time.Time, backend *balancer.Backend) {
	entry := f.openLocked(backend)
	entry.probe.Cancel()
	channel := entry.channel
	request := &wire.ProbeRequest{MinGeneration: f.cluster.generation.Load()}
	pending, err := channel.Start(wire.Method_METHOD_PROBE, request, func(payload []byte, err error) {
		load := &wire.Load{}
		if err == nil {
			err = load.UnmarshalVTUnsafe(payload)
		}
		if err == nil {
			err = f.cluster.observe(load.ClusterId, load.Generation)
		}
		f.mutex.Lock()
		defer f.mutex.Unlock()
		if err == nil {
			f.balancer.RecordProbeAnswer(time.Now(), backend, convertLoad(load))
		} else if entry.channel == channel {
			f.balancer.RecordFailure(time.Now(), backend)
		}
	})
	if err != nil {
		f.balancer.RecordFailure(now, backend)
		return
	}
	entry.probe = pending
}

func convertLoad(load *wire.Load) balancer.Load {
	return balancer.Load{
		OutstandingCalls:  int(load.GetOutstandingCalls()),
		QueueDelay:        time.Duration(load.GetQueueDelayUs()) * time.Microsecond,
		ConcurrencyExcess: float64(load.GetConcurrencyExcess()),
		UnavailableRatio:  float64(load.GetUnavailableRatio()),
	}
}

func (f *fleet) close() {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.isClosed = true
	for _, entry := range f.gateways {
		f.releaseLocked(entry)
	}
}
