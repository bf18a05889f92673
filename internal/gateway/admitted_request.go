package gateway

import (
	"time"

	"github.com/kiwave/kvgate/internal/admission"
	"github.com/kiwave/kvgate/internal/telemetry"
	"github.com/kiwave/kvgate/internal/tracing"
	"github.com/kiwave/kvgate/internal/wire"
)

// admittedRequest is the part of an execution that admission has decided. It reports the request to metrics, traces and shedding.
type admittedRequest struct {
	gateway   *Gateway
	request   *wire.Request
	namespace *wire.Namespace
	callCount int
	info      admission.RequestInfo
	// leaders is the result of findLeaders.
	leaders nodeSet
	// level is the shedding level under which the request was admitted.
	level      float32
	receivedAt time.Time
	// schedulerDelay estimates the wait before receivedAt.
	schedulerDelay time.Duration
	deadline       time.Time
	span           *tracing.Span
	tenantMeter    *telemetry.TenantMeter
}

// getQueueDelay returns how long the request had waited when the work on it began at startedAt.
func (r *admittedRequest) getQueueDelay(startedAt time.Time) time.Duration {
	return startedAt.Sub(r.receivedAt) + r.schedulerDelay
}
