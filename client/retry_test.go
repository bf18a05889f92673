package client_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/kiwave/kvgate/client"
	"github.com/kiwave/kvgate/internal/wire"
)

func TestRetryResendsOnlyRefusedOperations(t *testing.T) {
	runWithCluster(t, 3, client.Config{}, func(t *testing.T, cluster *fakeCluster, db *client.Client) {
		cluster.setResponder(func(received receivedRequest) *wire.Response {
			if received.index > 0 {
				return cluster.store.execute(received.Request)
			}
			return &wire.Response{Results: []*wire.Result{{Version: 1}, newOverloadedResponse(40 * time.Millisecond).Failure}}
		})
		var batch client.Batch
		batch.Put(newKey(0), nil)
		batch.Put(newKey(1), nil)
		results, err := db.Do(t.Context(), &batch)
		requireNoError(t, errors.Join(err, results[0].Err, results[1].Err))
		first, retry := cluster.getRequests()[0], cluster.getRequests()[1]
		expectEqual(t, "operation count", len(retry.Operations), 1)
		expectEqual(t, "request ID", string(retry.Operations[0].RequestId), string(first.Operations[1].RequestId))
		expectEqual(t, "same gateway", retry.gateway == first.gateway, false)
		if delay := retry.receivedAt.Sub(first.receivedAt); delay < 41*time.Millisecond || delay > 61*time.Millisecond {
			t.Errorf("retry came after %s, expected a round trip plus 40 to 60 ms", delay)
		}
	})
}

func TestWriteErrorClassification(t *testing.T) {
	const unanswered = wire.Code(-1)
	overloaded, unknown := wire.CodeOverloaded, wire.CodeOutcomeUnknown
	for name, scenario := range map[string]struct {
		codes    []wire.Code
		expected error
	}{
		"all refused":                   {[]wire.Code{wire.CodeUnavailable, overloaded, overloaded}, client.ErrOverloaded},
		"unknown then refused":          {[]wire.Code{unknown, overloaded, overloaded}, client.ErrOutcomeUnknown},
		"unanswered then refused":       {[]wire.Code{unanswered, overloaded, overloaded, overloaded}, client.ErrOutcomeUnknown},
		"unknown then expired":          {[]wire.Code{unknown, wire.CodeRequestIDExpired}, client.ErrOutcomeUnknown},
		"unanswered then expired":       {[]wire.Code{unanswered, wire.CodeRequestIDExpired}, client.ErrOutcomeUnknown},
		"unknown then denied":           {[]wire.Code{unknown, wire.CodePermissionDenied}, client.ErrOutcomeUnknown},
		"refused then expired":          {[]wire.Code{overloaded, wire.CodeRequestIDExpired}, client.ErrRequestIDExpired},
		"unknown then condition failed": {[]wire.Code{unknown, wire.CodeConditionFailed}, client.ErrConditionFailed},
		"unknown then fenced":           {[]wire.Code{unknown, wire.CodeRequestFenced}, client.ErrRequestFenced},
	} {
		t.Run(name, func(t *testing.T) {
			runWithCluster(t, 3, client.Config{}, func(t *testing.T, cluster *fakeCluster, db *client.Client) {
				cluster.setResponder(func(received receivedRequest) *wire.Response {
					if code := scenario.codes[received.index]; code != unanswered {
						return &wire.Response{Results: []*wire.Result{wire.NewRefusal(code, 0, "scripted")}}
					}
					return nil
				})
				_, err := db.Put(t.Context(), newKey(0), nil)
				expectError(t, err, scenario.expected)
				requests := cluster.getRequests()
				expectEqual(t, "attempt count", len(requests), len(scenario.codes))
				typed, _ := errors.AsType[*client.Error](err)
				for _, request := range requests {
					expectEqual(t, "request ID", string(request.Operations[0].RequestId), typed.RequestID)
				}
			})
		})
	}
}

func TestLostFrameThenRefusalIsUnknown(t *testing.T) {
	runWithCluster(t, 2, client.Config{}, func(t *testing.T, cluster *fakeCluster, db *client.Client) {
		cluster.setResponder(func(received receivedRequest) *wire.Response {
			if received.index == 0 {
				cluster.network.Crash(received.gateway)
				return nil
			}
			return newOverloadedResponse(0)
		})
		expectError(t, db.Delete(t.Context(), newKey(0)), client.ErrOutcomeUnknown)
	})
}

func TestContextErrors(t *testing.T) {
	runWithCluster(t, 1, client.Config{}, func(t *testing.T, cluster *fakeCluster, db *client.Client) {
		cluster.setResponder(func(receivedRequest) *wire.Response { return nil })
		ctx, cancel := context.WithCancel(t.Context())
		time.AfterFunc(5*time.Millisecond, cancel)
		expectError(t, db.Delete(ctx, newKey(0)), client.ErrOutcomeUnknown, context.Canceled)
		expectError(t, db.Delete(ctx, newKey(0)), client.ErrRefused, context.Canceled)
		expectEqual(t, "frame count", len(cluster.getRequests()), 1)

		start := time.Now()
		_, err := db.Get(t.Context(), newKey(0))
		expectError(t, err, context.DeadlineExceeded)
		expectEqual(t, "elapsed", time.Since(start), wire.DefaultTimeout)

	})
}

