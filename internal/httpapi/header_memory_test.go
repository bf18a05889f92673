package httpapi

import (
	"fmt"
	"runtime"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

func formatLargeHeaders() (headers []string) {
	for index := range 190 {
		headers = append(headers, fmt.Sprintf("X-%d: %s", index, strings.Repeat("a", 70)))
	}
	return headers
}

func TestIncompleteHeadersAreChargedToTheirTenant(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limits := newSmallLimiter()
		f := startFixture(t, Options{Limiter: limits}, nil)
		var last *rawConnection
		for range 60 {
			last = f.dialServer()
			requireBody(t, last.sendRequest(putLine, "", heavyHeader), "")
			last.writeText(strings.TrimSuffix(formatHead(putLine, 0, formatLargeHeaders()...), "\r\n"))
			synctest.Wait()
		}
		requireProblem(t, last.readReply("PUT"), 429, "overloaded", "request headers")
		requireBody(t, f.sendRequest(putLine, strings.Repeat("v", 4*unchargedBytes), lightHeader), "")
		if time.Sleep(time.Minute); limits.Requests.Used() != 0 {
			t.Errorf("request_bytes=%d after the connections have timed out, expected 0", limits.Requests.Used())
		}
	})
}

func measureLiveHeap() int64 {
	var stats runtime.MemStats
	// The sync.Pools keep the buffers of closed connections through one collection.
	runtime.GC()
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc)
}

func TestWaitingRequestHoldsNoHeaders(t *testing.T) {
	const connectionCount, maxExtraBytes = 200, 10 << 10
	measureConnection := func(headers ...string) (sizeBytes int64) {
		synctest.Test(t, func(t *testing.T) {
			f := startFixture(t, Options{}, nil)
			before := measureLiveHeap()
			for range connectionCount {
				f.dialServer().writeText(formatHead(putLine, 1, headers...))
			}
			time.Sleep(time.Second) // The connections are accepted in turns.
			if acceptedCount := f.server.connectionCount.Load(); acceptedCount != connectionCount {
				t.Fatalf("accepted_count=%d, expected %d", acceptedCount, connectionCount)
			}
			sizeBytes = (measureLiveHeap() - before) / connectionCount
			time.Sleep(time.Minute)
		})
		return sizeBytes
	}
	if extraBytes := measureConnection(formatLargeHeaders()...) - measureConnection(); extraBytes > maxExtraBytes {
		t.Errorf("large headers add %d bytes to a connection, expected at most %d", extraBytes, maxExtraBytes)
	}
}
