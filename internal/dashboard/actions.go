package dashboard

import (
	"cmp"
	"maps"
	"slices"

	"github.com/kiwave/kvgate/internal/wire"
)

type actionRates struct {
	// StartedPerSecond includes the refused actions.
	StartedPerSecond float64 `json:"started_per_second"`
	RefusedPerSecond float64 `json:"refused_per_second"`
}

type tenantActions struct {
	Tenant string `json:"tenant"`
	// IsRemainder marks the sum of the tenants that are not listed.
	IsRemainder bool `json:"is_remainder"`
	actionRates
}

func (r actionRates) addRates(other actionRates, weight float64) actionRates {
	return actionRates{r.StartedPerSecond + weight*other.StartedPerSecond, r.RefusedPerSecond + weight*other.RefusedPerSecond}
}

func sumActionRates(reports []*wire.Telemetry) map[tenantKey]actionRates {
	sums := map[tenantKey]actionRates{}
	for _, report := range reports {
		for _, count := range report.GetActions() {
			key := tenantKey{string(count.Tenant), count.IsRemainder}
			sums[key] = sums[key].addRates(actionRates{computeRate(report, count.StartedCount), computeRate(report, count.RefusedCount)}, 1)
		}
	}
	return sums
}

// listActions returns the tenants with the most refused actions and then, if there are others, their sum.
func (t *recentTraffic) listActions() []tenantActions {
	means := map[tenantKey]actionRates{}
	for _, round := range t.rounds {
		for key, rates := range round.actions {
			means[key] = means[key].addRates(rates, 1/float64(len(t.rounds)))
		}
	}
	listed, remainder := []tenantActions{}, actionRates{}
	for _, key := range slices.SortedFunc(maps.Keys(means), func(a, b tenantKey) int {
		return cmp.Or(cmp.Compare(means[b].RefusedPerSecond, means[a].RefusedPerSecond),
			cmp.Compare(means[b].StartedPerSecond, means[a].StartedPerSecond), cmp.Compare(a.name, b.name))
	}) {
		if len(listed) < maxListedTenants && !key.isRemainder {
			listed = append(listed, tenantActions{Tenant: escapeText(key.name), actionRates: means[key]})
		} else {
			remainder = remainder.addRates(means[key], 1)
		}
	}
	if remainder != (actionRates{}) {
		listed = append(listed, tenantActions{IsRemainder: true, actionRates: remainder})
	}
	return listed
}
