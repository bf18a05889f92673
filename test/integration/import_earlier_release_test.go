package integration

import (
	"context"
	"slices"
	"strings"
	"testing"

	"github.com/kiwave/kvgate/internal/backup"
	"github.com/kiwave/kvgate/internal/backup/jsonl"
	"github.com/kiwave/kvgate/internal/wire"
)

func testHashExpiryOfEarlierRelease(t *testing.T, c *transferCluster) {
	const hashExpiry = `, "value": "", "expires_at": "2100-01-01T00:00:00Z", "is_hash_expiry": true}` + "\n"
	const input = `{"partition_key": "mixed", "sort_key": "permanent", "value": ""}` + "\n" + `{"partition_key": "mixed", "sort_key": "a"` + hashExpiry +
		`{"partition_key": "uniform", "sort_key": "a"` + hashExpiry + `{"partition_key": "uniform", "sort_key": "b"` + hashExpiry
	importLines := func(redisCode wire.Code) (jsonl.ImportResult, error) {
		executor := executorFunc(func(ctx context.Context, request *wire.Request) *wire.Response {
			if slices.ContainsFunc(request.Operations, func(operation *wire.Operation) bool { return operation.GetOptions().GetIsHashExpiry() }) {
				return &wire.Response{Failure: wire.NewFailure(wire.CodeInvalidArgument, "operation has unknown options")}
			} else if request.Operations[0].IsRedis() && redisCode != wire.CodeOK {
				return &wire.Response{Failure: wire.NewFailure(redisCode, "injected")}
			}
			return c.kv.Execute(ctx, request)
		})
		options := jsonl.ImportOptions{DefaultNamespace: "default"}
		if redisCode != wire.CodeOK {
			options.RetryTimeout = 1
		}
		return jsonl.Import(c.ctx, executor, strings.NewReader(input), options, &backup.Progress{})
	}
	if result, err := importLines(wire.CodeUnavailable); err == nil || result.NextLine > 2 {
		t.Fatalf("result=%+v and error=%v, expected to continue from the first hash", result, err)
	}
	if result, err := importLines(wire.CodeOK); err != nil || result.ImportedCount != 4 || result.InexactCount != 1 {
		t.Fatalf("result=%+v and error=%v, expected 4 rows and 1 inexact hash", result, err)
	}
	c.runRedisCommand("default", "hset uniform later 1")
	c.requireRedisReply("expiretime uniform", ":4102444800\r\n")
	c.requireRedisReply("expiretime mixed", ":-1\r\n")
}
