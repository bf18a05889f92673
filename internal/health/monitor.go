package health

import (
	"slices"
	"time"
)

const (
	// CongestionWindow is how long a node stays congested after foreground traffic has waited.
	CongestionWindow = signalWindow / 2
	// saturatedUtilization is the fraction of its CPUs from which a node that sheds load is late because
	// of its load. Its leaderships would take that load with them.
	saturatedUtilization = 0.75
	// minSlowReadFraction is the part of recent time for which a read must have been running too long. It is below
	// the half that applies to fsyncs, because Sample.ReadAge misses the start of each read.
	minSlowReadFraction = 1.0 / 3
)

// Config has the settings of a Monitor.
type Config struct {
	// TickInterval is the period of UpdateStatus. Waits are counted in ticks, so time in which the process
	// did not run is no fault of its disk or of its peers.
	TickInterval time.Duration
	// StallTimeout is the shortest time after which a blocked disk is stalled.
	StallTimeout time.Duration
}

// Sample has a storage node's own signals at one tick.
type Sample struct {
	// SyncAge is the age of the log's running fsync, ReadAge that of the oldest read of a table, and BlockedAge that of
	// the oldest blocked operation other than a read.
	SyncAge, ReadAge, BlockedAge time.Duration
	// QueueDelay is the recent wait of a request, and SheddingAge the time since one was last refused.
	QueueDelay, SheddingAge time.Duration
	// IsDemandSteady means that no more requests are offered than usual.
	IsDemandSteady bool
	// HasQueuedRequests means that a request waits for a worker now. QueueDelay shows that only afterwards.
	HasQueuedRequests bool
	// CPUTime is the CPU time that the process has used, divided by its CPU count.
	CPUTime                      time.Duration
	Space                        SpaceLevel
	HasWritePressure, HasBacklog bool
	// IsDelayedBySnapshots means that requests take longer than they did without snapshots.
	IsDelayedBySnapshots bool
	// GatewayCounts has the number of gateways in each zone. Those without a zone are in zone "".
	GatewayCounts map[string]int
}

// Status is what a node tells its peers about itself.
type Status struct {
	// Condition is the worst of the node's judgements of its disk and its links, and its peers' judgements of it.
	Condition Condition
	// IsStalled makes peers treat the node as failed, although it still answers.
	IsStalled        bool
	Space            SpaceLevel
	HasWritePressure bool
	// MayAwaitRead means that a read was recently slow and that fsyncs are not. Heartbeats omit it.
	MayAwaitRead bool
	// HasBacklog means that compactions were recently well behind.
	HasBacklog bool
	// IsCongested makes the snapshots from and to the node yield.
	IsCongested bool
	// IsOverloaded means that the node recently shed load or was starved of CPU. IsSaturated means that it
	// shed load with its CPUs in use.
	IsOverloaded, IsSaturated bool
	// IsDemandSteady is that of Sample. ArePeersSteady means that it holds for most peers, and heartbeats omit it.
	IsDemandSteady, ArePeersSteady bool
	// SlowSyncPercent is the part of recent time for which an fsync had been running too long.
	SlowSyncPercent uint32
	// PeakBlockedTime is a decaying maximum of the time for which an operation has been blocked.
	PeakBlockedTime time.Duration
	// SyncTime is how long an fsync takes at present; see syncTimer.
	SyncTime time.Duration
	// roundTrips and jitters are the input of ComputeTypicalLink.
	roundTrips, jitters medianPair
	// NeedsFastHeartbeats means that a link has stalled. More round trips, on all links, show sooner whether that
	// is a fault of one node. Heartbeats omit it.
	NeedsFastHeartbeats bool
}

// Peer is what the heartbeats show about a node that shares a shard with this one.
type Peer struct {
	ID, Incarnation uint64
	IsLive          bool
	// Silence is the time since the last heartbeat, and PeakRoundTrip a decaying maximum.
	Silence, PeakRoundTrip time.Duration
	Status                 Status
	// ReportedCondition is the peer's judgement of this node.
	ReportedCondition Condition
	// Link covers this node's heartbeats to the peer, and ReverseStall is the Stall of the peer's to this node.
	Link         LinkDelay
	ReverseStall time.Duration
	// TypicalLink is the peer's Status.ComputeTypicalLink for this node.
	TypicalLink LinkDelay
}

