package sim

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/kiwave/kvgate/internal/backup"
	"github.com/kiwave/kvgate/internal/testing/history"
	"github.com/kiwave/kvgate/internal/wire"
)

// standbySeedOffset gives the second cluster a schedule of its own.
const standbySeedOffset = 1 << 32

// runStandbySchedule seeds a standby and switches over to it during the faults of both clusters. It then switches back, and ends with a
// forced promotion.
func runStandbySchedule(t *testing.T, drawn *schedule) SeedResult {
	schedules := [2]*schedule{drawn, drawSchedule(drawn.options.Seed + standbySeedOffset)}
	schedules[1].options.LogOutput = drawn.options.LogOutput
	if drawn.options.Namespace == nil {
		drawn.options.Namespace = &wire.Namespace{Name: "replicated"}
	}
	audit := newStandbyAudit(NewStandbyPair(Start(t, schedules[0].options), Start(t, schedules[1].options)))
	result, random := SeedResult{Counts: map[string]int{}}, rand.New(rand.NewPCG(drawn.options.Seed, 480))
	stopClients := audit.startClients()
	time.Sleep(2 * time.Second)
	stopWorkers := audit.startWorkers()
	waitForFaults := audit.startFaults(schedules, result.Counts)
	time.Sleep(time.Duration(random.Int64N(int64(faultPhaseDuration))))
	result.Counts["killed_switchovers"] = audit.switchOverWithKills(random, 1)
	waitForFaults()
	stopClients()
	result.Counts["retried_requests"] = audit.verifyEquality(1)

	stopClients = audit.startClients()
	time.Sleep(2 * time.Second)
	result.Counts["killed_switchovers"] += audit.switchOverWithKills(random, 0)
	time.Sleep(2 * time.Second)
	stopClients()
	result.Counts["retried_requests"] += audit.verifyEquality(0)

	stopClients = audit.startClients()
	time.Sleep(drawDuration(random, time.Second, 5*time.Second))
	stopWorkers()
	time.Sleep(time.Second)
	stopClients()
	time.Sleep(wire.DefaultTimeout)
	loss, err := audit.ForcePromotion(t.Context(), 1)
	if err != nil {
		t.Fatalf("force the promotion: %v", err)
	}
	result.Counts["lost_increments"] = audit.checkLoss(1, loss)
	result.Counts["retried_requests"] += audit.retryIncrements(1)
	result.Counts["audited_reads"] = int(audit.readCount.Load())
	for _, cluster := range audit.Clusters {
		cluster.CompareChecksums()
		result.Counts["applied_splits"] += cluster.CountLogs(eventLogTexts["applied_splits"])
		result.Counts["elections"] += cluster.CountLogs(eventLogTexts["elections"])
		if count := cluster.CountLogs(`msg="replica checksum`); count > 0 {
			audit.reportViolation("the controller found %d checksum mismatches", count)
		}
	}
	return result
}

// startFaults leaves out the faults that may end a feed. The result waits until both clusters have recovered, and adds to counts.
func (a *standbyAudit) startFaults(schedules [2]*schedule, counts map[string]int) (wait func()) {
	var group sync.WaitGroup
	var injectors []*injector
	for index, cluster := range a.Clusters {
		// Some faults start clients of their own, whose history is not checked here.
		recorder := history.NewRecorder(history.Options{
			Seed: a.seed, KeyCount: 36, ThinkTime: 40 * time.Millisecond, LargeValueBytes: 8 << 10,
		})
		faults := &injector{
			Cluster: cluster, recorder: recorder, clientHosts: []string{"pair"}, heldResources: map[string]bool{},
			injectedCounts: map[string]int{},
		}
		injectors = append(injectors, faults)
		group.Go(func() {
			faults.injectFaults(slices.DeleteFunc(schedules[index].faults, func(fault scheduledFault) bool {
				return fault.kind.name == diskFillKind.name || fault.kind.name == "clock_step"
			}))
			faults.repairs.Wait()
		})
	}
	a.Clusters[0].t.Cleanup(group.Wait)
	return func() {
		group.Wait()
		for _, faults := range injectors {
			faults.WaitHealthy(recoveryTimeout)
			for name, count := range faults.injectedCounts {
				counts[name] += count
			}
		}
	}
}

// switchOverWithKills repeats the command until it completes. Each run may take a little longer before it is killed.
func (a *standbyAudit) switchOverWithKills(random *rand.Rand, index int) (killCount int) {
	t := a.Clusters[0].t
	deadline := time.Now().Add(5 * time.Minute)
	for limit := 100 * time.Millisecond; ; time.Sleep(drawDuration(random, 0, 3*time.Second)) {
		process, kill := context.WithTimeout(t.Context(), time.Duration(random.Int64N(int64(limit))))
		err := a.SwitchOver(process, index)
		isKilled := process.Err() != nil
		kill()
		switch {
		case err == nil:
			return killCount
		case time.Now().After(deadline), !isKilled && errors.Is(err, backup.ErrRolesChanged):
			t.Fatalf("switch over to cluster %d: %v", index, err)
		case errors.Is(err, backup.ErrRolesChanged):
			killCount++
		}
		if isKilled {
			limit += limit / 3
		}
	}
}

// verifyEquality needs the clients to be stopped, and the workers to run. It returns the number of retried request IDs.
func (a *standbyAudit) verifyEquality(primaryIndex int) (retryCount int) {
	// A write that was sent before its client stopped may still apply.
	time.Sleep(wire.DefaultTimeout)
	retryCount = a.retryIncrements(primaryIndex)
	if err := pollUntil(settleTimeout, func() error {
		time.Sleep(time.Second)
		return a.CompareRows(a.Clusters[0].t.Context())
	}); err != nil {
		a.reportViolation("%v", err)
	}
	a.requireCounters(1 - primaryIndex)
	return retryCount
}
