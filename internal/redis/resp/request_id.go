package resp

import (
	"bytes"
	"fmt"

	"github.com/kiwave/kvgate/internal/redis/rediscmd"
	"github.com/kiwave/kvgate/internal/redis/resp3"
	"github.com/kiwave/kvgate/internal/redis/scriptrun"
	"github.com/kiwave/kvgate/internal/wire"
)

// runOnce handles KVGATE.ONCE request_id command [argument ...]. The ID is part of the command and
// not state of the connection, so it survives connection pools and a client's own resends.
func (s *clientState) runOnce(arguments [][]byte) {
	requestID, wrapped := bytes.Clone(arguments[1]), arguments[2:]
	name := resp3.FoldName(wrapped[0])
	switch command := rediscmd.FindCommand(name); {
	case len(requestID) == 0 || len(requestID) > wire.MaxRequestIDBytes:
		s.rejectCommand(arguments, fmt.Sprintf("ERR request_id is %d bytes, expected 1 to %d", len(requestID), wire.MaxRequestIDBytes))
	case string(name) == "exec" && len(wrapped) > 1:
		s.rejectCommand(arguments, rediscmd.DescribeWrongArity("exec"))
	case string(name) == "exec":
		s.executeTransaction(requestID)
	case s.transaction != nil:
		s.reject("ERR inside MULTI a request ID covers the whole transaction; end it with KVGATE.ONCE request_id EXEC")
	case evalNames[string(name)] != "" && len(wrapped) >= scriptrun.FirstKeyIndex:
		s.dispatchScript(wrapped, requestID)
	case command == nil && sessionCommands[string(name)].run == nil:
		s.replyError("%s", describeUnknownCommand(wrapped))
	case string(name) == "kvgate.purge" && len(wrapped) != 2:
		s.reject(rediscmd.DescribeWrongArity("kvgate.purge"))
	case string(name) == "kvgate.purge":
		s.addPurge(wrapped[1], requestID)
	case command == nil || !command.IsWrite():
		s.replyError("ERR KVGATE.ONCE needs a write command, a script or EXEC, got '%.64s'", name)
	default:
		s.dispatchData(command, wrapped, requestID)
	}
}

// runLookup handles KVGATE.LOOKUP request_id [key].
func (s *clientState) runLookup(arguments [][]byte) {
	if len(arguments) > 3 {
		s.reject(rediscmd.DescribeWrongArity("kvgate.lookup"))
	} else {
		s.fetchOutcome(wire.OpLookup, arguments)
	}
}

// runResolve handles KVGATE.RESOLVE request_id key.
func (s *clientState) runResolve(arguments [][]byte) {
	s.fetchOutcome(wire.OpResolve, arguments)
}

func (s *clientState) fetchOutcome(operationType wire.OperationType, arguments [][]byte) {
	if !s.checkStates(keyCommandStates) {
		return
	}
	operation := &wire.Operation{Type: operationType, RequestId: arguments[1]}
	if len(arguments) == 3 {
		operation.PartitionKey = rediscmd.GetPartitionKey(arguments[2])
	}
	s.flushPending()
	result := s.pipeline.executeOperation(operation)
	if result.Code != wire.CodeOK {
		s.reply(encodeFailure(result))
		return
	}
	recorded := result.GetDetail().GetOutcome()
	outcome, finality := "not_applied", 0
	if recorded.GetApplied() {
		outcome = "applied"
	}
	if recorded.GetFinal() {
		finality = 1
	}
	var replies []any
	if recorded.GetOperationType() == wire.OpRedisWrite {
		for reply, rest := resp3.CutReply(recorded.GetResult().GetValue()); reply != nil; reply, rest = resp3.CutReply(rest) {
			replies = append(replies, reply)
		}
	}
	fields := []any{"outcome", outcome, "final", finality, "replies", resp3.EncodeAggregate(rediscmd.TypeArray, replies...)}
	// An error inside the reply would make most clients raise it, and so hide the outcome.
	if recorded.GetResult().GetCode() == wire.CodeResultExpired {
		fields = append(fields, "result_expired", 1)
	}
	s.reply(resp3.EncodeAggregate(rediscmd.TypeMap, fields...))
}
