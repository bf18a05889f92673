package admission

import (
	"fmt"
	"math"
	"math/rand/v2"
	"strconv"
	"testing"
	"time"
)

// spreadOverTenants gives each action one of tenantCount tenants.
func spreadOverTenants(tenantCount int) func(*Flow, *rand.Rand) {
	return func(flow *Flow, random *rand.Rand) { flow.Tenant = HashTenant(strconv.Itoa(random.IntN(tenantCount))) }
}

func TestBurstKeepsGoodputAndRecovers(t *testing.T) {
	for _, shape := range []struct {
		load                      float64
		tenantCount, gatewayCount int
	}{{1.2, 1, 4}, {2, 4, 4}, {5, 4, 48}, {10, 1, 48}, {5, 2000, 48}, {5, 400, 600}} {
		t.Run(fmt.Sprintf("%+v", shape), func(t *testing.T) {
			baseline := newSource("", 0.6, 0, 20).editFlow(spreadOverTenants(shape.tenantCount))
			burst := newSource("", shape.load-0.6, 5, 15).editFlow(spreadOverTenants(shape.tenantCount))
			newModel(Config{}, shape.gatewayCount).run(baseline, burst)
			before, during, after := summarize(1, 5, baseline), summarize(5, 15, baseline, burst), summarize(16.25, 20, baseline)
			expectBetween(t, "goodput", during.goodput, 0.9, 1.1)
			expectBetween(t, "broken actions", float64(during.brokenCount), 0, 0)
			expectBetween(t, "success ratio afterwards", after.successRatio, 1, 1)
			expectBetween(t, "p99 afterwards over that before", after.p99Ms/before.p99Ms, 0, 1.5)
		})
	}
}

func TestBurstCollapsesWithoutShedding(t *testing.T) {
	burst := newSource("", 5, 0, 10)
	newModel(Config{Disabled: true}, 4).run(burst)
	expectBetween(t, "goodput", summarize(0, 10, burst).goodput, 0, 0.2)
}

func TestSustainedOverloadDoesNotDrift(t *testing.T) {
	baseline, overload := newSource("", 0.6, 0, 305), newSource("", 2.4, 5, 305)
	newModel(Config{}, 4).run(baseline, overload)
	first, last := summarize(10, 65, baseline, overload), summarize(250, 305, baseline, overload)
	expectBetween(t, "p99 of the last minute over the first", last.p99Ms/first.p99Ms, 0.5, 1.1)
	expectBetween(t, "goodput", last.goodput, 0.9, 1.1)
}

// Each case has a burst that must be shed alone.
func TestBurstSparesOtherFlows(t *testing.T) {
	keep := func(*Flow, *rand.Rand) {}
	startOnFlags := func(flow *Flow, _ *rand.Rand) { flow.Partition = 1 }
	for name, edit := range map[string]struct{ quiet, burst func(*Flow, *rand.Rand) }{
		"4 tenants":      {spreadOverTenants(4), keep},
		"2000 tenants":   {spreadOverTenants(2000), keep},
		"lower priority": {keep, func(flow *Flow, _ *rand.Rand) { flow.Priority = -1 }},
		"hot partition":  {keep, startOnFlags},
		"shared partition": {func(flow *Flow, random *rand.Rand) {
			spreadOverTenants(4)(flow, random)
			startOnFlags(flow, random)
		}, startOnFlags},
	} {
		t.Run(name, func(t *testing.T) {
			quiet, burst := newSource("first", 0.6, 0, 50).editFlow(edit.quiet), newSource("first", 4.4, 30, 50).editFlow(edit.burst)
			newModel(Config{}, 12).run(quiet, burst)
			before, during := summarize(1, 30, quiet), summarize(30, 50, quiet)
			expectBetween(t, "quiet success ratio", during.successRatio, 0.999, 1)
			// One FIFO server without batching is the hardest case. Without protection the ratio is above 6.
			expectBetween(t, "quiet p99 after the first second over that before", summarize(31, 50, quiet).p99Ms/before.p99Ms, 0, 3)
			expectBetween(t, "goodput of the burst", summarize(30, 50, burst).goodput, 0.1, 0.4)
			expectBetween(t, "broken actions", float64(summarize(30, 50, quiet, burst).brokenCount), 0, 0)
		})
	}
}

