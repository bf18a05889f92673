package client_test

import (
	"sync"
	"testing"
	"time"

	"github.com/kiwave/kvgate/client"
	"github.com/kiwave/kvgate/internal/admission"
	"github.com/kiwave/kvgate/internal/wire"
)

func TestExecuteIndependentMergesConcurrentCalls(t *testing.T) {
	runWithCluster(t, 2, client.Config{}, func(t *testing.T, cluster *fakeCluster, db *client.Client) {
		runConcurrently(200, func(index int) {
			partitionKey := []byte(newKey(index).Partition)
			results := db.ExecuteIndependent([]*wire.Operation{
				{Type: wire.OpIncrement, PartitionKey: partitionKey, Options: &wire.OperationOptions{Delta: 7}},
				{Type: wire.OpGet},
			}, time.Second, admission.Decision{}, nil)
			expectEqual(t, "value", string(results[0].Value), "7")
			expectEqual(t, "code without a partition key", results[1].Code, wire.CodeInvalidArgument)
		})
		if frameCount := len(cluster.getRequests()); frameCount > 20 {
			t.Errorf("frame_count=%d, expected at most 20", frameCount)
		}
	})
}

func TestExecuteIndependentHoldsCallsOnlyBehindManyCallers(t *testing.T) {
	const serviceTime = 10 * time.Millisecond
	for _, test := range []struct{ earlierCount, roundTripCount int }{{3, 1}, {100, 2}} {
		runWithCluster(t, 1, client.Config{}, func(t *testing.T, cluster *fakeCluster, db *client.Client) {
			executeGet := func(int) {
				db.ExecuteIndependent([]*wire.Operation{{Type: wire.OpGet, PartitionKey: []byte("key")}}, time.Second, admission.Decision{}, nil)
			}
			executeGet(0)
			cluster.setServiceTime(serviceTime)
			var earlier sync.WaitGroup
			defer earlier.Wait()
			earlier.Go(func() { runConcurrently(test.earlierCount, executeGet) })
			time.Sleep(time.Microsecond)
			startedAt := time.Now()
			executeGet(0)
			expectEqual(t, "round trips", int(time.Since(startedAt).Round(serviceTime)/serviceTime), test.roundTripCount)
		})
	}
}

func TestExecuteIndependentReportsASkipOnlyIfNoAttemptExecuted(t *testing.T) {
	for firstCode, expected := range map[wire.Code]wire.Code{
		wire.CodeOverloaded: wire.CodeResponseFull, wire.CodeResponseFull: wire.CodeResponseFull, wire.CodeOutcomeUnknown: wire.CodeOutcomeUnknown,
	} {
		runWithCluster(t, 2, client.Config{}, func(t *testing.T, cluster *fakeCluster, db *client.Client) {
			cluster.setResponder(func(received receivedRequest) *wire.Response {
				if received.index == 0 {
					return &wire.Response{Results: []*wire.Result{{Code: firstCode}}}
				}
				return &wire.Response{Results: []*wire.Result{{Code: wire.CodeResponseFull}}}
			})
			results := db.ExecuteIndependent([]*wire.Operation{{Type: wire.OpPut, PartitionKey: []byte("key")}}, time.Second, admission.Decision{}, nil)
			expectEqual(t, "code after "+firstCode.Name(), results[0].Code, expected)
		})
	}
}

func TestExecuteIndependentTellsTheGatewayTheDecisionAndLearnsItsLevel(t *testing.T) {
	runWithCluster(t, 2, client.Config{}, func(t *testing.T, cluster *fakeCluster, db *client.Client) {
		shedAtLevel(cluster, 3, func(receivedRequest) bool { return true })
		for index := range 50 {
			decision := admission.Decision{ActionID: uint64(index + 1), Level: 2, InProgress: true}
			result := db.ExecuteIndependent([]*wire.Operation{{Type: wire.OpPut, PartitionKey: []byte("key")}}, time.Second, decision, nil)[0]
			expectEqual(t, "code", result.Code, wire.CodeOK)
			sent := cluster.getRequests()[index]
			expectEqual(t, "decision", admission.Decision{ActionID: sent.ActionId, Level: sent.ShedLevel, InProgress: sent.ActionInProgress}, decision)
		}
		if level := db.FindShedding(time.Now(), []byte("other")).Level; level < 2.9 {
			t.Errorf("level=%v, expected the gateways' level of 3", level)
		}
	})
}
