package main

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"net/url"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/kiwave/kvgate/client"
)

// row is one key as a client received it. version is 0 if the protocol has none.
type row struct {
	sortKey, value string
	version        uint64
	exists         bool
}

// write is a put, a delete, a range delete, a TTL change, a push, a pop or an increment by 1.
// An increment of several sortKeys is atomic.
type write struct {
	operation, partition, value, requestID string
	sortKeys                               []string
	ttl, initialTTL                        time.Duration
	ifVersion                              uint64
	// precedesTTLChange means that reads can return the value with a later version.
	precedesTTLChange bool
}

type reply struct {
	outcome, detail string
	rows            []row
}

type protocol interface {
	getName() string
	getRows(ctx context.Context, partition string, sortKeys []string) ([]row, error)
	scanRows(ctx context.Context, partition string, options client.ScanOptions) ([]row, error)
	sendWrite(ctx context.Context, w write) reply
	resolveWrite(ctx context.Context, w write) reply
}

type sdkProtocol struct{ db *client.Client }

func (sdkProtocol) getName() string { return "sdk" }

func convertResult(result client.Result) row {
	return row{value: string(result.Value), version: result.Version, exists: result.Err == nil}
}

var hintlessCount atomic.Int64

func classifySDKError(err error) string {
	switch {
	case err == nil:
		return applied
	case errors.Is(err, client.ErrRefused):
		if callError, _ := errors.AsType[*client.Error](err); callError.RetryAfter <= 0 {
			if !errors.Is(err, context.Canceled) && !errors.Is(err, context.DeadlineExceeded) {
				return unexpected
			}
			hintlessCount.Add(1)
		}
		return refused
	case errors.Is(err, client.ErrOutcomeUnknown):
		return unknown
	case errors.Is(err, client.ErrConditionFailed), errors.Is(err, client.ErrRequestFenced):
		return notApplied
	}
	return unexpected
}

// getRows uses a batch or concurrent single calls, which the SDK merges into frames.
func (p sdkProtocol) getRows(ctx context.Context, partition string, sortKeys []string) ([]row, error) {
	results := make([]client.Result, len(sortKeys))
	if rand.N(2) == 0 {
		var batch client.Batch
		for _, sortKey := range sortKeys {
			batch.Get(client.Key{Partition: partition, Sort: sortKey})
		}
		results, _ = p.db.Do(ctx, &batch)
	} else {
		runConcurrently(len(sortKeys), func(index int) {
			item, err := p.db.Get(ctx, client.Key{Partition: partition, Sort: sortKeys[index]})
			results[index] = client.Result{Value: item.Value, Version: item.Version, Err: err}
		})
	}
	var rows []row
	for _, result := range results {
		if result.Err != nil && !errors.Is(result.Err, client.ErrNotFound) {
			return nil, result.Err
		}
		rows = append(rows, convertResult(result))
	}
	return rows, nil
}

func (p sdkProtocol) scanRows(ctx context.Context, partition string, options client.ScanOptions) (rows []row, _ error) {
	for item, err := range p.db.Scan(ctx, partition, options) {
		if err != nil {
			return nil, err
		}
		rows = append(rows, row{item.SortKey, string(item.Value), item.Version, true})
	}
	return rows, nil
}

func (p sdkProtocol) sendWrite(ctx context.Context, w write) reply {
	key, options := client.Key{Partition: w.partition, Sort: w.sortKeys[0]}, []client.WriteOption{client.WithRequestID(w.requestID)}
	if w.ttl != 0 {
		options = append(options, client.WithTTL(w.ttl))
	}
	if w.initialTTL != 0 {
		options = append(options, client.WithInitialTTL(w.initialTTL))
	}
	if w.ifVersion != 0 {
		options = append(options, client.IfVersion(w.ifVersion))
	}
	results := make([]client.Result, 1)
	var err error
	switch {
	case len(w.sortKeys) > 1:
		var batch client.AtomicBatch
		for _, sortKey := range w.sortKeys {
			batch.Increment(sortKey, 1)
		}
		results, err = p.db.Atomic(ctx, w.partition, &batch, options...)
	case w.operation == "increment":
		var value int64
		value, results[0].Version, err = p.db.Increment(ctx, key, 1, options...)
		results[0].Value = strconv.AppendInt(nil, value, 10)
	case w.operation == "put":
		value := []byte(w.value)
		results[0].Version, err = p.db.Put(ctx, key, value, options...)
		clear(value)
	case w.operation == "set_ttl":
		if results[0].Version, err = p.db.SetTTL(ctx, key, w.ttl, client.WithRequestID(w.requestID)); errors.Is(err, client.ErrNotFound) {
			return reply{outcome: notApplied}
		}
	case w.operation == "delete":
		err = p.db.Delete(ctx, key, options...)
	default:
		err = p.db.DeleteRange(ctx, w.partition, key.Sort, options...)
	}
	if err != nil {
		return reply{outcome: classifySDKError(err), detail: err.Error()}
	}
	return newAppliedReply(results)
}

