package sim

import (
	"math/rand/v2"
	"syscall"
	"time"
)

// failingNodeSeedStride makes one seed in this many have each of failingNodeKinds.
const failingNodeSeedStride = 6

// failingNodeKinds leave a node answering heartbeats. Slow reads are not among them: an ingestion reads under
// Pebble's mutex, where a delay would freeze virtual time.
var failingNodeKinds = []faultKind{
	{name: "deleted_directory", inject: (*activeFault).deleteDirectory},
	{name: "no_inodes", inject: (*activeFault).exhaustInodes},
	{name: "crash_loop", inject: (*activeFault).crashRepeatedly},
	{name: "slow_syncs_everywhere", inject: (*activeFault).slowDownAllSyncs},
}

func (s *schedule) drawFailingNodes(random *rand.Rand) {
	for index := range failingNodeKinds {
		if random.IntN(failingNodeSeedStride) == 0 {
			s.faults = append(s.faults, scheduledFault{
				kind: &failingNodeKinds[index], startAt: drawDuration(random, time.Second, faultPhaseDuration),
				duration: drawDuration(random, time.Second, 6*time.Second), seed: random.Uint64(),
			})
		}
	}
}

func (f *activeFault) deleteDirectory() {
	f.loseIdentity(func(name string) {
		// The store may miss a file before the node does.
		f.stateMutex.Lock()
		f.allowedQuarantineCount++
		f.stateMutex.Unlock()
		deleted := f.Storage(name).Node()
		if err := f.Disk(name).RemoveAll(DataDirectory + "/node"); err != nil {
			f.t.Errorf("delete the directory of node=%s: %v", name, err)
		}
		time.Sleep(f.duration)
		if deleted != nil && deleted.Err() == nil {
			f.t.Errorf("node=%s still runs %v after its directory was deleted", name, f.duration)
		}
		// A node that has reopened has a new identity, which may be a voter. An empty disk would be a second loss.
		if current := f.Storage(name).Node(); current != nil && current != deleted {
			f.Restart(name)
		} else {
			f.RestartWithEmptyDisk(name)
		}
	})
}

// exhaustInodes restarts the node only if it has exited, as a process supervisor would.
func (f *activeFault) exhaustInodes() {
	name := f.drawStorage()
	f.withNodes([]string{name}, func() {
		f.DiskFaults(name).FailCreates(syscall.ENOSPC)
		time.Sleep(f.duration)
		f.DiskFaults(name).FailCreates(nil)
		time.Sleep(500 * time.Millisecond)
		if f.Storage(name).Err() != nil {
			f.Restart(name)
		}
	})
}

func (f *activeFault) crashRepeatedly() {
	name := f.drawStorage()
	f.withNodes([]string{name}, func() {
		const exitCount = 6
		for range exitCount {
			f.Crash(name)
			time.Sleep(f.duration / exitCount / 2)
			f.Restart(name)
			time.Sleep(f.duration / exitCount / 2)
		}
	})
}

// slowDownAllSyncs does not hold the nodes, so that other faults cause elections.
func (f *activeFault) slowDownAllSyncs() {
	latency := drawDuration(f.random, 100*time.Millisecond, time.Second)
	f.recordStart(latency)
	for _, name := range f.StorageNames() {
		if faults := f.DiskFaults(name); faults != nil {
			faults.SetSyncLatency(latency)
			defer faults.SetSyncLatency(f.options.SyncLatency)
		}
	}
	time.Sleep(f.duration)
}
