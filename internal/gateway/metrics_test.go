package gateway

import (
	"fmt"
	"maps"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/kiwave/kvgate/internal/quota"
	"github.com/kiwave/kvgate/internal/wire"
)

func TestOnlyConfiguredTenantsBecomeLabels(t *testing.T) {
	registry := prometheus.NewRegistry()
	runWithCluster(t, Config{Limits: quota.Limits{Calls: 1}, Registerer: registry}, func(t *testing.T, c *fakeCluster) {
		fetchTelemetry := func() *wire.Telemetry {
			report := &wire.Telemetry{}
			if err := c.client.Call(t.Context(), wire.Method_METHOD_TELEMETRY, &wire.TelemetryRequest{MaxSampleCount: 5}, report); err != nil {
				t.Fatal(err)
			}
			return report
		}
		c.configureTenant(&wire.Tenant{Name: "configured"})
		fetchTelemetry()
		c.network.Pause(formatHost(1))
		request := newRequest(newGet(1))
		request.SetTimeout(time.Second)
		admitted := c.startCall(request)
		advanceTime(10 * time.Millisecond)
		for index := range 100 {
			(<-c.startCall(newTenantRequest("configured", false))).requireCodes(t, wire.CodeOverloaded)
			(<-c.startCall(newTenantRequest(fmt.Sprint("tenant-", index), false))).requireCodes(t, wire.CodeOverloaded)
		}
		(<-admitted).requireCodes(t, wire.CodeDeadlineExceeded)

		families, _ := registry.Gather()
		counts := map[string]float64{}
		for _, family := range families {
			if family.GetName() == "kvgate_gateway_tenant_refused_calls_total" {
				for _, metric := range family.Metric {
					counts[metric.Label[0].GetValue()] = metric.GetCounter().GetValue()
				}
			}
		}
		expected := map[string]float64{"configured": 100, "": 0}
		for index := range 100 {
			expected[fmt.Sprint("tenant-", index)] = 1
		}
		if !maps.Equal(counts, expected) {
			t.Errorf("refusals by tenant are %v, expected %v", counts, expected)
		}
		if count := sumCounter(t, registry, "kvgate_gateway_unanswered_calls_total"); count != 1 {
			t.Errorf("unanswered_calls_total=%v, expected 1", count)
		}
		report := fetchTelemetry()
		if report.CallCount != 201 || len(report.PartitionSamples) != 5 || string(report.Refusals[0].Tenant) != "configured" || report.CallTimeUs == 0 {
			t.Errorf("telemetry=%v, expected 201 calls, 5 samples, a completion and the configured tenant first", report)
		}
	})
}
