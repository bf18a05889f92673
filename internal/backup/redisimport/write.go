package redisimport

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"time"

	"github.com/kiwave/kvgate/internal/backup"
	"github.com/kiwave/kvgate/internal/redis/rediscmd"
	"github.com/kiwave/kvgate/internal/wire"
)

const (
	// A transaction ends at transactionBytes, and a request at requestBytes.
	transactionBytes = 1 << 20
	requestBytes     = 1 << 20
	// rowOverheadBytes limits a transaction to 4,096 rows.
	rowOverheadBytes = 256
)

// A transaction writes one key, or one part of a large hash or list.
type transaction struct {
	entry     *entry
	operation *wire.Operation
	isFirst   bool
}

// getSizeBytes also keeps a request below wire.MaxBatchOperations.
func (t transaction) getSizeBytes() int {
	return max(t.operation.PayloadBytes(), t.operation.CallCount()*rowOverheadBytes)
}

// planRounds puts one transaction of each unfinished key in each round, so that the parts of a key apply in order.
func planRounds(entries []*entry, keepsFields bool) (rounds [][]transaction) {
	for _, current := range entries {
		for index, operation := range encodeEntry(current, keepsFields) {
			if index == len(rounds) {
				rounds = append(rounds, nil)
			}
			if index == 0 && current.conditions != nil {
				operation = rediscmd.AddConditions(operation, current.conditions...)
			}
			rounds[index] = append(rounds[index], transaction{current, operation, index == 0})
			current.isMultipart = index > 0
		}
	}
	return rounds
}

func (i *importer) sendRounds(ctx context.Context, rounds [][]transaction) error {
	for _, round := range rounds {
		for round = slices.DeleteFunc(round, func(t transaction) bool { return t.entry.hasFailed() }); len(round) > 0; {
			if err := i.sendTransactions(ctx, takeLeading(&round, requestBytes, transaction.getSizeBytes)); err != nil {
				return err
			}
		}
	}
	return nil
}

// prepareEntries fails the entries that must not be written, and returns the others.
func (i *importer) prepareEntries(entries []*entry) []*entry {
	nowMs := int64(i.sender.GetTimeMs())
	for _, current := range selectReadable(entries) {
		current.err = current.validateContent()
		if !current.hasFailed() && current.isExpired(nowMs) {
			current.err = errKeyExpired
		}
		current.keepHashExpiry()
		if i.IfAbsent {
			current.conditions = []rediscmd.Condition{newAbsenceCondition([]byte(current.key))}
		}
	}
	return selectReadable(entries)
}

// writeEntries writes and counts entries. If mayRepeat is set, a key whose copy another writer has changed stays
// unfinished, and is added to i.changedKeys.
func (i *importer) writeEntries(ctx context.Context, entries []*entry, mayRepeat bool) error {
	rounds := planRounds(i.prepareEntries(entries), i.IfAbsent)
	var multipartKeys, finishedKeys [][]byte
	for _, current := range entries {
		if current.isMultipart {
			multipartKeys = append(multipartKeys, []byte(current.key))
		}
	}
	if err := i.markKeys(multipartKeys, true); err != nil {
		return err
	}
	if err := i.sendRounds(ctx, rounds); err != nil {
		return err
	}
	var finished []*entry
	for _, current := range entries {
		if current.isMultipart && !current.hasFailed() {
			if err := i.verifyCopy(ctx, current); err != nil {
				return err
			}
			if current.hasFailed() && mayRepeat {
				i.addChangedKey(current.key)
				continue
			}
		}
		finished = append(finished, current)
	}
	if i.IfAbsent {
		if err := i.findOutdatedCopies(ctx, finished); err != nil {
			return err
		}
	}
	for _, current := range finished {
		if i.recordEntry(current); current.isMultipart {
			finishedKeys = append(finishedKeys, []byte(current.key))
		}
	}
	return i.markKeys(finishedKeys, false)
}

