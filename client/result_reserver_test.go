package client_test

import (
	"slices"
	"testing"

	"github.com/kiwave/kvgate/client"
	"github.com/kiwave/kvgate/internal/wire"
)

func TestBoundedBatchRefusesReadsThatAreNotReserved(t *testing.T) {
	const valueBytes = 1 << 20
	newOperation := func(operationType wire.OperationType, partitionKey string) *wire.Operation {
		return &wire.Operation{Type: operationType, PartitionKey: []byte(partitionKey)}
	}
	// With the key of the first get, the put is in a second stage.
	for _, putKey := range []string{"a", "other"} {
		runWithCluster(t, 1, client.Config{}, func(t *testing.T, cluster *fakeCluster, db *client.Client) {
			// Each response has one value.
			cluster.setResponder(func(received receivedRequest) *wire.Response {
				response := &wire.Response{}
				for index, operation := range received.Operations {
					result := &wire.Result{Code: wire.CodeResponseFull}
					if operation.IsWrite() {
						result = &wire.Result{Version: 1}
					} else if index == 0 {
						result = &wire.Result{Value: make([]byte, valueBytes)}
					}
					response.Results = append(response.Results, result)
				}
				return response
			})
			reservedBytes := 0
			ctx := wire.WithResultReserver(t.Context(), func(sizeBytes int) bool {
				reservedBytes += sizeBytes
				return reservedBytes < 2*valueBytes
			})
			request := &wire.Request{Operations: []*wire.Operation{
				newOperation(wire.OpGet, "a"), newOperation(wire.OpGet, "b"), newOperation(wire.OpGet, "c"), newOperation(wire.OpPut, putKey),
			}}
			var codes []wire.Code
			for _, result := range db.ExecuteBounded(ctx, request, 32<<20).Results {
				codes = append(codes, result.Code)
			}
			if expected := []wire.Code{wire.CodeOK, wire.CodeOverloaded, wire.CodeOverloaded, wire.CodeOK}; !slices.Equal(codes, expected) {
				t.Errorf("put_key=%s: codes=%v, expected %v", putKey, codes, expected)
			}
			if frameCount := len(cluster.getRequests()); frameCount > 3 {
				t.Errorf("put_key=%s: frame_count=%d, expected no retry of a refused read", putKey, frameCount)
			}
		})
	}
}
