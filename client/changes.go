package client

import (
	"context"
	"errors"
	"iter"
	"slices"
	"time"

	"github.com/kiwave/kvgate/internal/contexttime"
	"github.com/kiwave/kvgate/internal/jitter"
	"github.com/kiwave/kvgate/internal/wire"
)

// A ChangeCursor is a position in the change feed of a namespace or of one partition. It is text that can be stored, and is
// the same in the HTTP API and in the files of 'kvgate export --cursor-file' and 'kvgate changes'.
type ChangeCursor string

// MutationType is the stable name of a kind of mutation, the same as in the HTTP API.
type MutationType string

// The types of mutations.
const (
	// MutationPut stores Value, Version and ExpiresAt at SortKey. Appends, increments and TTL changes are puts too.
	MutationPut MutationType = "put"
	// MutationDelete removes the row at SortKey.
	MutationDelete MutationType = "delete"
	// MutationDeletePrefix removes the rows whose sort key starts with SortKey. An empty one covers the whole partition.
	MutationDeletePrefix MutationType = "delete_prefix"
	// MutationExpireHash is a Redis EXPIRE or PERSIST of a hash. It gives Version and ExpiresAt to the rows whose sort key starts
	// with SortKey and is longer, unless they have expired by the change's CommitTime.
	MutationExpireHash MutationType = "expire_hash"
	// MutationListChanged says that the Redis list with the key SortKey has changed or is gone.
	MutationListChanged MutationType = "list_changed"
)

// A Mutation is one effect of a write on its partition.
type Mutation struct {
	Type    MutationType
	SortKey string
	// Value shares an allocation with the other values of its page, so clone it for long-term retention.
	Value   []byte
	Version uint64
	// ExpiresAt is zero for no expiry. The expiry itself is no change.
	ExpiresAt time.Time
	// IsPurge marks the MutationDeletePrefix of a purge. A consumer should erase its own copies of the partition.
	IsPurge bool
}

// A Change is the effect of one write: a single operation, an atomic batch, or a Redis transaction or script.
type Change struct {
	Partition string
	// Version increases with each change of the partition, and is at least that of every row that the change stores.
	Version uint64
	// CommitTime is by the cluster's clock.
	CommitTime time.Time
	// Mutations take effect in order.
	Mutations []Mutation
	// IsContinued means that the write exceeds 4 MiB, and that the partition's next change has more of it.
	IsContinued bool
}

// A ChangePage is the result of one read of the feed. It may be empty although more changes follow.
type ChangePage struct {
	// Changes has those of each partition in order.
	Changes []Change
	// NextCursor follows the page. Store it only after the changes are processed.
	NextCursor ChangeCursor
	// IsCaughtUp means that the pages so far have every write that was acknowledged before the read.
	IsCaughtUp bool
	// ResolvedTime is zero unless IsCaughtUp. The pages so far have every write that was acknowledged before it, by the cluster's clock.
	ResolvedTime time.Time
}

// ChangeOption modifies a read of changes. The zero value has no effect.
type ChangeOption struct {
	wait      time.Duration
	partition *string
}

// WithWait makes a read wait for a change for up to wait, and at most for 10 s and for most of the time until its deadline.
func WithWait(wait time.Duration) ChangeOption { return ChangeOption{wait: wait} }

// WithPartition limits a read to partition. It fails if the cursor belongs to another one, so use it for a cursor from an end user.
func WithPartition(partition string) ChangeOption { return ChangeOption{partition: &partition} }

// GetChangeCursor returns the current position in the feed of partition, or of the whole namespace if partition is empty. The
// error matches ErrFeedDisabled unless 'kvgate namespace enable-feed' has started the namespace's feed.
func (c *Client) GetChangeCursor(ctx context.Context, partition string) (ChangeCursor, error) {
	page, err := c.readChangePage(ctx, &wire.ReadChangesRequest{PartitionKey: viewBytes(partition)})
	return page.NextCursor, err
}

// ReadChanges returns the next changes after cursor. If cursor cannot continue without a gap, the error matches
// ErrCursorExpired or ErrCursorInvalid.
func (c *Client) ReadChanges(ctx context.Context, cursor ChangeCursor, options ...ChangeOption) (ChangePage, error) {
	if cursor == "" {
		return ChangePage{}, newInvalidArgument("cursor is empty; use GetChangeCursor for the current position")
	}
	request := &wire.ReadChangesRequest{Cursor: string(cursor)}
	for _, option := range options {
		if option.wait < 0 {
			return ChangePage{}, newInvalidArgument("wait=%s is negative", option.wait)
		}
		if option.wait > 0 {
			request.SetWait(option.wait)
		}
		if option.partition != nil {
			if *option.partition == "" {
				return ChangePage{}, newInvalidArgument("the partition of WithPartition is empty")
			}
			request.PartitionKey = viewBytes(*option.partition)
		}
	}
	return c.readChangePage(ctx, request)
}

