package resp

import (
	"bytes"
	"errors"
	"fmt"
	"strings"

	"github.com/kiwave/kvgate/internal/redis/rediscmd"
	"github.com/kiwave/kvgate/internal/redis/resp3"
	"github.com/kiwave/kvgate/internal/redis/scriptrun"
	"github.com/kiwave/kvgate/internal/wire"
)

// A sessionCommand is a command that the sidecar handles itself.
type sessionCommand struct {
	arity int
	run   func(s *clientState, arguments [][]byte)
	// allowsUnauthenticated and allowsTransaction say where else the command runs at once.
	allowsUnauthenticated, allowsTransaction bool
}

var sessionCommands map[string]sessionCommand

// The table is filled here because COMMAND and KVGATE.ONCE refer to it.
func init() {
	sessionCommands = map[string]sessionCommand{
		"hello":   {arity: -1, run: (*clientState).runHello, allowsUnauthenticated: true},
		"auth":    {arity: -2, run: (*clientState).runAuth, allowsUnauthenticated: true},
		"quit":    {arity: -1, run: (*clientState).runQuit, allowsUnauthenticated: true, allowsTransaction: true},
		"reset":   {arity: 1, run: (*clientState).runReset, allowsUnauthenticated: true, allowsTransaction: true},
		"select":  {arity: 2, run: (*clientState).runSelect},
		"client":  {arity: -2, run: (*clientState).runClient},
		"command": {arity: -1, run: (*clientState).runCommand},
		"config":  {arity: -2, run: (*clientState).runConfig},
		"info":    {arity: -1, run: (*clientState).runInfo},
		"time":    {arity: 1, run: (*clientState).runTime},
		"hscan":   {arity: -3, run: (*clientState).runHScan},
		"scan":    {arity: -2, run: (*clientState).runScan},
		"keys":    {arity: 2, run: (*clientState).runKeys},

		"multi":   {arity: 1, run: (*clientState).runMulti, allowsTransaction: true},
		"exec":    {arity: 1, run: (*clientState).runExec, allowsTransaction: true},
		"discard": {arity: 1, run: (*clientState).runDiscard, allowsTransaction: true},
		"watch":   {arity: -2, run: (*clientState).runWatch},
		"unwatch": {arity: 1, run: (*clientState).runUnwatch},

		"eval":       {arity: -scriptrun.FirstKeyIndex, run: (*clientState).runEval, allowsTransaction: true},
		"evalsha":    {arity: -scriptrun.FirstKeyIndex, run: (*clientState).runEval, allowsTransaction: true},
		"eval_ro":    {arity: -scriptrun.FirstKeyIndex, run: (*clientState).runEval, allowsTransaction: true},
		"evalsha_ro": {arity: -scriptrun.FirstKeyIndex, run: (*clientState).runEval, allowsTransaction: true},
		"script":     {arity: -2, run: (*clientState).runScript},

		"kvgate.action":         {arity: -1, run: (*clientState).runAction},
		"kvgate.once":           {arity: -3, run: (*clientState).runOnce, allowsTransaction: true},
		"kvgate.lookup":         {arity: -2, run: (*clientState).runLookup},
		"kvgate.resolve":        {arity: 3, run: (*clientState).runResolve},
		"kvgate.purge":          {arity: 2, run: (*clientState).runPurge},
		"kvgate.changes":        {arity: -2, run: (*clientState).runChanges},
		"kvgate.crosspartition": {arity: 2, run: (*clientState).runCrossPartition},
		"kvgate.clienttimeout":  {arity: 2, run: (*clientState).runClientTimeout},
		"kvgate.ordering":       {arity: 2, run: (*clientState).runOrdering},
	}
}

const reasonBlocking = "no command blocks; poll with LPOP, RPOP or LMOVE"

// unsupportedReasons explains the absence of commands that users of strings, hashes and lists look for.
var unsupportedReasons = map[string]string{
	"dbsize":     "keys cannot be counted across partitions",
	"flushdb":    "it cannot be atomic across partitions",
	"flushall":   "it cannot be atomic across partitions",
	"cluster":    "connect to the sidecar as to a standalone server",
	"blpop":      reasonBlocking,
	"brpop":      reasonBlocking,
	"blmove":     reasonBlocking,
	"brpoplpush": reasonBlocking,
	"blmpop":     reasonBlocking,
}

// dispatch answers one command or adds it to the pending calls.
func (s *clientState) dispatch(arguments [][]byte) {
	if string(arguments[0]) == "hello" {
		s.settings.resemblesGoRedis = true
		s.updateClientTimeout()
	}
	name := resp3.FoldName(arguments[0])
	if command := rediscmd.FindCommand(name); command != nil && s.isAuthenticated {
		s.dispatchData(command, arguments, nil)
		return
	}
	command, found := sessionCommands[string(name)]
	s.markRequestedState(arguments)
	switch {
	case string(name) == "post" || string(name) == "host:":
		s.fail(errHTTPRequest)
	case suppressesReplies(arguments):
		s.replyError("ERR CLIENT REPLY is supported only with ON, because every command can be refused; closing the connection")
		s.fail(errRepliesExpectedOff)
	case !s.isAuthenticated && !command.allowsUnauthenticated:
		if isExec(arguments) || string(name) == "discard" {
			s.endTransaction()
		}
		s.replyError("NOAUTH Authentication required.")
	case !found:
		s.reject(describeUnknownCommand(arguments))
	case !rediscmd.HasArity(command.arity, arguments):
		s.rejectCommand(arguments, rediscmd.DescribeWrongArity(string(name)))
	case s.transaction != nil && !command.allowsTransaction:
		s.reject(fmt.Sprintf("ERR Command '%s' not allowed inside a transaction", name))
	default:
		command.run(s, arguments)
	}
}

