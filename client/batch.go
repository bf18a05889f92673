package client

import (
	"context"
	"slices"
	"time"

	"github.com/kiwave/kvgate/internal/wire"
)

// operationList is the reusable storage of Batch and AtomicBatch.
type operationList struct {
	// operations keeps its elements beyond its length for reuse.
	operations []*wire.Operation
	// failures has the argument failure of each operation, or nil.
	failures []*wire.Result
	values   []byte
}

// add appends a zero operation and returns it.
func (l *operationList) add() *wire.Operation {
	count := len(l.operations)
	if count == cap(l.operations) {
		l.operations = slices.Grow(l.operations, max(count, 8))
		spare := l.operations[count:cap(l.operations)]
		slab := make([]wire.Operation, len(spare))
		for index := range spare {
			spare[index] = &slab[index]
		}
	}
	l.operations = l.operations[:count+1]
	return l.operations[count]
}

// record stores the argument failure of the operation just added and returns its index.
func (l *operationList) record(failure *wire.Result) int {
	l.failures = append(l.failures, failure)
	return len(l.failures) - 1
}

// copyValue returns a copy of value. An oversized value is not copied, since validation rejects it.
func (l *operationList) copyValue(value []byte) []byte {
	if len(value) > wire.MaxValueBytes {
		return value
	}
	if len(value) > cap(l.values)-len(l.values) {
		// Earlier operations keep the previous buffer, so its content need not move.
		l.values = make([]byte, 0, max(len(value), 2*cap(l.values)))
	}
	start := len(l.values)
	l.values = append(l.values, value...)
	return l.values[start:]
}

func (l *operationList) reset() {
	for _, operation := range l.operations {
		*operation = wire.Operation{}
	}
	l.operations, l.failures, l.values = l.operations[:0], l.failures[:0], l.values[:0]
}

// Batch is a list of operations that Client.Do sends together. They succeed or fail one by one.
// Each method that appends an operation copies its arguments and returns the index of its result.
//
// The zero value is an empty batch. A Batch is not safe for concurrent use.
type Batch struct {
	// Unordered makes all operations concurrent, also those on one key, so the batch never runs in stages.
	// Reset does not change it.
	Unordered bool

	list operationList
}

// Len returns the number of operations.
func (b *Batch) Len() int { return len(b.list.operations) }

// Reset empties the batch and keeps its memory. Earlier results stay valid.
func (b *Batch) Reset() { b.list.reset() }

// Get appends a read of key.
func (b *Batch) Get(key Key) int {
	setKey(b.list.add(), wire.OpGet, key)
	return b.list.record(nil)
}

// Put appends a write of value to key.
func (b *Batch) Put(key Key, value []byte, options ...WriteOption) int {
	return b.list.record(setPut(b.list.add(), key, b.list.copyValue(value), options))
}

// Delete appends a deletion of key.
func (b *Batch) Delete(key Key, options ...WriteOption) int {
	return b.list.record(setWrite(b.list.add(), wire.OpDelete, key, options))
}

// Increment appends an addition of delta to key. Result.ParseInt returns the new value.
func (b *Batch) Increment(key Key, delta int64, options ...WriteOption) int {
	return b.list.record(setIncrement(b.list.add(), key, delta, options))
}

// DeleteRange appends a deletion of the sort keys that start with prefix, which must not be empty.
func (b *Batch) DeleteRange(partition, prefix string, options ...WriteOption) int {
	return b.list.record(setDeleteRange(b.list.add(), partition, prefix, options))
}

// DeletePartition appends a deletion of every key of partition.
func (b *Batch) DeletePartition(partition string, options ...WriteOption) int {
	return b.list.record(setWrite(b.list.add(), wire.OpDeleteRange, Key{Partition: partition}, options))
}

// SetTTL appends a change of the TTL of key.
func (b *Batch) SetTTL(key Key, ttl time.Duration, options ...WriteOption) int {
	return b.list.record(setTTLChange(b.list.add(), key, ttl, options))
}

// ScanPage appends a read of one page of partition.
func (b *Batch) ScanPage(partition string, options ScanOptions) int {
	return b.list.record(setScan(b.list.add(), partition, options))
}

