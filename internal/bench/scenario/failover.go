package scenario

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"os"
	"slices"
	"strconv"
	"time"

	"github.com/kiwave/kvgate/client"
	"github.com/kiwave/kvgate/internal/bench/fault"
	"github.com/kiwave/kvgate/internal/bench/load"
	"github.com/kiwave/kvgate/internal/bench/report"
	"github.com/kiwave/kvgate/internal/localcluster"
)

const failoverRecoveryTimeout = 2 * time.Minute

// FailoverSpec holds the parameters of the failover scenario.
type FailoverSpec struct {
	LoadRatio     float64       `yaml:"load_ratio" range:"0,1"`
	Rounds        int           `yaml:"rounds" range:"1,1000"`
	ProbeInterval time.Duration `yaml:"probe_interval" range:"1ms,1s"`
}

// failoverReport's gaps are the worst of all rounds, and its counts are their sums.
type failoverReport struct {
	report.Common
	KillGapMs                 report.Figure   `json:"kill_gap_ms"`
	PauseGapMs                report.Figure   `json:"pause_gap_ms"`
	GatewayKillFailedActions  int64           `json:"gateway_kill_failed_actions"`
	GatewayPauseFailedActions int64           `json:"gateway_pause_failed_actions"`
	Rate                      report.Figure   `json:"rate"`
	Capacity                  report.Figure   `json:"capacity_actions_per_second"`
	Events                    []failoverEvent `json:"events"`
}

type failoverEvent struct {
	Victim  string `json:"victim"`
	IsPause bool   `json:"pause"`
	// GapMs covers the shards that a storage node led, and is NaN for a gateway.
	GapMs report.Figure `json:"gap_ms"`
	report.Interval
}

func (r *failoverReport) ListRows() []report.Row {
	return append([]report.Row{
		{Label: "load", Value: fmt.Sprintf("%s actions/s (capacity %s)", r.Rate, r.Capacity)},
		{Label: "kill gap", Value: r.KillGapMs.String() + " ms"},
		{Label: "pause gap", Value: r.PauseGapMs.String() + " ms"},
		{Label: "failed actions, gateway killed", Value: strconv.FormatInt(r.GatewayKillFailedActions, 10)},
		{Label: "failed actions, gateway paused", Value: strconv.FormatInt(r.GatewayPauseFailedActions, 10)},
	}, r.Common.ListRows()...)
}

func (r *failoverReport) addEvent(role string, event failoverEvent) {
	r.Events = append(r.Events, event)
	gapMs, failedCount := &r.KillGapMs, &r.GatewayKillFailedActions
	if event.IsPause {
		gapMs, failedCount = &r.PauseGapMs, &r.GatewayPauseFailedActions
	}
	if role == localcluster.RoleStorage {
		*gapMs = max(*gapMs, event.GapMs)
	} else {
		*failedCount += event.Offered - event.Succeeded
	}
}

// failoverRun is the state of one run of the failover scenario.
type failoverRun struct {
	*testbed
	nodes       *fault.Cluster
	probeClient *client.Client
	result      failoverReport
	usage       report.Usage
	series      []*load.Summary
}

// runFailover kills and pauses storage nodes and gateways in turn, each in a period of its own.
func runFailover(ctx context.Context, bed *testbed) (_ report.Report, err error) {
	processes, err := bed.cluster.getProcesses()
	if err != nil {
		return nil, err
	}
	gateways := processes.Manifest().Addresses(localcluster.RoleGateway)
	if len(gateways) < 2 {
		return nil, fmt.Errorf("the cluster has gateways=%d, and failover needs at least 2", len(gateways))
	}
	r := &failoverRun{testbed: bed}
	if r.nodes, err = fault.NewCluster(processes, ""); err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, r.nodes.Close()) }()
	if r.probeClient, err = dialTenant(ctx, bed.spec, processes.Manifest(), "kvbench-probe"); err != nil {
		return nil, err
	}
	defer r.probeClient.Close()
	if err := r.chooseRate(ctx); err != nil {
		return nil, err
	}
	for round := range bed.spec.Failover.Rounds {
		for _, role := range []string{localcluster.RoleStorage, localcluster.RoleGateway} {
			names := r.nodes.ListNames(role)
			for index, isPause := range []bool{false, true} {
				if os.Getenv("TAIL_ONLY_PAUSE") != "" && (!isPause || role != localcluster.RoleStorage) {
					continue
				}
				os.WriteFile(os.Getenv("TAIL_DIRECTORY")+"/variant", []byte([]string{"-", "e"}[round%2]), 0o600)
				if err := r.runEvent(ctx, role, failoverEvent{Victim: names[(2*round+index)%len(names)], IsPause: isPause}); err != nil {
					return nil, err
				}
			}
		}
	}
	r.result.Common = (&period{report.NewMeasurement(load.MergeSummaries(r.series), r.usage, bed.spec.MaxGeneratorLag), r.series}).buildReport()
	_, err = r.nodes.WaitReplicated(ctx, failoverRecoveryTimeout, nil)
	return &r.result, err
}

