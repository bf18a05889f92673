package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/encoding/protojson"

	"github.com/kiwave/kvgate/internal/atomicfile"
	"github.com/kiwave/kvgate/internal/backup/objectstore"
	"github.com/kiwave/kvgate/internal/wire"
)

const (
	// DefaultBaseInterval bounds the log that a restore reads.
	DefaultBaseInterval = 7 * 24 * time.Hour
	// logInterval is the time between two indexes, and so about the backup's lag.
	logInterval = 10 * time.Second
	// finalRoundTimeout fits in the 30 s that Kubernetes waits after SIGTERM.
	finalRoundTimeout = 20 * time.Second
	pruneInterval     = time.Hour
)

// ContinuousOptions modifies RunContinuous.
type ContinuousOptions struct {
	Namespace string
	Worker    Worker
	// BaseInterval defaults to DefaultBaseInterval.
	BaseInterval time.Duration
	// Retention, unless 0, makes the worker prune what no restore within that time needs.
	Retention time.Duration
	// Report receives the events that an operator should know of. It must be safe for concurrent use.
	Report func(message string)
}

// A continuation is one run of RunContinuous. Its log goroutine owns the writer, and publishes each tail for the base goroutine.
type continuation struct {
	ContinuousOptions
	writer   logWriter
	progress *Progress
	tail     atomic.Pointer[logIndex]
	// base is the latest finished one, or nil.
	base atomic.Pointer[baseManifest]
}

// RunContinuous enables the namespace's feed, and continues the worker's stream in store until ctx ends. It outlasts outages of the
// cluster. It then copies the last changes, and returns the latest time that the stream can restore.
func RunContinuous(
	ctx context.Context, cluster *Cluster, store objectstore.Store, options ContinuousOptions, progress *Progress,
) (time.Time, error) {
	options.BaseInterval = cmp.Or(options.BaseInterval, DefaultBaseInterval)
	c := &continuation{ContinuousOptions: options, progress: progress}
	location, err := c.claimLocation(ctx, cluster, store)
	if err != nil {
		return time.Time{}, err
	}
	encoder, err := newEncoder(cluster.options.Parallelism + 1)
	if err != nil {
		return time.Time{}, err
	}
	defer encoder.Close()
	c.writer = logWriter{
		stream: location.listStreams()[max(options.Worker.Number, 1)-1], cluster: cluster, header: &location.header, encoder: encoder,
	}
	if err := c.loadStream(ctx); err != nil {
		return time.Time{}, err
	}
	if err := c.runLoops(ctx); err != nil {
		return time.Time{}, err
	}
	finalContext, cancel := context.WithTimeout(context.WithoutCancel(ctx), finalRoundTimeout)
	defer cancel()
	if err := c.extendLog(finalContext); errors.Is(err, context.DeadlineExceeded) {
		return time.Time{}, fmt.Errorf("%w: the last changes were not copied within %s", ErrUnavailable, finalRoundTimeout)
	} else if err != nil {
		return time.Time{}, err
	}
	if c.getRestorableTimeMs() == 0 {
		return time.Time{}, errors.New("the base has not finished, so the present cannot be restored yet")
	}
	return convertTime(c.getRestorableTimeMs()), nil
}

func convertTime(unixMs uint64) time.Time { return time.UnixMilli(int64(unixMs)).UTC() }