func TestTenantsShareByWeight(t *testing.T) {
	heavy, light := newSource("heavy", 2, 0, 20), newSource("light", 4, 0, 20)
	m := newModel(Config{}, 4)
	m.controller.SetTenantWeights(map[string]uint32{"heavy": 3})
	m.run(heavy, light)
	expectBetween(t, "goodput of weight 3 over weight 1", summarize(5, 20, heavy).goodput/summarize(5, 20, light).goodput, 2.5, 3.5)
}

func TestFlowThatOnlyClaimsProgressLosesRunningActions(t *testing.T) {
	quiet, claiming := newSource("", 0.5, 0, 20).editFlow(spreadOverTenants(4)), newSource("claiming", 3, 5, 20)
	claiming.claimsInProgress = true
	newModel(Config{}, 4).run(quiet, claiming)
	during := summarize(12, 20, quiet)
	expectBetween(t, "quiet success ratio", during.successRatio, 0.999, 1)
	expectBetween(t, "quiet p99 in ms", during.p99Ms, 0, 200)
}

func TestDelayThatLoadDoesNotCauseRefusesNothing(t *testing.T) {
	for name, disturb := range map[string]func(*model){
		"pause of 100 ms": func(m *model) { m.idleAt = m.now + 100*time.Millisecond },
		"pause of 500 ms": func(m *model) { m.idleAt = m.now + 500*time.Millisecond },
		"5 ms more":       func(m *model) { m.extraDelay = func() time.Duration { return 5 * time.Millisecond } },
		"30 ms more":      func(m *model) { m.extraDelay = func() time.Duration { return 30 * time.Millisecond } },
		"80 ms more":      func(m *model) { m.extraDelay = func() time.Duration { return 80 * time.Millisecond } },
		"120 ms more":     func(m *model) { m.extraDelay = func() time.Duration { return 120 * time.Millisecond } },
		"180 ms more":     func(m *model) { m.extraDelay = func() time.Duration { return 180 * time.Millisecond } },
		"0 to 240 ms more": func(m *model) {
			m.extraDelay = func() time.Duration { return time.Duration(m.random.Int64N(int64(240 * time.Millisecond))) }
		},
		"0 to 100 ms more": func(m *model) {
			m.extraDelay = func() time.Duration { return time.Duration(m.random.Int64N(int64(100 * time.Millisecond))) }
		},
	} {
		t.Run(name, func(t *testing.T) {
			m, steady := newModel(Config{}, 4), newSource("", 0.5, 0, 20)
			m.schedule(8*time.Second, func() { disturb(m) })
			m.run(steady)
			expectBetween(t, "success ratio", summarize(0, 20, steady).successRatio, 1, 1)
		})
	}
}

func TestDelayThatAppearsDuringBurstDoesNotOutlastIt(t *testing.T) {
	m, steady, burst := newModel(Config{}, 4), newSource("", 0.5, 0, 20), newSource("", 3, 5, 10)
	m.schedule(7*time.Second, func() { m.extraDelay = func() time.Duration { return 60 * time.Millisecond } })
	m.run(steady, burst)
	expectBetween(t, "broken actions", float64(summarize(0, 20, steady, burst).brokenCount), 0, 0)
	expectBetween(t, "success ratio afterwards", summarize(13, 20, steady).successRatio, 1, 1)
}

func TestLostCapacityIsShedWithoutSurge(t *testing.T) {
	for _, costFactor := range []float64{1.35, 2, 5} {
		m, steady := newModel(Config{}, 4), newSource("", 0.8, 0, 30)
		m.schedule(5*time.Second, func() { m.costFactor = costFactor })
		m.run(steady)
		after := summarize(12, 30, steady)
		expectBetween(t, "goodput over the remaining capacity", after.goodput*costFactor, 0.9, 1.1)
		expectBetween(t, "p99 in ms", after.p99Ms, 0, 1000)
	}
}

func TestLoadThatGrowsWithinCapacityRefusesNothing(t *testing.T) {
	for _, initialLoad := range []float64{0.01, 0.25} {
		steady, added := newSource("steady", initialLoad, 0, 20), newSource("added", 0.8-initialLoad, 10, 20)
		newModel(Config{}, 4).run(steady, added)
		expectBetween(t, fmt.Sprint("success ratio from load ", initialLoad), summarize(0, 20, steady, added).successRatio, 0.999, 1)
	}
}

