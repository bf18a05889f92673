package scenario

import (
	"context"
	"errors"
	"fmt"

	"github.com/kiwave/kvgate/internal/bench/peer"
	"github.com/kiwave/kvgate/internal/bench/peer/valkey"
	"github.com/kiwave/kvgate/internal/bench/report"
	"github.com/kiwave/kvgate/internal/bench/resptarget"
	"github.com/kiwave/kvgate/internal/bench/target"
	"github.com/kiwave/kvgate/internal/localcluster"
	"github.com/kiwave/kvgate/internal/yamlfile"
)

const twemproxyName = "twemproxy"

// RedisSpec configures the comparison of the sidecar with twemproxy.
type RedisSpec struct {
	Pipelined       RedisClientSpec `yaml:"pipelined"`
	Unpipelined     RedisClientSpec `yaml:"unpipelined"`
	TwemproxyBinary string          `yaml:"twemproxy_binary"`
	ValkeyBinary    string          `yaml:"valkey_binary"`
	ValkeyShards    int             `yaml:"valkey_shards" range:"1,256"`
	ValkeyArgs      []string        `yaml:"valkey_args"`
}

// RedisClientSpec is one way of using the protocol.
type RedisClientSpec struct {
	// Rate is where the search starts, in actions per second.
	Rate        float64 `yaml:"rate" range:"1,1000000"`
	Connections int     `yaml:"connections" range:"1,9000"`
}

// redisReport has the pipelined figures at the top level.
type redisReport struct {
	peersReport
	Unpipelined *peersReport `json:"unpipelined"`
}

func (r *redisReport) ListRows() []report.Row {
	rows := append([]report.Row{{Label: "client", Value: "PIPELINED"}}, r.peersReport.ListRows()...)
	if r.Unpipelined == nil {
		return rows
	}
	return append(append(rows, report.Row{Label: "client", Value: "UNPIPELINED"}), r.Unpipelined.ListRows()...)
}

func (s *Spec) validateRedis() error {
	if s.Redis == nil && s.Kind != "redis" {
		return nil
	}
	if s.Redis == nil || s.Kind != "redis" || s.Cluster.Secure || s.Cluster.Sidecars != 1 {
		return fmt.Errorf("kind=%s: the key redis belongs to kind=redis, which needs the key, cluster.sidecars=1 and cluster.secure=false; "+
			"use `extends: redis`", s.Kind)
	}
	return yamlfile.CheckRanges(struct {
		Redis RedisSpec `yaml:"redis"`
	}{*s.Redis})
}

func runRedis(ctx context.Context, env *environment) (report.Report, error) {
	if err := checkPeerWorkload(&env.spec.Workload.Spec); err != nil {
		return nil, err
	}
	pipelined, err := compareProxies(ctx, env, env.spec.Redis.Pipelined, true)
	if pipelined == nil {
		return nil, err
	}
	result := &redisReport{peersReport: *pipelined}
	unpipelined, unpipelinedErr := compareProxies(ctx, env, env.spec.Redis.Unpipelined, false)
	if result.Unpipelined = unpipelined; unpipelined != nil {
		env.describeRun(&unpipelined.Common)
		result.WrongAnswers += unpipelined.WrongAnswers
	}
	return result, errors.Join(err, unpipelinedErr)
}

// compareProxies measures the sidecar and then twemproxy. The report is nil only with an error.
func compareProxies(ctx context.Context, env *environment, client RedisClientSpec, isPipelined bool) (*peersReport, error) {
	spec, options := env.spec.Redis, resptarget.Options{ConnectionCount: client.Connections, IsPipelined: isPipelined}
	proxy := valkey.ProxyConfig{ProxyBinary: spec.TwemproxyBinary, Client: options, Config: valkey.Config{
		Settings: valkey.Settings{Binary: spec.ValkeyBinary, Connections: 1, Args: spec.ValkeyArgs}, ShardCount: spec.ValkeyShards,
	}}
	search := newCapacitySearch(ctx, env, onKvgateThrough(runCapacity, func(_ context.Context, cluster *kvgateCluster, _ *Spec) (target.Target, error) {
		return cluster.dialSidecar(options)
	}))
	env.printProgress("measuring the sidecar with pipelining=%t", isPipelined)
	own, err := search(nil, client.Rate)
	if own == nil {
		return nil, err
	}
	result := &peersReport{capacityReport: *own, Peers: map[string]*peerReport{}, SkippedPeers: map[string]string{}}
	version, proxyErr := proxy.GetProgram().ReadVersion(ctx)
	valkeyVersion, valkeyErr := proxy.Config.GetProgram().ReadVersion(ctx)
	if missing := errors.Join(proxyErr, valkeyErr); missing != nil {
		result.SkippedPeers[twemproxyName] = missing.Error()
		return result, err
	}
	best, peerErr := findBestConfig(peerPlan{[]peer.Config{proxy}, 1}, client.Rate, search)
	if best == nil {
		result.SkippedPeers[twemproxyName] = peerErr.Error()
	} else {
		best.Version = version + " with Valkey " + valkeyVersion
		env.describeRun(&best.Common)
		result.addPeer(twemproxyName, best)
	}
	return result, errors.Join(err, peerErr)
}

func (c *kvgateCluster) dialSidecar(options resptarget.Options) (target.Target, error) {
	manifest, err := localcluster.ReadManifest(c.manifestPath)
	if err != nil {
		return nil, err
	}
	sidecars := listNodes(manifest, localcluster.RoleSidecar)
	if len(sidecars) == 0 {
		return nil, fmt.Errorf("manifest %s lists no sidecar", c.manifestPath)
	}
	return resptarget.New(sidecars[0].RedisAddress, options), nil
}
