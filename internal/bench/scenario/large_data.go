package scenario

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"math"
	"strconv"
	"time"

	"github.com/google/uuid"
	"golang.org/x/sync/errgroup"

	"github.com/kiwave/kvgate/client"
	"github.com/kiwave/kvgate/internal/bench/fault"
	"github.com/kiwave/kvgate/internal/bench/load"
	"github.com/kiwave/kvgate/internal/bench/report"
	"github.com/kiwave/kvgate/internal/localcluster"
)

const (
	// largeDataSizeRatio is the ratio of the two sizes.
	largeDataSizeRatio = 10
	// The puts go in batches from this many goroutines.
	largeDataWriterCount, largeDataBatchSize = 8, 100
	// Compactions have settled once the nodes write less than this in a second.
	maxSettledBytesPerSecond = 1 << 20
	expiryTimeout            = 10 * time.Minute
	expiredKeysCounter       = "kvgate_storage_expired_keys_total"
	stateBytesGauge          = "kvgate_storage_state_bytes"
)

// LargeDataSpec has the parameters of the kind large-data.
type LargeDataSpec struct {
	MaxSettleTime time.Duration `yaml:"max_settle_time" range:"0s,24h"`
	// Puts is the number of puts with each kind of request ID.
	Puts         int           `yaml:"puts" range:"100,1000000000"`
	ExpiringRows int           `yaml:"expiring_rows" range:"100,1000000000"`
	TTL          time.Duration `yaml:"ttl" range:"1s,24h"`
}

// largeDataReport's common figures are those of the load on the larger size.
type largeDataReport struct {
	report.Common
	Small sizeFigures `json:"small"`
	Large sizeFigures `json:"large"`
}

// sizeFigures are per storage node, and count 10^6 bytes as a megabyte. Reads and writes are those that reach the disk.
type sizeFigures struct {
	Users                  int            `json:"users"`
	Megabytes              report.Figure  `json:"megabytes"`
	Tables                 report.Figure  `json:"tables"`
	LoadSeconds            report.Figure  `json:"load_seconds"`
	WrittenOverStored      report.Figure  `json:"written_over_stored"`
	IdleCores              report.Figure  `json:"idle_cores"`
	IdleReadKilobytes      report.Figure  `json:"idle_read_kilobytes_per_second"`
	ActionP99Ms            report.Figure  `json:"action_p99_ms"`
	ServerCPUMicroseconds  report.Figure  `json:"server_cpu_us_per_call"`
	ReadKilobytesPerAction report.Figure  `json:"read_kilobytes_per_action"`
	NativePutsPerSecond    report.Figure  `json:"native_puts_per_second"`
	OpaquePutsPerSecond    report.Figure  `json:"opaque_puts_per_second"`
	OpaquePutReadKilobytes report.Figure  `json:"read_kilobytes_per_opaque_put"`
	PeakResidentMegabytes  report.Figure  `json:"peak_resident_megabytes"`
	RestartSeconds         report.Figure  `json:"restart_seconds"`
	ExpirySeconds          report.Figure  `json:"expiry_seconds"`
	ExpiryReadMegabytes    report.Figure  `json:"expiry_read_megabytes"`
	ScanAfterExpiryMs      report.Figure  `json:"scan_after_expiry_ms"`
	Rebuild                rebuildFigures `json:"rebuild"`
}

// ListRows implements report.Report.
func (r *largeDataReport) ListRows() (rows []report.Row) {
	addRow := func(label string, small, large report.Figure) {
		rows = append(rows, report.Row{Label: label, Value: fmt.Sprintf("%s and %s", small, large)})
	}
	small, large := &r.Small, &r.Large
	addRow("MB per node", small.Megabytes, large.Megabytes)
	addRow("tables", small.Tables, large.Tables)
	addRow("load, s", small.LoadSeconds, large.LoadSeconds)
	addRow("written/stored", small.WrittenOverStored, large.WrittenOverStored)
	addRow("idle cores", small.IdleCores, large.IdleCores)
	addRow("idle reads, KB/s", small.IdleReadKilobytes, large.IdleReadKilobytes)
	addRow("action p99, ms", small.ActionP99Ms, large.ActionP99Ms)
	addRow("server µs/call", small.ServerCPUMicroseconds, large.ServerCPUMicroseconds)
	addRow("read KB/action", small.ReadKilobytesPerAction, large.ReadKilobytesPerAction)
	addRow("native puts/s", small.NativePutsPerSecond, large.NativePutsPerSecond)
	addRow("opaque puts/s", small.OpaquePutsPerSecond, large.OpaquePutsPerSecond)
	addRow("read KB/opaque put", small.OpaquePutReadKilobytes, large.OpaquePutReadKilobytes)
	addRow("peak resident MB", small.PeakResidentMegabytes, large.PeakResidentMegabytes)
	addRow("restart, s", small.RestartSeconds, large.RestartSeconds)
	addRow("expiry, s", small.ExpirySeconds, large.ExpirySeconds)
	addRow("expiry reads, MB", small.ExpiryReadMegabytes, large.ExpiryReadMegabytes)
	addRow("scan afterwards, ms", small.ScanAfterExpiryMs, large.ScanAfterExpiryMs)
	addRow("rebuild, MB/s", small.Rebuild.MegabytesPerSecond, large.Rebuild.MegabytesPerSecond)
	return append(rows, r.Common.ListRows()...)
}

