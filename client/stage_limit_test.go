package client_test

import (
	"testing"
	"time"

	"github.com/kiwave/kvgate/client"
	"github.com/kiwave/kvgate/internal/wire"
)

func TestBatchPastStageLimitSendsNothing(t *testing.T) {
	for _, test := range []struct {
		pairCount               int
		timeout                 time.Duration
		isUnordered, isAccepted bool
	}{
		{pairCount: 500, timeout: 2 * time.Second, isAccepted: true},
		{pairCount: 501, timeout: 5 * time.Second},
		{pairCount: 501, timeout: 5 * time.Second, isUnordered: true, isAccepted: true},
		{pairCount: 600, timeout: 5900 * time.Millisecond, isAccepted: true},
		{pairCount: 5000, timeout: 49 * time.Second},
	} {
		runWithCluster(t, 1, client.Config{}, func(t *testing.T, _ *fakeCluster, db *client.Client) {
			batch := client.Batch{Unordered: test.isUnordered}
			for range test.pairCount {
				batch.ScanPage(newKey(0).Partition, client.ScanOptions{})
				batch.Put(newKey(0), []byte("value"))
			}
			results, err := db.Do(newTimeoutContext(t, test.timeout), &batch)
			if !test.isAccepted {
				expectError(t, err, client.ErrTooLarge)
				expectEqual(t, "frame count", db.Stats().Frames, 0)
				return
			}
			requireNoError(t, err)
			for _, result := range results {
				requireNoError(t, result.Err)
			}
		})
	}
}

func TestExecutePastStageLimitFailsAsAWhole(t *testing.T) {
	runWithCluster(t, 1, client.Config{}, func(t *testing.T, _ *fakeCluster, db *client.Client) {
		request := &wire.Request{}
		for range 501 {
			request.Operations = append(request.Operations,
				&wire.Operation{Type: wire.OpGet, PartitionKey: []byte("p")},
				&wire.Operation{Type: wire.OpPut, PartitionKey: []byte("p"), Options: &wire.OperationOptions{IfAbsent: true}})
		}
		expectEqual(t, "code", db.Execute(t.Context(), request).Failure.GetCode(), wire.CodeTooLarge)
		expectEqual(t, "frame count", db.Stats().Frames, 0)
	})
}
