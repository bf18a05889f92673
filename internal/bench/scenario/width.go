package scenario

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/kiwave/kvgate/client"
	"github.com/kiwave/kvgate/internal/bench/report"
	"github.com/kiwave/kvgate/internal/bench/width"
	"github.com/kiwave/kvgate/internal/localcluster"
)

// runWidth needs no testbed, because each of its cases writes its own keys.
func runWidth(ctx context.Context, env *environment) (result report.Report, err error) {
	if env.spec.Width == nil {
		return nil, errors.New("kind=width needs the width key; use extends: width")
	}
	cluster := &kvgateCluster{manifestPath: env.ManifestPath}
	defer func() { err = errors.Join(err, cluster.stopCluster()) }()
	if cluster.manifestPath == "" {
		if err := cluster.startCluster(ctx, env); err != nil {
			return nil, err
		}
	}
	manifest, err := localcluster.ReadManifest(cluster.manifestPath)
	if err != nil {
		return nil, err
	}
	gatewayIndex := slices.IndexFunc(manifest.Nodes, func(node localcluster.NodeInfo) bool { return node.HTTPAddress != "" })
	if gatewayIndex < 0 {
		return nil, fmt.Errorf("manifest %s lists no http_address", cluster.manifestPath)
	}
	serverPIDs, err := cluster.listServerPIDs()
	if err != nil {
		return nil, err
	}
	access, err := issueTokens(ctx, env.spec, manifest, width.Tenant)
	if err != nil {
		return nil, err
	}
	kv, err := client.Dial(ctx, access.Apply(client.Config{Seeds: manifest.Addresses(localcluster.RoleGateway), ClusterID: uint64(manifest.ClusterID), Tenant: width.Tenant}))
	if err != nil {
		return nil, err
	}
	defer kv.Close()
	stopProfile, err := startCPUProfile(env.CPUProfilePath)
	if err != nil {
		return nil, err
	}
	measured, err := width.Run(ctx, width.Config{
		Spec: *env.spec.Width, Client: kv, Access: access, HTTPAddress: manifest.Nodes[gatewayIndex].HTTPAddress, Seed: env.Seed, Duration: env.spec.Duration,
		ReadServerCPU: func() float64 { return readCPUTimes(serverPIDs).sumSince(nil, serverPIDs) },
		OnCase:        func(name string) { env.printProgress("measuring %s", name) },
	})
	if measured != nil {
		result = measured
	}
	return result, errors.Join(err, stopProfile())
}
