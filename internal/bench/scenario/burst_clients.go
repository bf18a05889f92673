package scenario

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"

	"github.com/kiwave/kvgate/internal/bench/httptarget"
	"github.com/kiwave/kvgate/internal/bench/lifotarget"
	"github.com/kiwave/kvgate/internal/bench/resptarget"
	"github.com/kiwave/kvgate/internal/bench/target"
	"github.com/kiwave/kvgate/internal/localcluster"
)

const (
	sdkClientKind  = "sdk"
	httpClientKind = "http"
	// The keys of redisClientKind differ from those of the others, so it also preloads and reads back.
	redisClientKind = "redis"
)

// dialBurstStore returns the clients that preload and read back.
func dialBurstStore(ctx context.Context, cluster *kvgateCluster, spec *Spec) (target.Target, error) {
	if spec.Burst.ClientKind != redisClientKind {
		return cluster.dialClients(ctx, spec)
	}
	if err := checkPeerWorkload(&spec.Workload.Spec); err != nil {
		return nil, err
	}
	return cluster.dialSidecar(spec.Burst.buildRedisOptions(spec.Burst.RedisConnections))
}

func (s *BurstSpec) buildRedisOptions(connectionCount int) resptarget.Options {
	return resptarget.Options{
		ConnectionCount: connectionCount, IsPipelined: true, ReusesLatest: s.RedisReusesLatest, NamesActions: s.RedisNamesActions,
	}
}

// dialRedisSource opens a connection per client to the last sidecar. The baseline uses the first.
func dialRedisSource(_ context.Context, setup clientSetup) (target.Fleet, error) {
	sidecars := listNodes(setup.manifest, localcluster.RoleSidecar)
	if len(sidecars) == 0 {
		return nil, errors.New("burst.source.client_kind=redis needs a cluster with a sidecar")
	}
	return resptarget.New(sidecars[len(sidecars)-1].RedisAddress, setup.spec.Burst.buildRedisOptions(setup.clientCount)), nil
}

// listSourceSidecarArguments gives the sidecar of burst.source its tenant.
func (s *Spec) listSourceSidecarArguments(node localcluster.NodeInfo) []string {
	if s.Burst == nil || !s.Burst.Source.OwnTenant || s.Burst.getAddedClientKind() != redisClientKind ||
		node.Name != fmt.Sprintf("%s-%d", localcluster.RoleSidecar, s.Cluster.Sidecars-1) {
		return nil
	}
	return []string{"--tenant", burstingTenantPrefix + "0"}
}

// clientSetup describes a set of clients. Client i belongs to the tenant named tenantPrefix followed
// by i modulo tenantCount.
type clientSetup struct {
	spec                     *Spec
	manifest                 *localcluster.Manifest
	tenantPrefix             string
	clientCount, tenantCount int
}

// clientKinds maps burst.client_kind to the constructor of such clients. The preload and the
// capacity search use the SDK, so that every kind gets the same load, unless burst.own_capacity is set.
var clientKinds = map[string]func(context.Context, clientSetup) (target.Fleet, error){
	sdkClientKind:   dialSDKClients,
	"lifo":          dialLIFOClients,
	httpClientKind:  newHTTPClients,
	redisClientKind: dialRedisSource,
}

func dialSDKClients(ctx context.Context, setup clientSetup) (target.Fleet, error) {
	return setup.dialSDK(ctx)
}

func dialLIFOClients(ctx context.Context, setup clientSetup) (target.Fleet, error) {
	access, err := setup.issueTokens(ctx)
	if err != nil {
		return nil, err
	}
	return lifotarget.Dial(ctx, lifotarget.Config{
		Spec: setup.spec.Burst.LIFO, Access: access, Gateways: setup.manifest.Addresses(localcluster.RoleGateway),
		TenantPrefix: setup.tenantPrefix, ClientCount: setup.clientCount, TenantCount: setup.tenantCount,
	})
}

func newHTTPClients(ctx context.Context, setup clientSetup) (target.Fleet, error) {
	return startHTTPClients(ctx, setup, setup.spec.Burst.HTTP)
}

func startHTTPClients(ctx context.Context, setup clientSetup, spec httptarget.Spec) (target.Fleet, error) {
	gateways := map[string]string{}
	for _, gateway := range listNodes(setup.manifest, localcluster.RoleGateway) {
		gateways[gateway.HTTPAddress] = gateway.Address
	}
	access, err := setup.issueTokens(ctx)
	if err != nil {
		return nil, err
	}
	return httptarget.New(ctx, httptarget.Config{
		Spec: spec, Access: access, Gateways: gateways,
		TenantPrefix: setup.tenantPrefix, ClientCount: setup.clientCount, TenantCount: setup.tenantCount,
	})
}

// rotatingTarget assigns actions to clients in rotation instead of by user, so that traffic for a
// single user still comes from every client.
type rotatingTarget struct {
	target.Target
	actionCount atomic.Int64
}

func (t *rotatingTarget) NewExecutor() target.Executor {
	return rotatingExecutor{t.Target.NewExecutor(), &t.actionCount}
}

type rotatingExecutor struct {
	target.Executor
	actionCount *atomic.Int64
}

func (e rotatingExecutor) BeginAction(ctx context.Context, _ int) context.Context {
	clientKey := int(e.actionCount.Add(1))
	return context.WithValue(e.Executor.BeginAction(ctx, clientKey), rotationContextKey{}, clientKey)
}

type rotationContextKey struct{}

// JoinAction keeps the client that BeginAction selected.
func (e rotatingExecutor) JoinAction(ctx context.Context, _ int) {
	target.JoinAction(ctx, e.Executor, ctx.Value(rotationContextKey{}).(int))
}