func newAppliedReply(results []client.Result) reply {
	answer := reply{outcome: applied}
	for _, result := range results {
		answer.rows = append(answer.rows, convertResult(result))
	}
	return answer
}

func (p sdkProtocol) resolveWrite(ctx context.Context, w write) reply {
	outcome, err := p.db.Resolve(ctx, w.requestID, w.partition)
	switch {
	case err != nil:
		return reply{outcome: unknown}
	case !outcome.Final:
		return reply{outcome: unexpected, detail: "resolve returned final=false"}
	case !outcome.Applied:
		return reply{outcome: notApplied}
	case len(outcome.AtomicResults) > 0:
		return newAppliedReply(outcome.AtomicResults)
	}
	return newAppliedReply([]client.Result{*outcome.Result})
}

type httpProtocol struct {
	client           *http.Client
	addresses        []string
	namespace, token string
}

type httpResult struct {
	Status       int
	SortKey      string `json:"sort_key"`
	Value        []byte
	Version      uint64 `json:",string"`
	Results      []httpResult
	Items        []httpResult
	NextCursor   string `json:"next_cursor"`
	Code         string
	RetryAfterMs float64 `json:"retry_after_ms"`
	Error        *httpResult
	Outcome      string
	Final        bool
	Result       *httpResult
}

func (r httpResult) getRow() row {
	return row{r.SortKey, string(r.Value), r.Version, r.Status != http.StatusNotFound}
}

func (r httpResult) getReply() reply {
	problem := r
	if r.Error != nil {
		problem = *r.Error
	}
	answer := reply{outcome: unexpected, detail: fmt.Sprintf("status=%d code=%s retry_after_ms=%v", r.Status, problem.Code, problem.RetryAfterMs)}
	switch {
	case r.Status == http.StatusOK:
		answer.outcome, answer.rows = applied, []row{r.getRow()}
		if len(r.Results) > 0 {
			answer.rows = nil
		}
		for _, result := range r.Results {
			answer.rows = append(answer.rows, result.getRow())
		}
	case r.Status == 0 || r.Status == http.StatusGatewayTimeout:
		answer.outcome = unknown
	case (r.Status == http.StatusTooManyRequests || r.Status == http.StatusServiceUnavailable) && problem.RetryAfterMs > 0:
		answer.outcome = refused
	case r.Status == http.StatusPreconditionFailed || r.Status == http.StatusRequestTimeout || problem.Code == "request_fenced":
		answer.outcome = notApplied
	}
	return answer
}

func (httpProtocol) getName() string { return "http" }

// sendRequest returns Status 0 if no complete response arrived. Only JSON bodies are decoded.
func (p httpProtocol) sendRequest(ctx context.Context, method, path string, query url.Values, header http.Header, body []byte) (result httpResult) {
	deadline, _ := ctx.Deadline()
	query.Set("timeout", fmt.Sprintf("%dms", max(1, time.Until(deadline).Milliseconds())))
	ctx, cancel := context.WithDeadline(context.Background(), deadline.Add(200*time.Millisecond))
	defer cancel()
	request, _ := http.NewRequestWithContext(ctx, method, "https://"+pickRandom(p.addresses)+path+"?"+query.Encode(), bytes.NewReader(body))
	// Without GetBody and with a body of unknown length, net/http never repeats a request by itself.
	if request.GetBody = nil; method != http.MethodGet && len(body) == 0 {
		request.Body = io.NopCloser(bytes.NewReader(nil))
	}
	request.Header = header
	header.Set("Authorization", "Bearer "+p.token)
	header.Set("Kvgate-Action-Id", strconv.Itoa(rand.Int()))
	response, err := p.client.Do(request)
	if err != nil {
		return httpResult{}
	}
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	if err != nil {
		return httpResult{}
	}
	if !strings.Contains(response.Header.Get("Content-Type"), "json") {
		result.Value = content
		result.Version, _ = strconv.ParseUint(strings.Trim(response.Header.Get("ETag"), `"`), 10, 64)
	} else if err := json.Unmarshal(content, &result); err != nil {
		return httpResult{Status: -1, Code: err.Error()}
	}
	result.Status = response.StatusCode
	return result
}

func (p httpProtocol) sendBatch(ctx context.Context, operations ...map[string]any) httpResult {
	body, _ := json.Marshal(map[string]any{"namespace": p.namespace, "operations": operations})
	return p.sendRequest(ctx, http.MethodPost, "/v1/batch", url.Values{}, http.Header{}, body)
}

