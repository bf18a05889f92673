package sim

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"golang.org/x/time/rate"

	"github.com/kiwave/kvgate/client"
	"github.com/kiwave/kvgate/internal/node"
	"github.com/kiwave/kvgate/internal/wire"
)

const (
	// lastingFaultSeedStride makes one seed in this many end with a lasting fault.
	lastingFaultSeedStride = 4
	slowSnapshotLinkKind   = "slow_snapshot_link"
	// slowLinkBytesPerSecond is well above the clients' writes, and one large row takes over 5 s.
	slowLinkBytesPerSecond, largeRowBytes = 192 << 10, 1 << 20
	linkBurstBytes                        = 1500
)

// listLastingKinds returns the faults that full replication and service must not wait for: they end only after both have
// returned. They follow the other faults, beside which a repair may be impossible.
func listLastingKinds(limiters *linkLimiters) []faultKind {
	return []faultKind{
		{name: slowSnapshotLinkKind, inject: func(f *activeFault) { f.wipeDiskBehindSlowLink(limiters) }},
		{name: "faulty_spare", inject: (*activeFault).loseNodeBesideFaultySpare},
		{name: "dead_drained_node", inject: (*activeFault).loseNodeAfterDrainedNode},
		{name: "full_node_beside_added", inject: (*activeFault).addNodesBesideFullNode},
	}
}

// linkLimiters has a *rate.Limiter for the inbound bytes of each storage node, by name.
type linkLimiters struct{ byName sync.Map }

func (l *linkLimiters) getLimiter(name string) *rate.Limiter {
	limiter, _ := l.byName.LoadOrStore(name, rate.NewLimiter(rate.Inf, linkBurstBytes))
	return limiter.(*rate.Limiter)
}

func (s *schedule) drawLastingFault(random *rand.Rand) {
	if random.IntN(lastingFaultSeedStride) != 0 {
		return
	}
	limiters := &linkLimiters{}
	kind := drawElement(random, listLastingKinds(limiters))
	s.lastingFault = scheduledFault{kind: &kind, duration: drawDuration(random, 50*time.Millisecond, 6*time.Second), seed: random.Uint64()}
	if configure := s.options.ConfigureStorage; kind.name == slowSnapshotLinkKind {
		s.options.ConfigureStorage = func(name string, config *node.StorageConfig) {
			configure(name, config)
			config.Network = NewThrottledNetwork(config.Network, limiters.getLimiter(name))
		}
	}
}

// injectLastingFault requires a healthy cluster, and leaves one.
func (i *injector) injectLastingFault(drawn *schedule) {
	fault := drawn.lastingFault
	if fault.kind == nil {
		return
	}
	i.repairs.Wait()
	i.undrainNodes()
	i.WaitHealthy(recoveryTimeout)
	fault.kind.inject(&activeFault{i, fault, len(drawn.faults), rand.New(rand.NewPCG(fault.seed, 0))})
	i.WaitHealthy(recoveryTimeout)
}

// undrainNodes uses IDs, because a node that has rejoined empty at another address shares its name with its former identity.
func (i *injector) undrainNodes() {
	for _, name := range i.StorageNames() {
		i.WaitUntil(recoveryTimeout, func() error {
			report, err := i.GetReport(name)
			if err != nil {
				return err
			}
			nodeID := fmt.Sprintf("%016x", report.GetNode().GetId())
			return i.Administer(&wire.ClusterAdminRequest{Action: &wire.ClusterAdminRequest_UndrainNode{UndrainNode: nodeID}})
		})
	}
}

// requireRepair waits for full replication, and then for service.
func (i *injector) requireRepair() {
	if err := pollUntil(repairTimeout, i.CheckHealthy); err != nil {
		i.logReplicas()
		i.t.Fatalf("the cluster did not recover during a lasting fault: %v", err)
	}
	i.requireService()
}

