package client_test

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kiwave/kvgate/client"
	"github.com/kiwave/kvgate/internal/testing/simnet"
	"github.com/kiwave/kvgate/internal/wire"
)

func TestInvalidArgumentsAreNotSent(t *testing.T) {
	runWithCluster(t, 1, client.Config{}, func(t *testing.T, cluster *fakeCluster, db *client.Client) {
		ctx, key := t.Context(), newKey(0)
		getError := func(_ any, err error) error { return err }
		var oversized client.Batch
		for range wire.MaxBatchOperations + 1 {
			oversized.Get(key)
		}
		for _, err := range []error{
			getError(db.Get(ctx, client.Key{})),
			getError(db.Put(ctx, key, nil, client.WithTTL(0))),
			getError(db.Put(ctx, key, nil, client.IfVersion(0))),
			getError(db.Put(ctx, key, nil, client.WithRequestID(""))),
			getError(db.Put(ctx, key, nil, client.WithRequestID(client.NewRequestID("other")))),
			getError(db.ScanPage(ctx, "p", client.ScanOptions{Cursor: "garbage"})),
			getError(db.ScanPage(ctx, "p", client.ScanOptions{Limit: -1})),
			getError(db.Atomic(ctx, "p", &client.AtomicBatch{})),
			db.DeleteRange(ctx, "p", ""),
			db.Delete(ctx, key, client.WithTTL(time.Second)),
		} {
			expectError(t, err, client.ErrInvalidArgument)
		}
		expectError(t, getError(db.Put(ctx, key, make([]byte, wire.MaxValueBytes+1))), client.ErrTooLarge)
		expectError(t, getError(db.Do(ctx, &oversized)), client.ErrTooLarge)
		expectError(t, getError(db.WithNamespace(strings.Repeat("n", 200)).Get(ctx, key)), client.ErrTooLarge)
		expectEqual(t, "request count", len(cluster.getRequests()), 0)
	})
}

func TestDialErrors(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := simnet.New(1)
		for _, config := range []client.Config{{}, {Seeds: []string{"no-port"}}, {Seeds: []string{"gateway:1"}, MaxAttempts: -1}} {
			config.Network = network.Host("client")
			_, err := client.Dial(t.Context(), config)
			expectError(t, err, client.ErrInvalidArgument)
		}
		network.Host("gateway")
		_, err := client.Dial(t.Context(), client.Config{Seeds: []string{"gateway:1"}, Network: network.Host("client")})
		expectError(t, err, client.ErrUnavailable, context.DeadlineExceeded)
	})
}

func TestRequestCarriesDeadlineActionAndNamespace(t *testing.T) {
	runWithCluster(t, 1, client.Config{Tenant: "chat"}, func(t *testing.T, cluster *fakeCluster, db *client.Client) {
		actionCtx := client.WithAction(newTimeoutContext(t, 300*time.Millisecond), client.WithPriority(-2))
		for _, ctx := range []context.Context{actionCtx, actionCtx, t.Context(), newTimeoutContext(t, time.Hour)} {
			_, err := db.WithNamespace("sessions").Put(ctx, newKey(0), nil, client.WithTTL(time.Microsecond))
			requireNoError(t, err)
		}
		requests := cluster.getRequests()
		for index, expected := range []time.Duration{300 * time.Millisecond, 299 * time.Millisecond, wire.DefaultTimeout, wire.MaxTimeout} {
			request := requests[index]
			expectEqual(t, "timeout", request.Timeout(), expected)
			expectEqual(t, "namespace and tenant", request.Namespace+" "+request.Tenant, "sessions chat")
			expectEqual(t, "has action ID", request.ActionId != 0, true)
			expectEqual(t, "shares the first action ID", request.ActionId == requests[0].ActionId, index < 2)
			expectEqual(t, "action_in_progress", request.ActionInProgress, index == 1)
			expectEqual(t, "request ID kind", wire.ParseRequestID(request.Operations[0].RequestId).Kind, wire.RequestIDNative)
			expectEqual(t, "ttl_ms", request.Operations[0].Options.TtlMs, 1)
		}
		expectEqual(t, "priority", requests[0].Priority, -2)
	})
}

func TestScanCursor(t *testing.T) {
	runWithCluster(t, 1, client.Config{}, func(t *testing.T, _ *fakeCluster, db *client.Client) {
		for _, sortKey := range []string{"b", "", "a"} {
			_, err := db.Put(t.Context(), client.Key{Partition: "p", Sort: sortKey}, nil)
			requireNoError(t, err)
		}
		var sortKeys []string
		for item, err := range db.Scan(t.Context(), "p", client.ScanOptions{Limit: 1}) {
			requireNoError(t, err)
			sortKeys = append(sortKeys, item.SortKey)
		}
		expectEqual(t, "sort keys", strings.Join(sortKeys, ","), ",a,b")

		page, err := db.ScanPage(t.Context(), "p", client.ScanOptions{Limit: 1})
		requireNoError(t, err)
		_, err = db.ScanPage(t.Context(), "p", client.ScanOptions{Reverse: true, Cursor: page.NextCursor})
		expectError(t, err, client.ErrInvalidArgument)
	})
}

