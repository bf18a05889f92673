package sim

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/kiwave/kvgate/client"
	"github.com/kiwave/kvgate/internal/backup"
	"github.com/kiwave/kvgate/internal/backup/objectstore"
	"github.com/kiwave/kvgate/internal/testing/history"
	"github.com/kiwave/kvgate/internal/wire"
)

const (
	backupWorkerCount   = 2
	auditedRestoreCount = 3
	// maxCommitTimeLag bounds how far a leader's estimate of the other clocks is behind.
	maxCommitTimeLag = time.Second
	// maxCommitDuration exceeds the time from a write's proposal to its apply while its leader answers reads.
	maxCommitDuration = 10 * time.Second
)

// A counterWrite is an acknowledged increment of a FeedAudit.
type counterWrite struct {
	partition                 string
	value                     int64
	startedAt, acknowledgedAt time.Time
}

// A BackupAudit checks that restores of a continuous backup equal the history of a FeedAudit at random times. Its workers
// are killed, repeated and run twice at once.
type BackupAudit struct {
	feed  *FeedAudit
	store objectstore.Store
	// HasWrongClocks leaves out the comparison with the times of acknowledgements, and lets a restore refuse a time.
	HasWrongClocks bool
	// initialRows precede the changes of consumer, which covers the namespace.
	initialRows feedRows
	consumer    *feedConsumer
}

// NewBackupAudit must precede the faults.
func (a *FeedAudit) NewBackupAudit() *BackupAudit {
	t := a.cluster.t
	store, storeErr := objectstore.Open(t.TempDir(), "")
	rows, cursor, err := a.exportRows(t.Context(), a.cluster.getClientNamespace())
	if err := errors.Join(storeErr, err); err != nil {
		t.Fatalf("prepare the audit of the backup: %v", err)
	}
	consumer := newFeedConsumer(rows, client.ChangeCursor(cursor.Encode()), "", func(string) bool { return true })
	a.consumers = append(a.consumers, consumer)
	return &BackupAudit{feed: a, store: store, initialRows: rows, consumer: consumer}
}

// A killableStore fails every write once its process is killed.
type killableStore struct {
	objectstore.Store
	process context.Context
}

func (s killableStore) PutIfAbsent(ctx context.Context, name string, content []byte) error {
	if err := s.process.Err(); err != nil {
		return err
	}
	return s.Store.PutIfAbsent(ctx, name, content)
}

// Run runs the workers until ctx ends.
func (b *BackupAudit) Run(ctx context.Context) {
	var group sync.WaitGroup
	defer group.Wait()
	group.Go(func() { b.feed.runConsumer(ctx, b.consumer) })
	for index := range backupWorkerCount + 1 {
		group.Go(func() {
			random := rand.New(rand.NewPCG(b.feed.cluster.options.Seed, uint64(450+index)))
			for ; ctx.Err() == nil; time.Sleep(time.Second) {
				process, kill := context.WithTimeout(ctx, drawDuration(random, 0, 30*time.Second))
				_ = b.runWorker(process, killableStore{b.store, process}, index%backupWorkerCount+1) // Verify runs it once more.
				kill()
			}
		})
	}
}

func (b *BackupAudit) runWorker(ctx context.Context, store objectstore.Store, number int) error {
	cluster := b.feed.cluster
	admin, err := backup.Connect(ctx, cluster.Pool, cluster.StorageAddresses(), backup.Options{})
	if err != nil {
		return err
	}
	_, err = backup.RunContinuous(ctx, admin, store, backup.ContinuousOptions{
		Namespace: cluster.getClientNamespace(), Worker: backup.Worker{Number: number, Count: backupWorkerCount},
		BaseInterval: 20 * time.Second, Report: func(message string) { cluster.logger.Info("backup worker", "message", message) },
	}, &backup.Progress{})
	return err
}

