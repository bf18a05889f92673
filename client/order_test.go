package client_test

import (
	"testing"

	"github.com/kiwave/kvgate/client"
)

func TestOnlyAnOrderedBatchRunsInStages(t *testing.T) {
	for isUnordered, expectedFrameCount := range map[bool]uint64{false: 3, true: 1} {
		runWithCluster(t, 1, client.Config{}, func(t *testing.T, _ *fakeCluster, db *client.Client) {
			batch := client.Batch{Unordered: isUnordered}
			batch.Reset()
			batch.Put(newKey(0), []byte("first"))
			batch.Get(newKey(0))
			batch.Put(newKey(0), []byte("second"))
			results, err := db.Do(t.Context(), &batch)
			requireNoError(t, err)
			for _, result := range results {
				requireNoError(t, result.Err)
			}
			expectEqual(t, "frame count", db.Stats().Frames, expectedFrameCount)
		})
	}
}
