package httpapi

import "github.com/kiwave/kvgate/internal/wire"

// serveAppend requires the prefix, even an empty one, so that a POST that lacks its sort key by mistake stores nothing.
func (e *exchange) serveAppend() *problem {
	prefix, ok := e.query.lookUp(parameterPrefix)
	if !ok {
		return newInvalidArgument("prefix is missing: POST to a partition appends a row, and needs ?prefix=P, where P may be empty")
	}
	e.operation.SortKey = []byte(prefix)
	if problem := e.prepareValueWrite(wire.OpAppend); problem != nil {
		return problem
	}
	result, problem := e.executeOperation()
	if problem != nil {
		return problem
	}
	e.setKeyHeaders(result)
	return e.writeJSON(len(result.Value), false, func(w *jsonWriter) {
		w.writeSortKey("{", result.Value)
		w.writeVersion(result.Version)
		w.writeExpiry(result.ExpiresAtMs)
		w.writeText("}")
	})
}
