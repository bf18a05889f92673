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
}

// getSizeBytes also keeps a request below wire.MaxBatchOperations.
func (t transaction) getSizeBytes() int {
	return max(t.operation.PayloadBytes(), t.operation.CallCount()*rowOverheadBytes)
}

// writeEntries sends one transaction of each unfinished key per round, so the parts of a key apply in order.
// If mayRepeat is set, a key whose copy another writer has changed stays unfinished, and is added to i.changedKeys.
func (i *importer) writeEntries(ctx context.Context, entries []*entry, mayRepeat bool) error {
	var rounds [][]transaction
	var multipartKeys, finishedKeys [][]byte
	for _, current := range selectReadable(entries) {
		if current.err = current.validateContent(); current.hasFailed() {
			continue
		}
		current.keepHashExpiry()
		for index, operation := range encodeEntry(current) {
			if index == len(rounds) {
				rounds = append(rounds, nil)
			}
			rounds[index] = append(rounds[index], transaction{current, operation})
			if index == 1 {
				current.isMultipart, multipartKeys = true, append(multipartKeys, []byte(current.key))
			}
		}
	}
	if err := i.markKeys(multipartKeys, true); err != nil {
		return err
	}
	for _, round := range rounds {
		for round = slices.DeleteFunc(round, func(t transaction) bool { return t.entry.hasFailed() }); len(round) > 0; {
			if err := i.sendTransactions(ctx, takeLeading(&round, requestBytes, transaction.getSizeBytes)); err != nil {
				return err
			}
		}
	}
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
// that expires between two of them would be created again without one.
func encodeEntry(e *entry) (operations []*wire.Operation) {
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
		write := [][]byte{[]byte(e.writeCommand), key}
		for _, row := range takeLeading(&rows, transactionBytes, getRowBytes) {
			write = append(write, row...)
		}
		commands = append(commands, write)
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
