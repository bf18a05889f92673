package scriptrun

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"time"

	"github.com/kiwave/kvgate/internal/quota"
	"github.com/kiwave/kvgate/internal/redis/rediscmd"
	"github.com/kiwave/kvgate/internal/redis/redisscript"
	"github.com/kiwave/kvgate/internal/redis/resp3"
	"github.com/kiwave/kvgate/internal/wire"
)

// draftChargeStepBytes is the least growth of a draft that is charged for.
const draftChargeStepBytes = 16 << 10

var errForeignKey = errors.New("is not in the partition of the script's keys; declare each key, and give them one hash tag")

// A resultError interrupts a script with the failure of an operation.
type resultError struct{ result *wire.Result }

func (e resultError) Error() string { return e.result.GetDetail().GetMessage() }

// draftCommit returns a commit of the first jobCount jobs whose clock is neither before a row that they have read nor in the future.
//
// A row from a later fetch than the first can be newer than the clock, so the jobs run again on the cached rows with the time of the last
// fetch. If the time selects their rows, they must fetch again. Such a run leads by more than the previous one took, and waits for that time.
func (b *batch) draftCommit() (commit *rediscmd.Commit, jobCount int, failure *wire.Result) {
	commit, jobCount, failure = b.runJobs(len(b.jobs))
	if failure != nil || commit.TimeMs == 0 || commit.TimeMs >= b.observedTimeMs {
		return commit, jobCount, failure
	}
	maxJobCount, startMs := jobCount, commit.TimeMs
	b.reads.SetTimeMs(b.reads.GetFetchTimeMs())
	b.isCacheOnly = true
	commit, jobCount, failure = b.runJobs(maxJobCount)
	b.isCacheOnly = false
	for leadPercent := uint64(150); failure == cacheMiss || failure == nil && commit.TimeMs != 0 && commit.TimeMs < b.observedTimeMs; leadPercent = 200 {
		endMs := b.reads.GetFetchTimeMs()
		b.reads.SetTimeMs(endMs + (endMs-startMs)*leadPercent/100)
		commit, jobCount, failure = b.runJobs(maxJobCount)
		startMs = endMs
	}
	b.releaseSlot()
	if fetchTimeMs := b.reads.GetFetchTimeMs(); failure == nil && commit.TimeMs > fetchTimeMs {
		time.Sleep(min(time.Duration(commit.TimeMs-fetchTimeMs)*time.Millisecond, time.Until(b.jobs[0].Deadline)))
	}
	return commit, jobCount, failure
}

// runJobs runs the first jobCount jobs on the cached rows. A later job that fails, is slow or is large is left for the next batch.
func (b *batch) runJobs(maxJobCount int) (commit *rediscmd.Commit, jobCount int, failure *wire.Result) {
	if b.charge.Release(); !b.charge.TryAdd(batchOverheadBytes) || !b.chargeReads(0) {
		return nil, 0, memoryRefusal
	}
	if !b.acquireSlot() {
		return nil, 0, slotRefusal
	}
	b.observedTimeMs = 0
	runner := &runner{batch: b, draft: b.reads.StartDraft(), deadline: b.startRun(), timeLimit: b.limits.LuaTime, draftCharge: b.newCharge()}
	defer runner.draftCharge.Release()
	replies, err := runner.runJob(b.jobs[0])
	if commit, jobCount = runner.draft.BuildCommit(), 1; err != nil {
		if b.reads.DiscardMixedPages() {
			return nil, 0, mixedPages
		}
		if _, isResult := errors.AsType[resultError](err); b.mayDecline() && !isResult {
			return nil, 0, wire.NewFailure(wire.CodeTooLarge, "%q", err.Error())
		}
		return commit, jobCount, convertInterruption(commit, err)
	}
	for runner.deadline = time.Now().Add(maxBatchDuration); jobCount < maxJobCount && runner.checkDeadline() == nil; jobCount++ {
		runner.timeLimit = time.Until(runner.deadline)
		reply, err := runner.runJob(b.jobs[jobCount])
		extended := runner.draft.BuildCommit()
		// The first jobs do not need the log if they only read.
		isFirstWrite := len(commit.Commands) == 0 && len(extended.Commands) > 0 && b.sentCount == 0 && b.requestID == nil
		if err != nil || isFirstWrite || runner.draft.GetWorkBytes()+len(replies)+len(reply) > maxBatchBytes {
			break
		}
		commit, replies = extended, append(replies, reply...)
	}
	if commit.Replies = replies; !b.charge.TryAdd(2 * (len(replies) + len(commit.Commands))) {
		return nil, 0, memoryRefusal
	}
	return commit, jobCount, nil
}

// convertInterruption returns the failure of a job that may succeed later. Otherwise it replaces the writes of commit with an
// error reply. That still needs validation, since rows of different moments may have caused it.
func convertInterruption(commit *rediscmd.Commit, err error) *wire.Result {
	prefix := "ERR"
	switch failed, isResult := errors.AsType[resultError](err); {
	case errors.Is(err, redisscript.ErrMemoryRefused):
		return memoryRefusal
	case errors.Is(err, errForeignKey):
		prefix = "CROSSSLOT"
	case isResult && failed.result.Code != wire.CodeTooLarge:
		return failed.result
	}
	commit.Commands, commit.Flags, commit.TimeMs, commit.Replies = nil, 0, 0, resp3.EncodeError("%s the script was not applied: %v", prefix, err)
	return nil
}

