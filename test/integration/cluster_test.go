// Package integration tests clusters of real kvgate processes through their public interfaces.
package integration

import (
	"context"
	"fmt"
	"os"
	"testing"
	"time"

	"github.com/kiwave/kvgate/client"
	"github.com/kiwave/kvgate/internal/ackstate"
	"github.com/kiwave/kvgate/internal/localcluster"
)

// testTimeout ends a test that hangs. It is not a speed requirement.
const testTimeout = 3 * time.Minute

var binaryPath string

func TestMain(m *testing.M) {
	buildDirectory, err := os.MkdirTemp("", "kvgate-integration-")
	if err == nil {
		binaryPath, err = localcluster.FindBinary(context.Background(), buildDirectory)
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, "build kvgate:", err)
		os.Exit(1)
	}
	exitCode := m.Run()
	_ = os.RemoveAll(buildDirectory)
	ackstate.RemoveFiles(ackstate.DefaultDirectory)
	os.Exit(exitCode)
}

func newTestContext(t *testing.T) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	t.Cleanup(cancel)
	return ctx
}

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func startCluster(ctx context.Context, t *testing.T, options localcluster.Options) *localcluster.Cluster {
	t.Helper()
	options.Binary = binaryPath
	if options.DataDir == "" {
		options.DataDir = t.TempDir()
	}
	cluster, err := localcluster.Start(ctx, options)
	requireNoError(t, err)
	t.Cleanup(func() {
		if err := cluster.Stop(); err != nil {
			t.Errorf("stop cluster: %v", err)
		}
		if !t.Failed() {
			return
		}
		for _, node := range cluster.Manifest().Nodes {
			content, _ := os.ReadFile(node.LogFile)
			t.Logf("end of the log of %s:\n%s", node.Name, content[max(0, len(content)-4096):])
		}
	})
	return cluster
}

func dialCluster(ctx context.Context, t *testing.T, cluster *localcluster.Cluster) *client.Client {
	t.Helper()
	kv, err := client.Dial(ctx, client.Config{Seeds: cluster.Manifest().Addresses(localcluster.RoleGateway)})
	requireNoError(t, err)
	t.Cleanup(func() { _ = kv.Close() })
	return kv
}

func waitUntil(ctx context.Context, t *testing.T, description string, condition func() bool) {
	t.Helper()
	for !condition() {
		select {
		case <-ctx.Done():
			t.Fatalf("timed out waiting until %s", description)
		case <-time.After(10 * time.Millisecond):
		}
	}
}