// claimLocation writes the header, or adopts the one of another worker or an earlier run.
func (c *continuation) claimLocation(ctx context.Context, cluster *Cluster, store objectstore.Store) (*Continuous, error) {
	if err := cluster.checkReadable(); err != nil {
		return nil, err
	}
	config, err := cluster.FetchConfig(ctx)
	if err != nil {
		return nil, fmt.Errorf("read the configuration: %w", err)
	}
	namespace := config.FindNamespace(c.Namespace)
	if namespace == nil {
		return nil, fmt.Errorf("namespace=%.128q: %w", c.Namespace, ErrNamespaceNotFound)
	}
	proposed := &continuousHeader{
		Identity: Identity{BackupID: Hex(max(rand.Uint64(), 1)), ClusterID: Hex(cluster.ID()), StartedAt: time.Now().UTC(),
			Namespace: c.Namespace},
		NamespaceID: namespace.Id, ShardKey: namespace.ShardKey, WorkerCount: max(c.Worker.Count, 1), versioned: versioned{formatVersion},
	}
	existingName, err := findAnyObject(ctx, store)
	if err == nil && (existingName == "" || atomicfile.IsTemporaryName(existingName, continuousHeaderName)) {
		err = createDocument(ctx, store, continuousHeaderName, proposed)
	}
	var location *Continuous
	if err == nil {
		location, err = OpenContinuous(ctx, store)
	}
	switch path := store.FormatPath(""); {
	case errors.Is(err, ErrNotContinuous):
		return nil, fmt.Errorf("%w: %s is not empty: it has %q", ErrConflict, path, existingName)
	case err != nil:
		return nil, err
	case location.header.ClusterID != proposed.ClusterID || location.header.NamespaceID != namespace.Id:
		return nil, fmt.Errorf("%w: %s is a backup of namespace=%q with namespace_id=%d in cluster_id=%s, which is another one; "+
			"choose another location", ErrConflict, path, location.header.Namespace, location.header.NamespaceID,
			location.header.ClusterID)
	case location.header.WorkerCount != proposed.WorkerCount:
		return nil, fmt.Errorf("%w: %s has worker_count=%d, not %d; another count needs another location", ErrConflict, path,
			location.header.WorkerCount, proposed.WorkerCount)
	}
	if !config.Feeds.IsEnabled(namespace.Id) {
		c.Report(fmt.Sprintf("Enabling the change feed of namespace %s, which needs disk space for a day of its writes.", c.Namespace))
	}
	// Another worker may have enabled it on only some shards so far.
	return location, cluster.SetFeed(ctx, c.Namespace, true)
}

func (c *continuation) loadStream(ctx context.Context) error {
	tail, err := c.writer.readTail(ctx)
	if err != nil {
		return err
	}
	c.writer.tail = tail
	c.tail.Store(tail)
	bases, err := c.writer.readBases(ctx)
	if len(bases) > 0 {
		c.base.Store(bases[len(bases)-1])
	}
	return err
}

// getRestorableTimeMs returns 0 while the log's current history has no base.
func (c *continuation) getRestorableTimeMs() uint64 {
	tail, base := c.tail.Load(), c.base.Load()
	if base == nil || base.HistoryStart != tail.HistoryStart || base.TimeMs > tail.ResolvedTimeMs {
		return 0
	}
	return tail.ResolvedTimeMs
}

// runLoops returns nil once ctx ends. The log goes on while a base is taken.
func (c *continuation) runLoops(parent context.Context) error {
	ctx, fail := context.WithCancelCause(parent)
	defer fail(nil)
	var loops sync.WaitGroup
	startLoop := func(interval time.Duration, wakeups <-chan struct{}, run func(context.Context) error) {
		loops.Go(func() {
			for ctx.Err() == nil {
				next := time.After(interval)
				if err := run(ctx); errors.Is(err, ErrUnavailable) {
					c.Report(fmt.Sprintf("The backup falls behind, and keeps trying: %v", err))
				} else if err != nil {
					fail(err)
				}
				select {
				case <-ctx.Done():
				case <-next:
				case <-wakeups:
				}
			}
		})
	}
	extensions, bases := make(chan struct{}, 1), make(chan struct{}, 1)
	notify := func(channel chan struct{}) {
		select {
		case channel <- struct{}{}:
		default:
		}
	}
	startLoop(logInterval, bases, func(ctx context.Context) error {
		err := c.extendLog(ctx)
		if err == nil {
			notify(extensions)
		}
		return err
	})
	// A base follows a successful round, whose history is the current one.
	loops.Go(func() {
		select {
		case <-ctx.Done():
		case <-extensions:
			startLoop(logInterval, extensions, func(ctx context.Context) error { return c.writeBaseIfDue(ctx, func() { notify(bases) }) })
		}
	})
	if c.Retention > 0 {
		startLoop(pruneInterval, nil, func(ctx context.Context) error {
			_, err := c.writer.prune(ctx, time.Now().Add(-c.Retention), c.writer.cluster.options.Parallelism, &Progress{})
			return err
		})
	}
	if loops.Wait(); parent.Err() != nil {
		return nil
	}
	return context.Cause(ctx)
}

