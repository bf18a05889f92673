package sim

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"strconv"
	"sync"
	"time"

	"github.com/kiwave/kvgate/client"
	"github.com/kiwave/kvgate/internal/backup"
	"github.com/kiwave/kvgate/internal/testing/history"
	"github.com/kiwave/kvgate/internal/wire"
)

const (
	feedCounterCount = 12
	// feedExportInterval is the mean time between two exports, each of which starts three consumers.
	feedExportInterval = 6 * time.Second
	maxFeedExportCount = 4
)

// A FeedAudit checks that an export and its feed equal the acknowledged history of a namespace. It increments counters, so that a
// consumer sees any lost, repeated or reordered write at once. At the end each copy must equal the rows of all writers.
type FeedAudit struct {
	cluster *Cluster
	kv      *client.Client
	// AllowsCursorErrors lets a consumer end with an explicit error, as it does if a full disk has deleted its changes.
	AllowsCursorErrors bool

	mutex sync.Mutex
	// acknowledged has the highest acknowledged value of each counter, by partition.
	acknowledged map[string]int64
	writes       []counterWrite
	consumers    []*feedConsumer
	violations   []error
}

// SetFeed starts or ends the feed of the clients' namespace.
func (c *Cluster) SetFeed(isEnabled bool) {
	c.t.Helper()
	admin, err := backup.Connect(c.t.Context(), c.Pool, c.StorageAddresses(), backup.Options{})
	if err == nil {
		err = admin.SetFeed(c.t.Context(), c.getClientNamespace(), isEnabled)
	}
	if err != nil {
		c.t.Fatalf("set the feed to is_enabled=%t: %v", isEnabled, err)
	}
}

func (c *Cluster) getClientNamespace() string {
	if c.namespace == nil {
		return "default"
	}
	return c.namespace.Name
}

// NewFeedAudit starts the feed of the clients' namespace.
func (c *Cluster) NewFeedAudit() *FeedAudit {
	c.SetFeed(true)
	return &FeedAudit{cluster: c, kv: c.NewClient("feed"), acknowledged: map[string]int64{}}
}

// Run writes, exports and consumes until ctx ends.
func (a *FeedAudit) Run(ctx context.Context) {
	var group sync.WaitGroup
	defer group.Wait()
	for index := range feedCounterCount {
		group.Go(func() { a.runWriter(ctx, index) })
	}
	random := rand.New(rand.NewPCG(a.cluster.options.Seed, 400))
	for exportCount := 0; exportCount < maxFeedExportCount && ctx.Err() == nil; {
		rows, cursor, err := a.exportRows(ctx, a.cluster.getClientNamespace())
		if err == nil {
			exportCount++
			for _, consumer := range a.addConsumers(rows, cursor, getCounterPartition(random.IntN(feedCounterCount))) {
				group.Go(func() { a.runConsumer(ctx, consumer) })
			}
		}
		select {
		case <-ctx.Done():
		case <-time.After(time.Duration(random.Int64N(int64(2 * feedExportInterval)))):
		}
	}
}

// The counters share three values of the simulation's shard key.
func getCounterPartition(index int) string { return fmt.Sprintf("feed/%d/%d", index, index%3) }

const counterSortKey = "count"

func (a *FeedAudit) runWriter(ctx context.Context, index int) {
	random, partition := rand.New(rand.NewPCG(a.cluster.options.Seed, uint64(401+index))), getCounterPartition(index)
	for ; ctx.Err() == nil; time.Sleep(drawDuration(random, 0, time.Second)) {
		var batch client.AtomicBatch
		batch.Increment(counterSortKey, 1)
		switch sortKey := fmt.Sprint("row/", random.IntN(4)); random.IntN(5) {
		case 0:
			batch.Put(sortKey, []byte(fmt.Sprint(random.Uint64())))
		case 1:
			batch.Delete(sortKey)
		case 2:
			batch.DeleteRange("row/")
		case 3:
			// It fails if the row exists, and the increment must then leave no change.
			batch.Put(sortKey, nil, client.IfAbsent())
		}
		startedAt := time.Now()
		if results, err := a.kv.Atomic(ctx, partition, &batch); err == nil {
			value, _ := results[0].ParseInt()
			a.mutex.Lock()
			a.acknowledged[partition] = value
			a.writes = append(a.writes, counterWrite{partition, value, startedAt, time.Now()})
			a.mutex.Unlock()
		}
	}
}

// A rowCollector is a backup.RowSink.
type rowCollector struct {
	mutex   *sync.Mutex
	rows    feedRows
	pending []*wire.BackupRow
}

func (c *rowCollector) AddRows(rows []*wire.BackupRow) error {
	c.pending = append(c.pending, rows...)
	return nil
}

func (c *rowCollector) Commit() error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, row := range c.pending {
		key := client.Key{Partition: string(row.PartitionKey), Sort: string(row.SortKey)}
		c.rows[key] = feedRow{string(row.Value), row.Version, int64(row.ExpiresAtMs)}
	}
	c.pending = nil
	return nil
}

