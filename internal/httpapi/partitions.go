package httpapi

import (
	"time"

	"github.com/kiwave/kvgate/internal/wire"
)

var namespaceResource = resource{
	get: &endpoint{
		serve:      (*exchange).servePartitions,
		parameters: newParameterSet(parameterPrefix, parameterLimit, parameterCursor, parameterWorker), acceptsRequestID: true,
	},
	allow: "GET, HEAD",
}

func (e *exchange) servePartitions() *problem {
	pager, problem := e.startPartitionPage()
	if problem != nil {
		return problem
	}
	deadline := e.startedAt.Add(e.call.Timeout())
	for pager.SetNextOperation(&e.operation) {
		result, problem := e.executeOperation()
		if problem == nil {
			if refusal := pager.AddResult(result); refusal != nil {
				problem = newResultProblem(refusal, nil)
			}
		}
		if problem != nil && !pager.HasAdvanced() {
			return problem
		}
		remaining := time.Until(deadline)
		if problem != nil || remaining <= 0 {
			break
		}
		e.call.SetTimeout(remaining)
	}
	heldBytes := 0
	for _, key := range pager.Keys {
		heldBytes += len(key)
	}
	return e.writeJSON(heldBytes, true, func(w *jsonWriter) {
		w.writeText(`{"partitions":`)
		w.writeArray(len(pager.Keys), func(index int) {
			w.writeKey(`{"partition_key":`, `{"partition_key_base64":`, []byte(pager.Keys[index]))
			w.writeText("}")
		})
		if cursor := pager.GetNextCursor(); cursor != "" {
			w.buffer = appendString(w.buffer, `,"next_cursor":`, cursor)
		}
		w.writeText("}")
	})
}

func (e *exchange) startPartitionPage() (_ *wire.PartitionPager, problem *problem) {
	values := &e.query.values
	query := &wire.PartitionQuery{Prefix: []byte(values[parameterPrefix])}
	if worker := values[parameterWorker]; worker != "" {
		number, count, err := wire.ParseWorker(worker)
		if err != nil {
			return nil, newInvalidArgument("worker=%.100q, %v", worker, err)
		}
		query.WorkerNumber = uint32(number)
		query.WorkerCount = uint32(count)
	}
	var limit uint32
	if text := values[parameterLimit]; text != "" {
		if limit, problem = parseLimit(text); problem != nil {
			return nil, problem
		}
	}
	pager, failure := wire.NewPartitionPager(e.call.Namespace, query, int(limit), values[parameterCursor])
	if failure != nil {
		return nil, newResultProblem(failure, nil)
	}
	return pager, nil
}
