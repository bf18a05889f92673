package rediscmd

import (
	"bytes"
	"fmt"
	"iter"
	"slices"

	"github.com/kiwave/kvgate/internal/wire"
)

// A Command describes one Redis command.
type Command struct {
	definition
	// entryVersion is the first entry version that has the command.
	entryVersion uint32
	isInternal   bool
	readRow      readRow
}

type definition struct {
	// Name is in lower case.
	Name string
	// Arity counts the name and the arguments. As in Redis, -N means at least N.
	Arity int
	// KeyStep is the distance between keys, which start at argument 1. It is 0 for a command with one
	// key, and may be NoKeys or TwoKeys.
	KeyStep int
	flags   wire.RedisFlags
	run     func(m *Machine, arguments [][]byte)
}

const (
	// NoKeys is the KeyStep of a command without a key.
	NoKeys = -1
	// TwoKeys is the KeyStep of a command with a source key and a destination key.
	TwoKeys = -2
)

const (
	removes = wire.RedisWrites
	stores  = wire.RedisWrites | wire.RedisAddsData
	expires = wire.RedisWrites | wire.RedisAddsData | wire.RedisSetsTTL
)

var version1Commands = []definition{
	{"ping", -1, NoKeys, 0, runPing},
	{"echo", 2, NoKeys, 0, runEcho},

	{"get", 2, 0, 0, runGet},
	{"mget", -2, 1, 0, runMGet},
	{"strlen", 2, 0, 0, runStrlen},
	{"getrange", 4, 0, 0, runGetRange},
	{"substr", 4, 0, 0, runGetRange},
	{"set", -3, 0, stores, runSet},
	{"setnx", 3, 0, stores, runSetNX},
	{"setex", 4, 0, expires, newSetEx(relativeSeconds)},
	{"psetex", 4, 0, expires, newSetEx(relativeMilliseconds)},
	{"getset", 3, 0, stores, runGetSet},
	{"getdel", 2, 0, removes, runGetDel},
	{"getex", -2, 0, expires, runGetEx},
	{"delifeq", 3, 0, removes, runDelIfEq},
	{"mset", -3, 2, stores, runMSet},
	{"msetnx", -3, 2, stores, runMSetNX},
	{"append", 3, 0, stores, runAppend},
	{"setrange", 4, 0, stores, runSetRange},
	{"incr", 2, 0, stores, runIncr},
	{"decr", 2, 0, stores, runDecr},
	{"incrby", 3, 0, stores, runIncrBy},
	{"decrby", 3, 0, stores, runDecrBy},
	{"incrbyfloat", 3, 0, stores, runIncrByFloat},

	{"del", -2, 1, removes, runDel},
	{"unlink", -2, 1, removes, runDel},
	{"exists", -2, 1, 0, runExists},
	{"touch", -2, 1, 0, runExists},
	{"type", 2, 0, 0, runType},
	{"expire", -3, 0, expires, newExpire(relativeSeconds)},
	{"pexpire", -3, 0, expires, newExpire(relativeMilliseconds)},
	{"expireat", -3, 0, expires, newExpire(absoluteSeconds)},
	{"pexpireat", -3, 0, expires, newExpire(absoluteMilliseconds)},
	{"ttl", 2, 0, 0, newTTL(relativeSeconds)},
	{"pttl", 2, 0, 0, newTTL(relativeMilliseconds)},
	{"expiretime", 2, 0, 0, newTTL(absoluteSeconds)},
	{"pexpiretime", 2, 0, 0, newTTL(absoluteMilliseconds)},
	{"persist", 2, 0, stores, runPersist},

	{"hget", 3, 0, 0, runHGet},
	{"hmget", -3, 0, 0, runHMGet},
	{"hexists", 3, 0, 0, runHExists},
	{"hstrlen", 3, 0, 0, runHStrlen},
	{"hlen", 2, 0, 0, runHLen},
	{"hgetall", 2, 0, 0, newHashListing(listFields | listValues)},
	{"hkeys", 2, 0, 0, newHashListing(listFields)},
	{"hvals", 2, 0, 0, newHashListing(listValues)},
	{"hset", -4, 0, stores, runHSet},
	{"hmset", -4, 0, stores, runHMSet},
	{"hsetnx", 4, 0, stores, runHSetNX},
	{"hdel", -3, 0, removes, runHDel},
	{"hincrby", 4, 0, stores, runHIncrBy},
	{"hincrbyfloat", 4, 0, stores, runHIncrByFloat},
}

