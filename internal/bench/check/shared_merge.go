package check

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/kiwave/kvgate/internal/bench/target"
)

// SharedVerdict is the result of CompareSharedCalls.
type SharedVerdict struct {
	// ReadCount counts all gets, and CheckedReadCount those that were compared with the other checkers' calls.
	ReadCount, CheckedReadCount, WriteCount int64
	ViolationCount                          int64
	Samples                                 []Violation
}

// sharedAnswer is an acknowledged put, or a SharedRead.
type sharedAnswer struct {
	SharedRead
	owner uint32
	kind  target.Kind
}

type sharedWriteID struct {
	writeID
	writer uint32
}

// CompareSharedCalls takes the calls of every checker, by its Owner and on one clock. Versions order the puts of a key, so an
// answer is stale exactly if one with a higher version ended before it began.
func CompareSharedCalls(callsByOwner []*SharedCalls) (verdict SharedVerdict) {
	writes := map[sharedWriteID]*SharedWrite{}
	var answers []sharedAnswer
	for owner, calls := range callsByOwner {
		verdict.ReadCount += calls.ReadCount
		verdict.WriteCount += int64(len(calls.Writes))
		for index, write := range calls.Writes {
			writes[sharedWriteID{writeID{write.Key, write.Sequence}, uint32(owner)}] = &calls.Writes[index]
			if write.Status == target.OK {
				answers = append(answers, sharedAnswer{owner: uint32(owner), kind: target.Put, SharedRead: SharedRead{
					Key: write.Key, Writer: uint32(owner), Sequence: write.Sequence, Version: write.Version, LastStart: write.Start, FirstEnd: write.End,
				}})
			}
		}
		for _, read := range calls.Reads {
			verdict.CheckedReadCount += int64(read.Count)
			answers = append(answers, sharedAnswer{SharedRead: read, owner: uint32(owner), kind: target.Get})
		}
	}
	slices.SortFunc(answers, func(left, right sharedAnswer) int {
		return cmp.Or(cmp.Compare(left.Key, right.Key), cmp.Compare(right.Version, left.Version))
	})
	// firstNewer is the answer of the key that ended first among the higher versions, and firstSeen among all so far.
	var firstNewer, firstSeen *sharedAnswer
	for index := range answers {
		answer := &answers[index]
		var violation *Violation
		switch {
		case index == 0 || answers[index-1].Key != answer.Key:
			firstNewer = &sharedAnswer{SharedRead: SharedRead{FirstEnd: math.MaxInt64}}
			firstSeen = firstNewer
		case answers[index-1].Version != answer.Version:
			firstNewer = firstSeen
		default:
			violation = new(answers[index-1].SharedRead).mergeRead(answer.SharedRead)
		}
		write := writes[sharedWriteID{writeID{answer.Key, answer.Sequence}, answer.Writer}]
		verdict.addViolation(answer, cmp.Or(violation, answer.findViolation(write, firstNewer)))
		if answer.FirstEnd < firstSeen.FirstEnd {
			firstSeen = answer
		}
	}
	return verdict
}

// findViolation takes the put whose value the answer has, or nil if there is none.
func (a *sharedAnswer) findViolation(write *SharedWrite, firstNewer *sharedAnswer) *Violation {
	switch {
	case write == nil || write.Start > a.FirstEnd:
		return newViolation(RuleExtraWrite, "read write %d of generator %d, which had not been issued", a.Sequence, a.Writer)
	case write.Status == target.Refused:
		return newViolation(RuleRefusedApplied, "read write %d of generator %d, which the store reported as not applied", a.Sequence, a.Writer)
	case write.Status == target.OK && write.Version != a.Version:
		return newViolation(RuleExtraWrite, "write %d of generator %d has both version %d and version %d",
			a.Sequence, a.Writer, write.Version, a.Version)
	case firstNewer.FirstEnd < a.LastStart:
		return newViolation(RuleStale, "version=%d, at least %s after a %s of generator %d had returned version=%d",
			a.Version, a.LastStart-firstNewer.FirstEnd, firstNewer.kind, firstNewer.owner, firstNewer.Version)
	default:
		return nil
	}
}

func (v *SharedVerdict) addViolation(answer *sharedAnswer, violation *Violation) {
	if violation == nil {
		return
	}
	if v.ViolationCount++; len(v.Samples) < maxSampleCount {
		violation.Operation = answer.kind.String()
		violation.Partition = fmt.Sprintf("shared key_index=%d", answer.Key)
		violation.Detail = fmt.Sprintf("generator %d at %s: %s", answer.owner, answer.LastStart.Round(time.Millisecond), violation.Detail)
		v.Samples = append(v.Samples, *violation)
	}
}
