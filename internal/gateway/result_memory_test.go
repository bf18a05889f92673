package gateway

import (
	"fmt"
	"runtime"
	"slices"
	"strings"
	"testing"

	"github.com/kiwave/kvgate/internal/quota"
	"github.com/kiwave/kvgate/internal/wire"
)

func measureLiveHeapBytes() int {
	var stats runtime.MemStats
	// A sync.Pool keeps its buffers through one collection.
	runtime.GC()
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return int(stats.HeapAlloc)
}

// executeWithinMemory requires that every operation succeeds, and that the results hold at most maxBytes.
func (c *fakeCluster) executeWithinMemory(t *testing.T, maxBytes int, operations []*wire.Operation) []*wire.Result {
	t.Helper()
	baseBytes := measureLiveHeapBytes()
	response := timedResponse{Response: c.gateway.Execute(t.Context(), newRequest(operations...))}
	if heldBytes := measureLiveHeapBytes() - baseBytes; heldBytes > maxBytes {
		t.Errorf("the results hold %d bytes, expected at most %d", heldBytes, maxBytes)
	}
	response.requireCodes(t, slices.Repeat([]wire.Code{wire.CodeOK}, len(operations))...)
	return response.Results
}

func TestDerivedGetsShareTheValueOfTheirPut(t *testing.T) {
	runWithCluster(t, Config{}, func(t *testing.T, c *fakeCluster) {
		var operations []*wire.Operation
		for range 9 {
			operations = append(operations, newPut(1, "small"), newGet(1))
		}
		value := strings.Repeat("x", 256<<10)
		operations = append(append(operations, newPut(1, value)), slices.Repeat([]*wire.Operation{newGet(1)}, 100)...)
		if results := c.executeWithinMemory(t, 4<<20, operations); string(results[len(results)-1].Value) != value {
			t.Error("the last get does not have the put's value")
		}
	})
}

func TestPagesOfSmallRowsHoldTheirEncodedSize(t *testing.T) {
	runWithCluster(t, Config{}, func(t *testing.T, c *fakeCluster) {
		page := &wire.ResultDetail{}
		for index := range wire.MaxScanLimit {
			page.Items = append(page.Items, &wire.Item{SortKey: fmt.Append(nil, index), Version: 1})
		}
		c.setIntercept(func(uint64, *wire.Operation) *wire.Result { return &wire.Result{Detail: page} })
		scan := newGet(1)
		scan.Type = wire.OpScan
		results, itemCount := c.executeWithinMemory(t, 8<<20, slices.Repeat([]*wire.Operation{scan}, 20)), 0
		for range results[19].Detail.IterateItems() {
			itemCount++
		}
		if itemCount != wire.MaxScanLimit {
			t.Errorf("item_count=%d, expected %d", itemCount, wire.MaxScanLimit)
		}
	})
}

func TestLookupIsChargedForItsDecodedResults(t *testing.T) {
	runWithCluster(t, Config{}, func(t *testing.T, c *fakeCluster) {
		batch := &wire.Result{Detail: &wire.ResultDetail{Results: slices.Repeat([]*wire.Result{{Version: 1}}, wire.MaxBatchOperations)}}
		c.setIntercept(func(uint64, *wire.Operation) *wire.Result {
			return &wire.Result{Detail: &wire.ResultDetail{Outcome: &wire.RequestOutcome{Applied: true, Result: batch}}}
		})
		lookup := newGet(1)
		lookup.Type, lookup.SortKey, lookup.RequestId = wire.OpLookup, nil, []byte("id")
		charge := &quota.Charge{Pool: c.gateway.limiter.Responses}
		defer charge.Release()
		request := newRequest(lookup)
		now := wire.GetReceivedAt(t.Context())
		timedResponse{Response: c.gateway.executeOnce(t.Context(), request, now, now.Add(request.Timeout()), charge)}.requireCodes(t, wire.CodeOK)
		if charge.Size() < 100*wire.MaxBatchOperations {
			t.Errorf("the lookup is charged %d bytes, expected the size of its structs", charge.Size())
		}
	})
}
