package integration

import (
	"io"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/kiwave/kvgate/internal/localcluster"
	"github.com/kiwave/kvgate/internal/testing/shardkeys"
)

const declaredConfig = `namespaces: [default, {name: chat, shard_key: {separator: ":", field: 2}}]`

func sortWithoutVersions(exported string) []string {
	return slices.Sorted(strings.Lines(regexp.MustCompile(`"version":"\d+"`).ReplaceAllString(exported, "")))
}

// TestCopyIntoANamespaceWithAShardKey follows docs/configuration.md.
func TestCopyIntoANamespaceWithAShardKey(t *testing.T) {
	t.Parallel()
	source, target, directory := startTransferCluster(t, 3, 4), startTransferCluster(t, 3, 3), t.TempDir()
	first, second := shardkeys.FindCollidingKeys()
	source.importRandomRows(1, 200)
	for _, command := range []string{
		"rpush " + first + " a b", "rpush " + second + " c",
		"hset session:42 f 1", "pexpireat session:42 4000000000000", "rpush inbox:{42} d",
	} {
		source.runRedisCommand("default", command)
	}
	source.runCommand("", "put", "settings:42", "theme", "dark")
	source.startCommand(`namespaces: [{name: default, shard_key: {separator: ":", field: 2}}]`, "config", "apply", "-").
		requireExit(2, "cannot change from none")
	source.runCommand(declaredConfig, "config", "apply", "-")
	source.startCommand("namespaces: [default, chat]", "config", "apply", "-").requireExit(2, "to none")

	exported := source.runCommand("", "export", "--namespace", "default")
	source.runCommand(exported, "import", "--into-namespace", "chat")
	source.runCommand(exported, "compare", "--into-namespace", "chat")
	expected := sortWithoutVersions(strings.ReplaceAll(exported, `"namespace":"default"`, `"namespace":"chat"`))
	source.runCommand("", "namespace", "drop", "default", "--yes")

	source.runCommand("", "backup", directory)
	target.runCommand("", "restore", directory)
	if config := target.runCommand("", "config", "get"); !strings.Contains(config, "shard_key: {separator: ':', field: 2}") {
		t.Errorf("config=%q, expected the shard key", config)
	}
	for _, cluster := range []*transferCluster{source, target} {
		cluster.runCommand(exported, "compare", "--into-namespace", "chat")
		if lines := sortWithoutVersions(cluster.runCommand("", "export")); !slices.Equal(lines, expected) {
			t.Errorf("the export has %d lines, and differs from the original %d", len(lines), len(expected))
		}
		if reply := cluster.runRedisCommand("chat", "llen "+second); reply != ":1\r\n" {
			t.Errorf("reply=%q, expected the length 1", reply)
		}
		if value := cluster.runCommand("", "get", "-n", "chat", "settings:42", "theme"); strings.TrimSpace(value) != "dark" {
			t.Errorf("value=%q, expected dark", value)
		}
	}
}

func TestHTTPRequestIDsUnderAShardKey(t *testing.T) {
	t.Parallel()
	cluster := startTransferCluster(t, 3, 8)
	cluster.runCommand(declaredConfig, "config", "apply", "-")
	nodes := cluster.Manifest().Nodes
	gateway := nodes[slices.IndexFunc(nodes, func(node localcluster.NodeInfo) bool { return node.Role == localcluster.RoleGateway })]
	requireResponse := func(method, path, requestID string, expectedStatus int, expectedText string) {
		t.Helper()
		request, err := http.NewRequestWithContext(cluster.ctx, method, "http://"+gateway.HTTPAddress+path, nil)
		requireNoError(t, err)
		if requestID != "" {
			request.Header.Set("Idempotency-Key", requestID)
		}
		request.Close = true
		response, err := http.DefaultClient.Do(request)
		requireNoError(t, err)
		defer response.Body.Close()
		body, err := io.ReadAll(response.Body)
		if err != nil || response.StatusCode != expectedStatus || !strings.Contains(string(body), expectedText) {
			t.Errorf("%s %s: status=%d, body=%q and error=%v, expected %d and %q",
				method, path, response.StatusCode, body, err, expectedStatus, expectedText)
		}
	}
	first, second := shardkeys.FindCollidingKeys()
	for range 2 {
		requireResponse(http.MethodPost, "/v1/kv/chat/"+first+"/count?increment=5", "order", http.StatusOK, "5")
		requireResponse(http.MethodPost, "/v1/kv/chat/"+second+"/count?increment=7", "order", http.StatusOK, "7")
	}
	requireResponse(http.MethodGet, "/v1/requests/chat/order", "", http.StatusBadRequest, "several partitions")
	requireResponse(http.MethodGet, "/v1/requests/chat/order?partition_key="+second, "", http.StatusOK, `"applied"`)
	requireResponse(http.MethodPost, "/v1/requests/chat/order/resolve?partition_key=other:42", "", http.StatusOK, `"not_applied"`)
	generatedID := cluster.kv.NewRequestID(first)
	requireResponse(http.MethodPut, "/v1/kv/chat/"+first+"/row", generatedID, http.StatusOK, "")
	requireResponse(http.MethodPut, "/v1/kv/chat/"+second+"/row", generatedID, http.StatusBadRequest, "generated for a partition")
	requireResponse(http.MethodGet, "/v1/requests/chat/"+generatedID, "", http.StatusOK, `"applied"`)
}
