package check

import (
	"sync"
	"time"

	"github.com/kiwave/kvgate/internal/bench/target"
)

// milliseconds is a compact time since the origin, rounded down.
type milliseconds uint32

func toMilliseconds(elapsed time.Duration) milliseconds {
	return milliseconds(elapsed.Milliseconds())
}

func (m milliseconds) toDuration() time.Duration { return time.Duration(m) * time.Millisecond }

// register is what is known about a key that is overwritten and deleted.
//
// Two independent rules detect staleness. The store's versions order even concurrent writes. The
// sequence floor uses only real time, so it also covers deletes, a stale value under a fresh
// version, and stores without versions.
type register struct {
	mutex sync.Mutex
	// version is the highest version acknowledged or read. versionSequence is its write.
	version uint64
	// replacedVersion is the highest IfVersion of a successful put.
	replacedVersion uint64
	rejected        writeWindow
	pending         pendingWrites
	versionSequence uint32
	latestSequence  uint32
	// floor is a sequence number below which every write is overwritten, rejected or unknown.
	floor uint32
	// deleteSequence is the latest acknowledged delete. 0 stands for the initial absence.
	deleteSequence uint32
	// acknowledgedSequence is the latest acknowledged put.
	acknowledgedSequence uint32
	pendingDeleteCount   uint32
	// unknownDeleteCount counts the deletes with an unknown outcome that no miss has needed yet, and
	// missSequence is latestSequence at the last miss that needed one.
	unknownDeleteCount, missSequence uint32
	// refreshedAt is the latest start of an acknowledged put, and writtenAt the latest end.
	refreshedAt, writtenAt milliseconds
	// isRemoved is true once version is known to be deleted or expired.
	isRemoved       bool
	hasUnknownWrite bool
}

// pendingWrites bounds the lowest pending sequence number from below without listing the writes.
// It counts them in two generations, and starts a new one when the older is empty, so the bound
// advances even on a key that always has a write pending.
type pendingWrites struct {
	olderStart, olderCount uint32
	newerStart, newerCount uint32
}

// addWrite returns a sequence number below which no write is pending.
func (p *pendingWrites) addWrite(sequence uint32) (floor uint32) {
	if p.olderCount == 0 {
		*p = pendingWrites{olderStart: p.newerStart, olderCount: p.newerCount, newerStart: sequence}
	}
	p.newerCount++
	if p.olderCount > 0 {
		return p.olderStart
	}
	return p.newerStart
}

func (p *pendingWrites) removeWrite(sequence uint32) {
	if sequence >= p.newerStart {
		p.newerCount--
	} else {
		p.olderCount--
	}
}

func (p *pendingWrites) mayContain(sequence uint32) bool {
	if sequence >= p.newerStart {
		return p.newerCount > 0
	}
	return sequence >= p.olderStart && p.olderCount > 0
}

func (p *pendingWrites) isEmpty() bool { return p.olderCount == 0 && p.newerCount == 0 }

func (c *Checker) beginRegisterCall(call *target.Call, ticket *Ticket) {
	r := &c.registers[ticket.Index]
	r.mutex.Lock()
	ticket.version, ticket.isRemoved = r.version, r.isRemoved
	if call.Kind == target.Get {
		ticket.floor, ticket.refreshedAt = r.floor, r.refreshedAt
		r.mutex.Unlock()
		return
	}
	r.latestSequence++
	r.rejected <<= 1
	ticket.sequence, ticket.wasContended = r.latestSequence, !r.pending.isEmpty()
	ticket.floor = r.pending.addWrite(ticket.sequence)
	if call.Kind == target.Delete {
		r.pendingDeleteCount++
		r.mutex.Unlock()
		return
	}
	r.mutex.Unlock()

	call.TTL = ticket.TTL
	if ticket.Condition != Unconditional {
		call.IfVersion = ticket.version
	}
	if ticket.Condition == IfOutdated && ticket.version > 1 {
		call.IfVersion--
	}
	c.codec.encodeValue(call.Value, header{writeID{ticket.Index, ticket.sequence}, ticket.floor})
}

