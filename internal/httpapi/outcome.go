package httpapi

import (
	"strconv"

	"github.com/kiwave/kvgate/internal/wire"
)

func (e *exchange) serveLookup() *problem {
	return e.serveOutcome(wire.OpLookup)
}

func (e *exchange) serveResolve() *problem {
	return e.serveOutcome(wire.OpResolve)
}

func (e *exchange) serveOutcome(operationType wire.OperationType) *problem {
	e.operation.Type, e.operation.PartitionKey = operationType, []byte(e.query.values[parameterPartitionKey])
	result, problem := e.executeOperation()
	if problem != nil {
		return problem
	}
	outcome := result.Detail.GetOutcome()
	// A resolve changes state only if the write has not applied, and that outcome has no result.
	mayRefuse := operationType == wire.OpLookup || outcome.GetApplied()
	return e.writeJSON(result.MeasureMemory(), mayRefuse, func(w *jsonWriter) {
		if outcome.GetApplied() {
			w.writeText(`{"outcome":"applied"`)
		} else {
			w.writeText(`{"outcome":"not_applied"`)
		}
		w.writeText(`,"final":` + strconv.FormatBool(outcome.GetFinal()))
		if original := outcome.GetResult(); original != nil {
			if schema, found := operationSchemas[outcome.OperationType]; found {
				w.buffer = appendString(w.buffer, `,"op":`, schema.name)
			}
			w.writeText(`,"result":`)
			w.writeResult(&wire.Operation{Type: outcome.OperationType}, original)
		}
		w.writeText("}")
	})
}
