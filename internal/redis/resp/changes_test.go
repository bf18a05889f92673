package resp

import (
	"bytes"
	"context"
	"io"
	"testing"
	"time"

	"github.com/kiwave/kvgate/internal/redis/resp3"
	"github.com/kiwave/kvgate/internal/wire"
)

// An idleFeed has no change. It reports each request, and holds one that waits for MaxChangeWait until it is interrupted.
type idleFeed struct {
	requests chan *wire.ReadChangesRequest
}

func (f idleFeed) ReadChanges(_ context.Context, request *wire.ReadChangesRequest, interrupted <-chan struct{}) *wire.ReadChangesResponse {
	f.requests <- request
	if request.Cursor == "old" {
		return &wire.ReadChangesResponse{Failure: wire.NewFailure(wire.CodeCursorExpired, "gone")}
	}
	if request.GetWait() == wire.MaxChangeWait {
		<-interrupted
	}
	return &wire.ReadChangesResponse{NextCursor: "next", IsCaughtUp: true}
}

var emptyPageLines = []string{"*3", "$4", "next", ":1", "*0"}

func TestChangesCommandChecksItsArguments(t *testing.T) {
	feed := idleFeed{make(chan *wire.ReadChangesRequest, 2)}
	c := newFixture(t, Options{Changes: feed}).dial()
	c.exchange(`kvgate.changes;kvgate.changes k "";kvgate.changes k c -1;kvgate.changes k c 1s;kvgate.changes k c 1 2;kvgate.changes ""`,
		"-ERR wrong number", "-ERR cursor is empty", "-ERR wait_ms", "-ERR wait_ms", "-ERR wrong number", "-ERR key")
	c.exchange("multi;kvgate.changes k;exec;kvgate.changes a{t}b old", "+OK", "-ERR", "-EXECABORT", "-CURSOREXPIRED")
	if request := <-feed.requests; string(request.PartitionKey) != "{t}" {
		t.Errorf("request=%v, expected the partition of the hash tag", request)
	}
}

func TestWaitForChangesEndsBeforeTheClientsDeadline(t *testing.T) {
	feed := idleFeed{make(chan *wire.ReadChangesRequest, 1)}
	for _, setting := range []string{"kvgate.clienttimeout 9000", "kvgate.action a timeout 9000"} {
		c := newFixture(t, Options{Changes: feed}).dial()
		c.exchange(setting, "+OK")
		c.exchange("kvgate.changes k c 60000", emptyPageLines...)
		if request := <-feed.requests; request.WaitMs == 0 || request.GetWait()+request.Header.Timeout() > 9*time.Second {
			t.Errorf("request=%v after %q, expected a wait and a timeout within 9 s", request, setting)
		}
	}
}

func TestWaitsForChangesAreBoundedAndEndAtShutdown(t *testing.T) {
	feed := idleFeed{make(chan *wire.ReadChangesRequest, 1)}
	f := newFixture(t, Options{Changes: feed, MaxConnections: 4})
	viewers := []*testClient{f.dial(), f.dial()}
	for _, viewer := range viewers {
		// The reply to an earlier command does not wait.
		viewer.exchange("set k 1;kvgate.changes k c 60000", "+OK")
		<-feed.requests
	}
	c := f.dial()
	c.exchange("kvgate.changes k c 60000", "-OVERLOADED retry_after_ms=1000")
	c.exchange("get k", "$1", "1")
	requireNoError(t, f.server.Shutdown(t.Context()))
	for _, viewer := range viewers {
		if rest, _ := io.ReadAll(viewer.reader); !bytes.HasPrefix(rest, []byte("*3\r\n")) {
			t.Errorf("output=%q after the shutdown, expected an empty page", rest)
		}
	}
}

func TestLongReplyEndsAtAChangeAndItsCursor(t *testing.T) {
	key, list := bytes.Repeat([]byte("k"), wire.MaxKeyBytes), &wire.ChangeList{}
	for version := range uint64(100) {
		change := &wire.Change{PartitionKey: key, Version: 10 + version}
		for range 100 {
			change.Mutations = append(change.Mutations, &wire.Mutation{Type: wire.MutationDelete, SortKey: []byte("f")})
		}
		list.Changes = append(list.Changes, change)
	}
	changes, err := list.MarshalVT()
	requireNoError(t, err)
	position := &wire.ChangePosition{First: 7, Last: 7, Version: 500}
	cursor := &wire.ChangeCursor{ClusterID: 1, NamespaceID: 1, Namespace: "n", PartitionKey: key,
		Positions: []*wire.ChangePosition{position}}
	reply, err := encodeChangePage(&wire.ReadChangesResponse{Changes: changes, NextCursor: cursor.Encode(), IsCaughtUp: true})
	requireNoError(t, err)
	var tokens []resp3.Token
	for rest := reply; len(tokens) < 4; rest = rest[tokens[len(tokens)-1].Size:] {
		tokens = append(tokens, resp3.ParseToken(rest))
	}
	next, err := wire.ParseChangeCursor(string(tokens[1].Content))
	requireNoError(t, err)
	changeCount, isCaughtUp := tokens[3].ChildCount, string(tokens[2].Content) != "0"
	if len(reply) > 2*maxChangesReplyBytes || isCaughtUp || next.Positions[0].Version != list.Changes[changeCount-1].Version {
		t.Errorf("the reply has %d bytes, %d changes, caught_up=%t and position=%v, expected a bounded part and the cursor after it",
			len(reply), changeCount, isCaughtUp, next.Positions[0])
	}
}