var version3Commands = []definition{
	{"lpush", -3, 0, stores, newPush(listHead, false)},
	{"rpush", -3, 0, stores, newPush(listTail, false)},
	{"lpushx", -3, 0, stores, newPush(listHead, true)},
	{"rpushx", -3, 0, stores, newPush(listTail, true)},
	{"lpop", -2, 0, removes, newPop(listHead)},
	{"rpop", -2, 0, removes, newPop(listTail)},
	{"llen", 2, 0, 0, runLLen},
	{"lindex", 3, 0, 0, runLIndex},
	{"lrange", 4, 0, 0, runLRange},
	{"lpos", -3, 0, 0, runLPos},
	{"lset", 4, 0, stores, runLSet},
	{"ltrim", 4, 0, removes, runLTrim},
	{"lrem", 4, 0, stores, runLRem},
	{"linsert", 5, 0, stores, runLInsert},
	{"lmove", 5, TwoKeys, stores, runLMove},
	{"rpoplpush", 3, TwoKeys, stores, runRPopLPush},
	{RestoreElementCommand, 5, 0, expires, runLRestore},
}

var commands = slices.Concat(newCommands(wire.EntryVersion1, version1Commands), newCommands(wire.EntryVersion3, version3Commands))

func newCommands(entryVersion uint32, definitions []definition) (created []Command) {
	for _, next := range definitions {
		created = append(created, Command{definition: next, entryVersion: entryVersion, readRow: readRowsByName[next.Name]})
	}
	return created
}

var commandsByName = func() map[string]*Command {
	byName := make(map[string]*Command, len(commands))
	for _, command := range slices.Concat(commands, newInternalCommands()) {
		byName[command.Name] = &command
	}
	return byName
}()

// FindCommand returns the command with the lower-case name, or nil.
func FindCommand(name []byte) *Command {
	if command := commandsByName[string(name)]; command != nil && !command.isInternal {
		return command
	}
	return nil
}

// ListCommands returns every command that a client can send.
func ListCommands() []Command {
	return slices.Clone(commands)
}

// IsWrite reports whether the command may change rows.
func (c *Command) IsWrite() bool {
	return c.flags&wire.RedisWrites != 0
}

// GetFlags returns the flags that a program needs for the command with arguments, its name included.
func (c *Command) GetFlags(arguments [][]byte) wire.RedisFlags {
	// Only an option with a value, such as EX 10, can set an expiry time.
	if c.Name == "set" && len(arguments) > 4 {
		return expires
	}
	return c.flags
}

// IterateKeys yields the index in arguments and the content of each key.
func (c *Command) IterateKeys(arguments [][]byte) iter.Seq2[int, []byte] {
	return func(yield func(int, []byte) bool) {
		if c.KeyStep == TwoKeys {
			if yield(1, arguments[1]) {
				yield(2, arguments[2])
			}
			return
		}
		for index := 1; c.KeyStep != NoKeys && index < len(arguments); index += c.KeyStep {
			if !yield(index, arguments[index]) || c.KeyStep == 0 {
				return
			}
		}
	}
}

// Validate returns "" or the error reply for a wrong number of arguments or an invalid key.
func (c *Command) Validate(arguments [][]byte) string {
	if !HasArity(c.Arity, arguments) {
		return DescribeWrongArity(c.Name)
	}
	for _, key := range c.IterateKeys(arguments) {
		if message := ValidateKey(key); message != "" {
			return message
		}
	}
	return ""
}

// HasArity reports whether the number of arguments, the name included, fits arity.
func HasArity(arity int, arguments [][]byte) bool {
	return len(arguments) == arity || arity < 0 && len(arguments) >= -arity
}

// DescribeWrongArity returns Redis's error for a wrong number of arguments.
func DescribeWrongArity(name string) string {
	return fmt.Sprintf("ERR wrong number of arguments for '%s' command", name)
}

// IsKeyword reports whether argument is the lower-case keyword, in any case.
func IsKeyword(argument []byte, keyword string) bool {
	// Equal lengths exclude the non-ASCII letters that fold to ASCII ones.
	return len(argument) == len(keyword) && bytes.EqualFold(argument, []byte(keyword))
}
