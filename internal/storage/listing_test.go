package storage_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/kiwave/kvgate/internal/testing/sim"
	"github.com/kiwave/kvgate/internal/wire"
)

// Keys expire during the commit too, so a second read by the clock would need the log again.
func TestListingOfExpiringKeysReturnsItsPageAfterOneCommit(t *testing.T) {
	const keyCount, syncLatency, ttlStep = 100, 40 * time.Millisecond, 10 * time.Millisecond
	runWithShard(t, func(t *testing.T, cluster *sim.Cluster, names []string) {
		expiryTimesMs := map[string]uint64{}
		for index := range keyCount {
			key, ttl := fmt.Sprint("key", index), time.Second+time.Duration(index)*ttlStep
			result, err := cluster.Execute(names[0], &wire.Operation{
				Type: wire.OpPut, PartitionKey: []byte(key), Options: &wire.OperationOptions{TtlMs: uint64(ttl.Milliseconds())},
			})
			if err == nil && result.Code == wire.CodeOK {
				result, err = cluster.Execute(names[0], &wire.Operation{Type: wire.OpGet, PartitionKey: []byte(key)})
			}
			if expiryTimesMs[key] = result.GetExpiresAtMs(); err != nil || result.Code != wire.CodeOK {
				t.Fatalf("key=%s: result=%v, error=%v", key, result, err)
			}
		}
		for _, name := range names {
			cluster.DiskFaults(name).SetSyncLatency(syncLatency)
		}
		time.Sleep(time.Until(time.UnixMilli(int64(expiryTimesMs["key50"]))))
		startedAt := time.Now()
		result, err := cluster.Execute(names[0], wire.NewKeyListing(make([]byte, wire.ListingHashBytes), wire.MaxScanLimit))
		if duration := time.Since(startedAt); err != nil || result.Code != wire.CodeOK || result.Detail.GetResumeAfter() != nil || duration < syncLatency || duration >= 2*syncLatency {
			t.Fatalf("result=%v and error=%v after %s, expected the last page after one commit of %s", result, err, duration, syncLatency)
		}
		isListed := map[string]bool{}
		for _, item := range result.Detail.GetItems() {
			isListed[string(item.SortKey)] = true
		}
		for key, expiresAtMs := range expiryTimesMs {
			expiresAt := time.UnixMilli(int64(expiresAtMs))
			if isListed[key] && expiresAt.Before(startedAt.Add(-ttlStep)) || !isListed[key] && expiresAt.After(time.Now()) {
				t.Errorf("key=%s expires %s after the start of the listing: is_listed=%t", key, expiresAt.Sub(startedAt), isListed[key])
			}
		}
	})
}
