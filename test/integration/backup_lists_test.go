package integration

import (
	"bytes"
	"fmt"
	"strings"
	"testing"

	"github.com/kiwave/kvgate/internal/rediscmd"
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
	keys := []string{"history", "{user}:a", "{user}:b", "\xff"}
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
