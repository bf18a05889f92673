package redisimport

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/gomodule/redigo/redis"

	"github.com/kiwave/kvgate/internal/redis/rediscmd"
)

const (
	// groupBytes is the size of the keys that a worker reads before it writes them.
	groupBytes = 4 << 20
	// replyOverheadBytes is what a reply takes for each key or row, apart from the content.
	replyOverheadBytes = 64
	// assumedRowBytes is the size of a row of a source that refuses MEMORY USAGE.
	assumedRowBytes = 1 << 10
	// maxReadAttempts bounds the reads of a key that changes during them.
	maxReadAttempts = 5
	// absoluteExpiryCommand needs Redis 7. The reply of relativeExpiryCommand is added to that of TIME.
	absoluteExpiryCommand, relativeExpiryCommand = "PEXPIRETIME", "PTTL"
)

var errKeyChanged = errors.New("it changed during every attempt to read it")

// A keyReader lets any number of workers share the connections to the source.
type keyReader struct {
	// connections has those that are not in use.
	connections chan sourceConnection
	// redial replaces a connection that the source, or a proxy, has closed while it was idle.
	redial func() (sourceConnection, error)
	// budget is replaced between two pages of keys.
	budget *memoryBudget
	// refusesTransactions is set once the source has refused to queue a read, as Redis 7.0 does at its maxmemory.
	refusesTransactions atomic.Bool
	lacksFieldExpiry    atomic.Bool
}

