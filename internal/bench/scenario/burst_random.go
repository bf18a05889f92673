package scenario

import (
	"math"
	"math/rand/v2"
	"time"

	"github.com/kiwave/kvgate/internal/bench/httptarget"
	"github.com/kiwave/kvgate/internal/bench/load"
	"github.com/kiwave/kvgate/internal/bench/sdktarget"
)

// The ranges come from what clients do, and must not be narrowed to make a seed pass. A combination is excluded only
// if it has no capacity or no store could meet its targets; journal/random-overload.md lists those.

const (
	minBaselineLoad, maxBaselineLoad = 0.4, 0.85
	// maxLoadWithDeadNode leaves room for the baseline after one of three storage nodes is gone for good.
	maxLoadWithDeadNode = 0.5
	// maxSourceConnections stays below the usual limits of file descriptors and ephemeral ports.
	maxSourceConnections = 9000
	cpusPerSidecar       = 0.125
)

// drawer draws the parameters of a scenario.
type drawer struct{ *rand.Rand }

func drawOneOf[T any](source rand.Source, choices ...T) T {
	return choices[rand.New(source).IntN(len(choices))]
}

// drawLogUniform returns a value from low to high. Each order of magnitude is equally likely.
func drawLogUniform(random *rand.Rand, low, high float64) float64 {
	return low * math.Pow(high/low, random.Float64())
}

func (d drawer) drawBool(probability float64) bool { return d.Float64() < probability }

func (d drawer) drawCount(low, high int) int {
	return int(math.Round(drawLogUniform(d.Rand, float64(low), float64(high))))
}

// DrawRandom replaces the traffic and the fault of a scenario that has burst.random, and clears that key. The result
// depends only on the seed and the scenario, not on the machine.
func (s *Spec) DrawRandom(seed uint64) error {
	if s.Burst == nil || !s.Burst.Random {
		return nil
	}
	d := drawer{rand.New(rand.NewPCG(seed, 0))}
	burst := s.Burst
	burst.Random = false
	s.Cluster.Storage = drawOneOf(d, 3, 3, 6)
	s.Cluster.Gateways = drawOneOf(d, 4, 8, 12)
	burst.Load = float64(d.drawCount(15, 100)) / 10
	burst.Duration = time.Duration(d.drawCount(6, 40)) * time.Second
	d.drawFault(burst)
	highestLoad := maxBaselineLoad
	if burst.KillStorageNode {
		highestLoad = maxLoadWithDeadNode
	}
	burst.BaselineLoad = math.Round(100*(minBaselineLoad+d.Float64()*(highestLoad-minBaselineLoad))) / 100
	if err := d.drawBaseline(s); err != nil {
		return err
	}
	if err := d.drawSource(&burst.Source); err != nil {
		return err
	}
	for _, kind := range []string{burst.ClientKind, burst.Source.ClientKind} {
		if kind == redisClientKind {
			s.Cluster.Sidecars++
			s.Cluster.CPUs.Sidecars += cpusPerSidecar
		}
	}
	s.Cluster.Secure = s.Cluster.Sidecars == 0 && d.drawBool(0.2)
	// A sidecar acts as one tenant, so traffic of another kind cannot join or be joined by its clients.
	burst.Source.OwnTenant = d.drawBool(0.7) || s.Cluster.Sidecars == 1
	s.omitInapplicableTargets()
	return nil
}

// drawFault selects one fault, for the last third of the burst.
func (d drawer) drawFault(burst *BurstSpec) {
	const period, wholeFault = 100 * time.Millisecond, 30 * time.Minute
	burst.FaultDelay = (burst.Duration * 2 / 3).Round(time.Second)
	pause := time.Duration(50+d.IntN(41)) * time.Millisecond
	disturb := func(disturbance DisturbanceSpec) func() {
		return func() {
			burst.Disturbance = disturbance
			burst.Disturbance.StorageNodes = 1
		}
	}
	drawOneOf(d,
		func() { burst.KillStorageNode = true },
		func() {
			burst.Slowdown = SlowdownSpec{GatewayFraction: drawOneOf(d, 0.01, 0.25), Period: period, Pause: pause}
		},
		func() { burst.Slowdown = SlowdownSpec{GatewayFraction: 0.01, Period: time.Hour, Pause: wholeFault} },
		disturb(DisturbanceSpec{Period: period, Pause: pause}),
		disturb(DisturbanceSpec{Period: time.Hour, Pause: wholeFault}),
		disturb(DisturbanceSpec{Period: time.Hour, Delay: time.Duration(d.drawCount(5, 200)) * time.Millisecond}),
		disturb(DisturbanceSpec{Period: time.Hour, LossRatio: float64(d.drawCount(1, 25)) / 100}),
		disturb(DisturbanceSpec{Period: time.Hour, BlockGateways: true}),
	)()
}

