package rediscmd

import (
	"bytes"

	"github.com/kiwave/kvgate/internal/wire"
)

const (
	// A command's first fetch has up to firstFetchCount reads, and each further one twice as many, up to maxFetchCount.
	firstFetchCount = 64
	maxFetchCount   = 8192
	// maxDraftArguments leaves room in a program for its header and the conditions of WATCH.
	maxDraftArguments = wire.MaxRedisArguments - 1024
)

// A Draft runs commands in the sidecar, on the rows of a ReadSet and its own earlier writes. Its Commit runs the same write
// commands on the same rows at the same time, and so has the same effect.
type Draft struct {
	reads   *ReadSet
	rows    *overlay
	machine Machine
	commit  Commit
	// usedCount is the number of the ReadSet's used reads that the conditions imply.
	usedCount int
	// argumentCount is that of the conditions and commands. readBytes and writeBytes are their work.
	argumentCount, readBytes, writeBytes int
	usesClock, hasReturnedTime           bool
}

// StartDraft returns an empty draft, which replaces any earlier one of s.
func (s *ReadSet) StartDraft() *Draft {
	for _, read := range s.used {
		read.clearUse()
	}
	s.used, s.hasMixedPages, s.isTooLargeMixed = nil, false, false
	return &Draft{reads: s, rows: newOverlay(s)}
}

func newDraftLimitFailure() *wire.Result {
	return wire.NewFailure(wire.CodeTooLarge, "its reads or writes exceed the limit of %d bytes or %d arguments",
		MaxWorkBytes, maxDraftArguments)
}

// GetTimeMs returns the time of every command of the draft, or a failure.
func (d *Draft) GetTimeMs() (timeMs uint64, failure *wire.Result) {
	if d.usesClock, d.hasReturnedTime = true, true; d.reads.timeMs == 0 {
		failure = d.reads.fetchMissing(0)
	}
	return d.reads.timeMs, failure
}

// RunCommand returns the reply of a valid command on the partition, or a failure after which only the draft's conditions are valid.
// They include the reads of the failed command, since rows of different moments can be the cause.
func (d *Draft) RunCommand(command *Command, arguments [][]byte) ([]byte, *wire.Result) {
	flags := command.GetFlags(arguments)
	operation := &wire.Operation{Type: wire.OpRedisWrite, PartitionKey: d.reads.partitionKey, Value: AppendCommand(AppendProgramHeader(nil, flags|wire.RedisTransaction), arguments)}
	for fetchCount := firstFetchCount; ; fetchCount = min(2*fetchCount, maxFetchCount) {
		attempt := newOverlay(d.rows)
		outcome := d.runAttempt(operation, attempt)
		if !d.addConditions() {
			d.reads.isTooLargeMixed = d.reads.hasMixedPages
			return nil, newDraftLimitFailure()
		}
		if len(d.reads.missing) > 0 || d.reads.timeMs == 0 && command.KeyStep != NoKeys {
			if failure := d.reads.fetchMissing(fetchCount); failure != nil {
				return nil, failure
			}
			continue
		}
		if outcome.Failure != nil {
			return nil, outcome.Failure
		}
		reply := outcome.Replies[len("*1\r\n"):]
		if command.IsWrite() && reply[0] != TypeError {
			attempt.flushWrites()
			d.commit.Commands, d.commit.Flags = append(d.commit.Commands, operation.Value[wire.RedisProgramHeaderBytes:]...), d.commit.Flags|flags
			d.argumentCount, d.writeBytes = d.argumentCount+len(arguments), d.writeBytes+max(outcome.WorkBytes, len(operation.Value))
		}
		if d.writeBytes > MaxWorkBytes || d.argumentCount > maxDraftArguments {
			return nil, newDraftLimitFailure()
		}
		return bytes.Clone(reply), nil
	}
}

// runAttempt ignores the clock's lag once the script knows the time, so that a key which it expires at that time is absent. The
// commit has one lag for all commands, so that holds only if none has depended on it.
func (d *Draft) runAttempt(operation *wire.Operation, attempt *overlay) Outcome {
	d.machine.isDraft, d.machine.draftLagMs = true, int64(d.reads.lagMs)
	if d.hasReturnedTime {
		d.machine.draftLagMs = int64(d.commit.LagMs)
	}
	outcome := d.machine.Run(operation, attempt, d.reads.timeMs)
	if d.usesClock = d.usesClock || d.machine.usesClock; d.machine.usesLag {
		d.commit.LagMs = d.reads.lagMs
	}
	return outcome
}

// addConditions adds the reads that the last command has used, as far as they fit in a program. It reports whether all did.
func (d *Draft) addConditions() bool {
	for ; d.usedCount < len(d.reads.used); d.usedCount++ {
		if !d.tryAddCondition(d.reads.used[d.usedCount]) {
			return d.tryOmitCoveredPages()
		}
	}
	return true
}

func (d *Draft) tryAddCondition(read *fetchedRead) bool {
	argumentCount := d.argumentCount + int(read.Command[0])
	readBytes := d.readBytes + RowWorkBytes*max(len(read.rows), 1) + len(read.Command) + len(read.Reply)
	if readBytes > MaxWorkBytes || argumentCount > maxDraftArguments {
		return false
	}
	d.argumentCount, d.readBytes, d.commit.Conditions = argumentCount, readBytes, append(d.commit.Conditions, read.Condition)
	return true
}

// tryOmitCoveredPages replaces the conditions with all used reads but the covered pages, if those fit. It is the last
// resort, because a conflict returns the current rows only of the conditions.
func (d *Draft) tryOmitCoveredPages() bool {
	rebuilt := Draft{argumentCount: d.argumentCount}
	for _, condition := range d.commit.Conditions {
		rebuilt.argumentCount -= int(condition.Command[0])
	}
	for _, read := range d.reads.used {
		if !read.isCovered && !rebuilt.tryAddCondition(read) {
			return false
		}
	}
	for _, read := range d.reads.used {
		read.isOmitted = read.isCovered
	}
	d.usedCount, d.argumentCount, d.readBytes, d.commit.Conditions = len(d.reads.used), rebuilt.argumentCount, rebuilt.readBytes, rebuilt.commit.Conditions
	return true
}

// GetWorkBytes measures what the draft has read and written.
func (d *Draft) GetWorkBytes() int {
	return d.readBytes + d.writeBytes
}

// GetWriteBytes measures what the draft has written.
func (d *Draft) GetWriteBytes() int { return d.writeBytes }

// BuildCommit returns the draft's conditions and commands.
func (d *Draft) BuildCommit() *Commit {
	commit := d.commit
	if d.usesClock {
		commit.TimeMs = d.reads.timeMs
	}
	return &commit
}
