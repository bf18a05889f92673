package integration

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"time"
)

// Values of httpResponse.status for a request without a response.
const (
	statusNotSent    = -1
	statusNoResponse = -2
)

var (
	httpTransport = &http.Transport{MaxIdleConnsPerHost: 64, DisableCompression: true}
	httpClient    = &http.Client{
		Transport: httpTransport, Timeout: 70 * time.Second,
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
	}
)

type httpRequest struct {
	method, path, body string
	// headers are "Name: value" lines.
	headers []string
	// tlsClient is nil for plain HTTP.
	tlsClient *http.Client
}

type httpResponse struct {
	status int
	body   string
	header http.Header
}

func (r httpResponse) String() string {
	return fmt.Sprintf("status=%d etag=%s body=%.300q", r.status, r.header.Get("ETag"), r.body)
}

// singleUseBody cannot be rewound, so net/http never repeats the request. A refusal
// therefore covers every attempt that the server has received.
type singleUseBody struct {
	io.Reader
}

func sendRequest(ctx context.Context, address string, request httpRequest) httpResponse {
	sender, scheme := httpClient, "http://"
	if request.tlsClient != nil {
		sender, scheme = request.tlsClient, "https://"
	}
	outgoing, err := http.NewRequestWithContext(ctx, request.method, scheme+address+request.path, nil)
	if err != nil {
		panic(err)
	}
	if request.method != http.MethodGet && request.method != http.MethodHead {
		outgoing.Body, outgoing.ContentLength = io.NopCloser(singleUseBody{strings.NewReader(request.body)}), int64(len(request.body))
	}
	for _, line := range request.headers {
		name, value, _ := strings.Cut(line, ": ")
		outgoing.Header.Add(name, value)
	}
	response, err := sender.Do(outgoing)
	if dialErr, ok := errors.AsType[*net.OpError](err); ok && dialErr.Op == "dial" {
		return httpResponse{status: statusNotSent, body: err.Error()}
	} else if err != nil {
		return httpResponse{status: statusNoResponse, body: err.Error()}
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if err != nil {
		return httpResponse{status: statusNoResponse, body: err.Error()}
	}
	return httpResponse{status: response.StatusCode, body: string(body), header: response.Header}
}

func isRefusal(status int) bool {
	return status == statusNotSent || status == http.StatusTooManyRequests || status == http.StatusServiceUnavailable
}

func isUnknown(status int) bool {
	return status == statusNoResponse || status == http.StatusGatewayTimeout
}

func (r httpResponse) isDefinite() bool {
	return !isRefusal(r.status) && !isUnknown(r.status)
}

// parseVersion returns 0 if the response has no valid ETag.
func (r httpResponse) parseVersion() uint64 {
	text, _ := strconv.Unquote(r.header.Get("ETag"))
	version, _ := strconv.ParseUint(text, 10, 64)
	return version
}

// jsonBody has the fields of every JSON response. A batch result, a scan item and a problem use subsets.
type jsonBody struct {
	Status     int        `json:"status"`
	Code       string     `json:"code"`
	Detail     string     `json:"detail"`
	RequestID  string     `json:"request_id"`
	SortKey    string     `json:"sort_key"`
	RawSortKey []byte     `json:"sort_key_base64"`
	Value      []byte     `json:"value"`
	Version    uint64     `json:"version,string"`
	Items      []jsonBody `json:"items"`
	NextCursor *string    `json:"next_cursor"`
	Results    []jsonBody `json:"results"`
	Error      *jsonBody  `json:"error"`
	Outcome    string     `json:"outcome"`
	Final      bool       `json:"final"`
	Result     *jsonBody  `json:"result"`
}

// parseJSON returns the zero value for a body that is not valid JSON, which no check accepts.
func (r httpResponse) parseJSON() (body jsonBody) {
	if json.Unmarshal([]byte(r.body), &body) != nil {
		return jsonBody{}
	}
	return body
}

// checkProblem returns an error if an error response lacks a required header or field.
func (r httpResponse) checkProblem() error {
	if r.status < http.StatusBadRequest {
		return nil
	}
	problem := r.parseJSON()
	seconds, _ := strconv.Atoi(r.header.Get("Retry-After"))
	milliseconds, _ := strconv.Atoi(r.header.Get("Retry-After-Ms"))
	switch {
	case r.header.Get("Content-Type") != "application/problem+json" || problem.Status != r.status || problem.Code == "" || problem.Detail == "":
		return fmt.Errorf("expected application/problem+json with status, code and detail: %v", r)
	case isRefusal(r.status) && (seconds < 1 || milliseconds < 1):
		return fmt.Errorf("Retry-After=%d and Retry-After-Ms=%d, expected positive integers: %v", seconds, milliseconds, r)
	case r.status == http.StatusTooManyRequests && problem.Code != "overloaded", r.status == http.StatusServiceUnavailable && problem.Code != "unavailable":
		return fmt.Errorf("code=%s does not belong to the status: %v", problem.Code, r)
	case r.status == http.StatusGatewayTimeout && problem.Code != "deadline_exceeded" && (problem.Code != "outcome_unknown" || problem.RequestID == ""):
		return fmt.Errorf("expected deadline_exceeded, or outcome_unknown with request_id: %v", r)
	}
	return nil
}

// fleetClient sends each request to the next gateway.
type fleetClient struct {
	*devCluster
	requestCount atomic.Int64
}

func (c *fleetClient) send(request httpRequest) httpResponse {
	return c.sendTo(c.gateways[c.requestCount.Add(1)%int64(len(c.gateways))], request)
}

func (c *fleetClient) sendTo(gateway *devNode, request httpRequest) httpResponse {
	if request.tlsClient = c.security.tenantClient; request.tlsClient != nil {
		request.headers = append(slices.Clip(request.headers), "Authorization: Bearer "+c.security.token)
	}
	response := sendRequest(c.ctx, gateway.HTTPAddress, request)
	if err := response.checkProblem(); err != nil {
		c.t.Errorf("%s %.200s: %v", request.method, request.path, err)
	}
	if !response.isDefinite() {
		time.Sleep(5 * time.Millisecond)
	}
	return response
}

// sendUntilDefinite repeats an idempotent request. The response is indefinite only if the test has timed out.
func (c *fleetClient) sendUntilDefinite(request httpRequest) httpResponse {
	for {
		if response := c.send(request); response.isDefinite() || c.ctx.Err() != nil {
			return response
		}
	}
}
