package readplan

import (
	"slices"
	"time"

	"github.com/kiwave/kvgate/internal/topology"
	"github.com/kiwave/kvgate/internal/wire"
)

// FallbackTimeout bounds the wait for a replica that is not known to lead. It may be paused, and no routing change
// would then move the operation back to the leader.
const FallbackTimeout = 250 * time.Millisecond

// Source is where the results of an attempt come from.
type Source uint8

// The sources, in the order of SourceNames.
const (
	SourceLeader Source = iota
	SourceFollower
	SourceSnapshot
)

// SourceNames has the metric label of each Source.
var SourceNames = [...]string{"leader", "follower", "cache"}

// Snapshot is a gateway's copy of a partition.
type Snapshot interface {
	// GetEvidence describes the copy as the read that loaded it did.
	GetEvidence() *wire.ReadEvidence
}

// Attempt is one attempt at reads of one shard.
type Attempt struct {
	Route       *topology.Route
	TaskIndexes []int32
	// TouchHashes is empty if only the leader's term can prove the results.
	TouchHashes []uint64
	// Snapshot is set for SourceSnapshot.
	Snapshot Snapshot
	// LeaderID is set if only the leader is asked for the data.
	LeaderID uint64
	Source   Source
	// IsLeaderless means that the leader's path would refuse the reads.
	IsLeaderless bool
	IsLeaderLate bool
	// IsHolder means that the tasks are in the state TaskHeld.
	IsHolder bool
	IsOver   bool

	// allAskedAt is when every follower was asked for evidence, or zero.
	allAskedAt time.Time
	answers    []Answer
	// pair is the memory of the first two answers, which are all that most attempts get.
	pair [2]Answer
	// awaitedCount counts the replicas that have not answered, and awaitedDataCount those of them that read.
	awaitedCount, awaitedDataCount int32
}

// IsAwaited reports whether a replica has been asked and has not answered.
func (a *Attempt) IsAwaited() bool { return a.awaitedCount > 0 }

// Answer is one replica's part of a response. The zero value stands for a failed frame.
type Answer struct {
	Evidence *wire.ReadEvidence
	// Results is parallel to Attempt.TaskIndexes, or nil.
	Results []*wire.Result
}

// RecordAnswer takes the answer to part, and reports whether that lacks the data that the part asked for.
func (part Part) RecordAnswer(answer Answer) (lacksData bool) {
	a := part.Attempt
	a.awaitedCount--
	if part.HasReads {
		a.awaitedDataCount--
	}
	if answer.Evidence.GetDataIndex() == 0 || slices.ContainsFunc(answer.Results, a.needsLeaderPath) {
		answer.Results = nil
	}
	if a.answers == nil {
		a.answers = a.pair[:0]
	}
	a.answers = append(a.answers, answer)
	return part.HasReads && answer.Results == nil
}

// needsLeaderPath accepts a refusal only from the leader of a first attempt, because another attempt may be served.
func (a *Attempt) needsLeaderPath(result *wire.Result) bool {
	return result.Code == wire.CodeNotLeader || result.Code == wire.CodeDeadlineExceeded ||
		result.Code.IsRefusal() && (a.LeaderID == 0 || !a.IsHolder)
}

// Proof says what the answers of an attempt have shown.
type Proof uint8

const (
	// ProofNone has no results.
	ProofNone Proof = iota
	// ProofSnapshot means that Attempt.Snapshot is current.
	ProofSnapshot
	// ProofTouchIndex means that the results of a replica are current. That may be a deposed leader, which knows none of its
	// successor's marks, so they must not fill the gateway's cache.
	ProofTouchIndex
	// ProofTerm means that the results are from a leader whose term a follower has confirmed.
	ProofTerm
)

// FindProof returns the answer whose results are proven, if the proof has one.
func (a *Attempt) FindProof() (Proof, Answer) {
	for _, first := range a.answers {
		for _, second := range a.answers {
			if a.Snapshot != nil && wire.ProvesCurrent(a.Snapshot.GetEvidence(), first.Evidence, second.Evidence) {
				return ProofSnapshot, Answer{}
			}
			if first.Results != nil && wire.ProvesCurrent(first.Evidence, first.Evidence, second.Evidence) {
				if wire.ConfirmsTerm(first.Evidence, second.Evidence) {
					return ProofTerm, first
				}
				return ProofTouchIndex, first
			}
		}
	}
	return ProofNone, Answer{}
}

// MaySucceed reports whether the outstanding answers can still give a proof.
func (a *Attempt) MaySucceed() bool {
	mayGetData := a.Snapshot != nil || a.awaitedDataCount > 0 ||
		slices.ContainsFunc(a.answers, func(answer Answer) bool { return answer.Results != nil })
	return mayGetData && a.awaitedCount > 0
}

// LateFrame is a frame of a first attempt whose node has been silent for HedgeDelay.
type LateFrame struct {
	NodeID     uint64
	SentAt     time.Time
	HedgeDelay time.Duration
}

// Reaction is what the gateway does about a LateFrame.
type Reaction struct {
	// CheckAt is when the attempt must be checked again, or zero.
	CheckAt time.Time
	// AsksAllFollowers calls for Plan.AddEveryQuorumReplica, and ReleasesTasks for the leader's path.
	AsksAllFollowers, ReleasesTasks bool
}

// HandleLateFrame never ends a hold before the leader has answered. The leader's path would wait for the same
// node, and repeat a read that may only be large.
func (a *Attempt) HandleLateFrame(now time.Time, frame LateFrame) Reaction {
	switch {
	case frame.NodeID == a.LeaderID:
		a.IsLeaderLate = true
		return Reaction{}
	case a.LeaderID != 0 && a.allAskedAt.IsZero():
		a.allAskedAt = now
		return Reaction{CheckAt: now.Add(frame.HedgeDelay), AsksAllFollowers: true}
	case a.LeaderID != 0 && (a.awaitedDataCount > 0 || now.Sub(a.allAskedAt) < frame.HedgeDelay):
		return Reaction{CheckAt: now.Add(frame.HedgeDelay)}
	case a.IsLeaderless && now.Sub(frame.SentAt) < FallbackTimeout:
		return Reaction{CheckAt: frame.SentAt.Add(FallbackTimeout)}
	default:
		return Reaction{ReleasesTasks: true}
	}
}
