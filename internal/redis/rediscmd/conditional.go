package rediscmd

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"strconv"

	"github.com/kiwave/kvgate/internal/wire"
)

// A conditional program is
//
//	KVGATE.COMMIT request_digest condition_count condition_digest time_ms [reply_part ...]
//
// followed by condition_count reads and then the commands. The commands run only if the SHA-256 of the reads' replies is
// condition_digest. Their clock is time_ms, unless that is 0. From wire.EntryVersion4 on, a comma and the clock's lag
// may follow it. The result is the reply parts, or without any, the array of the commands' replies.
const commitHeaderArguments = 5

const (
	// maxConflictBytes bounds the current replies that a conflict returns.
	maxConflictBytes = 64 << 10
	// maxClockLagMs bounds how long before the commit a TTL of a conditional program starts.
	maxClockLagMs = 2000
)

// A Condition is an encoded read command and the reply that it must have.
type Condition struct {
	Command, Reply []byte
}

// A Commit is the content of a conditional program.
type Commit struct {
	// RequestDigest identifies the client's request. It replaces the program in the request record, so that attempts
	// which have read different rows count as the same request.
	RequestDigest []byte
	Conditions    []Condition
	// TimeMs is the time at which Commands have run in the sidecar, or 0.
	TimeMs uint64
	// LagMs is the lag of that clock, if Commands depend on it.
	LagMs    uint64
	Commands []byte
	Flags    wire.RedisFlags
	// Replies, unless empty, replaces the replies of Commands.
	Replies []byte
}

// GetFlags returns the flags of the program.
func (c *Commit) GetFlags() wire.RedisFlags {
	return c.Flags | wire.RedisTransaction | wire.RedisConditional
}

// AppendCommands appends the program without its header.
func (c *Commit) AppendCommands(buffer []byte) []byte {
	digest := sha256.New()
	for _, condition := range c.Conditions {
		digest.Write(condition.Reply)
	}
	timeText := strconv.AppendUint(nil, c.TimeMs, 10)
	if c.LagMs != 0 {
		timeText = strconv.AppendUint(append(timeText, ','), c.LagMs, 10)
	}
	header := [][]byte{
		[]byte(commitCommand), c.RequestDigest, strconv.AppendInt(nil, int64(len(c.Conditions)), 10), digest.Sum(nil), timeText,
	}
	buffer = AppendCommand(buffer, slices.AppendSeq(header, slices.Chunk(c.Replies, wire.MaxValueBytes)))
	for _, condition := range c.Conditions {
		buffer = append(buffer, condition.Command...)
	}
	return append(buffer, c.Commands...)
}

// isConditional ignores the flag below wire.EntryVersion3, as the releases do that have only the earlier versions.
func isConditional(operation *wire.Operation, entryVersion uint32) bool {
	return wire.RuleConditionalPrograms.IsActive(entryVersion) && operation.HasRedisFlag(wire.RedisConditional)
}

// GetRequestContent returns the part of operation.Value that its request record identifies it by under entryVersion.
func GetRequestContent(operation *wire.Operation, entryVersion uint32) []byte {
	if !isConditional(operation, entryVersion) {
		return operation.Value
	}
	commands := operation.Value[wire.RedisProgramHeaderBytes:]
	_, countBytes := binary.Uvarint(commands)
	arguments := commands[max(countBytes, 0):]
	_, afterName, _ := cutSized(arguments)
	_, afterDigest, _ := cutSized(afterName)
	return arguments[:len(arguments)-len(afterDigest)]
}

// ComputeRequestDigest returns the Commit.RequestDigest of the commands of a transaction or a script.
func ComputeRequestDigest(isTransaction bool, commands []byte) []byte {
	digest := sha256.New()
	digest.Write(strconv.AppendBool(nil, isTransaction))
	digest.Write(commands)
	return digest.Sum(nil)
}

