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

// importThrough imports input in this process, and passes each request with list elements to executeWrites.
// If that fails, it leaves its writes pending, as a killed import does.
func (c *transferCluster) importThrough(input string, executeWrites executorFunc) error {
	executor := executorFunc(func(ctx context.Context, request *wire.Request) *wire.Response {
		if request.Operations[0].Type == wire.OpRedisWrite {
			return executeWrites(ctx, request)
		}
		return c.kv.Execute(ctx, request)
	})
	options := jsonl.ImportOptions{DefaultNamespace: "default", Parallelism: 1, Pending: backup.NewPendingWrites(c.kv.NewRequestID)}
	if _, err := jsonl.Import(c.ctx, executor, strings.NewReader(input), options, &backup.Progress{}); err != nil {
		return err
	}
	return backup.Sender{Executor: c.kv, CallTimeout: wire.DefaultTimeout, RetryTimeout: backup.DefaultRetryTimeout, Pending: options.Pending}.FenceOwnWrites(c.ctx)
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
		"deletes for an expired line only if asked":      testExpiredLines,
		"keeps existing rows and lists with --if-absent": testImportIfAbsent,
	} {
		t.Run(name, func(t *testing.T) {
			own := *cluster
			own.t = t
			test(t, &own)
		})
	}
}

func testDelayedImportWrite(t *testing.T, c *transferCluster) {
	var delayed *wire.Request
	err := c.importThrough(formatElement("delayed", 0, ""), func(_ context.Context, request *wire.Request) *wire.Response {
		delayed = request.CloneVT()
		return &wire.Response{Failure: wire.NewFailure(wire.CodeInvalidArgument, "killed")}
	})
	if err == nil {
		t.Fatal("the first import has succeeded")
	}
	if exported := c.runCommand("", "export"); strings.Contains(exported, "partition_key_base64") || c.countPendingRows() != 1 {
		t.Fatalf("the export is %q, expected a pending row that it leaves out", exported)
	}
	c.runCommand(formatElement("delayed", 0, "")+formatElement("delayed", 1, ""), "import")
	c.kv.Execute(c.ctx, delayed)
	c.requireRedisReply("llen delayed", ":2\r\n")
	if count := c.countPendingRows(); count > 0 {
		t.Fatalf("%d pending rows remain after a complete import", count)
	}
}

func (c *transferCluster) countPendingRows() int {
	page, err := c.kv.ScanPage(c.ctx, "\xffkvgate{import}", client.ScanOptions{})
	requireNoError(c.t, err)
	return len(page.Items)
}

func testConcurrentImport(t *testing.T, c *transferCluster) {
	attemptCount := 0
	requireNoError(t, c.importThrough(formatElement("concurrent", 0, ""), func(ctx context.Context, request *wire.Request) *wire.Response {
		if attemptCount++; attemptCount == 1 && c.startCommand(formatElement("other", 0, ""), "import").Wait() != nil {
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
	c.environment = []string{"TMPDIR=" + t.TempDir()}
	c.startCommand(first+"invalid\n", "import").requireExit(2, "--start-line 2")
	c.startCommand(second+first, "import", "--start-line", "2").requireExit(2, "the lines before it differ")
	c.startCommand(first+second, "import", "--start-line", "4").requireExit(2, "it has only 2 lines")
	c.requireRedisReply("llen second", ":0\r\n")
	c.runCommand(first+second, "import", "--start-line", "2")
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

func formatString(key, value, fields string) string {
	return fmt.Sprintf(`{"partition_key": %q, "sort_key": "", "value_text": %q%s}`+"\n", key, value, fields)
}

func (c *transferCluster) requireOutput(expected, input string, arguments ...string) {
	c.t.Helper()
	if output := c.runCommand(input, arguments...); !strings.Contains(output, expected) {
		c.t.Fatalf("output=%q, expected %q", output, expected)
	}
}

func testExpiredLines(_ *testing.T, c *transferCluster) {
	const past = `, "expires_at": "2020-01-01T00:00:00Z"`
	c.runRedisCommand("default", "set renewed 1")
	c.runRedisCommand("default", "rpush renewed-list a b c")
	input := formatString("renewed", "0", past) + formatString("live", "1", "") +
		formatElement("renewed-list", 0, past) + formatElement("renewed-list", 1, "")
	c.requireOutput("Imported 1 rows. Skipped 3 expired lines.", input, "import")
	c.requireOutput("Imported 0 rows. Skipped 1 expired lines.", input, "import", "--start-line", "4")
	c.requireRedisReply("get renewed", "$1\r\n1\r\n")
	c.requireRedisReply("llen renewed-list", ":3\r\n")
	c.requireOutput("Deleted the keys of 1 expired lines.", input, "import", "--start-line", "4", "--delete-expired")
	c.requireRedisReply("exists renewed-list", ":0\r\n")
	c.requireOutput("Deleted the keys of 3 expired lines.", input, "import", "--delete-expired")
	c.requireRedisReply("exists renewed", ":0\r\n")
}

func testImportIfAbsent(_ *testing.T, c *transferCluster) {
	const elementCount = 3000
	c.runRedisCommand("default", "set newer 1")
	c.runRedisCommand("default", "rpush {absent}:newer a")
	var input strings.Builder
	input.WriteString(formatString("newer", "0", "") + formatString("absent", "1", `, "ttl": "1h"`) + formatString("absent", "2", ""))
	for index := range elementCount {
		input.WriteString(formatElement("{absent}:newer", index, "") + formatElement("{absent}:list", index, ""))
	}
	c.requireOutput("Imported 3001 rows. Skipped 3002 lines whose keys exist.", input.String(), "import", "--if-absent")
	c.requireOutput("Imported 0 rows. Skipped 6003 lines", input.String(), "import", "--if-absent")
	c.startCommand(formatElement("{absent}:newer", 1, ""), "import", "--if-absent").requireExit(2, "1 lists may be incomplete")
	c.requireRedisReply("get newer", "$1\r\n1\r\n")
	c.requireRedisReply("get absent", "$1\r\n1\r\n")
	c.requireRedisReply("llen {absent}:newer", ":1\r\n")
	c.requireRedisReply("llen {absent}:list", ":3000\r\n")
}