// FollowChanges iterates over the pages after cursor as their changes happen. An idle feed yields an empty page about every 10 s.
// It outlasts overloads and outages, and ends with an error: that of ctx, ErrClosed, or one that no retry can change.
func (c *Client) FollowChanges(ctx context.Context, cursor ChangeCursor, options ...ChangeOption) iter.Seq2[ChangePage, error] {
	options = slices.Concat([]ChangeOption{WithWait(wire.MaxChangeWait)}, options)
	return func(yield func(ChangePage, error) bool) {
		for position := cursor; ; {
			page, err := c.ReadChanges(ctx, position, options...)
			failure, _ := errors.AsType[*Error](err)
			switch {
			case err == nil:
				if position = page.NextCursor; !yield(page, nil) {
					return
				}
			case ctx.Err() != nil:
				yield(ChangePage{}, newError(&wire.Result{Code: wire.CodeDeadlineExceeded}, nil, ctx.Err()))
				return
			case errors.Is(err, ErrClosed) || !errors.Is(err, ErrRefused) && !errors.Is(err, context.DeadlineExceeded):
				yield(ChangePage{}, err)
				return
			default:
				contexttime.Sleep(ctx, jitter.Lengthen(max(failure.RetryAfter, maxFailoverBackoff)))
			}
		}
	}
}

func (c *Client) readChangePage(ctx context.Context, request *wire.ReadChangesRequest) (ChangePage, error) {
	request.Header = &wire.Request{}
	response, cause := c.executeChangeRead(ctx, request)
	if response.Failure != nil {
		return ChangePage{}, newError(response.Failure, nil, cause)
	}
	changes, err := response.DecodeChanges()
	if err != nil {
		return ChangePage{}, newError(newUnavailableResult("%v", err), nil, nil)
	}
	page := ChangePage{
		Changes: make([]Change, len(changes)), NextCursor: ChangeCursor(response.NextCursor),
		IsCaughtUp: response.IsCaughtUp, ResolvedTime: convertExpiry(response.ResolvedTimeMs),
	}
	for index, change := range changes {
		page.Changes[index] = convertChange(change)
	}
	return page, nil
}

func convertChange(change *wire.Change) Change {
	converted := Change{
		Partition: string(change.PartitionKey), Version: change.Version, CommitTime: time.UnixMilli(int64(change.CommitTimeMs)),
		Mutations: make([]Mutation, len(change.Mutations)), IsContinued: change.IsContinued,
	}
	for index, mutation := range change.Mutations {
		converted.Mutations[index] = Mutation{
			Type: MutationType(mutation.Type.Name()), SortKey: string(mutation.SortKey), Value: slices.Clip(mutation.Value),
			Version: mutation.Version, ExpiresAt: convertExpiry(mutation.ExpiresAtMs), IsPurge: mutation.IsPurge,
		}
	}
	return converted
}

// Split divides the cursor of a namespace into partCount cursors with disjoint partitions, for parallel consumers.
func (c ChangeCursor) Split(partCount int) ([]ChangeCursor, error) {
	parsed, err := wire.ParseChangeCursor(string(c))
	if err != nil {
		return nil, newInvalidArgument("%v", err)
	}
	parts, err := parsed.Split(partCount)
	if err != nil {
		return nil, newInvalidArgument("%v", err)
	}
	cursors := make([]ChangeCursor, len(parts))
	for index, part := range parts {
		cursors[index] = ChangeCursor(part.Encode())
	}
	return cursors, nil
}

// MergeCursors is the inverse of ChangeCursor.Split, also after the parts have advanced.
func MergeCursors(cursors ...ChangeCursor) (ChangeCursor, error) {
	parts := make([]*wire.ChangeCursor, len(cursors))
	for index, cursor := range cursors {
		var err error
		if parts[index], err = wire.ParseChangeCursor(string(cursor)); err != nil {
			return "", newInvalidArgument("cursors[%d]: %v", index, err)
		}
	}
	merged, err := wire.MergeChangeCursors(parts)
	if err != nil {
		return "", newInvalidArgument("%v", err)
	}
	return ChangeCursor(merged.Encode()), nil
}
