package redisimport

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/gomodule/redigo/redis"

	"github.com/kiwave/kvgate/internal/rediscmd"
)

const (
	// groupBytes is the estimated size of the values in one pipeline, which the source holds until they are read.
	groupBytes = 4 << 20
	// maxReadAttempts bounds the reads of a key whose type changes between them.
	maxReadAttempts = 3
)

var errTypeChanged = errors.New("its type changed during every attempt to read it")

// readKeys passes an entry for each of keys to consume, in groups of about groupBytes.
func (c sourceConnection) readKeys(keys []string, consume func([]*entry) error) error {
	for attempt := 1; len(keys) > 0; attempt++ {
		entries, err := c.describeKeys(keys)
		if err != nil {
			return err
		}
		for keys = nil; len(entries) > 0; {
			group := takeLeading(&entries, groupBytes, func(e *entry) int { return e.estimatedBytes })
			if err := c.runPipeline(selectReadable(group), listReadCommands, parseContent); err != nil {
				return err
			}
			var finished []*entry
			for _, current := range group {
				if errors.Is(current.err, errTypeChanged) && attempt < maxReadAttempts {
					keys = append(keys, current.key)
				} else {
					finished = append(finished, current)
				}
			}
			if err := consume(finished); err != nil {
				return err
			}
			clear(group)
		}
	}
	return nil
}

// takeLeading removes and returns the first elements, up to the one with which their sizes reach limit.
func takeLeading[Element any](elements *[]Element, limit int, getSize func(Element) int) []Element {
	all, count := *elements, 0
	for size := 0; count < len(all) && size < limit; count++ {
		size += getSize(all[count])
	}
	*elements = all[count:]
	return all[:count:count]
}

func selectReadable(entries []*entry) []*entry {
	return slices.DeleteFunc(slices.Clone(entries), (*entry).hasFailed)
}

// describeKeys returns entries with a type and a size, or with an error.
func (c sourceConnection) describeKeys(keys []string) ([]*entry, error) {
	entries := make([]*entry, len(keys))
	for index, key := range keys {
		entries[index] = &entry{key: key}
		if message := rediscmd.ValidateKey([]byte(key)); message != "" {
			entries[index].err = errors.New(strings.TrimPrefix(message, "ERR "))
		}
	}
	listTypeCommands := func(e *entry) []sourceCommand { return []sourceCommand{newSourceCommand("TYPE", e.key)} }
	if err := c.runPipeline(selectReadable(entries), listTypeCommands, parseType); err != nil {
		return nil, err
	}
	listLengthCommands := func(e *entry) []sourceCommand { return []sourceCommand{newSourceCommand(e.lengthCommand, e.key)} }
	return entries, c.runPipeline(selectReadable(entries), listLengthCommands, parseLength)
}

func parseType(e *entry, reply any) error {
	name, err := redis.String(reply, nil)
	if e.keyType = keyTypes[name]; name == "none" {
		e.err = errKeyRemoved
	} else if e.keyType == nil {
		e.err = fmt.Errorf("type=%q is not supported", name)
	}
	return err
}

func parseLength(e *entry, reply any) error {
	length, err := redis.Int(reply, nil)
	if e.estimatedBytes = length * e.estimatedUnitBytes; e.keyType == stringType {
		e.err = checkValueSize(length)
	}
	return err
}

// listReadCommands uses PTTL and TIME, because PEXPIRETIME needs Redis 7. They come first, so that the
// time of reading a large value is not between them.
func listReadCommands(e *entry) []sourceCommand {
	return []sourceCommand{
		newSourceCommand("MULTI"), newSourceCommand("TIME"), newSourceCommand("PTTL", e.key),
		newSourceCommand(e.readCommand, append([]any{e.key}, e.readArguments...)...), newSourceCommand("EXEC"),
	}
}

func parseContent(e *entry, reply any) error {
	replies, err := redis.Values(reply, nil)
	if err != nil {
		return err
	}
	var clock []any
	var seconds, microseconds, ttlMs int64
	if replies, err = redis.Scan(replies, &clock, &ttlMs); err == nil {
		_, err = redis.Scan(clock, &seconds, &microseconds)
	}
	if err != nil || len(replies) != 1 {
		return errors.Join(errors.New("the reply of EXEC is malformed"), err)
	}
	if ttlMs >= 0 {
		e.expiresAtMs = seconds*1000 + microseconds/1000 + ttlMs
	}
	if value, isString := replies[0].([]byte); isString {
		e.content = [][]byte{value}
	} else if replies[0] != nil {
		e.content, err = redis.ByteSlices(replies[0], nil)
	}
	if len(e.content) == 0 {
		e.err = errKeyRemoved
	}
	return err
}

func isWrongType(err error) bool {
	reply, ok := errors.AsType[redis.Error](err)
	return ok && strings.HasPrefix(string(reply), "WRONGTYPE")
}
