package sim_test

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kiwave/kvgate/client"
)

// One write wakes every viewer at once. Without turns, their pages would stand in the gateway's queue together.
func TestViewersThatWakeTogetherSpareOtherCalls(t *testing.T) {
	if testing.Short() {
		t.Skip("the simulation takes minutes with the race detector")
	}
	synctest.Test(t, func(t *testing.T) {
		const viewerCount = 1500
		// The highest rate of pages follows GOMAXPROCS, and the gateway has one modelled CPU.
		processorCount := runtime.GOMAXPROCS(1)
		f := startIsolationFixture(t)
		runtime.GOMAXPROCS(processorCount)
		f.cluster.SetFeed(true)
		cursor, err := f.quiet.GetChangeCursor(t.Context(), "room")
		if err != nil {
			t.Fatal(err)
		}
		var viewers sync.WaitGroup
		var servedCount atomic.Int64
		for range viewerCount {
			viewers.Go(func() {
				transport := f.newTransport(isolationHTTPAddress)
				defer transport.CloseIdleConnections()
				location := fmt.Sprintf("http://gateway/v1/changes/default?wait=10s&cursor=%s", cursor)
				request, _ := http.NewRequestWithContext(t.Context(), http.MethodGet, location, nil)
				request.Close = true
				if response, err := transport.RoundTrip(request); err == nil {
					body, _ := io.ReadAll(response.Body)
					if _ = response.Body.Close(); response.StatusCode == http.StatusOK && bytes.Contains(body, []byte("mutations")) {
						servedCount.Add(1)
					}
				}
			})
			time.Sleep(300 * time.Microsecond)
		}
		baseline := f.runQuietActions(time.Second)
		if _, err := f.quiet.Put(t.Context(), client.Key{Partition: "room"}, nil); err != nil {
			t.Fatal(err)
		}
		p99 := f.runQuietActions(time.Second)
		if p99 > 2*baseline || servedCount.Load() != viewerCount {
			t.Errorf("p99=%s and served_count=%d after 1s, expected at most twice %s and %d", p99, servedCount.Load(), baseline, viewerCount)
		}
		viewers.Wait()
	})
}
