package integration

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/kiwave/kvgate/client"
	"github.com/kiwave/kvgate/internal/backup"
	"github.com/kiwave/kvgate/internal/backup/jsonl"
	"github.com/kiwave/kvgate/internal/wire"
)

type executorFunc func(context.Context, *wire.Request) *wire.Response

func (f executorFunc) Execute(ctx context.Context, request *wire.Request) *wire.Response {
	return f(ctx, request)
}

func formatElement(key string, index int, fields string) string {
	return fmt.Sprintf(`{"list_key": %q, "list_index": %d, "value_text": "element"%s}`+"\n", key, index, fields)
}

// importThrough imports input in this process, and passes each request with writes to executeWrites.
func (c *transferCluster) importThrough(stateDirectory, input string, executeWrites executorFunc) error {
	state, err := backup.OpenImportState(stateDirectory, c.kv.ClusterID())
	requireNoError(c.t, err)
	executor := executorFunc(func(ctx context.Context, request *wire.Request) *wire.Response {
		if request.Operations[0].IsWrite() {
			return executeWrites(ctx, request)
		}
		return c.kv.Execute(ctx, request)
	})
	options := jsonl.ImportOptions{DefaultNamespace: "default", Parallelism: 1, Pending: backup.NewPendingWrites(state, c.kv.NewRequestID)}
	_, err = jsonl.Import(c.ctx, executor, strings.NewReader(input), options, &backup.Progress{})
	return err
}

func TestImportIsExact(t *testing.T) {
	t.Parallel()
	cluster := startTransferCluster(t, 3, 2)
	cluster.runCommand("namespaces: [default, copy]\n", "config", "apply", "-")
	for name, test := range map[string]func(*testing.T, *transferCluster){
		"fences the writes of a killed import":           testDelayedImportWrite,
		"sends a write again that another import fenced": testConcurrentImport,
		"refuses a start line of another stream":         testStartLineOfStream,
		"keeps the expiry time of a list":                testListExpiry,
		"keeps the expiry time of a hash":                testHashExpiry,
	} {
		t.Run(name, func(t *testing.T) {
			own := *cluster
			own.t = t
			test(t, &own)
		})
	}
}

func testDelayedImportWrite(t *testing.T, c *transferCluster) {
	directory := t.TempDir()
	var delayed *wire.Request
	err := c.importThrough(directory, formatElement("delayed", 0, ""), func(_ context.Context, request *wire.Request) *wire.Response {
		delayed = request.CloneVT()
		return &wire.Response{Failure: wire.NewFailure(wire.CodeInvalidArgument, "killed")}
	})
	if err == nil {
		t.Fatal("the first import has succeeded")
	}
	c.runCommand(formatElement("delayed", 0, "")+formatElement("delayed", 1, ""), "import", "--state-dir", directory)
	c.kv.Execute(c.ctx, delayed)
	c.requireRedisReply("llen delayed", ":2\r\n")
	if paths := listFiles(t, directory, "*"); len(paths) > 0 {
		t.Fatalf("paths=%q remain after a complete import", paths)
	}
}

func testConcurrentImport(t *testing.T, c *transferCluster) {
	directory, attemptCount := t.TempDir(), 0
	requireNoError(t, c.importThrough(directory, formatElement("concurrent", 0, ""), func(ctx context.Context, request *wire.Request) *wire.Response {
		if attemptCount++; attemptCount == 1 && c.startCommand("", "import", "--state-dir", directory).Wait() != nil {
			t.Error("the other import has failed")
		}
		return c.kv.Execute(ctx, request)
	}))
	if c.requireRedisReply("llen concurrent", ":1\r\n"); attemptCount < 2 {
		t.Fatal("the write was not fenced")
	}
}

func testStartLineOfStream(t *testing.T, c *transferCluster) {
	first, second := formatElement("first", 0, ""), formatElement("second", 0, "")
	arguments := []string{"import", "--state-dir", t.TempDir()}
	c.startCommand(first+"invalid\n", arguments...).requireExit(2, "--start-line 2")
	c.startCommand(second+first, append(arguments, "--start-line", "2")...).requireExit(2, "the lines before it differ")
	c.startCommand(first+second, append(arguments, "--start-line", "4")...).requireExit(2, "it has only 2 lines")
	c.requireRedisReply("llen second", ":0\r\n")
	c.runCommand(first+second, append(arguments, "--start-line", "2")...)
	c.requireRedisReply("llen second", ":1\r\n")
}

func testListExpiry(_ *testing.T, c *transferCluster) {
	const future, past = `, "expires_at": "2100-01-01T00:00:00Z"`, `, "expires_at": "2000-01-01T00:00:00Z"`
	c.runCommand(formatElement("expiring", 0, future)+formatElement("expiring", 1, "")+formatElement("expired", 0, past)+formatElement("expired", 1, ""), "import")
	c.runCommand(formatElement("expiring", 2, ""), "import")
	c.requireRedisReply("expiretime expiring", ":4102444800\r\n")
	c.requireRedisReply("exists expired", ":0\r\n")
	c.runCommand(formatElement("expiring", 0, "")+formatElement("expiring", 1, ""), "import")
	c.requireRedisReply("expiretime expiring", ":-1\r\n")
}

func testHashExpiry(t *testing.T, c *transferCluster) {
	c.runRedisCommand("default", "hset session first 1")
	c.runRedisCommand("default", "expireat session 4102444800")
	_, err := c.kv.Put(c.ctx, client.Key{Partition: "session", Sort: "permanent"}, nil)
	requireNoError(t, err)
	c.runCommand(c.runCommand("", "export", "--namespace", "default"), "import", "--into-namespace", "copy")
	c.runRedisCommand("copy", "hset session later 2")
	for sortKey, expected := range map[string]time.Time{"later": time.Unix(4102444800, 0), "permanent": {}} {
		item, err := c.kv.WithNamespace("copy").Get(c.ctx, client.Key{Partition: "session", Sort: sortKey})
		if requireNoError(t, err); !item.ExpiresAt.Equal(expected) {
			t.Errorf("field=%s expires at %s, expected %s", sortKey, item.ExpiresAt, expected)
		}
	}
}
