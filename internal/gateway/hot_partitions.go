package gateway

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kiwave/kvgate/internal/wire"
)

// HotPartitionPolicy selects the partitions of which the gateway keeps a snapshot. Every read of a snapshot is
// validated by two replicas, so the policy never affects a result. See journal/quorum-reads.md.
type HotPartitionPolicy interface {
	// ShouldSample is called once for each request.
	ShouldSample() bool
	// IsHot reports whether a partition with sampleCount samples in the current window gets a snapshot.
	IsHot(sampleCount int) bool
	// ShouldValidate reports whether a request uses the snapshot. isLeaderAsked is set if the partition's leader gets a frame anyway.
	ShouldValidate(isLeaderAsked bool) bool
	// GetLoadBackoff returns the wait for the next load, after failureCount snapshots in a row that were not worth theirs.
	GetLoadBackoff(failureCount int) time.Duration
}

// SampledHotPartitions keeps the partitions that have about a tenth of the gateway's calls.
type SampledHotPartitions struct{}

// ShouldSample implements HotPartitionPolicy.
func (SampledHotPartitions) ShouldSample() bool { return rand.IntN(requestsPerSample) == 0 }

// IsHot implements HotPartitionPolicy.
func (SampledHotPartitions) IsHot(sampleCount int) bool { return sampleCount == minHotSamples }

// ShouldValidate implements HotPartitionPolicy. More gets in the leader's frame cost less than two validations.
func (SampledHotPartitions) ShouldValidate(isLeaderAsked bool) bool { return !isLeaderAsked }

// GetLoadBackoff implements HotPartitionPolicy.
func (SampledHotPartitions) GetLoadBackoff(failureCount int) time.Duration {
	return computeBackoff(failureCount, minLoadBackoff, maxLoadBackoff)
}

const (
	// One call of every requestsPerSample requests is sampled. A partition becomes hot with minHotSamples of a
	// window's samplesPerWindow, and stays hot with minWarmSamples.
	requestsPerSample = 8
	samplesPerWindow  = 128
	minHotSamples     = 14
	minWarmSamples    = 6
	maxHotPartitions  = 8
	// maxWindowDuration ends a window that traffic does not, so that an idle gateway keeps nothing.
	maxWindowDuration = 10 * time.Second
)

type partitionID struct {
	namespaceID uint32
	hash        uint64
}

// hotPartitionSet finds the partitions that a large share of the gets read.
type hotPartitionSet struct {
	policy HotPartitionPolicy
	// partitions is immutable.
	partitions atomic.Pointer[[]*hotPartition]

	mutex sync.Mutex
	// window is nil while the gateway is idle.
	window *sampleWindow
}

type sampleWindow struct {
	samples []partitionID
	timer   *time.Timer
}

func (w *sampleWindow) countSamples(id partitionID) (count int) {
	for _, sample := range w.samples {
		if sample == id {
			count++
		}
	}
	return count
}

func (s *hotPartitionSet) list() []*hotPartition {
	if partitions := s.partitions.Load(); partitions != nil {
		return *partitions
	}
	return nil
}

func (s *hotPartitionSet) sampleRequest(namespaceID uint32, tasks []task) {
	if !s.policy.ShouldSample() {
		return
	}
	task := &tasks[rand.IntN(len(tasks))]
	var id partitionID
	if task.operation.Type == wire.OpGet && !task.isDeclared {
		id = partitionID{namespaceID, task.hash}
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.window == nil {
		window := &sampleWindow{samples: make([]partitionID, 0, samplesPerWindow)}
		s.window, window.timer = window, time.AfterFunc(maxWindowDuration, func() { s.expireWindow(window) })
	}
	s.window.samples = append(s.window.samples, id)
	partitions := s.list()
	if id.hash != 0 && len(partitions) < maxHotPartitions && s.policy.IsHot(s.window.countSamples(id)) &&
		!slices.ContainsFunc(partitions, func(partition *hotPartition) bool { return partition.id == id }) {
		added := &hotPartition{id: id, key: bytes.Clone(task.operation.PartitionKey), policy: s.policy}
		s.partitions.Store(new(append(slices.Clone(partitions), added)))
	}
	if len(s.window.samples) == samplesPerWindow {
		s.retainLocked(func(partition *hotPartition) bool { return s.window.countSamples(partition.id) >= minWarmSamples })
		s.window.samples = s.window.samples[:0]
		s.window.timer.Reset(maxWindowDuration)
	}
}

// expireWindow drops every partition if window is the current one, or nil.
func (s *hotPartitionSet) expireWindow(window *sampleWindow) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.window != nil && (window == nil || window == s.window) {
		s.window.timer.Stop()
		s.window = nil
		s.retainLocked(func(*hotPartition) bool { return false })
	}
}

func (s *hotPartitionSet) retainLocked(isRetained func(*hotPartition) bool) {
	var retained []*hotPartition
	for _, partition := range s.list() {
		if isRetained(partition) {
			retained = append(retained, partition)
		} else {
			partition.cancelLoad()
		}
	}
	s.partitions.Store(&retained)
}
