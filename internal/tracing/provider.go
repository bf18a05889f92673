package tracing

import (
	"context"
	"fmt"
	"log/slog"
	"time"

	"go.opentelemetry.io/otel/attribute"
	"go.opentelemetry.io/otel/exporters/otlp/otlptrace"
	"go.opentelemetry.io/otel/sdk/resource"
	sdktrace "go.opentelemetry.io/otel/sdk/trace"
	"go.opentelemetry.io/otel/trace"
	"golang.org/x/time/rate"
)

const (
	// maxSpansPerSecond bounds the cost of a caller that samples everything.
	maxSpansPerSecond = 1000
	flushTimeout      = time.Second
)

// Provider exports the spans of one process. A nil *Provider exports none.
type Provider struct {
	provider *sdktrace.TracerProvider
}

// NewProvider reads the standard OTEL_* variables. It returns nil if they name no OTLP endpoint.
func NewProvider(ctx context.Context, serviceName, instanceName string, logger *slog.Logger) (*Provider, error) {
	client, err := newOTLPClient(logger)
	if client == nil {
		return nil, err
	}
	exporter, err := otlptrace.New(ctx, client)
	if err != nil {
		return nil, fmt.Errorf("start the OTLP exporter: %w", err)
	}
	process, err := resource.New(ctx,
		resource.WithAttributes(attribute.String("service.name", serviceName), attribute.String("service.instance.id", instanceName)),
		resource.WithFromEnv())
	if err != nil {
		return nil, fmt.Errorf("OTEL_RESOURCE_ATTRIBUTES: %w", err)
	}
	return &Provider{sdktrace.NewTracerProvider(
		sdktrace.WithBatcher(exporter),
		sdktrace.WithResource(process),
		sdktrace.WithSampler(rateSampler{rate.NewLimiter(maxSpansPerSecond, maxSpansPerSecond)}),
	)}, nil
}

// Tracer returns the argument for StartSpan.
func (p *Provider) Tracer() trace.Tracer {
	if p == nil {
		return nil
	}
	return p.provider.Tracer("github.com/kiwave/kvgate")
}

// Close waits up to flushTimeout for the queued spans.
func (p *Provider) Close() {
	if p == nil {
		return
	}
	ctx, cancel := context.WithTimeout(context.Background(), flushTimeout)
	defer cancel()
	_ = p.provider.Shutdown(ctx) // The client logs failed exports, and the process is exiting.
}

// rateSampler sees only spans whose parent is sampled.
type rateSampler struct {
	limiter *rate.Limiter
}

func (s rateSampler) ShouldSample(sdktrace.SamplingParameters) sdktrace.SamplingResult {
	if s.limiter.Allow() {
		return sdktrace.SamplingResult{Decision: sdktrace.RecordAndSample}
	}
	return sdktrace.SamplingResult{Decision: sdktrace.Drop}
}

func (rateSampler) Description() string { return "RateLimited" }
