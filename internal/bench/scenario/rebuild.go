package scenario

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/kiwave/kvgate/internal/bench/fault"
	"github.com/kiwave/kvgate/internal/bench/load"
	"github.com/kiwave/kvgate/internal/bench/report"
	"github.com/kiwave/kvgate/internal/localcluster"
)

const (
	rebuildTimeout        = time.Hour
	rebuildSampleInterval = 100 * time.Millisecond
	sentBytesCounter      = "kvgate_storage_snapshot_sent_bytes_total"
)

// rebuildReport's common figures cover the load during the transfers.
type rebuildReport struct {
	report.Common
	Idle   rebuildFigures `json:"idle"`
	Loaded rebuildFigures `json:"loaded"`
	// Baseline and Recovered are the same load while the node is down, and after the rebuild.
	Baseline  report.Interval `json:"baseline"`
	Recovered report.Interval `json:"recovered"`
	P99Ratio  report.Figure   `json:"p99_ratio"`
}

// rebuildFigures count 10^6 bytes as a megabyte.
type rebuildFigures struct {
	Megabytes          report.Figure `json:"megabytes"`
	MegabytesPerSecond report.Figure `json:"megabytes_per_second"`
	// Seconds runs from the start of the process to full replication.
	Seconds                       report.Figure `json:"seconds"`
	SenderCPUSecondsPerGigabyte   report.Figure `json:"sender_cpu_seconds_per_gigabyte"`
	ReceiverCPUSecondsPerGigabyte report.Figure `json:"receiver_cpu_seconds_per_gigabyte"`
	// The transfers lie between these times.
	startedAt, finishedAt time.Time
}

func (f rebuildFigures) String() string {
	return fmt.Sprintf("%s MB at %s MB/s, replicated after %s s", f.Megabytes, f.MegabytesPerSecond, f.Seconds)
}

// ListRows implements report.Report.
func (r *rebuildReport) ListRows() []report.Row {
	return append([]report.Row{
		{Label: "idle rebuild", Value: r.Idle.String()},
		{Label: "CPU-s per GB", Value: fmt.Sprintf("senders %s, receiver %s",
			r.Idle.SenderCPUSecondsPerGigabyte, r.Idle.ReceiverCPUSecondsPerGigabyte)},
		{Label: "loaded rebuild", Value: r.Loaded.String()},
		{Label: "p99 over baseline", Value: fmt.Sprintf("%s (%s ms before, %s ms after)", r.P99Ratio, r.Baseline.ActionP99Ms, r.Recovered.ActionP99Ms)},
	}, r.Common.ListRows()...)
}

// rebuildRun is the state of one run of the rebuild scenario.
type rebuildRun struct {
	*testbed
	processes fault.Processes
	nodes     *fault.Cluster
	monitor   *fleetMonitor
	victim    localcluster.NodeInfo
	senders   []localcluster.NodeInfo
}

// A transferSample has the counters of the storage nodes at one time.
type transferSample struct {
	takenAt                                         time.Time
	sentBytes, senderCPUSeconds, receiverCPUSeconds float64
}

// newRebuildRun selects the last storage node as the victim.
func newRebuildRun(bed *testbed) (r *rebuildRun, err error) {
	r = &rebuildRun{testbed: bed}
	if r.processes, err = bed.cluster.getProcesses(); err != nil {
		return nil, err
	}
	if r.monitor, err = newFleetMonitor(r.processes.Manifest(), nil); err != nil {
		return nil, err
	}
	r.senders = r.monitor.storage[:len(r.monitor.storage)-1]
	r.victim = r.monitor.storage[len(r.senders)]
	if r.nodes, err = fault.NewCluster(r.processes, ""); err != nil {
		r.monitor.close()
		return nil, err
	}
	return r, nil
}

func (r *rebuildRun) close() error {
	r.monitor.close()
	return r.nodes.Close()
}

// runRebuild empties the last storage node twice: without load, and under it.
func runRebuild(ctx context.Context, bed *testbed) (_ report.Report, err error) {
	r, err := newRebuildRun(bed)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, r.close()) }()

	result := &rebuildReport{}
	for variant := range strings.FieldsSeq(os.Getenv("TAIL_VARIANTS")) {
		os.WriteFile(os.Getenv("TAIL_DIRECTORY")+"/variant", []byte(variant), 0o600)
		if err := r.emptyVictim(ctx); err != nil {
			return nil, err
		}
		figures, err := r.measureRebuild(ctx)
		r.printProgress("variant %s %s %s %s %v", variant, figures, figures.SenderCPUSecondsPerGigabyte, figures.ReceiverCPUSecondsPerGigabyte, err)
	}
	if err := r.emptyVictim(ctx); err != nil {
		return nil, err
	}
	if result.Idle, err = r.measureRebuild(ctx); err != nil {
		return nil, err
	}
	r.printProgress("%-9s %s", "idle", result.Idle)
	if err := r.emptyVictim(ctx); err != nil {
		return nil, err
	}
	if err := r.warmUp(ctx, r.spec.Rate); err != nil {
		return nil, err
	}
	if err := r.measureLoadedRebuild(ctx, result); err != nil {
		return nil, err
	}
	return result, nil
}

