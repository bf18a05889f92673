package integration

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/kiwave/kvgate/client"
	"github.com/kiwave/kvgate/internal/localcluster"
	"github.com/kiwave/kvgate/internal/security"
	"github.com/kiwave/kvgate/internal/wire"
)

const (
	actionWorkerCount    = 4
	actionPartitionCount = 10
	// actionsPerStep must succeed between two steps of a procedure, so that each step runs under load.
	actionsPerStep = 20
)

// actionLoad runs actions until stop. Any error or wrong value fails the test.
type actionLoad struct {
	actionCount atomic.Int64
	stop        func()
}

func startActionLoad(ctx context.Context, t *testing.T, kv *client.Client) *actionLoad {
	var workers sync.WaitGroup
	var isStopped atomic.Bool
	load := &actionLoad{stop: func() { isStopped.Store(true); workers.Wait() }}
	t.Cleanup(load.stop)
	for worker := range actionWorkerCount {
		workers.Go(func() {
			for sequence := int64(1); !isStopped.Load(); sequence++ {
				if err := runCounterAction(ctx, kv, worker, sequence); err != nil {
					t.Errorf("action %d of worker %d: %v", sequence, worker, err)
					return
				}
				load.actionCount.Add(1)
				time.Sleep(2 * time.Millisecond)
			}
		})
	}
	return load
}

// runCounterAction increments and reads counters in many shards. Each must equal sequence, so a write
// that is lost or applied twice shows.
func runCounterAction(ctx context.Context, kv *client.Client, worker int, sequence int64) error {
	ctx, cancel := context.WithTimeout(ctx, wire.DefaultTimeout)
	defer cancel()
	ctx = client.WithAction(ctx)
	var calls sync.WaitGroup
	failures := make([]error, actionPartitionCount)
	for index := range failures {
		calls.Go(func() {
			partitionKey := fmt.Sprintf("counter-%d-%d", worker, index)
			key := client.Key{Partition: partitionKey, Sort: "count"}
			_, _, incrementErr := kv.Increment(ctx, key, 1)
			item, getErr := kv.Get(ctx, key)
			if failures[index] = errors.Join(incrementErr, getErr); failures[index] == nil && string(item.Value) != strconv.FormatInt(sequence, 10) {
				failures[index] = fmt.Errorf("partition_key=%s has value=%s, expected %d", partitionKey, item.Value, sequence)
			}
		})
	}
	calls.Wait()
	return errors.Join(failures...)
}

func (l *actionLoad) waitForActions(ctx context.Context, t *testing.T) {
	t.Helper()
	expectedCount := l.actionCount.Load() + actionsPerStep
	waitUntil(ctx, t, "more actions succeed", func() bool { return t.Failed() || l.actionCount.Load() >= expectedCount })
	if t.Failed() {
		t.FailNow()
	}
}

func TestRollingRestartWithTLSFailsNoAction(t *testing.T) {
	t.Parallel()
	ctx := newTestContext(t)
	c := startSecureCluster(ctx, t, 2)
	files := c.Manifest().Security
	kv, err := c.dialClient(t, client.Config{CAFile: files.CAFile, TokenFile: files.TokenFile})
	requireNoError(t, err)
	load := startActionLoad(ctx, t, kv)
	for _, node := range c.Manifest().Nodes {
		if node.Role == localcluster.RoleSidecar {
			continue
		}
		load.waitForActions(ctx, t)
		requireNoError(t, c.Signal(node.Name, syscall.SIGTERM))
		waitUntil(ctx, t, node.Name+" exits", func() bool { return syscall.Kill(node.PID, 0) != nil })
		load.waitForActions(ctx, t)
		requireNoError(t, c.Restart(node.Name))
		requireNoError(t, c.WaitHealthy(ctx))
	}
	load.waitForActions(ctx, t)
	load.stop()
	t.Logf("action_count=%d", load.actionCount.Load())
}

// waitForReloads waits until every node has logged reloadCount reloads.
func (c *secureCluster) waitForReloads(t *testing.T, reloadCount int) {
	for _, node := range c.Manifest().Nodes {
		waitUntil(c.ctx, t, node.Name+" reloads its credentials", func() bool {
			content, _ := os.ReadFile(node.LogFile)
			return strings.Count(string(content), "reloaded the credentials") >= reloadCount
		})
	}
}

func TestRotatingEveryCredentialFailsNoAction(t *testing.T) {
	t.Parallel()
	ctx := newTestContext(t)
	c := startSecureCluster(ctx, t, 2)
	store, tokenFile := string(c.Store()), filepath.Join(t.TempDir(), "token")
	c.requireCommand(t, "token", "create", "chat", "--namespaces", "default", "--file", tokenFile)
	kv, err := c.dialClient(t, client.Config{CAFile: c.Store().CAFile(), TokenFile: tokenFile})
	requireNoError(t, err)
	load := startActionLoad(ctx, t, kv)
	oldAdmin := c.issueCertificate(t, c.Store(), security.RoleAdmin, "old-admin", time.Hour)
	oldCertificates, err := c.Store().List()
	requireNoError(t, err)

	c.requireCommand(t, "token", "create", "chat", "--namespaces", "default", "--file", tokenFile)
	c.requireCommand(t, "credentials", "renew", store)
	c.waitForReloads(t, 1)
	load.waitForActions(ctx, t)
	c.revokeToken(t, "chat")
	for _, old := range oldCertificates {
		if old.Name != "old-admin" {
			c.requireCommand(t, "credentials", "revoke", security.FormatSerial(old.Certificate))
		}
	}
	load.waitForActions(ctx, t)

	oldChannel := oldAdmin.openChannel(t, c.storage.Address)
	requireNoError(t, oldChannel.Call(ctx, wire.Method_METHOD_CLUSTER_STATUS, nil, nil))
	for index, step := range []string{"add", "switch", "finish"} {
		c.requireCommand(t, "credentials", "rotate-authority", store, step)
		c.waitForReloads(t, index+2)
		load.waitForActions(ctx, t)
	}
	load.stop()
	c.requireCommand(t, "status")

	// This caller trusts the new authority, so only its own certificate can be the cause.
	access, err := c.Manifest().Security.NewTenantAccess(nil)
	requireNoError(t, err)
	oldAdmin.config = oldAdmin.config.Clone()
	oldAdmin.config.RootCAs = access.TLS.RootCAs
	if err := oldAdmin.openChannel(t, c.storage.Address).Call(ctx, wire.Method_METHOD_CLUSTER_STATUS, nil, nil); getDenialCode(err) != wire.CodeUnauthenticated {
		t.Errorf("a certificate of the old authority: error=%v, expected unauthenticated", err)
	}
	if oldChannel.Ready() {
		t.Error("the connection of a certificate of the old authority is still open")
	}
}
