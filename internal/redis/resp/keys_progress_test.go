package resp

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kiwave/kvgate/internal/admission"
	"github.com/kiwave/kvgate/internal/wire"
)

// busyListingExecutor returns each page unread until idleAt, and then ends the listing.
type busyListingExecutor struct {
	queueExecutor
	idleAt time.Time
}

func (e *busyListingExecutor) ExecuteIndependent(operations []*wire.Operation, _ time.Duration, _ admission.Decision, results []*wire.Result) []*wire.Result {
	if time.Sleep(10 * time.Millisecond); time.Now().After(e.idleAt) {
		return append(results, &wire.Result{})
	}
	return append(results, &wire.Result{Detail: &wire.ResultDetail{ResumeAfter: operations[0].PartitionKey}})
}

func TestKeysIsRefusedAfterTimeoutWithoutProgress(t *testing.T) {
	for busyDuration, expectedLine := range map[time.Duration]string{DefaultTimeout / 2: "*0", 2 * DefaultTimeout: "-OVERLOADED"} {
		synctest.Test(t, func(t *testing.T) {
			server := NewServer(&busyListingExecutor{idleAt: time.Now().Add(busyDuration)}, Options{})
			defer server.Close()
			connectThroughPipe(t, server).exchange("KEYS *", expectedLine)
		})
	}
}

// A page that ends inside a partition has passed only that partition's rows and tombstones.
func TestKeysPassesItsOwnTombstonesPastTheTimeout(t *testing.T) {
	f, pageCount := newFixture(t, Options{Timeout: 100 * time.Millisecond}), 0
	f.executor.setIntercept(func(*wire.Operation) *wire.Result {
		time.Sleep(300 * time.Microsecond)
		if pageCount++; pageCount > minKeysPages+1 {
			return &wire.Result{}
		}
		return &wire.Result{Detail: &wire.ResultDetail{ResumeAfter: fmt.Appendf(encodeHashPosition(1), "%08d", pageCount)}}
	})
	f.dial().exchange("KEYS *", "*0")
}
