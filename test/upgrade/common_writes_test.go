package upgrade

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/kiwave/kvgate/client"
	"github.com/kiwave/kvgate/internal/adminclient"
	"github.com/kiwave/kvgate/internal/localcluster"
	"github.com/kiwave/kvgate/internal/testing/shardkeys"
	"github.com/kiwave/kvgate/internal/transport"
	"github.com/kiwave/kvgate/internal/wire"
)

// createExpiringNamespace asks the storage node at address to add the namespace sessions, with a default TTL, to others.
func (c *processCluster) createExpiringNamespace(ctx context.Context, address string, others ...*wire.Namespace) error {
	pool := transport.NewPool(transport.ChannelOptions{Network: transport.TCP})
	defer pool.Close()
	config := &wire.ClusterConfig{Namespaces: append(others, &wire.Namespace{Name: "sessions", DefaultTtlMs: 3_600_000})}
	revision, err := adminclient.ApplyConfig(ctx, pool, []string{address}, 0, config, 0)
	if err == nil {
		adminclient.WaitForRevision(ctx, pool, c.Manifest().Addresses(localcluster.RoleGateway), revision)
	}
	return err
}

func (c *processCluster) dialLastGateway(namespace string, maxAttempts int) *client.Client {
	addresses := c.Manifest().Addresses(localcluster.RoleGateway)
	config := client.Config{Seeds: addresses[len(addresses)-1:], DisableDiscovery: true, Namespace: namespace, MaxAttempts: maxAttempts}
	store, err := client.Dial(c.t.Context(), config)
	requireNoError(c.t, err)
	return store
}

// requireCommonWritesRefused runs while one storage node has the previous release.
func (c *processCluster) requireCommonWritesRefused() {
	t, ctx := c.t, c.t.Context()
	for _, address := range c.Manifest().Addresses(localcluster.RoleStorage) {
		err := c.createExpiringNamespace(ctx, address, &wire.Namespace{Name: "default"})
		if err == nil || !strings.Contains(err.Error(), "upgrade every storage node") {
			t.Fatalf("address=%s: error=%v, expected a refusal of the default TTL", address, err)
		}
	}
	store := c.dialLastGateway("default", 1)
	defer store.Close()
	for index := range 16 {
		key := client.Key{Partition: fmt.Sprint("refused:", index)}
		if value, _, err := store.Increment(ctx, key, -1, client.WithMinimum(0)); err == nil || errors.Is(err, client.ErrConditionFailed) {
			t.Fatalf("an increment with a minimum has value=%d and error=%v, expected a refusal", value, err)
		}
		var batch client.AtomicBatch
		batch.Check("member", client.IfPresent())
		batch.Put("", nil)
		if _, err := store.Atomic(ctx, key.Partition, &batch); err == nil || errors.Is(err, client.ErrConditionFailed) {
			t.Fatalf("a check has error=%v, expected a refusal", err)
		}
		if item, err := store.Get(ctx, key); err == nil {
			t.Fatalf("a refused write has stored item=%v", item)
		}
	}
	// A leader of the previous release would return the workload's keys, which lack this prefix.
	for partition, err := range store.ListPartitions(ctx, client.PartitionOptions{Prefix: "refused:"}) {
		if err == nil {
			t.Fatalf("the listing has partition=%q, expected none or a refusal", partition)
		}
	}
}

// requireCommonWritesThroughPreviousGateway runs while only the last gateway has the previous release.
func (c *processCluster) requireCommonWritesThroughPreviousGateway() {
	t, key := c.t, client.Key{Partition: "{session}"}
	others := []*wire.Namespace{{Name: "default"}, {Name: "chat", ShardKey: shardkeys.NewShardKey()}}
	requireNoError(t, c.createExpiringNamespace(t.Context(), c.Manifest().Addresses(localcluster.RoleStorage)[0], others...))
	store := c.dialLastGateway("sessions", 0)
	defer store.Close()
	requireNoError(t, retryWhileTransient(t.Context(), func(ctx context.Context) error {
		_, _, err := store.Increment(ctx, key, 1)
		item, getErr := store.Get(ctx, key)
		if err == nil && getErr == nil && time.Until(item.ExpiresAt) < time.Minute {
			return fmt.Errorf("expires_at=%v, expected the default TTL", item.ExpiresAt)
		}
		if err != nil || getErr != nil {
			return errors.Join(errTransient, err, getErr)
		}
		if _, _, err = store.Increment(ctx, key, -1000, client.WithMinimum(0)); err == nil {
			return errors.New("an increment has ignored its minimum")
		} else if !errors.Is(err, client.ErrConditionFailed) {
			return errors.Join(errTransient, err)
		}
		for partition, err := range store.ListPartitions(ctx, client.PartitionOptions{}) {
			if err != nil {
				return errors.Join(errTransient, err)
			} else if partition == key.Partition {
				return nil
			}
		}
		return errors.New("the listing lacks the partition")
	}))
}
