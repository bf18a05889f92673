package tracing

import (
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	sdktrace "go.opentelemetry.io/otel/sdk/trace"
	tracepb "go.opentelemetry.io/proto/otlp/trace/v1"
	"golang.org/x/time/rate"
	"google.golang.org/protobuf/proto"

	"github.com/kiwave/kvgate/internal/wire"
)

const traceParent = "00-4bf92f3577b34da6a3ce929d0e0e4736-00f067aa0ba902b7-01"

func startProvider(t *testing.T, collector http.HandlerFunc) *Provider {
	server := httptest.NewServer(collector)
	t.Cleanup(server.Close)
	t.Setenv("OTEL_EXPORTER_OTLP_ENDPOINT", server.URL)
	provider, err := NewProvider(t.Context(), "kvgate-gateway", "gateway-0", slog.New(slog.DiscardHandler))
	if err != nil {
		t.Fatal(err)
	}
	return provider
}

func TestExportedSpanHasNoKeyOrMessage(t *testing.T) {
	t.Setenv("OTEL_EXPORTER_OTLP_HEADERS", "authorization=Bearer%20a=b")
	bodies := make(chan []byte, 1)
	provider := startProvider(t, func(_ http.ResponseWriter, request *http.Request) {
		if request.URL.Path != "/v1/traces" || request.Header.Get("Authorization") != "Bearer a=b" {
			t.Errorf("got path=%s and headers=%v", request.URL.Path, request.Header)
		}
		body, _ := io.ReadAll(request.Body)
		bodies <- body
	})
	request := &wire.Request{TraceParent: traceParent, Tenant: "\xff", Operations: []*wire.Operation{{PartitionKey: []byte("private")}}}
	span := StartSpan(provider.Tracer(), "Execute", request, time.Now())
	span.End(&wire.Response{Results: []*wire.Result{{Code: wire.CodeNotFound}, wire.NewFailure(wire.CodeOutcomeUnknown, "private")}}, 0)
	provider.Close()

	body, traces := <-bodies, &tracepb.TracesData{}
	if err := proto.Unmarshal(body, traces); err != nil || strings.Contains(string(body), "private") {
		t.Fatalf("body=%q, error=%v", body, err)
	}
	exported := traces.ResourceSpans[0].ScopeSpans[0].Spans[0]
	if exported.Status.Message != "outcome_unknown" || span.TraceParent() != wire.FormatTraceParent([16]byte(exported.TraceId), [8]byte(exported.SpanId)) {
		t.Errorf("span=%v passes on %s", exported, span.TraceParent())
	}
}

func TestBlockedCollectorBlocksNoRequest(t *testing.T) {
	received, released := make(chan struct{}, 100), make(chan struct{})
	t.Setenv("OTEL_BSP_MAX_QUEUE_SIZE", "4")
	t.Setenv("OTEL_BSP_MAX_EXPORT_BATCH_SIZE", "1")
	provider := startProvider(t, func(http.ResponseWriter, *http.Request) {
		received <- struct{}{}
		<-released
	})
	for index := range 100 {
		StartSpan(provider.Tracer(), "Execute", &wire.Request{TraceParent: traceParent}, time.Now()).End(&wire.Response{}, 0)
		if index == 0 {
			<-received
		}
	}
	close(released)
	provider.Close()
	if len(received) > 4 {
		t.Errorf("%d more spans were exported, expected at most the 4 of the queue", len(received))
	}
}

func TestSpanThatIsNotExportedPassesItsParentOn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		provider := &Provider{sdktrace.NewTracerProvider(sdktrace.WithSampler(rateSampler{rate.NewLimiter(1, 1)}))}
		getNextParent := func(provider *Provider) string {
			return StartSpan(provider.Tracer(), "Execute", &wire.Request{TraceParent: traceParent}, time.Now()).TraceParent()
		}
		if recorded, pastRate, unexported := getNextParent(provider), getNextParent(provider), getNextParent(nil); recorded == traceParent ||
			pastRate != traceParent || unexported != traceParent {
			t.Errorf("the next hop gets %s, past the rate %s, and without an exporter %s", recorded, pastRate, unexported)
		}
	})
}

func TestUnsampledRequestAllocatesNothing(t *testing.T) {
	tracer, request, response := sdktrace.NewTracerProvider().Tracer(""), &wire.Request{}, &wire.Response{}
	if count := testing.AllocsPerRun(10, func() { StartSpan(tracer, "Execute", request, time.Time{}).End(response, 0) }); count != 0 {
		t.Errorf("got %v allocations, expected 0", count)
	}
}

func TestInvalidSettingIsNamedWithoutItsSecret(t *testing.T) {
	for name, value := range map[string]string{
		"OTEL_EXPORTER_OTLP_TRACES_ENDPOINT": "user:secret@localhost:4318",
		"OTEL_EXPORTER_OTLP_PROTOCOL":        "grpc",
		"OTEL_EXPORTER_OTLP_HEADERS":         "a=b,secret",
	} {
		t.Run(name, func(t *testing.T) {
			t.Setenv("OTEL_EXPORTER_OTLP_ENDPOINT", "http://localhost:4318")
			t.Setenv(name, value)
			provider, err := NewProvider(t.Context(), "", "", nil)
			if provider != nil || err == nil || !strings.Contains(err.Error(), name) || strings.Contains(err.Error(), "secret") {
				t.Errorf("got provider=%v and error=%v", provider, err)
			}
		})
	}
}
