package width

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strconv"
	"strings"

	"github.com/kiwave/kvgate/client"
	"github.com/kiwave/kvgate/internal/security"
)

const namespace = "default"

type httpProtocol struct {
	access  security.TenantAccess
	client  *http.Client
	baseURL string
}

type jsonOperation struct {
	Op           operationKind   `json:"op"`
	PartitionKey string          `json:"partition_key,omitempty"`
	SortKey      string          `json:"sort_key,omitempty"`
	Prefix       string          `json:"prefix,omitempty"`
	Value        []byte          `json:"value,omitempty"`
	IfVersion    uint64          `json:"if_version,omitempty,string"`
	Delta        int64           `json:"delta,omitempty"`
	Operations   []jsonOperation `json:"operations,omitempty"`
}

// jsonResult has the fields of a batch response, a result, a page, an item and an outcome.
type jsonResult struct {
	Status     int             `json:"status"`
	Error      json.RawMessage `json:"error"`
	SortKey    string          `json:"sort_key"`
	Value      []byte          `json:"value"`
	Version    uint64          `json:"version,string"`
	Items      []jsonResult    `json:"items"`
	NextCursor string          `json:"next_cursor"`
	Results    []jsonResult    `json:"results"`
	Outcome    string          `json:"outcome"`
	Result     *jsonResult     `json:"result"`
}

func newHTTPProtocol(address string, access security.TenantAccess) *httpProtocol {
	scheme := "http://"
	if access.TLS != nil {
		scheme = "https://"
	}
	transport := &http.Transport{TLSClientConfig: access.TLS}
	return &httpProtocol{access: access, client: &http.Client{Transport: transport, Timeout: 2 * requestTimeout}, baseURL: scheme + address + "/v1/"}
}

func (*httpProtocol) getName() string { return "http" }

func (p *httpProtocol) execute(ctx context.Context, operations []operation) ([]client.Result, error) {
	isAtomic := operations[0].kind == kindAtomic
	if len(operations) == 1 && !isAtomic {
		result, err := p.executeSingle(ctx, &operations[0])
		return []client.Result{result}, err
	}
	body, err := json.Marshal(map[string]any{"namespace": namespace, "operations": convertOperations(operations)})
	if err != nil {
		return nil, err
	}
	decoded, err := p.sendRequest(ctx, httpRequest{method: http.MethodPost, path: "batch", body: body, returnsJSON: true})
	if err == nil && isAtomic && len(decoded.Results) == 1 {
		decoded = decoded.Results[0]
	}
	if err != nil {
		return nil, err
	}
	results := make([]client.Result, len(decoded.Results))
	for index := range results {
		results[index] = decoded.Results[index].convert()
	}
	return results, decoded.convert().Err
}

func convertOperations(operations []operation) []jsonOperation {
	converted := make([]jsonOperation, len(operations))
	for index, o := range operations {
		converted[index] = jsonOperation{
			Op: o.kind, PartitionKey: o.key.Partition, SortKey: o.key.Sort, Value: o.value,
			IfVersion: o.ifVersion, Delta: o.delta, Operations: convertOperations(o.puts),
		}
		if o.kind == kindScan || o.kind == kindDeleteRange {
			converted[index].SortKey, converted[index].Prefix = "", o.key.Sort
		}
	}
	return converted
}

type httpRequest struct {
	method, path string
	query        url.Values
	header       http.Header
	body         []byte
	returnsJSON  bool
}

func (p *httpProtocol) executeSingle(ctx context.Context, o *operation) (client.Result, error) {
	partitionPath := "kv/" + namespace + "/" + url.PathEscape(o.key.Partition)
	request := httpRequest{method: http.MethodGet, path: partitionPath + "/" + url.PathEscape(o.key.Sort), header: http.Header{}}
	switch o.kind {
	case kindPut:
		request.method, request.body = http.MethodPut, o.value
		if o.ifVersion != 0 {
			request.header.Set("If-Match", fmt.Sprintf(`"%d"`, o.ifVersion))
		}
		if o.requestID != "" {
			request.header.Set("Idempotency-Key", o.requestID)
		}
	case kindDelete:
		request.method = http.MethodDelete
	case kindIncrement:
		request.method, request.query = http.MethodPost, url.Values{"increment": {strconv.FormatInt(o.delta, 10)}}
	case kindScan:
		request.path, request.returnsJSON = partitionPath, true
		request.query = url.Values{"prefix": {o.key.Sort}, "limit": {strconv.Itoa(o.limit)}, "reverse": {strconv.FormatBool(o.reverse)}, "cursor": {o.cursor}}
	case kindDeleteRange:
		request.method, request.path, request.query = http.MethodDelete, partitionPath, url.Values{"prefix": {o.key.Sort}}
	case kindLookup:
		request.path, request.returnsJSON = "requests/"+namespace+"/"+url.PathEscape(o.requestID), true
		request.query = url.Values{"partition_key": {o.key.Partition}}
	}
	decoded, err := p.sendRequest(ctx, request)
	if decoded.Outcome == "applied" && decoded.Result != nil {
		decoded = *decoded.Result
	}
	return decoded.convert(), err
}

func (p *httpProtocol) sendRequest(ctx context.Context, input httpRequest) (decoded jsonResult, err error) {
	location := p.baseURL + input.path + "?timeout=" + requestTimeout.String()
	if input.query != nil {
		location += "&" + input.query.Encode()
	}
	request, err := http.NewRequestWithContext(ctx, input.method, location, bytes.NewReader(input.body))
	if err != nil {
		return decoded, err
	}
	if input.header != nil {
		request.Header = input.header
	}
	p.access.SetAuthorization(request.Header, Tenant)
	response, err := p.client.Do(request)
	if err != nil {
		return decoded, err
	}
	defer response.Body.Close()
	body := bytes.NewBuffer(make([]byte, 0, max(response.ContentLength, 0)+bytes.MinRead))
	if _, err := io.Copy(body, response.Body); err != nil {
		return decoded, err
	}
	decoded.Status = response.StatusCode
	switch tag := response.Header.Get("ETag"); {
	case response.StatusCode != http.StatusOK:
		decoded.Error = body.Bytes()
	case input.returnsJSON:
		err = json.Unmarshal(body.Bytes(), &decoded)
	case tag != "":
		decoded.Value = body.Bytes()
		decoded.Version, err = strconv.ParseUint(strings.Trim(tag, `"`), 10, 64)
	}
	return decoded, err
}

func (r *jsonResult) convert() client.Result {
	result := client.Result{Value: r.Value, Version: r.Version, NextCursor: r.NextCursor}
	for _, item := range r.Items {
		result.Items = append(result.Items, client.Item{SortKey: item.SortKey, Value: item.Value, Version: item.Version})
	}
	switch r.Status {
	case http.StatusOK:
	case http.StatusNotFound:
		result.Err = client.ErrNotFound
	case http.StatusPreconditionFailed:
		result.Err = client.ErrConditionFailed
	default:
		result.Err = fmt.Errorf("status=%d: %.300s", r.Status, r.Error)
	}
	return result
}
