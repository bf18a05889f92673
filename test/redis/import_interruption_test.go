package redis

import (
	"context"
	"errors"
	"net/url"
	"path/filepath"
	"slices"
	"testing"

	"github.com/kiwave/kvgate/client"
	"github.com/kiwave/kvgate/internal/backup"
	"github.com/kiwave/kvgate/internal/backup/redisimport"
	"github.com/kiwave/kvgate/internal/wire"
)

// An interruptedExecutor rejects every request after its first.
type interruptedExecutor struct {
	backup.Executor
	hasExecuted bool
}

func (e *interruptedExecutor) Execute(ctx context.Context, request *wire.Request) *wire.Response {
	if e.hasExecuted {
		return &wire.Response{Failure: wire.NewFailure(wire.CodeInvalidArgument, "interrupted")}
	}
	e.hasExecuted = true
	return e.Executor.Execute(ctx, request)
}

// testInterruptedKey stops an import after the first part of a list, which the source then keeps or deletes.
func testInterruptedKey(t *testing.T, f importFixture) {
	const key = "interrupted\xff"
	ctx := newTestContext(t)
	store, err := client.Dial(ctx, client.Config{Seeds: []string{f.gatewayAddress}})
	requireNoError(t, err)
	defer store.Close()
	options := redisimport.Options{
		Source: redisimport.Source{URL: &url.URL{Scheme: "redis", Host: f.sourceAddress}, Timeout: testTimeout},
		Match:  "*", Namespace: "default", ClusterID: store.ClusterID(), Parallelism: 1,
		CheckpointPath: filepath.Join(f.directory, "import-redis.checkpoint"), ReportNotice: func(string) {},
	}
	for _, isDeleted := range []bool{false, true} {
		f.writeSource(t, []string{"del", key}, append([]string{"rpush", key}, slices.Repeat([]string{"element"}, 10_000)...))
		_, err := redisimport.Import(ctx, backup.Sender{Executor: &interruptedExecutor{Executor: store}, CallTimeout: testTimeout}, options, &backup.Progress{})
		if length := f.destination.runCommand(t, "llen", key).Text; !errors.As(err, new(backup.RejectionError)) || length == "0" || length == "10000" {
			t.Fatalf("error=%v and length=%s, expected a rejection and a part of the list", err, length)
		}
		expectedText := "Copied 1 keys."
		if isDeleted {
			f.writeSource(t, []string{"del", key})
			expectedText = "Copied 0 keys."
		}
		f.requireImport(t, 0, expectedText, f.sourceAddress)
		f.requireEqualReplies(t, []string{"llen", key})
	}
}
