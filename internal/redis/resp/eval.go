package resp

import (
	"bytes"

	"github.com/kiwave/kvgate/internal/redis/rediscmd"
	"github.com/kiwave/kvgate/internal/redis/scriptrun"
	"github.com/kiwave/kvgate/internal/wire"
)

const (
	scriptCacheBytes = 32 << 20
	// maxPendingSourceBytes is the size of their distinct scripts past which a session executes its pending calls.
	maxPendingSourceBytes = 256 << 10
)

// evalNames maps each form of EVAL to the name that it has in scriptrun.Request.Commands.
var evalNames = map[string]string{"eval": "evalsha", "evalsha": "evalsha", "eval_ro": "evalsha_ro", "evalsha_ro": "evalsha_ro"}

// A scriptJob is the script of a call, or its transaction with scripts.
type scriptJob struct {
	scriptrun.Request
	// replyIndex is the index of the reply under the request ID of its commit.
	replyIndex int
}

func (s *clientState) runEval(arguments [][]byte) {
	s.dispatchScript(arguments, nil)
}

// dispatchScript handles a command of evalNames with a valid arity. requestID may be nil.
func (s *clientState) dispatchScript(arguments [][]byte, requestID []byte) {
	partitionKey, message := findScriptPartition(arguments)
	var script *scriptrun.Script
	if bytes.HasPrefix(arguments[0], []byte("evalsha")) {
		// The request's digest must not depend on whether this sidecar has the script.
		arguments[1] = bytes.ToLower(arguments[1])
		script = s.server.scripts.FindScript(string(arguments[1]))
	} else if message == "" {
		script, message = s.server.scripts.LoadScript(arguments[1])
	}
	// EVAL and EVALSHA of one script are the same request.
	if arguments[0] = []byte(evalNames[string(arguments[0])]); script != nil {
		arguments[1] = []byte(script.SHA1)
	}
	switch {
	case message != "":
		s.reject(message)
	case !s.checkStates(keyCommandStates):
	case s.transaction != nil:
		s.transaction.addScript(script)
		s.queueCommand(0, arguments, partitionKey, true)
	case script == nil:
		s.reject(scriptrun.MessageNoScript)
	default:
		s.addJob(bytes.Clone(partitionKey), requestID,
			scriptrun.Request{Commands: rediscmd.AppendCommand(nil, arguments), Scripts: []*scriptrun.Script{script}})
	}
}

func findScriptPartition(arguments [][]byte) (partitionKey []byte, message string) {
	switch keyCount, isInteger := rediscmd.ParseInteger(arguments[2]); {
	case !isInteger:
		return nil, rediscmd.MessageNotInteger
	case keyCount < 0:
		return nil, "ERR Number of keys can't be negative"
	case keyCount > int64(len(arguments)-scriptrun.FirstKeyIndex):
		return nil, "ERR Number of keys can't be greater than number of args"
	default:
		return findCommonPartition(nil, arguments[scriptrun.FirstKeyIndex:][:keyCount])
	}
}

// addJob orders request like a write, because only running it shows whether it is one.
func (s *sequencer) addJob(partitionKey, requestID []byte, request scriptrun.Request) {
	if partitionKey == nil {
		requestID = nil
	}
	s.pending = append(s.pending, call{
		partitionKey: partitionKey, commands: request.Commands, flags: wire.RedisWrites | wire.RedisTransaction,
		requestID: requestID, job: &scriptJob{Request: request},
	})
	if s.pendingScripts.addScripts(request.Scripts); s.pendingScripts.sourceBytes > maxPendingSourceBytes {
		s.flushPending()
	}
}

// A scriptSet measures the sources that calls keep in memory, which an EVALSHA does not contain. The zero value is empty.
type scriptSet struct {
	members     map[*scriptrun.Script]bool
	sourceBytes int
}

// addScripts skips nil.
func (s *scriptSet) addScripts(scripts []*scriptrun.Script) {
	if s.members == nil {
		s.members = map[*scriptrun.Script]bool{}
	}
	for _, script := range scripts {
		if script != nil && !s.members[script] {
			s.members[script], s.sourceBytes = true, s.sourceBytes+len(script.Source)
		}
	}
}
