package httpapi

import (
	"net/http"
	"net/url"
	"strings"

	"github.com/kiwave/kvgate/internal/wire"
)

// endpoint is one method of one resource, with the inputs that it accepts besides timeout.
type endpoint struct {
	serve      func(*exchange) *problem
	parameters parameterSet
	// acceptsRequestID also holds for reads, which ignore the header: some clients always send it.
	acceptsRequestID  bool
	acceptsConditions bool
}

// resource is the endpoints of one kind of path. HEAD is served by get.
type resource struct {
	get, put, post, patch, delete *endpoint
	allow                         string
}

var (
	keyResource = resource{
		get: &endpoint{serve: (*exchange).serveGet, acceptsRequestID: true, acceptsConditions: true},
		put: &endpoint{serve: (*exchange).servePut, parameters: newParameterSet(parameterTTL), acceptsRequestID: true, acceptsConditions: true},
		post: &endpoint{
			serve:            (*exchange).serveIncrement,
			parameters:       newParameterSet(parameterIncrement, parameterTTL, parameterInitialTTL, parameterMinimum),
			acceptsRequestID: true, acceptsConditions: true,
		},
		patch:  &endpoint{serve: (*exchange).serveSetTTL, parameters: newParameterSet(parameterTTL), acceptsRequestID: true, acceptsConditions: true},
		delete: &endpoint{serve: (*exchange).serveDelete, acceptsRequestID: true, acceptsConditions: true},
		allow:  "GET, HEAD, PUT, POST, PATCH, DELETE",
	}
	partitionResource = resource{
		get: &endpoint{serve: (*exchange).serveScan, parameters: newParameterSet(parameterLimit, parameterPrefix, parameterStart, parameterEnd, parameterReverse, parameterCursor), acceptsRequestID: true},
		delete: &endpoint{
			serve: (*exchange).serveDeleteRange, parameters: newParameterSet(parameterAll, parameterPrefix, parameterPurge),
			acceptsRequestID: true,
		},
		post: &endpoint{
			serve: (*exchange).serveAppend, parameters: newParameterSet(parameterPrefix, parameterTTL), acceptsRequestID: true,
		},
		allow: "GET, HEAD, POST, DELETE",
	}
	batchResource  = resource{post: &endpoint{serve: (*exchange).serveBatch}, allow: "POST"}
	lookupResource = resource{
		get:   &endpoint{serve: (*exchange).serveLookup, parameters: newParameterSet(parameterPartitionKey), acceptsRequestID: true},
		allow: "GET, HEAD",
	}
	resolveResource = resource{
		post:  &endpoint{serve: (*exchange).serveResolve, parameters: newParameterSet(parameterPartitionKey), acceptsRequestID: true},
		allow: "POST",
	}
)

func (r *resource) findEndpoint(method string) *endpoint {
	switch method {
	case http.MethodGet, http.MethodHead:
		return r.get
	case http.MethodPut:
		return r.put
	case http.MethodPost:
		return r.post
	case http.MethodPatch:
		return r.patch
	case http.MethodDelete:
		return r.delete
	}
	return nil
}

// dispatch serves the request, or returns the problem to answer with.
func (e *exchange) dispatch() *problem {
	if problem := e.authenticate(); problem != nil {
		return problem
	}
	resource, problem := e.parsePath(getRawPath(e.request.URL))
	if problem != nil {
		return problem
	}
	endpoint := resource.findEndpoint(e.request.Method)
	if endpoint == nil {
		e.addField("Allow", resource.allow)
		return newProblem(http.StatusMethodNotAllowed, "method_not_allowed", "method=%.20q is not allowed here, expected one of %s", e.request.Method, resource.allow)
	}
	if problem := e.query.parse(e.request.URL.RawQuery, endpoint.parameters|newParameterSet(parameterTimeout)); problem != nil {
		return problem
	}
	if text, ok := e.query.lookUp(parameterTimeout); ok {
		timeout, problem := parseDuration("timeout", text, wire.MaxTimeout)
		if problem != nil {
			return problem
		}
		e.call.SetTimeout(timeout)
	}
	if problem := e.parseHeaders(endpoint); problem != nil {
		return problem
	}
	if problem := e.authorize(); problem != nil {
		return problem
	}
	e.dropHeaders()
	e.tenant = e.server.options.Limiter.GetTenant(e.call.Tenant)
	e.inferAction()
	e.openTransfers()
	e.protectWithinShare()
	if problem := e.deductAcceptDelay(); problem != nil {
		return problem
	}
	return endpoint.serve(e)
}

