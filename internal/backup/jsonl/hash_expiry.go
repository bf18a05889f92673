package jsonl

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"time"

	"github.com/kiwave/kvgate/internal/backup"
	"github.com/kiwave/kvgate/internal/redis/rediscmd"
	"github.com/kiwave/kvgate/internal/wire"
)

// deferredExpiries has the hashes whose expiry is set after the last line, because the cluster is of a release whose
// puts cannot set it. Only the dispatcher uses it until then.
type deferredExpiries struct {
	isProbed, isNeeded bool
	// timesMs has the expiry time of each key, by namespace.
	timesMs map[string]map[string]uint64
	// first is the position of the first line that has added to timesMs, and precedingCount the valid lines before it.
	first          position
	precedingCount int64
}

// deferHashExpiry leaves a valid line only its row's expiry time if the cluster would reject the hash's.
func (i *importer) deferHashExpiry(ctx context.Context, current *line, precedingCount int64) error {
	d, options := &i.deferred, current.put.GetOptions()
	if !options.GetIsHashExpiry() {
		return nil
	}
	if !d.isProbed {
		isAccepted, err := i.sender.ProbeHashExpiry(ctx, current.namespace)
		if err != nil {
			return err
		}
		d.isProbed, d.isNeeded = true, !isAccepted
		d.timesMs, d.first, d.precedingCount = map[string]map[string]uint64{}, current.position, precedingCount
	}
	if !d.isNeeded {
		return nil
	}
	options.IsHashExpiry = false
	if key, _ := rediscmd.FindKeyOfRow(current.put.PartitionKey, current.put.SortKey); key != nil {
		if d.timesMs[current.namespace] == nil {
			d.timesMs[current.namespace] = map[string]uint64{}
		}
		d.timesMs[current.namespace][string(key)] = options.ExpiresAtMs
	}
	return nil
}

// finishDeferredExpiries follows the writes, whose error is writeErr. After any failure, the import has to continue
// from the first line whose hash may lack its expiry.
func (i *importer) finishDeferredExpiries(ctx context.Context, writeErr error) error {
	d, err := &i.deferred, writeErr
	for namespace, timesMs := range d.timesMs {
		for keys := range slices.Chunk(slices.Sorted(maps.Keys(timesMs)), batchLineCount) {
			if err == nil {
				err = i.setHashExpiries(ctx, namespace, keys, timesMs)
			}
		}
	}
	if err != nil && d.isNeeded && d.first.number < i.result.NextLine {
		i.result.NextLine, i.stop, i.result.ImportedCount = d.first.number, d.first, d.precedingCount
	}
	return err
}

// setHashExpiries sends PEXPIREAT only where all rows have that time already, because it replaces the time of every row.
func (i *importer) setHashExpiries(ctx context.Context, namespace string, keys []string, timesMs map[string]uint64) error {
	operations := make([]*wire.Operation, len(keys))
	for index, name := range keys {
		key := []byte(name)
		transaction := rediscmd.NewWriteTransaction(key, [][]byte{[]byte("pexpireat"), key, strconv.AppendUint(nil, timesMs[name], 10)})
		operations[index] = rediscmd.AddConditions(transaction, rediscmd.NewIntegerCondition(int64(timesMs[name]), []byte("pexpiretime"), key))
	}
	results, err := i.sender.SendOperations(ctx, namespace, operations)
	if _, isRejected := errors.AsType[backup.RejectionError](err); err != nil && !isRejected {
		return fmt.Errorf("set the expiry times of hashes: %w", err)
	}
	for index, result := range results {
		if (result == nil || result.Code != wire.CodeOK || backup.FindErrorReply(result) != nil) && int64(timesMs[keys[index]]) > time.Now().UnixMilli() {
			if i.result.InexactCount++; i.ReportInexact != nil {
				i.ReportInexact(fmt.Sprintf("later fields of key=%.200q in namespace=%q do not inherit its expiry; repeat EXPIRE, or import it after an upgrade of the cluster", keys[index], namespace))
			}
		}
	}
	return nil
}
