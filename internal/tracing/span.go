// Package tracing records OpenTelemetry spans for the requests that a caller has sampled.
//
// Invariants:
//   - A server never starts a trace, so a request without a trace parent costs one comparison.
//   - Recording a span never blocks: past a rate or a queue length, spans are dropped.
//   - Spans carry names and counts, never keys, values or error messages, which can quote keys.
package tracing

import (
	"context"
	"strings"
	"time"

	"go.opentelemetry.io/otel/attribute"
	"go.opentelemetry.io/otel/codes"
	"go.opentelemetry.io/otel/trace"

	"github.com/kiwave/kvgate/internal/wire"
)

// Span is a server's handling of one sampled request. A nil *Span is that of an unsampled one.
type Span struct {
	// span is nil if the process exports no spans.
	span        trace.Span
	traceParent string
}

// StartSpan returns nil unless request has a valid, sampled trace parent. With a nil tracer the span
// only passes the trace parent on.
func StartSpan(tracer trace.Tracer, name string, request *wire.Request, receivedAt time.Time) *Span {
	if request.TraceParent == "" {
		return nil
	}
	traceID, spanID, isSampled := wire.ParseTraceParent(request.TraceParent)
	if !isSampled {
		return nil
	}
	started := &Span{}
	if tracer != nil {
		parent := trace.NewSpanContext(trace.SpanContextConfig{TraceID: traceID, SpanID: spanID, TraceFlags: trace.FlagsSampled, Remote: true})
		_, started.span = tracer.Start(trace.ContextWithRemoteSpanContext(context.Background(), parent), name,
			trace.WithSpanKind(trace.SpanKindServer), trace.WithTimestamp(receivedAt), trace.WithAttributes(describeRequest(request)...))
		// The next hop must not name a parent that is never exported.
		if started.span.IsRecording() {
			spanID = started.span.SpanContext().SpanID()
		}
	}
	started.traceParent = wire.FormatTraceParent(traceID, spanID)
	return started
}

// TraceParent returns the Request.TraceParent for the next hop.
func (s *Span) TraceParent() string {
	if s == nil {
		return ""
	}
	return s.traceParent
}

// End finishes the span. queueDelay is the part of it that preceded the work on the request.
func (s *Span) End(response *wire.Response, queueDelay time.Duration) {
	if s == nil || s.span == nil {
		return
	}
	s.span.SetAttributes(attribute.Int64("kvgate.queue_delay_us", queueDelay.Microseconds()))
	if failure := findFailure(response); failure != nil {
		s.span.SetAttributes(attribute.String("error.type", failure.Code.Name()))
		s.span.SetStatus(codes.Error, failure.Code.Name())
	}
	s.span.End()
}

func describeRequest(request *wire.Request) []attribute.KeyValue {
	writeCount := 0
	for _, operation := range request.Operations {
		if operation.IsWrite() {
			writeCount++
		}
	}
	attributes := []attribute.KeyValue{
		attribute.String("kvgate.tenant", copyName(request.Tenant)),
		attribute.Int("kvgate.operation_count", len(request.Operations)),
		attribute.Int("kvgate.write_count", writeCount),
	}
	if request.Namespace != "" {
		attributes = append(attributes, attribute.String("db.namespace", copyName(request.Namespace)))
	}
	return attributes
}

// copyName keeps a queued span from retaining the payload that name aliases. One string that is not
// UTF-8 would make the exporter drop a whole batch.
func copyName(name string) string {
	return strings.Clone(strings.ToValidUTF8(name[:min(len(name), wire.MaxNameBytes)], "\uFFFD"))
}

// findFailure returns the first result that says the server did not do its work. An absent key or a
// failed condition is an answer.
func findFailure(response *wire.Response) *wire.Result {
	if response.Failure != nil {
		return response.Failure
	}
	for _, result := range response.Results {
		if code := result.GetCode(); code.IsRefusal() || code == wire.CodeDeadlineExceeded || code == wire.CodeOutcomeUnknown {
			return result
		}
	}
	return nil
}
