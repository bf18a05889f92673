package rediscmd

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"iter"

	"github.com/kiwave/kvgate/internal/wire"
)

var errMalformedProgram = errors.New("a length is invalid or past a limit")

// AppendProgramHeader appends the start of a program, which AppendCommand continues.
func AppendProgramHeader(buffer []byte, flags wire.RedisFlags) []byte {
	return append(buffer, wire.RedisProgramVersion, byte(flags))
}

// AppendCommand appends the argument count and each argument with its length, all counts as varints.
// The first argument is the command's name, in lower case.
func AppendCommand(buffer []byte, arguments [][]byte) []byte {
	buffer = binary.AppendUvarint(buffer, uint64(len(arguments)))
	for _, argument := range arguments {
		buffer = appendSized(buffer, argument)
	}
	return buffer
}

// IterateCommands yields the arguments of each of commands, which AppendCommand has encoded.
func IterateCommands(commands []byte) iter.Seq[[][]byte] {
	return func(yield func([][]byte) bool) {
		for rest := commands; len(rest) > 0; {
			var arguments [][]byte
			if arguments, rest = cutCommand(rest); !yield(arguments) {
				return
			}
		}
	}
}

// cutCommand decodes the first of commands, which must be valid.
func cutCommand(commands []byte) (arguments [][]byte, rest []byte) {
	count, size := binary.Uvarint(commands)
	arguments, rest = make([][]byte, count), commands[size:]
	for index := range arguments {
		arguments[index], rest, _ = cutSized(rest)
	}
	return arguments, rest
}

// An invocation is a decoded command. Its arguments alias the program.
type invocation struct {
	command   *Command
	arguments [][]byte
}

// decodeProgram fills m.invocations. It checks everything that the sidecar does, since any client of
// the binary protocol can send a program. It knows only the commands of entryVersion.
func (m *Machine) decodeProgram(operation *wire.Operation, entryVersion uint32) error {
	m.invocations, m.arguments = m.invocations[:0], m.arguments[:0]
	if program := operation.Value; len(program) < wire.RedisProgramHeaderBytes || program[0] != wire.RedisProgramVersion {
		return errors.New("the header is unknown")
	}
	for rest := operation.Value[wire.RedisProgramHeaderBytes:]; len(rest) > 0; {
		count, size := binary.Uvarint(rest)
		if size <= 0 || count == 0 || count > uint64(wire.MaxRedisArguments-len(m.arguments)) {
			return errMalformedProgram
		}
		rest = rest[size:]
		start := len(m.arguments)
		for range count {
			argument, following, ok := cutSized(rest)
			if !ok || len(argument) > wire.MaxValueBytes {
				return errMalformedProgram
			}
			m.arguments, rest = append(m.arguments, argument), following
		}
		decoded := invocation{arguments: m.arguments[start:]}
		if last := len(m.invocations) - 1; last >= 0 && m.invocations[last].impliesValidity(decoded.arguments) {
			decoded.command = m.invocations[last].command
		} else {
			decoded.command = commandsByName[string(decoded.arguments[0])]
			if err := decoded.validate(operation, entryVersion); err != nil {
				return err
			}
		}
		m.invocations = append(m.invocations, decoded)
	}
	if isConditional(operation, entryVersion) && (len(m.invocations) == 0 || m.invocations[0].command.Name != commitCommand) {
		return fmt.Errorf("a conditional program must start with %s", commitCommand)
	}
	return nil
}

// impliesValidity reports whether arguments equal those of i, which is valid, in all that validate examines.
func (i invocation) impliesValidity(arguments [][]byte) bool {
	return i.command.KeyStep == 0 && len(arguments) == i.command.Arity &&
		string(arguments[0]) == i.command.Name && bytes.Equal(arguments[1], i.arguments[1])
}

func (i invocation) validate(operation *wire.Operation, entryVersion uint32) error {
	if i.command == nil || i.command.entryVersion > entryVersion {
		return fmt.Errorf("command=%.64q is unknown", i.arguments[0])
	}
	if message := i.command.Validate(i.arguments); message != "" {
		return errors.New(message)
	}
	if !operation.HasRedisFlag(i.command.GetFlags(i.arguments)) || i.command.IsWrite() && !operation.IsWrite() {
		return fmt.Errorf("command=%s is not allowed by the program's flags", i.command.Name)
	}
	for _, key := range i.command.IterateKeys(i.arguments) {
		if !bytes.Equal(GetPartitionKey(key), operation.PartitionKey) {
			return fmt.Errorf("key=%.64q is not in partition_key=%.64q", key, operation.PartitionKey)
		}
	}
	return nil
}
