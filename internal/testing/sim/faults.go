package sim

import (
	"context"
	"syscall"
	"time"

	"github.com/kiwave/kvgate/internal/wire"
)

const (
	maxStorageCount = 6
	// maxClockReadingAge is how long a peer can use a wrong clock reading after the clock is corrected:
	// the heartbeat timeout plus the peer timeout. Until then, that clock counts as wrong.
	maxClockReadingAge = 2250 * time.Millisecond
)

type faultKind struct {
	name   string
	weight int
	// inject returns when the fault has ended or was skipped.
	inject func(*activeFault)
}

var faultKinds = []faultKind{
	{"crash", 3, func(f *activeFault) { f.stopNodes(f.Crash, f.drawStorage()) }},
	{"power_loss", 3, func(f *activeFault) { f.stopNodes(f.CutPower, f.drawStorage()) }},
	{"power_loss_during_sync", 3, (*activeFault).cutPowerDuringSync},
	{"zone_power_loss", 1, func(f *activeFault) { f.stopNodes(f.CutPower, f.drawZone()...) }},
	{"total_power_loss", 1, func(f *activeFault) { f.stopNodes(f.CutPower, f.NodeNames()...) }},
	{"pause", 2, func(f *activeFault) { f.pauseHost(f.drawStorage()) }},
	{"partition", 3, (*activeFault).partitionStorage},
	{"one_way_partition", 2, (*activeFault).blockOneWay},
	{"lost_responses", 2, (*activeFault).loseResponses},
	{"delayed_requests", 2, (*activeFault).delayRequests},
	{"slow_link", 1, (*activeFault).slowLink},
	{"old_disk", 3, (*activeFault).restoreOldDisk},
	{"empty_disk", 1, (*activeFault).wipeDisk},
	{"corrupt_file", 1, (*activeFault).corruptFile},
	{"disk_stall", 2, (*activeFault).stallDisk},
	{"disk_full", 1, (*activeFault).fillDisks},
	{"sync_error", 1, (*activeFault).failSyncs},
	{"clock_step", 2, (*activeFault).stepClock},
	{"gateway_crash", 1, func(f *activeFault) { f.stopNodes(f.Crash, drawElement(f.random, f.GatewayNames())) }},
	{"gateway_shutdown", 1, func(f *activeFault) { f.stopNodes(f.shutDownGateway, drawElement(f.random, f.GatewayNames())) }},
	{"gateway_pause", 1, func(f *activeFault) { f.pauseHost(drawElement(f.random, f.GatewayNames())) }},
	{"drain", 3, (*activeFault).drainNode},
	{"join", 1, (*activeFault).joinNode},
	{"power_loss_during_stall", 2, (*activeFault).cutPowerDuringStall},
	{"old_disk_with_lagging_follower", 2, (*activeFault).offerVoteToLaggingFollower},
	{"old_disk_without_reboot", 2, (*activeFault).restoreOldDiskWithoutReboot},
	{restartBesideDeadNodeKind, 2, func(f *activeFault) { f.restartBesideDeadNode(f.sleepForDuration) }},
	{changedAddressesKind, 1, func(f *activeFault) { f.changeAddresses(f.sleepForDuration) }},
	{"all_gateways_crash", 1, (*activeFault).crashGatewaysWithUndeliveredResponses},
	{droppedFlowsKind, 1, (*activeFault).dropFlows},
	{groupedPartitionKind, 1, (*activeFault).partitionGatewaysWithStorage},
	{"isolated_leader_with_clients", 1, (*activeFault).isolateLeaderWithClients},
}

// stopNodes restarts the nodes in random order, because they do not boot at one instant.
func (f *activeFault) stopNodes(stop func(...string), names ...string) {
	f.withNodes(names, func() {
		stop(names...)
		time.Sleep(f.duration - 50*time.Millisecond)
		for _, index := range f.random.Perm(len(names)) {
			f.Restart(names[index])
		}
	})
}

func (f *activeFault) cutPowerDuringSync() {
	f.stopNodes(func(names ...string) {
		pathPart := drawElement(f.random, []string{"/log", "/log", "/pebble", "MANIFEST", "/incoming", "/identity"})
		f.CutPowerDuringSync(names[0], pathPart, 1+f.random.IntN(4), 2*time.Second)
	}, f.drawStorage())
}

func (f *activeFault) shutDownGateway(names ...string) {
	ctx, cancel := context.WithTimeout(f.t.Context(), time.Second)
	defer cancel()
	_ = f.Gateway(names[0]).Shutdown(ctx) // Other faults can make the drain time out.
	f.Crash(names...)
}

func (f *activeFault) pauseHost(name string) {
	f.recordStart(name)
	f.Network.Pause(name)
	time.Sleep(f.duration)
	f.Network.Resume(name)
}

// blockLinks holds the bytes from each of senders to each of receivers until the result is called.
func (f *activeFault) blockLinks(senders, receivers []string) (unblock func()) {
	forEachLink(senders, receivers, f.Network.Block)
	return func() { forEachLink(senders, receivers, f.Network.Unblock) }
}

