package client_test

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/kiwave/kvgate/client"
	"github.com/kiwave/kvgate/internal/admission"
	"github.com/kiwave/kvgate/internal/wire"
)

// shedAtLevel makes the gateways for which isShedding is true refuse the actions that level excludes.
func shedAtLevel(cluster *fakeCluster, level float32, isShedding func(receivedRequest) bool) {
	cluster.setResponder(func(received receivedRequest) *wire.Response {
		if !isShedding(received) {
			return cluster.store.execute(received.Request)
		}
		response := newOverloadedResponse(admission.RetryAfter)
		isShed := admission.Shedding{Level: level}.Refuses(time.Now(), &admission.RequestInfo{ActionID: received.ActionId, InProgress: received.ActionInProgress})
		if !isShed {
			response = cluster.store.execute(received.Request)
		}
		response.Load = &wire.Load{ShedLevel: level, IsShed: isShed}
		return response
	})
}

func countRefusedPuts(t *testing.T, db *client.Client, putCount int) (refusedCount int) {
	t.Helper()
	for index := range putCount {
		if _, err := db.Put(client.WithAction(t.Context()), newKey(index), nil); errors.Is(err, client.ErrOverloaded) {
			refusedCount++
		} else {
			requireNoError(t, err)
		}
	}
	return refusedCount
}

func TestShedActionsAreRefusedWithoutSending(t *testing.T) {
	runWithCluster(t, 4, client.Config{}, func(t *testing.T, cluster *fakeCluster, db *client.Client) {
		shedAtLevel(cluster, 2, func(receivedRequest) bool { return true })
		// The level admits 135 of 1,000 actions, with a standard deviation of 11.
		refusedCount := countRefusedPuts(t, db, 1000)
		if sentCount := len(cluster.getRequests()); refusedCount < 750 || refusedCount > 950 || sentCount > 1000-refusedCount+30 {
			t.Errorf("%d of 1000 actions were refused and %d sent, expected about 865 and 135", refusedCount, sentCount)
		}
		shedAtLevel(cluster, 2, func(receivedRequest) bool { return false })
		time.Sleep(admission.ReportLifetime)
		expectEqual(t, "refusals after the overload", countRefusedPuts(t, db, 100), 0)
	})
}

func TestOneSheddingGatewayFailsNoAction(t *testing.T) {
	runWithCluster(t, 4, client.Config{}, func(t *testing.T, cluster *fakeCluster, db *client.Client) {
		countRefusedPuts(t, db, 500) // Earns the retry budget.
		overloaded := cluster.getRequests()[0].gateway
		shedAtLevel(cluster, 8, func(received receivedRequest) bool { return received.gateway == overloaded })
		expectEqual(t, "refusals", countRefusedPuts(t, db, 40), 0)
	})
}

// Two of the four gateways refuse every new action, so the concurrent first calls of one get both answers.
func TestActionWithConcurrentFirstCallsIsAdmittedOrRefusedWhole(t *testing.T) {
	runWithCluster(t, 4, client.Config{MaxAttempts: 1}, func(t *testing.T, cluster *fakeCluster, db *client.Client) {
		countRefusedPuts(t, db, 50)
		refusing := map[string]bool{}
		for _, received := range cluster.getRequests() {
			if len(refusing) < 2 {
				refusing[received.gateway] = true
			}
		}
		cluster.setResponder(func(received receivedRequest) *wire.Response {
			if received.ActionInProgress || !refusing[received.gateway] {
				return cluster.store.execute(received.Request)
			}
			response := newOverloadedResponse(admission.RetryAfter)
			response.Load = &wire.Load{IsShed: true}
			return response
		})
		const callCount = 3
		countByRefusals := map[int32]int{}
		for range 200 {
			var calls sync.WaitGroup
			var refusedCount atomic.Int32
			ctx := client.WithAction(t.Context())
			for index := range callCount {
				calls.Go(func() {
					var batch client.Batch
					batch.Put(newKey(index), nil)
					if results, _ := db.Do(ctx, &batch); errors.Is(results[0].Err, client.ErrOverloaded) {
						refusedCount.Add(1)
					}
				})
			}
			calls.Wait()
			countByRefusals[refusedCount.Load()]++
		}
		if countByRefusals[0] == 0 || countByRefusals[0]+countByRefusals[callCount] != 200 {
			t.Errorf("actions by their refused calls: %v, expected only 0 and %d", countByRefusals, callCount)
		}
	})
}

func TestResumedActionKeepsItsAdmissionUntilItsCallsAreSpent(t *testing.T) {
	runWithCluster(t, 1, client.Config{}, func(t *testing.T, cluster *fakeCluster, db *client.Client) {
		cluster.setResponder(func(received receivedRequest) *wire.Response {
			response := cluster.store.execute(received.Request)
			response.Load = &wire.Load{ActionOrigin: 77}
			return response
		})
		sendGets := func(ctx context.Context, getCount int) *wire.Request {
			var batch client.Batch
			for range getCount {
				batch.Get(newKey(0))
			}
			_, err := db.Do(ctx, &batch)
			requireNoError(t, err)
			requests := cluster.getRequests()
			return requests[len(requests)-1].Request
		}
		started := client.WithAction(t.Context(), client.WithPriority(-2))
		first := sendGets(started, 1)
		resumed, err := client.ResumeAction(t.Context(), client.EncodeAction(started))
		requireNoError(t, err)
		next := sendGets(resumed, wire.MaxBatchOperations)
		if !next.ActionInProgress || next.ActionId != first.ActionId || next.Priority != -2 || next.ActionOrigin != 77 || next.ActionPartition != first.FindDominantPartition() {
			next.Operations = nil
			t.Errorf("request=%v, expected the action of %v in progress", next, first)
		}
		if renewed := sendGets(resumed, 1); renewed.ActionInProgress || renewed.ActionId == first.ActionId {
			t.Errorf("request=%v, expected a new action after %d calls", renewed, wire.MaxBatchOperations)
		}
		if _, err := client.ResumeAction(t.Context(), "not an action"); !errors.Is(err, client.ErrInvalidArgument) {
			t.Errorf("error=%v, expected ErrInvalidArgument", err)
		}
	})
}

func TestRefusalForStorageIsNotRepeatedOnAnotherGateway(t *testing.T) {
	for storageLevel, expectedCount := range map[float32]int{0: 2, 8: 1} {
		runWithCluster(t, 2, client.Config{}, func(t *testing.T, cluster *fakeCluster, db *client.Client) {
			cluster.setResponder(func(receivedRequest) *wire.Response {
				return &wire.Response{
					Failure: wire.NewRefusal(wire.CodeOverloaded, admission.RetryAfter, "shed"),
					Load:    &wire.Load{ShedLevel: 8, StorageShedLevel: storageLevel, IsShed: true},
				}
			})
			ctx, err := client.ResumeAction(t.Context(), wire.EncodeAction(&wire.Request{ActionId: admission.MakeActionID(0.5)}))
			requireNoError(t, err)
			_, err = db.Get(ctx, newKey(0))
			expectError(t, err, client.ErrOverloaded)
			expectEqual(t, "requests", len(cluster.getRequests()), expectedCount)
		})
	}
}
