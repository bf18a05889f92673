package client

import (
	"context"

	"github.com/kiwave/kvgate/internal/wire"
)

// Append stores value in a new row of partition, and returns the row's sort key and version. The sort key is prefix,
// "~" and 20 digits. The shard assigns it in commit order, so a reader that scans from the last sort key that it has
// seen misses no row. The valid options are WithTTL and WithRequestID.
//
// The error matches ErrConditionFailed if another row with prefix would follow the new one, such as prefix + "é".
func (c *Client) Append(
	ctx context.Context, partition, prefix string, value []byte, options ...WriteOption,
) (sortKey string, version uint64, err error) {
	call := acquireCall()
	defer call.release()
	result, err := c.executeCall(ctx, call, setAppend(&call.operation, partition, prefix, value, options))
	return string(result.GetValue()), result.GetVersion(), err
}

// Append adds a Client.Append to the batch. Result.GetSortKey returns the assigned sort key.
func (b *Batch) Append(partition, prefix string, value []byte, options ...WriteOption) int {
	return b.list.record(setAppend(b.list.add(), partition, prefix, b.list.copyValue(value), options))
}

// Append adds a Client.Append to the batch. Result.GetSortKey returns the assigned sort key.
func (b *AtomicBatch) Append(prefix string, value []byte, options ...WriteOption) int {
	return b.list.record(setAppend(b.list.add(), "", prefix, b.list.copyValue(value), options))
}

// GetSortKey returns the sort key that an append has assigned, or Err.
func (r Result) GetSortKey() (string, error) {
	if r.Err != nil {
		return "", r.Err
	}
	if !wire.IsSequenceKey(r.Value) {
		return "", newInvalidArgument("the result with value=%.32q is not that of an append", r.Value)
	}
	return string(r.Value), nil
}

func setAppend(operation *wire.Operation, partition, prefix string, value []byte, options []WriteOption) *wire.Result {
	operation.Value = value
	return setWrite(operation, wire.OpAppend, Key{partition, prefix}, options)
}