func (p httpProtocol) getPath(partition string) string {
	return "/v1/kv/" + p.namespace + "/" + partition
}

func (p httpProtocol) getRows(ctx context.Context, partition string, sortKeys []string) (rows []row, _ error) {
	var results []httpResult
	if len(sortKeys) == 1 {
		results = append(results, p.sendRequest(ctx, http.MethodGet, p.getPath(partition)+"/"+sortKeys[0], url.Values{}, http.Header{}, nil))
	} else {
		var operations []map[string]any
		for _, sortKey := range sortKeys {
			operations = append(operations, map[string]any{"op": "get", "partition_key": partition, "sort_key": sortKey})
		}
		results = p.sendBatch(ctx, operations...).Results
	}
	for _, result := range results {
		if result.Status == http.StatusOK || result.Status == http.StatusNotFound {
			rows = append(rows, result.getRow())
		}
	}
	if len(rows) != len(sortKeys) {
		return nil, fmt.Errorf("received %d rows, expected %d", len(rows), len(sortKeys))
	}
	return rows, nil
}

func (p httpProtocol) scanRows(ctx context.Context, partition string, options client.ScanOptions) (rows []row, _ error) {
	query := url.Values{"limit": {strconv.Itoa(options.Limit)}, "reverse": {strconv.FormatBool(options.Reverse)}, "start": {options.Start}, "end": {options.End}}
	for {
		page := p.sendRequest(ctx, http.MethodGet, p.getPath(partition), query, http.Header{}, nil)
		if page.Status != http.StatusOK {
			return nil, fmt.Errorf("scan returned status=%d", page.Status)
		}
		for _, item := range page.Items {
			rows = append(rows, item.getRow())
		}
		if page.NextCursor == "" {
			return rows, nil
		}
		query.Set("cursor", page.NextCursor)
	}
}

func (p httpProtocol) sendWrite(ctx context.Context, w write) reply {
	if len(w.sortKeys) > 1 {
		var increments []map[string]any
		for _, sortKey := range w.sortKeys {
			increments = append(increments, map[string]any{"op": "increment", "sort_key": sortKey, "delta": 1})
		}
		result := p.sendBatch(ctx, map[string]any{"op": "atomic", "partition_key": w.partition, "request_id": w.requestID, "operations": increments})
		if result.Status == http.StatusOK {
			result = result.Results[0]
		}
		return result.getReply()
	}
	method, path, query, header := http.MethodDelete, p.getPath(w.partition)+"/"+w.sortKeys[0], url.Values{}, http.Header{"Idempotency-Key": {w.requestID}}
	switch w.operation {
	case "put":
		method = http.MethodPut
	case "increment":
		method, query["increment"] = http.MethodPost, []string{"1"}
	case "set_ttl":
		method = http.MethodPatch
	case "delete_range":
		path, query["prefix"] = p.getPath(w.partition), w.sortKeys
	}
	if w.ttl != 0 {
		query.Set("ttl", fmt.Sprintf("%dms", w.ttl.Milliseconds()))
	}
	if w.ifVersion != 0 {
		header.Set("If-Match", fmt.Sprintf(`"%d"`, w.ifVersion))
	}
	if w.initialTTL != 0 {
		query.Set("initial_ttl", fmt.Sprintf("%dms", w.initialTTL.Milliseconds()))
	}
	result := p.sendRequest(ctx, method, path, query, header, []byte(w.value))
	if w.operation == "set_ttl" && result.Status == http.StatusNotFound {
		return reply{outcome: notApplied}
	}
	return result.getReply()
}

func (p httpProtocol) resolveWrite(ctx context.Context, w write) reply {
	path := "/v1/requests/" + p.namespace + "/" + w.requestID + "/resolve"
	result := p.sendRequest(ctx, http.MethodPost, path, url.Values{"partition_key": {w.partition}}, http.Header{}, nil)
	switch {
	case result.Status != http.StatusOK:
		return reply{outcome: unknown}
	case !result.Final:
		return reply{outcome: unexpected, detail: "resolve returned final=false"}
	case result.Outcome != "applied":
		return reply{outcome: notApplied}
	}
	return result.Result.getReply()
}

// redisProtocol treats a partition as a hash or a list. Its writes are increments, pushes and pops.
type redisProtocol struct{ sidecars []*redis.Client }

var (
	redisRefusalPattern = regexp.MustCompile(`^(OVERLOADED|UNAVAILABLE) .*retry_after_ms=\d|^TIMEOUT .*not applied`)
	redisUnknownPattern = regexp.MustCompile(`^OUTCOMEUNKNOWN request_id=(\S+) index=(\d+)`)
)

