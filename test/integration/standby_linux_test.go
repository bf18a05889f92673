package integration

import (
	"errors"
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/kiwave/kvgate/client"
	"github.com/kiwave/kvgate/internal/localcluster"
)

func (c *transferCluster) requireRole(expected string) {
	c.t.Helper()
	c.requireOutput(`"role":"`+expected+`"`, "", "namespace", "list", "--output=json")
}

func TestStandbySwitchoverAndForcedPromotion(t *testing.T) {
	source, standby := startTransferCluster(t, 3, 2), startTransferCluster(t, 3, 3)
	from := "--from=" + source.ManifestPath()
	source.importRandomRows(1, 200)
	standby.startCommand("", "promote", "default").requireExit(2, "--accept-data-loss")
	standby.startCommand("", "promote", "default", from).requireExit(4, "is no standby")
	standby.startCommand("", "promote", "default", "--accept-data-loss").requireExit(4, "is no standby")
	source.startCommand("", "replicate", "default", from).requireExit(2, "own cluster")
	worker := standby.startCommand("", "replicate", "default", from)
	waitForCopy := func(c *transferCluster, partition string) {
		waitUntil(c.ctx, t, "the standby has the row", func() bool {
			_, err := c.kv.Get(c.ctx, client.Key{Partition: partition})
			return err == nil
		})
	}
	source.runCommand("", "put", "first", "", "value")
	waitForCopy(standby, "first")
	standby.startCommand("", "put", "first", "", "other").requireExit(4, "read_only")
	standby.startCommand(`{"partition_key": "first", "sort_key": "", "value": "eA=="}`+"\n", "import").requireExit(4, "read_only")
	gateway := standby.Manifest().Nodes[slices.IndexFunc(standby.Manifest().Nodes, func(node localcluster.NodeInfo) bool {
		return node.Role == localcluster.RoleGateway
	})]
	status, body := credential{}.sendRequest(t, http.MethodPut, gateway.HTTPAddress, "/v1/kv/default/first/a", "other")
	if status != http.StatusConflict || !strings.Contains(body, `"code":"read_only"`) {
		t.Errorf("a put has status=%d and body=%s, expected 409 with read_only", status, body)
	}

	waitUntil(standby.ctx, t, "every shard is seeded", func() bool { return standby.startCommand("", "export").Wait() == nil })
	standby.requireRole("standby")
	for range 2 {
		standby.runCommand("", "promote", "default", from)
	}
	source.requireRole("standby")
	standby.requireRole("primary")
	if _, err := source.kv.Put(source.ctx, client.Key{Partition: "first"}, nil); !errors.Is(err, client.ErrReadOnly) {
		t.Errorf("the former primary has error=%v, expected ErrReadOnly", err)
	}
	standby.runCommand("", "put", "second", "", "value")
	waitForCopy(source, "second")
	if !slices.Equal(source.exportSortedLines(), standby.exportSortedLines()) {
		t.Error("the exports of the two clusters differ, expected equal ones")
	}

	requireNoError(t, worker.Process.Signal(syscall.SIGTERM))
	worker.requireExit(0, "")
	standby.runCommand("", "put", "lost", "", "value")
	cursorPath := filepath.Join(t.TempDir(), "lost.cursor")
	source.requireOutput("Later ones may be lost", "", "promote", "default", "--accept-data-loss", "--cursor-file", cursorPath)
	lost := standby.runCommand("", "changes", "--cursor-file", cursorPath)
	if strings.Count(lost, "\n") != 1 || !strings.Contains(lost, `"lost"`) {
		t.Errorf("the lost changes are %q, expected the last put", lost)
	}
	standby.startCommand("", "replicate", "default", from).requireExit(4, "--accept-data-loss")
}