// A runner runs jobs on one draft.
type runner struct {
	*batch
	draft *rediscmd.Draft
	// draftCharge covers the rows that draft has written.
	draftCharge quota.Charge
	// timeLimit bounds the Lua code of one script, and deadline the current job with its commands.
	timeLimit time.Duration
	deadline  time.Time
}

func (r *runner) runJob(job *Job) (replies []byte, err error) {
	commandCount, scripts := 0, job.Scripts
	for arguments := range rediscmd.IterateCommands(job.Commands) {
		if err := r.checkDeadline(); err != nil {
			return nil, err
		}
		var reply []byte
		if command := rediscmd.FindCommand(arguments[0]); command != nil {
			reply, err = r.runCommand(command, arguments)
		} else {
			reply, err = r.runScript(scripts[0], arguments, job.randomSeed+uint64(commandCount))
			scripts = scripts[1:]
		}
		if err != nil {
			return nil, err
		}
		if replies, commandCount = append(replies, reply...), commandCount+1; len(replies) > rediscmd.MaxWorkBytes {
			return nil, fmt.Errorf("the replies exceed the limit of %d bytes", rediscmd.MaxWorkBytes)
		}
	}
	if job.IsTransaction {
		return append(rediscmd.AppendHeader(nil, rediscmd.TypeArray, commandCount), replies...), nil
	}
	return replies, nil
}

func (r *runner) checkDeadline() error {
	if time.Now().After(r.deadline) {
		return resultError{deadlineRefusal}
	}
	return nil
}

func (r *runner) runCommand(command *rediscmd.Command, arguments [][]byte) ([]byte, error) {
	reply, hasObserved, failure := r.draft.RunObservedCommand(command, arguments)
	if failure != nil {
		return nil, resultError{failure}
	}
	if hasObserved {
		r.observedTimeMs = r.reads.GetFetchTimeMs()
	}
	if growthBytes := r.draft.GetWriteBytes() - r.draftCharge.Size(); growthBytes > draftChargeStepBytes &&
		!r.tryCharge(&r.draftCharge, growthBytes) || !r.chargeReads(0) {
		return nil, resultError{memoryRefusal}
	}
	return reply, nil
}

func (r *runner) runScript(script *Script, arguments [][]byte, randomSeed uint64) ([]byte, error) {
	if script == nil {
		return resp3.EncodeError(MessageNoScript), nil
	}
	charge := r.newCharge()
	defer charge.Release()
	keyCount, _ := rediscmd.ParseInteger(arguments[2])
	isReadOnly := bytes.HasSuffix(arguments[0], []byte("_ro"))
	return r.scheduler.Cache.invokeScript(script, charge.Pool, redisscript.Invocation{
		Keys: arguments[FirstKeyIndex:][:keyCount], Arguments: arguments[FirstKeyIndex:][keyCount:], TimeLimit: r.timeLimit, RandomSeed: randomSeed,
		Reserve: func(sizeBytes int) bool { return r.tryCharge(&charge, sizeBytes) },
		Call: func(arguments [][]byte) (func() redisscript.Token, error) {
			reply, err := r.handleCall(arguments, isReadOnly)
			return func() redisscript.Token {
				next := resp3.ParseToken(reply)
				reply = reply[next.Size:]
				return redisscript.Token{Type: next.Type, Content: next.Content, ChildCount: next.ChildCount}
			}, err
		},
	})
}

// handleCall answers a redis.call. What Redis would run and kvgate cannot is an error, so that the script has no partial effect.
func (r *runner) handleCall(arguments [][]byte, isReadOnly bool) ([]byte, error) {
	if err := r.checkDeadline(); err != nil {
		return nil, err
	}
	name := resp3.FoldName(arguments[0])
	command := rediscmd.FindCommand(name)
	switch {
	case string(name) == "time" && len(arguments) == 1:
		return r.encodeTime()
	case command == nil:
		return nil, fmt.Errorf("command=%.64q is unknown or not supported in scripts", name)
	case !rediscmd.HasArity(command.Arity, arguments):
		return resp3.EncodeError("ERR Wrong number of args calling command from script"), nil
	case isReadOnly && command.IsWrite():
		return resp3.EncodeError("ERR Write commands are not allowed from read-only scripts."), nil
	case slices.ContainsFunc(arguments, func(argument []byte) bool { return len(argument) > wire.MaxValueBytes }):
		return nil, fmt.Errorf("an argument of command=%s exceeds the limit of %d bytes", name, wire.MaxValueBytes)
	}
	if message := command.Validate(arguments); message != "" {
		return nil, errors.New(message)
	}
	for _, key := range command.IterateKeys(arguments) {
		if !bytes.Equal(rediscmd.GetPartitionKey(key), r.partitionKey) {
			return nil, fmt.Errorf("key=%.64q %w", key, errForeignKey)
		}
	}
	return r.runCommand(command, arguments)
}

func (r *runner) encodeTime() ([]byte, error) {
	timeMs := uint64(time.Now().UnixMilli())
	if len(r.partitionKey) > 0 {
		var failure *wire.Result
		if timeMs, failure = r.draft.GetTimeMs(); failure != nil {
			return nil, resultError{failure}
		}
	}
	return resp3.EncodeAggregate(rediscmd.TypeArray, strconv.FormatUint(timeMs/1000, 10), strconv.FormatUint(timeMs%1000*1000, 10)), nil
}