// isRecent includes the peers of a lossy node, which are often not live for a moment.
func (p Peer) isRecent() bool { return p.IsLive || p.Silence < signalWindow }

// Monitor is the health state machine of one storage node. It is not safe for concurrent use.
type Monitor struct {
	config      Config
	status      Status
	disk, links eviction
	peers       map[uint64]*peerRecord

	tickAt, cpuTime, blockedTime, readTime time.Duration
	syncTimer                              syncTimer
	// pressureFreeAt is the latest tick without write pressure.
	pressureFreeAt                                   time.Duration
	slowSyncFraction, slowReadFraction, utilization  float64
	starved, saturated, congested, backlog, slowRead latch
	// fastHeartbeatTime is the level of a leaky bucket.
	fastHeartbeatTime time.Duration
	// referenceRoundTrip is the live peers' typical PeakRoundTrip.
	referenceRoundTrip time.Duration
	delays             []time.Duration
}

// NewMonitor returns the monitor of a healthy node.
func NewMonitor(config Config) *Monitor {
	return &Monitor{config: config, peers: map[uint64]*peerRecord{}}
}

// UpdateStatus takes one tick, and returns the node's status. It does not retain its arguments.
func (m *Monitor) UpdateStatus(now time.Duration, sample Sample, peers []Peer) Status {
	isStarved := m.observeLoad(now, sample)
	m.observeStall(now, sample, isStarved, peers)
	m.observeDisk(now, sample, m.observeReads(sample, isStarved, peers), peers)
	m.observeLinks(now, peers)
	m.status.IsDemandSteady = sample.IsDemandSteady
	m.status.ArePeersSteady = holdsForMost(peers, func(peer Status) bool { return peer.IsDemandSteady })
	m.status.Condition = max(m.disk.condition, m.links.condition)
	for _, peer := range peers {
		if peer.isRecent() {
			m.status.Condition = max(m.status.Condition, peer.ReportedCondition)
		}
	}
	m.judgePeers(now, sample.GatewayCounts, peers)
	return m.status
}

// IsDiskSlow reports whether the node is evicted because of its own disk, probation included.
func (m *Monitor) IsDiskSlow() bool {
	return m.disk.condition != Healthy
}

func (m *Monitor) observeLoad(now time.Duration, sample Sample) (isStarved bool) {
	elapsed := m.config.TickInterval
	if m.tickAt != 0 {
		elapsed = max(now-m.tickAt, elapsed)
		m.utilization = updateMean(m.utilization, float64(sample.CPUTime-m.cpuTime)/float64(elapsed), elapsed, minFaultDuration/2)
	}
	m.tickAt, m.cpuTime = now, sample.CPUTime
	isStarved = m.starved.update(now, elapsed-m.config.TickInterval > longDelay, signalWindow)
	isShedding := sample.SheddingAge < signalWindow
	isCongested := sample.IsDelayedBySnapshots || sample.HasWritePressure || sample.SyncAge > longDelay/2 || sample.QueueDelay > shortDelay

	m.status.Space, m.status.HasWritePressure = sample.Space, sample.HasWritePressure
	m.status.IsOverloaded = isStarved || isShedding
	m.status.IsSaturated = m.saturated.update(now, isShedding && m.utilization >= saturatedUtilization, signalWindow)
	m.status.IsCongested = m.congested.update(now, isCongested, CongestionWindow)
	m.status.HasBacklog = m.backlog.update(now, sample.HasBacklog, minProbation)
	return isStarved
}

// observeStall extends the timeout if other leaders would not help: a starved process sees its fsyncs
// return late, and a write load that saturates one disk saturates its peers' too. A blocked read alone is no
// stall: the node can still vote and acknowledge, and a quorum may need it.
func (m *Monitor) observeStall(now time.Duration, sample Sample, isStarved bool, peers []Peer) {
	m.blockedTime = min(sample.BlockedAge, m.blockedTime+m.config.TickInterval)
	m.status.SyncTime = m.syncTimer.update(now, m.blockedTime)
	m.readTime = min(sample.ReadAge, m.readTime+m.config.TickInterval)
	m.status.PeakBlockedTime = UpdatePeak(m.status.PeakBlockedTime, max(m.blockedTime, m.readTime), m.config.TickInterval)
	// The Raft workers read too, so they may only be waiting for such a read.
	m.status.MayAwaitRead = m.slowRead.update(now, sample.ReadAge > longDelay, signalWindow) && sample.SyncAge < longDelay
	timeout := m.config.StallTimeout
	// A stall ends only with its cause, whatever happens to the timeout.
	if !m.status.IsStalled {
		typicalTime := m.computeTypicalDelay(peers, func(peer Peer) time.Duration { return peer.Status.PeakBlockedTime })
		timeout = ScaleTimeout(timeout, typicalTime, isStarved || m.status.MayAwaitRead)
	}
	m.status.IsStalled = m.blockedTime > timeout
}