// putLargeRow makes syncs instant meanwhile, because the row takes hundreds of the simulation's small entries and segments.
func (f *activeFault) putLargeRow() {
	for _, name := range f.StorageNames() {
		f.DiskFaults(name).SetSyncLatency(0)
		defer f.DiskFaults(name).SetSyncLatency(f.options.SyncLatency)
	}
	writer, value := f.NewClient("large-row-writer"), make([]byte, largeRowBytes)
	for index := range value {
		value[index] = byte(f.random.Uint32())
	}
	f.WaitUntil(recoveryTimeout, func() error {
		ctx, cancel := context.WithTimeout(f.t.Context(), recoveryTimeout)
		defer cancel()
		_, err := writer.Put(ctx, client.Key{Partition: "large-row"}, value)
		return err
	})
}

func (f *activeFault) wipeDiskBehindSlowLink(limiters *linkLimiters) {
	f.putLargeRow()
	f.WaitHealthy(recoveryTimeout)
	name := f.drawStorage()
	f.recordStart(name)
	f.CutPower(name)
	limiters.getLimiter(name).SetLimit(slowLinkBytesPerSecond)
	defer limiters.getLimiter(name).SetLimit(rate.Inf)
	time.Sleep(f.duration)
	f.RestartWithEmptyDisk(name)
	f.requireRepair()
}

// IsIncomingFile reports whether path belongs to a snapshot in transfer.
func IsIncomingFile(path string) bool { return strings.Contains(path, "/incoming/") }

// loseNodeBesideFaultySpare makes the spare the preferred target, by stopping a node of its zone.
func (f *activeFault) loseNodeBesideFaultySpare() {
	names := f.StorageNames()
	spare := f.AddStorage()
	f.DiskFaults(spare).SetFailureFilter(IsIncomingFile)
	f.DiskFaults(spare).FailSyncs(syscall.EDQUOT)
	f.WaitHealthy(recoveryTimeout)
	lost := drawElement(f.random, slices.DeleteFunc(names, func(name string) bool { return f.getMachine(name).zone != f.getMachine(spare).zone }))
	f.recordStart(spare, lost)
	f.Crash(lost)
	time.Sleep(f.duration)
	f.AddStorage()
	f.requireRepair()
	f.DiskFaults(spare).FailSyncs(nil)
	f.Restart(lost)
}

// loseNodeAfterDrainedNode stops the first node during its drain or after it.
func (f *activeFault) loseNodeAfterDrainedNode() {
	names := f.StorageNames()
	drained := drawElement(f.random, names)
	lost := drawElement(f.random, excludeNames(names, drained))
	f.addNodeToEachZone()
	f.WaitHealthy(recoveryTimeout)
	f.recordStart(drained, lost)
	f.WaitUntil(recoveryTimeout, func() error {
		return f.Administer(&wire.ClusterAdminRequest{Action: &wire.ClusterAdminRequest_DrainNode{DrainNode: drained}})
	})
	time.Sleep(f.duration)
	for _, name := range []string{drained, lost} {
		f.Crash(name)
		f.requireRepair()
	}
	f.Restart(drained, lost)
}

func (f *activeFault) addNodesBesideFullNode() {
	name := f.drawStorage()
	f.recordStart(name)
	// The space that the node frees goes to another program.
	fillAndCheck := func(check func() error) func() error {
		return func() error {
			f.DiskFaults(name).SetFreeBytes(DiskReserveBytes / 10)
			return check()
		}
	}
	filledAt := time.Now()
	f.WaitUntil(repairTimeout, fillAndCheck(func() error {
		if report, err := f.GetReport(name); err != nil || !report.DiskExhausted || time.Since(filledAt) < f.duration {
			return fmt.Errorf("node=%s has not been exhausted for duration=%v", name, f.duration)
		}
		return nil
	}))
	f.addNodeToEachZone()
	f.WaitUntil(repairTimeout, fillAndCheck(f.CheckHealthy))
	f.requireService()
	f.DiskFaults(name).SetFreeBytes(-1)
}

func (i *injector) addNodeToEachZone() {
	for range ZoneCount {
		i.AddStorage()
	}
}