func describeUnknownCommand(arguments [][]byte) string {
	const maxQuotedBytes = 128
	if reason, found := unsupportedReasons[string(arguments[0])]; found {
		return fmt.Sprintf("ERR unknown command '%s': kvgate does not support it: %s", arguments[0], reason)
	}
	var quoted strings.Builder
	for index := 1; index < len(arguments) && quoted.Len() < maxQuotedBytes; index++ {
		fmt.Fprintf(&quoted, "'%.*s' ", maxQuotedBytes-quoted.Len(), arguments[index])
	}
	return fmt.Sprintf("ERR unknown command '%.*s', with args beginning with: %s", maxQuotedBytes, arguments[0], &quoted)
}

// reject answers a command that cannot run at all, which also dooms the open transaction.
func (s *clientState) reject(message string) {
	if s.transaction != nil {
		s.transaction.isDoomed = true
	}
	s.reply(rediscmd.AppendError(nil, message))
}

// rejectCommand is reject for any command. As in Redis, a rejected EXEC ends the transaction.
func (s *clientState) rejectCommand(arguments [][]byte, message string) {
	if isExec(arguments) {
		s.endTransaction()
		message = "EXECABORT Transaction discarded because of: " + strings.TrimPrefix(message, "ERR ")
	}
	s.reject(message)
}

func isExec(arguments [][]byte) bool {
	return string(arguments[0]) == "exec" || string(arguments[0]) == "kvgate.once" && len(arguments) > 2 && rediscmd.IsKeyword(arguments[2], "exec")
}

func (s *clientState) markRequestedState(arguments [][]byte) {
	s.watched.isIncomplete = s.refusedStates&stateWatch != 0
	s.refusedStates |= findRequestedState(arguments)
}

// discardCommand leaves the connection's state as a rejected command does. The caller answers it.
func (s *clientState) discardCommand(arguments [][]byte) {
	name := resp3.FoldName(arguments[0])
	if s.markRequestedState(arguments); isExec(arguments) || string(name) == "discard" {
		s.endTransaction()
	} else if s.transaction != nil {
		s.transaction.isDoomed = true
	}
}

// rejectSkipped answers a skippedCommand.
func (s *clientState) rejectSkipped(arguments [][]byte, cause error) {
	if s.discardCommand(arguments); errors.Is(cause, errInputBudget) {
		s.refuseCommand(inputBudgetRefusal)
	} else {
		s.rejectCommand(arguments, cause.Error())
	}
}

// refuseCommand is reject for a command that may succeed later. It also refuses the rest of the pipeline.
func (s *clientState) refuseCommand(refusal *wire.Result) {
	s.flushPending()
	s.pipeline.refusals.refuseAll(refusal)
	s.reject(describeRefusal(refusal))
}

// dispatchData handles a command of package rediscmd. requestID may be nil.
func (s *clientState) dispatchData(command *rediscmd.Command, arguments [][]byte, requestID []byte) {
	if message := command.Validate(arguments); message != "" {
		s.reject(message)
		return
	}
	partitionKey, isSinglePartition := findPartition(command, arguments)
	switch {
	case partitionKey != nil && !s.checkStates(keyCommandStates):
	case s.transaction != nil:
		if !isSinglePartition && !isSplittable(command, arguments) {
			s.reject(messageCrossPartition)
			return
		}
		s.queueCommand(command.GetFlags(arguments), arguments, partitionKey, isSinglePartition)
	case !isSinglePartition && requestID != nil:
		s.replyError("%s; a request ID covers one partition", messageCrossPartition)
	case !isSinglePartition && !s.checkStates(stateCrossPartition):
	case !isSinglePartition:
		s.runAcrossPartitions(command, arguments)
	case partitionKey == nil:
		s.runWithoutKeys(0, rediscmd.AppendCommand(nil, arguments))
	default:
		start := len(s.arena)
		s.arena = rediscmd.AppendCommand(s.arena, arguments)
		commands := s.arena[start:]
		s.pending = append(s.pending, call{
			partitionKey: s.retainBytes(partitionKey), commands: commands, flags: command.GetFlags(arguments), requestID: requestID,
		})
	}
}

// retainBytes returns a copy of data that is valid until the pending calls are flushed.
func (s *sequencer) retainBytes(data []byte) []byte {
	s.arena = append(s.arena, data...)
	return s.arena[len(s.arena)-len(data):]
}

// findPartition returns the partition of the command's first key, or nil if it has none.
func findPartition(command *rediscmd.Command, arguments [][]byte) (partitionKey []byte, isSingle bool) {
	for _, key := range command.IterateKeys(arguments) {
		if next := rediscmd.GetPartitionKey(key); partitionKey == nil {
			partitionKey = next
		} else if !bytes.Equal(next, partitionKey) {
			return partitionKey, false
		}
	}
	return partitionKey, true
}

// runWithoutKeys runs commands that touch no row, in this process.
func (s *clientState) runWithoutKeys(flags wire.RedisFlags, commands []byte) {
	operation := &wire.Operation{Type: wire.OpRedisRead, Value: append(rediscmd.AppendProgramHeader(nil, flags), commands...)}
	if outcome := s.machine.Run(operation, nil, 0); outcome.Failure != nil {
		s.reply(encodeFailure(outcome.Failure))
	} else {
		s.reply(bytes.Clone(outcome.Replies))
	}
}
