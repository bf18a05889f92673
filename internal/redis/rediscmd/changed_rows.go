package rediscmd

import (
	"slices"

	"github.com/kiwave/kvgate/internal/wire"
)

// fieldSteps has the commands that change only the fields that they name from argument 2 on, with the distance between those.
var fieldSteps = map[string]int{"hset": 2, "hmset": 2, "hsetnx": 2, "hdel": 1, "hincrby": 2, "hincrbyfloat": 2}

// ListChangedRows returns the sort keys of the fields and strings that the writes of a program name. isComplete means that
// the program changes no other live row of its partition.
func ListChangedRows(operation *wire.Operation) (sortKeys [][]byte, isComplete bool) {
	isComplete = true
	for rest := operation.Value[min(len(operation.Value), wire.RedisProgramHeaderBytes):]; len(rest) > 0; {
		var arguments [][]byte
		arguments, rest = wire.CutRedisCommand(rest, wire.MaxRedisArguments)
		if arguments == nil {
			return nil, false
		}
		command := FindCommand(arguments[0])
		switch step := fieldSteps[string(arguments[0])]; {
		case command == nil || !HasArity(command.Arity, arguments):
			isComplete = false
		case !command.IsWrite():
		case step > 0:
			prefix := AppendSortKeyPrefix(nil, arguments[1])
			for index := 2; index < len(arguments); index += step {
				sortKeys = append(sortKeys, slices.Concat(prefix, arguments[index]))
			}
		default:
			isComplete = false
			for _, key := range command.IterateKeys(arguments) {
				sortKeys = append(sortKeys, AppendSortKeyPrefix(nil, key))
			}
		}
	}
	return sortKeys, isComplete
}
