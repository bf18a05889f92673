package scenario

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"strconv"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kiwave/kvgate/client"
	"github.com/kiwave/kvgate/internal/backup"
	"github.com/kiwave/kvgate/internal/bench/load"
	"github.com/kiwave/kvgate/internal/bench/report"
	"github.com/kiwave/kvgate/internal/contexttime"
	"github.com/kiwave/kvgate/internal/localcluster"
)

const (
	feedTenant = "kvbench-feed"
	// viewerTimeout bounds the wait for the viewers' last changes.
	viewerTimeout = 30 * time.Second
)

// FeedSpec holds the parameters of the feed scenario.
type FeedSpec struct {
	Consumers             int           `yaml:"consumers" range:"0,256"`
	ConsumerPause         time.Duration `yaml:"consumer_pause" range:"0s,1h"`
	Viewers               int           `yaml:"viewers" range:"0,1000000"`
	ViewerWritesPerSecond float64       `yaml:"viewer_writes_per_second" range:"1,100000"`
	ViewersUseHTTP        bool          `yaml:"viewers_use_http"`
}

type feedReport struct {
	report.Common
	ConsumedChanges int `json:"consumed_changes"`
	// The lag runs from a change's commit until a consumer has it.
	LagP50Ms report.Figure `json:"consumer_lag_p50_ms"`
	LagP99Ms report.Figure `json:"consumer_lag_p99_ms"`
	// ViewerStartMs runs from the arrival of the viewers until the last of them has a cursor.
	ViewerStartMs report.Figure `json:"viewer_start_ms"`
	ViewedChanges int           `json:"viewed_changes"`
	// The delay runs from a write's acknowledgement until its viewer has it.
	DelayP50Ms report.Figure `json:"viewer_delay_p50_ms"`
	DelayP99Ms report.Figure `json:"viewer_delay_p99_ms"`
}

func (r *feedReport) ListRows() []report.Row {
	return append([]report.Row{
		{Label: "consumer lag p50, p99", Value: fmt.Sprintf("%s, %s ms over %d changes", r.LagP50Ms, r.LagP99Ms, r.ConsumedChanges)},
		{Label: "viewers started", Value: fmt.Sprintf("in %s ms", r.ViewerStartMs)},
		{Label: "viewer delay p50, p99", Value: fmt.Sprintf("%s, %s ms over %d changes", r.DelayP50Ms, r.DelayP99Ms, r.ViewedChanges)},
	}, r.Common.ListRows()...)
}

// A followFunc is one viewer. It calls markStarted once it has a cursor, perhaps repeatedly, and recordValue for each change.
type followFunc func(ctx context.Context, partition string, markStarted func(), recordValue func([]byte)) error

// feedReaders are the consumers and viewers of one run.
type feedReaders struct {
	spec   FeedSpec
	kv     *client.Client
	follow followFunc
	// partitionPrefix lets runs share a cluster.
	partitionPrefix string

	mutex      sync.Mutex
	result     feedReport
	lag, delay load.Histogram
	// firstReports has the writes that only their writer or only their viewer has reported, by value. A viewer's report is the zero time.
	firstReports map[string]time.Time
}

// runFeed is runSteady beside readers of the change feed. The feed stays enabled.
func runFeed(ctx context.Context, bed *testbed) (_ report.Report, err error) {
	spec := bed.spec
	manifest, err := localcluster.ReadManifest(bed.cluster.manifestPath)
	if err != nil {
		return nil, err
	}
	if err := enableFeed(ctx, manifest, spec.Workload.GetNamespace().Name); err != nil {
		return nil, err
	}
	kv, err := dialTenant(ctx, spec, manifest, feedTenant)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, kv.Close()) }()
	if err := bed.warmUp(ctx, spec.Rate); err != nil {
		return nil, err
	}
	r := &feedReaders{spec: spec.Feed, kv: bed.selectNamespace(kv), partitionPrefix: rand.Text(), firstReports: map[string]time.Time{}}
	if r.follow = r.followPartition; r.spec.ViewersUseHTTP {
		viewers, err := newHTTPViewers(ctx, spec, manifest)
		if err != nil {
			return nil, err
		}
		r.follow = viewers.followPartition
	}
	bed.printProgress("offering %s actions/s for %s, with %d consumers and %d viewers",
		report.Figure(spec.Rate), spec.Duration, r.spec.Consumers, r.spec.Viewers)
	readerContext, stopReaders := context.WithCancelCause(ctx)
	defer stopReaders(nil)
	readers, readerContext := errgroup.WithContext(readerContext)
	if err := r.startConsumers(readerContext, readers); err != nil {
		return nil, err
	}
	writeError := make(chan error, 1)
	go func() { writeError <- r.runViewers(readerContext, readers, spec.Duration) }()
	measured, err := bed.measureLoad(ctx, offering{label: "feed", schedule: load.Schedule{{Rate: spec.Rate, Duration: spec.Duration}}})
	err = errors.Join(err, <-writeError)
	stopReaders(errRunOver)
	if readErr := readers.Wait(); !errors.Is(context.Cause(readerContext), errRunOver) {
		err = errors.Join(readErr, err)
	}
	if measured == nil {
		return nil, err
	}
	r.result.Common = measured.buildReport()
	r.result.LagP50Ms = report.Figure(r.lag.PercentileMs(50))
	r.result.LagP99Ms = report.Figure(r.lag.PercentileMs(99))
	r.result.DelayP50Ms = report.Figure(r.delay.PercentileMs(50))
	r.result.DelayP99Ms = report.Figure(r.delay.PercentileMs(99))
	return &r.result, err
}

