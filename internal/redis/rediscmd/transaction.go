package rediscmd

import "github.com/kiwave/kvgate/internal/wire"

// NewWriteTransaction returns the operation that runs commands atomically on the partition of key.
// FindCommand must know the name of each command, and at least one must write.
func NewWriteTransaction(key []byte, commands ...[][]byte) *wire.Operation {
	flags := wire.RedisTransaction
	for _, arguments := range commands {
		flags |= FindCommand(arguments[0]).GetFlags(arguments)
	}
	program := AppendProgramHeader(nil, flags)
	for _, arguments := range commands {
		program = AppendCommand(program, arguments)
	}
	return &wire.Operation{Type: wire.OpRedisWrite, PartitionKey: GetPartitionKey(key), Value: program}
}
