package wire

import "github.com/kiwave/kvgate/internal/slicepool"

var (
	operationPool slicepool.Pool[Operation]
	resultPool    slicepool.Pool[Result]
)

// An Arena owns the operations of one request or the results of one response, in pooled memory. The
// zero value is empty. An arena that is never released is garbage collected.
type Arena struct {
	operations []Operation
	results    []Result
}

// DecodeRequest is the function of that name, with operations that are valid until Release.
func (a *Arena) DecodeRequest(payload []byte) (*Request, error) {
	count, err := countFields(payload, tagRequestOperations, MaxBatchOperations)
	if err != nil {
		return nil, err
	}
	a.operations = operationPool.Get(count)
	return decodeRequest(payload, listPointers(a.operations))
}

// DecodeResponse is the function of that name, with results that are valid until Release.
func (a *Arena) DecodeResponse(payload []byte) (*Response, error) {
	count, err := countFields(payload, tagResponseResults, MaxBatchOperations)
	if err != nil {
		return nil, err
	}
	return decodeResponse(payload, listPointers(a.AllocateResults(count)))
}

// AllocateResults returns count zero results that are valid until Release.
func (a *Arena) AllocateResults(count int) []Result {
	a.results = resultPool.Get(count)
	return a.results
}

// Release empties the arena. Nothing may refer to its operations or results any more.
func (a *Arena) Release() {
	operationPool.Put(a.operations)
	resultPool.Put(a.results)
	*a = Arena{}
}
