package resp

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/kiwave/kvgate/internal/quota"
	"github.com/kiwave/kvgate/internal/redis/rediscmd"
	"github.com/kiwave/kvgate/internal/redis/scriptrun"
	"github.com/kiwave/kvgate/internal/wire"
)

var queuedReply = rediscmd.AppendStatus(nil, "QUEUED")

// A transaction is the commands between MULTI and EXEC, which become one program.
type transaction struct {
	partitionKey  []byte
	commands      []byte
	scripts       []*scriptrun.Script
	flags         wire.RedisFlags
	argumentCount int
	scriptBytes   int
	charge        quota.Charge
	// isSplit is set if the commands have keys in several partitions.
	isSplit bool
	// isDoomed is set once a command has been rejected. EXEC then runs nothing.
	isDoomed bool
}

func (s *clientState) runMulti([][]byte) {
	if s.transaction != nil {
		s.reject("ERR Command 'multi' not allowed inside a transaction")
		return
	}
	s.transaction = &transaction{partitionKey: s.watched.partitionKey, flags: wire.RedisTransaction, charge: s.newRequestCharge()}
	s.confirmState(stateMulti)
}

func (s *clientState) queueCommand(flags wire.RedisFlags, arguments [][]byte, partitionKey []byte, isSinglePartition bool) {
	open := s.transaction
	if open.partitionKey == nil {
		open.partitionKey = bytes.Clone(partitionKey)
	}
	if !isSinglePartition || partitionKey != nil && !bytes.Equal(partitionKey, open.partitionKey) {
		switch {
		case !s.checkStates(stateCrossPartition):
			return
		case s.watched.conditions != nil:
			s.reject(messageCrossPartition + "; a transaction with WATCH is never split")
			return
		case s.settings.crossPartitionMode != CrossPartitionSplitTransactions:
			s.reject(messageCrossPartition + ", use a pipeline without MULTI, " +
				"or accept a non-atomic transaction with kvgate sidecar --cross-partition=split-transactions")
			return
		}
		open.isSplit = true
	}
	if open.isDoomed {
		s.reply(queuedReply)
		return
	}
	switch open.add(flags, arguments); {
	case wire.RedisProgramHeaderBytes+len(open.commands) > wire.MaxRedisProgramBytes || open.argumentCount > wire.MaxRedisArguments:
		open.dropCommands()
		s.reject(fmt.Sprintf("ERR the transaction exceeds the limit of %d bytes or %d arguments", wire.MaxRedisProgramBytes, wire.MaxRedisArguments))
	case !open.charge.TryAdd(len(open.commands) + open.scriptBytes - open.charge.Size()):
		open.dropCommands()
		s.refuseCommand(inputBudgetRefusal)
	default:
		s.reply(queuedReply)
	}
}

func (t *transaction) add(flags wire.RedisFlags, arguments [][]byte) {
	t.commands = rediscmd.AppendCommand(t.commands, arguments)
	t.flags |= flags
	t.argumentCount += len(arguments)
}

func (t *transaction) dropCommands() {
	t.commands, t.scripts = nil, nil
	t.charge.Release()
}

// addScript must precede the add of each EVALSHA. script may be nil.
func (t *transaction) addScript(script *scriptrun.Script) {
	if t.isDoomed {
		return
	}
	if script != nil && !slices.Contains(t.scripts, script) {
		t.scriptBytes += len(script.Source)
	}
	t.scripts = append(t.scripts, script)
}

func (s *clientState) runExec([][]byte) {
	s.executeTransaction(nil)
}

func (s *clientState) executeTransaction(requestID []byte) {
	refused, watches := s.refusedStates, s.watched.conditions
	switch ended := s.endTransaction(); {
	case refused&stateWatch != 0 && ended != nil:
		s.replyError("EXECABORT Transaction discarded because the WATCH before it was refused.")
	case refused&stateMulti != 0 || ended != nil && ended.isDoomed:
		s.replyError("EXECABORT Transaction discarded because of previous errors.")
	case ended == nil:
		s.replyError("ERR EXEC without MULTI")
	case ended.isSplit && requestID != nil:
		s.replyError("EXECABORT Transaction discarded because of: %s; a request ID covers one partition", messageCrossPartition)
	case ended.isSplit:
		s.runSplitTransaction(ended)
	case ended.scripts != nil:
		s.addJob(ended.partitionKey, requestID, scriptrun.Request{Commands: ended.commands, Scripts: ended.scripts, IsTransaction: true, Watches: watches})
	case watches != nil:
		// Only the log can validate a watch, so even a transaction of reads is a write.
		commit := rediscmd.Commit{
			RequestDigest: rediscmd.ComputeRequestDigest(true, ended.commands), Conditions: watches, Commands: ended.commands, Flags: ended.flags | wire.RedisWrites,
		}
		s.pending = append(s.pending, call{partitionKey: ended.partitionKey, commands: commit.AppendCommands(nil), flags: commit.GetFlags(), requestID: requestID})
	case ended.partitionKey == nil:
		s.runWithoutKeys(ended.flags, ended.commands)
	default:
		if requestID != nil {
			// Only the log can record the replies.
			ended.flags |= wire.RedisWrites
		}
		s.pending = append(s.pending, call{partitionKey: ended.partitionKey, commands: ended.commands, flags: ended.flags, requestID: requestID})
	}
}

func (s *clientState) runDiscard([][]byte) {
	if isMultiRefused := s.refusedStates&stateMulti != 0; s.endTransaction() == nil && !isMultiRefused {
		s.replyError("ERR DISCARD without MULTI")
	} else {
		s.reply(okReply)
	}
}

// endTransaction returns the transaction that was open, or nil. As in Redis, a WATCH ends only with a transaction.
func (s *clientState) endTransaction() *transaction {
	ended := s.transaction
	if ended != nil || s.refusedStates&stateMulti != 0 {
		s.refusedStates &^= stateMulti | stateWatch
		s.watched.clearWatches()
	}
	if s.transaction = nil; ended != nil {
		ended.charge.Release()
	}
	return ended
}
