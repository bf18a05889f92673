package client_test

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"time"

	"github.com/kiwave/kvgate/client"
	"github.com/kiwave/kvgate/internal/wire"
)

func TestRefusedBatchSharesOnlyTheErrorOfItsReads(t *testing.T) {
	runWithCluster(t, 1, client.Config{}, func(t *testing.T, cluster *fakeCluster, db *client.Client) {
		cluster.setResponder(func(receivedRequest) *wire.Response { return newOverloadedResponse(time.Hour) })
		var batch client.Batch
		batch.Get(newKey(0))
		batch.Put(newKey(1), nil, client.WithRequestID("write-1"))
		batch.Get(client.Key{})
		batch.Get(newKey(2))
		batch.Get(newKey(3))
		results, err := db.Do(t.Context(), &batch)
		requireNoError(t, err)
		expectError(t, results[2].Err, client.ErrInvalidArgument)
		for index, requestID := range map[int]string{0: "", 1: "write-1", 3: "", 4: ""} {
			expectError(t, results[index].Err, client.ErrOverloaded)
			failure, _ := errors.AsType[*client.Error](results[index].Err)
			expectEqual(t, "request ID", failure.RequestID, requestID)
		}
		expectEqual(t, "error of the last read", results[4].Err, results[3].Err)
	})
}

// Responses race with hedges, timeouts and cancellation, while other batches reuse the pooled memory.
func TestResultsOutliveLaterBatches(t *testing.T) {
	runWithCluster(t, 3, client.Config{}, func(t *testing.T, cluster *fakeCluster, db *client.Client) {
		const callerCount, batchCount = 16, 60
		for index := range callerCount {
			_, err := db.Put(t.Context(), newKey(index), []byte(newKey(index).Sort))
			requireNoError(t, err)
		}
		cluster.setResponder(func(received receivedRequest) *wire.Response {
			if received.index%5 == 0 {
				time.Sleep(time.Duration(received.index%40) * time.Millisecond)
			}
			return cluster.store.execute(received.Request)
		})
		var servedCount, failedCount atomic.Int32
		runConcurrently(callerCount, func(index int) {
			random, key := rand.New(rand.NewPCG(1, uint64(index))), newKey(index)
			var batch client.Batch
			batch.Get(key)
			batch.ScanPage(key.Partition, client.ScanOptions{Prefix: key.Sort, Limit: 1})
			var served [][]client.Result
			for range batchCount {
				ctx, cancel := context.WithCancel(newTimeoutContext(t, time.Duration(1+random.IntN(60))*time.Millisecond))
				time.AfterFunc(time.Duration(1+random.IntN(60))*time.Millisecond, cancel)
				if results, err := db.Do(ctx, &batch); err == nil && results[0].Err == nil {
					served = append(served, results)
				} else {
					failedCount.Add(1)
				}
			}
			for _, results := range served {
				expectEqual(t, "value", string(results[0].Value), key.Sort)
				expectEqual(t, "item value", string(results[1].Items[0].Value), key.Sort)
			}
			servedCount.Add(int32(len(served)))
		})
		if servedCount.Load() == 0 || failedCount.Load() == 0 || db.Stats().Hedges == 0 {
			t.Errorf("served_count=%d, failed_count=%d, hedges=%d, expected all above 0", servedCount.Load(), failedCount.Load(), db.Stats().Hedges)
		}
	})
}