// dropHeaders frees the parsed headers, which no pool covers, before the request waits for its body or its execution.
func (e *exchange) dropHeaders() {
	e.request.Header = nil
}

// getRawPath returns the path as the client sent it. EscapedPath alone would not: if the path has a
// byte that should have been escaped, it encodes the decoded path again, which turns %2F into "/".
func getRawPath(location *url.URL) string {
	if location.RawPath != "" {
		return location.RawPath
	}
	return location.EscapedPath()
}

// parsePath finds the resource, and stores the path's segments in e.call and e.operation.
func (e *exchange) parsePath(path string) (*resource, *problem) {
	if rest, ok := strings.CutPrefix(path, "/v1/kv/"); ok {
		if namespace, key, ok := strings.Cut(rest, "/"); ok {
			partitionKey, sortKey, hasSortKey := strings.Cut(key, "/")
			if strings.Contains(sortKey, "/") {
				return nil, newInvalidArgument("sort_key=%.100q contains \"/\"; encode it as %%2F", sortKey)
			}
			e.operation.PartitionKey, e.operation.SortKey = []byte(unescapeSegment(partitionKey)), []byte(unescapeSegment(sortKey))
			if hasSortKey {
				return &keyResource, e.setNamespace(unescapeSegment(namespace))
			}
			return &partitionResource, e.setNamespace(unescapeSegment(namespace))
		}
		return &namespaceResource, e.setNamespace(unescapeSegment(rest))
	} else if rest, ok := strings.CutPrefix(path, "/v1/requests/"); ok {
		namespace, rest, hasRequestID := strings.Cut(rest, "/")
		requestID, action, hasAction := strings.Cut(rest, "/")
		e.operation.RequestId = []byte(unescapeSegment(requestID))
		if hasRequestID && !hasAction {
			return &lookupResource, e.setNamespace(unescapeSegment(namespace))
		}
		if action == "resolve" {
			return &resolveResource, e.setNamespace(unescapeSegment(namespace))
		}
	} else if namespace, ok := strings.CutPrefix(path, "/v1/changes/"); ok {
		if !strings.Contains(namespace, "/") && e.server.options.Changes != nil {
			return &changesResource, e.setNamespace(unescapeSegment(namespace))
		}
	} else if path == "/v1/batch" {
		return &batchResource, nil
	} else if path == descriptionPath {
		return &descriptionResource, nil
	}
	return nil, newProblem(http.StatusNotFound, wire.CodeNotFound.Name(), "path=%.100q is not an endpoint, expected one of "+
		"/v1/kv/{namespace}/{partition_key}/{sort_key}, /v1/kv/{namespace}/{partition_key}, /v1/kv/{namespace}, /v1/batch, "+
		"/v1/requests/{namespace}/{request_id}, /v1/requests/{namespace}/{request_id}/resolve, /v1/changes/{namespace}, %s", path,
		descriptionPath)
}

// unescapeSegment cannot fail: net/http has already rejected a path with a malformed escape.
func unescapeSegment(segment string) string {
	unescaped, _ := url.PathUnescape(segment)
	return unescaped
}

func (e *exchange) setNamespace(namespace string) *problem {
	if namespace == "" {
		return newInvalidArgument("namespace is missing or empty")
	}
	e.call.Namespace = namespace
	return nil
}
