package dashboard

import (
	"cmp"
	"maps"
	"slices"

	"github.com/kiwave/kvgate/internal/wire"
)

const (
	// recentRoundCount is the number of rounds that the tables average, so that their rows hold still.
	recentRoundCount = 10
	maxListedTenants = 10
)

// recentTraffic holds the fleet's refusals and partition samples of the last rounds.
type recentTraffic struct {
	rounds []trafficRound
}

type trafficRound struct {
	// refusals has calls per second.
	refusals     map[refusalKey]float64
	calls, bytes partitionRates
	tenants      map[tenantKey]*tenantTraffic
	actions      map[tenantKey]actionRates
	prefixes     map[prefixKey]*prefixTraffic
}

type refusalKey struct {
	tenantKey
	cause string
}

type tenantKey struct {
	name        string
	isRemainder bool
}

type tenantRefusals struct {
	Tenant string `json:"tenant"`
	// IsRemainder marks the sum of the tenants that are not listed.
	IsRemainder bool               `json:"is_remainder"`
	PerSecond   float64            `json:"per_second"`
	Causes      map[string]float64 `json:"causes"`
}

func (t *recentTraffic) addRound(reports []*wire.Telemetry) {
	round := trafficRound{refusals: map[refusalKey]float64{}, actions: sumActionRates(reports)}
	round.prefixes = sumPrefixTraffic(reports)
	round.calls, round.bytes = sumPartitionRates(reports)
	round.tenants = sumTenantTraffic(reports)
	for _, report := range reports {
		for _, refusal := range report.GetRefusals() {
			round.refusals[refusalKey{tenantKey{string(refusal.Tenant), refusal.IsRemainder}, refusal.Cause}] += computeRate(report, refusal.CallCount)
		}
	}
	if len(t.rounds) == recentRoundCount {
		t.rounds = slices.Delete(t.rounds, 0, 1)
	}
	t.rounds = append(t.rounds, round)
}

// listRefusals returns the most refused tenants and then, if there are others, their sum.
func (t *recentTraffic) listRefusals() []tenantRefusals {
	rows := map[tenantKey]*tenantRefusals{}
	for _, round := range t.rounds {
		for key, perSecond := range round.refusals {
			if rows[key.tenantKey] == nil {
				rows[key.tenantKey] = &tenantRefusals{Tenant: escapeText(key.name), IsRemainder: key.isRemainder, Causes: map[string]float64{}}
			}
			rows[key.tenantKey].addCause(key.cause, perSecond/float64(len(t.rounds)))
		}
	}
	listed, remainder := []tenantRefusals{}, tenantRefusals{IsRemainder: true, Causes: map[string]float64{}}
	for _, row := range slices.SortedFunc(maps.Values(rows), func(a, b *tenantRefusals) int {
		return cmp.Or(cmp.Compare(b.PerSecond, a.PerSecond), cmp.Compare(a.Tenant, b.Tenant))
	}) {
		if len(listed) < maxListedTenants && !row.IsRemainder {
			listed = append(listed, *row)
			continue
		}
		for cause, perSecond := range row.Causes {
			remainder.addCause(cause, perSecond)
		}
	}
	if len(remainder.Causes) > 0 {
		listed = append(listed, remainder)
	}
	return listed
}

func (r *tenantRefusals) addCause(cause string, perSecond float64) {
	r.PerSecond += perSecond
	r.Causes[cause] += perSecond
}
