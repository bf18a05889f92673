package client_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"go.opentelemetry.io/otel/trace"

	"github.com/kiwave/kvgate/client"
)

// Each key names the trace of its call, so a merged frame must not attribute it to another.
func TestConcurrentCallsKeepTheirOwnTrace(t *testing.T) {
	runWithCluster(t, 1, client.Config{}, func(t *testing.T, cluster *fakeCluster, db *client.Client) {
		cluster.setServiceTime(time.Millisecond)
		runConcurrently(90, func(index int) {
			span := trace.SpanContextConfig{TraceID: trace.TraceID{byte(1 + index%3)}, SpanID: trace.SpanID{7}}
			traceParent := ""
			if index%3 != 0 {
				span.TraceFlags, traceParent = trace.FlagsSampled, fmt.Sprintf("00-%s-%s-01", span.TraceID, span.SpanID)
			}
			ctx := trace.ContextWithSpanContext(t.Context(), trace.NewSpanContext(span))
			_, err := db.Put(ctx, client.Key{Partition: "trace=" + traceParent}, nil)
			requireNoError(t, err)
		})
		callCount := 0
		for _, request := range cluster.getRequests() {
			for _, operation := range request.Operations {
				expectEqual(t, "trace_parent", request.TraceParent, strings.TrimPrefix(string(operation.PartitionKey), "trace="))
				callCount++
			}
		}
		expectEqual(t, "call count", callCount, 90)
	})
}
