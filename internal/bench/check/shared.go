package check

import (
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/kiwave/kvgate/internal/bench/target"
)

// SharedCalls is what one checker saw of the Shared keys. CompareSharedCalls examines those of all checkers together.
type SharedCalls struct {
	// Writes has every finished put.
	Writes []SharedWrite
	// Reads has a sample of the versions read, or all if they are few.
	Reads []SharedRead
	// ReadCount counts the gets that returned a value, also those that Reads omits.
	ReadCount int64
}

// SharedWrite is one put of a Shared key.
type SharedWrite struct {
	Key, Sequence uint32
	Status        target.Status
	Version       uint64
	Start, End    time.Duration
}

// SharedRead stands for all gets of one checker that returned one version of a key. If any of them is stale, the last to start is.
type SharedRead struct {
	Key, Writer, Sequence uint32
	Count                 uint32
	Version               uint64
	LastStart, FirstEnd   time.Duration
}

type sharedReadID struct {
	key     uint32
	version uint64
}

// sharedKey is what is known about a key that other checkers write too.
type sharedKey struct {
	mutex sync.Mutex
	// version is the highest version acknowledged or read.
	version        uint64
	latestSequence uint32
	// latestRead has the highest version read.
	latestRead SharedRead
	readCount  int64
}

// sharedLog collects SharedCalls. Its mutex may be acquired while a key's is held.
type sharedLog struct {
	mutex  sync.Mutex
	writes []SharedWrite
	// reads has the replaced versions whose hash has no bit of sampleMask. The mask grows to keep at most maxReadCount.
	reads        map[sharedReadID]SharedRead
	sampleMask   uint32
	maxReadCount int
}

func (c *Checker) beginSharedCall(call *target.Call, ticket *Ticket) {
	state := &c.sharedKeys[ticket.Index]
	state.mutex.Lock()
	if ticket.version = state.version; call.Kind == target.Put {
		state.latestSequence++
		ticket.sequence = state.latestSequence
	}
	state.mutex.Unlock()
	if call.Kind == target.Put {
		// No floor holds across checkers, so that field of the header has the writer.
		c.sharedCodec.encodeValue(call.Value, header{writeID{ticket.Index, ticket.sequence}, c.owner})
	}
}

func (c *Checker) finishSharedCall(call *target.Call, ticket *Ticket, now time.Duration) *Violation {
	switch {
	case call.Kind == target.Put:
		return c.finishSharedWrite(&call.Result, ticket, now)
	case call.Result.Status == target.NotFound:
		return newViolation(RuleLost, "not found, expected the preloaded value or a later one")
	case call.Result.Status == target.OK:
		return c.finishSharedRead(&call.Result, ticket, now)
	default:
		return nil
	}
}

func (c *Checker) finishSharedWrite(result *target.Result, ticket *Ticket, now time.Duration) *Violation {
	c.sharedLog.mutex.Lock()
	c.sharedLog.writes = append(c.sharedLog.writes, SharedWrite{
		Key: ticket.Index, Sequence: ticket.sequence, Status: result.Status, Version: result.Version, Start: ticket.startedAt, End: now,
	})
	c.sharedLog.mutex.Unlock()
	if result.Status != target.OK {
		return nil
	}
	if result.Version <= ticket.version {
		return newViolation(RuleStale, "put returned version=%d, expected more than %d", result.Version, ticket.version)
	}
	state := &c.sharedKeys[ticket.Index]
	state.mutex.Lock()
	defer state.mutex.Unlock()
	state.version = max(state.version, result.Version)
	return nil
}

func (c *Checker) finishSharedRead(result *target.Result, ticket *Ticket, now time.Duration) *Violation {
	h, violation := c.sharedCodec.decodeValue(result.Value, ticket.Index)
	if violation != nil {
		return violation
	}
	if result.Version < ticket.version {
		return newViolation(RuleStale, "version=%d, expected at least %d", result.Version, ticket.version)
	}
	read := SharedRead{
		Key: ticket.Index, Writer: h.floor, Sequence: h.sequence, Count: 1, Version: result.Version, LastStart: ticket.startedAt, FirstEnd: now,
	}
	state := &c.sharedKeys[ticket.Index]
	state.mutex.Lock()
	defer state.mutex.Unlock()
	state.version = max(state.version, read.Version)
	state.readCount++
	if read.Version == state.latestRead.Version {
		return state.latestRead.mergeRead(read)
	}
	if read.Version > state.latestRead.Version {
		state.latestRead, read = read, state.latestRead
	}
	return c.sharedLog.addRead(read)
}

// mergeRead adds other, which has the same key and version.
func (r *SharedRead) mergeRead(other SharedRead) *Violation {
	if r.Writer != other.Writer || r.Sequence != other.Sequence {
		return newViolation(RuleStale, "version=%d has both write %d of generator %d and write %d of generator %d",
			r.Version, r.Sequence, r.Writer, other.Sequence, other.Writer)
	}
	r.Count += other.Count
	r.LastStart = max(r.LastStart, other.LastStart)
	r.FirstEnd = min(r.FirstEnd, other.FirstEnd)
	return nil
}

func (l *sharedLog) addRead(read SharedRead) (violation *Violation) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	id := sharedReadID{read.Key, read.Version}
	if read.Count == 0 || !l.isSampled(id) {
		return nil
	}
	if earlier, exists := l.reads[id]; exists {
		violation = read.mergeRead(earlier)
	}
	if l.reads[id] = read; len(l.reads) > l.maxReadCount {
		l.sampleMask = l.sampleMask<<1 | 1
		maps.DeleteFunc(l.reads, func(id sharedReadID, _ SharedRead) bool { return !l.isSampled(id) })
	}
	return violation
}

// isSampled is equal in all checkers with one mask, so that their reads of a version can be compared.
func (l *sharedLog) isSampled(id sharedReadID) bool {
	const multiplier = 0x9e3779b97f4a7c15
	return uint32((id.version*multiplier+uint64(id.key))*multiplier>>32)&l.sampleMask == 0
}

// TakeSharedCalls returns the calls of Shared keys, with origin subtracted from their times. No call may be in progress or follow.
func (c *Checker) TakeSharedCalls(origin time.Duration) *SharedCalls {
	calls := &SharedCalls{Writes: c.sharedLog.writes}
	for index := range c.sharedKeys {
		calls.ReadCount += c.sharedKeys[index].readCount
		// The log has only lower versions of the key, so there is no conflict.
		_ = c.sharedLog.addRead(c.sharedKeys[index].latestRead)
	}
	calls.Reads = slices.Collect(maps.Values(c.sharedLog.reads))
	calls.ConvertTimes(func(instant time.Duration) (earliest, latest time.Duration) {
		return instant - origin, instant - origin
	})
	return calls
}

// ConvertTimes moves every start to its earliest time on another clock, and every end to its latest.
func (s *SharedCalls) ConvertTimes(convert func(time.Duration) (earliest, latest time.Duration)) {
	convertInterval := func(start, end *time.Duration) {
		*start, _ = convert(*start)
		_, *end = convert(*end)
	}
	for index := range s.Writes {
		convertInterval(&s.Writes[index].Start, &s.Writes[index].End)
	}
	for index := range s.Reads {
		convertInterval(&s.Reads[index].LastStart, &s.Reads[index].FirstEnd)
	}
}
