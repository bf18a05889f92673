package scriptrun

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/kiwave/kvgate/internal/quota"
	"github.com/kiwave/kvgate/internal/redis/rediscmd"
	"github.com/kiwave/kvgate/internal/wire"
)

const (
	// MessageNoScript is the error of an EVALSHA whose script is not loaded.
	MessageNoScript = "NOSCRIPT No matching script. Please use EVAL."
	// FirstKeyIndex is the index of the first key in the arguments of EVAL.
	FirstKeyIndex = 3
	// MaxLuaTime bounds the Lua code of any script.
	MaxLuaTime = time.Second
)

var queueRefusal = wire.NewRefusal(wire.CodeOverloaded, quota.RetryAfter,
	"the script's deadline passed while it waited for other scripts on its partition")

// A Request is a script, or a transaction with scripts.
type Request struct {
	// Commands has one of Scripts for each EVALSHA in it. A script is nil if it is not loaded.
	Commands      []byte
	Scripts       []*Script
	IsTransaction bool
	Watches       []rediscmd.Condition
}

// A Job is a Request with the means to run it. It belongs to the Scheduler from SubmitJob until it calls Finish.
type Job struct {
	Request
	// RequestID is nil if Execute may assign one. IsAutomaticID means that no client knows it, so that it may be fenced.
	RequestID     []byte
	IsAutomaticID bool
	// IsSent is set if an attempt with RequestID may still apply.
	IsSent bool
	// Deadline ends the job. It does not start in the last quarter of Timeout, unless DeadlineFailure, its result then, is set.
	Deadline        time.Time
	Timeout         time.Duration
	DeadlineFailure *wire.Result
	// IsUnadmitted keeps the job out of other jobs' batches, whose operations admission control would not refuse.
	IsUnadmitted bool
	// Charge names the pool and the holders of the job's memory. It covers the result when Finish is called.
	Charge quota.Charge
	// Execute runs an operation of a batch that the job leads.
	Execute func(operation *wire.Operation, timeout time.Duration) *wire.Result
	// Finish gets the result, and the request ID under which the reply has replyIndex. It must not block.
	Finish func(result *wire.Result, requestID []byte, replyIndex int)

	// randomSeed is the same for each run, so that a rerun reads the rows that are cached.
	randomSeed uint64
}

// Limits bound the first job of a batch.
type Limits struct {
	// LuaTime excludes the script's commands, and RunTime includes them. MemoryBytes applies to each of the script's
	// allocations, reads and writes. The last two are 0 for no limit below those of any script.
	LuaTime, RunTime time.Duration
	MemoryBytes      int
	// IsFinal makes RunTime cover all runs together, and a job past it commit an error instead of being declined.
	IsFinal bool
}

// A Partition names a queue of a Scheduler.
type Partition struct {
	NamespaceID uint32
	Key         string
}

// A Scheduler runs one batch of jobs at a time for each partition. It is safe for concurrent use.
type Scheduler struct {
	Cache  *Cache
	Limits Limits
	// CountConflict is called for each attempt whose rows had changed.
	CountConflict func()
	// slots is nil in a sidecar. On a leader it has an element for each batch that is using a CPU.
	slots chan struct{}

	mutex sync.Mutex
	// queues has the waiting jobs of each partition for which drainQueue runs.
	queues map[Partition][]*Job
}

// SubmitJob returns at once.
func (s *Scheduler) SubmitJob(partition Partition, job *Job) {
	job.randomSeed = rand.Uint64()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.queues == nil {
		s.queues = map[Partition][]*Job{}
	}
	queue, isDraining := s.queues[partition]
	if s.queues[partition] = append(queue, job); !isDraining {
		go s.drainQueue(partition)
	}
}

func (s *Scheduler) isOnLeader() bool { return s.slots != nil }

func (s *Scheduler) drainQueue(partition Partition) {
	for jobs := s.takeBatch(partition, nil); len(jobs) > 0; {
		finishedCount := s.runBatch([]byte(partition.Key), jobs, s.Limits)
		jobs = s.takeBatch(partition, jobs[finishedCount:])
	}
}

// takeBatch returns the next jobs, of unfinished and then the queue. If there are none, it removes the queue.
func (s *Scheduler) takeBatch(partition Partition, unfinished []*Job) []*Job {
	s.mutex.Lock()
	jobs, waiting, late := s.selectJobs(slices.Concat(unfinished, s.queues[partition]), time.Now())
	if s.queues[partition] = waiting; len(jobs) == 0 {
		delete(s.queues, partition)
	}
	s.mutex.Unlock()
	for _, job := range late {
		job.finishLate()
	}
	return jobs
}

// selectJobs divides queue into the next batch, the jobs that wait for a later one, and those that are too late to start.
func (s *Scheduler) selectJobs(queue []*Job, now time.Time) (jobs, waiting, late []*Job) {
	// A hedge or a retry can be in the queue beside its original. Some kinds of request ID ignore case.
	selectedIDs := map[string]bool{}
	for _, job := range queue {
		foldedID := string(bytes.ToLower(job.RequestID))
		switch {
		case job.DeadlineFailure != nil && !now.Before(job.Deadline), job.DeadlineFailure == nil && job.isNearDeadline(now):
			late = append(late, job)
		case len(jobs) == 0 || len(jobs) < wire.MaxRedisCommitMembers && !selectedIDs[foldedID] && s.canShareCommit(jobs[0], job, now):
			jobs = append(jobs, job)
			selectedIDs[foldedID] = job.RequestID != nil
		default:
			waiting = append(waiting, job)
		}
	}
	return jobs, waiting, late
}

// isNearDeadline reports whether a commit that starts at now would risk an unknown outcome.
func (j *Job) isNearDeadline(now time.Time) bool {
	return j.Deadline.Sub(now) < j.Timeout/4
}

// canShareCommit reports whether other can run with the deadline and the admission of first, and in a sidecar with its request ID.
func (s *Scheduler) canShareCommit(first, other *Job, now time.Time) bool {
	if first.isNearDeadline(now) && other.Deadline.After(first.Deadline) {
		return false
	}
	// A leader's jobs have crossed the network, so their deadlines are only roughly in order. Its callers enforce them.
	return s.isOnLeader() || first.RequestID == nil && other.RequestID == nil && first.Watches == nil && other.Watches == nil &&
		!other.Deadline.Before(first.Deadline) && !other.IsUnadmitted
}

func (j *Job) finishLate() {
	switch {
	case j.IsSent:
		j.finishWith(wire.NewFailure(wire.CodeOutcomeUnknown, "the script's deadline passed after its first attempt"), j.RequestID, 0)
	case j.DeadlineFailure != nil:
		j.finishWith(j.DeadlineFailure, j.RequestID, 0)
	default:
		j.finishWith(queueRefusal, j.RequestID, 0)
	}
}

func (j *Job) finishWith(result *wire.Result, requestID []byte, replyIndex int) {
	j.Charge.Add(len(result.Value))
	j.Finish(result, requestID, replyIndex)
}
