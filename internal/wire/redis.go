package wire

import (
	"bytes"
	"encoding/binary"
)

// Short names of the operation types that carry Redis commands.
const (
	OpRedisRead  = OperationType_OPERATION_TYPE_REDIS_READ
	OpRedisWrite = OperationType_OPERATION_TYPE_REDIS_WRITE
)

// A Redis program is the value of an OpRedisRead or OpRedisWrite: one byte of RedisProgramVersion,
// one of RedisFlags, and commands in the encoding of package rediscmd.
const (
	RedisProgramVersion     = 1
	RedisProgramHeaderBytes = 2
	MaxRedisProgramBytes    = 8 << 20
	// MaxRedisArguments bounds the arguments of one command or one program, the names included.
	MaxRedisArguments = 1 << 16
)

// RedisFlags describe a program, so that only the state machine has to decode its commands.
type RedisFlags uint8

// The flags of a program. Their values are part of the Raft log's format.
const (
	// RedisWrites is set if a command may change rows.
	RedisWrites RedisFlags = 1 << iota
	// RedisAddsData is set if a command may need disk space.
	RedisAddsData
	// RedisSetsTTL is set if a command may set an expiry time.
	RedisSetsTTL
	// RedisTransaction runs every command or none, and returns one array of their replies.
	RedisTransaction
	// RedisFingerprint makes a read return a fingerprint as Result.Version. If two runs of a program
	// return the same one, other than 0, its replies were the same at every moment between them.
	RedisFingerprint
	// RedisConditional marks a rediscmd.Commit. It needs EntryVersion3.
	RedisConditional

	redisFlagsEnd
)

// IsRedis reports whether the operation's value is a Redis program.
func (x *Operation) IsRedis() bool {
	return x.Type == OpRedisRead || x.Type == OpRedisWrite
}

// HasRedisFlag reports whether the operation is a Redis program with every bit of flag.
func (x *Operation) HasRedisFlag(flag RedisFlags) bool {
	return x.IsRedis() && len(x.Value) >= RedisProgramHeaderBytes && RedisFlags(x.Value[1])&flag == flag
}

// RedisTimeCommand returns the clock of a script. Each fetch of a script's rows starts with it.
const RedisTimeCommand = "kvgate.time"

var encodedRedisTimeCommand = append([]byte{1, byte(len(RedisTimeCommand))}, RedisTimeCommand...)

// FetchesScriptClock reports whether the operation returns the time at which a script's TTLs start.
func (x *Operation) FetchesScriptClock() bool {
	return x.Type == OpRedisRead && bytes.HasPrefix(x.Value[min(len(x.Value), RedisProgramHeaderBytes):], encodedRedisTimeCommand)
}

// CountCommands is CallCount, except that each command of a Redis program counts, apart from an envelope.
// Quotas and fair shares use it. It stops at the first malformed command, which the storage node rejects.
func (x *Operation) CountCommands() int {
	if !x.IsRedis() {
		return x.CallCount()
	}
	commandCount := 0
	if x.HasRedisEnvelope(RedisPrepareEnvelope) || x.HasRedisEnvelope(RedisScriptEnvelope) {
		commandCount--
	}
	for rest := x.Value[min(len(x.Value), RedisProgramHeaderBytes):]; len(rest) > 0 && commandCount < MaxRedisArguments; commandCount++ {
		rest = skipRedisCommand(rest)
	}
	return max(commandCount, 1)
}

// skipRedisCommand returns what follows the first of commands, or nil if that is malformed.
func skipRedisCommand(commands []byte) []byte {
	argumentCount, size := binary.Uvarint(commands)
	if size <= 0 || argumentCount == 0 {
		return nil
	}
	for commands = commands[size:]; argumentCount > 0; argumentCount-- {
		length, size := binary.Uvarint(commands)
		if size <= 0 || length > uint64(len(commands)-size) {
			return nil
		}
		commands = commands[size+int(length):]
	}
	return commands
}

func validateRedisProgram(operation *Operation) *Result {
	program := operation.Value
	switch {
	case len(program) < RedisProgramHeaderBytes || program[0] != RedisProgramVersion || RedisFlags(program[1]) >= redisFlagsEnd:
		return NewFailure(CodeInvalidArgument, "Redis program has the unknown header=%x", program[:min(len(program), RedisProgramHeaderBytes)])
	case operation.HasRedisFlag(RedisWrites) != operation.IsWrite():
		return NewFailure(CodeInvalidArgument, "Redis program has flags=%#x, which contradict operation type=%d", program[1], operation.Type)
	case len(operation.SortKey) > 0 || operation.Options != nil:
		return NewFailure(CodeInvalidArgument, "sort_key and options are not valid for a Redis program")
	}
	return checkSize("Redis program", len(program), MaxRedisProgramBytes)
}
