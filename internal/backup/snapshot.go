package backup

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/kiwave/kvgate/internal/redis/rediscmd"
	"github.com/kiwave/kvgate/internal/wire"
)

const (
	// messageBytes is the size of the entries in one call. A call exceeds it by at most one entry.
	messageBytes    = 1 << 20
	maxMessageBytes = messageBytes + 2*wire.MaxValueBytes
	// keepAliveInterval is well below the minute after which a node closes an unused snapshot.
	keepAliveInterval = 15 * time.Second
	// partBytes is the size on disk that a part aims for, and so the work that a failure repeats.
	partBytes = 128 << 20
	// maxSnapshotLossCount bounds the restarts of one range, which a very slow store would cause forever.
	maxSnapshotLossCount = 8
)

var errSnapshotLost = errors.New("the snapshot was lost")

// snapshot is a hash range at one moment, held by a storage node.
type snapshot struct {
	*wire.OpenRangeResponse
	cluster *Cluster
	address string
	cursor  []byte
	isRead  bool
	// resumeHash is where the replacement of a lost snapshot starts. A visit raises it once it has
	// finished all lower hashes, so no partition is read from two snapshots.
	resumeHash uint64
	// hasExpiredList is set while the last list header that was read has expired.
	hasExpiredList bool
}

// traversal reads hash ranges through snapshots.
type traversal struct {
	targetBytes uint64
	rowsOnly    bool
	// stateOnly means that visit reads no entries.
	stateOnly bool
	// namespaces is nil, or lets the node leave out the entries of other namespaces.
	namespaces *wire.NamespaceSet
	// acceptsLocked also visits shards with an unfinished restore of a whole cluster.
	acceptsLocked bool
	// visit is called concurrently. It returns the error of snapshot.readEntries, if there is one.
	visit func(context.Context, *snapshot) error
}

// traverseRanges completes one visit for each of a set of snapshots that tile ranges. The node decides
// where a snapshot ends, so a split needs no handling here.
func (c *Cluster) traverseRanges(ctx context.Context, ranges []*wire.HashRange, t traversal) error {
	group, ctx := errgroup.WithContext(ctx)
	slots := semaphore.NewWeighted(int64(c.options.Parallelism))
	var startRange func(*wire.HashRange)
	startRange = func(hashRange *wire.HashRange) {
		group.Go(func() error {
			if err := slots.Acquire(ctx, 1); err != nil {
				return err
			}
			defer slots.Release(1)
			return c.traversePrefix(ctx, t, hashRange, startRange)
		})
	}
	for _, hashRange := range c.splitByShard(ranges) {
		startRange(hashRange)
	}
	return group.Wait()
}

// traversePrefix visits a prefix of hashRange and passes the rest to startRange.
func (c *Cluster) traversePrefix(ctx context.Context, t traversal, hashRange *wire.HashRange, startRange func(*wire.HashRange)) error {
	for lossCount := 1; ; lossCount++ {
		opened, err := c.openSnapshot(ctx, &wire.OpenRangeRequest{
			HashRange: hashRange, TargetBytes: t.targetBytes, RowsOnly: t.rowsOnly, Namespaces: t.namespaces, AcceptsKeyedRecords: true,
			StateOnly: t.stateOnly,
		})
		if err != nil {
			return fmt.Errorf("read from hash=%016x: %w", hashRange.First, err)
		}
		if rest := cutRange(hashRange, opened.HashRange.Last); rest != nil {
			startRange(rest)
		}
		hashRange, opened.resumeHash = opened.HashRange, opened.HashRange.First
		switch {
		case opened.State.IsLockedByRestore() && !t.acceptsLocked:
			err = fmt.Errorf("%w: a restore into this cluster has not finished", ErrConflict)
		case opened.State.EntryVersion > wire.MaxEntryVersion:
			err = fmt.Errorf("%w: the cluster has entry_version=%d, and this executable knows the rows of up to %d; upgrade it",
				ErrConflict, opened.State.EntryVersion, wire.MaxEntryVersion)
		default:
			stopKeepAlive := opened.startKeepAlive(ctx)
			err = t.visit(ctx, opened)
			stopKeepAlive()
		}
		opened.close(ctx)
		switch {
		case !errors.Is(err, errSnapshotLost):
			return err
		case opened.resumeHash > hashRange.First:
			hashRange, lossCount = &wire.HashRange{First: opened.resumeHash, Last: hashRange.Last}, 0
		case lossCount == maxSnapshotLossCount:
			return fmt.Errorf("%w: read from hash=%016x failed %d times: %w", ErrUnavailable, hashRange.First, lossCount, err)
		}
	}
}

func (c *Cluster) openSnapshot(ctx context.Context, request *wire.OpenRangeRequest) (*snapshot, error) {
	opened := &snapshot{cluster: c}
	request.ClusterId = c.ID()
	return opened, c.retryCall(ctx, func() (*wire.Result, error) {
		_, opened.address = c.findRoute(request.HashRange.First)
		opened.OpenRangeResponse = &wire.OpenRangeResponse{}
		err := c.callNode(ctx, opened.address, wire.Method_METHOD_OPEN_RANGE, request, opened.OpenRangeResponse)
		return opened.Failure, err
	})
}

