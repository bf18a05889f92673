package httpapi

import (
	"context"
	"time"
	"unicode/utf8"

	"github.com/kiwave/kvgate/internal/connlimit"
	"github.com/kiwave/kvgate/internal/wire"
)

// maxChangeCursorBytes leaves a request's headers room for a partition key and a token.
const maxChangeCursorBytes = connlimit.MaxHeaderBytes * 3 / 4

var waiterShareRefusal = wire.NewRefusal(wire.CodeOverloaded, time.Second, "the tenant has its share of the connections that wait for changes")

// A ChangeReader serves the change feed. It calls reply once, which does not block. The end of ctx cancels a read, and that of
// interruption ends its wait early.
type ChangeReader interface {
	StartChangeRead(ctx, interruption context.Context, request *wire.ReadChangesRequest, reply func(*wire.ReadChangesResponse))
}

var changesResource = resource{
	get: &endpoint{
		serve:      (*exchange).serveChanges,
		parameters: newParameterSet(parameterCursor, parameterPartitionKey, parameterWait, parameterWorker), acceptsRequestID: true,
	},
	allow: "GET, HEAD",
}

func (e *exchange) serveChanges() *problem {
	request, problem := e.parseChangeRequest()
	if problem != nil {
		return problem
	}
	// The share of a cursor is a cursor too, which selecting the share again leaves as it is.
	if request.Cursor, problem = e.selectWorkerShare(request.Cursor); problem != nil {
		return problem
	}
	return e.readChanges(request)
}

// readChanges does not wait if the tenant has its share of the suspended requests.
func (e *exchange) readChanges(request *wire.ReadChangesRequest) *problem {
	if problem := e.checkCall(); problem != nil {
		return problem
	}
	if !e.protectConnection() {
		return newResultProblem(connectionShareRefusal, nil)
	}
	defer e.unprotectConnection()
	e.hasExecuted = true
	startRead := func(reply func(*wire.ReadChangesResponse)) {
		e.server.options.Changes.StartChangeRead(e.grant.GetContext(), e.server.draining, request, reply)
	}
	if e.trySuspend(func(resume func(func() *problem)) {
		startRead(func(response *wire.ReadChangesResponse) {
			resume(func() *problem { return e.writeChanges(response, false) })
		})
	}) {
		return nil
	}
	hasWait := request.WaitMs > 0 && request.Cursor != ""
	request.WaitMs = 0
	e.isLast = e.isLast || hasWait
	responses := make(chan *wire.ReadChangesResponse, 1)
	startRead(func(response *wire.ReadChangesResponse) { responses <- response })
	return e.writeChanges(<-responses, hasWait)
}

// writeChanges refuses an empty page if isWaitRefused is set, so that the client does not poll without a pause.
func (e *exchange) writeChanges(response *wire.ReadChangesResponse, isWaitRefused bool) *problem {
	e.wasAdmitted = response.Failure == nil
	if problem := e.checkToken(); problem != nil {
		return problem
	}
	if response.Failure != nil {
		return newResultProblem(response.Failure, nil)
	}
	if isWaitRefused && len(response.Changes) == 0 && response.IsCaughtUp {
		return newResultProblem(waiterShareRefusal, nil)
	}
	nextCursor, problem := e.selectWorkerShare(response.NextCursor)
	if problem != nil {
		return problem
	}
	if len(nextCursor) > maxChangeCursorBytes {
		return newTooLarge("next_cursor would be %d bytes, the limit is %d; divide the namespace among consumers with worker=NUMBER/COUNT",
			len(nextCursor), maxChangeCursorBytes)
	}
	changes, err := response.DecodeChanges()
	if err != nil {
		return newResultProblem(wire.NewFailure(wire.CodeUnavailable, "%v", err), nil)
	}
	return e.writeJSON(len(response.Changes)+wire.MeasureDecodedChanges(changes), true, func(w *jsonWriter) {
		w.writeText(`{"changes":`)
		w.writeArray(len(changes), func(index int) { w.writeChange(changes[index]) })
		w.buffer = appendString(w.buffer, `,"next_cursor":`, nextCursor)
		if !response.IsCaughtUp {
			w.writeText(`,"caught_up":false}`)
			return
		}
		w.writeInteger(`,"caught_up":true,"resolved_time_ms":`, int64(response.ResolvedTimeMs))
		w.writeText("}")
	})
}

func (e *exchange) parseChangeRequest() (*wire.ReadChangesRequest, *problem) {
	// An empty variable must not skip changes, or lift a restriction.
	for parameter := range parameterCount {
		if value, isPresent := e.query.lookUp(parameter); isPresent && value == "" {
			return nil, newInvalidArgument("%s is empty; omit the parameter or give it a value", parameterNames[parameter])
		}
	}
	values := &e.query.values
	request := &wire.ReadChangesRequest{Header: &e.call, Cursor: values[parameterCursor],
		PartitionKey: []byte(values[parameterPartitionKey])}
	if text := values[parameterWait]; text != "" {
		wait, err := time.ParseDuration(text)
		if err != nil || wait < 0 || wait > wire.MaxTimeout {
			return nil, newInvalidArgument("wait=%.100q, expected a duration with a unit from 0s to %.0fs, such as 10s", text,
				wire.MaxTimeout.Seconds())
		}
		request.SetWait(wait)
	}
	if values[parameterWorker] != "" && len(request.PartitionKey) > 0 {
		return nil, newInvalidArgument("worker=%.100q contradicts partition_key=%.100q", values[parameterWorker], request.PartitionKey)
	}
	// An explicit timeout covers the wait too.
	if timeout := e.call.Timeout(); e.call.TimeoutUs != 0 {
		request.SetWait(min(request.GetWait(), timeout*3/4))
		e.call.SetTimeout(timeout - request.GetWait())
	}
	return request, nil
}

// selectWorkerShare returns cursor itself if that or the worker parameter is empty.
func (e *exchange) selectWorkerShare(cursor string) (string, *problem) {
	worker := e.query.values[parameterWorker]
	if worker == "" {
		return cursor, nil
	}
	number, count, err := wire.ParseWorker(worker)
	if err != nil {
		return "", newInvalidArgument("worker=%.100q, %v", worker, err)
	}
	if cursor == "" {
		return "", nil
	}
	if cursor, err = wire.SelectWorkerShare(cursor, number, count); err != nil {
		return "", newInvalidArgument("%v", err)
	}
	return cursor, nil
}

func (w *jsonWriter) writeChange(change *wire.Change) {
	if utf8.Valid(change.PartitionKey) {
		w.buffer = appendString(w.buffer, `{"partition_key":`, change.PartitionKey)
	} else {
		w.writeBase64(`{"partition_key_base64":`, change.PartitionKey)
	}
	w.writeVersion(change.Version)
	w.writeInteger(`,"commit_time_ms":`, int64(change.CommitTimeMs))
	if change.IsContinued {
		w.writeText(`,"continued":true`)
	}
	w.writeText(`,"mutations":`)
	w.writeArray(len(change.Mutations), func(index int) {
		mutation := change.Mutations[index]
		w.buffer = appendString(w.buffer, `{"op":`, mutation.Type.Name())
		w.writeSortKey(",", mutation.SortKey)
		if mutation.Type == wire.MutationPut {
			w.writeBase64(`,"value":`, mutation.Value)
		}
		w.writeVersion(mutation.Version)
		w.writeExpiry(mutation.ExpiresAtMs)
		if mutation.IsPurge {
			w.writeText(`,"purge":true`)
		}
		w.writeText("}")
	})
	w.writeText("}")
}