// Verify must follow FeedAudit.Verify. It returns the number of restores that it has compared, and any violation.
func (b *BackupAudit) Verify(ctx context.Context) (restoreCount int, err error) {
	for number := 1; number <= backupWorkerCount; number++ {
		// The timeout stops the worker. A worker that has not read the configuration by then returns it as an error.
		err := context.DeadlineExceeded
		for timeout := 3 * time.Second; errors.Is(err, context.DeadlineExceeded) && timeout <= 12*time.Second; timeout *= 2 {
			process, stop := context.WithTimeout(ctx, timeout)
			err = b.runWorker(process, b.store, number)
			stop()
		}
		if err != nil && !b.HasWrongClocks {
			return 0, fmt.Errorf("run worker %d: %w", number, err)
		}
	}
	location, err := backup.OpenContinuous(ctx, b.store)
	if err != nil {
		return 0, err
	}
	periods, err := location.ListPeriods(ctx, 1)
	if err != nil || b.consumer.hasEnded {
		return 0, err
	}
	if len(periods) != 1 && !b.feed.AllowsCursorErrors {
		return 0, fmt.Errorf("the backup has periods=%v, expected one", periods)
	}
	random := rand.New(rand.NewPCG(b.feed.cluster.options.Seed, 449))
	for index := 0; index < auditedRestoreCount && len(periods) > 0; index++ {
		period := periods[random.IntN(len(periods))]
		at := period.From.Add(time.Duration(random.Int64N(period.To.Sub(period.From).Milliseconds()+1)) * time.Millisecond)
		rows, err := b.restoreRows(ctx, location, at, fmt.Sprint("restored-", index))
		if b.HasWrongClocks && errors.Is(err, backup.ErrInvalidOptions) {
			continue
		} else if err != nil {
			return restoreCount, fmt.Errorf("restore at=%s: %w", at, err)
		}
		if err := b.compareRows(rows, at); err != nil {
			return restoreCount, fmt.Errorf("promise=%s is violated by the restore at=%s: %w", history.PromiseChangeFeed, at, err)
		}
		restoreCount++
	}
	return restoreCount, nil
}

func (b *BackupAudit) restoreRows(ctx context.Context, location *backup.Continuous, at time.Time, name string) (feedRows, error) {
	// A lasting fault can leave a link on which one large row takes longer than the default timeout.
	admin, err := backup.Connect(ctx, b.feed.cluster.Pool, b.feed.cluster.StorageAddresses(), backup.Options{CallTimeout: wire.MaxTimeout})
	if err != nil {
		return nil, err
	}
	source, err := location.OpenAt(ctx, at, 2, &backup.Progress{})
	if err != nil {
		return nil, err
	}
	defer source.Close()
	if _, err := backup.Restore(ctx, admin, source, backup.RestoreOptions{IntoNamespace: name}, &backup.Progress{}); err != nil {
		return nil, err
	}
	rows, _, err := b.feed.exportRows(ctx, name)
	return rows, err
}

func (b *BackupAudit) compareRows(restored feedRows, at time.Time) error {
	for _, write := range b.feed.writes {
		value := parseCounter(restored[client.Key{Partition: write.partition, Sort: counterSortKey}])
		isMissing := write.acknowledgedAt.Before(at) && value < write.value
		isPremature := write.startedAt.After(at.Add(maxCommitTimeLag)) && value >= write.value
		if !b.HasWrongClocks && (isMissing || isPremature) {
			return fmt.Errorf("the counter has count=%d, which contradicts write=%+v", value, write)
		}
	}
	changesByPartition := map[string][]client.Change{}
	for _, rows := range []feedRows{b.initialRows, restored} {
		for key := range rows {
			changesByPartition[key.Partition] = nil
		}
	}
	for _, change := range b.consumer.changes {
		if !change.CommitTime.After(at) {
			changesByPartition[change.Partition] = append(changesByPartition[change.Partition], change)
		}
	}
	for partition, changes := range changesByPartition {
		if err := b.comparePartition(restored, partition, changes, at.Add(-maxCommitDuration)); err != nil {
			return err
		}
	}
	return nil
}

// comparePartition expects a prefix of changes. Those from inFlightFrom on may not have been acknowledged at the restore's time.
func (b *BackupAudit) comparePartition(restored feedRows, partition string, changes []client.Change, inFlightFrom time.Time) error {
	expected := newFeedConsumer(b.initialRows, "", "", func(candidate string) bool { return candidate == partition })
	for _, change := range changes {
		if change.CommitTime.After(inFlightFrom) && expected.compareRows(restored) == nil {
			return nil
		}
		if err := expected.applyPage(client.ChangePage{Changes: []client.Change{change}}, nil); err != nil {
			return err
		}
	}
	return expected.compareRows(restored)
}
