package gateway

import (
	"context"
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/kiwave/kvgate/internal/quota"
	"github.com/kiwave/kvgate/internal/transport"
	"github.com/kiwave/kvgate/internal/wire"
)

func TestRequestIsSplitByNodeInOrder(t *testing.T) {
	runWithCluster(t, Config{}, func(t *testing.T, c *fakeCluster) {
		invalid := &wire.Operation{Type: wire.OpGet}
		request := newRequest(newGet(1), newPut(1, "a"), newPut(2, "b"), invalid, newPut(4, "c"), newGet(1), newGet(2), newGet(4))
		request.Tenant, request.ActionId, request.Priority, request.ActionInProgress = "chat", 9, -1, true
		response := <-c.startCall(request)
		response.requireCodes(t, wire.CodeNotFound, wire.CodeOK, wire.CodeOK, wire.CodeInvalidArgument, wire.CodeOK, wire.CodeOK, wire.CodeOK, wire.CodeOK)
		if values := slices.Concat(response.Results[5].Value, response.Results[6].Value, response.Results[7].Value); string(values) != "abc" {
			t.Errorf("values=%q, expected abc", values)
		}
		if counts := []int{len(c.getFrames(1)), len(c.getFrames(2)), len(c.getFrames(3))}; !slices.Equal(counts, []int{1, 1, 0}) {
			t.Fatalf("frames per node=%v, expected [1 1 0]", counts)
		}
		frame := c.getFrames(1)[0]
		if frame.NamespaceId != fakeNamespaceID || frame.Tenant != "chat" || frame.ActionId != 9 || frame.Priority != -1 || !frame.ActionInProgress {
			t.Errorf("forwarded %v", frame)
		}
		if timeout := frame.Timeout(); timeout >= wire.DefaultTimeout || timeout < wire.DefaultTimeout*9/10 {
			t.Errorf("forwarded timeout=%s", timeout)
		}
	})
}

type rawPayload []byte

func (p rawPayload) SizeVT() int                                       { return len(p) }
func (p rawPayload) MarshalToSizedBufferVT(buffer []byte) (int, error) { return copy(buffer, p), nil }

func TestBadRequestsFailAsAWhole(t *testing.T) {
	runWithCluster(t, Config{}, func(t *testing.T, c *fakeCluster) {
		nest := func(operation *wire.Operation) *wire.Operation {
			return &wire.Operation{Type: wire.OpAtomicBatch, Options: &wire.OperationOptions{Operations: []*wire.Operation{operation}}}
		}
		(<-c.startCall(&wire.Request{Namespace: "missing"})).requireCodes(t, wire.CodeNamespaceNotFound)
		(<-c.startCall(&wire.Request{Namespace: "default", TimeoutUs: 61e6})).requireCodes(t, wire.CodeInvalidArgument)
		c.callGateway(slices.Repeat([]*wire.Operation{newGet(1)}, wire.MaxBatchOperations+1)...).requireCodes(t, wire.CodeTooLarge)
		c.callGateway(nest(nest(newPut(1, "")))).requireCodes(t, wire.CodeInvalidArgument)
		c.callGateway().requireCodes(t)
		if err := c.client.Call(t.Context(), wire.Method_METHOD_EXECUTE, rawPayload{0xff}, &wire.Response{}); !errors.Is(err, transport.ErrConnectionLost) {
			t.Errorf("malformed payload: error=%v, expected a closed connection", err)
		}
	})
}

func TestLoneMaximalBatchIsServedPastEveryLimit(t *testing.T) {
	runWithCluster(t, Config{Limits: quota.Limits{Calls: 100}}, func(t *testing.T, c *fakeCluster) {
		response := c.callGateway(slices.Repeat([]*wire.Operation{newGet(1), newGet(2)}, wire.MaxBatchOperations/2)...)
		response.requireCodes(t, slices.Repeat([]wire.Code{wire.CodeNotFound}, wire.MaxBatchOperations)...)
	})
}

