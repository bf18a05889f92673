package resp

import (
	"slices"
	"sync"
	"time"

	"github.com/kiwave/kvgate/internal/quota"
	"github.com/kiwave/kvgate/internal/redis/scriptrun"
	"github.com/kiwave/kvgate/internal/wire"
)

// executeOperationsAndJobs is executeOperations for p.groups, except that a job runs in place of its group's operation:
// on the shard's leader if that takes it, and otherwise in the sidecar.
func (p *pipeline) executeOperationsAndJobs(calls []call, operations []*wire.Operation) []*wire.Result {
	hasJob := func(planned group) bool { return planned.fenceID == nil && calls[planned.first].job != nil }
	if !slices.ContainsFunc(p.groups, hasJob) {
		return p.executeOperations(operations)
	}
	startedAt, results := time.Now(), make([]*wire.Result, len(operations))
	var jobs []*scriptrun.Job
	var running sync.WaitGroup
	startRun := func(index int, job *scriptrun.Job) {
		job.Finish = func(result *wire.Result, requestID []byte, replyIndex int) {
			results[index], operations[index].RequestId = result, requestID
			calls[p.groups[index].first].job.replyIndex = replyIndex
			running.Done()
		}
		running.Add(1)
		jobs = append(jobs, job)
		p.server.scheduler.SubmitJob(scriptrun.Partition{Key: string(operations[index].PartitionKey)}, job)
	}
	var sent []*wire.Operation
	var sentIndexes []int
	for index, planned := range p.groups {
		if first := &calls[planned.first]; hasJob(planned) {
			if operations[index].Value = first.job.EncodeCall(startedAt); operations[index].Value == nil {
				startRun(index, p.newJob(first, startedAt))
				continue
			}
		}
		sent, sentIndexes = append(sent, operations[index]), append(sentIndexes, index)
	}
	if len(sent) > 0 {
		for position, result := range p.executeOperations(sent) {
			index := sentIndexes[position]
			if results[index] = result; hasJob(p.groups[index]) {
				if job := p.takeOverScript(&calls[p.groups[index].first], sent[position], result, startedAt); job != nil {
					startRun(index, job)
				}
			}
		}
	}
	if len(jobs) == 0 {
		return results
	}
	return p.shedder.measureRound(len(jobs), func() []*wire.Result {
		running.Wait()
		for _, job := range jobs {
			p.heldCharge.Add(job.Charge.Size())
			job.Charge.Release()
		}
		return results
	})
}

// takeOverScript returns the job that finishes a script which was sent to the leader, or nil if result is final.
func (p *pipeline) takeOverScript(script *call, sent *wire.Operation, result *wire.Result, startedAt time.Time) *scriptrun.Job {
	// A rejection by one attempt is an unknown outcome while a hedge is unanswered.
	isEarlyUnknown := result.Code == wire.CodeOutcomeUnknown && time.Since(startedAt) < p.server.options.Timeout/2
	if isDeclined := script.job.Scripts[0].Placement.RecordResult(time.Now(), result); !isDeclined && !isEarlyUnknown {
		return nil
	}
	job := p.newJob(script, startedAt)
	if result.Code != wire.CodeInvalidArgument {
		job.RequestID, job.IsAutomaticID, job.IsSent = sent.RequestId, script.requestID == nil, true
	}
	return job
}

// newJob returns the job of script, in a round that started at startedAt, without its Finish.
func (p *pipeline) newJob(script *call, startedAt time.Time) *scriptrun.Job {
	sender := p.shedder
	job := &scriptrun.Job{
		Request: script.job.Request, RequestID: script.requestID, Timeout: sender.limitTimeout(p.server.options.Timeout),
		IsUnadmitted: sender.scope.action != nil && !sender.scope.action.isAdmitted.Load(),
		Charge:       quota.Charge{Pool: p.heldCharge.Pool, Peer: p.heldCharge.Peer},
		Execute: func(operation *wire.Operation, timeout time.Duration) *wire.Result {
			if operation.Type == wire.OpResolve {
				// The outcome is needed also after the action's deadline.
				sender.scope.deadline = time.Time{}
			}
			result := sender.executeWithin(timeout, []*wire.Operation{operation}, nil)[0]
			sender.decision.InProgress = true
			return result
		},
	}
	job.Deadline = startedAt.Add(job.Timeout)
	if deadline := sender.scope.deadline; !deadline.IsZero() && deadline.Before(job.Deadline) {
		job.Deadline, job.DeadlineFailure = deadline, actionPastDeadline
	}
	return job
}
