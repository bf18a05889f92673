package history

import (
	"context"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kiwave/kvgate/client"
	"github.com/kiwave/kvgate/internal/contexttime"
)

const (
	settleClientIndex   = -1
	settleConcurrency   = 32
	settleRetryInterval = 50 * time.Millisecond
	// settleRequestTimeout bounds the retries of one request.
	settleRequestTimeout = 2 * time.Minute
	maxSettleLookups     = 20_000
)

// Settle completes the history. It resolves every write without a final outcome, refused ones
// included, looks up a sample of the others, and reads every partition back. Call it after every
// RunClient has returned and every fault has ended. It retries transient failures, and may be
// called again after an error.
func (r *Recorder) Settle(ctx context.Context, kv *client.Client) error {
	settler := caller{recorder: r, kv: kv, clientIndex: settleClientIndex}
	partitions := groupByPartition(r.History().Operations)
	if err := settler.executeAll(ctx, listSettleQueries(partitions)); err != nil {
		return err
	}
	contexttime.Sleep(ctx, getLastExpiry(r.History())-r.takeTimestamp())
	if err := settler.executeAll(ctx, listReadBacks(partitions)); err != nil {
		return err
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.isSettled = true
	return nil
}

func listSettleQueries(partitions [][]*Operation) []*Request {
	var queries, finalWrites []*Request
	for _, operations := range partitions {
		for _, write := range groupByRequestID(operations) {
			if write.firstFinal == nil {
				queries = append(queries, newQuery(KindResolve, write.operations[0].Request))
			} else {
				finalWrites = append(finalWrites, write.firstFinal.Request)
			}
		}
	}
	for index := 0; index < len(finalWrites); index += 1 + len(finalWrites)/maxSettleLookups {
		queries = append(queries, newQuery(KindLookup, finalWrites[index]))
	}
	return queries
}

// getLastExpiry returns a time after which every TTL except longTTL must have passed. All writes
// must be final.
func getLastExpiry(recorded *History) time.Duration {
	var lastExpiry time.Duration
	for _, operations := range groupByPartition(recorded.Operations) {
		for _, write := range groupByRequestID(operations) {
			if write.request == nil || write.firstFinal == nil {
				continue
			}
			for _, element := range write.request.listElements() {
				if element.TTL != 0 && element.TTL != longTTL {
					lastExpiry = max(lastExpiry, write.firstFinal.End+element.TTL+recorded.ClockSlack+time.Millisecond)
				}
			}
		}
	}
	return lastExpiry
}

// listReadBacks reads each key on its own too, because a scan may return a short page.
func listReadBacks(partitions [][]*Operation) []*Request {
	var reads []*Request
	for _, operations := range partitions {
		name := operations[0].Request.Partition
		if !operations[0].Request.isRedis() {
			reads = append(reads, &Request{Kind: KindScan, Partition: name, Limit: 2 * len(sortKeys), IsReadBack: true})
		}
		for _, key := range sortKeys {
			reads = append(reads, &Request{Kind: KindGet, Partition: name, Key: key, IsReadBack: true})
		}
	}
	return reads
}

func (c caller) executeAll(ctx context.Context, requests []*Request) error {
	group, groupCtx := errgroup.WithContext(ctx)
	group.SetLimit(settleConcurrency)
	for _, request := range requests {
		if groupCtx.Err() != nil {
			break
		}
		group.Go(func() error { return c.executeUntilAnswered(groupCtx, request) })
	}
	if err := group.Wait(); err != nil {
		return err
	}
	return ctx.Err()
}

func (c caller) executeUntilAnswered(ctx context.Context, request *Request) error {
	ctx, cancel := context.WithTimeout(ctx, settleRequestTimeout)
	defer cancel()
	for {
		operation := c.execute(ctx, request, c.recorder.options.Timeout)
		if !operation.Result.Code.isTransient() {
			return nil
		}
		if contexttime.Sleep(ctx, settleRetryInterval); ctx.Err() != nil {
			return fmt.Errorf("settle the history: %w; the last attempt was %s", ctx.Err(), operation)
		}
	}
}