func TestStandaloneRequestsOfOnePartitionPassTogetherAndInTurn(t *testing.T) {
	shedding, admittedCount := Shedding{Level: math.Ln2}, 0
	for step := range 100 {
		now := modelEpoch.Add(time.Duration(step) * rankRotationPeriod / 100)
		first := shedding.Refuses(now, &RequestInfo{Flow: Flow{Partition: 7}, ActionID: rand.Uint64(), IsStandalone: true})
		if second := shedding.Refuses(now, &RequestInfo{Flow: Flow{Partition: 7}, ActionID: rand.Uint64(), IsStandalone: true}); first != second {
			t.Fatalf("step=%d: two requests of one partition got different decisions", step)
		} else if !first {
			admittedCount++
		}
	}
	expectBetween(t, "admitted steps of 100", float64(admittedCount), 49, 51)
}

func TestInvalidLevelsFromTheNetworkAreBounded(t *testing.T) {
	flow, notANumber := &Flow{Tenant: 1}, float32(math.NaN())
	key := makeFlowKey(flow.Tenant, flow.getPriorityIndex())
	for _, levels := range [][]float32{nil, {notANumber}, {-1}, {float32(math.Inf(1))}} {
		report := &Report{Keys: []uint64{key}, Levels: levels, CreatedAt: modelEpoch}
		expectBetween(t, fmt.Sprint("level of ", levels), float64(report.Lookup(modelEpoch, flow).Level), 0, maxLevel)
		expectBetween(t, "level of an expired report", float64(report.Lookup(modelEpoch.Add(ReportLifetime), flow).Level), 0, 0)
	}
	expectBetween(t, "offered count", (&RequestInfo{}).estimateOfferedCount(notANumber), 1, 1)
}

func TestShedLevelCacheNeedsTwoGatewaysAndSeparatesHotPartition(t *testing.T) {
	var shedLevels ShedLevelCache
	hot, other := &RequestInfo{Flow: Flow{Tenant: 1, Partition: 7}}, &RequestInfo{Flow: Flow{Tenant: 1, Partition: 8}}
	for _, gateway := range []string{"first", "first", "second"} {
		expectBetween(t, "level before two gateways agree", float64(shedLevels.Lookup(modelEpoch, hot).Level), 0, 0)
		shedLevels.Record(modelEpoch, gateway, hot, Shedding{Level: 3, IsHotPartition: true}, 0)
		shedLevels.Record(modelEpoch, gateway, other, Shedding{}, 0)
	}
	expectBetween(t, "level of the hot partition", float64(shedLevels.Lookup(modelEpoch, hot).Level), 3, 3)
	expectBetween(t, "level of another partition", float64(shedLevels.Lookup(modelEpoch, other).Level), 0, 0)
	expectBetween(t, "faded level", float64(shedLevels.Lookup(modelEpoch.Add(ReportLifetime), hot).Level), 0, 0)
}

// The server has no usual delay to go by, and its delay without load is above the default target.
func TestOverloadFromTheStartKeepsGoodputOverLongRoute(t *testing.T) {
	for _, extraDelay := range []time.Duration{7 * time.Millisecond, 12 * time.Millisecond, 40 * time.Millisecond} {
		m, overload := newModel(Config{}, 4), newSource("", 3, 0, 90)
		m.extraDelay = func() time.Duration { return extraDelay }
		m.run(overload)
		expectBetween(t, fmt.Sprint("goodput with ", extraDelay), summarize(0, 90, overload).goodput, 0.8, 1.1)
	}
}

func TestLongDelayThatLoadDoesNotCauseIsAcceptedAfterOneTrial(t *testing.T) {
	for _, jitter := range []time.Duration{1, 100 * time.Millisecond} {
		m, steady := newModel(Config{}, 4), newSource("", 0.5, 0, 120)
		m.schedule(8*time.Second, func() {
			m.extraDelay = func() time.Duration {
				return 80*time.Millisecond - jitter/2 + time.Duration(m.random.Int64N(int64(jitter)))
			}
		})
		m.run(steady)
		trial := summarize(8, 14, steady)
		expectBetween(t, "success ratio during the trial", trial.successRatio, 0.7, 1)
		expectBetween(t, "broken actions", float64(trial.brokenCount), 0, 0)
		expectBetween(t, "success ratio afterwards", summarize(14, 120, steady).successRatio, 1, 1)
	}
}

