package scenario

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kiwave/kvgate/client"
	"github.com/kiwave/kvgate/internal/bench/fault"
	"github.com/kiwave/kvgate/internal/bench/load"
	"github.com/kiwave/kvgate/internal/bench/report"
	"github.com/kiwave/kvgate/internal/localcluster"
	"github.com/kiwave/kvgate/internal/testing/history"
)

const (
	historyFileName = "history"
	// historySDKCount is the number of SDK instances that the history's clients share.
	historySDKCount = 4
	// checksumMismatchText is in the controller's log message about replicas that differ.
	historyTenant        = "kvbench-history"
	checksumMismatchText = "replica checksum"
)

// faultsRun is the state of one run of the faults scenario.
type faultsRun struct {
	*testbed
	// directory holds the cluster's data and logs, and after a failure the history.
	directory string
	// controlDirectory is empty unless the nodes accept fault rules.
	controlDirectory string
	recorder         *history.Recorder
	result           *faultsReport
}

// runFaults keeps its directory if the run fails.
func runFaults(ctx context.Context, env *environment) (result report.Report, err error) {
	run := &faultsRun{recorder: history.NewRecorder(history.Options{
		Seed: env.Seed, ThinkTime: env.spec.Faults.ThinkTime, AccurateClocks: true, SharesShardKeys: env.spec.Workload.IsDeclared,
	})}
	if run.directory, err = makeRunDirectory(env.DataDir); err != nil {
		return nil, err
	}
	env.DataDir = run.directory
	if env.ManifestPath == "" && env.Binary == "" {
		err = run.instrumentNodes(env)
		defer os.RemoveAll(run.controlDirectory)
	}
	if err == nil {
		result, err = onKvgate(run.runExperiment)(ctx, env)
	}
	if err == nil || ctx.Err() != nil || run.result == nil {
		return result, errors.Join(err, os.RemoveAll(run.directory))
	}
	err = errors.Join(err, run.recorder.History().WriteFile(filepath.Join(run.directory, historyFileName)))
	return result, fmt.Errorf("%w\nThe history, and the logs and data of a cluster that kvbench started, are in %s", err, run.directory)
}

// instrumentNodes makes the cluster run this executable, whose main function calls fault.RunNode.
func (r *faultsRun) instrumentNodes(env *environment) (err error) {
	if env.Binary, err = os.Executable(); err != nil {
		return err
	}
	// The run's directory may be too long for the path of a Unix socket.
	if r.controlDirectory, err = os.MkdirTemp("", "kvbench-control-"); err != nil {
		return err
	}
	cluster, flag := &env.spec.Cluster, []string{fault.ControlFlag + r.controlDirectory}
	cluster.StorageArgs, cluster.GatewayArgs = slices.Concat(cluster.StorageArgs, flag), slices.Concat(cluster.GatewayArgs, flag)
	return nil
}

func (r *faultsRun) runExperiment(ctx context.Context, bed *testbed) (_ report.Report, err error) {
	// runFaults removes the parent of the cluster's directory, unless the run fails.
	r.testbed, bed.cluster.directory = bed, ""
	processes, err := bed.cluster.getProcesses()
	if err != nil {
		return nil, err
	}
	cluster, err := fault.NewCluster(processes, r.controlDirectory)
	if err != nil {
		return nil, err
	}
	// The faults act on frames, so they lie above TLS, and their clients present the admin certificate.
	network := fault.NewNetwork(cluster.Network())
	defer func() { err = errors.Join(err, cluster.Close()) }()
	defer network.Close()
	// The first client has no faults. It probes and settles.
	clients := make([]*client.Client, 1+historySDKCount)
	for index := range clients {
		if index == 0 {
			clients[index], err = dialTenant(ctx, bed.spec, processes.Manifest(), historyTenant)
		} else {
			clients[index], err = client.Dial(ctx, client.Config{Seeds: processes.Manifest().Addresses(localcluster.RoleGateway), Tenant: historyTenant, Network: network})
		}
		if err != nil {
			return nil, err
		}
		defer clients[index].Close()
	}
	options := r.buildInjectorOptions(clients[0], network, r.directory, r.recorder.Note)
	options.FaultedClient = clients[1]
	injector, err := fault.StartInjector(ctx, cluster, options)
	if err != nil {
		return nil, err
	}
	r.result = &faultsReport{SkippedFaults: injector.ListSkippedFaults()}
	if len(r.result.SkippedFaults) > 0 {
		r.printProgress("this cluster does not allow: %s", strings.Join(r.result.SkippedFaults, ", "))
	}
	// A failed recovery does not excuse a wrong answer, so the history is checked in any case.
	err = errors.Join(r.injectUnderLoad(ctx, injector, clients[1:]), injector.Stop(ctx))
	if ctx.Err() != nil {
		return nil, ctx.Err()
	}
	return r.result, errors.Join(err, r.checkHistory(ctx, clients[0], err == nil), findChecksumMismatch(processes.Manifest()))
}