// extendLog completes one round. If the feed cannot continue the log, that starts a new history.
func (c *continuation) extendLog(ctx context.Context) error {
	for startsHistory := false; ; {
		report := &wire.BackupReport{
			Namespace: c.Namespace, WorkerNumber: uint32(c.writer.worker.Number), WorkerCount: uint32(c.writer.worker.Count),
			RestorableTimeMs: c.getRestorableTimeMs(),
		}
		err := c.writer.copyChanges(ctx, report, startsHistory)
		c.tail.Store(c.writer.tail)
		rejection, _ := errors.AsType[RejectionError](err)
		switch code := rejection.Result.GetCode(); {
		case errors.Is(err, errIndexTaken):
			// A process that was paused can be far behind.
			startsHistory = false
			if err := c.loadStream(ctx); err != nil {
				return err
			}
		case (code == wire.CodeCursorExpired || code == wire.CodeCursorInvalid) && !startsHistory:
			startsHistory = true
			c.Report(fmt.Sprintf("The times from %s until the end of a new base cannot be restored, and their purges are missed: %v",
				FormatTime(convertTime(c.writer.tail.ResolvedTimeMs)), err))
		case code == wire.CodeFeedDisabled || code == wire.CodeNamespaceNotFound:
			return fmt.Errorf("%w: namespace=%q was dropped, or its feed was disabled", ErrConflict, c.Namespace)
		default:
			return err
		}
	}
}

// FormatTime returns a time as --at accepts it.
func FormatTime(value time.Time) string { return value.UTC().Format("2006-01-02T15:04:05.000Z07:00") }

// writeBaseIfDue keeps the complete parts of an interrupted base. It calls onFinish if it has finished one.
func (c *continuation) writeBaseIfDue(ctx context.Context, onFinish func()) error {
	tail, latest, w := c.tail.Load(), c.base.Load(), &c.writer
	if latest != nil && (latest.Sequence >= tail.Sequence ||
		latest.HistoryStart == tail.HistoryStart && time.Since(convertTime(latest.TimeMs)) < c.BaseInterval) {
		return nil
	}
	base := &baseManifest{BackupID: w.backupID, Sequence: tail.Sequence, HistoryStart: tail.HistoryStart,
		versioned: versioned{formatVersion}}
	for object, err := range w.store.List(ctx, baseDirectory) {
		if err != nil {
			return err
		}
		if started := parseSequence(baseDirectory, object.Name); started >= tail.HistoryStart &&
			(latest == nil || started > latest.Sequence) {
			base.Sequence = min(base.Sequence, started)
		}
	}
	if err := c.writeBase(ctx, base); err != nil {
		return err
	}
	c.base.Store(base)
	c.Report(fmt.Sprintf("Worker %s has finished a base, which restores the times from %s on.", w.worker,
		FormatTime(convertTime(base.TimeMs))))
	onFinish()
	return nil
}

func (c *continuation) writeBase(ctx context.Context, base *baseManifest) error {
	w := &c.writer
	parts := newCreation(w.cluster, w.openBase(base.Sequence), CreateOptions{Namespace: c.Namespace, Worker: w.worker}, w.encoder,
		c.progress)
	defer c.progress.StartPhase("")
	parts.header.BackupID = w.backupID
	parts.namespaces = &namespaceFilter{Included: wire.NewNamespaceSet(w.header.NamespaceID)}
	if err := parts.writeMissingParts(ctx); err != nil {
		return err
	}
	base.Parts = slices.SortedFunc(slices.Values(parts.share.Parts), func(a, b *part) int { return cmp.Compare(a.First, b.First) })
	for _, written := range base.Parts {
		base.TimeMs = max(base.TimeMs, written.TimeMs)
	}
	config, err := w.cluster.FetchConfig(ctx)
	if err == nil {
		config, err = parts.namespaces.restrictConfig(config, c.Namespace)
	}
	if err == nil {
		base.Config, err = protojson.MarshalOptions{UseProtoNames: true}.Marshal(config)
	}
	if err != nil {
		return err
	}
	return createDocument(ctx, w.store, getDocumentName(baseListDirectory, base.Sequence), base)
}
