package backup

import (
	"context"
	"errors"
	"fmt"

	"github.com/kiwave/kvgate/internal/wire"
)

var (
	// ErrNamespaceNotFound means that the cluster has no namespace with the name.
	ErrNamespaceNotFound = errors.New("the namespace does not exist")
	// ErrDropUnconfirmed accompanies an error after which the drop is committed, and a shard may not have applied it yet.
	ErrDropUnconfirmed = errors.New("the drop is committed, but not every shard has confirmed it")
)

// DropResult is the outcome of DropNamespace.
type DropResult struct {
	// Revision is that of the resulting configuration.
	Revision uint64
	// DiscardedRestore is the unfinished restore that had reserved the name, or nil. An existing namespace of that name then remains.
	DiscardedRestore *wire.NamespaceRestore
}

// DropNamespace deletes the namespace with name, or discards the unfinished restore into it. It returns once every shard
// refuses the namespace. The storage nodes free its disk space afterwards.
func (c *Cluster) DropNamespace(ctx context.Context, name string) (DropResult, error) {
	config, err := c.FetchConfig(ctx)
	if err != nil {
		return DropResult{}, err
	}
	if restore := config.FindUnpublishedRestore(name); restore != nil {
		return DropResult{Revision: config.Revision, DiscardedRestore: restore}, c.discardRestore(ctx, restore)
	}
	namespace := config.FindNamespace(name)
	if namespace == nil {
		return DropResult{}, fmt.Errorf("namespace=%.128q: %w", name, ErrNamespaceNotFound)
	}
	config, err = c.changeNamespaces(ctx,
		&wire.NamespaceChange{Action: &wire.NamespaceChange_DropNamespaceId{DropNamespaceId: namespace.Id}})
	if err != nil {
		return DropResult{}, err
	}
	return DropResult{Revision: config.Revision}, c.waitForDrop(ctx, namespace.Id)
}

// discardRestore returns once every shard serves the namespaces again that restore would have replaced.
func (c *Cluster) discardRestore(ctx context.Context, restore *wire.NamespaceRestore) error {
	_, err := c.changeNamespaces(ctx, &wire.NamespaceChange{Action: &wire.NamespaceChange_DiscardRestoreId{DiscardRestoreId: restore.Id}})
	if err != nil {
		return fmt.Errorf("discard the restore of backup_id=%016x: %w", restore.BackupId, err)
	}
	return c.waitForDrop(ctx, restore.Id)
}

func (c *Cluster) waitForDrop(ctx context.Context, namespaceID uint32) error {
	err := c.waitForShards(ctx, func(state *wire.ShardState) bool { return state.Namespaces.GetDropped().Contains(namespaceID) })
	if err != nil {
		return fmt.Errorf("%w: %w", ErrDropUnconfirmed, err)
	}
	return nil
}

// waitForShards returns once the leader of every shard has a state that satisfies hasApplied.
func (c *Cluster) waitForShards(ctx context.Context, hasApplied func(*wire.ShardState) bool) error {
	pending, _ := c.excludeAbandonedShards([]*wire.HashRange{newFullRange()})
	pending = c.splitByShard(pending)
	return runConcurrently(ctx, len(pending), c.options.Parallelism, func(ctx context.Context, index int) error {
		return retryPolicy{timeout: c.options.RetryTimeout}.runAttempts(ctx, func() (*wire.Result, error) {
			return nil, c.traverseRanges(ctx, pending[index:index+1], traversal{rowsOnly: true, stateOnly: true, acceptsLocked: true,
				visit: func(_ context.Context, shard *snapshot) error {
					if !hasApplied(shard.State) {
						return fmt.Errorf("shard_id=%d has not applied it", shard.State.Shard.ShardId)
					}
					return nil
				},
			})
		})
	})
}

func (c *Cluster) changeNamespaces(ctx context.Context, change *wire.NamespaceChange) (*wire.ClusterConfig, error) {
	// A node of an earlier release would reject the request as malformed.
	if !wire.RuleNamespaceLifeCycle.IsActive(c.entryVersion) {
		return nil, fmt.Errorf("%w: the cluster has entry_version=%d; upgrade every storage node first", ErrConflict, c.entryVersion)
	}
	return c.sendAdminRequest(ctx, &wire.ClusterAdminRequest{Action: &wire.ClusterAdminRequest_ChangeNamespaces{ChangeNamespaces: change}})
}