func TestBatchIsOneFramePerStageAndReusable(t *testing.T) {
	runWithCluster(t, 2, client.Config{}, func(t *testing.T, cluster *fakeCluster, db *client.Client) {
		var batch client.Batch
		var buffer []byte
		for round := range 3 {
			batch.Reset()
			invalidIndex := batch.DeleteRange("p", "")
			for index := range 100 {
				buffer = fmt.Append(buffer[:0], round, index)
				batch.Put(newKey(index), buffer)
				batch.Get(newKey(index))
			}
			results, err := db.Do(t.Context(), &batch)
			requireNoError(t, err)
			expectError(t, results[invalidIndex].Err, client.ErrInvalidArgument)
			for index := range 100 {
				value := results[2+2*index].Value
				expectEqual(t, "value", string(value), fmt.Sprint(round, index))
				expectEqual(t, "capacity", cap(value), len(value))
			}
		}
		expectEqual(t, "frame count of puts and then gets of the same keys", len(cluster.getRequests()), 3*2)

		batch.Reset()
		for range 100 {
			batch.Increment(newKey(0), 1)
			batch.Get(client.Key{Partition: newKey(0).Partition, Sort: "other"})
			batch.ScanPage(newKey(0).Partition, client.ScanOptions{Prefix: "other"})
		}
		_, err := db.Do(t.Context(), &batch)
		requireNoError(t, err)
		expectEqual(t, "frame count after a batch that reads no key that it writes", len(cluster.getRequests()), 3*2+1)

		batch.Reset()
		batch.Increment(client.Key{Partition: "counter"}, 1)
		for expected := range int64(2) {
			results, err := db.Do(t.Context(), &batch)
			requireNoError(t, err)
			value, err := results[0].ParseInt()
			requireNoError(t, err)
			expectEqual(t, "counter", value, expected+1)
		}
	})
}

func TestExecuteAppliesRequestFields(t *testing.T) {
	runWithCluster(t, 1, client.Config{}, func(t *testing.T, cluster *fakeCluster, db *client.Client) {
		request := &wire.Request{TimeoutUs: 70_000, ActionId: 9, Operations: []*wire.Operation{
			{Type: wire.OpPut, PartitionKey: []byte("p")}, {Type: wire.OpGet},
		}}
		response := db.Execute(t.Context(), request)
		expectEqual(t, "first code", response.Results[0].Code, wire.CodeOK)
		expectEqual(t, "second code", response.Results[1].Code, wire.CodeInvalidArgument)
		sent := cluster.getRequests()[0]
		expectEqual(t, "header", fmt.Sprintf("%s %d %s", sent.Namespace, sent.ActionId, sent.Timeout()), "default 9 70ms")
		expectEqual(t, "request ID", string(request.Operations[0].RequestId), string(sent.Operations[0].RequestId))
	})
}

func TestCloseEndsCalls(t *testing.T) {
	runWithCluster(t, 2, client.Config{}, func(t *testing.T, cluster *fakeCluster, db *client.Client) {
		cluster.setResponder(func(receivedRequest) *wire.Response { return nil })
		time.AfterFunc(10*time.Millisecond, func() { _ = db.Close() })
		start := time.Now()
		_, err := db.Put(t.Context(), newKey(0), nil)
		expectError(t, err, client.ErrOutcomeUnknown, client.ErrClosed)
		_, err = db.Put(t.Context(), newKey(0), nil)
		expectError(t, err, client.ErrRefused, client.ErrClosed)
		expectEqual(t, "elapsed", time.Since(start), 10*time.Millisecond)
	})
}

func TestStatsIntegrateOutstandingCalls(t *testing.T) {
	runWithCluster(t, 1, client.Config{}, func(t *testing.T, cluster *fakeCluster, db *client.Client) {
		cluster.setServiceTime(499 * time.Millisecond)
		var batch client.Batch
		for index := range 10 {
			batch.Get(newKey(index))
		}
		_, err := db.Do(t.Context(), &batch)
		requireNoError(t, err)
		time.Sleep(time.Second)
		expectEqual(t, "stats", db.Stats().Gateways["gateway-0:1"], client.GatewayStats{Frames: 1, Calls: 10, OutstandingCallSeconds: 5})
	})
}