func (c *Checker) finishRegisterCall(call *target.Call, ticket *Ticket, now time.Duration) *Violation {
	r := &c.registers[ticket.Index]
	if call.Kind == target.Get && call.Result.Status == target.OK {
		return c.checkHit(r, &call.Result, ticket)
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	switch {
	case call.Kind != target.Get:
		return c.finishWriteLocked(r, call, ticket, now)
	case call.Result.Status == target.NotFound:
		return c.checkMissLocked(r, ticket, now)
	default:
		return nil
	}
}

func (c *Checker) checkHit(r *register, result *target.Result, ticket *Ticket) *Violation {
	h, violation := c.codec.decodeValue(result.Value, ticket.Index)
	if violation != nil {
		return violation
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	switch {
	case h.sequence > r.latestSequence:
		return newViolation(RuleExtraWrite, "read write %d, but only %d were issued", h.sequence, r.latestSequence)
	case r.rejected.hasWrite(r.latestSequence, h.sequence),
		// The window forgets a write in a long run of refusals, which does not raise the floor either.
		h.sequence > r.acknowledgedSequence && !r.pending.mayContain(h.sequence) && !c.isUnknownWrite(h.writeID):
		return newViolation(RuleRefusedApplied, "read write %d, which the store reported as not applied", h.sequence)
	case result.Version < ticket.version:
		return newViolation(RuleStale, "version=%d, expected at least %d", result.Version, ticket.version)
	case result.Version == ticket.version && ticket.isRemoved:
		return newViolation(RuleStale, "version=%d was deleted or expired before the read began", result.Version)
	case h.sequence < ticket.floor && !c.isUnknownWrite(h.writeID):
		return newViolation(RuleStale, "read write %d, expected at least %d", h.sequence, ticket.floor)
	case ticket.TTL > 0 && r.pending.isEmpty() && !r.hasUnknownWrite &&
		ticket.startedAt > (r.writtenAt+1).toDuration()+ticket.TTL+c.expiryTolerance:
		return newViolation(RuleExpiry, "found %s after the last put, with ttl=%s", ticket.startedAt-r.writtenAt.toDuration(), ticket.TTL)
	}
	return r.observeWriteLocked(h.sequence, h.floor, result.Version)
}

func (c *Checker) checkMissLocked(r *register, ticket *Ticket, now time.Duration) *Violation {
	// Unless a later put has replaced it, the absence that an earlier miss found explains this one too.
	mayBeDeleted := r.pendingDeleteCount > 0 || max(r.deleteSequence, r.missSequence) >= ticket.floor
	// All puts of a key have one TTL, so a put that applies later cannot expire earlier.
	mayBeExpired := ticket.TTL > 0 && now >= ticket.refreshedAt.toDuration()+ticket.TTL-c.expiryTolerance
	if !mayBeDeleted && !mayBeExpired {
		if r.unknownDeleteCount == 0 {
			return newViolation(RuleLost, "not found, expected write %d or later", ticket.floor)
		}
		r.unknownDeleteCount, r.missSequence = r.unknownDeleteCount-1, r.latestSequence
	}
	r.observeAbsenceLocked(ticket)
	return nil
}

func (c *Checker) finishWriteLocked(r *register, call *target.Call, ticket *Ticket, now time.Duration) *Violation {
	r.pending.removeWrite(ticket.sequence)
	status := call.Result.Status
	if call.Kind == target.Delete {
		r.pendingDeleteCount--
	}
	if status == target.Unknown {
		if r.hasUnknownWrite = true; call.Kind == target.Delete {
			r.unknownDeleteCount++
		}
		c.addUnknownWrite(writeID{ticket.Index, ticket.sequence})
		return nil
	}
	switch {
	case status != target.OK:
		return r.rejectWriteLocked(call, ticket)
	case call.Kind == target.Delete:
		r.deleteSequence, r.floor = max(r.deleteSequence, ticket.sequence), max(r.floor, ticket.floor)
		r.observeAbsenceLocked(ticket)
		return nil
	default:
		r.acknowledgedSequence = max(r.acknowledgedSequence, ticket.sequence)
		r.refreshedAt = max(r.refreshedAt, toMilliseconds(ticket.startedAt))
		r.writtenAt = max(r.writtenAt, toMilliseconds(now))
		return r.acknowledgePutLocked(call, ticket)
	}
}

func (r *register) rejectWriteLocked(call *target.Call, ticket *Ticket) *Violation {
	r.rejected.addWrite(r.latestSequence, ticket.sequence)
	if r.versionSequence == ticket.sequence {
		return newViolation(RuleRefusedApplied, "status=%s for write %d, which a read had returned", call.Result.Status, ticket.sequence)
	}
	isOnlyWriter := !ticket.wasContended && r.latestSequence == ticket.sequence && !r.hasUnknownWrite
	mustBePresent := ticket.TTL == 0 && r.deleteSequence == 0
	if call.Result.Status == target.ConditionFailed && call.IfVersion == ticket.version && isOnlyWriter && mustBePresent {
		return newViolation(RuleCondition, "if_version=%d failed, but no other write could have replaced it", call.IfVersion)
	}
	return nil
}

func (r *register) acknowledgePutLocked(call *target.Call, ticket *Ticket) *Violation {
	expected, version, highest := call.IfVersion, call.Result.Version, r.version
	if violation := r.observeWriteLocked(ticket.sequence, ticket.floor, version); violation != nil {
		return violation
	}
	if ticket.version != 0 && version <= ticket.version {
		return newViolation(RuleStale, "put returned version=%d, expected more than %d", version, ticket.version)
	}
	if expected == 0 {
		return nil
	}
	if expected < ticket.version || expected == r.replacedVersion || (expected < highest && highest < version) {
		return newViolation(RuleCondition, "if_version=%d succeeded, but another write had replaced it", expected)
	}
	r.replacedVersion = max(r.replacedVersion, expected)
	return nil
}

// observeWriteLocked records that the put with this sequence number applied as version.
func (r *register) observeWriteLocked(sequence, floor uint32, version uint64) *Violation {
	r.floor = max(r.floor, floor)
	knownSequence, knownVersion := r.versionSequence, r.version
	if version > knownVersion {
		r.version, r.versionSequence, r.isRemoved = version, sequence, false
	}
	switch {
	case version == 0:
		return nil
	case sequence == knownSequence && version != knownVersion:
		return newViolation(RuleExtraWrite, "write %d has both version %d and version %d", sequence, knownVersion, version)
	case sequence != knownSequence && version == knownVersion:
		return newViolation(RuleStale, "version=%d has both write %d and write %d", version, knownSequence, sequence)
	default:
		return nil
	}
}

// observeAbsenceLocked records that the key was absent at some instant after ticket's snapshot.
func (r *register) observeAbsenceLocked(ticket *Ticket) {
	if r.version != 0 && r.version == ticket.version {
		r.isRemoved = true
	}
}

func (c *Checker) addUnknownWrite(id writeID) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.unknownWrites[id] = struct{}{}
}

// isUnknownWrite reports whether id has no known outcome, and so may apply after later writes.
func (c *Checker) isUnknownWrite(id writeID) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	_, exists := c.unknownWrites[id]
	return exists
}
