package httpapi

import (
	"net/http"
	"regexp"
	"strings"

	"github.com/kiwave/kvgate/internal/wire"
)

// entityTagListPattern is the value of If-None-Match in RFC 9110.
var entityTagListPattern = regexp.MustCompile(`^(\*|([ \t,]*(W/)?"[^"]*")+[ \t,]*)$`)

func (e *exchange) serveGet() *problem {
	requiredVersion, problem := e.headers.parseIfMatch()
	if problem != nil {
		return problem
	}
	if cached := e.headers.ifNoneMatch; cached != "" && !entityTagListPattern.MatchString(cached) {
		return newInvalidArgument(`header If-None-Match: %.100s, expected * or versions in quotes, such as "42"`, cached)
	}
	e.operation.Type = wire.OpGet
	result, problem := e.executeOperation()
	if problem != nil && problem.Code == wire.CodeNotFound.Name() && e.headers.ifMatch != "" {
		return newProblem(http.StatusPreconditionFailed, wire.CodeConditionFailed.Name(), "If-Match: %s, but the key does not exist", e.headers.ifMatch)
	}
	if problem != nil {
		return problem
	}
	if requiredVersion != 0 && requiredVersion != result.Version {
		return newProblem(http.StatusPreconditionFailed, wire.CodeConditionFailed.Name(),
			"If-Match: %s, but the key has version=%d", e.headers.ifMatch, result.Version)
	}
	// Both quotes are part of the search, so it matches whole tags, weak or strong, in a list.
	if cached := e.headers.ifNoneMatch; cached == "*" || cached != "" && strings.Contains(cached, formatEntityTag(result.Version)) {
		e.setKeyHeaders(result)
		e.writeResponse(http.StatusNotModified, "", nil)
		return nil
	}
	if !e.download.tryAdd(len(result.Value)) {
		return newBufferRefusal("response")
	}
	e.setKeyHeaders(result)
	e.writeResponse(http.StatusOK, contentTypeBinary, result.Value)
	return nil
}

func (e *exchange) servePut() *problem {
	if problem := e.prepareValueWrite(wire.OpPut); problem != nil {
		return problem
	}
	return e.completeWrite()
}

// prepareValueWrite is prepareWrite for an operation whose value is the request's body.
func (e *exchange) prepareValueWrite(operationType wire.OperationType) (problem *problem) {
	if problem := e.prepareWrite(operationType); problem != nil {
		return problem
	}
	// An invalid key is refused before its body is read.
	if failure := wire.ValidateOperation(&e.operation); failure != nil {
		return newResultProblem(failure, nil)
	}
	e.operation.Value, problem = e.readValue()
	return problem
}

func (e *exchange) serveDelete() *problem {
	if problem := e.prepareWrite(wire.OpDelete); problem != nil {
		return problem
	}
	return e.completeWrite()
}

func (e *exchange) serveSetTTL() *problem {
	if problem := e.prepareWrite(wire.OpSetTTL); problem != nil {
		return problem
	}
	return e.completeWrite()
}

func (e *exchange) serveIncrement() *problem {
	text, ok := e.query.lookUp(parameterIncrement)
	if !ok {
		return newInvalidArgument("increment is missing: POST to a key needs ?increment=N, PUT stores a value, and PATCH changes a TTL")
	}
	var problem *problem
	if e.operation.EnsureOptions().Delta, problem = parseDelta("increment", text); problem != nil {
		return problem
	}
	if text, ok := e.query.lookUp(parameterMinimum); ok {
		if problem := setMinimum(&e.operation, text); problem != nil {
			return problem
		}
	}
	if problem := e.prepareWrite(wire.OpIncrement); problem != nil {
		return problem
	}
	return e.completeWrite()
}

func (e *exchange) serveDeleteRange() *problem {
	all, problem := e.query.parseBoolean(parameterAll)
	if problem != nil {
		return problem
	}
	e.operation.SortKey = []byte(e.query.values[parameterPrefix])
	if problem := checkRange(all, e.operation.SortKey); problem != nil {
		return problem
	}
	if purge, problem := e.query.parseBoolean(parameterPurge); problem != nil {
		return problem
	} else if purge {
		e.operation.EnsureOptions().Purge = true
	}
	if problem := e.prepareWrite(wire.OpDeleteRange); problem != nil {
		return problem
	}
	return e.completeWrite()
}

// prepareWrite copies the request ID, the TTL and the conditions into e.operation.
func (e *exchange) prepareWrite(operationType wire.OperationType) (problem *problem) {
	operation, headers := &e.operation, &e.headers
	operation.Type, operation.RequestId = operationType, []byte(headers.requestID)
	if text, ok := e.query.lookUp(parameterTTL); ok {
		if operation.EnsureOptions().TtlMs, problem = parseTTL("ttl", text); problem != nil {
			return problem
		}
	}
	if text, ok := e.query.lookUp(parameterInitialTTL); ok {
		if operation.EnsureOptions().InitialTtlMs, problem = parseTTL("initial_ttl", text); problem != nil {
			return problem
		}
	}
	switch {
	case headers.ifMatch != "" && headers.ifNoneMatch != "":
		return newInvalidArgument("header If-Match: %.100s contradicts If-None-Match: %.100s", headers.ifMatch, headers.ifNoneMatch)
	case headers.ifNoneMatch == "*":
		operation.EnsureOptions().IfAbsent = true
	case headers.ifNoneMatch != "":
		return newInvalidArgument("header If-None-Match: %.100s, expected * on a write", headers.ifNoneMatch)
	case headers.ifMatch == "*":
		operation.EnsureOptions().IfPresent = true
	case headers.ifMatch != "":
		operation.EnsureOptions().IfVersion, problem = headers.parseIfMatch()
	}
	return problem
}

func (e *exchange) completeWrite() *problem {
	result, problem := e.executeOperation()
	if problem != nil {
		return problem
	}
	if e.operation.Type.StoresRow() {
		e.setKeyHeaders(result)
	}
	if e.operation.Type == wire.OpIncrement {
		e.writeResponse(http.StatusOK, contentTypeText, result.Value)
	} else {
		e.writeResponse(http.StatusOK, "", nil)
	}
	return nil
}
