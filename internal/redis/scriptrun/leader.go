package scriptrun

import (
	"bytes"
	"math/rand/v2"
	"time"

	"github.com/kiwave/kvgate/internal/quota"
	"github.com/kiwave/kvgate/internal/redis/rediscmd"
	"github.com/kiwave/kvgate/internal/redis/resp3"
	"github.com/kiwave/kvgate/internal/wire"
)

const (
	leaderCacheBytes = 8 << 20
	// A leader takes no script with a larger source or command, or more arguments.
	maxLeaderSourceBytes  = 8 << 10
	maxLeaderCommandBytes = 16 << 10
	maxLeaderArguments    = 256
	// maxSlotWait is how long a script waits for a CPU of the leader before its sidecar runs it.
	maxSlotWait = 100 * time.Millisecond
)

// leaderLimits are far above the needs of a lock or a rate limiter, also on a machine that delays its threads.
var leaderLimits = Limits{LuaTime: 50 * time.Millisecond, RunTime: 250 * time.Millisecond, MemoryBytes: 1 << 20}

var slotRefusal = wire.NewRefusal(wire.CodeOverloaded, quota.RetryAfter, "other scripts use the leader's share of CPUs for scripts")

// NewLeaderScheduler returns the scheduler of a storage node, which uses at most cpuCount CPUs.
func NewLeaderScheduler(cpuCount int, countConflict func()) *Scheduler {
	return &Scheduler{Cache: NewCache(leaderCacheBytes), Limits: leaderLimits, CountConflict: countConflict, slots: make(chan struct{}, cpuCount)}
}

// RunPreparedJob runs a script whose intent locks its partition, and returns after job.Finish. The script must apply with or
// without its sidecar, so it has the limits of any script, and always ends with a record. The queue of the partition waits for it.
func (s *Scheduler) RunPreparedJob(partitionKey []byte, job *Job) {
	job.randomSeed = rand.Uint64()
	s.runBatch(partitionKey, []*Job{job}, Limits{LuaTime: MaxLuaTime, RunTime: MaxLuaTime, IsFinal: true})
}

// newDecline returns the result of a script that its sidecar must run. Like a conflict it leaves no record, and
// tells nothing about other attempts with the same request ID.
func newDecline(reason string) *wire.Result {
	return wire.NewFailure(wire.CodeConditionFailed, "the leader has declined the script: %s", reason)
}

// mayDecline reports whether a job past the batch's limits has a sidecar with higher ones.
func (b *batch) mayDecline() bool { return b.limits.RunTime > 0 && !b.limits.IsFinal }

// startRun returns the deadline of the first job's next run.
func (b *batch) startRun() time.Time {
	if b.limits.RunTime > 0 && (!b.limits.IsFinal || b.runDeadline.IsZero()) {
		b.runDeadline = time.Now().Add(b.limits.RunTime)
	}
	if !b.runDeadline.IsZero() && b.runDeadline.Before(b.jobs[0].Deadline) {
		return b.runDeadline
	}
	return b.jobs[0].Deadline
}

// draftOrGiveUp is draftCommit, except that a job past a final limit gets a commit with only an error.
func (b *batch) draftOrGiveUp() (commit *rediscmd.Commit, jobCount int, failure *wire.Result) {
	commit, jobCount, failure = b.draftCommit()
	if failure == nil || !b.limits.IsFinal || b.runDeadline.IsZero() || time.Now().Before(b.runDeadline) {
		return commit, jobCount, failure
	}
	reply := resp3.EncodeError("ERR the script was not applied: in a pipeline's batch it may take %s with its commands", b.limits.RunTime)
	return &rediscmd.Commit{Replies: reply}, 1, nil
}

// ParseCall returns the request of an operation from EncodeCall, or a failure. It may compile the script, and
// checks all that the sidecar does, since any client of the binary protocol can send the operation.
func (s *Scheduler) ParseCall(operation *wire.Operation) (Request, *wire.Result) {
	envelope, inner := operation.CutRedisEnvelope(wire.RedisScriptEnvelope)
	if len(envelope) != 1 || len(envelope[0]) > maxLeaderSourceBytes || len(operation.RequestId) == 0 {
		return Request{}, wire.NewFailure(wire.CodeInvalidArgument, "%s needs a request_id and one source of at most %d bytes",
			wire.RedisScriptEnvelope, maxLeaderSourceBytes)
	}
	commands := inner.Value[wire.RedisProgramHeaderBytes:]
	if !isLeaderCommand(commands) {
		return Request{}, wire.NewFailure(wire.CodeInvalidArgument, "%s needs one valid EVALSHA of at most %d bytes and %d arguments",
			wire.RedisScriptEnvelope, maxLeaderCommandBytes, maxLeaderArguments)
	}
	script, message := s.Cache.LoadScript(envelope[0])
	if script == nil {
		return Request{}, wire.NewFailure(wire.CodeInvalidArgument, "%q", message)
	}
	// Tenants share the cache, and SHA-1 has collisions.
	if !bytes.Equal(script.Source, envelope[0]) {
		return Request{}, newDecline("another script has the same SHA-1")
	}
	return Request{Commands: commands, Scripts: []*Script{script}}, nil
}

func isLeaderCommand(commands []byte) bool {
	arguments, rest := wire.CutRedisCommand(commands, maxLeaderArguments)
	if len(commands) > maxLeaderCommandBytes || len(arguments) < FirstKeyIndex || len(rest) > 0 || string(arguments[0]) != "evalsha" {
		return false
	}
	keyCount, isInteger := rediscmd.ParseInteger(arguments[2])
	return isInteger && 0 < keyCount && keyCount <= int64(len(arguments)-FirstKeyIndex)
}

// appendMembers appends the envelope that gives each of members a request record, and leaves only the first reply in commit.
func appendMembers(program []byte, commit *rediscmd.Commit, members []*Job) []byte {
	var replies []byte
	commit.Replies, replies = resp3.CutReply(commit.Replies)
	arguments := [][]byte{[]byte(wire.RedisMembersEnvelope)}
	for _, job := range members {
		member := rediscmd.Commit{RequestDigest: rediscmd.ComputeRequestDigest(false, job.Commands), Flags: wire.RedisWrites}
		member.Replies, replies = resp3.CutReply(replies)
		arguments = append(arguments, job.RequestID, member.AppendCommands(rediscmd.AppendProgramHeader(nil, member.GetFlags())))
	}
	return rediscmd.AppendCommand(program, arguments)
}

// acquireSlot reports whether the batch may use a CPU.
func (b *batch) acquireSlot() bool {
	if b.hasSlot || !b.scheduler.isOnLeader() {
		return true
	}
	timeout := time.Until(b.jobs[0].Deadline)
	if b.mayDecline() {
		timeout = min(timeout, maxSlotWait)
	}
	timer := time.NewTimer(timeout)
	defer timer.Stop()
	select {
	case b.scheduler.slots <- struct{}{}:
		b.hasSlot = true
	case <-timer.C:
	}
	return b.hasSlot
}

func (b *batch) releaseSlot() {
	if b.hasSlot {
		<-b.scheduler.slots
		b.hasSlot = false
	}
}
