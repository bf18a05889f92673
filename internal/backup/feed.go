package backup

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"github.com/kiwave/kvgate/internal/wire"
)

var (
	// ErrFeedUnconfirmed accompanies an error after which a feed's start or end is committed, and a shard may not have applied it yet.
	ErrFeedUnconfirmed = errors.New("the change is committed, but not every shard has confirmed it")
	// ErrFeedDisabled means that a cursor was requested for a namespace without a feed.
	ErrFeedDisabled = errors.New("the namespace has no change feed; start it with 'kvgate namespace enable-feed'")
)

// SetFeed starts or ends the change feed of the namespace with name. It returns once every shard has done so.
func (c *Cluster) SetFeed(ctx context.Context, name string, isEnabled bool) error {
	config, err := c.FetchConfig(ctx)
	if err != nil {
		return err
	}
	namespace := config.FindNamespace(name)
	if namespace == nil {
		return fmt.Errorf("namespace=%.128q: %w", name, ErrNamespaceNotFound)
	}
	change := &wire.NamespaceChange{Action: &wire.NamespaceChange_DisableFeedNamespaceId{DisableFeedNamespaceId: namespace.Id}}
	if isEnabled {
		change.Action = &wire.NamespaceChange_EnableFeedNamespaceId{EnableFeedNamespaceId: namespace.Id}
	}
	if config, err = c.changeNamespaces(ctx, change); err != nil {
		return err
	}
	err = c.waitForShards(ctx, func(state *wire.ShardState) bool { return state.Feeds.GetRevision() >= config.Feeds.GetRevision() })
	if err != nil {
		return fmt.Errorf("%w: %w", ErrFeedUnconfirmed, err)
	}
	return nil
}

// VisitRowsWithCursor is VisitRows for one namespace. It returns the cursor whose changes are exactly the writes that the rows
// lack. The rows include those that have expired only by the clock, since a write in flight can still renew them.
func (c *Cluster) VisitRowsWithCursor(
	ctx context.Context, namespace *wire.Namespace, progress *Progress, newSink func() RowSink,
) (*wire.ChangeCursor, error) {
	var mutex sync.Mutex
	var positions []*wire.ChangePosition
	err := c.visitSnapshots(ctx, map[uint32]string{namespace.Id: namespace.Name}, func(ctx context.Context, source *snapshot) error {
		if source.State.Feeds.FindFeed(namespace.Id) == nil {
			return fmt.Errorf("namespace=%q: %w", namespace.Name, ErrFeedDisabled)
		}
		source.NowMs = source.State.GetFinalTimeMs(namespace.Id)
		position := &wire.ChangePosition{First: source.HashRange.First, Last: source.HashRange.Last, Version: source.State.LastVersion}
		err := source.copyRows(ctx, newSink(), progress)
		if err != nil {
			// Another snapshot continues at resumeHash.
			position.Last = source.resumeHash - 1
		}
		if position.First <= position.Last {
			mutex.Lock()
			defer mutex.Unlock()
			positions = append(positions, position)
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	cursor := &wire.ChangeCursor{ClusterID: c.ID(), NamespaceID: namespace.Id, Namespace: namespace.Name}
	cursor.Positions, err = wire.SortPositions(positions)
	return cursor, err
}
