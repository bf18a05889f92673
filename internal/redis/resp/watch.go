package resp

import (
	"bytes"
	"slices"

	"github.com/kiwave/kvgate/internal/redis/rediscmd"
	"github.com/kiwave/kvgate/internal/redis/resp3"
	"github.com/kiwave/kvgate/internal/wire"
)

const maxWatchedKeys = 64

var abortedReply = []byte(rediscmd.NullArray)

// A watchSet is the keys that a connection watches.
type watchSet struct {
	partitionKey []byte
	conditions   []rediscmd.Condition
	renewals     []*watchRenewal
	// isIncomplete is set if a WATCH was refused. A later one does not make up for that.
	isIncomplete bool
}

func (w *watchSet) clearWatches() {
	for _, renewal := range w.renewals {
		renewal.stop()
	}
	*w = watchSet{}
}

func (s *clientState) runWatch(arguments [][]byte) {
	partitionKey, message := findCommonPartition(s.watched.partitionKey, arguments[1:])
	if message != "" {
		s.reject(message)
		return
	}
	if !s.checkStates(keyCommandStates) {
		return
	}
	var calls []call
	conditions := slices.Clip(s.watched.conditions)
	for _, key := range arguments[1:] {
		command := rediscmd.AppendCommand(nil, [][]byte{[]byte(rediscmd.StampCommand), key})
		if slices.ContainsFunc(conditions, func(known rediscmd.Condition) bool { return bytes.Equal(known.Command, command) }) {
			continue
		}
		if conditions = append(conditions, rediscmd.Condition{Command: command}); len(conditions) > maxWatchedKeys {
			s.replyError("ERR a connection can watch at most %d keys", maxWatchedKeys)
			return
		}
		calls = append(calls, call{
			partitionKey: partitionKey, flags: wire.RedisWrites, commands: rediscmd.AppendCommand(nil, [][]byte{[]byte(rediscmd.WatchCommand), key}),
		})
	}
	if failure := s.fetchStamps(calls, conditions[len(s.watched.conditions):]); failure != nil {
		s.reply(failure)
		return
	}
	s.watched.partitionKey, s.watched.conditions = bytes.Clone(partitionKey), conditions
	for _, started := range calls {
		s.watched.renewals = append(s.watched.renewals, startWatchRenewal(s.server, s.watched.partitionKey, started.commands))
	}
	if s.watched.isIncomplete {
		s.reply(okReply)
	} else {
		s.confirmState(stateWatch)
	}
}

// fetchStamps stores the reply of each call in conditions. It returns nil or an error reply.
func (s *clientState) fetchStamps(calls []call, conditions []rediscmd.Condition) (failure []byte) {
	s.flushPending()
	s.fail(s.pipeline.execute(calls, true, func(finished *call) error {
		if conditions[0].Reply = bytes.Clone(finished.reply); finished.reply[0] == rediscmd.TypeError {
			failure = conditions[0].Reply
		}
		conditions = conditions[1:]
		return nil
	}))
	if s.err != nil {
		return resp3.EncodeError("ERR the connection is closing: %v", s.err)
	}
	return failure
}

func (s *clientState) runUnwatch([][]byte) {
	s.watched.clearWatches()
	s.confirmState(stateWatch)
}

// findCommonPartition returns the partition of keys, which must be partitionKey unless that is nil, or else an error reply.
func findCommonPartition(partitionKey []byte, keys [][]byte) (_ []byte, message string) {
	for _, key := range keys {
		if message := rediscmd.ValidateKey(key); message != "" {
			return nil, message
		}
		if next := rediscmd.GetPartitionKey(key); partitionKey == nil {
			partitionKey = next
		} else if !bytes.Equal(next, partitionKey) {
			return nil, messageCrossPartition
		}
	}
	return partitionKey, ""
}
