package client_test

import (
	"testing"
	"time"

	"github.com/kiwave/kvgate/client"
	"github.com/kiwave/kvgate/internal/wire"
)

func TestSecondReadOfKeyIsNeverOlderThanFirst(t *testing.T) {
	refusal := wire.NewRefusal(wire.CodeOverloaded, time.Second, "busy")
	// The second frame is a retry or a hedge. Each frame reads its index + 1 as the version.
	for name, test := range map[string]struct {
		firstFrameDelay time.Duration
		// failures has a result for one operation of some frames, by frame index and operation index.
		failures map[[2]int]*wire.Result
	}{
		"first read is refused":       {failures: map[[2]int]*wire.Result{{0, 0}: refusal}},
		"first read is skipped":       {failures: map[[2]int]*wire.Result{{0, 0}: {Code: wire.CodeResponseFull}}},
		"hedge serves only the first": {firstFrameDelay: 1200 * time.Millisecond, failures: map[[2]int]*wire.Result{{1, 1}: refusal}},
	} {
		runWithCluster(t, 2, client.Config{}, func(t *testing.T, cluster *fakeCluster, db *client.Client) {
			cluster.setResponder(func(received receivedRequest) *wire.Response {
				response := &wire.Response{}
				for index := range received.Operations {
					result := test.failures[[2]int{received.index, index}]
					if result == nil {
						result = &wire.Result{Version: uint64(received.index + 1)}
					}
					response.Results = append(response.Results, result)
				}
				if received.index == 0 {
					time.Sleep(test.firstFrameDelay)
				}
				return response
			})
			get := &wire.Operation{Type: wire.OpGet, PartitionKey: []byte("partition")}
			results := db.Execute(t.Context(), &wire.Request{Operations: []*wire.Operation{get, get}}).Results
			if results[0].Version != 2 || results[1].Version < 2 {
				t.Errorf("%s: results=%v, expected version=2 and then no lower one", name, results)
			}
		})
	}
}
