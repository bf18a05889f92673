package client_test

import (
	"testing"
	"time"

	"github.com/kiwave/kvgate/client"
	"github.com/kiwave/kvgate/internal/admission"
	"github.com/kiwave/kvgate/internal/wire"
)

func TestExecuteIndependentWaitsOnlyForRecentOutage(t *testing.T) {
	const hint = 100 * time.Millisecond
	for outageMs, expectsWait := range map[uint64]bool{0: true, 900: true, 1100: false} {
		runWithCluster(t, 3, client.Config{}, func(t *testing.T, cluster *fakeCluster, db *client.Client) {
			cluster.setResponder(func(receivedRequest) *wire.Response {
				refusal := wire.NewRefusal(wire.CodeUnavailable, hint, "no leader")
				refusal.Detail.OutageMs = outageMs
				return &wire.Response{Results: []*wire.Result{refusal}}
			})
			startedAt := time.Now()
			result := db.ExecuteIndependent([]*wire.Operation{{Type: wire.OpPut, PartitionKey: []byte("key")}}, 2*time.Second, admission.Decision{}, nil)[0]
			expectEqual(t, "has waited", time.Since(startedAt) >= hint, expectsWait)
			expectEqual(t, "code", result.Code, wire.CodeUnavailable)
			expectEqual(t, "hint", result.RetryAfter(), hint)
			requests := cluster.getRequests()
			expectEqual(t, "attempt count", len(requests), 3)
			expectEqual(t, "same gateway", requests[0].gateway == requests[1].gateway, false)
		})
	}
}