func TestBacklogOfPausedClientsIsNoSurge(t *testing.T) {
	for _, pauseStart := range []time.Duration{4 * time.Second, 5 * time.Second, 15 * time.Second} {
		for _, pause := range []time.Duration{50 * time.Millisecond, 200 * time.Millisecond} {
			steady := newSource("", 0.6, 0, 20).editFlow(spreadOverTenants(4))
			steady.pauseStart, steady.pauseEnd = pauseStart, pauseStart+pause
			newModel(Config{}, 4).run(steady)
			expectBetween(t, fmt.Sprintf("success ratio with a pause of %s at %s", pause, pauseStart), summarize(0, 20, steady).successRatio, 1, 1)
		}
	}
}

// A slow server with few requests, a little too much load and a stall now and then must not get used to its queue.
func TestCreepingDelayIsNotLearnedAsUsual(t *testing.T) {
	m, steady := newModel(Config{}, 4), newSource("", 0.105, 0, 300)
	m.costFactor = 10
	for at := 5 * time.Second; at < steady.end; at += 7 * time.Second {
		m.schedule(at, func() { m.idleAt = max(m.idleAt, m.now) + 150*time.Millisecond })
	}
	m.run(steady)
	late := summarize(100, 300, steady)
	expectBetween(t, "goodput over capacity", late.goodput*m.costFactor, 0.85, 1)
	expectBetween(t, "broken actions", float64(late.brokenCount), 0, 0)
	expectBetween(t, "p99 in ms", late.p99Ms, 0, 1500)
}

func TestQueueAtTheCapacityIsNotExcused(t *testing.T) {
	m, steady, burst := newModel(Config{}, 4), newSource("", 1.02, 0, 112), newSource("", 4, 100, 110)
	for at := 5 * time.Second; at < steady.end; at += 7 * time.Second {
		m.schedule(at, func() { m.idleAt = max(m.idleAt, m.now) + 80*time.Millisecond })
	}
	m.run(steady, burst)
	during := summarize(98, 112, steady, burst)
	expectBetween(t, "broken actions", float64(during.brokenCount), 0, 0)
	expectBetween(t, "p99 in ms", during.p99Ms, 0, 1000)
}

func TestLongTimeoutsOfSomeRequestsHardlyRaiseTheLimit(t *testing.T) {
	computeLimit := func(timeouts ...time.Duration) time.Duration {
		controller := New(Config{})
		for index := range 10_000 {
			controller.RecordWork(modelEpoch, &RequestInfo{}, Work{Calls: 1, Timeout: timeouts[index%len(timeouts)]})
		}
		return time.Duration(controller.computeBaseLimitLocked() * float64(time.Second)).Round(time.Millisecond)
	}
	if limit := computeLimit(time.Second, time.Minute); limit > 2*minDelayLimit {
		t.Errorf("limit=%v when half of the timeouts are 1s, expected at most %v", limit, 2*minDelayLimit)
	}
	if limit := computeLimit(32 * time.Second); limit != 500*time.Millisecond {
		t.Errorf("limit=%v with timeouts of 32s, expected 500ms", limit)
	}
}

// An action lasts longer than any time constant of the loop, except that of the flows.
func TestSlowActionsAreAdmittedAtASteadyRate(t *testing.T) {
	m, baseline, burst := newModel(Config{}, 4), newSource("", 0.6, 0, 20), newSource("", 4.4, 5, 20)
	m.stageGap = 100 * time.Millisecond
	m.run(baseline, burst)
	for start := 8.0; start < 19; start++ {
		expectBetween(t, fmt.Sprint("goodput in second ", start), summarize(start, start+1, baseline, burst).goodput, 0.8, 1.2)
	}
}