// emptyVictim leaves the victim down.
func (r *rebuildRun) emptyVictim(ctx context.Context) error {
	if _, err := r.nodes.WaitReplicated(ctx, rebuildTimeout, nil); err != nil {
		return err
	}
	if err := r.nodes.KillNodes(r.victim.Name); err != nil {
		return err
	}
	return os.RemoveAll(r.victim.DataDir)
}

// measureLoadedRebuild starts the victim after the baseline, and keeps the load for as long again after the rebuild.
func (r *rebuildRun) measureLoadedRebuild(ctx context.Context, result *rebuildReport) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	startedAt := time.Now()
	var isFinished atomic.Bool
	var recoveredAt time.Duration
	rebuilt := make(chan error, 1)
	go func() {
		err := fault.Sleep(ctx, r.spec.Duration)
		if err == nil {
			result.Loaded, err = r.measureRebuild(ctx)
		}
		if recoveredAt = time.Since(startedAt); err == nil {
			err = fault.Sleep(ctx, r.spec.Duration)
		}
		isFinished.Store(true)
		rebuilt <- err
	}()
	var usage report.Usage
	series, err := r.offerLoadAcrossRestarts(ctx, offering{
		label: "rebuild", schedule: load.Schedule{{Rate: r.spec.Rate, Duration: r.spec.Duration + rebuildTimeout}},
		shouldContinue: func(*load.Summary) bool { return !isFinished.Load() },
	}, &usage)
	cancel()
	if err := errors.Join(err, <-rebuilt); err != nil {
		return err
	}
	mergeIntervals := func(start, end time.Duration) *load.Summary {
		return load.MergeSummaries(slices.DeleteFunc(slices.Clone(series), func(interval *load.Summary) bool {
			return interval.Start >= end || interval.Start+interval.Duration <= start
		}))
	}
	during := mergeIntervals(result.Loaded.startedAt.Sub(startedAt), result.Loaded.finishedAt.Sub(startedAt))
	share := during.Duration.Seconds() / time.Since(startedAt).Seconds()
	usage.ServerCPUSeconds *= share
	usage.ClientCPUSeconds *= share
	usage.FrameCount = uint64(float64(usage.FrameCount) * share)
	result.Common = (&period{report.NewMeasurement(during, usage, r.spec.MaxGeneratorLag), series}).buildReport()
	result.Baseline = report.NewInterval(mergeIntervals(0, r.spec.Duration))
	result.Recovered = report.NewInterval(mergeIntervals(recoveredAt, recoveredAt+r.spec.Duration))
	result.P99Ratio = report.NewInterval(during).ActionP99Ms / result.Baseline.ActionP99Ms
	return nil
}

// measureRebuild starts the victim, and returns once the cluster is fully replicated.
func (r *rebuildRun) measureRebuild(ctx context.Context) (rebuildFigures, error) {
	first := r.takeSample(ctx)
	startedAt, last, printed := first.takenAt, first, first
	if err := r.nodes.RestoreNodes(); err != nil {
		return rebuildFigures{}, err
	}
	replicated := make(chan error, 1)
	go func() {
		_, err := r.nodes.WaitReplicated(ctx, rebuildTimeout, nil)
		replicated <- err
	}()
	for isReplicated := false; !isReplicated; {
		select {
		case err := <-replicated:
			if err != nil {
				return rebuildFigures{}, err
			}
			isReplicated = true
		case <-time.After(rebuildSampleInterval):
		}
		switch sample := r.takeSample(ctx); {
		case sample.sentBytes == first.sentBytes:
			first = sample
		case sample.sentBytes > last.sentBytes:
			last = sample
		}
		if duration := last.takenAt.Sub(printed.takenAt); duration >= time.Second {
			r.printProgress("%-9s %6.0f MB/s", "transfer", (last.sentBytes-printed.sentBytes)/1e6/duration.Seconds())
			printed = last
		}
	}
	megabytes := (last.sentBytes - first.sentBytes) / 1e6
	if megabytes == 0 {
		return rebuildFigures{}, fmt.Errorf("no storage node has sent a snapshot to %s", r.victim.Name)
	}
	return rebuildFigures{
		Megabytes:                     report.Figure(megabytes),
		MegabytesPerSecond:            report.Figure(megabytes / last.takenAt.Sub(first.takenAt).Seconds()),
		Seconds:                       report.Figure(time.Since(startedAt).Seconds()),
		SenderCPUSecondsPerGigabyte:   report.Figure((last.senderCPUSeconds - first.senderCPUSeconds) * 1000 / megabytes),
		ReceiverCPUSecondsPerGigabyte: report.Figure((last.receiverCPUSeconds - first.receiverCPUSeconds) * 1000 / megabytes),
		startedAt:                     first.takenAt,
		finishedAt:                    last.takenAt,
	}, nil
}

// takeSample omits a sender that does not answer, which makes the sample too low to be used.
func (r *rebuildRun) takeSample(ctx context.Context) (sample transferSample) {
	for _, sender := range r.senders {
		sentBytes, _ := r.monitor.scrapeCounter(ctx, sender.AdminAddress, sentBytesCounter)
		sample.sentBytes += sentBytes
	}
	sample.takenAt = time.Now()
	for _, node := range listNodes(r.processes.Manifest(), localcluster.RoleStorage) {
		if cpuSeconds := readCPUTimes([]int{node.PID})[node.PID]; node.Name == r.victim.Name {
			sample.receiverCPUSeconds = cpuSeconds
		} else {
			sample.senderCPUSeconds += cpuSeconds
		}
	}
	return sample
}
