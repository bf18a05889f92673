package cli

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestSettingsAreReadAsWritten(t *testing.T) {
	path := filepath.Join(t.TempDir(), "sidecar.yaml")
	if err := os.WriteFile(path, []byte("seeds: a:1, b:2 ,\tc:3\nhttp-listen: 127.0.0.1:1\ntenant: chat\n"), 0o600); err != nil {
		t.Fatal(err)
	}
	t.Setenv("KVGATE_HTTP_LISTEN", "")
	t.Setenv("KVGATE_TENANT", "")
	t.Setenv("KVGATE_MAX_CONNECTIONS", "0100")
	for _, expected := range []string{"- a:1\n    - b:2\n    - c:3\n", `http-listen: ""`, `max-connections: "100"`, "tenant: chat"} {
		requireResult(t, "sidecar --dry-run --config "+path, exitOK, expected)
	}
	t.Setenv("KVGATE_SEEDS", "a:1,b :2")
	requireResult(t, "gateway --dry-run", exitUsage, `--seeds="b :2"`)
	requireResult(t, "put p s v --if-version 0_10", exitUsage, "--if-version")
}

func TestHelpShowsNoDefaultOfAnEmptyList(t *testing.T) {
	if _, stdout, _ := runLine(t, "gateway --help", ""); !strings.Contains(stdout, "a few storage nodes\n") {
		t.Errorf("help=%q, expected --seeds without a default", stdout)
	}
}