func (i *importer) addChangedKey(key string) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	i.changedKeys = append(i.changedKeys, key)
}

func (i *importer) sendTransactions(ctx context.Context, transactions []transaction) error {
	operations := make([]*wire.Operation, len(transactions))
	for index, current := range transactions {
		operations[index] = current.operation
	}
	results, err := i.sender.SendOperations(ctx, i.Namespace, operations)
	if err != nil {
		return fmt.Errorf("write to namespace=%q: %w", i.Namespace, err)
	}
	for index, result := range results {
		switch current, isConflict := transactions[index].entry, rediscmd.IsConflict(operations[index], result); {
		case isConflict && transactions[index].isFirst:
			current.err = errConditionFailed
		case isConflict && current.expiresAtMs != 0 && current.expiresAtMs <= time.Now().UnixMilli():
			current.err = errKeyRemoved
		case isConflict:
			current.err = errCopyChanged
		default:
			if err := backup.FindErrorReply(result); err != nil {
				current.err = fmt.Errorf("its copy is incomplete: %w", err)
			}
		}
	}
	return nil
}

// encodeEntry returns the transactions that replace the key. Each one repeats the expiry time. Otherwise a key
// that expires between two of them would be created again without one. With keepsFields, the later parts of a hash leave
// the fields that another writer has set since the first.
func encodeEntry(e *entry, keepsFields bool) (operations []*wire.Operation) {
	key := []byte(e.key)
	var rows, expiringFields [][][]byte
	for row := range slices.Chunk(e.content, e.argumentsPerRow) {
		if e.fieldExpiries[string(row[0])] != 0 {
			expiringFields = append(expiringFields, row)
		} else {
			rows = append(rows, row)
		}
	}
	// Even a string needs the deletion, because SET leaves the rows that an existing string hides.
	commands := [][][]byte{{[]byte("del"), key}}
	if len(rows) == 0 {
		operations = append(operations, rediscmd.NewWriteTransaction(key, commands...))
	}
	for ; len(rows) > 0; commands = nil {
		writtenCount := len(e.content) - len(rows)
		part := takeLeading(&rows, transactionBytes, getRowBytes)
		if keepsFields && e.keyType == hashType && len(operations) > 0 {
			for _, row := range part {
				commands = append(commands, append([][]byte{[]byte("hsetnx"), key}, row...))
			}
		} else {
			commands = append(commands, append([][]byte{[]byte(e.writeCommand), key}, slices.Concat(part...)...))
		}
		if e.expiresAtMs != 0 {
			commands = append(commands, [][]byte{[]byte("pexpireat"), key, strconv.AppendInt(nil, e.expiresAtMs, 10), []byte("NX")})
		}
		operation := rediscmd.NewWriteTransaction(key, commands...)
		if e.keyType == listType && writtenCount > 0 {
			operation = rediscmd.AddConditions(operation, listTailConditions(key, e.content[:writtenCount])...)
		}
		operations = append(operations, operation)
	}
	return append(operations, encodeExpiringFields(e, expiringFields)...)
}

// listTailConditions hold while the list at key ends as the written elements do, so no part extends another run's copy.
func listTailConditions(key []byte, written [][]byte) []rediscmd.Condition {
	conditions := []rediscmd.Condition{rediscmd.NewIntegerCondition(int64(len(written)), []byte("llen"), key)}
	// A larger element could take the transaction past its limit of work.
	if last := written[len(written)-1]; len(last) <= transactionBytes {
		conditions = append(conditions, rediscmd.Condition{
			Command: rediscmd.AppendCommand(nil, [][]byte{[]byte("lindex"), key, []byte("-1")}), Reply: rediscmd.AppendBulk(nil, last),
		})
	}
	return conditions
}

func getRowBytes(row [][]byte) int {
	sizeBytes := rowOverheadBytes
	for _, argument := range row {
		sizeBytes += len(argument)
	}
	return sizeBytes
}