func (e *environment) buildInjectorOptions(probeClient *client.Client, network *fault.Network, scratchDirectory string, note func(string)) fault.Options {
	spec := &e.spec.Faults
	return fault.Options{
		Seed: e.Seed, KindNames: spec.Kinds, DuringMoves: spec.DuringMoves, DuringSplits: spec.DuringSplits, MaxHoldDuration: spec.MaxHold,
		ServiceTimeout: spec.ServiceTimeout, ReplicationTimeout: spec.ReplicationTimeout,
		ProbeClient: probeClient, ClientNetwork: network, ScratchDirectory: scratchDirectory, Note: note,
	}
}

// injectUnderLoad runs the history's clients and the workload for as long as the faults take.
func (r *faultsRun) injectUnderLoad(ctx context.Context, injector *fault.Injector, clients []*client.Client) error {
	var group sync.WaitGroup
	clientCtx, stopClients := context.WithCancel(ctx)
	for index := range r.spec.Faults.HistoryClients {
		group.Go(func() { r.recorder.RunClient(clientCtx, r.selectNamespace(clients[index%len(clients)]), index) })
	}
	var faultErr error
	var isFinished atomic.Bool
	group.Go(func() {
		defer isFinished.Store(true)
		defer stopClients()
		faultErr = r.injectFaults(ctx, injector)
	})
	var usage report.Usage
	var series []*load.Summary
	var err error
	for err == nil && !isFinished.Load() {
		var part []*load.Summary
		part, err = r.offerLoadAcrossRestarts(ctx, offering{
			schedule:       load.Schedule{{Rate: r.spec.Rate, Duration: maxIntervalCount * r.spec.Interval}},
			shouldContinue: func(*load.Summary) bool { return !isFinished.Load() },
		}, &usage)
		series = append(series, part...)
	}
	group.Wait()
	// The CPU time also served the history's operations.
	total := load.MergeSummaries(series)
	total.CallCount += r.recorder.OperationCount()
	r.result.Common = (&period{report.NewMeasurement(total, usage, r.spec.MaxGeneratorLag), series}).buildReport()
	return errors.Join(faultErr, err)
}

func (r *faultsRun) injectFaults(ctx context.Context, injector *fault.Injector) error {
	spec, result := &r.spec.Faults, r.result
	if err := fault.Sleep(ctx, r.spec.Warmup); err != nil {
		return err
	}
	minFaultCount := max(spec.MinFaultCount, injector.GetRoundLength())
	for startedAt := time.Now(); result.FaultCount < minFaultCount || r.recorder.OperationCount() < spec.MinCheckedOperations || time.Since(startedAt) < r.spec.Duration; {
		writeCount, faultStartedAt := r.recorder.AcknowledgedWriteCount(), time.Now()
		outcome, err := injector.RunNextFault(ctx)
		// A fault that failed may have no outcome.
		if err != nil || outcome.Kind == fault.ClockStepKindName {
			r.recorder.RecordClockFault(time.Since(faultStartedAt))
		}
		if err != nil {
			return err
		}
		result.addFault(outcome)
		r.printProgress("%4.0fs fault %2d  service %4d ms  replication %5d ms  operations %7d  %s", time.Since(startedAt).Seconds(),
			result.FaultCount, outcome.ServiceResumeMs, outcome.ReplicationRestoreMs, r.recorder.OperationCount(), outcome)
		if r.recorder.AcknowledgedWriteCount() == writeCount {
			return fmt.Errorf("the history has no acknowledged write during %s", outcome)
		}
	}
	return nil
}

// checkHistory first settles unknown outcomes and reads every key.
func (r *faultsRun) checkHistory(ctx context.Context, kv *client.Client, isComplete bool) error {
	r.printProgress("checking %d operations", r.recorder.OperationCount())
	ctx, cancel := context.WithTimeout(ctx, r.spec.Faults.ReplicationTimeout)
	defer cancel()
	err := r.recorder.Settle(ctx, r.selectNamespace(kv))
	verdict := history.Check(r.recorder.History())
	r.result.CheckedOperations, r.result.Violations = verdict.CheckedOperations, len(verdict.Violations)
	r.result.WrongAnswers += int64(r.result.Violations)
	for _, violation := range verdict.Violations[:min(len(verdict.Violations), maxViolationSampleCount)] {
		r.result.ViolationSamples = append(r.result.ViolationSamples, fmt.Sprintf("%s: %s", violation.Promise, violation.Description))
	}
	if r.result.Violations > 0 {
		return errors.Join(err, fmt.Errorf("%d violations; the first is %s", r.result.Violations, r.result.ViolationSamples[0]))
	}
	if minCount := r.spec.Faults.MinCheckedOperations; isComplete && verdict.CheckedOperations < minCount {
		return errors.Join(err, fmt.Errorf("checked_operations=%d is below faults.min_checked_operations=%d", verdict.CheckedOperations, minCount))
	}
	return err
}

// findChecksumMismatch reads the logs, because the controller repairs a diverged replica unnoticed.
func findChecksumMismatch(manifest *localcluster.Manifest) error {
	for _, node := range manifest.Nodes {
		if content, _ := os.ReadFile(node.LogFile); bytes.Contains(content, []byte(checksumMismatchText)) {
			return fmt.Errorf("replicas diverged: %s contains %s", node.LogFile, strconv.Quote(checksumMismatchText))
		}
	}
	return nil
}
