package scenario

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"

	"github.com/kiwave/kvgate/internal/bench/peer"
	"github.com/kiwave/kvgate/internal/bench/report"
	"github.com/kiwave/kvgate/internal/localcluster"
)

// capacitySearch measures a peer, or kvgate if config is nil. The report is nil only with an error.
type capacitySearch func(config peer.Config, startRate float64) (*capacityReport, error)

func runPeers(ctx context.Context, env *environment) (report.Report, error) {
	if err := checkPeerWorkload(&env.spec.Workload.Spec); err != nil {
		return nil, err
	}
	return comparePeers(ctx, env, newCapacitySearch(ctx, env, onKvgate(runCapacity)))
}

func newCapacitySearch(ctx context.Context, env *environment, runKvgate func(context.Context, *environment) (report.Report, error)) capacitySearch {
	return func(config peer.Config, startRate float64) (*capacityReport, error) {
		run, storeEnv, spec := runKvgate, *env, *env.spec
		storeEnv.spec, spec.Rate = &spec, startRate
		if config != nil {
			run, storeEnv.CPUProfilePath = onPeer(config, runCapacity), ""
		}
		result, err := run(ctx, &storeEnv)
		measured, _ := result.(*capacityReport) // result is nil if no trial ran.
		return measured, err
	}
}

// comparePeers measures kvgate and then each peer, with one store running at a time. A peer that is
// missing is skipped. One that fails makes the run fail, after the others have run.
func comparePeers(ctx context.Context, env *environment, search capacitySearch) (report.Report, error) {
	result := &peersReport{Peers: map[string]*peerReport{}, SkippedPeers: map[string]string{}}
	// The programs are checked first, so that a missing one is reported before any measurement.
	plans, versions := map[string]peerPlan{}, map[string]string{}
	for _, name := range env.spec.Peers.Names {
		plan, err := env.spec.Peers.planPeer(name)
		if err != nil {
			return nil, err
		}
		if versions[name], err = plan.configs[0].GetProgram().ReadVersion(ctx); err != nil {
			result.SkippedPeers[name] = err.Error()
			env.printProgress("skipping %s: %v", name, err)
			continue
		}
		plans[name] = plan
	}
	own, err := search(nil, env.spec.Rate)
	if own == nil {
		return nil, err
	}
	result.capacityReport = *own
	for _, name := range env.spec.Peers.Names {
		plan, isInstalled := plans[name]
		if !isInstalled || ctx.Err() != nil {
			continue
		}
		env.printProgress("measuring %s %s", name, versions[name])
		best, peerErr := findBestConfig(plan, env.spec.Rate, search)
		if peerErr != nil {
			err = errors.Join(err, fmt.Errorf("%s: %w", name, peerErr))
		}
		if best == nil {
			result.SkippedPeers[name] = peerErr.Error()
			continue
		}
		best.Version = versions[name]
		env.describeRun(&best.Common)
		result.addPeer(name, best)
	}
	return result, errors.Join(err, ctx.Err())
}

// findBestConfig returns the report with the highest capacity, with the wrong answers of every
// configuration. It is nil only together with an error.
func findBestConfig(plan peerPlan, rate float64, search capacitySearch) (best *peerReport, err error) {
	var all peerReport
	startRate := rate * plan.startRatio
	for _, config := range plan.configs {
		measured, configErr := search(config, startRate)
		if configErr != nil {
			err = errors.Join(err, fmt.Errorf("%s: %w", config.Describe(), configErr))
		}
		if measured == nil {
			continue
		}
		all.Candidates = append(all.Candidates, peerCandidate{config.Describe(), measured.Capacity, measured.ServerCPUPerCall})
		all.WrongAnswers += measured.WrongAnswers
		all.WrongAnswerSamples = append(all.WrongAnswerSamples, measured.WrongAnswerSamples...)
		if best == nil || measured.Capacity > best.Capacity {
			best = &peerReport{capacityReport: *measured, Configuration: config.Describe()}
		}
		if best.Capacity > 0 {
			startRate = float64(best.Capacity)
		}
	}
	if best != nil {
		best.Candidates, best.WrongAnswers, best.WrongAnswerSamples = all.Candidates, all.WrongAnswers, all.WrongAnswerSamples
	}
	return best, err
}

// onPeer returns a scenario kind that runs experiment against a new, preloaded cluster of a peer.
// The cluster gets the CPUs of kvgate's storage nodes and gateways together.
func onPeer(config peer.Config, experiment experiment) func(context.Context, *environment) (report.Report, error) {
	return func(ctx context.Context, env *environment) (_ report.Report, err error) {
		cpus, err := planCPUs(env.spec.Cluster)
		if err = errors.Join(err, ctx.Err()); err != nil {
			return nil, err
		}
		directory, err := makeRunDirectory(env.DataDir)
		if err != nil {
			return nil, err
		}
		defer func() { err = errors.Join(err, os.RemoveAll(directory)) }()
		group, err := localcluster.NewGroup(ctx, directory, config.CountPorts(), slices.Concat(cpus.storage, cpus.gateways))
		if err != nil {
			return nil, err
		}
		defer func() { err = errors.Join(err, group.Stop(), cpus.unpinGenerator()) }()
		env.printProgress("starting %s in %s", config.Describe(), directory)
		store, err := config.StartCluster(ctx, peer.StartOptions{Group: group, DataDir: directory, ClientCount: env.spec.Clients})
		if err != nil {
			return nil, err
		}
		defer func() { err = errors.Join(err, store.Close()) }()
		if err := cpus.pinGenerator(); err != nil {
			return nil, err
		}
		bed := &testbed{environment: env, store: store, listServerPIDs: group.ListPIDs}
		return bed.runExperiment(ctx, experiment)
	}
}
