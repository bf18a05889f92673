package jsonl

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/kiwave/kvgate/internal/backup"
	"github.com/kiwave/kvgate/internal/redis/rediscmd"
	"github.com/kiwave/kvgate/internal/wire"
)

const (
	// A batch ends at batchLineCount lines or at batchBytes.
	batchLineCount = 1024
	batchBytes     = 1 << 20
	// maxCheckedNamespaces bounds the memory for input with a different unknown namespace on each line.
	maxCheckedNamespaces = 16 << 10
)

// resolveNamespace makes a line invalid if the cluster rejects its namespace. A read finds that out
// before any later line is sent.
func (i *importer) resolveNamespace(ctx context.Context, current *line) error {
	if current.err != nil {
		return nil
	}
	current.namespace = cmp.Or(i.IntoNamespace, current.namespace, i.DefaultNamespace)
	rejection, isChecked := i.namespaceErrors[current.namespace]
	if !isChecked {
		read := &wire.Operation{Type: wire.OpGet, PartitionKey: current.put.PartitionKey}
		_, err := i.sender.SendOperations(ctx, current.namespace, []*wire.Operation{read})
		if failure, ok := errors.AsType[backup.RejectionError](err); ok && failure.Result.Code != wire.CodeUnauthenticated {
			rejection = err
		} else if err != nil {
			return err
		}
		if len(i.namespaceErrors) < maxCheckedNamespaces && len(current.namespace) <= wire.MaxNameBytes {
			i.namespaceErrors[current.namespace] = rejection
		}
	}
	current.err = rejection
	return nil
}

type rowKey struct {
	partitionKey, sortKey string
	// isList is set for the list elements of a partition, which share one transaction per batch.
	isList bool
}

// writeLines sends only the last line of each key in a batch, so that a retry cannot reorder a key's lines.
// It returns the number of the first line that may not be written, or math.MaxInt64.
func (i *importer) writeLines(ctx context.Context, lines []*line) (unwrittenNumber int64, err error) {
	slices.SortStableFunc(lines, func(a, b *line) int { return cmp.Compare(a.namespace, b.namespace) })
	for len(lines) > 0 {
		puts := make([]*wire.Operation, 0, min(len(lines), batchLineCount))
		indexes := make(map[rowKey]int, cap(puts))
		count, sizeBytes, maxCount := 0, 0, countIndependentLines(lines[:min(len(lines), batchLineCount)])
		for ; count < maxCount && sizeBytes < batchBytes && lines[count].namespace == lines[0].namespace; count++ {
			current := lines[count]
			sizeBytes += current.put.PayloadBytes()
			key := getRowKey(current.put)
			switch index, isRepeated := indexes[key]; {
			case isRepeated && key.isList:
				puts[index].Value = append(puts[index].Value, current.put.Value[wire.RedisProgramHeaderBytes:]...)
			case isRepeated:
				puts[index] = current.put
			default:
				indexes[key], puts = len(puts), append(puts, current.put)
			}
		}
		if results, err := i.sendBatch(ctx, lines[0].namespace, puts); err != nil {
			unwrittenNumber = math.MaxInt64
			for index, current := range lines {
				if index >= count || results[indexes[getRowKey(current.put)]] == nil {
					unwrittenNumber = min(unwrittenNumber, current.number)
				}
			}
			return unwrittenNumber, fmt.Errorf("write the batch from line %d: %w", unwrittenNumber, err)
		}
		i.progress.AddCounts(backup.Counts{RowCount: int64(count), StoredBytes: int64(sizeBytes)})
		lines = lines[count:]
	}
	return math.MaxInt64, nil
}

// countIndependentLines returns the number of leading lines in which no Redis key has both a list element and a row.
// A list deletes the rows of its key, so a retry must not reorder the two.
func countIndependentLines(lines []*line) int {
	if !slices.ContainsFunc(lines, func(current *line) bool { return current.listKey != nil }) {
		return len(lines)
	}
	isListByKey := map[string]bool{}
	for index, current := range lines {
		key, isList := current.listKey, current.listKey != nil
		if !isList {
			key, _ = rediscmd.FindKeyOfRow(current.put.PartitionKey, current.put.SortKey)
		}
		if wasList, isRepeated := isListByKey[string(key)]; isRepeated && wasList != isList {
			return index
		}
		isListByKey[string(key)] = isList
	}
	return len(lines)
}

// sendBatch is Sender.SendOperations, except that a transaction with an error reply fails too.
func (i *importer) sendBatch(ctx context.Context, namespace string, puts []*wire.Operation) ([]*wire.Result, error) {
	results, err := i.sender.SendOperations(ctx, namespace, puts)
	for index, result := range results {
		if result == nil || !puts[index].IsRedis() {
			continue
		}
		if replyErr := backup.FindErrorReply(result); replyErr != nil {
			results[index], err = nil, cmp.Or(err, fmt.Errorf("a list in partition_key=%.100q: %w", puts[index].PartitionKey, replyErr))
		}
	}
	return results, err
}

func getRowKey(put *wire.Operation) rowKey {
	return rowKey{string(put.PartitionKey), string(put.SortKey), put.IsRedis()}
}
