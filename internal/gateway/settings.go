package gateway

import (
	"github.com/kiwave/kvgate/internal/quota"
	"github.com/kiwave/kvgate/internal/wire"
)

// settings is the parsed form of one wire.ClusterConfig. It is immutable. A request reads one
// revision through the view, and never waits for the next one to be parsed.
type settings struct {
	config      *wire.ClusterConfig
	revision    uint64
	namespaces  map[string]*wire.Namespace
	connections *wire.ConnectionCaps
	origins     originTable
}

// ConnectionCaps returns the configured caps of client connections. It may be nil.
func (g *Gateway) ConnectionCaps() *wire.ConnectionCaps {
	return g.view.Load().settings.connections
}

// applyConfig replaces the settings and keeps the routes. The caller holds stateMutex.
func (g *Gateway) applyConfig(state *wire.ClusterState) {
	members := *g.view.Load().membership
	members.version, members.settings = state.Version, g.parseSettings(state.Config)
	g.viewMutex.Lock()
	defer g.viewMutex.Unlock()
	next := *g.view.Load()
	next.membership = &members
	// No route has changed, so no execution needs a visit.
	g.view.Store(&next)
}

// parseSettings also passes the tenants' weights to admission, their quotas to the limiter, the revocations to the directory,
// and config to Config.OnConfig.
func (g *Gateway) parseSettings(config *wire.ClusterConfig) settings {
	parsed := settings{
		config:      config,
		revision:    config.GetRevision(),
		namespaces:  make(map[string]*wire.Namespace, len(config.GetNamespaces())),
		connections: config.GetConnections(),
		origins:     newOriginTable(config.GetAccess().GetTokens()),
	}
	for _, namespace := range config.GetNamespaces() {
		parsed.namespaces[namespace.Name] = namespace
	}
	weights := make(map[string]uint32, len(config.GetTenants()))
	quotas := make(map[string]quota.Quota, len(config.GetTenants()))
	for _, tenant := range config.GetTenants() {
		weights[tenant.Name] = tenant.Weight
		quotas[tenant.Name] = quota.Quota{
			MaxCallsPerSecond: tenant.MaxCallsPerSecond, MaxOutstandingCalls: tenant.MaxOutstandingCalls,
			MaxFleetCallsPerSecond: tenant.MaxFleetCallsPerSecond,
		}
	}
	g.limiter.SetTenants(quotas)
	g.telemetry.Tenants.SetListedTenants(config)
	select {
	case g.tenantsChanged <- struct{}{}:
	default:
	}
	g.admission.SetTenantWeights(weights)
	// No request would ask for the invalidations of the rows that are no longer declared.
	if !config.BuildCacheGrants().Covers(g.view.Load().settings.config.BuildCacheGrants()) {
		g.cache.Clear()
	}
	g.directory.setRevocations(config.GetAccess())
	if g.config.OnConfig != nil {
		g.config.OnConfig(config)
	}
	return parsed
}