func TestWriteWithoutConnectionIsRefused(t *testing.T) {
	runWithCluster(t, 1, client.Config{}, func(t *testing.T, cluster *fakeCluster, db *client.Client) {
		cluster.network.Crash("gateway-0")
		time.Sleep(time.Second)
		expectError(t, db.Delete(newTimeoutContext(t, time.Second), newKey(0)), client.ErrUnavailable, context.DeadlineExceeded)

		// The dial hangs beyond the deadline and then succeeds.
		cluster.startGateway(t, "gateway-0")
		cluster.network.Isolate("gateway-0")
		expectError(t, db.Delete(newTimeoutContext(t, time.Second), newKey(0)), client.ErrUnavailable, context.DeadlineExceeded)
		cluster.network.Heal()
		requireNoError(t, db.Delete(t.Context(), newKey(1)))
		time.Sleep(time.Second)
		expectEqual(t, "frame count", len(cluster.getRequests()), 1)
	})
}

func TestHintBeyondDeadlineFailsAtOnce(t *testing.T) {
	runWithCluster(t, 2, client.Config{}, func(t *testing.T, cluster *fakeCluster, db *client.Client) {
		cluster.setResponder(func(receivedRequest) *wire.Response { return newOverloadedResponse(time.Second) })
		start := time.Now()
		err := db.Delete(newTimeoutContext(t, 500*time.Millisecond), newKey(0))
		expectError(t, err, client.ErrOverloaded, client.ErrRefused)
		typed, _ := errors.AsType[*client.Error](err)
		expectEqual(t, "RetryAfter", typed.RetryAfter, time.Second)
		expectEqual(t, "elapsed", time.Since(start), time.Millisecond)
	})
}

func TestRetryBudgetBoundsAmplification(t *testing.T) {
	runWithCluster(t, 3, client.Config{}, func(t *testing.T, cluster *fakeCluster, db *client.Client) {
		cluster.setResponder(func(receivedRequest) *wire.Response { return newOverloadedResponse(0) })
		for index := range 1000 {
			expectError(t, db.Delete(t.Context(), newKey(index)), client.ErrOverloaded)
		}
		if retryCount := len(cluster.getRequests()) - 1000; retryCount < 90 || retryCount > 111 {
			t.Errorf("1000 refused calls caused %d retries, expected 10%% plus the floor", retryCount)
		}
	})
}

func TestResponseFullNeedsNoBudget(t *testing.T) {
	runWithCluster(t, 2, client.Config{MaxAttempts: 1}, func(t *testing.T, cluster *fakeCluster, db *client.Client) {
		cluster.setResponder(func(received receivedRequest) *wire.Response {
			results := []*wire.Result{{Value: received.Operations[0].PartitionKey}}
			for range received.Operations[1:] {
				results = append(results, &wire.Result{Code: wire.CodeResponseFull})
			}
			return &wire.Response{Results: results}
		})
		var batch client.Batch
		for index := range 30 {
			batch.Get(newKey(index))
		}
		results, err := db.Do(t.Context(), &batch)
		requireNoError(t, err)
		for index, result := range results {
			expectEqual(t, "value", string(result.Value), newKey(index).Partition)
		}
		expectEqual(t, "retries", db.Stats().Retries, 0)
	})
}

func TestShortResponseIsTreatedAsLost(t *testing.T) {
	runWithCluster(t, 2, client.Config{}, func(t *testing.T, cluster *fakeCluster, db *client.Client) {
		cluster.setResponder(func(receivedRequest) *wire.Response { return &wire.Response{} })
		expectError(t, db.Delete(t.Context(), newKey(0)), client.ErrOutcomeUnknown)
		expectEqual(t, "frame count", len(cluster.getRequests()), 5)
	})
}

func TestPartialRetryKeepsKeyOrder(t *testing.T) {
	runWithCluster(t, 2, client.Config{}, func(t *testing.T, cluster *fakeCluster, db *client.Client) {
		cluster.setResponder(func(received receivedRequest) *wire.Response {
			response := &wire.Response{}
			for _, operation := range received.Operations {
				result := newOverloadedResponse(0).Failure
				if received.index > 0 || string(operation.Value) != "refused once" {
					result = cluster.store.executeOperation(operation)
				}
				response.Results = append(response.Results, result)
			}
			return response
		})
		var batch client.Batch
		overtakenByPut := batch.Put(newKey(0), []byte("refused once"))
		batch.Put(newKey(0), []byte("last"))
		overtakenByRange := batch.Put(newKey(1), []byte("refused once"))
		batch.DeletePartition(newKey(1).Partition)
		retried := batch.Put(newKey(2), []byte("refused once"))
		get := batch.Get(newKey(2))
		scan := batch.ScanPage(newKey(2).Partition, client.ScanOptions{})
		results, err := db.Do(t.Context(), &batch)
		requireNoError(t, errors.Join(err, results[retried].Err))
		expectError(t, results[overtakenByPut].Err, client.ErrRefused)
		expectError(t, results[overtakenByRange].Err, client.ErrRefused)
		expectEqual(t, "value read after the retried write", string(results[get].Value), "refused once")
		expectEqual(t, "items scanned after the retried write", len(results[scan].Items), 1)
		expectEqual(t, "retried operation count", len(cluster.getRequests()[1].Operations), 1)
	})
}