var errRunOver = errors.New("the run is over")

func enableFeed(ctx context.Context, manifest *localcluster.Manifest, namespace string) error {
	pool, err := manifest.OpenAdminPool()
	if err != nil {
		return err
	}
	defer pool.Close()
	cluster, err := backup.Connect(ctx, pool, manifest.Addresses(localcluster.RoleStorage), backup.Options{})
	if err != nil {
		return err
	}
	return cluster.SetFeed(ctx, namespace, true)
}

// waitForCursor outlasts the refusals of a burst.
func (r *feedReaders) waitForCursor(ctx context.Context, partition string) (client.ChangeCursor, error) {
	for {
		cursor, err := r.kv.GetChangeCursor(ctx, partition)
		failure, _ := errors.AsType[*client.Error](err)
		if !errors.Is(err, client.ErrRefused) || !contexttime.Sleep(ctx, failure.RetryAfter) {
			return cursor, err
		}
	}
}

func (r *feedReaders) startConsumers(ctx context.Context, readers *errgroup.Group) error {
	if r.spec.Consumers == 0 {
		return nil
	}
	cursor, err := r.waitForCursor(ctx, "")
	if err != nil {
		return err
	}
	shares, err := cursor.Split(r.spec.Consumers)
	for _, share := range shares {
		readers.Go(func() error {
			return r.followChanges(ctx, share, r.spec.ConsumerPause, func(change *client.Change) {
				r.mutex.Lock()
				defer r.mutex.Unlock()
				r.result.ConsumedChanges++
				r.lag.RecordDuration(max(time.Since(change.CommitTime), 0))
			})
		})
	}
	return err
}

func (r *feedReaders) followChanges(
	ctx context.Context, cursor client.ChangeCursor, pause time.Duration, recordChange func(*client.Change),
) error {
	for page, err := range r.kv.FollowChanges(ctx, cursor) {
		if err != nil {
			return fmt.Errorf("follow the changes: %w", err)
		}
		for index := range page.Changes {
			recordChange(&page.Changes[index])
		}
		contexttime.Sleep(ctx, pause)
	}
	return nil
}

// followPartition is the followFunc of the SDK.
func (r *feedReaders) followPartition(ctx context.Context, partition string, markStarted func(), recordValue func([]byte)) error {
	cursor, err := r.waitForCursor(ctx, partition)
	if err != nil {
		return fmt.Errorf("get a viewer's cursor: %w", err)
	}
	markStarted()
	return r.followChanges(ctx, cursor, 0, func(change *client.Change) { recordValue(change.Mutations[0].Value) })
}

// runViewers starts every viewer at once, writes to their partitions in rotation for duration, and waits until they have every write.
func (r *feedReaders) runViewers(ctx context.Context, readers *errgroup.Group, duration time.Duration) error {
	if r.spec.Viewers == 0 {
		return nil
	}
	var starting sync.WaitGroup
	starting.Add(r.spec.Viewers)
	startedAt := time.Now()
	for index := range r.spec.Viewers {
		readers.Go(func() error {
			markStarted := sync.OnceFunc(starting.Done)
			defer markStarted()
			return r.follow(ctx, r.partitionPrefix+strconv.Itoa(index), markStarted, func(value []byte) {
				now := time.Now()
				r.mutex.Lock()
				defer r.mutex.Unlock()
				r.reportWriteLocked(string(value), now, true)
			})
		})
	}
	starting.Wait()
	r.result.ViewerStartMs = report.Figure(time.Since(startedAt).Seconds() * 1000)
	var writers sync.WaitGroup
	end := time.Now().Add(duration)
	interval := time.Duration(float64(time.Second) / r.spec.ViewerWritesPerSecond)
	for index, next := 0, time.Now(); next.Before(end) && sleepUntilTime(ctx, next); index, next = index+1, next.Add(interval) {
		writers.Go(func() {
			key, value := client.Key{Partition: r.partitionPrefix + strconv.Itoa(index%r.spec.Viewers)}, strconv.Itoa(index)
			if _, err := r.kv.Put(ctx, key, []byte(value), client.WithTTL(time.Hour)); err == nil {
				now := time.Now()
				r.mutex.Lock()
				defer r.mutex.Unlock()
				r.reportWriteLocked(value, now, false)
			}
		})
	}
	writers.Wait()
	for deadline := time.Now().Add(viewerTimeout); r.countUnseenWrites() > 0; {
		if time.Now().After(deadline) || !contexttime.Sleep(ctx, 10*time.Millisecond) {
			return fmt.Errorf("the viewers have not received %d acknowledged writes", r.countUnseenWrites())
		}
	}
	return nil
}

// reportWriteLocked records the delay at the second report of a write. It is 0 if the viewer was first.
func (r *feedReaders) reportWriteLocked(value string, now time.Time, isViewer bool) {
	acknowledgedAt, isSecond := r.firstReports[value]
	switch {
	case !isSecond && isViewer:
		r.firstReports[value] = time.Time{}
		return
	case !isSecond:
		r.firstReports[value] = now
		return
	case isViewer:
		r.delay.RecordDuration(max(now.Sub(acknowledgedAt), 0))
	default:
		r.delay.RecordDuration(0)
	}
	r.result.ViewedChanges++
	delete(r.firstReports, value)
}

func (r *feedReaders) countUnseenWrites() (count int) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, acknowledgedAt := range r.firstReports {
		if !acknowledgedAt.IsZero() {
			count++
		}
	}
	return count
}
