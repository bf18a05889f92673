package jsonl

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/kiwave/kvgate/internal/backup"
	"github.com/kiwave/kvgate/internal/wire"
)

const (
	// A batch ends at batchLineCount lines or at batchBytes.
	batchLineCount = 1024
	batchBytes     = 1 << 20
	// importPriority makes overload refuse the import before a tenant's other calls.
	importPriority = -2
	minRetryDelay  = 20 * time.Millisecond
	maxRetryDelay  = time.Second
	// maxCheckedNamespaces bounds the memory for input with a different unknown namespace on each line.
	maxCheckedNamespaces = 16 << 10
)

// rejectionError is a failure that a retry does not change.
type rejectionError struct{ result *wire.Result }

func (e rejectionError) Error() string {
	return e.result.Code.Name() + ": " + e.result.GetDetail().GetMessage()
}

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
		_, err := i.executeOperations(ctx, current.namespace, []*wire.Operation{read})
		if failure, ok := errors.AsType[rejectionError](err); ok && failure.result.Code != wire.CodeUnauthenticated {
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
		count, sizeBytes := 0, 0
		for ; count < min(len(lines), batchLineCount) && sizeBytes < batchBytes && lines[count].namespace == lines[0].namespace; count++ {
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
		if unfinished, err := i.executeOperations(ctx, lines[0].namespace, puts); err != nil {
			unwrittenNumber = math.MaxInt64
			for index, current := range lines {
				if index >= count || slices.Contains(unfinished, puts[indexes[getRowKey(current.put)]]) {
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

func getRowKey(put *wire.Operation) rowKey {
	return rowKey{string(put.PartitionKey), string(put.SortKey), put.IsRedis()}
}

// executeOperations repeats the operations that may yet succeed. A write keeps the request ID that the
// executor gave it, so a delayed attempt cannot overwrite a later line. With an error it returns the
// operations that may not have succeeded.
func (i *importer) executeOperations(ctx context.Context, namespace string, operations []*wire.Operation) ([]*wire.Operation, error) {
	deadline := time.Now().Add(i.RetryTimeout)
	for delay := minRetryDelay; ; delay = min(2*delay, maxRetryDelay) {
		request := &wire.Request{Namespace: namespace, Priority: importPriority, Operations: operations}
		request.SetTimeout(i.CallTimeout)
		response := i.executor.Execute(ctx, request)
		var failed []*wire.Operation
		var failure *wire.Result
		for index, operation := range operations {
			switch result := response.ResultAt(index); {
			case result.Code == wire.CodeOK || result.Code == wire.CodeNotFound:
			case result.Code.IsRefusal() || result.Code == wire.CodeOutcomeUnknown || result.Code == wire.CodeDeadlineExceeded ||
				result.Code == wire.CodeResponseFull:
				failed, failure = append(failed, operation), result
			default:
				return operations, cmp.Or[error](context.Cause(ctx), rejectionError{result})
			}
		}
		if operations = failed; len(failed) == 0 {
			return nil, nil
		}
		if time.Now().After(deadline) {
			return operations, fmt.Errorf("%w after retries for %s: %s", backup.ErrUnavailable, i.RetryTimeout, rejectionError{failure}.Error())
		}
		select {
		case <-time.After(max(failure.RetryAfter(), delay/2) + rand.N(delay/2)):
		case <-ctx.Done():
			return operations, context.Cause(ctx)
		}
	}
}
