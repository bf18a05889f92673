package client_test

import (
	"strings"
	"testing"

	"github.com/kiwave/kvgate/client"
)

// The fake store ignores the bounds, like a storage node of an earlier release.
func TestScanKeepsBoundsThatStorageIgnores(t *testing.T) {
	runWithCluster(t, 1, client.Config{}, func(t *testing.T, cluster *fakeCluster, db *client.Client) {
		for _, sortKey := range strings.Split("abcdefgh", "") {
			_, err := db.Put(t.Context(), client.Key{Partition: "p", Sort: sortKey}, nil)
			requireNoError(t, err)
		}
		for _, test := range []struct {
			options           client.ScanOptions
			expectedKeys      string
			expectedPageCount int
		}{
			{client.ScanOptions{Start: "c", End: "e"}, "cd", 1},
			{client.ScanOptions{Start: "c", End: "e", Limit: 1}, "cd", 5},
			{client.ScanOptions{Start: "c", End: "e", Limit: 2, Reverse: true}, "dc", 4},
			{client.ScanOptions{Start: "g", Limit: 3, Reverse: true}, "hg", 1},
			{client.ScanOptions{End: "c", Limit: 3}, "ab", 1},
		} {
			sortKeys, firstIndex := "", len(cluster.getRequests())
			for item, err := range db.Scan(t.Context(), "p", test.options) {
				requireNoError(t, err)
				sortKeys += item.SortKey
			}
			expectEqual(t, "sort keys", sortKeys, test.expectedKeys)
			expectEqual(t, "page count", len(cluster.getRequests())-firstIndex, test.expectedPageCount)
		}
	})
}
