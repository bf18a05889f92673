package rediscmd

import (
	"encoding/binary"

	"github.com/kiwave/kvgate/internal/wire"
)

// MayStoreValue reports whether a program can create a key or change a string. Any other one only reads, removes rows
// or changes their expiry times.
func MayStoreValue(operation *wire.Operation) bool {
	return !matchesEveryCommand(operation, func(command *Command) bool {
		switch command.Name {
		case "expire", "pexpire", "expireat", "pexpireat", "persist", "getex":
			return true
		default:
			return command.flags&wire.RedisAddsData == 0
		}
	})
}

// ReadsOnlyValues reports whether the replies of a program depend only on which keys exist, and on their strings. Until a
// program that MayStoreValue, keys only vanish, so such replies never return to an earlier state.
func ReadsOnlyValues(operation *wire.Operation) bool {
	return matchesEveryCommand(operation, func(command *Command) bool {
		return command.Name == "mget" || command.Name == "exists" || command.Name == "touch"
	})
}

// matchesEveryCommand stops at the first command that does not match. It returns false for an internal or malformed one.
func matchesEveryCommand(operation *wire.Operation, matches func(*Command) bool) bool {
	for rest := operation.Value[min(len(operation.Value), wire.RedisProgramHeaderBytes):]; len(rest) > 0; {
		argumentCount, size := binary.Uvarint(rest)
		if size <= 0 || argumentCount == 0 {
			return false
		}
		rest = rest[size:]
		for index := range argumentCount {
			argument, following, ok := cutSized(rest)
			if rest = following; !ok {
				return false
			}
			if index > 0 {
				continue
			}
			if command := FindCommand(argument); command == nil || !matches(command) {
				return false
			}
		}
	}
	return true
}
