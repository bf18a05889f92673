// Package sidecar connects the protocol adapters of a sidecar process to the SDK, and checks the
// passwords of their clients. Package node wires the process.
//
// Invariants:
//   - A sidecar starts whether or not a gateway is reachable. Until one is, every operation is refused.
//   - No error or log line contains a password.
package sidecar

import (
	"context"
	"errors"
	"log/slog"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/kiwave/kvgate/client"
	"github.com/kiwave/kvgate/internal/admission"
	"github.com/kiwave/kvgate/internal/redis/resp"
	"github.com/kiwave/kvgate/internal/seeds"
	"github.com/kiwave/kvgate/internal/wire"
)

const (
	redialDelay = time.Second
	// maxHTTPResultBytes is the size at which an HTTP batch stops reading, as on a gateway.
	maxHTTPResultBytes = 32 << 20
)

// Upstream is an SDK client that connects in the background.
type Upstream struct {
	// client is set before connected is closed.
	client    *client.Client
	connected chan struct{}
	tenant    string
	dialError atomic.Pointer[error]

	lifetime    context.Context
	endLifetime context.CancelFunc
	dialer      sync.WaitGroup
}

// StartUpstream dials until it succeeds or Close is called. It calls fail if config is invalid.
func StartUpstream(config client.Config, logger *slog.Logger, fail func(error)) *Upstream {
	u := &Upstream{connected: make(chan struct{}), tenant: config.Tenant}
	u.lifetime, u.endLifetime = context.WithCancel(context.Background())
	u.dialer.Go(func() {
		for timeout := wire.DefaultTimeout; u.lifetime.Err() == nil; {
			ctx, cancel := context.WithTimeout(u.lifetime, timeout)
			dialed, err := client.Dial(ctx, config)
			cancel()
			if err == nil {
				u.client = dialed
				close(u.connected)
				return
			}
			if u.dialError.Store(&err); errors.Is(err, client.ErrInvalidArgument) {
				fail(err)
				return
			}
			// Within one Dial a seed that stops keeps its vote, so the other cluster does not win by that.
			if errors.Is(err, seeds.ErrConflict) {
				timeout = math.MaxInt64
				logger.Warn("the sidecar joins no cluster; correct --seeds or the gateways at those addresses", "error", err)
				continue
			}
			select {
			case <-u.lifetime.Done():
			case <-time.After(redialDelay):
				logger.Warn("cannot reach a gateway", "error", err)
			}
		}
	})
	return u
}

// Close ends the operations in progress.
func (u *Upstream) Close() {
	u.endLifetime()
	if u.dialer.Wait(); u.isConnected() {
		_ = u.client.Close()
	}
}

func (u *Upstream) isConnected() bool {
	select {
	case <-u.connected:
		return true
	default:
		return false
	}
}

// CheckConnected returns nil once a gateway has answered.
func (u *Upstream) CheckConnected() error {
	if u.isConnected() {
		return nil
	}
	message := "the sidecar has not reached a gateway yet"
	if cause := u.dialError.Load(); cause != nil {
		message += ": " + (*cause).Error()
	}
	return errors.New(message)
}

// CheckReady returns nil while a gateway of the sidecar's cluster can serve it.
func (u *Upstream) CheckReady() error {
	if err := u.CheckConnected(); err != nil {
		return err
	}
	return u.client.CheckReady()
}

// GetClusterID returns the ID of the sidecar's cluster, or 0 until it is known.
func (u *Upstream) GetClusterID() uint64 {
	if !u.isConnected() {
		return 0
	}
	return u.client.ClusterID()
}

// waitForConnection returns the rest of timeout, or else a refusal. Waiting covers an application that
// starts together with its sidecar.
func (u *Upstream) waitForConnection(timeout time.Duration) (time.Duration, *wire.Result) {
	if u.isConnected() {
		return timeout, nil
	}
	startedAt := time.Now()
	select {
	case <-u.connected:
	case <-u.lifetime.Done():
	case <-time.After(timeout / 2):
	}
	if err := u.CheckConnected(); err != nil {
		return 0, wire.NewRefusal(wire.CodeUnavailable, redialDelay, err.Error())
	}
	return timeout - time.Since(startedAt), nil
}

// Execute implements httpapi.Executor.
func (u *Upstream) Execute(ctx context.Context, request *wire.Request) *wire.Response {
	remaining, refusal := u.waitForConnection(request.Timeout())
	if refusal != nil {
		return &wire.Response{Failure: refusal}
	}
	if request.SetTimeout(remaining); u.canMerge(request) {
		return &wire.Response{Results: []*wire.Result{u.executeMerged(request)}}
	}
	return u.client.ExecuteBounded(ctx, request, maxHTTPResultBytes)
}

// ExecuteIndependent implements resp.Executor.
func (u *Upstream) ExecuteIndependent(operations []*wire.Operation, timeout time.Duration, decision admission.Decision, results []*wire.Result) []*wire.Result {
	remaining, refusal := u.waitForConnection(timeout)
	if refusal == nil {
		return u.client.ExecuteIndependent(operations, remaining, decision, results)
	}
	return append(results, slices.Repeat([]*wire.Result{refusal}, len(operations))...)
}

// StartAction implements resp.Executor.
func (u *Upstream) StartAction(actionID uint64, priority int32) resp.ActionExecutor {
	// ResumeAction accepts every encoded action whose ID is not 0.
	ctx, _ := client.ResumeAction(context.Background(), wire.EncodeAction(&wire.Request{ActionId: actionID, Priority: priority}))
	return func(operations []*wire.Operation, timeout time.Duration, decision admission.Decision, results []*wire.Result) []*wire.Result {
		remaining, refusal := u.waitForConnection(timeout)
		if refusal == nil {
			return u.client.ExecuteIndependentInAction(ctx, operations, remaining, decision, results)
		}
		return append(results, slices.Repeat([]*wire.Result{refusal}, len(operations))...)
	}
}

// FindShedding implements resp.Executor.
func (u *Upstream) FindShedding(now time.Time, partitionKey []byte) admission.Shedding {
	if !u.isConnected() {
		return admission.Shedding{}
	}
	return u.client.FindShedding(now, partitionKey)
}

// CountRefusedAction implements resp.Executor.
func (u *Upstream) CountRefusedAction() {
	if u.isConnected() {
		u.client.CountRefusedAction()
	}
}

// GetStats returns the client's counters, which are zero until it has connected.
func (u *Upstream) GetStats() client.Stats {
	if !u.isConnected() {
		return client.Stats{}
	}
	return u.client.Stats()
}

// Collectors returns the client's counters as metrics.
func (u *Upstream) Collectors() []prometheus.Collector {
	newCounter := func(name, help string, read func(client.Stats) uint64) prometheus.Collector {
		return prometheus.NewCounterFunc(prometheus.CounterOpts{Name: "kvgate_sidecar_" + name, Help: help},
			func() float64 { return float64(read(u.GetStats())) })
	}
	return []prometheus.Collector{
		newCounter("calls_total", "Operations sent to gateways, each counted once.", func(s client.Stats) uint64 { return s.Calls }),
		newCounter("frames_total", "Request frames sent to gateways.", func(s client.Stats) uint64 { return s.Frames }),
		newCounter("resent_calls_total", "Operations sent again by a retry, a hedge or a failover.",
			func(s client.Stats) uint64 { return s.Retries + s.Hedges + s.Failovers }),
	}
}
