package health

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"
)

func TestObserversAreAStableSampleOfEachZone(t *testing.T) {
	for _, test := range []struct{ gatewayCount, zoneCount, expectedCount int }{{12, 3, 12}, {600, 3, 15}, {600, 1, 15}, {600, 5, 25}} {
		zoneByAddress := map[string]string{}
		for index := range test.gatewayCount {
			zoneByAddress[fmt.Sprint("gateway-", index)] = fmt.Sprint(index % test.zoneCount)
		}
		observers := SelectObservers(zoneByAddress)
		if zones := slices.Compact(slices.Sorted(maps.Values(observers))); len(observers) != test.expectedCount || len(zones) != test.zoneCount {
			t.Errorf("test=%+v: observers=%v", test, observers)
		}
		lost := slices.Min(slices.Collect(maps.Keys(observers)))
		delete(zoneByAddress, lost)
		remaining := SelectObservers(zoneByAddress)
		if maps.DeleteFunc(observers, func(address, _ string) bool { return remaining[address] != "" }); len(observers) != 1 {
			t.Errorf("test=%+v: the loss of address=%s has replaced observers=%v", test, lost, observers)
		}
	}
}

func TestPassiveProberAddsFewProbesToAnOverload(t *testing.T) {
	for slowCount, expectedCount := range map[int]int{1: 3, 40: 20, 120: 0} {
		prober, samples, probeCount := Prober{IsPassive: true}, make([]NodeSample, 120), 0
		for index := range samples {
			if samples[index] = (NodeSample{ID: uint64(index + 1), CallDelay: time.Millisecond}); index < slowCount {
				samples[index].CallDelay = 2 * longDelay
			}
		}
		for now := time.Second; now < 2*time.Second; now += ProbeInterval {
			for _, nodeID := range prober.ScheduleProbes(now, samples, nil) {
				prober.RecordProbe(now, nodeID, true)
				probeCount++
			}
		}
		if probeCount != expectedCount {
			t.Errorf("slow_count=%d: probe_count=%d in a second, expected %d", slowCount, probeCount, expectedCount)
		}
	}
}

func TestPassiveProberProbesOnlyForItsOwnLongWaits(t *testing.T) {
	prober := Prober{IsPassive: true}
	samples := []NodeSample{
		{ID: 1, CallDelay: time.Millisecond}, {ID: 2, CallDelay: time.Millisecond, IsSuspected: true},
		{ID: 3, CallDelay: longDelay - 1}, {ID: 4, CallDelay: longDelay}, {ID: 5, CallDelay: time.Millisecond},
	}
	nodeIDs := prober.ScheduleProbes(time.Second, samples, func(uint64) []uint64 { return []uint64{1, 5} })
	if !slices.Equal(nodeIDs, []uint64{4}) || len(prober.ListVerdicts()) > 0 {
		t.Errorf("probed node_ids=%v with verdicts=%v, expected node 4 and no verdict", nodeIDs, prober.ListVerdicts())
	}
}
