package sim

import (
	"errors"
	"strings"
	"sync/atomic"
	"time"

	"github.com/kiwave/kvgate/internal/ackstate"
	"github.com/kiwave/kvgate/internal/gateway"
	"github.com/kiwave/kvgate/internal/node"
	"github.com/kiwave/kvgate/internal/storage"
	"github.com/kiwave/kvgate/internal/testing/faultfs"
	"github.com/kiwave/kvgate/internal/testing/heapmemory"
)

var errKilled = errors.New("the simulated process was killed")

// machine is the state of a node that outlives its processes.
type machine struct {
	name, zone string
	// disk is nil for a gateway.
	disk        *DiskImage
	clockOffset atomic.Int64
	// witnesses has the memory of the current boot, by node ID.
	witnesses map[uint64]heapmemory.Memory
	// movedAddress is empty until MoveStorage.
	movedAddress string
	// syncHook, if set, runs at the start of each sync.
	syncHook atomic.Pointer[func(path string)]

	// At most one of storage and gateway is set. faults belongs to the most recent storage process.
	storage *node.Storage
	gateway *node.Gateway
	faults  *faultfs.FS
}

func (c *Cluster) getMachine(name string) *machine {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.machines[name]
}

// Storage returns the process of a storage node, or nil after a crash.
func (c *Cluster) Storage(name string) *node.Storage {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.machines[name].storage
}

// Gateway returns the process of a gateway, or nil after a crash.
func (c *Cluster) Gateway(name string) *node.Gateway {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.machines[name].gateway
}

// DiskFaults returns the fault injector of a storage node's process. A restart ends its faults.
// Stalls and latency apply to Pebble's files only with Options.DelaysPebbleSyncs.
func (c *Cluster) DiskFaults(name string) *faultfs.FS {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.machines[name].faults
}

// SetClockOffset sets a storage node's wall clock to the true time plus offset, also across restarts.
func (c *Cluster) SetClockOffset(name string, offset time.Duration) {
	c.logger.Info("set clock offset", "node", name, "offset", offset)
	c.getMachine(name).clockOffset.Store(int64(offset))
}

// Restart crashes the nodes that run, and starts all of them on their disks. If one cannot start,
// the test fails and continues.
func (c *Cluster) Restart(names ...string) {
	c.Crash(names...)
	for _, name := range names {
		c.logger.Info("start", "node", name)
		start := c.startGateway
		if c.Disk(name) != nil {
			start = c.startStorage
		}
		if err := start(c.getMachine(name)); err != nil {
			c.t.Errorf("start node=%s: %v", name, err)
		}
	}
}

func (c *Cluster) startStorage(m *machine) error {
	faults := faultfs.New(c.Disk(m.name))
	faults.SetSyncLatency(c.options.SyncLatency)
	faults.SetDelayFilter(func(path string) bool {
		if hook := m.syncHook.Load(); hook != nil {
			(*hook)(path)
		}
		// Close syncs the unused write-ahead log under Pebble's mutex, where a delay can freeze virtual time.
		return !strings.Contains(path, "/pebble") || c.options.DelaysPebbleSyncs && !strings.HasSuffix(path, ".log")
	})
	// Pebble panics if this sync fails. That stops a real process, but here it would stop all of them.
	faults.SetFailureFilter(func(path string) bool { return !strings.HasSuffix(path, "/pebble") })
	config := node.StorageConfig{ListenAddress: GetAddress(m.name), Config: storage.Config{
		Name: m.name, Zone: m.zone, Address: c.GetAdvertisedAddress(m.name), DataDir: DataDirectory, Seeds: c.listSeeds(),
		CacheBytes: 1 << 20, LogSegmentBytes: 32 << 10, LogRetainBytes: 1 << 20, DiskReserveBytes: DiskReserveBytes, WorkerCount: 2,
		MaxEntryBytes: 3 << 10, CallSampleStride: 1, FS: faults, Network: c.getNetwork(m.name), Logger: c.log.newLogger(m.name),
		OpenWitness: func(nodeID uint64) (ackstate.Memory, error) { return c.getWitnessMemory(m, nodeID), nil },
		WallClock:   func() time.Time { return time.Now().Add(time.Duration(m.clockOffset.Load())) },
	}}
	if c.options.ConfigureStorage != nil {
		c.options.ConfigureStorage(m.name, &config)
	}
	process, err := node.StartStorage(config)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	m.storage, m.faults = process, faults
	return err
}

