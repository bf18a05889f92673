package upgrade

import (
	"context"
	"errors"
	"fmt"
	"os/exec"
	"strings"

	"github.com/kiwave/kvgate/client"
	"github.com/kiwave/kvgate/internal/adminclient"
	"github.com/kiwave/kvgate/internal/localcluster"
	"github.com/kiwave/kvgate/internal/testing/shardkeys"
	"github.com/kiwave/kvgate/internal/transport"
	"github.com/kiwave/kvgate/internal/wire"
)

// createDeclaredNamespace asks the storage node at address to create the namespace chat, with a shard key.
func (c *processCluster) createDeclaredNamespace(ctx context.Context, address string) error {
	pool := transport.NewPool(transport.ChannelOptions{Network: transport.TCP})
	defer pool.Close()
	config := &wire.ClusterConfig{Namespaces: []*wire.Namespace{{Name: "default"}, {Name: "chat", ShardKey: shardkeys.NewShardKey()}}}
	revision, err := adminclient.ApplyConfig(ctx, pool, []string{address}, 0, config, 0)
	if err == nil {
		adminclient.WaitForRevision(ctx, pool, c.Manifest().Addresses(localcluster.RoleGateway), revision)
	}
	return err
}

// requireShardKeyRefused asks the nodes of both releases.
func (c *processCluster) requireShardKeyRefused() {
	c.t.Helper()
	for _, address := range c.Manifest().Addresses(localcluster.RoleStorage) {
		err := c.createDeclaredNamespace(c.t.Context(), address)
		if err == nil || !strings.Contains(err.Error(), "upgrade every storage node") {
			c.t.Fatalf("address=%s: error=%v, expected a refusal of the shard key", address, err)
		}
	}
}

// requireShardKeyOnlyOnFirstGateway runs while the second gateway has the previous release.
func (c *processCluster) requireShardKeyOnlyOnFirstGateway() {
	t, ctx := c.t, c.t.Context()
	requireNoError(t, retryWhileTransient(ctx, func(ctx context.Context) error {
		if err := c.createDeclaredNamespace(ctx, c.Manifest().Addresses(localcluster.RoleStorage)[0]); err != nil {
			return errors.Join(errTransient, err)
		}
		return nil
	}))
	var clients []*client.Client
	for _, address := range c.Manifest().Addresses(localcluster.RoleGateway) {
		store, err := client.Dial(ctx, client.Config{Seeds: []string{address}, DisableDiscovery: true, Namespace: "chat", MaxAttempts: 1})
		requireNoError(t, err)
		defer store.Close()
		clients = append(clients, store)
	}
	current, previous := sdkClient{clients[0]}, sdkClient{clients[1]}
	for user := range 8 {
		key := client.Key{Partition: fmt.Sprint("settings:", user)}
		requireNoError(t, current.putRow(ctx, key, "value", "first"))
		if value, err := previous.getRow(ctx, key); !errors.Is(err, client.ErrRefused) {
			t.Fatalf("a get through the previous release has value=%q and error=%v, expected a refusal", value, err)
		}
		if err := previous.putRow(ctx, key, "other", "second"); !errors.Is(err, client.ErrRefused) {
			t.Fatalf("a put through the previous release has error=%v, expected a refusal", err)
		}
		if value, err := current.getRow(ctx, key); err != nil || value != "value" {
			t.Fatalf("key=%v has value=%q and error=%v", key, value, err)
		}
	}
	export := exec.CommandContext(ctx, *previousExecutable, "export", "--cluster", c.ManifestPath(), "--namespace", "chat")
	output, err := export.CombinedOutput()
	if err == nil || !strings.Contains(string(output), "entry_version=5") {
		t.Errorf("an export by the previous release has output=%q and error=%v, expected a refusal", output, err)
	}
}