// readEntries returns the next entries, and sets isRead after the last ones.
func (s *snapshot) readEntries(ctx context.Context, maxBytes uint32) (*wire.ReadRangeResponse, error) {
	var err error
	// The snapshot survives a broken connection, so a second attempt can save reading it again.
	for range 2 {
		request, response := &wire.ReadRangeRequest{SnapshotId: s.SnapshotId, Cursor: s.cursor,
			MaxBytes: maxBytes}, &wire.ReadRangeResponse{}
		if err = s.cluster.callNode(ctx, s.address, wire.Method_METHOD_READ_RANGE, request, response); err != nil {
			continue
		}
		if response.Failure != nil {
			return nil, fmt.Errorf("%w: address=%s: %s", errSnapshotLost, s.address, response.Failure.GetDetail().GetMessage())
		}
		s.cursor, s.isRead = response.NextCursor, len(response.NextCursor) == 0
		return response, s.waitForRate(ctx, len(response.Entries))
	}
	if ctx.Err() != nil {
		return nil, context.Cause(ctx)
	}
	return nil, fmt.Errorf("%w: %w", errSnapshotLost, err)
}

// waitForRate waits until the rate limit allows sizeBytes.
func (s *snapshot) waitForRate(ctx context.Context, sizeBytes int) error {
	select {
	case <-time.After(s.cluster.limiter.ReserveN(time.Now(), min(sizeBytes, maxMessageBytes)).Delay()):
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

// checkRestored returns a conflict if the snapshot has only part of one of namespaces, which are published. trust-survivors
// has then discarded the end of their restore.
func (s *snapshot) checkRestored(namespaces *wire.NamespaceSet) error {
	for _, restore := range s.State.Namespaces.GetRestores() {
		if !restore.IsFinished && restore.LoadedNamespaces.Overlaps(namespaces) {
			return fmt.Errorf("%w: shard_id=%d has lost entries of the restore of namespace_id=%d; repeat that restore, or "+
				"drop the namespace",
				ErrConflict, s.State.Shard.ShardId, restore.LoadedNamespaces.Bounds[0])
		}
	}
	for _, role := range s.State.Roles {
		if role.IsSeeding && namespaces.Contains(role.NamespaceId) {
			return fmt.Errorf("%w: the standby with namespace_id=%d is still being seeded", ErrConflict, role.NamespaceId)
		}
	}
	return nil
}

// startKeepAlive keeps the snapshot open while its visit waits for the rate limit, an upload or the reader of a pipe.
func (s *snapshot) startKeepAlive(ctx context.Context) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var group sync.WaitGroup
	group.Go(func() {
		for {
			select {
			case <-ctx.Done():
				return
			case <-time.After(keepAliveInterval):
				// The cursor is above every key, so the read is empty. The visit's next one reports a failure.
				request := &wire.ReadRangeRequest{SnapshotId: s.SnapshotId, Cursor: []byte{0xff}, MaxBytes: 1}
				_ = s.cluster.callNode(ctx, s.address, wire.Method_METHOD_READ_RANGE, request, &wire.ReadRangeResponse{})
			}
		}
	})
	return func() {
		cancel()
		group.Wait()
	}
}

// decodeEntries returns entries that alias response.
func (s *snapshot) decodeEntries(response *wire.ReadRangeResponse) (*wire.BackupEntries, error) {
	entries := &wire.BackupEntries{}
	if err := entries.UnmarshalVTUnsafe(response.Entries); err != nil {
		return nil, fmt.Errorf("decode the entries from address=%s: %w", s.address, err)
	}
	return entries, nil
}

// readLiveRows is readEntries for the rows that a read would return, except those of PendingWrites. An idle shard's
// replicated time lags, so its snapshot can also have expired rows.
func (s *snapshot) readLiveRows(ctx context.Context, maxBytes uint32) ([]*wire.BackupRow, error) {
	response, err := s.readEntries(ctx, maxBytes)
	if err != nil {
		return nil, err
	}
	entries, err := s.decodeEntries(response)
	if err != nil {
		return nil, err
	}
	liveRows := entries.Rows[:0]
	for _, row := range entries.Rows {
		isExpired := row.ExpiresAtMs != 0 && row.ExpiresAtMs <= s.NowMs
		// An element follows its header, which alone has the list's expiry time.
		if wire.IsListNamespace(row.NamespaceId) {
			if !rediscmd.DecodeListRowKey(row.PartitionKey, row.SortKey).IsElement {
				s.hasExpiredList = isExpired
			}
			isExpired = s.hasExpiredList
		}
		if !isExpired && !IsPendingWritesRow(row) {
			liveRows = append(liveRows, row)
		}
	}
	return liveRows, nil
}

// close ignores a failure, because the node also closes an idle snapshot.
func (s *snapshot) close(ctx context.Context) {
	if s.SnapshotId == 0 {
		return
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), reportTimeout)
	defer cancel()
	_ = s.cluster.callNode(ctx, s.address, wire.Method_METHOD_READ_RANGE, &wire.ReadRangeRequest{SnapshotId: s.SnapshotId}, &wire.ReadRangeResponse{})
}
