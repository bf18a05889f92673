package gateway

import (
	"fmt"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/kiwave/kvgate/internal/admission"
	"github.com/kiwave/kvgate/internal/gateway/readplan"
	"github.com/kiwave/kvgate/internal/gateway/rowcache"
	"github.com/kiwave/kvgate/internal/quota"
	"github.com/kiwave/kvgate/internal/telemetry"
	"github.com/kiwave/kvgate/internal/transport"
	"github.com/kiwave/kvgate/internal/wire"
)

// The causes of refusals, besides those of package limiter.
const (
	causeDeadline      = "deadline"
	causeOverload      = "overload"
	causeNotReady      = "not_ready"
	causeCancelled     = "cancelled"
	causeNoLeader      = "no_leader"
	causeNodeLimit     = "node_limit"
	causeStorage       = "storage"
	causeMemory        = "memory"
	causeChangeWaiters = "change_waiters"
)

// metrics are updated once per frame, never per call.
type metrics struct {
	calls                             prometheus.Counter
	callSeconds                       prometheus.Counter
	resends                           prometheus.Counter
	latency, queueWait                prometheus.Histogram
	unansweredReads, unansweredWrites prometheus.Counter
	refusals                          map[string]prometheus.Counter
	quorumReads                       [len(readplan.SourceNames)]struct{ served, unproven prometheus.Counter }
	cacheReads                        [len(cacheOutcomeNames)]prometheus.Counter
	collectors                        []prometheus.Collector
}

func newMetrics(g *Gateway) *metrics {
	const prefix = "kvgate_gateway_"
	m := &metrics{refusals: map[string]prometheus.Counter{}}
	newCounter := func(name, help string) prometheus.Counter {
		counter := prometheus.NewCounter(prometheus.CounterOpts{Name: prefix + name, Help: help})
		m.collectors = append(m.collectors, counter)
		return counter
	}
	addGauge := func(name, help string, getValue func() float64) {
		m.collectors = append(m.collectors, prometheus.NewGaugeFunc(prometheus.GaugeOpts{Name: prefix + name, Help: help}, getValue))
	}
	m.calls = newCounter("calls_total", "Calls received, refused ones included.")
	m.callSeconds = newCounter("call_seconds_total", "Time that admitted calls were outstanding. Its rate is the mean concurrency.")
	m.resends = newCounter("resent_calls_total", "Calls sent to storage again after a redirect, a failure or a leader change.")
	m.latency = prometheus.NewHistogram(prometheus.HistogramOpts{
		Name:    prefix + "request_duration_seconds",
		Help:    "Time from the arrival of an admitted request to its response.",
		Buckets: prometheus.ExponentialBuckets(0.000125, 2, 18),
	})
	m.queueWait = prometheus.NewHistogram(prometheus.HistogramOpts{
		Name:    prefix + "queue_wait_seconds",
		Help:    "Time from the arrival of a request until the gateway began to work on it.",
		Buckets: []float64{0.0002, 0.001, 0.005, 0.025, 0.1, 0.3, 1, 5},
	})
	unanswered := prometheus.NewCounterVec(prometheus.CounterOpts{
		Name: prefix + "unanswered_calls_total", Help: "Admitted calls that storage did not answer in time, by result code.",
	}, []string{"code"})
	m.unansweredReads = unanswered.WithLabelValues(wire.CodeDeadlineExceeded.Name())
	m.unansweredWrites = unanswered.WithLabelValues(wire.CodeOutcomeUnknown.Name())
	refusals := prometheus.NewCounterVec(prometheus.CounterOpts{Name: prefix + "refused_calls_total", Help: "Calls refused, by cause."}, []string{"cause"})
	for _, cause := range []string{
		quota.CauseCallLimit, quota.CauseByteLimit, quota.CauseTenantLimit, quota.CauseLookupRate, causeDeadline, causeOverload,
		causeNotReady, causeCancelled, causeNoLeader, causeNodeLimit, causeStorage, causeMemory, causeChangeWaiters,
	} {
		m.refusals[cause] = refusals.WithLabelValues(cause)
	}
	quorumReads := prometheus.NewCounterVec(prometheus.CounterOpts{
		Name: prefix + "quorum_reads_total", Help: "Reads that were sent to two replicas at once, by the source of the data and by outcome.",
	}, []string{"source", "outcome"})
	for kind, source := range readplan.SourceNames {
		m.quorumReads[kind].served, m.quorumReads[kind].unproven = quorumReads.WithLabelValues(source, "served"), quorumReads.WithLabelValues(source, "unproven")
	}
	m.collectors = append(m.collectors, quorumReads, m.latency, m.queueWait, unanswered, &g.telemetry.Tenants, refusals)
	addGauge("outstanding_calls", "Calls admitted and not yet answered.", func() float64 { return float64(g.limiter.OutstandingCalls()) })
	addGauge("queue_delay_seconds", "Recent wait of a request before the gateway began to work on it.", func() float64 {
		return g.admission.GetDelay(time.Now(), admission.Queue).Seconds()
	})
	addGauge("change_waiters", "Reads of the change feed that wait for a change.", func() float64 {
		return float64(g.changeWaiters.GetCount())
	})
	addGauge("config_revision", "Revision of the configuration in use.", func() float64 { return float64(g.view.Load().settings.revision) })
	addGauge("concurrency_ratio", "Recent concurrency over the fleet's mean; 0 if that is unknown.", func() float64 { return g.ConcurrencyRatio(time.Now()) })
	addGauge("request_buffer_bytes", "Memory held by requests.", func() float64 { return float64(g.limiter.Requests.Used()) })
	addGauge("response_buffer_bytes", "Memory held by responses.", func() float64 { return float64(g.limiter.Responses.Used()) })
	addGauge("cluster_state_version", "Version of the cluster state in use.", func() float64 { return float64(g.view.Load().version) })
	m.addCacheMetrics(g.cache)
	return m
}

