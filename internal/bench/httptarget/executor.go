package httptarget

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/http/httptrace"
	"slices"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/kiwave/kvgate/internal/bench/target"
)

// baseURL's host is never resolved: the dialer selects the address, and adds TLS.
const baseURL = "http://kvgate"

// action is shared by all executors of one action.
type action struct {
	id           string
	isInProgress atomic.Bool
	// admission is the Kvgate-Action of the first response that had one.
	admission atomic.Pointer[string]
}

type actionContextKey struct{}

type executor struct {
	target       *Target
	client       *httpClient
	action       *action
	requestBody  []byte
	responseBody bytes.Buffer
}

func (e *executor) BeginAction(ctx context.Context, clientKey int) context.Context {
	ctx = context.WithValue(ctx, actionContextKey{}, &action{id: strconv.FormatUint(rand.Uint64(), 36)})
	e.JoinAction(ctx, clientKey)
	return ctx
}

// JoinAction implements target.ActionJoiner.
func (e *executor) JoinAction(ctx context.Context, clientKey int) {
	e.client, e.action = e.target.clients[clientKey%len(e.target.clients)], ctx.Value(actionContextKey{}).(*action)
}

// ExecuteStage repeats the calls without an answer at once, whatever their retry hint.
func (e *executor) ExecuteStage(ctx context.Context, calls []target.Call) {
	pending := make([]*target.Call, len(calls))
	for index := range calls {
		pending[index], calls[index].Result = &calls[index], target.Result{Status: target.Refused}
	}
	requestIDs := newRequestIDs(calls)
	for attempt := 0; attempt < e.target.config.MaxAttempts && len(pending) > 0; attempt++ {
		e.requestBody = appendBatch(e.requestBody[:0], pending, requestIDs)
		results, failure := e.sendBatch(ctx, len(pending))
		for index, call := range pending {
			result := failure
			if results != nil {
				result = results[index].convertResult()
			}
			// A refusal says nothing about an earlier attempt whose outcome is unknown.
			if result.Status != target.Refused || call.Result.Status != target.Unknown {
				call.Result = result
			}
		}
		if pending = slices.DeleteFunc(pending, func(call *target.Call) bool { return call.Result.Status.IsAnswer() }); ctx.Err() != nil {
			break
		}
	}
	e.action.isInProgress.Store(true)
}

// sendBatch returns callCount results, or nil and the result of every call.
func (e *executor) sendBatch(ctx context.Context, callCount int) ([]resultJSON, target.Result) {
	status, err := e.exchangeRequest(ctx, callCount)
	if err != nil {
		// The transport may still be reading the body.
		e.requestBody = nil
		return nil, target.Result{Status: target.Unknown, Err: err}
	}
	if status != http.StatusOK {
		e.requestBody = nil // The gateway may have answered before the whole body was sent.
		return nil, convertFailure(status, e.responseBody.Bytes())
	}
	results, err := decodeResults(e.responseBody.Bytes(), callCount)
	return results, target.Result{Status: target.Unknown, Err: err}
}

// exchangeRequest sends e.requestBody and fills e.responseBody.
func (e *executor) exchangeRequest(ctx context.Context, callCount int) (status int, err error) {
	var load *target.LoadMeter
	countedUntil := time.Now()
	// The gateway is known only once the request has a connection or, behind a relay, a response.
	setGateway := func(address string) {
		if load != nil {
			load.UpdateLoad(-callCount, target.GatewayLoad{})
			countedUntil = time.Now()
		}
		if load = e.target.loads[address]; load != nil {
			load.UpdateLoad(callCount, target.GatewayLoad{FrameCount: 1, OutstandingCallSeconds: float64(callCount) * time.Since(countedUntil).Seconds()})
		}
	}
	defer setGateway("")
	request, err := e.newRequest(httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{
		GotConn: func(info httptrace.GotConnInfo) { setGateway(info.Conn.RemoteAddr().String()) },
	}))
	if err != nil {
		return 0, err
	}
	response, err := e.client.transport.RoundTrip(request)
	if err != nil {
		return 0, err
	}
	defer response.Body.Close()
	if address := response.Header.Get(relayGatewayHeader); address != "" {
		setGateway(address)
	}
	if admission := response.Header.Get("Kvgate-Action"); admission != "" {
		e.action.admission.CompareAndSwap(nil, &admission)
	}
	e.responseBody.Reset()
	_, err = e.responseBody.ReadFrom(response.Body)
	return response.StatusCode, err
}

func (e *executor) newRequest(ctx context.Context) (*http.Request, error) {
	url := baseURL + "/v1/batch"
	if deadline, ok := ctx.Deadline(); ok && e.target.config.SendTimeout {
		url += fmt.Sprintf("?timeout=%dms", max(time.Until(deadline).Milliseconds(), 1))
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, url, bytes.NewReader(e.requestBody))
	if err != nil {
		return nil, err
	}
	e.target.setTenant(request.Header, e.client.tenant)
	request.Header.Set(relayClientHeader, e.client.id)
	if admission := e.action.admission.Load(); admission != nil {
		request.Header.Set("Kvgate-Action", *admission)
	} else if e.target.config.SendActionHeaders {
		request.Header.Set("Kvgate-Action-Id", e.action.id)
		// Servers of an earlier release return no Kvgate-Action.
		request.Header.Set("Kvgate-Action-In-Progress", strconv.FormatBool(e.action.isInProgress.Load()))
	}
	return request, nil
}
