package rediscmd

import (
	"bytes"
	"slices"

	"github.com/kiwave/kvgate/internal/wire"
)

// isBlindWrite reports whether a valid command stores its values whatever rows exist.
func isBlindWrite(command *Command, arguments [][]byte) bool {
	switch command.Name {
	case "setex", "psetex", "mset", "hmset":
		return true
	case "set":
		return len(arguments) == 3 || len(arguments) == 5 && slices.ContainsFunc([]string{"ex", "px", "exat", "pxat"}, func(option string) bool {
			return bytes.EqualFold(arguments[3], []byte(option))
		})
	}
	return false
}

// RunObservedCommand is RunCommand, and also reports whether the command can have observed an earlier write.
// A blind write that has found no rows has not.
func (d *Draft) RunObservedCommand(command *Command, arguments [][]byte) (reply []byte, hasObserved bool, failure *wire.Result) {
	usedCount := len(d.reads.used)
	reply, failure = d.RunCommand(command, arguments)
	hasRows := slices.ContainsFunc(d.reads.used[usedCount:], func(read *fetchedRead) bool { return len(read.rows) > 0 })
	return reply, hasRows || !isBlindWrite(command, arguments), failure
}