func (*rowCollector) Close() {}

// exportRows returns a cursor only for the clients' namespace.
func (a *FeedAudit) exportRows(ctx context.Context, name string) (feedRows, *wire.ChangeCursor, error) {
	admin, err := backup.Connect(ctx, a.cluster.Pool, a.cluster.StorageAddresses(), backup.Options{})
	if err != nil {
		return nil, nil, err
	}
	config, err := admin.FetchConfig(ctx)
	if err != nil {
		return nil, nil, err
	}
	rows, mutex := feedRows{}, &sync.Mutex{}
	newSink := func() backup.RowSink { return &rowCollector{mutex: mutex, rows: rows} }
	if name != a.cluster.getClientNamespace() {
		return rows, nil, admin.VisitRows(ctx, map[uint32]string{config.FindNamespace(name).Id: name}, &backup.Progress{}, newSink)
	}
	cursor, err := admin.VisitRowsWithCursor(ctx, config.FindNamespace(name), &backup.Progress{}, newSink)
	return rows, cursor, err
}

// addConsumers returns one consumer for each half of the hashes, and a viewer of partition.
func (a *FeedAudit) addConsumers(rows feedRows, cursor *wire.ChangeCursor, partition string) (added []*feedConsumer) {
	halves, err := cursor.Split(2)
	if err != nil {
		a.addViolation(err)
	}
	shardKey := a.cluster.namespace.GetShardKey()
	for _, half := range halves {
		added = append(added, newFeedConsumer(rows, client.ChangeCursor(half.Encode()), "", func(candidate string) bool {
			hash := shardKey.HashPartition([]byte(candidate))
			return len(wire.ClipPositions(half.Positions, hash, hash)) > 0
		}))
	}
	isViewed := func(candidate string) bool { return candidate == partition }
	added = append(added, newFeedConsumer(rows, client.ChangeCursor(cursor.Encode()), partition, isViewed))
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.consumers = append(a.consumers, added...)
	return added
}

func (a *FeedAudit) addViolation(err error) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.violations = append(a.violations, fmt.Errorf("promise=%s is violated: %w", history.PromiseChangeFeed, err))
}

func (a *FeedAudit) runConsumer(ctx context.Context, consumer *feedConsumer) {
	for round := 0; ctx.Err() == nil && !consumer.hasEnded; round++ {
		// A read without a wait follows acknowledgements closely, and so can show a stale leader.
		if !a.readPage(ctx, consumer, time.Duration(round%2)*2*time.Second) {
			time.Sleep(auditInterval)
		}
	}
}

// readPage reports whether the consumer is caught up.
func (a *FeedAudit) readPage(ctx context.Context, consumer *feedConsumer, wait time.Duration) bool {
	a.mutex.Lock()
	acknowledged := maps.Clone(a.acknowledged)
	a.mutex.Unlock()
	var selection client.ChangeOption
	if consumer.partition != "" {
		selection = client.WithPartition(consumer.partition)
	}
	page, err := a.kv.ReadChanges(ctx, consumer.cursor, client.WithWait(wait), selection)
	switch {
	case errors.Is(err, client.ErrRefused) || errors.Is(err, context.DeadlineExceeded) || errors.Is(err, context.Canceled):
		return false
	case a.AllowsCursorErrors && (errors.Is(err, client.ErrCursorExpired) || errors.Is(err, client.ErrCursorInvalid)):
		consumer.hasEnded = true
		return false
	case err == nil:
		err = consumer.applyPage(page, acknowledged)
	}
	if err != nil {
		a.addViolation(err)
		consumer.hasEnded = true
	}
	return page.IsCaughtUp
}

// Verify must follow the last write to the namespace. It returns the number of checked changes, and any violation.
func (a *FeedAudit) Verify(ctx context.Context) (changeCount int, err error) {
	rows, _, err := a.exportRows(ctx, a.cluster.getClientNamespace())
	if err != nil {
		return 0, fmt.Errorf("export the final rows: %w", err)
	}
	for _, consumer := range a.consumers {
		for !consumer.hasEnded && !a.readPage(ctx, consumer, 0) {
			if time.Sleep(auditInterval); ctx.Err() != nil {
				return 0, fmt.Errorf("read the last changes: %w", ctx.Err())
			}
		}
		if changeCount += len(consumer.changes); !consumer.hasEnded {
			if err := consumer.compareRows(rows); err != nil {
				a.addViolation(err)
			}
		}
	}
	return changeCount, errors.Join(a.violations...)
}

// CountEndedConsumers returns the number of consumers that have got a cursor error. It must follow Verify.
func (a *FeedAudit) CountEndedConsumers() (count int) {
	for _, consumer := range a.consumers {
		if consumer.hasEnded {
			count++
		}
	}
	return count
}

func parseCounter(row feedRow) int64 {
	value, _ := strconv.ParseInt(row.value, 10, 64)
	return value
}