// No tenant is heavy, and at a high level each of them has few admitted actions.
func TestBurstOfLightTenantsSinglesOutNone(t *testing.T) {
	const tenantCount = 48
	var sources []*source
	for index := range tenantCount {
		sources = append(sources, newSource(strconv.Itoa(index), 0.6/tenantCount, 0, 15), newSource(strconv.Itoa(index), 9.4/tenantCount, 5, 15))
	}
	newModel(Config{}, 4).run(sources...)
	expectBetween(t, "broken actions", float64(summarize(5, 15, sources...).brokenCount), 0, 0)
	for index := range tenantCount {
		expectBetween(t, "goodput over an equal share", tenantCount*summarize(5, 15, sources[2*index:2*index+2]...).goodput, 0.7, 1.3)
	}
}

func TestShortDelayDuringModerateRiseRefusesNothing(t *testing.T) {
	for delayStart := 10*time.Second + 250*time.Millisecond; delayStart < 12*time.Second; delayStart += 250 * time.Millisecond {
		m, steady, added := newModel(Config{}, 4), newSource("", 0.3, 0, 15), newSource("", 0.42, 10, 15)
		m.schedule(delayStart, func() { m.extraDelay = func() time.Duration { return 25 * time.Millisecond } })
		m.schedule(delayStart+60*time.Millisecond, func() { m.extraDelay = func() time.Duration { return 0 } })
		m.run(steady, added)
		expectBetween(t, fmt.Sprint("success ratio with a delay at ", delayStart), summarize(0, 15, steady, added).successRatio, 1, 1)
	}
}

func TestPauseAfterOneLargeRequestRefusesNothing(t *testing.T) {
	for _, sizeBytes := range []int{1 << 20, 4 << 20, 16 << 20} {
		m, steady := newModel(Config{}, 4), newSource("", 0.05, 0, 15).editFlow(spreadOverTenants(4))
		m.costFactor = 10
		m.schedule(10*time.Second, func() {
			m.controller.RecordWork(modelEpoch.Add(m.now), &RequestInfo{Flow: Flow{Tenant: HashTenant("0")}}, Work{Calls: 1, Bytes: sizeBytes})
			m.idleAt = m.now + 300*time.Millisecond
		})
		m.run(steady)
		expectBetween(t, fmt.Sprint("success ratio with size_bytes=", sizeBytes), summarize(0, 15, steady).successRatio, 1, 1)
	}
}

func TestMakeActionIDInvertsTheRank(t *testing.T) {
	for _, rank := range []float64{0, 0.001, 0.5, 1} {
		expectBetween(t, "rank", convertToRank(MakeActionID(rank)), rank-1e-9, rank+1e-9)
	}
}

func TestFlowGrowsByItsAdmittedTrafficWhileWindowsHaveLowWeight(t *testing.T) {
	const actionsPerSecond, actionCost, windowWeight = 200, 50, 0.05
	table, info := flowTable{tenants: map[uint64]*tenantMeter{}}, &RequestInfo{Flow: Flow{Tenant: 1}}
	for range actionsPerSecond * 5 {
		table.record(info, actionCost, 1, windowWeight)
		table.applyDecay(flowDecay{offered: 1, admitted: computeDecay(time.Second/actionsPerSecond, flowTimeConstant), usual: 1}, false)
	}
	flow := table.findTenant(info.Tenant).flows[info.getPriorityIndex()]
	expectBetween(t, "arrival rate over the admitted one", flow.arrivalRate/actionsPerSecond, 0.95, 1.05)
	expectBetween(t, "demand over the admitted one", flow.demand/actionsPerSecond/actionCost, 0.95, 1.05)
}

// The calls of the burst are fewer than the noise of the quiet tenant's, but each of them takes 30 times as long.
func TestBurstOfFewExpensiveCallsIsShed(t *testing.T) {
	m, quiet, burst := newModel(Config{}, 4), newSource("quiet", 0.04, 0, 30), newSource("burst", 0.2, 10, 30)
	m.costFactor, burst.stageCount, burst.callCount, burst.hiddenCallCount, burst.maxOutstandingCount = 10, 4, 1, 29, 300
	m.run(quiet, burst)
	during := summarize(12, 30, quiet)
	expectBetween(t, "quiet success ratio", during.successRatio, 1, 1)
	expectBetween(t, "quiet p99 over that before", during.p99Ms/summarize(1, 10, quiet).p99Ms, 0, 4)
}
