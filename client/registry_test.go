package client_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/kiwave/kvgate/client"
	"github.com/kiwave/kvgate/internal/wire"
)

// The contexts have no deadline, so only the client's shared timer can end the unanswered requests.
func TestEachRequestEndsAtItsOwnTimeout(t *testing.T) {
	runWithCluster(t, 1, client.Config{}, func(t *testing.T, cluster *fakeCluster, db *client.Client) {
		cluster.setResponder(func(received receivedRequest) *wire.Response {
			if string(received.Operations[0].PartitionKey) == "unanswered" {
				return nil
			}
			return cluster.store.execute(received.Request)
		})
		runConcurrently(200, func(index int) {
			random := rand.New(rand.NewPCG(1, uint64(index)))
			time.Sleep(time.Duration(random.IntN(500)) * time.Millisecond)
			timeout := time.Duration(2+random.IntN(500)) * time.Millisecond
			partition, expectedLatency := "unanswered", timeout
			if index%2 == 0 {
				partition, expectedLatency = "answered", time.Millisecond
			}
			request := &wire.Request{Operations: []*wire.Operation{{Type: wire.OpGet, PartitionKey: []byte(partition)}}}
			request.SetTimeout(timeout)
			startedAt := time.Now()
			db.Execute(t.Context(), request)
			expectEqual(t, "latency", time.Since(startedAt), expectedLatency)
		})
	})
}
