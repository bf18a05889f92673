package integration

import (
	"encoding/json"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/kiwave/kvgate/client"
	"github.com/kiwave/kvgate/internal/backup/objectstore"
)

func TestUsageOfASecureCluster(t *testing.T) {
	t.Parallel()
	c, statePath := startSecureCluster(newTestContext(t), t, 2), filepath.Join(t.TempDir(), "usage.state")
	kv, err := c.dialClient(t, client.Config{TLS: c.trust, Token: c.createToken(t, "chat", "default")})
	requireNoError(t, err)
	_, err = kv.Put(c.ctx, client.Key{Partition: "p", Sort: "s"}, make([]byte, 998))
	requireNoError(t, err)
	monitor := filepath.Join(c.Manifest().Security.Credentials, "../monitor")
	// On a busy machine, a node may not have measured its shards yet. A resent put counts again.
	waitUntil(c.ctx, t, "the report is complete", func() bool {
		output, err := c.runCommand("", "usage", "--credentials", monitor)
		return err == nil && regexp.MustCompile(`(?s)\nchat +\d+ +\d+ +0 +[1-9]000\n.*\ndefault +1000$`).MatchString(output)
	})

	_, _ = c.runCommand("", "usage", "--state-file", statePath)
	requireNoError(t, c.Kill(c.gateway.Name))
	output, err := c.runCommand("", "usage", "--state-file", statePath, "--output", "json")
	var report struct {
		IsComplete bool     `json:"complete"`
		TenantGaps []string `json:"tenant_gaps"`
		Tenants    []any    `json:"tenants"`
	}
	requireNoError(t, json.NewDecoder(strings.NewReader(output)).Decode(&report))
	exit, _ := errors.AsType[*exec.ExitError](err)
	if exit == nil || exit.ExitCode() != 7 || report.IsComplete || len(report.Tenants) > 0 ||
		!strings.Contains(strings.Join(report.TenantGaps, ""), c.gateway.Address) {
		t.Errorf("output=%s and error=%v, expected exit code 7, no new calls, and a gap that names the killed gateway", output, err)
	}

	unlock, err := objectstore.LockFile(statePath, os.ErrExist)
	requireNoError(t, err)
	if output, err := c.runCommand("", "usage", "--state-file", statePath); err == nil || !strings.Contains(output, "another 'kvgate usage'") {
		t.Errorf("output=%s, expected a refusal while another run has the state file", output)
	}
	unlock()

	requireNoError(t, os.WriteFile(statePath, []byte("my notes"), 0o600))
	if output, err := c.runCommand("", "usage", "--state-file", statePath); err == nil || !strings.Contains(output, statePath) ||
		readTextFile(t, statePath) != "my notes" {
		t.Errorf("output=%s, expected an error that names the foreign file and leaves it", output)
	}
}
