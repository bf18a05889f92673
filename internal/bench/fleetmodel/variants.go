package fleetmodel

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/kiwave/kvgate/internal/balancer"
)

// DefaultVariant is the SDK and the gateway as they ship.
const DefaultVariant = "default"

type poolOrder int

const (
	poolNone poolOrder = iota
	poolLIFO
	poolFIFO
)

// variant is a difference from the shipped configuration.
type variant struct {
	// pool replaces the balancer with a connection pool.
	pool      poolOrder
	newPolicy func(*client) balancer.Policy
	ignored   balancer.Signals

	noHedges, noRetries, noRetryBudget bool
	noConnectionCaps, noShedding       bool
	noLocalRefusal                     bool
	noActionHash, noInProgress         bool
}

var variants = map[string]variant{
	DefaultVariant:      {},
	"lifo":              {pool: poolLIFO},
	"fifo":              {pool: poolFIFO},
	"round-robin":       {newPolicy: func(*client) balancer.Policy { return &roundRobin{} }},
	"least-outstanding": {newPolicy: func(c *client) balancer.Policy { return leastOutstanding{c.model.random} }},
	"two-choices":       {newPolicy: func(c *client) balancer.Policy { return bestOf{c.model.random, 2} }},
	"five-choices":      {newPolicy: func(c *client) balancer.Policy { return bestOf{c.model.random, 5} }},
	"full-scan":         {newPolicy: func(c *client) balancer.Policy { return bestOf{c.model.random, 1 << 30} }},
	"two-and-latest":    {newPolicy: func(c *client) balancer.Policy { return twoAndLatest{c} }},
	"hot-cold":          {newPolicy: func(c *client) balancer.Policy { return &hotCold{client: c} }},

	"lifo-no-caps": {pool: poolLIFO, noConnectionCaps: true},
	"lifo-control": {pool: poolLIFO, noConnectionCaps: true, noShedding: true},

	"no-reports":         {ignored: balancer.SignalReportedCalls | balancer.SignalQueueDelay | balancer.SignalConcurrencyExcess},
	"no-excess":          {ignored: balancer.SignalConcurrencyExcess},
	"no-reported-calls":  {ignored: balancer.SignalReportedCalls},
	"no-queue-delay":     {ignored: balancer.SignalQueueDelay},
	"no-local-calls":     {ignored: balancer.SignalLocalCalls},
	"no-frame-age":       {ignored: balancer.SignalFrameAge},
	"no-penalty":         {ignored: balancer.SignalPenalty},
	"no-unavailability":  {ignored: balancer.SignalUnavailability},
	"no-refusal-signals": {ignored: balancer.SignalUnavailability | balancer.SignalPenalty},
	"no-probes":          {ignored: balancer.SignalProbes},
	"no-rotation":        {ignored: balancer.SignalMemberAge},
	"no-growth":          {ignored: balancer.SignalConcurrency},
	"no-frame-rate":      {ignored: balancer.SignalFrameRate},
	"no-hedges":          {noHedges: true},
	"no-retries":         {noRetries: true},
	"no-retry-budget":    {noRetryBudget: true},
	"no-shedding":        {noShedding: true},
	"no-local-refusal":   {noLocalRefusal: true},
	"no-action-hash":     {noActionHash: true},
	"no-in-progress":     {noInProgress: true},
	"per-frame-refusal":  {noActionHash: true, noInProgress: true},
}

type roundRobin struct{ pickCount int }

func (p *roundRobin) Choose(_ *balancer.Balancer, _ time.Time, candidates []*balancer.Backend) *balancer.Backend {
	p.pickCount++
	return candidates[p.pickCount%len(candidates)]
}

// leastOutstanding chooses the fewest unanswered calls of this client.
type leastOutstanding struct{ random *rand.Rand }

func (p leastOutstanding) Choose(_ *balancer.Balancer, _ time.Time, candidates []*balancer.Backend) *balancer.Backend {
	return findMinimum(p.random, candidates, len(candidates), func(backend *balancer.Backend) float64 { return float64(backend.OutstandingCalls()) })
}