func (m *metrics) addCacheMetrics(cache *rowcache.Cache) {
	const prefix = "kvgate_gateway_cache_"
	reads := prometheus.NewCounterVec(prometheus.CounterOpts{
		Name: prefix + "reads_total", Help: "Gets and Redis reads of partitions with a cached prefix, by outcome.",
	}, []string{"outcome"})
	for outcome, name := range cacheOutcomeNames {
		m.cacheReads[outcome] = reads.WithLabelValues(name)
	}
	size := prometheus.GaugeOpts{Name: prefix + "bytes", Help: "Memory held by cached rows."}
	resets := prometheus.CounterOpts{Name: prefix + "resets_total", Help: "Times that a gap in the invalidation log emptied the cache."}
	m.collectors = append(m.collectors, reads,
		prometheus.NewGaugeFunc(size, func() float64 { return float64(cache.GetSizeBytes()) }),
		prometheus.NewCounterFunc(resets, func() float64 { return float64(cache.CountResets()) }))
}

func (m *metrics) register(registerer prometheus.Registerer) error {
	if registerer == nil {
		return nil
	}
	for _, collector := range m.collectors {
		if err := registerer.Register(collector); err != nil {
			return fmt.Errorf("gateway: register metrics: %w", err)
		}
	}
	return nil
}

func (m *metrics) unregister(registerer prometheus.Registerer) {
	if registerer == nil {
		return
	}
	for _, collector := range m.collectors {
		registerer.Unregister(collector)
	}
}

func (g *Gateway) countArrival(now time.Time, request *wire.Request, callCount int, queueDelay time.Duration) *telemetry.TenantMeter {
	g.metrics.calls.Add(float64(callCount))
	g.metrics.queueWait.Observe(queueDelay.Seconds())
	if request.StartedActionCount > 0 {
		g.telemetry.RecordActions(request.Tenant, request.StartedActionCount, request.RefusedActionCount)
	}
	return g.telemetry.RecordArrival(now, request, callCount, queueDelay)
}

func (r *admittedRequest) countCompletion(latency time.Duration, results []*wire.Result) {
	g, callCount := r.gateway, r.callCount
	g.metrics.callSeconds.Add(float64(callCount) * latency.Seconds())
	g.metrics.latency.Observe(latency.Seconds())
	g.telemetry.RecordCompletion(r.tenantMeter, r.request, results, callCount, latency)
	var readCount, writeCount float64
	for _, result := range results {
		switch result.Code {
		case wire.CodeDeadlineExceeded:
			readCount++
		case wire.CodeOutcomeUnknown:
			writeCount++
		}
	}
	if readCount+writeCount > 0 {
		g.metrics.unansweredReads.Add(readCount)
		g.metrics.unansweredWrites.Add(writeCount)
		g.telemetry.RecordTimeouts(int(readCount + writeCount))
	}
}

func (r *admittedRequest) countRefusals(cause string, callCount int) {
	r.gateway.countRefusals(r.request.Tenant, cause, callCount)
}

func (g *Gateway) countRefusals(tenant, cause string, callCount int) {
	if callCount == 0 {
		return
	}
	g.metrics.refusals[cause].Add(float64(callCount))
	g.telemetry.RecordRefusal(tenant, cause, callCount)
}

func (g *Gateway) handleTelemetry(call *transport.Call) {
	request := &wire.TelemetryRequest{}
	if err := request.UnmarshalVT(call.Payload); err != nil {
		call.CloseConnection()
		return
	}
	call.Reply(g.telemetry.Report(time.Now(), g.limiter.OutstandingCalls(), int(min(request.MaxSampleCount, telemetry.MaxSampleCount))))
}

// countFirstRequest counts the action of an HTTP client, which reports none itself.
func (g *Gateway) countFirstRequest(tenant string, response *wire.Response) {
	var refusedCount uint32
	isRefusal := func(result *wire.Result) bool { return result.GetCode().IsRefusal() }
	if isRefusal(response.Failure) || slices.ContainsFunc(response.Results, isRefusal) {
		refusedCount = 1
	}
	g.telemetry.RecordActions(tenant, 1, refusedCount)
}

// GetAdmissionUtilization returns admission.Controller.GetUtilization, which ignores the shedding that storage nodes ask for.
func (g *Gateway) GetAdmissionUtilization(now time.Time) float64 {
	return g.admission.GetUtilization(now)
}
