package placement

import (
	"time"
)

// Policy has the delays and limits of the planner. Fields that are not positive take their defaults.
type Policy struct {
	// DemoteRefusedDelay is how long a voter's port must refuse connections before the voter becomes a
	// learner. Default: 10 s.
	DemoteRefusedDelay time.Duration
	// DemoteSilentDelay is the same for a voter that does not answer. Default: 30 s.
	DemoteSilentDelay time.Duration
	// ReplaceRefusedDelay is how long a replica's port must refuse connections before another node gets
	// a replacement. Default: 30 s.
	ReplaceRefusedDelay time.Duration
	// ReplaceSilentDelay is the same for a replica that does not answer. It is also how long
	// replacements stay suspended after a zone or cluster outage. Default: 2 min.
	ReplaceSilentDelay time.Duration
	// LearnerTimeout is how long a reachable learner may make no progress. Default: 30 min.
	LearnerTimeout time.Duration
	// StableDelay is how long a node must be healthy before rebalancing gives it leaders or replicas,
	// and the least time between two leadership transfers of a shard. Default: 3 s.
	StableDelay time.Duration
	// ChecksumInterval is the period in which every shard's replicas are compared once. Default: 24 h.
	ChecksumInterval time.Duration
	// MaxMovesPerNode bounds the new learners that a node receives at once, and those that it sends
	// snapshots to. A repair counts only other repairs. Default: 8.
	MaxMovesPerNode int
}

// WithDefaults returns p with the default of every field that is not positive.
func (p Policy) WithDefaults() Policy {
	setDefault(&p.DemoteRefusedDelay, 10*time.Second)
	setDefault(&p.DemoteSilentDelay, 30*time.Second)
	setDefault(&p.ReplaceRefusedDelay, 30*time.Second)
	setDefault(&p.ReplaceSilentDelay, 2*time.Minute)
	setDefault(&p.LearnerTimeout, 30*time.Minute)
	setDefault(&p.StableDelay, 3*time.Second)
	setDefault(&p.ChecksumInterval, 24*time.Hour)
	setDefault(&p.MaxMovesPerNode, 8)
	return p
}

func setDefault[Value time.Duration | int](field *Value, defaultValue Value) {
	if *field <= 0 {
		*field = defaultValue
	}
}