func (c *Cluster) startGateway(m *machine) error {
	config := node.GatewayConfig{Config: gateway.Config{
		Zone: m.zone, Address: GetAddress(m.name), Seeds: c.listSeeds(), Network: c.getNetwork(m.name), Logger: c.log.newLogger(m.name),
	}}
	if c.options.ConfigureGateway != nil {
		c.options.ConfigureGateway(m.name, &config)
	}
	process, err := node.StartGateway(config)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	m.gateway = process
	return err
}

// listSeeds returns the addresses of the first three storage nodes, which every cluster has.
func (*Cluster) listSeeds() []string {
	return getAddresses([]string{"s0", "s1", "s2"})
}

// Crash kills the processes of nodes at one instant, as SIGKILL does: their ports refuse connections,
// and unsynced writes and witnesses stay in memory.
func (c *Cluster) Crash(names ...string) {
	for _, name := range names {
		if c.Storage(name) != nil || c.Gateway(name) != nil {
			c.logger.Info("crash", "node", name)
			c.Network.Crash(name)
		}
	}
	c.stopProcesses(names)
}

// CutPower stops nodes at one instant. Their peers see silence, and each disk keeps a seeded fraction
// of its unsynced writes.
func (c *Cluster) CutPower(names ...string) {
	for _, name := range names {
		c.disconnectAndCloneDisk(name)
	}
	c.stopProcesses(names)
}

// CutPowerDuringSync is CutPower at the start of the syncCount-th next sync of a path that contains
// pathPart, or after timeout. It reports whether that sync came first.
func (c *Cluster) CutPowerDuringSync(name, pathPart string, syncCount int, timeout time.Duration) bool {
	var remainingCount atomic.Int64
	remainingCount.Store(int64(syncCount))
	isCut := make(chan struct{})
	hook := func(path string) {
		if strings.Contains(path, pathPart) && remainingCount.Add(-1) == 0 {
			c.logger.Info("sync interrupted", "node", name, "path", path)
			c.disconnectAndCloneDisk(name)
			close(isCut)
		}
	}
	m := c.getMachine(name)
	m.syncHook.Store(&hook)
	defer m.syncHook.Store(nil)
	select {
	case <-isCut:
	case <-time.After(timeout):
		if remainingCount.Swap(0) > 0 {
			c.CutPower(name)
			return false
		}
		<-isCut
	}
	c.stopProcesses([]string{name})
	return true
}

// disconnectAndCloneDisk disconnects first, so that nothing which the old process syncs after the
// clone can be acknowledged.
func (c *Cluster) disconnectAndCloneDisk(name string) {
	c.Network.CrashSilently(name)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	survivalPercent := []int{0, 0, 30, 70, 100}[c.random.IntN(5)]
	c.logger.Info("cut power", "node", name, "survival_percent", survivalPercent)
	if m := c.machines[name]; m.disk != nil {
		m.disk, m.witnesses = m.disk.clone(survivalPercent, c.random.Uint64()), nil
	}
}

// stopProcesses ends the goroutines of disconnected processes, whose syncs no longer take effect.
func (c *Cluster) stopProcesses(names []string) {
	for _, name := range names {
		if faults := c.DiskFaults(name); faults != nil {
			faults.FailSyncs(errKilled)
			faults.Resume()
			faults.SetReadLatency(0)
		}
	}
	for _, name := range names {
		c.mutex.Lock()
		m := c.machines[name]
		storageProcess, gatewayProcess := m.storage, m.gateway
		m.storage, m.gateway = nil, nil
		c.mutex.Unlock()
		// Errors are the result of the injected failures.
		if storageProcess != nil {
			_ = storageProcess.Close()
		}
		if gatewayProcess != nil {
			_ = gatewayProcess.Close()
		}
	}
}
