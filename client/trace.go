package client

import (
	"context"

	"go.opentelemetry.io/otel/trace"

	"github.com/kiwave/kvgate/internal/wire"
)

// findTraceParent returns the traceparent of the OpenTelemetry span in ctx, or "" unless it is sampled.
func findTraceParent(ctx context.Context) string {
	if span := trace.SpanContextFromContext(ctx); span.IsSampled() && span.IsValid() {
		return wire.FormatTraceParent(span.TraceID(), span.SpanID())
	}
	return ""
}
