package integration

import (
	"bytes"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/kiwave/kvgate/client"
	"github.com/kiwave/kvgate/internal/redis/rediscmd"
	"github.com/kiwave/kvgate/internal/wire"
)

func (c *transferCluster) runRedisCommand(namespace, command string) string {
	c.t.Helper()
	arguments := bytes.Fields([]byte(command))
	flags := rediscmd.FindCommand(arguments[0]).GetFlags(arguments)
	operation := &wire.Operation{
		Type: wire.OpRedisRead, PartitionKey: rediscmd.GetPartitionKey(arguments[1]), Value: rediscmd.AppendCommand(rediscmd.AppendProgramHeader(nil, flags), arguments),
	}
	if flags&wire.RedisWrites != 0 {
		operation.Type = wire.OpRedisWrite
	}
	result := c.kv.Execute(c.ctx, &wire.Request{Namespace: namespace, Operations: []*wire.Operation{operation}}).ResultAt(0)
	if result.Code != wire.CodeOK || result.Value[0] == rediscmd.TypeError {
		c.t.Fatalf("command=%.40q failed: %v", command, result)
	}
	return string(result.Value)
}

func TestListsSurviveRestoreAndImport(t *testing.T) {
	t.Parallel()
	source, target, directory := startTransferCluster(t, 3, 2), startTransferCluster(t, 3, 3), t.TempDir()
	source.runCommand("namespaces: [default, chat]\n", "config", "apply", "-")
	target.runCommand("namespaces: [default, imported]\n", "config", "apply", "-")
	// The last two keys have the maximum length, with and without a hash tag.
	keys := []string{"history", "{user}:a", "{user}:b", "\xff", "{user}" + strings.Repeat("k", 1016), strings.Repeat("k", 1024)}
	for _, key := range keys {
		push := []byte("lpush " + key)
		for index := range 2000 {
			push = fmt.Appendf(push, " %s%d", key, index)
		}
		source.runRedisCommand("chat", string(push))
		source.runRedisCommand("chat", "ltrim "+key+" 200 -301")
	}
	source.runRedisCommand("chat", "expire history 3600")
	source.runCommand("", "backup", directory)
	target.runCommand("", "restore", directory)
	exported := source.runCommand("", "export")
	if lineCount := strings.Count(exported, "\n"); lineCount != 1500*len(keys) {
		t.Fatalf("the export has %d lines, expected one per element", lineCount)
	}
	target.startCommand(exported, "import", "--into-namespace", "imported", "--start-line", "700").requireExit(6, "is past the end of list")
	for _, startLine := range []string{"1", "700"} {
		target.runCommand(exported, "import", "--into-namespace", "imported", "--start-line", startLine)
	}
	for _, key := range keys {
		for _, command := range []string{"lrange " + key + " 0 -1", "pexpiretime " + key} {
			for _, namespace := range []string{"chat", "imported"} {
				if actual, expected := target.runRedisCommand(namespace, command), source.runRedisCommand("chat", command); actual != expected {
					t.Errorf("command=%q in namespace=%s returned %.60q, expected %.60q", command, namespace, actual, expected)
				}
			}
		}
	}
}

func (c *transferCluster) requireRedisReply(command, expected string) {
	c.t.Helper()
	if actual := c.runRedisCommand("default", command); actual != expected {
		c.t.Errorf("command=%q returned %.100q, expected %.100q", command, actual, expected)
	}
}

func formatListLine(key string, index uint64, value string) string {
	return fmt.Sprintf(`{"list_key": %q, "list_index": %d, "value_text": %q}`+"\n", key, index, value)
}

func TestImportedListReplacesAKeyOfAnyType(t *testing.T) {
	t.Parallel()
	cluster := startTransferCluster(t, 3, 2)
	for _, tag := range []string{"", "{t}"} {
		for _, command := range []string{"set %sstring old ex 1000", "hset %shash field old", "rpush %slist a b c d"} {
			command = fmt.Sprintf(command, tag)
			key := strings.Fields(command)[1]
			cluster.runRedisCommand("default", command)
			cluster.runCommand(formatListLine(key, 0, "x")+formatListLine(key, 1, "y"), "import")
			cluster.requireRedisReply("type "+key, "+list\r\n")
			cluster.requireRedisReply("ttl "+key, ":-1\r\n")
			cluster.requireRedisReply("lpop "+key+" 5", "*2\r\n$1\r\nx\r\n$1\r\ny\r\n")
			cluster.requireRedisReply("exists "+key, ":0\r\n")
		}
	}
	cluster.startCommand(formatListLine("list", 1<<63, "x"), "import").requireExit(2, "line 1: list_index=9223372036854775808")
}

func TestImportKeepsTheRowsThatShareTheKeyOfAList(t *testing.T) {
	t.Parallel()
	cluster := startTransferCluster(t, 3, 2)
	cluster.runCommand("namespaces: [default, copy]\n", "config", "apply", "-")
	cluster.runRedisCommand("default", "rpush shared a b")
	for _, sortKey := range []string{"", "row"} {
		_, err := cluster.kv.Put(cluster.ctx, client.Key{Partition: "shared", Sort: sortKey}, []byte("value"))
		requireNoError(t, err)
	}
	exported := cluster.runCommand("", "export")
	for range 2 {
		cluster.runCommand(exported, "import", "--into-namespace", "copy")
		actual, expected := parseExportedValues(t, cluster.runCommand("", "export", "-n", "copy")), parseExportedValues(t, exported)
		if len(expected) != 3 || !maps.EqualFunc(actual, expected, slices.Equal) {
			t.Fatalf("the copy has %q, expected %q", actual, expected)
		}
	}
}

func TestExpiredAndEmptiedListsAreNoData(t *testing.T) {
	t.Parallel()
	source, target, directory := startTransferCluster(t, 3, 1), startTransferCluster(t, 3, 1), t.TempDir()
	elements := strings.Repeat(" old", 500)
	source.runRedisCommand("default", "rpush expired a b")
	source.runRedisCommand("default", "rpush trimmed"+elements)
	source.runRedisCommand("default", "ltrim trimmed 1 0")
	source.runCommand("", "backup", directory)
	for _, command := range []string{"rpush expired" + elements, "rpush trimmed" + elements, "ltrim trimmed 1 0", "pexpire expired 100"} {
		target.runRedisCommand("default", command)
	}
	// A read of the list would advance the shard's replicated time, so only exports observe the expiry.
	waitUntil(target.ctx, t, "the list has expired", func() bool { return target.runCommand("", "export") == "" })
	target.runCommand("", "restore", directory)
	target.requireRedisReply("lrange expired 0 -1", "*2\r\n$1\r\na\r\n$1\r\nb\r\n")
	target.requireRedisReply("exists trimmed", ":0\r\n")
}