// Do executes batch and returns one result per operation. It returns an error only if the batch
// exceeds a limit, in which case nothing was sent. Every other failure, including a refusal or a
// timeout of all operations, is in Result.Err. Each call generates new automatic request IDs.
//
// Unless batch.Unordered is set, operations on one key take effect in batch order, through every retry. The others are
// concurrent. Each change between reading and writing a key costs a round trip. The limit is 1,000
// of those, or 200 per second until the deadline of ctx if that is more. If an operation is
// refused or unanswered, the later ones that it must precede are refused.
func (c *Client) Do(ctx context.Context, batch *Batch) ([]Result, error) {
	operations := batch.list.operations
	request := c.newRequest(operations)
	if failure := wire.ValidateRequest(request); failure != nil {
		return nil, newError(failure, nil, nil)
	}
	states, run, failure := c.core.executeBatch(ctx, &wire.Arena{}, request, batchOptions{argumentFailures: batch.list.failures, isUnordered: batch.Unordered})
	if failure != nil {
		return nil, newError(failure, nil, nil)
	}
	defer run.releaseArena()
	results := make([]Result, len(operations))
	// The reads of a refused batch share one error, so that an overload makes little garbage.
	var sharedFailure *wire.Result
	var sharedErr error
	for index := range states {
		state := &states[index]
		isShareable := state.cause == nil && len(state.operation.RequestId) == 0
		if isShareable && state.result == sharedFailure {
			results[index].Err = sharedErr
			continue
		}
		results[index].set(state.result, state.operation, state.cause)
		if isShareable && results[index].Err != nil {
			sharedFailure, sharedErr = state.result, results[index].Err
		}
		if state.hasGeneratedID {
			state.operation.RequestId = nil
		}
	}
	return results, nil
}

// AtomicBatch is a list of writes to one partition that Client.Atomic applies in order, all or none.
// Each method that appends a write copies its arguments and returns the index of its result.
//
// The zero value is an empty batch. An AtomicBatch is not safe for concurrent use.
type AtomicBatch struct {
	list operationList
}

// Len returns the number of writes.
func (b *AtomicBatch) Len() int { return len(b.list.operations) }

// Reset empties the batch and keeps its memory.
func (b *AtomicBatch) Reset() { b.list.reset() }

// Put appends a write of value to sortKey.
func (b *AtomicBatch) Put(sortKey string, value []byte, options ...WriteOption) int {
	return b.list.record(setPut(b.list.add(), Key{Sort: sortKey}, b.list.copyValue(value), options))
}

// Delete appends a deletion of sortKey.
func (b *AtomicBatch) Delete(sortKey string, options ...WriteOption) int {
	return b.list.record(setWrite(b.list.add(), wire.OpDelete, Key{Sort: sortKey}, options))
}

// Increment appends an addition of delta to sortKey.
func (b *AtomicBatch) Increment(sortKey string, delta int64, options ...WriteOption) int {
	return b.list.record(setIncrement(b.list.add(), Key{Sort: sortKey}, delta, options))
}

// DeleteRange appends a deletion of the sort keys that start with prefix, which must not be empty.
func (b *AtomicBatch) DeleteRange(prefix string) int {
	return b.list.record(setDeleteRange(b.list.add(), "", prefix, nil))
}

// SetTTL appends a change of the TTL of sortKey, which must exist.
func (b *AtomicBatch) SetTTL(sortKey string, ttl time.Duration, options ...WriteOption) int {
	return b.list.record(setTTLChange(b.list.add(), Key{Sort: sortKey}, ttl, options))
}

// Check makes the batch depend on a key that it does not write. condition is IfVersion, IfAbsent or IfPresent, and sees the
// earlier writes of the batch. The result has the key's version, or 0 if it is absent.
func (b *AtomicBatch) Check(sortKey string, condition WriteOption) int {
	return b.list.record(setWrite(b.list.add(), wire.OpCheck, Key{Sort: sortKey}, []WriteOption{condition}))
}

// Atomic applies batch to partition, all or none, and returns one result per write. If one write's
// condition fails, the error matches ErrConditionFailed, and Error.FailedIndex names that write.
// The only valid option is WithRequestID.
func (c *Client) Atomic(ctx context.Context, partition string, batch *AtomicBatch, options ...WriteOption) ([]Result, error) {
	for index, failure := range batch.list.failures {
		if failure != nil {
			return nil, newInvalidArgument("operations[%d]: %s", index, failure.Detail.Message)
		}
	}
	call := acquireCall()
	defer call.release()
	call.operation.EnsureOptions().Operations = batch.list.operations
	result, err := c.executeCall(ctx, call, setWrite(&call.operation, wire.OpAtomicBatch, Key{Partition: partition}, options))
	if err != nil {
		return nil, err
	}
	results := make([]Result, len(result.GetDetail().GetResults()))
	for index := range results {
		results[index].set(result.Detail.Results[index], &call.operation, nil)
	}
	return results, nil
}
