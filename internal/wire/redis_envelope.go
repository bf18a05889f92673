package wire

import (
	"encoding/binary"
	"slices"
)

// An envelope is a first command of an OpRedisWrite that says what to do with the rest of its program. Gateways pass it on
// like any command, and a storage node that does not know it rejects the program as invalid.
const (
	// RedisScriptEnvelope has the source of the script that the following EVALSHA names. The leader runs it, and proposes its
	// commit under the operation's request ID. CODE_CONDITION_FAILED means that the leader has declined.
	RedisScriptEnvelope = "kvgate.script"
	// RedisMembersEnvelope precedes a leader's commit of several scripts. It has the request ID of each script after the first, and a
	// program that returns its reply. If one of those IDs is not new, the result is CODE_CONDITION_FAILED with its failed_index.
	// Otherwise an applied commit has the members' results in its detail.
	RedisMembersEnvelope = "kvgate.members"

	// MaxRedisCommitMembers bounds the scripts of one commit.
	MaxRedisCommitMembers = 256
	maxEnvelopeArguments  = 2 * MaxRedisCommitMembers
)

// HasRedisEnvelope reports whether the operation is an OpRedisWrite whose first command has name.
func (x *Operation) HasRedisEnvelope(name string) bool {
	if x.Type != OpRedisWrite || len(x.Value) <= RedisProgramHeaderBytes {
		return false
	}
	_, countBytes := binary.Uvarint(x.Value[RedisProgramHeaderBytes:])
	first := x.Value[RedisProgramHeaderBytes+max(countBytes, 0):]
	return countBytes > 0 && len(first) > len(name) && int(first[0]) == len(name) && string(first[1:][:len(name)]) == name
}

// CutRedisEnvelope returns the arguments of the envelope with name, and a copy of the operation without it. inner is nil if
// the operation has no such envelope, or a malformed one.
func (x *Operation) CutRedisEnvelope(name string) (arguments [][]byte, inner *Operation) {
	if !x.HasRedisEnvelope(name) {
		return nil, nil
	}
	arguments, commands := CutRedisCommand(x.Value[RedisProgramHeaderBytes:], maxEnvelopeArguments)
	if arguments == nil {
		return nil, nil
	}
	program := slices.Concat(x.Value[:RedisProgramHeaderBytes], commands)
	return arguments[1:], &Operation{Type: x.Type, PartitionKey: x.PartitionKey, RequestId: x.RequestId, Value: program}
}

// CutRedisCommand decodes the first of commands. arguments is nil if that is malformed or has more than maxArgumentCount.
func CutRedisCommand(commands []byte, maxArgumentCount int) (arguments [][]byte, rest []byte) {
	argumentCount, size := binary.Uvarint(commands)
	if size <= 0 || argumentCount == 0 || argumentCount > uint64(maxArgumentCount) {
		return nil, nil
	}
	arguments, rest = make([][]byte, argumentCount), commands[size:]
	for index := range arguments {
		length, size := binary.Uvarint(rest)
		if size <= 0 || length > uint64(len(rest)-size) {
			return nil, nil
		}
		arguments[index], rest = rest[size:][:length:length], rest[size+int(length):]
	}
	return arguments, rest
}
