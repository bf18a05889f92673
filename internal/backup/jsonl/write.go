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

// A writeKey is shared by the lines that are one write in a batch.
type writeKey struct {
	partitionKey, sortKey string
	isList                bool
}

// getWriteKey gives the lists of a partition one transaction, unless each needs a condition of its own.
func (i *importer) getWriteKey(current *line) writeKey {
	if current.listKey != nil && i.IfAbsent {
		return writeKey{string(current.put.PartitionKey), string(current.listKey), true}
	}
	return writeKey{string(current.put.PartitionKey), string(current.put.SortKey), current.listKey != nil}
}

// A batch has one write for each key, so that a retry cannot reorder a key's lines.
type batch struct {
	writes []*wire.Operation
	// linesByWrite is parallel to writes.
	linesByWrite [][]*line
	// lineCount includes the lines that need no write.
	lineCount, sizeBytes int
}

// buildBatch takes leading lines of one namespace.
func (i *importer) buildBatch(lines []*line, lists *listStates) (b batch) {
	maxCount := countIndependentLines(lines[:min(len(lines), batchLineCount)])
	indexes := make(map[writeKey]int, maxCount)
	for ; b.lineCount < maxCount && b.sizeBytes < batchBytes && lines[b.lineCount].namespace == lines[0].namespace; b.lineCount++ {
		current := lines[b.lineCount]
		if i.IfAbsent && i.skipsElement(current, lists) {
			continue
		}
		b.sizeBytes += current.put.PayloadBytes()
		key := i.getWriteKey(current)
		index, isRepeated := indexes[key]
		switch {
		case !isRepeated:
			indexes[key] = len(b.writes)
			b.writes = append(b.writes, current.put)
			b.linesByWrite = append(b.linesByWrite, []*line{current})
			continue
		case key.isList:
			b.writes[index].Value = append(b.writes[index].Value, current.put.Value[wire.RedisProgramHeaderBytes:]...)
		case i.IfAbsent:
			current.outcome = outcomeExisting
		default:
			b.writes[index] = current.put
		}
		b.linesByWrite[index] = append(b.linesByWrite[index], current)
	}
	if i.IfAbsent {
		for index, write := range b.writes {
			b.writes[index] = requireAbsence(write, b.linesByWrite[index][0])
		}
	}
	return b
}

// writeLines returns the number of the first line that may not be written, or math.MaxInt64.
func (i *importer) writeLines(ctx context.Context, lines []*line, lists *listStates) (unwrittenNumber int64, err error) {
	slices.SortStableFunc(lines, func(a, b *line) int { return cmp.Compare(a.namespace, b.namespace) })
	unwrittenNumber = math.MaxInt64
	for len(lines) > 0 {
		next := i.buildBatch(lines, lists)
		results, err := i.sendBatch(ctx, lines[0].namespace, next.writes)
		lines = lines[next.lineCount:]
		for index, result := range results {
			if result == nil {
				unwrittenNumber = min(unwrittenNumber, next.linesByWrite[index][0].number)
			} else if result.Code == wire.CodeConditionFailed {
				i.recordConflict(next.linesByWrite[index], lists)
			}
		}
		if err != nil {
			for _, current := range lines {
				unwrittenNumber = min(unwrittenNumber, current.number)
			}
			return unwrittenNumber, fmt.Errorf("write the batch from line %d: %w", unwrittenNumber, err)
		}
		i.progress.AddCounts(backup.Counts{RowCount: int64(next.lineCount), StoredBytes: int64(next.sizeBytes)})
	}
	return unwrittenNumber, nil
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
	if len(puts) == 0 {
		return nil, nil
	}
	results, err := i.sender.SendOperations(ctx, namespace, puts)
	for index, result := range results {
		if result == nil || result.Code != wire.CodeOK || !puts[index].IsRedis() {
			continue
		}
		if replyErr := backup.FindErrorReply(result); replyErr != nil {
			results[index], err = nil, cmp.Or(err, fmt.Errorf("a list in partition_key=%.100q: %w", puts[index].PartitionKey, replyErr))
		}
	}
	return results, err
}
