package admission

import (
	"math"
	"time"

	"github.com/cespare/xxhash/v2"
)

const (
	minPriority   = -4
	maxPriority   = 3
	priorityCount = maxPriority - minPriority + 1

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
	return int(maxPriority - min(max(f.Priority, minPriority), maxPriority))
}

// Ticket describes one request.
type Ticket struct {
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

// Refuses reports whether s excludes ticket.
func (s Shedding) Refuses(now time.Time, ticket *Ticket) bool {
	level := s.Level
	if ticket.InProgress {
		level = s.RunningLevel
	}
	if level <= 0 {
		return false
	}
	rank := convertToRank(ticket.ActionID)
	if ticket.IsStandalone && ticket.Partition != 0 && !s.IsHotPartition {
		// The calls of an unnamed action mostly share the user's partition, so they pass or fail together.
		// The rotation keeps a long overload from excluding the same users throughout.
		_, rank = math.Modf(convertToRank(ticket.Partition) + float64(now.UnixNano()%int64(rankRotationPeriod))/float64(rankRotationPeriod))
	}
	return rank >= math.Exp(-float64(level))
}

// estimateOfferedCount returns how many offered requests one that was admitted under level stands for.
// If level is higher than the one under which the action started, its rank may prove that.
func (t *Ticket) estimateOfferedCount(level float32) float64 {
	if !(level > 0) { // Also NaN, which can arrive from the network.
		return 1
	}
	count := math.Exp(min(float64(level), maxDemandLevel))
	if t.InProgress {
		count = min(count, 1/convertToRank(t.ActionID))
	}
	return count
}

// convertToRank maps id to the interval from 0 to 1, uniformly.
func convertToRank(id uint64) float64 { return float64(mixBits(id)>>11) / (1 << 53) }

// mixBits is the SplitMix64 finalizer.
func mixBits(value uint64) uint64 {
	value *= 0x9e3779b97f4a7c15
	value = (value ^ value>>30) * 0xbf58476d1ce4e5b9
	value = (value ^ value>>27) * 0x94d049bb133111eb
	return value ^ value>>31
}
