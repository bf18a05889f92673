package history

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/kiwave/kvgate/client"
	"github.com/kiwave/kvgate/internal/contexttime"
)

const (
	// maxFailureBackoff keeps immediate refusals from filling the history.
	maxFailureBackoff = 20 * time.Millisecond
	minLatency        = 50 * time.Microsecond
	maxBatchSize      = 8
	// maxRetainedWrites is the size of a client's sample of its earlier writes.
	maxRetainedWrites = 64
)

// workload is the state of one client's loop.
type workload struct {
	generator
	caller caller
	// latency is that of the last successful write. Short deadlines and races are scaled by it.
	latency time.Duration
	// earlierWrites has the first attempts of some writes. Random replacement leaves some for long.
	earlierWrites []*Operation
}

// RunClient issues random operations through kv until ctx ends. Many may run concurrently, on one
// client or on several, each with its own clientIndex.
func (r *Recorder) RunClient(ctx context.Context, kv *client.Client, clientIndex int) {
	w := &workload{
		generator: generator{recorder: r, random: rand.New(rand.NewPCG(r.options.Seed, uint64(clientIndex)))},
		caller:    caller{recorder: r, kv: kv, clientIndex: clientIndex},
		latency:   time.Millisecond,
	}
	for ctx.Err() == nil {
		switch {
		case !w.runStep(ctx):
			contexttime.Sleep(ctx, w.drawDuration(max(maxFailureBackoff, 2*r.options.ThinkTime)))
		case r.options.ThinkTime > 0:
			contexttime.Sleep(ctx, w.drawDuration(2*r.options.ThinkTime))
		}
	}
}

// runStep returns false if the client should back off.
func (w *workload) runStep(ctx context.Context) bool {
	if len(w.earlierWrites) > 0 && w.drawPercent(6) {
		return w.revisitWrite(ctx, w.earlierWrites[w.random.IntN(len(w.earlierWrites))])
	}
	if w.drawPercent(4) {
		return w.runBatch(ctx)
	}
	target := w.recorder.keyspace.acquirePartition(w.random)
	if target == nil {
		return false
	}
	defer w.recorder.keyspace.releasePartition(target)
	var request *Request
	switch {
	case target.isReadWhole() && w.drawPercent(3):
		return !w.caller.executeBatch(ctx, w.buildPartitionGets(target), w.recorder.options.Timeout)[0].Result.Code.isTransient()
	case w.drawPercent(10):
		request = w.buildRedisRequest(target)
	case w.drawPercent(6):
		request = w.buildAtomicBatch(target)
	default:
		request = w.buildRequest(target)
	}
	var operation *Operation
	if request.Kind.isWrite() {
		operation = w.runWrite(ctx, request)
	} else {
		operation = w.runRead(ctx, request)
	}
	target.observeVersion(operation)
	return !operation.Result.Code.isTransient()
}

// runRead continues a scan only after a full page, whose cursor is known to be its last item.
func (w *workload) runRead(ctx context.Context, request *Request) *Operation {
	for {
		operation := w.caller.execute(ctx, request, w.recorder.options.Timeout)
		page := operation.Result
		if page.Cursor == "" || len(page.Items) != request.Limit || w.drawPercent(30) {
			return operation
		}
		nextPage := *request
		nextPage.After, nextPage.cursor = page.Items[len(page.Items)-1].Key, page.Cursor
		request = &nextPage
	}
}

// runWrite sends write, sometimes concurrently with a duplicate, a lookup or a resolve, and
// sometimes follows it with one.
func (w *workload) runWrite(ctx context.Context, write *Request) *Operation {
	var concurrent sync.WaitGroup
	if w.drawPercent(10) {
		request, delay := w.buildFollowUp(write), w.drawDuration(w.latency)-w.latency/3
		concurrent.Go(func() {
			contexttime.Sleep(ctx, delay)
			w.caller.execute(ctx, request, w.recorder.options.Timeout)
		})
		contexttime.Sleep(ctx, -delay)
	}
	operation := w.caller.execute(ctx, write, w.drawTimeout())
	concurrent.Wait()
	w.retainWrite(operation)

	followUpPercent := 4
	switch code := operation.Result.Code; {
	case code == CodeOK:
		w.latency = max(operation.End-operation.Start, minLatency)
	case code.isRefusal():
		// Most refusals stay the only attempt, so that Settle can attribute an effect to them.
		followUpPercent = 20
	case code.isTransient():
		followUpPercent = 75
	}
	if w.drawPercent(followUpPercent) {
		w.caller.execute(ctx, w.buildFollowUp(write), w.recorder.options.Timeout)
	}
	return operation
}

// buildFollowUp returns write itself, or a lookup or a resolve of it.
func (w *workload) buildFollowUp(write *Request) *Request {
	if w.drawPercent(45) {
		return write
	}
	return w.buildQuery(write, 40)
}

// drawTimeout sometimes returns a timeout that expires while the write is being replicated.
func (w *workload) drawTimeout() time.Duration {
	if w.drawPercent(6) {
		return min(w.drawDuration(2*w.latency), w.recorder.options.Timeout)
	}
	return w.recorder.options.Timeout
}

func (w *workload) retainWrite(operation *Operation) {
	if len(w.earlierWrites) < maxRetainedWrites {
		w.earlierWrites = append(w.earlierWrites, operation)
	} else if w.drawPercent(10) || operation.Result.Code.isTransient() {
		w.earlierWrites[w.random.IntN(maxRetainedWrites)] = operation
	}
}

// revisitWrite uses the request ID of an earlier write again.
func (w *workload) revisitWrite(ctx context.Context, earlier *Operation) bool {
	write := earlier.Request
	request := w.buildFollowUp(write)
	if earlier.Result.Code.isExecuted() && w.drawPercent(10) {
		request = &Request{Kind: KindConflict, Partition: write.Partition, RequestID: write.RequestID, Key: sortKeys[0], Value: w.buildValue()}
	}
	return !w.caller.execute(ctx, request, w.recorder.options.Timeout).Result.Code.isTransient()
}

// runBatch sends operations on several partitions in one call of client.Client.Do.
func (w *workload) runBatch(ctx context.Context) (hasAnswer bool) {
	var requests []*Request
	for range 2 + w.random.IntN(maxBatchSize-1) {
		target := w.recorder.keyspace.acquirePartition(w.random)
		if target == nil {
			break
		}
		defer w.recorder.keyspace.releasePartition(target)
		requests = append(requests, w.buildRequest(target))
		if last := requests[len(requests)-1]; last.Kind == KindPut && w.drawPercent(40) {
			requests = append(requests, w.buildDependentRequest(last))
		}
	}
	if len(requests) == 0 {
		return false
	}
	for _, operation := range w.caller.executeBatch(ctx, requests, w.drawTimeout()) {
		if operation.Request.Kind.isWrite() {
			w.retainWrite(operation)
		}
		hasAnswer = hasAnswer || !operation.Result.Code.isTransient()
	}
	return hasAnswer
}
