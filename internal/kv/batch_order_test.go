package kv

import (
	"strconv"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/kiwave/kvgate/internal/wire"
)

// A scan bypasses the row cache, so the get after it must not return an older cached row.
func TestReadsOfOneKeyKeepBatchOrder(t *testing.T) {
	const commitCount = 20000
	f := newFixture(t)
	f.apply(newPut("user", "a", "0"))
	var isDone atomic.Bool
	var readers sync.WaitGroup
	for _, firstType := range []wire.OperationType{wire.OpScan, wire.OpGet, wire.OpGet} {
		readers.Go(func() {
			for !isDone.Load() {
				calls := f.newCalls(newOperation(firstType, "user", "a"), newOperation(wire.OpGet, "user", "a"))
				if err := f.store.Read(nil, testNamespaceID, calls, wire.MaxResponseBytes); err != nil {
					t.Error(err)
					return
				}
				firstVersion := calls[0].Result.Version
				if firstType == wire.OpScan {
					firstVersion = calls[0].Result.Detail.Items[0].Version
				}
				if secondVersion := calls[1].Result.Version; secondVersion < firstVersion {
					t.Errorf("get returned version=%d after operation type=%v of the same batch returned version=%d", secondVersion, firstType, firstVersion)
					return
				}
			}
		})
	}
	for value := 1; value <= commitCount; value++ {
		f.apply(newPut("user", "a", strconv.Itoa(value)))
	}
	isDone.Store(true)
	readers.Wait()
}