// drawBaseline draws clients that keep their connections and never repeat an action.
func (d drawer) drawBaseline(s *Spec) (err error) {
	burst := s.Burst
	burst.ClientKind = drawOneOf(d, sdkClientKind, sdkClientKind, sdkClientKind, httpClientKind, httpClientKind, redisClientKind)
	settings := d.drawSettings(0.8)
	s.applyClientSettings(settings)
	s.ActionTimeout = d.drawTimeout()
	s.Tenants = drawOneOf(d, 1, 4, 8, 16, 40, 200)
	clientCount := d.drawCount(4, 200)
	switch burst.ClientKind {
	case redisClientKind:
		s.Tenants = 1
		burst.RedisConnections = d.drawCount(128, 2048)
	case httpClientKind:
		// Fewer pools could not occupy every gateway.
		clientCount = max(clientCount, 4*s.Cluster.Gateways)
	}
	s.Clients = (clientCount + s.Tenants - 1) / s.Tenants * s.Tenants
	s.Workload = WorkloadSpec{}
	if s.Workload.Spec, err = d.drawWorkload(burst.ClientKind); err != nil {
		return err
	}
	s.Workload.Tenants.Count = s.Tenants
	s.Workload.Tenants.ZipfExponent = drawOneOf(d, 0, 0, 0.99)
	if s.Tenants >= s.Workload.Tenants.TenantsPerAction {
		s.Workload.Tenants.MultiTenantFraction = drawOneOf(d, 0, 0, 0.1, 1)
	}
	s.Rate = estimateCapacity(&s.Workload.Spec)
	return nil
}

func (d drawer) drawSource(source *BurstSourceSpec) error {
	*source = BurstSourceSpec{
		OwnProcess:    true,
		ClientKind:    drawOneOf(d, sdkClientKind, httpClientKind, httpClientKind, redisClientKind),
		Clients:       d.drawCount(1, 200),
		ActionTimeout: d.drawTimeout(),
		Settings:      d.drawSettings(0.5),
	}
	source.Settings.HTTP.MaxIdleConnections = drawOneOf(d, 0, 2, 64, maxSourceConnections)
	source.Settings.HTTP.MaxAttempts = drawOneOf(d, 1, 1, 3, 6)
	source.Settings.HTTP.ReconnectPeriod = drawOneOf(d, 0, 0, 0, 3*time.Second)
	if d.drawBool(0.5) {
		source.Retry = load.RetryPolicy{Count: 1 + d.IntN(3), Backoff: drawOneOf(d, 0, 10*time.Millisecond, 100*time.Millisecond)}
	}
	spec, err := d.drawWorkload(source.ClientKind)
	source.Workload.Inline = &spec
	source.SearchRate = estimateCapacity(&spec)
	source.MaxOutstandingActions = min(d.drawCount(300, maxSourceConnections), maxSourceConnections/max(spec.Action.Goroutines, 1))
	if source.ClientKind == redisClientKind {
		// With a connection per caller, no action waits in the client's pool.
		source.Clients = source.MaxOutstandingActions
	}
	return err
}

// drawSettings draws clients that name their actions, and send their timeout, each with cooperationProbability.
func (d drawer) drawSettings(cooperationProbability float64) *ClientSettings {
	namesActions := d.drawBool(cooperationProbability)
	return &ClientSettings{
		Submission:  drawOneOf(d, sdktarget.SubmitBatch, sdktarget.SubmitBatch, sdktarget.SubmitUnordered, sdktarget.SubmitCalls),
		MaxAttempts: drawOneOf(d, 0, 0, 1, 10),
		HTTP: httptarget.Spec{
			MaxIdleConnections: drawOneOf(d, 2, 32, 256), MaxAttempts: drawOneOf(d, 1, 3),
			SendActionHeaders: namesActions, SendTimeout: d.drawBool(cooperationProbability),
		},
		RedisReusesLatest: d.drawBool(0.5),
		RedisNamesActions: namesActions,
	}
}

func (d drawer) drawTimeout() time.Duration {
	return time.Duration(d.drawCount(15, 1000)) * 10 * time.Millisecond
}

// omitInapplicableTargets removes the bounds of the figures that do not apply to the drawn traffic.
func (s *Spec) omitInapplicableTargets() {
	burst := s.Burst
	if burst.ClientKind == redisClientKind {
		// The clients cannot observe the gateways behind the sidecar.
		burst.Targets["max_concurrency_ratio"] = TargetSpec{}
	}
	weightSum := 0.0
	for rank := range s.Tenants {
		weightSum += math.Pow(float64(rank+1), -s.Workload.Tenants.ZipfExponent)
	}
	// Any fair division limits a tenant that uses more than the baseline leaves for the bursting one.
	if largestTenantLoad := burst.BaselineLoad / weightSum; !burst.Source.OwnTenant || largestTenantLoad > 1-burst.BaselineLoad {
		burst.Targets["baseline_traffic_success_ratio"] = TargetSpec{}
		burst.Targets["baseline_traffic_p99_ratio"] = TargetSpec{}
	}
}
