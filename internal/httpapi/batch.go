package httpapi

import (
	"bufio"
	"net/http"
	"slices"

	"github.com/kiwave/kvgate/internal/wire"
)

const (
	// maxBatchBodyBytes admits wire.MaxBatchBytes in base64 plus the JSON around it.
	maxBatchBodyBytes = 32 << 20
	// typicalOperationBytes converts the length of a body that has not been read to a call count.
	typicalOperationBytes = 128
	bodyBufferBytes       = 64 << 10
)

func (e *exchange) serveBatch() *problem {
	if problem := e.readBatch(); problem != nil {
		return problem
	}
	operations, response := e.call.Operations, &wire.Response{}
	if len(operations) > 0 {
		var problem *problem
		if response, problem = e.executeCall(); problem != nil {
			return problem
		}
		// An error status for the whole batch says that nothing was applied, so a timeout is reported
		// per operation, with each write's request ID.
		if failure := response.Failure; failure != nil && getHTTPStatus(failure.Code) != http.StatusGatewayTimeout {
			return newResultProblem(failure, nil)
		}
		if response.Failure == nil && !slices.ContainsFunc(response.Results, func(result *wire.Result) bool { return result.Code != wire.CodeOverloaded }) {
			e.waitToRefuse()
		}
	}
	heldBytes := measureResults(response.Results) + dropValues(operations)
	return e.writeJSON(heldBytes, !slices.ContainsFunc(operations, (*wire.Operation).IsWrite), func(w *jsonWriter) {
		w.writeText(`{"results":`)
		w.writeArray(len(operations), func(index int) { w.writeResult(operations[index], response.ResultAt(index)) })
		w.writeText("}")
	})
}

// readBatch decodes the body into e.call.
func (e *exchange) readBatch() *problem {
	if problem := e.checkContentLength("body", maxBatchBodyBytes); problem != nil {
		return problem
	}
	callCount := min(max(int(e.request.ContentLength/typicalOperationBytes), 1), wire.MaxBatchOperations)
	if problem := e.screenRequest(callCount); problem != nil {
		return problem
	}
	if problem := e.waitToExecute(callCount); problem != nil {
		return problem
	}
	body := &chargingReader{source: e.openBody(), upload: &e.upload, limitBytes: maxBatchBodyBytes, claimedBytes: int(e.request.ContentLength)}
	if e.request.ContentLength > unchargedBytes {
		// The JSON decoder asks for about 4 KiB at a time, which would be a system call each.
		body.source = bufio.NewReaderSize(body.source, int(min(e.request.ContentLength, bodyBufferBytes)))
	}
	namespace, operations, problem := decodeBatch(body)
	if body.problem != nil {
		return body.problem
	}
	if problem != nil {
		return problem
	}
	e.finishBody()
	e.call.Operations = operations
	return e.setNamespace(namespace)
}

// measureResults returns the memory of results. The gets that read back one put share its value, which counts once.
func measureResults(results []*wire.Result) (heldBytes int) {
	countedValues := map[*byte]bool{}
	for _, result := range results {
		heldBytes += result.MeasureMemory()
		if len(result.Value) <= operationOverheadBytes {
			continue
		}
		if countedValues[&result.Value[0]] {
			heldBytes -= len(result.Value)
		}
		countedValues[&result.Value[0]] = true
	}
	return heldBytes
}

// dropValues frees the values of executed operations, and returns the memory that they still hold.
func dropValues(operations []*wire.Operation) (heldBytes int) {
	for _, operation := range operations {
		operation.Value = nil
		heldBytes += operationOverheadBytes + len(operation.PartitionKey) + len(operation.SortKey) + dropValues(operation.Options.GetOperations())
		heldBytes += len(operation.Options.GetStartKey()) + len(operation.Options.GetEndKey())
	}
	return heldBytes
}

func (w *jsonWriter) writeResult(operation *wire.Operation, result *wire.Result) {
	if result.Code != wire.CodeOK {
		problem := newResultProblem(result, operation)
		w.writeInteger(`{"status":`, int64(problem.Status))
		w.writeText(`,"error":`)
		w.buffer = appendProblem(w.buffer, problem)
		w.writeText("}")
		return
	}
	w.writeText(`{"status":200`)
	switch operation.Type {
	case wire.OpGet, wire.OpIncrement:
		w.writeBase64(`,"value":`, result.Value)
		w.writeVersion(result.Version)
	case wire.OpPut, wire.OpSetTTL, wire.OpCheck:
		w.writeVersion(result.Version)
	case wire.OpAppend:
		w.writeSortKey(",", result.Value)
		w.writeVersion(result.Version)
	case wire.OpScan:
		w.writeText(",")
		w.writePageFields(operation, result.Detail)
	case wire.OpAtomicBatch:
		w.writeNestedResults(operation.Options.GetOperations(), result.Detail.GetResults())
	}
	w.writeExpiry(result.ExpiresAtMs)
	w.writeText("}")
}

func (w *jsonWriter) writeNestedResults(operations []*wire.Operation, results []*wire.Result) {
	if len(results) == 0 {
		return
	}
	w.writeText(`,"results":`)
	w.writeArray(len(results), func(index int) {
		// A lookup has the results without their operations, so their content decides the fields.
		operation := &wire.Operation{Type: wire.OpPut}
		switch value := results[index].Value; {
		case index < len(operations):
			operation = operations[index]
		case wire.IsSequenceKey(value):
			operation.Type = wire.OpAppend
		case len(value) > 0:
			operation.Type = wire.OpIncrement
		}
		w.writeResult(operation, results[index])
	})
}
