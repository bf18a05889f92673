package localcluster

import (
	"bytes"
	"context"
	"net/http"
	"os"
	"path/filepath"
	"testing"

	"github.com/kiwave/kvgate/internal/ackstate"
)

func countWitnessFiles(dataDirectory string) (fileCount int) {
	paths, _ := filepath.Glob(filepath.Join(ackstate.DefaultDirectory, "kvgate-*", "*"))
	for _, path := range paths {
		if content, _ := os.ReadFile(path); bytes.HasPrefix(content, []byte(dataDirectory+"/")) {
			fileCount++
		}
	}
	return fileCount
}

func TestWitnessesOutlastProcessesButNotTheCluster(t *testing.T) {
	if err := ackstate.CheckDirectory(ackstate.DefaultDirectory); err != nil {
		t.Skip(err)
	}
	dataDirectory := t.TempDir()
	cluster := startTestCluster(t, Options{Binary: binaryPath, DataDir: dataDirectory, GatewayCount: 1, ShardCount: 1})
	sendKeyRequest(t, cluster.Manifest(), http.MethodPut, "value")
	requireNoError(t, cluster.Kill("storage-0"))
	requireNoError(t, cluster.Restart("storage-1"))
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	requireNoError(t, retryUntilDone(ctx, func() error {
		_, err := cluster.fetchAdminPath(ctx, cluster.Manifest().Nodes[1], "/readyz")
		return err
	}))
	if value := sendKeyRequest(t, cluster.Manifest(), http.MethodGet, ""); value != "value" {
		t.Errorf("value=%q beside a dead node, expected the acknowledged one", value)
	}
	runningCount := countWitnessFiles(dataDirectory)
	requireNoError(t, cluster.Stop())
	if stoppedCount := countWitnessFiles(dataDirectory); runningCount != 3 || stoppedCount != 0 {
		t.Errorf("file_count=%d before Stop and %d after it, expected 3 and 0", runningCount, stoppedCount)
	}
}