// runLargeData measures a new cluster with a tenth of the users, and then one with all of them.
func runLargeData(ctx context.Context, env *environment) (report.Report, error) {
	if env.spec.LargeData == nil || env.ManifestPath != "" {
		return nil, errors.New("kind=large-data needs the key large_data, and starts its own clusters")
	}
	result := &largeDataReport{
		Small: sizeFigures{Users: max(env.spec.Workload.Users/largeDataSizeRatio, 1)}, Large: sizeFigures{Users: env.spec.Workload.Users},
	}
	for _, figures := range []*sizeFigures{&result.Small, &result.Large} {
		sized, startedAt := *env, time.Now()
		sized.spec = new(*env.spec)
		sized.spec.Workload.Users = figures.Users
		measured, err := onKvgate(func(ctx context.Context, bed *testbed) (report.Report, error) {
			figures.LoadSeconds = report.Figure(time.Since(startedAt).Seconds())
			return measureSize(ctx, bed, figures)
		})(ctx, &sized)
		if measured == nil {
			return nil, err
		}
		if result.Common = *measured.GetCommon(); err != nil {
			return result, err
		}
	}
	return result, nil
}

// sizeRun is the state of the measurements of one size.
type sizeRun struct {
	*rebuildRun
	kv      *client.Client
	figures *sizeFigures
	// keyPrefix is outside the workload's partitions.
	keyPrefix string
}

func measureSize(ctx context.Context, bed *testbed, figures *sizeFigures) (_ report.Report, err error) {
	r := &sizeRun{figures: figures, keyPrefix: rand.Text()[:keyPrefixLength] + ":"}
	if r.rebuildRun, err = newRebuildRun(bed); err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, r.close()) }()
	if r.kv, err = dialTenant(ctx, r.spec, r.processes.Manifest(), "large-data"); err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, r.kv.Close()) }()
	if err := cmp.Or(r.measureIdleStore(ctx), r.warmUp(ctx, r.spec.Rate)); err != nil {
		return nil, err
	}
	before := r.readStorageUsage()
	measured, err := r.measureLoad(ctx, offering{label: "steady", schedule: load.Schedule{{Rate: r.spec.Rate, Duration: r.spec.Duration}}})
	if err != nil {
		return nil, err
	}
	result := measured.buildReport()
	figures.ActionP99Ms, figures.ServerCPUMicroseconds = result.ActionP99Ms, result.ServerCPUPerCall
	figures.ReadKilobytesPerAction = report.Figure((r.readStorageUsage().readBytes - before.readBytes) / 1e3 / float64(result.Offered))
	for _, measure := range []func(context.Context) error{r.measureRequestIDs, r.measureExpiry, r.emptyVictim} {
		if err := measure(ctx); err != nil {
			return &result, err
		}
	}
	figures.Rebuild, err = r.measureRebuild(ctx)
	return &result, err
}

func (r *sizeRun) readStorageUsage() processUsage {
	return readMeanUsage(listNodes(r.processes.Manifest(), localcluster.RoleStorage))
}

// measureIdleStore waits for the compactions of the load.
func (r *sizeRun) measureIdleStore(ctx context.Context) error {
	var before, after processUsage
	for deadline := time.Now().Add(r.spec.LargeData.MaxSettleTime); ; {
		before = r.readStorageUsage()
		if err := fault.Sleep(ctx, time.Second); err != nil {
			return err
		}
		if after = r.readStorageUsage(); after.writtenBytes-before.writtenBytes < maxSettledBytesPerSecond || time.Now().After(deadline) {
			break
		}
	}
	storedBytes, _ := r.monitor.scrapeCounter(ctx, r.victim.AdminAddress, stateBytesGauge)
	r.figures.Megabytes = report.Figure(storedBytes / 1e6)
	r.figures.Tables = report.Figure(len(listTables(r.victim)))
	r.figures.WrittenOverStored = report.Figure(after.writtenBytes / storedBytes)
	r.figures.IdleCores = report.Figure(after.cpuSeconds - before.cpuSeconds)
	r.figures.IdleReadKilobytes = report.Figure((after.readBytes - before.readBytes) / 1e3)
	return nil
}

// putRows returns the puts per second.
func (r *sizeRun) putRows(ctx context.Context, count int, buildPut func(index int) (client.Key, client.WriteOption)) (report.Figure, error) {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(largeDataWriterCount)
	startedAt, value := time.Now(), []byte(rand.Text())
	for first := 0; first < count && ctx.Err() == nil; first += largeDataBatchSize {
		group.Go(func() error {
			var batch client.Batch
			for index := first; index < min(first+largeDataBatchSize, count); index++ {
				key, option := buildPut(index)
				batch.Put(key, value, option)
			}
			for {
				// A refusal has waited for its retry hints, and a repeated put changes no figure but the rate.
				results, err := r.kv.Do(ctx, &batch)
				for _, result := range results {
					err = cmp.Or(err, result.Err)
				}
				if !errors.Is(err, client.ErrOverloaded) {
					return err
				}
			}
		})
	}
	err := group.Wait()
	return report.Figure(float64(count) / time.Since(startedAt).Seconds()), err
}