// observeReads reports whether reads are slow here and not on most peers. It compares durations, because the number
// of reads differs between healthy nodes. A node that lacks CPU time sees its reads return late on any disk.
func (m *Monitor) observeReads(sample Sample, isStarved bool, peers []Peer) (hasSlowReads bool) {
	slowReadSample := 0.0
	delaysRequests := sample.ReadAge > shortDelay && sample.HasQueuedRequests
	if (sample.ReadAge > longDelay || delaysRequests) && !isStarved && m.utilization < saturatedUtilization {
		slowReadSample = 1
	}
	m.slowReadFraction = updateMean(m.slowReadFraction, slowReadSample, m.config.TickInterval, signalWindow)
	return m.slowReadFraction >= minSlowReadFraction && holdsForMost(peers, func(peer Status) bool {
		return isOutlier(m.status.PeakBlockedTime, peer.PeakBlockedTime)
	})
}

// observeDisk evicts a node with write pressure, because it has to refuse writes, and one with slow
// fsyncs, because a leader applies an entry only after its own. Neither counts if most peers have it too.
func (m *Monitor) observeDisk(now time.Duration, sample Sample, hasSlowReads bool, peers []Peer) {
	slowSyncSample := 0.0
	if sample.SyncAge > shortDelay {
		slowSyncSample = 1
	}
	m.slowSyncFraction = updateMean(m.slowSyncFraction, slowSyncSample, m.config.TickInterval, signalWindow)
	m.status.SlowSyncPercent = uint32(100 * m.slowSyncFraction)
	hasSlowSyncs := 2*m.slowSyncFraction >= 1 &&
		holdsForMost(peers, func(peer Status) bool { return outlierFactor*peer.SlowSyncPercent <= m.status.SlowSyncPercent })

	if !sample.HasWritePressure {
		m.pressureFreeAt = now
	}
	// A bulk load keeps the compactions of all replicas behind, and each reaches write pressure in turn for
	// a few seconds. So a peer with a backlog is no better leader unless the pressure lasts much longer.
	mayShareBacklog := sample.HasBacklog && now-m.pressureFreeAt < outlierFactor*m.config.StallTimeout
	hasLocalPressure := sample.HasWritePressure && holdsForMost(peers, func(peer Status) bool {
		return !peer.HasWritePressure && !peer.IsOverloaded && (!mayShareBacklog || !peer.HasBacklog)
	})

	observed := observation{isWell: true}
	if hasSlowSyncs || hasSlowReads || hasLocalPressure {
		observed = observation{fault: SlowDisk}
	}
	m.disk.updateCondition(now, m.config.TickInterval, m.config.StallTimeout/2, observed)
}

// holdsForMost reports whether predicate holds for most live peers.
func holdsForMost(peers []Peer, predicate func(Status) bool) bool {
	margin := 0
	for _, peer := range peers {
		switch {
		case !peer.IsLive:
		case predicate(peer.Status):
			margin++
		default:
			margin--
		}
	}
	return margin > 0
}

func (m *Monitor) computeTypicalDelay(peers []Peer, getDelay func(Peer) time.Duration) time.Duration {
	m.delays = m.delays[:0]
	for _, peer := range peers {
		if peer.IsLive {
			m.delays = append(m.delays, getDelay(peer))
		}
	}
	return computeLowerMedian(m.delays)
}

// computeLowerMedian sorts delays, and returns 0 if there is none. Of two it returns the shorter, so that
// one healthy node is reference enough.
func computeLowerMedian(delays []time.Duration) time.Duration {
	if len(delays) == 0 {
		return 0
	}
	slices.Sort(delays)
	return delays[(len(delays)-1)/2]
}
