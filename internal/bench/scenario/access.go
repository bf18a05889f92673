package scenario

import (
	"context"
	"slices"
	"strconv"
	"time"

	"github.com/kiwave/kvgate/client"
	"github.com/kiwave/kvgate/internal/bench/sdktarget"
	"github.com/kiwave/kvgate/internal/bench/workload"
	"github.com/kiwave/kvgate/internal/localcluster"
	"github.com/kiwave/kvgate/internal/security"
)

// tokenValidityMargin covers what a scenario does beyond its duration, such as a preload or a search.
const tokenValidityMargin = 6 * time.Hour

// issueTokens returns the zero value unless the cluster is secure. The tokens exist only in this
// process's memory, and expire after the run.
func issueTokens(ctx context.Context, spec *Spec, manifest *localcluster.Manifest, tenants ...string) (security.TenantAccess, error) {
	// Probes use the default namespace with any workload.
	namespaces := slices.Compact([]string{workload.DefaultNamespace, spec.Workload.GetNamespace().Name})
	return manifest.IssueTokens(ctx, spec.Warmup+spec.Duration+tokenValidityMargin, namespaces, tenants...)
}

func dialTenant(ctx context.Context, spec *Spec, manifest *localcluster.Manifest, tenant string) (*client.Client, error) {
	access, err := issueTokens(ctx, spec, manifest, tenant)
	if err != nil {
		return nil, err
	}
	return client.Dial(ctx, access.Apply(client.Config{Seeds: manifest.Addresses(localcluster.RoleGateway), ClusterID: uint64(manifest.ClusterID), Tenant: tenant}))
}

func (s clientSetup) issueTokens(ctx context.Context) (security.TenantAccess, error) {
	tenants := make([]string, min(s.tenantCount, s.clientCount))
	for index := range tenants {
		tenants[index] = s.tenantPrefix + strconv.Itoa(index)
	}
	return issueTokens(ctx, s.spec, s.manifest, tenants...)
}

func (s clientSetup) dialSDK(ctx context.Context) (*sdktarget.Target, error) {
	access, err := s.issueTokens(ctx)
	if err != nil {
		return nil, err
	}
	return sdktarget.Dial(ctx, sdktarget.Config{
		Client: client.Config{
			Seeds: s.manifest.Addresses(localcluster.RoleGateway), ClusterID: uint64(s.manifest.ClusterID), Tenant: s.tenantPrefix,
			MaxAttempts: s.spec.MaxAttempts, MaxConnectionAge: s.spec.MaxConnectionAge, Namespace: s.spec.Workload.GetNamespace().Name,
		},
		Access: access, ClientCount: s.clientCount, TenantCount: s.tenantCount, Submission: s.spec.Submission,
	})
}
