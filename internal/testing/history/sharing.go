package history

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"time"
)

const (
	// sharedPartitionOperations is the mean number of steps on a shared partition. It is well below
	// maxPartitionOperations, because nothing enforces that limit across recorders.
	sharedPartitionOperations = 100
	// sequenceBits is the size of each recorder's range of values and request IDs.
	sequenceBits = 24
)

// Sharing lets recorders that cannot communicate operate on the same keys. Time is divided into
// epochs. In each, the recorders form new groups, and every group uses new partitions. All recorders
// need the same Options, apart from Index.
type Sharing struct {
	Index, Count int
	// GroupSize is the number of recorders on one partition.
	GroupSize int
	// Origin is time 0 of every history. Each recorder reads it from its own wall clock.
	Origin time.Time
}

// sharedPartitions derives the partitions in use from the time.
type sharedPartitions struct {
	Sharing
	seed          uint64
	epochDuration time.Duration
	epoch         int64
}

// applySharing assumes that one client runs, whose index is Sharing.Index.
func (r *Recorder) applySharing(now time.Time) {
	sharing := *r.options.Sharing
	// The sum keeps now's monotonic reading, so a later step of the wall clock has no effect.
	sharing.Origin = now.Add(sharing.Origin.Sub(now))
	r.startedAt = sharing.Origin
	r.lastSequence.Store(int64(sharing.Index) << sequenceBits)
	stepsPerRecorder := sharedPartitionOperations * len(r.keyspace.active) / min(sharing.GroupSize, sharing.Count)
	r.keyspace.shared = &sharedPartitions{
		Sharing: sharing, seed: r.options.Seed, epoch: -1,
		epochDuration: time.Duration(max(stepsPerRecorder, 1)) * max(r.options.ThinkTime, time.Millisecond),
	}
}

// rotatePartitions replaces the elements of active if a new epoch has begun.
func (s *sharedPartitions) rotatePartitions(prefix string, active []*partition) {
	epoch := int64(max(time.Since(s.Origin), 0) / s.epochDuration)
	if epoch == s.epoch {
		return
	}
	s.epoch = epoch
	// The remainder of Count by GroupSize joins other groups, so that no recorder is alone.
	group := rand.New(rand.NewPCG(s.seed, uint64(epoch))).Perm(s.Count)[s.Index] % max(s.Count/s.GroupSize, 1)
	for index := range active {
		active[index] = &partition{name: fmt.Sprintf("%s/%d.%d.%d", prefix, epoch, group, index)}
	}
}

// Merge returns the union of histories that use one clock; see Clock.ConvertHistory.
func Merge(parts []*History) *History {
	merged := &History{IsSettled: true}
	for _, part := range parts {
		merged.Seed, merged.ClockSlack, merged.AccurateClocks = part.Seed, part.ClockSlack, part.AccurateClocks
		merged.IsSettled = merged.IsSettled && part.IsSettled
		merged.Notes = append(merged.Notes, part.Notes...)
		merged.Operations = append(merged.Operations, part.Operations...)
	}
	return merged
}

// CountSharedPartitions returns the number of partitions with executed writes of several clients.
func (h *History) CountSharedPartitions() (count int) {
	for _, operations := range groupByPartition(h.Operations) {
		writes := slices.DeleteFunc(operations, func(operation *Operation) bool {
			return !operation.Request.Kind.isWrite() || !operation.Result.Code.isExecuted()
		})
		if slices.ContainsFunc(writes, func(write *Operation) bool { return write.Client != writes[0].Client }) {
			count++
		}
	}
	return count
}
