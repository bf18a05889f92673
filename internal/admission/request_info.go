package admission

import (
	"math"
	"time"

	"github.com/cespare/xxhash/v2"
)

const (
	maxPriority   = 3
	priorityCount = 8

	// rankRotationPeriod is how long the rank of a partition takes to pass through all values.
	rankRotationPeriod = 10 * time.Second
)

// Flow identifies the traffic that an action belongs to. Its first request fixes it.
type Flow struct {
	// Tenant is HashTenant of the tenant that started the action.
	Tenant uint64
	// Priority is clamped to the range from -4 to 3. Lower priorities are shed first.
	Priority int32
	// Partition is the hash of the partition that most calls of the first request used, or 0.
	Partition uint64
}

// HashTenant returns the identifier of a tenant in a Flow.
func HashTenant(name string) uint64 { return xxhash.Sum64String(name) }

// getPriorityIndex returns 0 for the highest priority.
func (f *Flow) getPriorityIndex() int {
	return int(min(max(maxPriority-int64(f.Priority), 0), priorityCount-1))
}

// RequestInfo describes one request.
type RequestInfo struct {
	Flow
	ActionID uint64
	// InProgress means that an earlier request of the action was admitted.
	InProgress bool
	// IsStandalone means that the caller named no action, so ActionID is random.
	IsStandalone bool
}

// Shedding is what applies to one flow. The zero value refuses nothing.
type Shedding struct {
	// Level admits the fraction exp(-Level) of the new actions.
	Level float32
	// RunningLevel does the same for the requests of actions in progress. It is nearly always 0.
	RunningLevel float32
	// IsHotPartition means that Level is specific to the flow's partition.
	IsHotPartition bool
}

// Max returns the shedding that refuses whatever s or other refuses.
func (s Shedding) Max(other Shedding) Shedding {
	return Shedding{max(s.Level, other.Level), max(s.RunningLevel, other.RunningLevel), s.IsHotPartition || other.IsHotPartition}
}

// GetFraction returns the fraction of the new actions that s admits.
func (s Shedding) GetFraction() float64 { return math.Exp(-float64(s.Level)) }

// Refuses reports whether s excludes info.
func (s Shedding) Refuses(now time.Time, info *RequestInfo) bool {
	level := s.Level
	if info.InProgress {
		level = s.RunningLevel
	}
	if level <= 0 {
		return false
	}
	rank := convertToRank(info.ActionID)
	if info.IsStandalone && info.Partition != 0 && !s.IsHotPartition {
		// The calls of an unnamed action mostly share the user's partition, so they pass or fail together.
		// The rotation keeps a long overload from excluding the same users throughout.
		_, rank = math.Modf(convertToRank(info.Partition) + float64(now.UnixNano()%int64(rankRotationPeriod))/float64(rankRotationPeriod))
	}
	return rank >= math.Exp(-float64(level))
}

// countStarts returns 1 for an action's first request. A later one counts a little, so that a
// server can measure the actions whose first request it never sees.
func (t *RequestInfo) countStarts() float64 {
	if t.InProgress {
		return 1.0 / maxStageCount
	}
	return 1
}

// countActions returns how many user actions begin with the request. A standalone one is taken as one of maxLimitRatio stages.
func (t *RequestInfo) countActions() float64 {
	switch {
	case t.InProgress:
		return 0
	case t.IsStandalone:
		return 1.0 / maxLimitRatio
	}
	return 1
}

// estimateOfferedCount returns how many offered requests one that was admitted under level stands for.
// If level is higher than the one under which the action started, its rank may prove that.
func (t *RequestInfo) estimateOfferedCount(level float32) float64 {
	if !(level > 0) { // Also NaN, which can arrive from the network.
		return 1
	}
	count := math.Exp(min(float64(level), maxLevel))
	if t.InProgress {
		count = min(count, 1/convertToRank(t.ActionID))
	}
	return count
}

// convertToRank maps id to the interval from 0 to 1, uniformly.
func convertToRank(id uint64) float64 { return float64(mixBits(id)>>11) / (1 << 53) }

// MakeActionID returns an action ID whose rank is rank, from 0 to 1. It inverts convertToRank.
func MakeActionID(rank float64) uint64 {
	value := min(uint64(rank*(1<<53)), 1<<53-1)<<11 | 1
	value = (value ^ value>>31 ^ value>>62) * 0x319642b2d24d8ec3
	value = (value ^ value>>27 ^ value>>54) * 0x96de1b173f119089
	return (value ^ value>>30 ^ value>>60) * 0xf1de83e19937733d
}

// mixBits is the SplitMix64 finalizer.
func mixBits(value uint64) uint64 {
	value *= 0x9e3779b97f4a7c15
	value = (value ^ value>>30) * 0xbf58476d1ce4e5b9
	value = (value ^ value>>27) * 0x94d049bb133111eb
	return value ^ value>>31
}
