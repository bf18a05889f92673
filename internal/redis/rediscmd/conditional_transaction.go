package rediscmd

import "github.com/kiwave/kvgate/internal/wire"

// AddConditions returns a transaction of NewWriteTransaction as one that applies only if conditions hold; see IsConflict.
// It requires wire.EntryVersion3.
func AddConditions(transaction *wire.Operation, conditions ...Condition) *wire.Operation {
	flags, commands := wire.RedisFlags(transaction.Value[1]), transaction.Value[wire.RedisProgramHeaderBytes:]
	commit := Commit{RequestDigest: ComputeRequestDigest(true, commands), Conditions: conditions, Commands: commands, Flags: flags}
	return &wire.Operation{Type: transaction.Type, PartitionKey: transaction.PartitionKey, Value: commit.AppendCommands(AppendProgramHeader(nil, commit.GetFlags()))}
}

// NewIntegerCondition requires the reply value of the read command with arguments.
func NewIntegerCondition(value int64, arguments ...[]byte) Condition {
	return Condition{AppendCommand(nil, arguments), AppendInteger(nil, value)}
}
