package sim_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/kiwave/kvgate/client"
	"github.com/kiwave/kvgate/internal/testing/sim"
	"github.com/kiwave/kvgate/internal/wire"
)

// A page ends below its limit at 1 MiB of items, or after 4 MiB of expired values. Each page has another leader.
func TestScanContinuesAfterShortPages(t *testing.T) {
	if testing.Short() {
		t.Skip("the large values are slow with the race detector")
	}
	runScenario(t, sim.Options{OmitsSyncedCopies: true}, func(t *testing.T, s *scenario) {
		const ttl = 5 * time.Second
		var expected []string
		// Each l is a small live row, each L a large one, and each e a large row that expires.
		for index, kind := range "leeeeelLlLl" {
			key, value, option := client.Key{Partition: "p", Sort: fmt.Sprintf("%02d", index)}, make([]byte, wire.MaxScanPageBytes), client.WriteOption{}
			switch kind {
			case 'e':
				option = client.WithTTL(ttl)
			case 'l':
				value = nil
				fallthrough
			default:
				expected = append(expected, key.Sort)
			}
			_, err := s.kv.Put(t.Context(), key, value, option)
			s.requireNoError(err)
		}
		time.Sleep(ttl + time.Second)
		for _, isReverse := range []bool{false, true} {
			var actual []string
			options, pageCount := client.ScanOptions{Reverse: isReverse}, 0
			for ; (pageCount == 0 || options.Cursor != "") && pageCount < 100; pageCount++ {
				if pageCount == 1 && isReverse {
					s.requireNoError(s.SplitShard(1))
				}
				s.TransferLeadership(s.FindShard("p"), s.StorageNames()[pageCount%3])
				page, err := s.kv.ScanPage(t.Context(), "p", options)
				s.requireNoError(err)
				for _, item := range page.Items {
					actual = append(actual, item.SortKey)
				}
				options.Cursor = page.NextCursor
			}
			if isReverse {
				slices.Reverse(actual)
			}
			if !slices.Equal(actual, expected) || pageCount < 4 {
				t.Errorf("wrong scan: is_reverse=%t gave sort_keys=%v in page_count=%d, expected %v in at least 4 pages", isReverse, actual, pageCount, expected)
			}
		}
	}, disableController, useLargeEntries)
}
