package rediscmd

import (
	"strconv"
	"testing"
)

func TestMissingReadsDoNotExceedNextFetch(t *testing.T) {
	reads := NewReadSet([]byte("list"), nil)
	for index := range 100_000 {
		reads.GetListRows().GetElement([]byte(strconv.Itoa(index)))
	}
	if len(reads.missing) != firstFetchCount || len(reads.reads) != firstFetchCount {
		t.Errorf("missing_count=%d and read_count=%d, expected %d", len(reads.missing), len(reads.reads), firstFetchCount)
	}
}