func (r *failoverRun) chooseRate(ctx context.Context) error {
	spec := r.spec
	r.result.Rate, r.result.Capacity = report.Figure(spec.Rate), report.Figure(math.NaN())
	if spec.Failover.LoadRatio == 0 {
		return nil
	}
	if err := r.warmUp(ctx, spec.Rate); err != nil {
		return err
	}
	capacity, err := spec.Search.findHighestRate(spec.Rate, func(rate float64) (bool, error) {
		return new(capacityReport).runTrial(ctx, r.testbed, rate, false)
	})
	if err != nil || capacity == 0 {
		return cmp.Or(err, fmt.Errorf("no rate from search.min_rate=%v upward meets the limits", spec.Search.MinRate))
	}
	r.result.Rate, r.result.Capacity = report.Figure(capacity*spec.Failover.LoadRatio), report.Figure(capacity)
	return nil
}

func (r *failoverRun) runEvent(ctx context.Context, role string, event failoverEvent) error {
	rate := float64(r.result.Rate)
	if _, err := r.nodes.WaitReplicated(ctx, failoverRecoveryTimeout, r.checkLeaderBalance); err != nil {
		return err
	}
	if err := r.warmUp(ctx, rate); err != nil {
		return err
	}
	injected := make(chan error, 1)
	go func() { injected <- r.injectEvent(ctx, role, &event) }()
	series, err := r.offerLoadAcrossRestarts(ctx, offering{schedule: load.Schedule{{Rate: rate, Duration: r.spec.Duration}}}, &r.usage)
	if err := errors.Join(err, <-injected); err != nil {
		return err
	}
	for _, interval := range series {
		interval.Start += time.Duration(len(r.result.Events)) * r.spec.Duration
	}
	r.series, event.Interval = append(r.series, series...), report.NewInterval(load.MergeSummaries(series))
	r.result.addEvent(role, event)
	r.printProgress("%-9s %-10s gap %6s ms  p99 %6s ms  unsuccessful %d of %d", map[bool]string{false: "kill", true: "pause"}[event.IsPause],
		event.Victim, event.GapMs, event.ActionP99Ms, event.Offered-event.Succeeded, event.Offered)
	return r.nodes.RestoreNodes()
}

// checkLeaderBalance accepts a cluster in which the previous victim leads shards again.
func (r *failoverRun) checkLeaderBalance(snapshot *fault.Snapshot) error {
	var leaderCounts []int
	for _, name := range r.nodes.ListNames(localcluster.RoleStorage) {
		leaderCounts = append(leaderCounts, len(snapshot.ListLedShards(name)))
	}
	if highest := slices.Max(leaderCounts); highest-slices.Min(leaderCounts) > max(highest/3, 2) {
		return fmt.Errorf("the storage nodes lead %v shards, expected similar counts", leaderCounts)
	}
	return nil
}

// injectEvent fails the victim after a third of the period, and sets event.GapMs by its end.
func (r *failoverRun) injectEvent(ctx context.Context, role string, event *failoverEvent) error {
	startedAt, duration := time.Now(), r.spec.Duration
	snapshot, err := r.nodes.WaitReplicated(ctx, failoverRecoveryTimeout, nil)
	if err != nil {
		return err
	}
	shards := snapshot.ListLedShards(event.Victim)
	if role == localcluster.RoleStorage && len(shards) == 0 {
		return fmt.Errorf("%s leads no shard; raise cluster.shards", event.Victim)
	}
	prober := fault.StartProber(ctx, r.probeClient, shards, r.spec.Failover.ProbeInterval)
	defer prober.Stop()
	if err := errors.Join(prober.WaitServing(ctx, failoverRecoveryTimeout), fault.Sleep(ctx, duration/3-time.Since(startedAt))); err != nil {
		return err
	}
	injectedAt := time.Now()
	r.printProgress("injected at %s", injectedAt.Format("15:04:05.000"))
	if event.IsPause {
		err = r.nodes.PauseNode(ctx, event.Victim)
	} else {
		err = r.nodes.KillNodes(event.Victim)
	}
	if err != nil {
		return err
	}
	// A gap that outlasts the period is measured to its end.
	err = errors.Join(fault.Sleep(ctx, duration-time.Since(startedAt)), prober.WaitServing(ctx, failoverRecoveryTimeout))
	if event.GapMs = report.Figure(math.NaN()); len(shards) > 0 {
		event.GapMs = report.Figure(prober.FindLongestGap(injectedAt).Seconds() * 1000)
	}
	return err
}