// partitionStorage may leave gateways on both sides, where they reach a deposed leader.
func (f *activeFault) partitionStorage() {
	left := []string{f.drawStorage()}
	if f.random.IntN(4) == 0 {
		left = f.drawZone()
	}
	right := excludeNames(f.StorageNames(), left...)
	switch f.random.IntN(4) {
	case 0:
		right = f.drawSubset(right)
	case 1:
		right = append(right, f.GatewayNames()...)
	case 2:
		left = append(left, drawElement(f.random, f.GatewayNames()))
	}
	f.recordStart(left, right)
	defer f.blockLinks(left, right)()
	defer f.blockLinks(right, left)()
	time.Sleep(f.duration)
}

func (f *activeFault) blockOneWay() {
	senders := []string{f.drawStorage()}
	receivers := f.drawSubset(excludeNames(f.NodeNames(), senders...))
	if f.random.IntN(2) == 0 {
		senders, receivers = receivers, senders
	}
	f.recordStart(senders, receivers)
	defer f.blockLinks(senders, receivers)()
	time.Sleep(f.duration)
}

// loseResponses repeatedly holds a link's responses and then resets its connections.
func (f *activeFault) loseResponses() {
	caller, callee := f.drawDataLink()
	f.recordStart(caller, callee)
	for deadline := time.Now().Add(f.duration); time.Now().Before(deadline); {
		unblock := f.blockLinks([]string{callee}, []string{caller})
		time.Sleep(drawDuration(f.random, time.Millisecond, 300*time.Millisecond))
		f.Network.ResetConnections(caller, callee)
		unblock()
		time.Sleep(drawDuration(f.random, 10*time.Millisecond, 500*time.Millisecond))
	}
}

// delayRequests delivers requests after their retries on other links, as late duplicates.
func (f *activeFault) delayRequests() {
	caller, callee := f.drawDataLink()
	f.recordStart(caller, callee)
	defer f.blockLinks([]string{caller}, []string{callee})()
	time.Sleep(f.duration)
}

func (f *activeFault) slowLink() {
	from, to := f.drawDataLink()
	f.recordStart(from, to)
	f.Network.SetLinkLatency(from, to, drawDuration(f.random, 20*time.Millisecond, 300*time.Millisecond), 100*time.Millisecond)
	time.Sleep(f.duration)
	f.Network.SetLinkLatency(from, to, f.options.NetworkLatency, f.options.NetworkJitter)
}

// stallDisk does not hold the node, so that a power loss can discard what the stall has delayed.
func (f *activeFault) stallDisk() {
	name := f.drawStorage()
	if faults := f.DiskFaults(name); faults != nil {
		f.recordStart(name)
		faults.Stall()
		time.Sleep(f.duration)
		faults.Resume()
	}
}

// fillDisks restarts a node only if a write has failed, as a process supervisor would.
func (f *activeFault) fillDisks() {
	names := f.drawSubset(f.StorageNames())
	f.withNodes(names, func() {
		for _, name := range names {
			f.DiskFaults(name).SetFreeBytes(drawElement(f.random, []int64{DiskReserveBytes / 2, DiskReserveBytes / 8, 8 << 10, 0}))
		}
		time.Sleep(f.duration)
		for _, name := range names {
			f.DiskFaults(name).SetFreeBytes(-1)
		}
		time.Sleep(500 * time.Millisecond)
		for _, name := range names {
			if f.DiskFaults(name).InjectedErrorCount() > 0 && f.Storage(name).Err() != nil {
				f.Restart(name)
			}
		}
	})
}

func (f *activeFault) failSyncs() {
	f.stopNodes(func(names ...string) {
		f.DiskFaults(names[0]).FailSyncs(syscall.EIO)
		time.Sleep(500 * time.Millisecond)
		f.CutPower(names...)
	}, f.drawStorage())
}

func (f *activeFault) stepClock() {
	name := f.drawStorage()
	if !f.acquireResources(resourceClock) {
		return
	}
	defer f.releaseResources(resourceClock)
	offset := drawElement(f.random, []time.Duration{-48 * time.Hour, -time.Hour, -2 * time.Second, 2 * time.Second, time.Hour, 48 * time.Hour})
	f.recordStart(name, offset)
	f.SetClockOffset(name, offset)
	time.Sleep(f.duration)
	f.SetClockOffset(name, 0)
	time.Sleep(maxClockReadingAge)
}

// drainNode leaves the node draining if the second command fails, which the cluster must tolerate.
func (f *activeFault) drainNode() {
	name := f.drawStorage()
	if f.Administer(&wire.ClusterAdminRequest{Action: &wire.ClusterAdminRequest_DrainNode{DrainNode: name}}) == nil {
		f.recordStart(name)
	}
	time.Sleep(f.duration)
	_ = f.Administer(&wire.ClusterAdminRequest{Action: &wire.ClusterAdminRequest_UndrainNode{UndrainNode: name}})
}

// joinNode holds the new name first, so that no other fault stops the node while it starts.
func (f *activeFault) joinNode() {
	if !f.acquireResources(resourceJoin) {
		return
	}
	defer f.releaseResources(resourceJoin)
	if name := formatStorageName(len(f.StorageNames())); len(f.StorageNames()) < maxStorageCount && f.acquireResources(name) {
		defer f.releaseResources(name)
		f.recordStart(name)
		f.AddStorage()
	}
}
