package kv

import (
	"math"
	"strings"
	"testing"

	"github.com/kiwave/kvgate/internal/wire"
)

func TestRangePageCountsSharedAndDetachedResults(t *testing.T) {
	const requestCount, valueBytes, pageBytes = 90, 20_000, 50_000
	f := newFixture(t).raiseEntryVersion()
	f.apply(newProgram(0, "set k "+strings.Repeat("v", valueBytes)))
	for index := range requestCount {
		requestID := []string{newNativeID(startTimeMs, "k"), newTimedID(startTimeMs, index), "opaque-" + formatSortKey(index)}[index%3]
		f.apply(withRequestID(newProgram(0, "getex k ex 60"), requestID))
	}
	snapshot := f.shard.NewSnapshot()
	defer snapshot.Close()
	reader, err := snapshot.NewRangeReader(&wire.OpenRangeRequest{HashRange: &wire.HashRange{First: 1, Last: math.MaxUint64}})
	requireNoError(t, err)
	recordCount := 0
	for response := (*wire.ReadRangeResponse)(nil); response == nil || response.NextCursor != nil; {
		response, err = reader.ReadEntries(response.GetNextCursor(), pageBytes)
		if requireNoError(t, err); len(response.Entries) > pageBytes+valueBytes+1000 {
			t.Fatalf("a page has %d bytes, expected at most one entry past %d", len(response.Entries), pageBytes)
		}
		recordCount += int(response.RecordCount)
	}
	if recordCount != requestCount {
		t.Fatalf("record_count=%d, expected %d", recordCount, requestCount)
	}
}
