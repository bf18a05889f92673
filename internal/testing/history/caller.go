package history

import (
	"context"
	"errors"
	"strconv"
	"time"

	"github.com/kiwave/kvgate/client"
)

// codeUnclassified stands for an error that is not a *client.Error.
const codeUnclassified Code = "unclassified"

// caller translates requests into SDK calls and records them. It is safe for concurrent use.
type caller struct {
	recorder    *Recorder
	kv          *client.Client
	clientIndex int
}

func (c caller) execute(ctx context.Context, request *Request, timeout time.Duration) *Operation {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	operation := &Operation{Client: c.clientIndex, Request: request, Start: c.recorder.takeTimestamp()}
	operation.Result = c.call(ctx, request)
	operation.End = c.recorder.takeTimestamp()
	c.recorder.recordOperation(operation)
	return operation
}

func (c caller) executeBatch(ctx context.Context, requests []*Request, timeout time.Duration) []*Operation {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	start := c.recorder.takeTimestamp()
	results := c.callBatch(ctx, requests...)
	end := c.recorder.takeTimestamp()
	operations := make([]*Operation, len(requests))
	for index, request := range requests {
		operations[index] = &Operation{Client: c.clientIndex, Start: start, End: end, Request: request, Result: results[index]}
		c.recorder.recordOperation(operations[index])
	}
	return operations
}

func (c caller) call(ctx context.Context, request *Request) Result {
	if request.isRedis() && (request.Kind.isRead() || request.Kind.isWrite()) {
		return c.callRedis(ctx, request)
	}
	switch request.Kind {
	case KindGet:
		item, err := c.kv.Get(ctx, request.getKey())
		return convertResult(client.Result{Value: item.Value, Version: item.Version, Err: err})
	case KindScan:
		page, err := c.kv.ScanPage(ctx, request.Partition, request.getScanOptions())
		return convertResult(client.Result{Items: page.Items, NextCursor: page.NextCursor, Err: err})
	case KindPut, KindConflict:
		version, err := c.kv.Put(ctx, request.getKey(), expandValue(request.Value), request.getWriteOptions()...)
		return convertResult(client.Result{Version: version, Err: err})
	case KindIncrement:
		value, version, err := c.kv.Increment(ctx, request.getKey(), request.Delta, request.getWriteOptions()...)
		return convertResult(client.Result{Value: strconv.AppendInt(nil, value, 10), Version: version, Err: err})
	case KindAtomic:
		results, err := c.kv.Atomic(ctx, request.Partition, buildAtomicBatch(request.Writes), request.getWriteOptions()...)
		return convertResult(client.Result{Err: err}, results...)
	case KindLookup:
		if request.ByIDAlone {
			return convertOutcome(c.kv.Lookup(ctx, request.RequestID, ""))
		}
		return convertOutcome(c.kv.Lookup(ctx, request.RequestID, request.Partition))
	case KindResolve:
		return convertOutcome(c.kv.Resolve(ctx, request.RequestID, request.Partition))
	default:
		// Only a batch reports which version a delete has removed.
		return c.callBatch(ctx, request)[0]
	}
}

func (c caller) callBatch(ctx context.Context, requests ...*Request) []Result {
	var batch client.Batch
	for _, request := range requests {
		appendToBatch(&batch, request)
	}
	results, err := c.kv.Do(ctx, &batch)
	converted := make([]Result, len(requests))
	for index := range converted {
		if err != nil {
			converted[index] = convertError(err)
		} else {
			converted[index] = convertResult(results[index])
		}
	}
	return converted
}

func appendToBatch(batch *client.Batch, request *Request) {
	switch kind := request.Kind; {
	case kind == KindGet:
		batch.Get(request.getKey())
	case kind == KindScan:
		batch.ScanPage(request.Partition, request.getScanOptions())
	case kind == KindPut:
		batch.Put(request.getKey(), expandValue(request.Value), request.getWriteOptions()...)
	case kind == KindIncrement:
		batch.Increment(request.getKey(), request.Delta, request.getWriteOptions()...)
	case kind == KindDelete:
		batch.Delete(request.getKey(), request.getWriteOptions()...)
	case kind == KindDeleteRange && request.Key == "":
		batch.DeletePartition(request.Partition, request.getWriteOptions()...)
	case kind == KindDeleteRange:
		batch.DeleteRange(request.Partition, request.Key, request.getWriteOptions()...)
	default:
		panic("history: kind=" + string(kind) + " is not valid in a batch")
	}
}

func buildAtomicBatch(writes []*Request) *client.AtomicBatch {
	batch := &client.AtomicBatch{}
	for _, write := range writes {
		switch write.Kind {
		case KindPut:
			batch.Put(write.Key, expandValue(write.Value), write.getWriteOptions()...)
		case KindIncrement:
			batch.Increment(write.Key, write.Delta, write.getWriteOptions()...)
		case KindDelete:
			batch.Delete(write.Key, write.getWriteOptions()...)
		case KindDeleteRange:
			batch.DeleteRange(write.Key)
		default:
			panic("history: kind=" + string(write.Kind) + " is not valid in an atomic batch")
		}
	}
	return batch
}

func (r *Request) getKey() client.Key { return client.Key{Partition: r.Partition, Sort: r.Key} }

func (r *Request) getScanOptions() client.ScanOptions {
	return client.ScanOptions{Prefix: r.Key, Limit: r.Limit, Reverse: r.Reverse, Cursor: r.cursor}
}

func (r *Request) getWriteOptions() []client.WriteOption {
	var options []client.WriteOption
	if r.RequestID != "" {
		options = append(options, client.WithRequestID(r.RequestID))
	}
	if r.TTL != 0 {
		options = append(options, client.WithTTL(r.TTL))
	}
	if r.IfVersion != 0 {
		options = append(options, client.IfVersion(r.IfVersion))
	}
	if r.IfAbsent {
		options = append(options, client.IfAbsent())
	}
	if r.IfPresent {
		options = append(options, client.IfPresent())
	}
	return options
}

// convertResult takes the results of an atomic batch as elements.
func convertResult(result client.Result, elements ...client.Result) Result {
	if result.Err != nil {
		return convertError(result.Err)
	}
	converted := Result{Code: CodeOK, Value: compactValue(result.Value), Version: result.Version, Cursor: result.NextCursor}
	for _, item := range result.Items {
		converted.Items = append(converted.Items, Item{Key: item.SortKey, Value: compactValue(item.Value), Version: item.Version})
	}
	for _, element := range elements {
		converted.Results = append(converted.Results, convertResult(element))
	}
	return converted
}

func convertOutcome(outcome client.Outcome, err error) Result {
	if err != nil {
		return convertError(err)
	}
	converted := &Outcome{Applied: outcome.Applied, Final: outcome.Final}
	if outcome.Result != nil {
		converted.Result = new(convertResult(*outcome.Result, outcome.AtomicResults...))
	}
	return Result{Code: CodeOK, Outcome: converted}
}

func convertError(err error) Result {
	failure, ok := errors.AsType[*client.Error](err)
	if !ok {
		return Result{Code: codeUnclassified, Message: err.Error()}
	}
	if code := Code(failure.Code); code == CodeConditionFailed || code == CodeNotFound {
		return Result{Code: code}
	}
	return Result{Code: Code(failure.Code), Message: failure.Message}
}