// useConnection calls use once the budget has replyBytes.
func (r *keyReader) useConnection(ctx context.Context, replyBytes int, use func(sourceConnection) error) error {
	release, err := r.budget.reserveBytes(ctx, replyBytes)
	if err != nil {
		return err
	}
	defer release()
	select {
	case connection := <-r.connections:
		if !connection.isOpen() {
			_ = connection.Close()
			if connection, err = r.redial(); err != nil {
				return err
			}
		}
		// After an error the connection can have unread replies, so it is not used again.
		if err = use(connection); err == nil {
			r.connections <- connection
		}
		return err
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

// readKeys passes an entry for each of keys to consume, in groups of about groupBytes.
func (r *keyReader) readKeys(ctx context.Context, keys []string, consume func([]*entry) error) error {
	for attempt := 1; len(keys) > 0; attempt++ {
		entries := newEntries(keys)
		if err := r.useConnection(ctx, len(keys)*replyOverheadBytes, func(c sourceConnection) error { return c.describeEntries(entries) }); err != nil {
			return err
		}
		for keys = nil; len(entries) > 0; {
			group, err := r.readGroup(ctx, entries)
			if err != nil {
				return err
			}
			entries = entries[len(group):]
			var finished []*entry
			for _, current := range group {
				if errors.Is(current.err, errKeyChanged) && attempt < maxReadAttempts {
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

// readGroup reads and returns the first entries, up to about groupBytes of content.
func (r *keyReader) readGroup(ctx context.Context, entries []*entry) ([]*entry, error) {
	pipelineBytes := min(r.budget.replyBytes/cap(r.connections), groupBytes)
	rest := entries
	for readBytes := int64(0); readBytes < groupBytes && len(rest) > 0; {
		pipeline := selectReadable(takeLeading(&rest, pipelineBytes, (*entry).getEstimatedBytes))
		if err := r.readEntries(ctx, pipeline, pipelineBytes); err != nil {
			return nil, err
		}
		for _, current := range pipeline {
			counts := current.countData()
			readBytes += counts.StoredBytes + counts.RowCount*replyOverheadBytes
		}
	}
	return entries[:len(entries)-len(rest)], nil
}

// readEntries reads the entries that fit the budget in one pipeline, and the others in pieces.
func (r *keyReader) readEntries(ctx context.Context, entries []*entry, pipelineBytes int) error {
	var whole, large []*entry
	replyBytes := 0
	for _, current := range entries {
		if replyBytes += current.estimatedBytes; current.estimatedBytes > r.budget.maxWholeKeyBytes {
			large = append(large, current)
		} else {
			whole = append(whole, current)
		}
	}
	return r.useConnection(ctx, replyBytes, func(c sourceConnection) error {
		if err := r.readWhole(c, whole); err != nil {
			return err
		}
		for _, current := range large {
			if err := c.readPieces(current, r.budget.replyBytes); err != nil {
				return err
			}
		}
		if err := r.readFieldExpiries(c, entries, pipelineBytes); err != nil {
			return err
		}
		for _, current := range selectReadable(entries) {
			// The second read holds the hash twice.
			if current.hasChanged && 2*current.estimatedBytes <= r.budget.maxWholeKeyBytes {
				if err := c.readChangingHash(current); err != nil {
					return err
				}
			}
			if current.hasChanged {
				current.err = errKeyChanged
			}
		}
		return nil
	})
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

func newEntries(keys []string) []*entry {
	entries := make([]*entry, len(keys))
	for index, key := range keys {
		entries[index] = &entry{key: key}
		if message := rediscmd.ValidateKey([]byte(key)); message != "" {
			entries[index].err = errors.New(strings.TrimPrefix(message, "ERR "))
		}
	}
	return entries
}

// describeEntries gives each entry a type, a size and an expiryCommand, or an error.
func (c sourceConnection) describeEntries(entries []*entry) error {
	listTypeCommands := func(e *entry) []sourceCommand { return []sourceCommand{newSourceCommand("TYPE", e.key)} }
	if err := runPipeline(c, selectReadable(entries), listTypeCommands, parseType); err != nil {
		return err
	}
	return runPipeline(c, selectReadable(entries), listSizeCommands, parseSize)
}

func parseType(e *entry, replies []any) error {
	name, err := redis.String(replies[0], nil)
	if e.keyType = keyTypes[name]; name == "none" {
		e.err = errKeyRemoved
	} else if e.keyType == nil {
		e.err = fmt.Errorf("type=%q is not supported", name)
	}
	return err
}

// listSizeCommands has every element measured, because a sample can miss the large ones.
func listSizeCommands(e *entry) []sourceCommand {
	commands := []sourceCommand{newSourceCommand(e.lengthCommand, e.key), newSourceCommand(absoluteExpiryCommand, e.key)}
	if e.keyType != stringType {
		commands = append(commands, newSourceCommand("MEMORY", "USAGE", e.key, "SAMPLES", 0))
	}
	return commands
}

func parseSize(e *entry, replies []any) (err error) {
	e.expiryCommand = relativeExpiryCommand
	if _, isAccepted := replies[1].(int64); isAccepted {
		e.expiryCommand = absoluteExpiryCommand
	}
	if e.length, err = redis.Int(replies[0], nil); e.keyType == stringType {
		e.estimatedBytes, e.err = e.length+replyOverheadBytes, checkValueSize(e.length)
	} else if usedBytes, usageErr := redis.Int(replies[2], nil); usageErr == nil {
		e.estimatedBytes = usedBytes + e.length*replyOverheadBytes
	} else {
		// The size is unknown, so no other such key shares the pipeline.
		e.estimatedBytes = max(e.length*assumedRowBytes, groupBytes)
	}
	return err
}

// listExpiryCommands precede the read, so that the time of reading a large value is not between them. TIME is last,
// so that a delay after relativeExpiryCommand cannot make the key expire early.
func listExpiryCommands(e *entry, first sourceCommand) []sourceCommand {
	return []sourceCommand{first, newSourceCommand(e.expiryCommand, e.key), newSourceCommand("TIME")}
}

func listWatchCommands(e *entry) []sourceCommand {
	return listExpiryCommands(e, newSourceCommand("WATCH", e.key))
}

// checkWatchCommands end with a nil reply if the key has changed since listWatchCommands.
var checkWatchCommands = []sourceCommand{newSourceCommand("MULTI"), newSourceCommand("EXEC")}

func (e *entry) newReadCommand() sourceCommand {
	return newSourceCommand(e.readCommand, append([]any{e.key}, e.readArguments...)...)
}

// readWhole reads each entry with one command.
func (r *keyReader) readWhole(c sourceConnection, entries []*entry) error {
	if r.refusesTransactions.Load() {
		listCommands := func(e *entry) []sourceCommand {
			return append(append(listWatchCommands(e), e.newReadCommand()), checkWatchCommands...)
		}
		return runPipeline(c, entries, listCommands, func(e *entry, replies []any) error {
			if err := findError(replies); err != nil || replies[5] == nil {
				return cmp.Or(err, errKeyChanged)
			}
			return parseContent(e, replies[1:4])
		})
	}
	listCommands := func(e *entry) []sourceCommand {
		return append(listExpiryCommands(e, newSourceCommand("MULTI")), e.newReadCommand(), newSourceCommand("EXEC"))
	}
	return runPipeline(c, entries, listCommands, func(e *entry, replies []any) error {
		results, err := redis.Values(replies[4], findError(replies))
		if hasErrorPrefix(err, "OOM") {
			r.refusesTransactions.Store(true)
			return errKeyChanged
		} else if err != nil {
			return err
		}
		return parseContent(e, results)
	})
}

func parseExpiry(e *entry, expiryReply, timeReply any) error {
	clock, timeErr := redis.Int64s(timeReply, nil)
	expiryMs, expiryErr := redis.Int64(expiryReply, nil)
	if err := cmp.Or(timeErr, expiryErr); err != nil || len(clock) != 2 {
		return cmp.Or(err, errors.New("the reply of TIME is malformed"))
	}
	if expiryMs >= 0 {
		if e.expiresAtMs = expiryMs; e.expiryCommand == relativeExpiryCommand {
			e.expiresAtMs += clock[0]*1000 + clock[1]/1000
		}
	}
	return nil
}

// parseContent takes the replies of expiryCommand, TIME and the read.
func parseContent(e *entry, replies []any) (err error) {
	if len(replies) != 3 {
		return errors.New("the reply of EXEC is malformed")
	}
	if value, isString := replies[2].([]byte); isString {
		e.content = [][]byte{value}
	} else if replies[2] != nil {
		e.content, err = redis.ByteSlices(replies[2], nil)
	}
	if len(e.content) == 0 {
		e.err = errKeyRemoved
	}
	return cmp.Or(err, parseExpiry(e, replies[0], replies[1]))
}
