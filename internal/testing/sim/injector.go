package sim

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/kiwave/kvgate/internal/testing/history"
)

// acquireTimeout is how long a fault waits for its preconditions before it is skipped.
const acquireTimeout = 3 * time.Second

// Resources that at most one fault holds. A node's name is one too: it stands for the node's process
// and its disk.
const (
	// resourceClock keeps all clocks but one correct.
	resourceClock = "clock"
	resourceJoin  = "join"
	// resourceSyncedData is held from a loss of synced data until its repair.
	resourceSyncedData = "synced data"
)

// injector runs a schedule's faults concurrently, within the fault assumption of docs/guarantees.md.
type injector struct {
	*Cluster
	recorder    *history.Recorder
	clientHosts []string

	stateMutex    sync.Mutex
	heldResources map[string]bool
	// injectedCounts is by kind, and omits skipped faults.
	injectedCounts map[string]int
	// allowedQuarantineCount is the number of faults after which a node may discard its data.
	allowedQuarantineCount int
	// repairs tracks the goroutines that release resourceSyncedData.
	repairs sync.WaitGroup
}

// activeFault is one fault in progress.
type activeFault struct {
	*injector
	scheduledFault
	index  int
	random *rand.Rand
}

// injectFaults returns when every fault has ended and every node runs again.
func (i *injector) injectFaults(faults []scheduledFault) {
	var group sync.WaitGroup
	for index, fault := range faults {
		group.Go(func() {
			time.Sleep(fault.startAt)
			fault.kind.inject(&activeFault{i, fault, index, rand.New(rand.NewPCG(fault.seed, 0))})
		})
	}
	group.Wait()
	i.Network.Heal()
	i.logger.Info("all faults ended")
	i.recorder.Note("all faults ended")
}

// recordStart notes that the fault takes effect now.
func (f *activeFault) recordStart(targets ...any) {
	description := fmt.Sprintf("fault=%d kind=%s duration=%v targets=%v", f.index, f.kind.name, f.duration, targets)
	f.logger.Info(description)
	f.recorder.Note(description)
	f.stateMutex.Lock()
	defer f.stateMutex.Unlock()
	f.injectedCounts[f.kind.name]++
}

// acquireResources takes all of resources, or none if that is not possible within acquireTimeout.
func (i *injector) acquireResources(resources ...string) bool {
	return pollUntil(acquireTimeout, func() error {
		i.stateMutex.Lock()
		defer i.stateMutex.Unlock()
		if index := slices.IndexFunc(resources, func(resource string) bool { return i.heldResources[resource] }); index >= 0 {
			return fmt.Errorf("resource=%q is held", resources[index])
		}
		for _, resource := range resources {
			i.heldResources[resource] = true
		}
		return nil
	}) == nil
}

func (i *injector) releaseResources(resources ...string) {
	i.stateMutex.Lock()
	defer i.stateMutex.Unlock()
	for _, resource := range resources {
		delete(i.heldResources, resource)
	}
}

// withNodes runs inject while no other fault stops or starts the nodes.
func (f *activeFault) withNodes(names []string, inject func()) {
	if f.acquireResources(names...) {
		defer f.releaseResources(names...)
		f.requireRunning(names)
		f.recordStart(names)
		inject()
	}
}

// requireRunning keeps a restart from hiding that a node stopped itself without a cause.
func (i *injector) requireRunning(names []string) {
	for _, name := range names {
		if process := i.Storage(name); process != nil && process.Err() != nil {
			i.t.Errorf("node=%s stopped itself: %v", name, process.Err())
		}
	}
}

func drawElement[T any](random *rand.Rand, elements []T) T {
	return elements[random.IntN(len(elements))]
}

// drawStorage returns a shard's leader half of the time, and otherwise any storage node.
func (f *activeFault) drawStorage() string {
	name := drawElement(f.random, f.StorageNames())
	if f.random.IntN(2) == 0 {
		if leaderName := selectLeader(f.GetReplicas(drawElement(f.random, f.ListShardIDs()))); leaderName != "" {
			return leaderName
		}
	}
	return name
}

func (f *activeFault) drawZone() []string {
	zone := f.getMachine(f.drawStorage()).zone
	return slices.DeleteFunc(f.StorageNames(), func(name string) bool { return f.getMachine(name).zone != zone })
}

// drawSubset returns one element of names, and each of the others with a probability of a half.
func (f *activeFault) drawSubset(names []string) []string {
	included := drawElement(f.random, names)
	return slices.DeleteFunc(slices.Clone(names), func(name string) bool { return name != included && f.random.IntN(2) == 0 })
}

// drawDataLink returns the two ends of a hop that requests take.
func (f *activeFault) drawDataLink() (caller, callee string) {
	switch f.random.IntN(3) {
	case 0:
		return drawElement(f.random, f.clientHosts), drawElement(f.random, f.GatewayNames())
	case 1:
		return drawElement(f.random, f.GatewayNames()), f.drawStorage()
	default:
		caller = f.drawStorage()
		return caller, drawElement(f.random, excludeNames(f.StorageNames(), caller))
	}
}

func excludeNames(names []string, excluded ...string) []string {
	return slices.DeleteFunc(slices.Clone(names), func(name string) bool { return slices.Contains(excluded, name) })
}
