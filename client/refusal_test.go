package client_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/kiwave/kvgate/client"
	"github.com/kiwave/kvgate/internal/admission"
	"github.com/kiwave/kvgate/internal/wire"
)

func TestQuotaAdmitsOrRefusesConcurrentFirstCallsTogether(t *testing.T) {
	for _, admitsWrites := range []bool{true, false} {
		runWithCluster(t, 2, client.Config{MaxAttempts: 1}, func(t *testing.T, cluster *fakeCluster, db *client.Client) {
			cluster.setResponder(func(received receivedRequest) *wire.Response {
				if !received.ActionInProgress && (!admitsWrites || !received.Operations[0].IsWrite()) {
					return newOverloadedResponse(admission.RetryAfter)
				}
				time.Sleep(10 * time.Millisecond)
				return cluster.store.execute(received.Request)
			})
			ctx := client.WithAction(t.Context())
			runConcurrently(2, func(index int) {
				var err error
				if index == 0 {
					_, err = db.Get(ctx, newKey(index))
				} else {
					_, err = db.Put(ctx, newKey(index), nil)
				}
				expectEqual(t, "is_refused", errors.Is(err, client.ErrOverloaded), !admitsWrites)
			})
		})
	}
}

func TestStagedBatchOutsideActionIsNotShedForLocalDelay(t *testing.T) {
	runWithCluster(t, 2, client.Config{}, func(t *testing.T, _ *fakeCluster, db *client.Client) {
		processor := &fakeProcessor{}
		db.SetSchedulerDelay(processor.getDelay)
		runConcurrently(500, func(index int) {
			for range 6 {
				processor.runFor(time.Millisecond)
				var batch client.Batch
				batch.Get(newKey(index))
				batch.Put(newKey(index), nil)
				if results, err := db.Do(t.Context(), &batch); err != nil || results[1].Err != nil {
					t.Errorf("results=%v with error=%v, expected a successful put", results, err)
				}
			}
		})
	})
}

func TestFullDisksRefuseNoDeleteForOtherCallersPuts(t *testing.T) {
	runWithCluster(t, 1, client.Config{MaxAttempts: 1}, func(t *testing.T, cluster *fakeCluster, db *client.Client) {
		cluster.setResponder(func(received receivedRequest) *wire.Response {
			if slices.ContainsFunc(received.Operations, (*wire.Operation).AddsData) {
				return &wire.Response{Failure: wire.NewRefusal(wire.CodeUnavailable, wire.FullDiskRetryAfter, "the shard's disks are full")}
			}
			return cluster.store.execute(received.Request)
		})
		runConcurrently(400, func(index int) {
			operation := &wire.Operation{Type: wire.OpPut, PartitionKey: []byte("key")}
			switch index % 4 {
			case 0:
				_, err := db.Put(t.Context(), newKey(index), nil)
				expectError(t, err, client.ErrUnavailable)
			case 1:
				expectEqual(t, "error", db.Delete(t.Context(), newKey(index)), nil)
			case 2:
				expectEqual(t, "code", db.ExecuteIndependent([]*wire.Operation{operation}, time.Second, admission.Decision{}, nil)[0].Code, wire.CodeUnavailable)
			default:
				operation.Type = wire.OpDelete
				expectEqual(t, "code", db.ExecuteIndependent([]*wire.Operation{operation}, time.Second, admission.Decision{}, nil)[0].Code, wire.CodeOK)
			}
		})
	})
}

func TestReadSkippedBehindRefusalIsRefused(t *testing.T) {
	runWithCluster(t, 1, client.Config{}, func(t *testing.T, cluster *fakeCluster, db *client.Client) {
		cluster.setResponder(func(receivedRequest) *wire.Response {
			return &wire.Response{Results: []*wire.Result{newOverloadedResponse(admission.RetryAfter).Failure, {Code: wire.CodeResponseFull}}}
		})
		var batch client.Batch
		batch.Get(newKey(0))
		batch.Get(newKey(1))
		results, err := db.Do(t.Context(), &batch)
		requireNoError(t, err)
		expectError(t, results[1].Err, client.ErrOverloaded, client.ErrRefused)
	})
}
