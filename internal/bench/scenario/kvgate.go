package scenario

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"github.com/kiwave/kvgate/internal/bench/fault"
	"github.com/kiwave/kvgate/internal/bench/report"
	"github.com/kiwave/kvgate/internal/bench/sdktarget"
	"github.com/kiwave/kvgate/internal/bench/target"
	"github.com/kiwave/kvgate/internal/localcluster"
)

// kvgateCluster is the cluster of a run.
type kvgateCluster struct {
	// processes is nil if the cluster was given by its manifest.
	processes    *localcluster.Cluster
	manifestPath string
	// directory is the run's temporary directory, or empty.
	directory string
	cpus      cpuPlan
	// network is nil unless a disturbance impairs the network.
	network *storageNetwork
}

// onKvgate returns a scenario kind that runs experiment against a preloaded kvgate cluster.
func onKvgate(experiment experiment) func(context.Context, *environment) (report.Report, error) {
	return onKvgateThrough(experiment, func(ctx context.Context, cluster *kvgateCluster, spec *Spec) (target.Target, error) {
		return cluster.dialClients(ctx, spec)
	})
}

// dialFunc connects a workload to a running cluster.
type dialFunc func(context.Context, *kvgateCluster, *Spec) (target.Target, error)

func onKvgateThrough(experiment experiment, dial dialFunc) func(context.Context, *environment) (report.Report, error) {
	return func(ctx context.Context, env *environment) (result report.Report, err error) {
		cluster := &kvgateCluster{manifestPath: env.ManifestPath}
		defer func() { err = errors.Join(err, cluster.stopCluster()) }()
		if cluster.manifestPath == "" {
			if err := cluster.startCluster(ctx, env); err != nil {
				return nil, err
			}
		}
		if err := cluster.createNamespace(ctx, env.spec); err != nil {
			return nil, err
		}
		store, err := dial(ctx, cluster, env.spec)
		if err != nil {
			return nil, err
		}
		defer func() { err = errors.Join(err, store.Close()) }()
		bed := &testbed{environment: env, store: store, listServerPIDs: cluster.listServerPIDs, cluster: cluster}
		if bed.acceptPartition, _, err = bed.separateShards(ctx); err != nil {
			return nil, err
		}
		manifest, err := localcluster.ReadManifest(cluster.manifestPath)
		if err != nil {
			return nil, err
		}
		return bed.runExperiment(ctx, func(ctx context.Context, bed *testbed) (report.Report, error) {
			defer startTableEviction(ctx, manifest, env.spec.Cluster.EvictTablesEvery)()
			return experiment(ctx, bed)
		})
	}
}

// makeRunDirectory creates a new directory in parent, or in os.TempDir() if parent is empty.
func makeRunDirectory(parent string) (directory string, err error) {
	if parent != "" {
		err = os.MkdirAll(parent, 0o755)
	}
	if err == nil {
		directory, err = os.MkdirTemp(parent, "kvbench-")
	}
	if err != nil {
		return "", fmt.Errorf("create the data directory: %w", err)
	}
	return directory, nil
}

// getProcesses returns the means to signal and restart the cluster's nodes.
func (c *kvgateCluster) getProcesses() (fault.Processes, error) {
	if c.processes != nil {
		return c.processes, nil
	}
	return fault.Attach(c.manifestPath)
}

func (c *kvgateCluster) startCluster(ctx context.Context, env *environment) (err error) {
	if c.directory, err = makeRunDirectory(env.DataDir); err != nil {
		return err
	}
	spec := env.spec.Cluster
	env.printProgress("starting %d storage nodes and %d gateways in %s", spec.Storage, spec.Gateways, c.directory)
	binary := env.Binary
	if binary == "" {
		if binary, err = localcluster.FindBinary(ctx, c.directory); err != nil {
			return err
		}
	}
	if c.cpus, err = planCPUs(spec); err != nil {
		return err
	}
	if env.spec.Burst != nil && env.spec.Burst.Source.OwnProcess {
		c.cpus.separateSource()
	}
	options := localcluster.Options{
		Binary: binary, DataDir: filepath.Join(c.directory, "cluster"),
		StorageCount: spec.Storage, GatewayCount: spec.Gateways, SidecarCount: spec.Sidecars, ShardCount: spec.Shards, Secure: spec.Secure,
		StorageArgs: spec.StorageArgs, GatewayArgs: spec.GatewayArgs, SidecarArgs: spec.SidecarArgs,
		StorageEnv: slices.Concat(c.cpus.buildAffinityEnvironment(), spec.StorageEnv), GatewayEnv: spec.GatewayEnv, CPUsByNode: c.cpus.byNode,
	}
	if spec.CPUs.SidecarCount > 0 || spec.CPUs.Sidecars > 0 {
		options.SidecarEnv = c.cpus.buildAffinityEnvironment()
	}
	if env.spec.Burst != nil && env.spec.Burst.Disturbance.impairsNetwork() {
		c.network = newStorageNetwork()
	}
	options.AddArguments = func(node localcluster.NodeInfo) ([]string, error) {
		if c.network != nil && node.Role == localcluster.RoleStorage {
			return c.network.interceptNode(node)
		}
		return env.spec.listSourceSidecarArguments(node), nil
	}
	c.processes, err = localcluster.Start(ctx, options)
	if c.network != nil {
		c.network.setProcesses(c.processes)
	}
	if err != nil {
		return fmt.Errorf("start the cluster: %w", err)
	}
	c.manifestPath = c.processes.ManifestPath()
	return c.cpus.pinGenerator()
}

// stopCluster releases whatever startCluster acquired, even if it failed.
func (c *kvgateCluster) stopCluster() (err error) {
	if c.processes != nil {
		err = errors.Join(c.processes.Stop(), c.cpus.unpinGenerator())
	}
	if c.network != nil {
		c.network.Close()
	}
	if c.directory != "" {
		err = errors.Join(err, os.RemoveAll(c.directory))
	}
	return err
}

func (c *kvgateCluster) dialClients(ctx context.Context, spec *Spec) (*sdktarget.Target, error) {
	manifest, err := localcluster.ReadManifest(c.manifestPath)
	if err != nil {
		return nil, err
	}
	if len(manifest.Addresses(localcluster.RoleGateway)) == 0 {
		return nil, fmt.Errorf("manifest %s lists no gateway", c.manifestPath)
	}
	return clientSetup{spec: spec, manifest: manifest, tenantPrefix: "kvbench-", clientCount: spec.Clients, tenantCount: spec.Tenants}.dialSDK(ctx)
}

// listServerPIDs reads the manifest each time, because a restart changes a node's PID.
func (c *kvgateCluster) listServerPIDs() ([]int, error) {
	manifest, err := localcluster.ReadManifest(c.manifestPath)
	if err != nil {
		return nil, err
	}
	var pids []int
	for _, node := range manifest.Nodes {
		if node.Role == localcluster.RoleStorage || node.Role == localcluster.RoleGateway || node.Role == localcluster.RoleSidecar {
			pids = append(pids, node.PID)
		}
	}
	return pids, nil
}
