package httpapi

import (
	"context"
	"net/http"
	"time"
	"unicode/utf8"

	"github.com/kiwave/kvgate/internal/connlimit"
	"github.com/kiwave/kvgate/internal/wire"
)

const (
	// maxChangeCursorBytes leaves a request's headers room for a partition key and a token.
	maxChangeCursorBytes = connlimit.MaxHeaderBytes * 3 / 4
	// waitingConnectionDivisor gives the part of MaxConnections in which requests may wait for a change.
	waitingConnectionDivisor = 2
	waitRetryAfter           = time.Second
)

// A ChangeReader serves the change feed. The end of interrupted ends a read's wait early.
type ChangeReader interface {
	ReadChanges(ctx context.Context, request *wire.ReadChangesRequest, interrupted <-chan struct{}) *wire.ReadChangesResponse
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
	response, problem := e.readChanges(request)
	if problem != nil {
		return problem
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

// readChanges does not wait if too many connections do, because those could not serve other requests. It then refuses an
// empty page, so that the client does not poll without a pause.
func (e *exchange) readChanges(request *wire.ReadChangesRequest) (*wire.ReadChangesResponse, *problem) {
	s := e.server
	if problem := e.checkCall(); problem != nil {
		return nil, problem
	}
	if !e.protectConnection() {
		return nil, newResultProblem(connectionShareRefusal, nil)
	}
	defer e.unprotectConnection()
	isWaitRefused := false
	if request.WaitMs > 0 && request.Cursor != "" {
		if isWaitRefused = !s.changeWaiters.TryAdd(e.tenant, s.options.MaxConnections/waitingConnectionDivisor); isWaitRefused {
			request.WaitMs = 0
			e.isLast = true
		} else {
			defer s.changeWaiters.Remove(e.tenant)
		}
	}
	e.hasExecuted = true
	response := s.options.Changes.ReadChanges(e.grant.GetContext(), request, s.draining.Done())
	e.wasAdmitted = response.Failure == nil
	if problem := e.checkToken(); problem != nil {
		return nil, problem
	}
	switch {
	case response.Failure != nil:
		return nil, newResultProblem(response.Failure, nil)
	case isWaitRefused && len(response.Changes) == 0 && response.IsCaughtUp:
		refusal := newProblem(http.StatusTooManyRequests, wire.CodeOverloaded.Name(),
			"the tenant has its share of the connections that wait for changes")
		refusal.RetryAfterMs = waitRetryAfter.Milliseconds()
		return nil, refusal
	}
	return response, nil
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