// bestOf chooses the lowest score among sampleCount random candidates.
type bestOf struct {
	random      *rand.Rand
	sampleCount int
}

func (p bestOf) Choose(b *balancer.Balancer, now time.Time, candidates []*balancer.Backend) *balancer.Backend {
	return findMinimum(p.random, candidates, p.sampleCount, func(backend *balancer.Backend) float64 { return b.ComputeScore(now, backend) })
}

// twoAndLatest compares two random candidates with the gateway that answered most recently.
type twoAndLatest struct{ client *client }

func (p twoAndLatest) Choose(b *balancer.Balancer, now time.Time, candidates []*balancer.Backend) *balancer.Backend {
	chosen, latest := bestOf{p.client.model.random, 2}.Choose(b, now, candidates), p.client.lastAnswered
	if slices.Contains(candidates, latest) && b.ComputeScore(now, latest) < b.ComputeScore(now, chosen) {
		return latest
	}
	return chosen
}

// findMinimum samples without replacement, which also breaks ties at random. It reorders candidates.
func findMinimum(random *rand.Rand, candidates []*balancer.Backend, sampleCount int, computeCost func(*balancer.Backend) float64) (best *balancer.Backend) {
	bestCost := 0.0
	for index := range min(sampleCount, len(candidates)) {
		otherIndex := index + random.IntN(len(candidates)-index)
		candidates[index], candidates[otherIndex] = candidates[otherIndex], candidates[index]
		if cost := computeCost(candidates[index]); best == nil || cost < bestCost {
			best, bestCost = candidates[index], cost
		}
	}
	return best
}

const (
	hotQuantile    = 0.84
	probesPerFrame = 3
	probePoolSize  = 16
)

// hotCold is the hot-cold lexicographic rule of Prequal (Wydrowski et al., NSDI 2024): a gateway is
// hot above a quantile of outstanding calls, and the cold one with the lowest latency wins. The pool
// is the most recently probed gateways, the latency is the balancer's score, and a gateway
// leaves the pool when it is chosen.
type hotCold struct {
	client *client
	probed []*balancer.Backend
}

func (p *hotCold) Choose(b *balancer.Balancer, now time.Time, candidates []*balancer.Backend) *balancer.Backend {
	random := p.client.model.random
	chosen := p.chooseFromPool(b, now, candidates)
	if chosen == nil {
		chosen = candidates[random.IntN(len(candidates))]
	}
	p.removeFromPool(chosen)
	for range probesPerFrame {
		target := candidates[random.IntN(len(candidates))]
		p.client.sendProbe(target)
		p.removeFromPool(target)
		p.probed = append(p.probed, target)
	}
	p.probed = slices.Delete(p.probed, 0, max(len(p.probed)-probePoolSize, 0))
	return chosen
}

func (p *hotCold) removeFromPool(backend *balancer.Backend) {
	p.probed = slices.DeleteFunc(p.probed, func(other *balancer.Backend) bool { return other == backend })
}

func (p *hotCold) chooseFromPool(b *balancer.Balancer, now time.Time, candidates []*balancer.Backend) *balancer.Backend {
	pool, callCounts := make([]*balancer.Backend, 0, probePoolSize), make([]int, 0, probePoolSize)
	for _, backend := range p.probed {
		if load, isFresh := backend.Report(now); isFresh && slices.Contains(candidates, backend) {
			pool, callCounts = append(pool, backend), append(callCounts, load.OutstandingCalls+backend.OutstandingCalls())
		}
	}
	if len(pool) < 2 {
		return nil
	}
	slices.Sort(callCounts)
	threshold := callCounts[int(hotQuantile*float64(len(pool)-1))]
	return findMinimum(p.client.model.random, pool, len(pool), func(backend *balancer.Backend) float64 {
		load, _ := backend.Report(now)
		if callCount := load.OutstandingCalls + backend.OutstandingCalls(); callCount > threshold {
			return float64(time.Hour) + float64(callCount)
		}
		return b.ComputeScore(now, backend)
	})
}
