package httpapi

import (
	"context"
	"net/http"
	"runtime"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kiwave/kvgate/internal/quota"
	"github.com/kiwave/kvgate/internal/wire"
)

const viewerLine = "GET /v1/changes/n?cursor=c&wait=10s"

// idleFeed answers each read with an empty page at the end of its wait.
type idleFeed struct{}

func (idleFeed) StartChangeRead(_, interruption context.Context, request *wire.ReadChangesRequest, reply func(*wire.ReadChangesResponse)) {
	ctx, cancel := context.WithTimeout(interruption, request.GetWait())
	context.AfterFunc(ctx, func() {
		cancel()
		reply(&wire.ReadChangesResponse{NextCursor: "next", IsCaughtUp: true})
	})
}

// startViewers sends a waiting read on each of viewerCount connections, a millisecond apart.
func (f *fixture) startViewers(viewerCount int, headers ...string) (viewers []*rawConnection) {
	for range viewerCount {
		viewer := f.dialServer()
		viewer.writeText(formatHead(viewerLine, 0, headers...))
		viewers = append(viewers, viewer)
		time.Sleep(time.Millisecond)
	}
	return viewers
}

func requireEmptyPage(t *testing.T, actual reply) {
	t.Helper()
	if actual.status != http.StatusOK || !strings.Contains(actual.body, `"next_cursor":"next"`) {
		t.Fatalf("status=%d, body=%s, expected an empty page", actual.status, actual.body)
	}
}

func countServingGoroutines() int {
	stacks := make([]byte, 16<<20)
	return strings.Count(string(stacks[:runtime.Stack(stacks, true)]), ").serveConnection(")
}

func TestWaitingViewersTakeNoGoroutineAndNoConnectionSlot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const viewerCount = 200
		f := startFixture(t, Options{Changes: idleFeed{}, MaxConnections: 16, MaxWaitingReads: viewerCount * 5 / 4, MaxConnectionAge: -1}, nil)
		viewers := f.startViewers(viewerCount, heavyHeader)
		if count := countServingGoroutines(); count > 0 {
			t.Errorf("%d goroutines serve the waiting connections, expected none", count)
		}
		requireProblem(t, f.sendRequest(viewerLine, "", heavyHeader), 429, "overloaded", "connections that wait for changes")
		if actual := f.sendRequest(testGetLine, "", heavyHeader); actual.body != "7" || actual.isLastReply {
			t.Errorf("reply=%+v, expected the value on a connection that stays open", actual)
		}
		otherViewer := f.startViewers(1, lightHeader, "Connection: close")[0]
		var polls sync.WaitGroup
		for _, viewer := range viewers {
			polls.Go(func() {
				requireEmptyPage(t, viewer.readReply(http.MethodGet))
				requireEmptyPage(t, viewer.sendRequest(viewerLine, "", heavyHeader, "Connection: close"))
			})
		}
		polls.Wait()
		requireEmptyPage(t, otherViewer.readReply(http.MethodGet))
	})
}

func TestRequestBehindAWaitingOneIsAnsweredInOrder(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		connection := startFixture(t, Options{Changes: idleFeed{}, MaxConnectionAge: -1}, nil).dialServer()
		connection.writeText(formatHead(viewerLine, 4) + "body" + formatHead(viewerLine, 0) + formatHead(testGetLine, 0))
		requireEmptyPage(t, connection.readReply(http.MethodGet))
		requireEmptyPage(t, connection.readReply(http.MethodGet))
		requireBody(t, connection.readReply(http.MethodGet), "7")
	})
}

func TestViewerThatWakesOnAFullPortGetsALastResponse(t *testing.T) {
	for _, hasMemory := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			f := startFixture(t, Options{Changes: idleFeed{}, MaxConnections: 8, HeaderTimeout: time.Minute, MaxConnectionAge: -1}, nil)
			viewer, limiter := f.startViewers(1)[0], f.server.options.Limiter
			for range 8 {
				f.dialServer()
			}
			for isFull := hasMemory; !isFull; {
				charge := quota.Charge{Pool: limiter.Responses, Tenant: &limiter.GetTenant("").Responses}
				isFull = !charge.TryAdd(unchargedBytes)
			}
			actual := viewer.readReply(http.MethodGet)
			if hasMemory {
				requireEmptyPage(t, actual)
			} else {
				requireProblem(t, actual, 429, "overloaded", "response bodies")
			}
			if !actual.isLastReply {
				t.Errorf("reply=%+v, expected the connection's last", actual)
			}
		})
	}
}

func TestShutdownAnswersTheWaitingViewers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startFixture(t, Options{Changes: idleFeed{}}, nil)
		viewers := f.startViewers(3)
		requireMaxDuration(t, "the shutdown", time.Millisecond, func() {
			if err := f.server.Shutdown(t.Context()); err != nil {
				t.Error(err)
			}
		})
		for _, viewer := range viewers {
			requireEmptyPage(t, viewer.readReply(http.MethodGet))
		}
		if count := f.server.waiters.GetCount(); count != 0 {
			t.Errorf("waiter_count=%d, expected 0", count)
		}
	})
}
