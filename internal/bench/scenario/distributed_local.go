package scenario

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/prometheus/procfs"
	"go.yaml.in/yaml/v3"

	"github.com/kiwave/kvgate/internal/bench/fault"
	"github.com/kiwave/kvgate/internal/bench/report"
	"github.com/kiwave/kvgate/internal/localcluster"
)

// maxGeneratorSeeds is low, so that clients have to discover the other gateways.
const maxGeneratorSeeds = 5

// runDistributed runs a distributed scenario on one machine: it measures the idle cluster, starts the
// generators as processes and merges their results. One process could not hold the connections of
// thousands of clients.
func runDistributed(ctx context.Context, env *environment) (_ report.Report, err error) {
	cluster := &kvgateCluster{manifestPath: env.ManifestPath}
	defer func() { err = errors.Join(err, cluster.stopCluster()) }()
	if cluster.manifestPath == "" {
		err = cluster.startCluster(ctx, env)
	} else {
		cluster.directory, err = makeRunDirectory(env.DataDir)
	}
	if err != nil {
		return nil, err
	}
	if err := cluster.createNamespace(ctx, env.spec); err != nil {
		return nil, err
	}
	manifest, err := localcluster.ReadManifest(cluster.manifestPath)
	if err != nil {
		return nil, err
	}
	idle, err := measureIdleCluster(ctx, manifest, env.spec.Distributed.Local)
	if err != nil {
		return nil, err
	}
	env.printProgress("idle: %s", idle)
	paths, generateErr := runGenerators(ctx, env, manifest, cluster.directory)
	if len(paths) == 0 || ctx.Err() != nil {
		return nil, errors.Join(generateErr, ctx.Err())
	}
	result, err := mergeResults(paths, MergeOptions{})
	if result == nil {
		return nil, errors.Join(err, generateErr)
	}
	result.Idle = idle
	return result, errors.Join(err, generateErr)
}

func measureIdleCluster(ctx context.Context, manifest *localcluster.Manifest, spec LocalSpec) (*report.Idle, error) {
	pids := map[string][]int{}
	for _, node := range manifest.Nodes {
		pids[node.Role] = append(pids[node.Role], node.PID)
	}
	gateways, storage := pids[localcluster.RoleGateway], pids[localcluster.RoleStorage]
	if err := fault.Sleep(ctx, spec.IdleDelay); err != nil {
		return nil, err
	}
	startedAt, gatewaysBefore, storageBefore := time.Now(), readCPUTimes(gateways), readCPUTimes(storage)
	if err := fault.Sleep(ctx, spec.IdleDuration); err != nil {
		return nil, err
	}
	seconds := time.Since(startedAt).Seconds()
	return &report.Idle{
		GatewayCores:     report.Figure(readCPUTimes(gateways).sumSince(gatewaysBefore, gateways) / seconds),
		StorageCores:     report.Figure(readCPUTimes(storage).sumSince(storageBefore, storage) / seconds),
		MaxGatewayRSSMiB: readMaxRSSMiB(gateways), MaxStorageRSSMiB: readMaxRSSMiB(storage),
	}, nil
}

func readMaxRSSMiB(pids []int) report.Figure {
	var sizes []float64
	for _, pid := range pids {
		if process, err := procfs.NewProc(pid); err == nil {
			if status, err := process.NewStatus(); err == nil {
				sizes = append(sizes, float64(status.VmRSS)/(1<<20))
			}
		}
	}
	return findMaximum(sizes)
}

// runGenerators returns the result files that were written, and the errors of the other generators.
func runGenerators(ctx context.Context, env *environment, manifest *localcluster.Manifest, directory string) ([]string, error) {
	executable, err := os.Executable()
	if err != nil {
		return nil, err
	}
	arguments, err := buildGeneratorArguments(env, manifest, directory)
	if err != nil {
		return nil, err
	}
	count := env.spec.Distributed.Local.Generators
	env.printProgress("starting %d generators with %d clients; the phases begin in %s", count, env.spec.Clients, env.spec.Distributed.Local.PreloadTime)
	errs := make([]error, count)
	var generators sync.WaitGroup
	for index := range count {
		path := filepath.Join(directory, strconv.Itoa(index)+".result")
		command := exec.CommandContext(ctx, executable, append([]string{"generate", "--index", strconv.Itoa(index), "--output", path}, arguments...)...)
		command.Env = append(os.Environ(), "GOMAXPROCS="+strconv.Itoa(max(runtime.GOMAXPROCS(0)/count, 2)))
		if index == 0 {
			command.Stderr = env.Progress
		}
		generators.Go(func() {
			// A result file holds its generator's error.
			if _, err := command.Output(); err != nil {
				if _, statErr := os.Stat(path); statErr != nil {
					errs[index] = fmt.Errorf("generator %d wrote no result: %w", index, err)
				}
			}
		})
	}
	generators.Wait()
	paths, err := filepath.Glob(filepath.Join(directory, "*.result"))
	return paths, errors.Join(append(errs, err)...)
}

func buildGeneratorArguments(env *environment, manifest *localcluster.Manifest, directory string) ([]string, error) {
	content, err := yaml.Marshal(env.spec)
	if err != nil {
		return nil, err
	}
	var adminAddresses []string
	for _, node := range append(listNodes(manifest, localcluster.RoleStorage), listNodes(manifest, localcluster.RoleGateway)...) {
		adminAddresses = append(adminAddresses, node.AdminAddress)
	}
	specPath, local, seeds := filepath.Join(directory, "scenario.yaml"), env.spec.Distributed.Local, manifest.Addresses(localcluster.RoleGateway)
	return []string{
		specPath, "--count", strconv.Itoa(local.Generators), "--seed", strconv.FormatUint(env.Seed, 10),
		"--start", time.Now().Add(local.PreloadTime).Format(time.RFC3339Nano),
		"--credentials", manifest.Security.Credentials, "--ca-file", manifest.Security.CAFile,
		"--seeds", strings.Join(seeds[:min(len(seeds), maxGeneratorSeeds)], ","), "--observe", strings.Join(adminAddresses, ","),
	}, os.WriteFile(specPath, content, 0o644)
}