func (r *sizeRun) buildKey(kind string, index int) client.Key {
	return client.Key{Partition: r.keyPrefix + kind + strconv.Itoa(index)}
}

// measureRequestIDs runs the opaque IDs twice, so that the second time searches among stored records.
func (r *sizeRun) measureRequestIDs(ctx context.Context) (err error) {
	count := r.spec.LargeData.Puts
	r.printProgress("%-9s %d puts with each kind of request ID", "puts", count)
	r.figures.NativePutsPerSecond, err = r.putRows(ctx, count, func(index int) (client.Key, client.WriteOption) {
		key := r.buildKey("id", index)
		return key, client.WithRequestID(r.kv.NewRequestID(key.Partition))
	})
	for round := 0; round < 2 && err == nil; round++ {
		before := r.readStorageUsage()
		r.figures.OpaquePutsPerSecond, err = r.putRows(ctx, count, func(index int) (client.Key, client.WriteOption) {
			return r.buildKey("id", index), client.WithRequestID(uuid.NewString())
		})
		r.figures.OpaquePutReadKilobytes = report.Figure((r.readStorageUsage().readBytes - before.readBytes) / 1e3 / float64(count))
	}
	r.figures.PeakResidentMegabytes = report.Figure(r.readStorageUsage().peakResidentBytes / 1e6)
	return err
}

// measureExpiry writes rows with a TTL, nine in ten of them to one partition, and restarts a node before they expire.
func (r *sizeRun) measureExpiry(ctx context.Context) error {
	spec, queue := r.spec.LargeData, r.buildKey("queue", 0).Partition
	r.printProgress("%-9s %d rows with a TTL of %s", "expiry", spec.ExpiringRows, spec.TTL)
	startedAt := time.Now()
	if _, err := r.putRows(ctx, spec.ExpiringRows, func(index int) (client.Key, client.WriteOption) {
		key := client.Key{Partition: queue, Sort: fmt.Sprintf("%010d", index)}
		if index%10 == 0 {
			key = r.buildKey("session", index)
		}
		return key, client.WithTTL(spec.TTL)
	}); err != nil {
		return err
	}
	killedAt := time.Now()
	// The restart resets the counter, which is above 0 if the writes have outlasted the TTL.
	earlierCount, _ := r.monitor.scrapeCounter(ctx, r.victim.AdminAddress, expiredKeysCounter)
	if err := errors.Join(r.nodes.KillNodes(r.victim.Name), r.nodes.RestoreNodes()); err != nil {
		return err
	}
	if _, err := r.nodes.WaitReplicated(ctx, rebuildTimeout, nil); err != nil {
		return err
	}
	r.figures.RestartSeconds = report.Figure(time.Since(killedAt).Seconds())
	if err := fault.Sleep(ctx, time.Until(startedAt.Add(spec.TTL))); err != nil {
		return err
	}
	before, expiredAt := r.readStorageUsage(), killedAt.Add(spec.TTL)
	isCounted, err := r.waitForExpiry(ctx, expiredAt, earlierCount)
	if err != nil {
		return err
	}
	if r.figures.ExpirySeconds = report.Figure(time.Since(expiredAt).Seconds()); !isCounted {
		r.figures.ExpirySeconds = report.Figure(math.NaN())
	}
	r.figures.ExpiryReadMegabytes = report.Figure((r.readStorageUsage().readBytes - before.readBytes) / 1e6)
	scannedAt := time.Now()
	for item, err := range r.kv.Scan(ctx, queue, client.ScanOptions{}) {
		return cmp.Or(err, fmt.Errorf("sort_key=%q is present after its TTL", item.SortKey))
	}
	r.figures.ScanAfterExpiryMs = report.Figure(time.Since(scannedAt).Seconds() * 1e3)
	return nil
}

// waitForExpiry waits until the nodes have deleted three replicas of each row. An earlier release does not count those.
func (r *sizeRun) waitForExpiry(ctx context.Context, expiredAt time.Time, earlierCount float64) (isCounted bool, err error) {
	for err = fault.Sleep(ctx, time.Until(expiredAt)); err == nil; err = fault.Sleep(ctx, rebuildSampleInterval) {
		deletedCount := earlierCount
		for _, node := range r.monitor.storage {
			count, found := r.monitor.scrapeCounter(ctx, node.AdminAddress, expiredKeysCounter)
			deletedCount, isCounted = deletedCount+count, isCounted || found
		}
		if !isCounted || deletedCount >= 3*float64(r.spec.LargeData.ExpiringRows) {
			break
		}
		if time.Since(expiredAt) > expiryTimeout {
			return true, fmt.Errorf("deleted_count=%.0f after %s, expected 3 times %d", deletedCount, expiryTimeout, r.spec.LargeData.ExpiringRows)
		}
	}
	return isCounted, err
}