func (redisProtocol) getName() string { return "redis" }

// sendPipeline sends a quarter of the pipelines as a named action, some with a deadline of a few milliseconds.
func (p redisProtocol) sendPipeline(ctx context.Context, commands ...[]any) []*redis.Cmd {
	pipeline := pickRandom(p.sidecars).Pipeline()
	if rand.N(4) != 0 {
		return executePipeline(ctx, pipeline, commands...)
	}
	action := []any{"KVGATE.ACTION", rand.Int(), "TIMEOUT", pickRandom([]int{1500, 1500, 1500, 1 + rand.N(15)})}
	return executePipeline(ctx, pipeline, slices.Concat([][]any{action}, commands, [][]any{{"KVGATE.ACTION"}})...)[1 : 1+len(commands)]
}

func executePipeline(ctx context.Context, pipeline redis.Pipeliner, commands ...[]any) (replies []*redis.Cmd) {
	for _, command := range commands {
		replies = append(replies, pipeline.Do(ctx, command...))
	}
	if _, err := pipeline.Exec(ctx); err != nil {
		for _, command := range replies {
			if command.Err() == nil && command.Val() == nil {
				command.SetErr(err)
			}
		}
	}
	return replies
}

func flattenReply(value any) (rows []row) {
	elements, isArray := value.([]any)
	if !isArray && value == nil {
		return []row{{}}
	} else if !isArray {
		return []row{{value: fmt.Sprint(value), exists: true}}
	}
	for _, element := range elements {
		rows = append(rows, flattenReply(element)...)
	}
	return rows
}

func convertRedisReply(command *redis.Cmd) reply {
	value, err := command.Result()
	var serverError redis.Error
	switch {
	case err == nil || errors.Is(err, redis.Nil):
		return reply{outcome: applied, rows: flattenReply(value)}
	case !errors.As(err, &serverError) || redisUnknownPattern.MatchString(err.Error()):
		return reply{outcome: unknown, detail: err.Error()}
	case redisRefusalPattern.MatchString(err.Error()):
		return reply{outcome: refused, detail: err.Error()}
	case strings.HasPrefix(err.Error(), "FENCED"), strings.HasPrefix(err.Error(), "EXECABORT"):
		return reply{outcome: notApplied, detail: err.Error()}
	}
	return reply{outcome: unexpected, detail: err.Error()}
}

func (p redisProtocol) getRows(ctx context.Context, partition string, sortKeys []string) ([]row, error) {
	command := []any{"HMGET", partition}
	for _, sortKey := range sortKeys {
		command = append(command, sortKey)
	}
	value, err := p.sendPipeline(ctx, command)[0].Result()
	return flattenReply(value), err
}

func (p redisProtocol) scanRows(ctx context.Context, partition string, options client.ScanOptions) (rows []row, _ error) {
	value, err := p.sendPipeline(ctx, []any{"HGETALL", partition})[0].Result()
	if err != nil {
		return nil, err
	}
	for pair := range slices.Chunk(flattenReply(value), 2) {
		rows = append(rows, row{sortKey: pair[0].value, value: pair[1].value, exists: true})
	}
	if options.Reverse {
		slices.Reverse(rows)
	}
	return rows, nil
}

func (p redisProtocol) sendWrite(ctx context.Context, w write) reply {
	switch {
	case w.operation == "push":
		return convertRedisReply(p.sendPipeline(ctx, []any{"KVGATE.ONCE", w.requestID, "RPUSH", w.partition, w.value})[0])
	case w.operation == "pop":
		return convertRedisReply(p.sendPipeline(ctx, []any{"KVGATE.ONCE", w.requestID, "LPOP", w.partition})[0])
	case len(w.sortKeys) == 1:
		return convertRedisReply(p.sendPipeline(ctx, []any{"KVGATE.ONCE", w.requestID, "HINCRBY", w.partition, w.sortKeys[0], 1})[0])
	}
	commands := [][]any{{"MULTI"}}
	for _, sortKey := range w.sortKeys {
		commands = append(commands, []any{"HINCRBY", w.partition, sortKey, 1})
	}
	return convertRedisReply(p.sendPipeline(ctx, append(commands, []any{"KVGATE.ONCE", w.requestID, "EXEC"})...)[len(commands)])
}

func (p redisProtocol) resolveWrite(ctx context.Context, w write) reply {
	fields, err := p.sendPipeline(ctx, []any{"KVGATE.RESOLVE", w.requestID, w.partition})[0].Slice()
	if err != nil {
		return reply{outcome: unknown}
	}
	if fields[1] != "applied" {
		return reply{outcome: notApplied}
	}
	return reply{outcome: applied, rows: flattenReply(fields[5])}
}
