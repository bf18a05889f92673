package resp

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/kiwave/kvgate/internal/quota"
	"github.com/kiwave/kvgate/internal/redis/rediscmd"
	"github.com/kiwave/kvgate/internal/wire"
)

const (
	messageNoScript = "NOSCRIPT No matching script. Please use EVAL."
	// firstKeyIndex is the index of the first key in the arguments of EVAL.
	firstKeyIndex = 3
	// maxPendingSourceBytes is the size of their distinct scripts past which a session executes its pending calls.
	maxPendingSourceBytes = 256 << 10
)

// evalNames maps each form of EVAL to the name that it has in scriptJob.commands.
var evalNames = map[string]string{"eval": "evalsha", "evalsha": "evalsha", "eval_ro": "evalsha_ro", "evalsha_ro": "evalsha_ro"}

// A scriptJob is a script, or a transaction with scripts, that the sidecar runs and commits atomically.
type scriptJob struct {
	// commands has one of scripts for each EVALSHA in it. A script is nil if it is not loaded.
	commands      []byte
	scripts       []*loadedScript
	isTransaction bool
	watches       []rediscmd.Condition
	requestID     []byte
	// randomSeed is the same for each run, so that a rerun reads the rows that are cached.
	randomSeed uint64

	// These fields belong to the scheduler from submitJob until done is closed.
	shedder  shedder
	timeout  time.Duration
	deadline time.Time
	charge   quota.Charge
	done     chan struct{}
	result   *wire.Result
	// commitID is the request ID under which the job's reply has replyIndex.
	commitID   []byte
	replyIndex int
}

func (s *session) runEval(arguments [][]byte) {
	s.dispatchScript(arguments, nil)
}

// dispatchScript handles a command of evalNames with a valid arity. requestID may be nil.
func (s *session) dispatchScript(arguments [][]byte, requestID []byte) {
	partitionKey, message := findScriptPartition(arguments)
	var script *loadedScript
	if bytes.HasPrefix(arguments[0], []byte("evalsha")) {
		// The request's digest must not depend on whether this sidecar has the script.
		arguments[1] = bytes.ToLower(arguments[1])
		script = s.server.scripts.findScript(string(arguments[1]))
	} else if message == "" {
		script, message = s.server.scripts.loadScript(arguments[1])
	}
	// EVAL and EVALSHA of one script are the same request.
	if arguments[0] = []byte(evalNames[string(arguments[0])]); script != nil {
		arguments[1] = []byte(script.sha1)
	}
	switch {
	case message != "":
		s.reject(message)
	case !s.checkStates(keyCommandStates):
	case s.transaction != nil:
		s.transaction.addScript(script)
		s.queueCommand(0, arguments, partitionKey, true)
	case script == nil:
		s.reject(messageNoScript)
	default:
		s.addJob(bytes.Clone(partitionKey), &scriptJob{commands: rediscmd.AppendCommand(nil, arguments), scripts: []*loadedScript{script}, requestID: requestID})
	}
}

func findScriptPartition(arguments [][]byte) (partitionKey []byte, message string) {
	switch keyCount, isInteger := rediscmd.ParseInteger(arguments[2]); {
	case !isInteger:
		return nil, rediscmd.MessageNotInteger
	case keyCount < 0:
		return nil, "ERR Number of keys can't be negative"
	case keyCount > int64(len(arguments)-firstKeyIndex):
		return nil, "ERR Number of keys can't be greater than number of args"
	default:
		return findCommonPartition(nil, arguments[firstKeyIndex:][:keyCount])
	}
}

// addJob orders job like a write, because only running it shows whether it is one.
func (s *session) addJob(partitionKey []byte, job *scriptJob) {
	if partitionKey == nil {
		job.requestID = nil
	}
	job.randomSeed = rand.Uint64()
	s.pending = append(s.pending, call{partitionKey: partitionKey, commands: job.commands, flags: wire.RedisWrites | wire.RedisTransaction, requestID: job.requestID, job: job})
	if s.pendingScripts.addScripts(job.scripts); s.pendingScripts.sourceBytes > maxPendingSourceBytes {
		s.flushPending()
	}
}

// A scriptSet measures the sources that calls keep in memory, which an EVALSHA does not contain. The zero value is empty.
type scriptSet struct {
	members     map[*loadedScript]bool
	sourceBytes int
}

// addScripts skips nil.
func (s *scriptSet) addScripts(scripts []*loadedScript) {
	if s.members == nil {
		s.members = map[*loadedScript]bool{}
	}
	for _, script := range scripts {
		if script != nil && !s.members[script] {
			s.members[script], s.sourceBytes = true, s.sourceBytes+len(script.source)
		}
	}
}

// executeOperationsAndJobs is executeOperations for p.groups, except that a job runs in place of its group's operation.
func (p *pipeline) executeOperationsAndJobs(calls []call, operations []*wire.Operation) []*wire.Result {
	hasJob := func(planned group) bool { return planned.fenceID == nil && calls[planned.first].job != nil }
	if !slices.ContainsFunc(p.groups, hasJob) {
		return p.executeOperations(operations)
	}
	var others []*wire.Operation
	for index, planned := range p.groups {
		if first := &calls[planned.first]; hasJob(planned) {
			first.job.shedder, first.job.charge = p.shedder, quota.Charge{Pool: p.heldCharge.Pool, Peer: p.heldCharge.Peer}
			p.server.scheduler.submitJob(string(first.partitionKey), first.job)
		} else {
			others = append(others, operations[index])
		}
	}
	var otherResults []*wire.Result
	if len(others) > 0 {
		otherResults = p.executeOperations(others)
	}
	return p.shedder.measureRound(func() (results []*wire.Result) {
		for index, planned := range p.groups {
			if !hasJob(planned) {
				results, otherResults = append(results, otherResults[0]), otherResults[1:]
				continue
			}
			job := calls[planned.first].job
			<-job.done
			p.heldCharge.Add(job.charge.Size())
			job.charge.Release()
			results, operations[index].RequestId, job.result = append(results, job.result), job.commitID, nil
		}
		return results
	})
}
