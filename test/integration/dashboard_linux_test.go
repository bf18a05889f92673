package integration

import (
	"bufio"
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/kiwave/kvgate/client"
	"github.com/kiwave/kvgate/internal/localcluster"
)

// The full form of the test is -dashboard-gateways 600 -dashboard-pause 30s.
var (
	dashboardGatewayCount  = flag.Int("dashboard-gateways", 3, "gateway processes of the browser test")
	dashboardPauseDuration = flag.Duration("dashboard-pause", 0, "least time from the gateway's pause to the opening of the page")
)

func TestDashboardNamesAGatewayThatWasPausedEarlier(t *testing.T) {
	const pageDirectory, hotKey = "../../internal/dashboard", `user:{"path":"a\b"}`
	chromiumPath, err := exec.LookPath("chromium")
	if _, moduleErr := os.Stat(pageDirectory + "/node_modules/playwright-core"); err != nil || moduleErr != nil || testing.Short() {
		t.Skip("is not short, and needs chromium on PATH and `make lint-dashboard` for playwright-core")
	}
	t.Parallel()
	c := startSecureCluster(newTestContext(t), t, *dashboardGatewayCount)
	paused := c.Manifest().Nodes[c.Layout().StorageCount+1]
	requireNoError(t, c.Signal(paused.Name, syscall.SIGSTOP))
	defer func() { requireNoError(t, c.Kill(paused.Name)) }()
	time.Sleep(*dashboardPauseDuration)
	waitUntil(c.ctx, t, "the status names the paused gateway", func() bool {
		return strings.Contains(c.requireCommand(t, "status"), "Gateway "+paused.Address+" is lost since")
	})

	kv, err := c.dialClient(t, client.Config{TLS: c.trust, Token: c.createToken(t, "chat", "default")})
	requireNoError(t, err)
	var load sync.WaitGroup
	t.Cleanup(load.Wait)
	load.Go(func() {
		for ; t.Context().Err() == nil; time.Sleep(10 * time.Millisecond) {
			_, _ = kv.Get(t.Context(), client.Key{Partition: hotKey}) // The page shows the key whatever the result.
		}
	})

	server := exec.CommandContext(c.ctx, binaryPath, "dashboard", "--cluster", c.ManifestPath())
	serverOutput, err := server.StdoutPipe()
	requireNoError(t, err)
	requireNoError(t, server.Start())
	defer func() { _, _ = server.Process.Kill(), server.Wait() }()
	announcement, err := bufio.NewReader(serverOutput).ReadString('\n')
	requireNoError(t, err)

	var storagePIDs []int
	for _, node := range c.Manifest().Nodes {
		if node.Role == localcluster.RoleStorage {
			storagePIDs = append(storagePIDs, node.PID)
		}
	}
	encodedPIDs, err := json.Marshal(storagePIDs)
	requireNoError(t, err)
	browser := exec.CommandContext(c.ctx, "node", "cluster.test.js")
	browser.Dir = pageDirectory
	browser.Env = append(os.Environ(), "CHROMIUM="+chromiumPath, "DASHBOARD_URL="+strings.TrimSpace(strings.TrimPrefix(announcement, "The dashboard is at")),
		fmt.Sprint("GATEWAY_COUNT=", *dashboardGatewayCount), "LOST_ADDRESS="+paused.Address, "HOT_KEY="+hotKey, "STORAGE_PIDS="+string(encodedPIDs))
	if output, err := browser.CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, output)
	}

	// The script has killed every storage node.
	for _, node := range c.Manifest().Nodes[:c.Layout().StorageCount] {
		requireNoError(t, c.Restart(node.Name))
	}
	c.requireCommand(t, "status", "--wait", "60s")
	c.requireCommand(t, "node", "dismiss", paused.Address)
	if output, err := c.runCommand("", "node", "dismiss", paused.Address); err == nil || !strings.Contains(output, "is not a lost gateway") {
		t.Errorf("the second dismissal returned error=%v and output=%q, expected a rejection", err, output)
	}
}
