package resp

import (
	"slices"
	"sync"
	"time"

	"github.com/kiwave/kvgate/internal/admission"
	"github.com/kiwave/kvgate/internal/wire"
)

var scriptQueueRefusal = wire.NewRefusal(wire.CodeOverloaded, admission.RetryAfter, "the script's deadline passed while it waited for other scripts on its partition")

// A scriptScheduler runs one batch of jobs at a time for each partition, so that the scripts of one
// sidecar do not conflict with each other. The zero value is ready.
type scriptScheduler struct {
	mutex sync.Mutex
	// queues has the waiting jobs of each partition for which drainQueue runs.
	queues map[string][]*scriptJob
}

// submitJob closes job.done once job.result is set.
func (s *scriptScheduler) submitJob(partitionKey string, job *scriptJob) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	job.timeout = job.shedder.limitTimeout(job.shedder.server.options.Timeout)
	job.done, job.deadline = make(chan struct{}), time.Now().Add(job.timeout)
	if deadline := job.shedder.scope.deadline; !deadline.IsZero() && deadline.Before(job.deadline) {
		job.deadline = deadline
	}
	if s.queues == nil {
		s.queues = map[string][]*scriptJob{}
	}
	queue, isDraining := s.queues[partitionKey]
	if s.queues[partitionKey] = append(queue, job); !isDraining {
		go s.drainQueue(partitionKey)
	}
}

func (s *scriptScheduler) drainQueue(partitionKey string) {
	for jobs := s.takeBatch(partitionKey, nil); len(jobs) > 0; {
		finishedCount := runScriptBatch([]byte(partitionKey), jobs)
		jobs = s.takeBatch(partitionKey, jobs[finishedCount:])
	}
}

// takeBatch returns the next jobs, of unfinished and then the queue. If there are none, it removes the queue.
func (s *scriptScheduler) takeBatch(partitionKey string, unfinished []*scriptJob) (batch []*scriptJob) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	var waiting []*scriptJob
	now := time.Now()
	for _, job := range slices.Concat(unfinished, s.queues[partitionKey]) {
		switch {
		case job.shedder.scope.deadline.Equal(job.deadline) && !now.Before(job.deadline):
			job.finishWith(actionPastDeadline)
		case !job.shedder.scope.deadline.Equal(job.deadline) && job.isNearDeadline(now):
			job.finishWith(scriptQueueRefusal)
		case len(batch) == 0 || len(batch) < maxProgramCommands && batch[0].canShareCommit(job, now):
			batch = append(batch, job)
		default:
			waiting = append(waiting, job)
		}
	}
	if s.queues[partitionKey] = waiting; len(batch) == 0 {
		delete(s.queues, partitionKey)
	}
	return batch
}

// isNearDeadline reports whether a commit that starts at now would risk an unknown outcome.
func (j *scriptJob) isNearDeadline(now time.Time) bool {
	return j.deadline.Sub(now) < j.timeout/4
}

// canShareCommit reports whether other can run with the automatic request ID, the deadline and the admission of j.
func (j *scriptJob) canShareCommit(other *scriptJob, now time.Time) bool {
	if j.isNearDeadline(now) && other.deadline.After(j.deadline) {
		return false
	}
	action := other.shedder.scope.action
	return j.requestID == nil && other.requestID == nil && j.watches == nil && other.watches == nil &&
		!other.deadline.Before(j.deadline) && (action == nil || action.isAdmitted.Load())
}

func (j *scriptJob) finishWith(result *wire.Result) {
	j.result = result
	j.charge.Add(len(result.Value))
	close(j.done)
}