// BuildOtherForm returns the write that a transaction is with WATCH if operation is without, and the reverse. It has no
// conditions, and serves only to recognize a resend, which need not repeat the WATCH. It is nil for any other operation.
// A program must have passed ValidateProgram.
func BuildOtherForm(operation *wire.Operation) *wire.Operation {
	if !operation.HasRedisFlag(wire.RedisTransaction) {
		return nil
	}
	flags, commands := wire.RedisFlags(operation.Value[1]), operation.Value[wire.RedisProgramHeaderBytes:]
	other := &wire.Operation{Type: operation.Type}
	if flags&wire.RedisConditional == 0 {
		commit := Commit{RequestDigest: ComputeRequestDigest(true, commands), Flags: flags}
		other.Value = commit.AppendCommands(AppendProgramHeader(nil, commit.GetFlags()))
		return other
	}
	header, commands := cutCommand(commands)
	conditionCount, _ := ParseInteger(header[2])
	for ; conditionCount > 0 && len(commands) > 0; conditionCount-- {
		_, commands = cutCommand(commands)
	}
	if !bytes.Equal(header[1], ComputeRequestDigest(true, commands)) {
		return nil
	}
	other.Value = append(AppendProgramHeader(nil, flags&^wire.RedisConditional), commands...)
	return other
}

// IsConflict reports whether result is that of a conditional program whose conditions did not hold. Such a program has no
// effect and leaves no request record. result.Value is a prefix of the current time and replies of the conditions.
func IsConflict(operation *wire.Operation, result *wire.Result) bool {
	return result.Code == wire.CodeConditionFailed && operation.HasRedisFlag(wire.RedisConditional)
}

func (m *Machine) parseCommitTime(text []byte) (timeMs, lagMs int64, ok bool) {
	timeText, lagText, hasLag := bytes.Cut(text, []byte{','})
	if timeMs, ok = ParseInteger(timeText); ok && hasLag {
		lagMs, ok = ParseInteger(lagText)
		ok = ok && wire.RuleReplicatedRedisTime.IsActive(m.rows.GetEntryVersion())
	}
	return timeMs, lagMs, ok && 0 <= lagMs && lagMs <= timeMs
}

func (m *Machine) runConditional() Outcome {
	header, body := m.invocations[0].arguments, m.invocations[1:]
	conditionCount, isCountValid := ParseInteger(header[2])
	timeMs, lagMs, isTimeValid := m.parseCommitTime(header[4])
	if !isCountValid || !isTimeValid || uint64(conditionCount) > uint64(len(body)) ||
		slices.ContainsFunc(body[:conditionCount], func(read invocation) bool { return read.command.IsWrite() }) {
		return Outcome{Failure: wire.NewFailure(wire.CodeInvalidArgument, "invalid Redis program: %s has invalid arguments or conditions", commitCommand)}
	}
	m.replyTime()
	conditionStart := len(m.replies)
	failure := m.runAtomically(body[:conditionCount])
	// The sidecar has checked the limit on the rows that it read, so they have changed. It has not for the stamps of watches.
	hasGrownRows := failure != nil && wire.RuleGrownConditions.IsActive(m.rows.GetEntryVersion()) && !m.meter.IsExceeded() &&
		slices.ContainsFunc(body[:conditionCount], func(read invocation) bool { return read.command.Name != StampCommand })
	if failure != nil && !hasGrownRows {
		return Outcome{WorkBytes: m.workBytes, Failure: failure}
	}
	if digest := sha256.Sum256(m.replies[conditionStart:]); hasGrownRows || !bytes.Equal(digest[:], header[3]) || timeMs != 0 && m.nowMs-timeMs > maxClockLagMs {
		conflict := wire.NewFailure(wire.CodeConditionFailed, "the rows that the Redis program depends on have changed")
		conflict.Value = bytes.Clone(m.replies[:min(len(m.replies), maxConflictBytes)])
		return Outcome{WorkBytes: m.workBytes, Failure: conflict}
	}
	if timeMs != 0 {
		m.nowMs, m.lagMs = timeMs, lagMs
	}
	// As in a Draft, the overlay keeps a row whose TTL has passed since timeMs visible to the later commands.
	stored := m.rows
	buffered := newOverlay(stored)
	m.rows, body = buffered, body[conditionCount:]
	m.replies = AppendHeader(m.replies[:0], TypeArray, len(body))
	if failure := m.runAtomically(body); failure != nil {
		return Outcome{WorkBytes: m.workBytes, Failure: failure}
	}
	buffered.flushWrites()
	m.rows = stored
	if m.applyDefaultTTL(); m.meter.IsExceeded() {
		return m.newWorkLimitOutcome()
	}
	if parts := header[commitHeaderArguments:]; len(parts) > 0 {
		return Outcome{Replies: slices.Concat(parts...), WorkBytes: m.workBytes}
	}
	return Outcome{Replies: m.replies, WorkBytes: m.workBytes}
}
