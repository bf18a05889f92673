package integration

import (
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kiwave/kvgate/client"
	"github.com/kiwave/kvgate/internal/localcluster"
)

func TestTokenDoesNotReachALaterNamespaceOfADroppedName(t *testing.T) {
	t.Parallel()
	ctx, directory := newTestContext(t), t.TempDir()
	secure := startSecureCluster(ctx, t, 1)
	cluster := &transferCluster{Cluster: secure.Cluster, t: t, ctx: ctx}
	const config = "namespaces: [default, chat]\n"
	cluster.runCommand(config, "config", "apply", "-")
	sharedPath, ownPath := filepath.Join(directory, "shared"), filepath.Join(directory, "own")
	cluster.runCommand("", "token", "create", "shared", "--namespaces=chat,default", "--file", sharedPath)
	cluster.runCommand("", "token", "create", "own", "--namespaces=chat", "--file", ownPath)
	token, err := os.ReadFile(sharedPath)
	requireNoError(t, err)
	connected, err := secure.dialClient(t, client.Config{TLS: secure.trust, Token: strings.TrimSpace(string(token))})
	requireNoError(t, err)
	key := client.Key{Partition: "p"}
	_, err = connected.WithNamespace("chat").Put(ctx, key, nil)
	requireNoError(t, err)

	cluster.startCommand("", "namespace", "drop", "chat").requireExit(2, "--yes")
	cluster.runCommand("", "namespace", "drop", "chat", "--yes")
	cluster.startCommand("", "namespace", "drop", "chat", "--yes").requireExit(3, "does not exist")
	cluster.runCommand(config, "config", "apply", "-")
	if _, err := connected.WithNamespace("chat").Get(ctx, key); !errors.Is(err, client.ErrPermissionDenied) {
		t.Errorf("an open connection has error=%v in the new namespace, expected permission_denied", err)
	}
	_, err = connected.Put(ctx, key, nil)
	requireNoError(t, err)
	cluster.startCommand("", "get", "p", "", "-n", "chat", "--token-file", ownPath).requireExit(8, "revoked")

	// The revoked token names a namespace that the backup lacks.
	cluster.runCommand("", "namespace", "drop", "chat", "--yes")
	cluster.runCommand("", "backup", filepath.Join(directory, "backup"))
	target := &transferCluster{Cluster: startSecureCluster(ctx, t, 1).Cluster, t: t, ctx: ctx}
	target.runCommand("", "restore", filepath.Join(directory, "backup"), "--restore-tokens")
	target.runCommand("", "get", "p", "", "--token-file", sharedPath)
}

func TestBackupOfOneNamespaceHasNoOther(t *testing.T) {
	t.Parallel()
	cluster, directory, wholeDirectory := startTransferCluster(t, 3, 2), t.TempDir(), t.TempDir()
	cluster.runCommand("namespaces: [default, chat]\n", "config", "apply", "-")
	cluster.importRandomRows(10, 20)
	cluster.runCommand("", "put", "-n", "chat", "p", "s", "v")
	cluster.startCommand("", "backup", directory, "-n", "absent").requireExit(2, "does not exist")
	if output := cluster.runCommand("", "backup", directory, "-n", "chat"); !strings.Contains(output, " 1 rows") {
		t.Fatalf("output=%q, expected 1 row", output)
	}
	cluster.waitForBackupMetric(func(seconds float64) bool { return seconds == 0 })
	cluster.environment = []string{"KVGATE_NAMESPACE=chat"}
	if output := cluster.runCommand("", "backup", wholeDirectory); !strings.Contains(output, " 21 rows") {
		t.Fatalf("output=%q, expected 21 rows", output)
	}
	cluster.waitForBackupMetric(func(seconds float64) bool { return time.Since(time.Unix(int64(seconds), 0)).Abs() < time.Hour })
	cluster.startCommand("", "restore", wholeDirectory, "--into-namespace=copy").requireExit(2, "needs --namespace")
	cluster.startCommand("", "restore", directory, "-n", "default").requireExit(2, "has no namespace")
	cluster.startCommand("", "restore", directory, "--into-namespace=a/b").requireExit(2, "must match")
	cluster.startCommand("", "restore", directory).requireExit(4, "already exists")
	cluster.runCommand("", "namespace", "drop", "chat", "--yes")
	cluster.runCommand("", "restore", directory)
	if value := cluster.runCommand("", "get", "p", "s"); strings.TrimSpace(value) != "v" {
		t.Fatalf("value=%q, expected v", value)
	}
}

// waitForBackupMetric waits until the controller exports a time of the last backup that isExpected.
func (c *transferCluster) waitForBackupMetric(isExpected func(seconds float64) bool) {
	waitUntil(c.ctx, c.t, "the metric of the last backup is as expected", func() bool {
		return slices.ContainsFunc(c.Manifest().Nodes, func(node localcluster.NodeInfo) bool {
			_, metrics := credential{}.sendRequest(c.t, http.MethodGet, node.AdminAddress, "/metrics", "")
			_, sample, _ := strings.Cut(metrics, "\nkvgate_cluster_last_backup_timestamp_seconds ")
			var seconds float64
			_, err := fmt.Sscan(sample, &seconds)
			return err == nil && isExpected(seconds)
		})
	})
}
