package upgrade

import (
	"context"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/kiwave/kvgate/internal/localcluster"
	"github.com/kiwave/kvgate/internal/transport"
	"github.com/kiwave/kvgate/internal/wire"
)

var previousExecutable = flag.String("upgrade.previous", "", "absolute path of the kvgate executable of wire.OldestRelease")

const (
	// previousEntryVersion is the highest one of previousExecutable.
	previousEntryVersion = wire.EntryVersion4
	stepTimeout          = time.Minute
)

var (
	storageNames = []string{"storage-0", "storage-1", "storage-2"}
	gatewayNames = []string{"gateway-0", "gateway-1"}
	sidecarNames = []string{"sidecar-0", "sidecar-1"}
)

// TestRollingUpgrade replaces the real processes of the previous release one at a time, under the load of workload_test.go.
func TestRollingUpgrade(t *testing.T) {
	if *previousExecutable == "" {
		t.Skip("-upgrade.previous is not set; run 'make test-upgrade'")
	}
	current, err := localcluster.FindBinary(t.Context(), t.TempDir())
	requireNoError(t, err)
	for name, runSteps := range map[string]func(*processCluster){
		"storage nodes first": func(c *processCluster) {
			c.replaceProcesses(current, storageNames[:2]...)
			c.requireStatusVersions(current, previousEntryVersion, storageNames[:2]...)
			c.requireShardKeyRefused()
			c.requireCommonWritesRefused()
			c.replaceProcesses(current, storageNames[2])
			c.waitForEntryVersion(wire.MaxEntryVersion)
			c.requireStatusVersions(current, wire.MaxEntryVersion, storageNames...)
			c.replaceProcesses(current, gatewayNames[0])
			c.requireShardKeyOnlyOnFirstGateway()
			c.requireCommonWritesThroughPreviousGateway()
			c.replaceProcesses(current, gatewayNames[1])
			c.replaceProcesses(current, sidecarNames...)
		},
		"storage nodes last": func(c *processCluster) {
			c.replaceProcesses(current, sidecarNames...)
			c.replaceProcesses(current, gatewayNames...)
			c.replaceProcesses(current, storageNames...)
			c.waitForEntryVersion(wire.MaxEntryVersion)
		},
		"rollback before the last storage node": func(c *processCluster) {
			upgradedNames := []string{storageNames[0], storageNames[1], gatewayNames[0], sidecarNames[0]}
			c.replaceProcesses(current, upgradedNames...)
			c.waitForEntryVersion(previousEntryVersion)
			c.replaceProcesses(*previousExecutable, upgradedNames...)
			// The third node's turn makes the two that were rolled back serve alone.
			c.replaceProcesses(*previousExecutable, storageNames[2])
			c.waitForEntryVersion(previousEntryVersion)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startProcessCluster(t)
			c.waitForEntryVersion(previousEntryVersion)
			runSteps(c)
			c.load.stopAndVerify(t)
		})
	}
}

// processCluster is a cluster under load whose processes all start through the symbolic link at linkPath.
type processCluster struct {
	*localcluster.Cluster
	t        *testing.T
	linkPath string
	load     *workload
	// exitedNames has the name of each process that has exited and that replaceProcesses has not yet seen.
	exitedNames  chan string
	restartCount int
}

func startProcessCluster(t *testing.T) *processCluster {
	directory := t.TempDir()
	c := &processCluster{t: t, linkPath: filepath.Join(directory, "kvgate"), exitedNames: make(chan string, 64)}
	requireNoError(t, os.Symlink(*previousExecutable, c.linkPath))
	var err error
	c.Cluster, err = localcluster.Start(t.Context(), localcluster.Options{
		Binary: c.linkPath, DataDir: filepath.Join(directory, "data"), ShardCount: 4,
		StorageCount: len(storageNames), GatewayCount: len(gatewayNames), SidecarCount: len(sidecarNames),
		StorageArgs: []string{"--cache-size", "64MiB"},
		OnExit:      func(node localcluster.NodeInfo, _ string) { c.exitedNames <- node.Name },
	})
	requireNoError(t, err)
	t.Cleanup(func() {
		if len(c.exitedNames) > 0 {
			t.Errorf("process=%s has exited by itself", <-c.exitedNames)
		}
		requireNoError(t, c.Stop())
		if t.Failed() {
			c.printLogs()
		}
	})
	c.load = startWorkload(t, c.Manifest())
	return c
}

func (c *processCluster) printLogs() {
	for _, node := range c.Manifest().Nodes {
		content, err := os.ReadFile(node.LogFile)
		c.t.Logf("end of the log of %s (error=%v):\n%s", node.Name, err, content[max(len(content)-2000, 0):])
	}
}

// replaceProcesses restarts each of names with executable. It stops them alternately with SIGTERM and SIGKILL, and goes on
// once the cluster is healthy and every worker has made progress with the new mix of releases.
func (c *processCluster) replaceProcesses(executable string, names ...string) {
	c.t.Helper()
	requireNoError(c.t, os.Remove(c.linkPath))
	requireNoError(c.t, os.Symlink(executable, c.linkPath))
	for _, name := range names {
		ctx, cancel := context.WithTimeout(c.t.Context(), stepTimeout)
		c.t.Cleanup(cancel)
		requireNoError(c.t, c.Signal(name, []syscall.Signal{syscall.SIGTERM, syscall.SIGKILL}[c.restartCount%2]))
		c.restartCount++
		select {
		case exitedName := <-c.exitedNames:
			if exitedName != name {
				c.t.Fatalf("process=%s has exited by itself", exitedName)
			}
		case <-ctx.Done():
			c.t.Fatalf("process=%s has not exited within timeout=%s", name, stepTimeout)
		}
		requireNoError(c.t, c.Restart(name))
		requireNoError(c.t, c.WaitHealthy(ctx))
		c.load.waitForProgress(c.t)
	}
}

func (c *processCluster) waitForEntryVersion(expected uint32) {
	c.t.Helper()
	pool := transport.NewPool(transport.ChannelOptions{Network: transport.TCP})
	defer pool.Close()
	for _, address := range c.Manifest().Addresses(localcluster.RoleStorage) {
		requireNoError(c.t, retryWhileTransient(c.t.Context(), func(ctx context.Context) error {
			response := &wire.WatchClusterStateResponse{}
			err := pool.Get(address).Call(ctx, wire.Method_METHOD_WATCH_CLUSTER_STATE, &wire.WatchClusterStateRequest{}, response)
			if version := response.State.GetEntryVersion(); err != nil || version != expected {
				return fmt.Errorf("%w: address=%s has entry_version=%d, expected %d: %w", errTransient, address, version, expected, err)
			}
			return nil
		}))
	}
	c.load.waitForProgress(c.t)
}
