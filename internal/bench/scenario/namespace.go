package scenario

import (
	"context"
	"fmt"
	"slices"

	"github.com/kiwave/kvgate/client"
	"github.com/kiwave/kvgate/internal/adminclient"
	"github.com/kiwave/kvgate/internal/localcluster"
	"github.com/kiwave/kvgate/internal/wire"
)

// validateNamespace rejects a declared workload with clients that can use only the default namespace.
func (s *Spec) validateNamespace() error {
	switch {
	case !s.Workload.IsDeclared:
	case s.Redis != nil || s.Peers != nil || s.Width != nil:
		return fmt.Errorf("workload.declared=true is not valid with kind=%s", s.Kind)
	case s.Burst != nil && s.Burst.ClientKind != sdkClientKind:
		return fmt.Errorf("workload.declared=true needs burst.client_kind=%s, not %s", sdkClientKind, s.Burst.ClientKind)
	}
	return nil
}

// createNamespace adds the namespace of a declared workload to the cluster's configuration, where it stays.
func (c *kvgateCluster) createNamespace(ctx context.Context, spec *Spec) error {
	if !spec.Workload.IsDeclared {
		return nil
	}
	manifest, err := localcluster.ReadManifest(c.manifestPath)
	if err != nil {
		return err
	}
	pool, err := manifest.OpenAdminPool()
	if err != nil {
		return err
	}
	defer pool.Close()
	ctx, cancel := context.WithTimeout(ctx, wire.MaxTimeout)
	defer cancel()
	addresses, clusterID := manifest.Addresses(localcluster.RoleStorage), uint64(manifest.ClusterID)
	config, err := adminclient.FetchClusterConfig(ctx, pool, addresses, clusterID)
	if err != nil {
		return fmt.Errorf("read the configuration: %w", err)
	}
	namespace := spec.Workload.GetNamespace()
	if index := slices.Index(config.Namespaces, config.FindNamespace(namespace.Name)); index >= 0 {
		config.Namespaces[index] = namespace
	} else {
		config.Namespaces = append(config.Namespaces, namespace)
	}
	revision, err := adminclient.ApplyConfig(ctx, pool, addresses, clusterID, config, config.Revision)
	if err != nil {
		return fmt.Errorf("create namespace=%s: %w", namespace.Name, err)
	}
	if unconfirmed := adminclient.WaitForRevision(ctx, pool, manifest.Addresses(localcluster.RoleGateway), revision); len(unconfirmed) > 0 {
		return fmt.Errorf("gateways=%q have not confirmed namespace=%s", unconfirmed, namespace.Name)
	}
	return nil
}

// selectNamespace returns kv for the namespace of the workload.
func (e *environment) selectNamespace(kv *client.Client) *client.Client {
	return kv.WithNamespace(e.spec.Workload.GetNamespace().Name)
}
