package health

import (
	"cmp"
	"slices"

	"github.com/cespare/xxhash/v2"
)

// The observers are about observerCount gateways, and at least minObserversPerZone of each zone that has as many.
const observerCount, minObserversPerZone = 15, 5

// SelectObservers returns the zone of each gateway whose verdicts count. Only those probe a suspect, which a whole fleet would
// overload. Gateways and storage nodes each derive the sample from their own list, and a change of the list replaces few members.
func SelectObservers(zoneByAddress map[string]string) map[string]string {
	type candidate struct {
		address string
		hash    uint64
	}
	candidatesByZone, observers := map[string][]candidate{}, map[string]string{}
	for address, zone := range zoneByAddress {
		candidatesByZone[zone] = append(candidatesByZone[zone], candidate{address, xxhash.Sum64String(address)})
	}
	for zone, candidates := range candidatesByZone {
		slices.SortFunc(candidates, func(left, right candidate) int { return cmp.Compare(left.hash, right.hash) })
		for _, selected := range candidates[:min(len(candidates), max(observerCount/len(candidatesByZone), minObserversPerZone))] {
			observers[selected.address] = zone
		}
	}
	return observers
}
