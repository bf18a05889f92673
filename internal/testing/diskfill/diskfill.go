// Package diskfill fills a cluster's disks with rows, deletes the rows, and requires puts to resume. The
// caller limits the disks beforehand, and lifts the limit only afterwards.
package diskfill

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/kiwave/kvgate/client"
	"github.com/kiwave/kvgate/internal/wire"
)

const (
	batchRowCount = 16
	retryDelay    = 100 * time.Millisecond
)

// Options configures Run. Every field is required.
type Options struct {
	Client *client.Client
	// FetchStatus returns the cluster's status. Run retries after an error.
	FetchStatus func(context.Context) (*wire.ClusterStatus, error)
	Seed        uint64
	ValueBytes  int
	// Timeout bounds each of filling, deleting and the wait for puts.
	Timeout time.Duration
}

type run struct {
	Options
	random *rand.ChaCha8
	// keys may exist. filledRowCount counts those that fillStep has seen acknowledged.
	keys           []client.Key
	filledRowCount int
}

// Run returns the number of rows that it took for the status to name a full disk. It succeeds if, after
// their deletion, a quarter of them can be put again. It leaves no row behind.
func Run(ctx context.Context, options Options) (rowCount int, err error) {
	r := &run{Options: options, random: rand.NewChaCha8([32]byte{byte(options.Seed)})}
	if err := r.repeatUntil(ctx, r.fillStep); err != nil {
		return 0, fmt.Errorf("the disks are not full after row_count=%d: %w", r.filledRowCount, err)
	}
	rowCount = r.filledRowCount
	if err := r.repeatUntil(ctx, r.deleteStep); err != nil {
		return rowCount, fmt.Errorf("delete rows on full disks: %w", err)
	}
	// A retried batch has the same keys, so only acknowledged rows count.
	if err := r.repeatUntil(ctx, func(ctx context.Context) (bool, error) {
		keys := r.listKeys(len(r.keys))
		if err := r.putRows(ctx, keys); err != nil {
			return false, err
		}
		r.keys = append(r.keys, keys...)
		return len(r.keys) >= rowCount/4, nil
	}); err != nil {
		return rowCount, fmt.Errorf("puts did not resume after the deletion of row_count=%d: %w", rowCount, err)
	}
	return rowCount, r.repeatUntil(ctx, r.deleteStep)
}

// repeatUntil calls step until it is done or Timeout has passed, and pauses after an error.
func (r *run) repeatUntil(ctx context.Context, step func(context.Context) (isDone bool, err error)) (lastErr error) {
	ctx, cancel := context.WithTimeout(ctx, r.Timeout)
	defer cancel()
	for ctx.Err() == nil {
		isDone, err := step(ctx)
		if err == nil && isDone {
			return nil
		}
		if err != nil && ctx.Err() == nil {
			lastErr = err
			time.Sleep(retryDelay)
		}
	}
	return errors.Join(ctx.Err(), lastErr)
}

func (r *run) listKeys(firstIndex int) (keys []client.Key) {
	for index := range batchRowCount {
		keys = append(keys, client.Key{Partition: fmt.Sprintf("fill-%x-%d", r.Seed, firstIndex+index)})
	}
	return keys
}

func (r *run) fillStep(ctx context.Context) (isFull bool, err error) {
	keys := r.listKeys(len(r.keys))
	r.keys = append(r.keys, keys...)
	if err = r.putRows(ctx, keys); err == nil {
		r.filledRowCount += len(keys)
	}
	if !errors.Is(err, client.ErrUnavailable) {
		return false, err
	}
	status, err := r.FetchStatus(ctx)
	if slices.ContainsFunc(status.GetRefusals(), func(refusal *wire.Refusal) bool {
		return refusal.Reason == wire.RefusalReason_REFUSAL_REASON_DISK_FULL
	}) {
		return true, nil
	}
	return false, errors.Join(errors.New("a put was refused, but the status names no full disk"), err)
}

func (r *run) deleteStep(ctx context.Context) (isEmpty bool, err error) {
	remainingCount := max(len(r.keys)-8*batchRowCount, 0)
	var batch client.Batch
	for _, key := range r.keys[remainingCount:] {
		batch.Delete(key)
	}
	if err := r.executeBatch(ctx, &batch); err != nil {
		return false, err
	}
	r.keys = r.keys[:remainingCount]
	return remainingCount == 0, nil
}

func (r *run) putRows(ctx context.Context, keys []client.Key) error {
	var batch client.Batch
	for _, key := range keys {
		value := make([]byte, r.ValueBytes)
		_, _ = r.random.Read(value) // It cannot fail.
		batch.Put(key, value)
	}
	return r.executeBatch(ctx, &batch)
}

func (r *run) executeBatch(ctx context.Context, batch *client.Batch) error {
	const callTimeout = 5 * time.Second
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	results, err := r.Client.Do(ctx, batch)
	if index := slices.IndexFunc(results, func(result client.Result) bool { return result.Err != nil }); index >= 0 {
		return results[index].Err
	}
	return err
}
