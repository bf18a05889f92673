package resp

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/kiwave/kvgate/internal/quota"
	"github.com/kiwave/kvgate/internal/wire"
)

func TestCachedRowsOfScriptAreChargedUntilItsCommit(t *testing.T) {
	const fieldCount = 8000
	pool := quota.NewPool(128 << 20)
	f := newFixture(t, Options{Timeout: time.Minute, ResponsePool: pool})
	client := f.dial()
	var fields strings.Builder
	for index := range fieldCount {
		fmt.Fprintf(&fields, " %d v", index)
	}
	client.exchange("hset hash"+fields.String(), fmt.Sprintf(":%d\r", fieldCount))
	usedBytes := make(chan int64, 1)
	f.executor.setIntercept(func(operation *wire.Operation) *wire.Result {
		if operation.IsWrite() {
			usedBytes <- pool.Used()
		}
		return nil
	})
	client.exchange(`eval "return redis.call('hset', KEYS[1], 'count', redis.call('hlen', KEYS[1]))" 1 hash`, ":1")
	// A decoded row has two slices and an expiry.
	if chargedBytes := <-usedBytes; chargedBytes < 56*fieldCount {
		t.Errorf("charged_bytes=%d during the commit, expected at least 56 for each of %d cached rows", chargedBytes, fieldCount)
	}
	waitUntil(t, "the pool is empty", func() bool { return pool.Used() == 0 })
}