func TestSlowNodeLeavesCapacityForOthers(t *testing.T) {
	registry := prometheus.NewRegistry()
	runWithCluster(t, Config{Limits: quota.Limits{Calls: 20}, Registerer: registry}, func(t *testing.T, c *fakeCluster) {
		c.network.Pause(formatHost(1))
		var waiting []<-chan timedResponse
		for range 6 {
			waiting = append(waiting, c.startCall(newRequest(newGet(1), newGet(2))))
		}
		advanceTime(100 * time.Millisecond)
		response := c.callGateway(newPut(1, "refused"), newPut(2, "applied"))
		response.requireCodes(t, wire.CodeOverloaded, wire.CodeOK)
		load := &wire.Load{}
		if err := c.client.Call(t.Context(), wire.Method_METHOD_PROBE, &wire.ProbeRequest{}, load); err != nil || load.OutstandingCalls != 12 {
			t.Errorf("probe: load=%v error=%v, expected 12 outstanding calls", load, err)
		}
		c.callGateway(slices.Repeat([]*wire.Operation{newPut(2, "refused")}, 11)...).requireCodes(t, wire.CodeOverloaded)
		c.network.Resume(formatHost(1))
		for _, responses := range waiting {
			(<-responses).requireCodes(t, wire.CodeNotFound, wire.CodeNotFound)
		}
		c.callGateway(newGet(1)).requireCodes(t, wire.CodeNotFound)
		if count := sumCounter(t, registry, "kvgate_gateway_refused_calls_total"); count != 12 {
			t.Errorf("refused_calls_total=%v, expected 12", count)
		}
	})
}

func sumCounter(t *testing.T, registry *prometheus.Registry, name string) (sum float64) {
	families, err := registry.Gather()
	if err != nil {
		t.Fatal(err)
	}
	for _, family := range families {
		if family.GetName() == name {
			for _, metric := range family.Metric {
				sum += metric.GetCounter().GetValue()
			}
		}
	}
	return sum
}

func TestResponseBudgetHoldsAcrossNodes(t *testing.T) {
	runWithCluster(t, Config{}, func(t *testing.T, c *fakeCluster) {
		value := strings.Repeat("x", 100)
		c.callGateway(newPut(1, value), newPut(2, value), newPut(3, value))
		request := newRequest(newGet(1), newGet(2), newGet(3), newPut(4, value))
		request.MaxResponseBytes = 50
		counts := map[wire.Code]int{}
		for _, result := range (<-c.startCall(request)).Results {
			counts[result.Code]++
		}
		if counts[wire.CodeOK] != 2 || counts[wire.CodeResponseFull] != 2 {
			t.Errorf("codes=%v, expected the write and one read to succeed", counts)
		}
	})
}

func TestExecuteResendsSkippedReadsUpToLimit(t *testing.T) {
	runWithCluster(t, Config{}, func(t *testing.T, c *fakeCluster) {
		put := newPut(1, strings.Repeat("x", wire.MaxValueBytes))
		response := c.gateway.Execute(t.Context(), newRequest(append([]*wire.Operation{put}, slices.Repeat([]*wire.Operation{newGet(1)}, 10)...)...))
		timedResponse{Response: response}.requireCodes(t, append(slices.Repeat([]wire.Code{wire.CodeOK}, 9), wire.CodeTooLarge, wire.CodeTooLarge)...)
		if wire.ParseRequestID(put.RequestId).Kind != wire.RequestIDNative {
			t.Errorf("request_id=%q, expected a native ID", put.RequestId)
		}
	})
}

func TestExecuteEndsWithContext(t *testing.T) {
	runWithCluster(t, Config{}, func(t *testing.T, c *fakeCluster) {
		c.network.Pause(formatHost(1))
		ctx, cancel := context.WithCancel(t.Context())
		time.AfterFunc(50*time.Millisecond, cancel)
		start := time.Now()
		response := timedResponse{c.gateway.Execute(ctx, newRequest(newPut(1, "a"), newPut(2, "b"))), time.Since(start)}
		response.requireCodes(t, wire.CodeOutcomeUnknown, wire.CodeOK)
		response.requireLatency(t, 50*time.Millisecond, 50*time.Millisecond)
		timedResponse{Response: c.gateway.Execute(ctx, newRequest(newPut(2, "c")))}.requireCodes(t, wire.CodeUnavailable)
	})
}

func TestCloseAnswersOutstandingRequests(t *testing.T) {
	runWithCluster(t, Config{}, func(t *testing.T, c *fakeCluster) {
		c.network.Pause(formatHost(1))
		responses := c.startCall(newRequest(newPut(1, "a"), newGet(1)))
		advanceTime(50 * time.Millisecond)
		c.gateway.Close()
		(<-responses).requireCodes(t, wire.CodeOutcomeUnknown, wire.CodeDeadlineExceeded)
		c.callGateway(newPut(3, "a")).requireCodes(t, wire.CodeUnavailable)
	})
}

func TestInvalidConfigIsRejected(t *testing.T) {
	for expected, config := range map[string]Config{
		"Seeds is empty":     {},
		`Seeds[0]="storage"`: {Seeds: []string{"storage"}},
		"MaxParkTime=-1s":    {Seeds: []string{"storage:1"}, MaxParkTime: -time.Second},
	} {
		if err := config.validate(); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error=%v, expected %q", err, expected)
		}
	}
}
