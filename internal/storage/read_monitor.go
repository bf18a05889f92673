package storage

import (
	"math/bits"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A readMonitor finds the age of the oldest disk read in progress, without a lock or a clock reading per read. Reads
// count themselves in the current one of two epochs, and sampleAge starts the next when the previous one has none left.
type readMonitor struct {
	epoch      atomic.Uint32
	readCounts [2]atomic.Int64
	// epochStartedAt belongs to the caller of sampleAge.
	epochStartedAt time.Duration
	// onRead runs at the start of each read, which countReads then includes. It may be nil.
	onRead func()
}

// sampleAge returns a lower bound of the oldest read's age, which is 0 unless a read has lasted since an earlier call.
func (m *readMonitor) sampleAge(now time.Duration) time.Duration {
	previous := m.epoch.Load() ^ 1
	if m.readCounts[previous].Load() > 0 {
		return now - m.epochStartedAt
	}
	m.epoch.Store(previous)
	m.epochStartedAt = now
	return 0
}

// startRead returns the counter that the end of the read must decrement.
func (m *readMonitor) startRead() *atomic.Int64 {
	readCount := &m.readCounts[m.epoch.Load()]
	if readCount.Add(1); m.onRead != nil {
		m.onRead()
	}
	return readCount
}

// countReads returns the number of reads in progress. Those that the page cache answers are too short to count often.
func (m *readMonitor) countReads() int64 { return m.readCounts[0].Load() + m.readCounts[1].Load() }

// runReadProbes reads from the tables while a peer's disk is slow. A node judges its reads by those of its peers, and
// a follower may otherwise make none.
func (n *Node) runReadProbes() {
	const interval, minPeerBlockedTime = 250 * time.Millisecond, 25 * time.Millisecond
	for probeCount := uint64(0); n.scope.Sleep(interval); probeCount++ {
		hasSlowPeer := false
		for _, remote := range n.peers.List() {
			state := remote.GetState()
			hasSlowPeer = hasSlowPeer || state.IsLive && state.Health.PeakBlockedTime >= minPeerBlockedTime
		}
		members := n.replicas.GetTable().ByHash
		if !hasSlowPeer || len(members) == 0 {
			continue
		}
		// The golden ratio spreads the probes over the shard, so that the block cache answers few.
		hashRange := members[probeCount%uint64(len(members))].GetDescriptor().GetHashRange()
		offset, _ := bits.Mul64(probeCount*0x9e3779b97f4a7c15, hashRange.GetLast()-hashRange.GetFirst())
		if err := n.store.ReadRowAt(hashRange.GetFirst() + offset); err != nil {
			n.scope.Fail(err)
		}
	}
}

// A readMonitorFS reports the opening and the reads of tables to monitor. It is not for the Raft log, which
// reads a whole segment in one call.
type readMonitorFS struct {
	vfs.FS
	monitor *readMonitor
}

func (fs readMonitorFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	defer fs.monitor.startRead().Add(-1)
	file, err := fs.FS.Open(name, options...)
	if err != nil {
		return nil, err
	}
	return monitoredFile{file, fs.monitor}, nil
}

func (fs readMonitorFS) Unwrap() vfs.FS { return fs.FS }

type monitoredFile struct {
	vfs.File
	monitor *readMonitor
}

func (f monitoredFile) ReadAt(buffer []byte, offset int64) (int, error) {
	defer f.monitor.startRead().Add(-1)
	return f.File.ReadAt(buffer, offset)
}
