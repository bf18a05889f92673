package integration

import (
	"encoding/base64"
	"fmt"
	"net"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/google/uuid"
)

// contractClient repeats only refused requests, which a busy test machine can cause.
type contractClient struct {
	*fleetClient
	t *testing.T
}

// expectResponse sends requestLine, "METHOD path". expected is the status, then an error's code or the whole body.
func (c contractClient) expectResponse(expected, requestLine, body string, headers ...string) httpResponse {
	c.t.Helper()
	method, path, _ := strings.Cut(requestLine, " ")
	var response httpResponse
	waitUntil(c.ctx, c.t, "a gateway accepts the request", func() bool {
		response = c.send(httpRequest{method: method, path: path, body: body, headers: headers})
		return !isRefusal(response.status)
	})
	actual := fmt.Sprint(response.status)
	if response.status >= http.StatusBadRequest {
		actual += " " + response.parseJSON().Code
	} else if strings.Contains(expected, " ") {
		actual += " " + response.body
	}
	if actual != expected {
		c.t.Errorf("%.150s %.150q returned %v, expected %.100q", requestLine, headers, response, expected)
	}
	return response
}

func (c contractClient) expectEqual(name string, actual, expected any) {
	c.t.Helper()
	if fmt.Sprint(actual) != fmt.Sprint(expected) {
		c.t.Errorf("%s=%.300q, expected %.300q", name, fmt.Sprint(actual), fmt.Sprint(expected))
	}
}

func (c contractClient) listSortKeys(path string) (sortKeys []string) {
	for cursorQuery := ""; ; {
		page := c.expectResponse("200", "GET "+path+cursorQuery, "").parseJSON()
		for _, item := range page.Items {
			sortKeys = append(sortKeys, item.SortKey+string(item.RawSortKey))
		}
		if page.NextCursor == nil {
			return sortKeys
		}
		cursorQuery = "&cursor=" + url.QueryEscape(*page.NextCursor)
	}
}

func (c contractClient) listBatchStatuses(operations ...string) (statuses []int) {
	for _, result := range c.expectResponse("200", "POST /v1/batch", string(formatBatch(operations...))).parseJSON().Results {
		statuses = append(statuses, result.Status)
	}
	return statuses
}

func TestHTTPContract(t *testing.T) {
	fleet := &fleetClient{devCluster: startDev(newTestContext(t), t, t.TempDir(), "--gateways", "2", "--shards", "6")}
	for name, check := range map[string]func(contractClient){
		"keys": contractClient.checkKeyOperations, "binary keys": contractClient.checkBinaryKeys, "ranges": contractClient.checkRanges,
		"batch": contractClient.checkBatch, "request IDs": contractClient.checkRequestIDs, "limits": contractClient.checkLimits,
	} {
		t.Run(name, func(t *testing.T) { check(contractClient{fleet, t}) })
	}
	t.Run("generated request ID", func(t *testing.T) { contractClient{fleet, t}.checkGeneratedRequestID() })
	t.Run("no quorum", func(t *testing.T) { contractClient{fleet, t}.checkLostQuorum() })
}

func (c contractClient) checkKeyOperations() {
	const key = keyPrefix + "keys/k"
	c.expectResponse("404 not_found", "GET "+key, "")
	c.expectResponse("404 namespace_not_found", "GET /v1/kv/missing/p/k", "")
	c.expectResponse("200", "DELETE "+key, "")
	c.expectResponse("412 condition_failed", "PUT "+key, "a", `If-Match: "1"`)
	created := c.expectResponse("200", "PUT "+key, "a", "If-None-Match: *")
	c.expectResponse("412 condition_failed", "PUT "+key, "b", "If-None-Match: *")
	c.expectEqual("ETag", c.expectResponse("200 a", "GET "+key+"?timeout=60s", "").header.Get("ETag"), fmt.Sprintf(`"%d"`, created.parseVersion()))
	c.expectResponse("409 not_an_integer", "POST "+key+"?increment=1", "")
	c.expectResponse("200", "DELETE "+key, "", "If-Match: "+created.header.Get("ETag"))
	recreated := c.expectResponse("200 -5", "POST "+key+"?increment=-5", "")
	c.expectEqual("version increased", recreated.parseVersion() > created.parseVersion() && created.parseVersion() > 0, true)
	c.expectResponse("409 integer_overflow", "POST "+key+"?increment=-9223372036854775808", "")
	c.expectResponse("200 -5", "POST "+key+"?increment=0", "")
	c.expectResponse("200", "PUT "+key+"?ttl=30s", "")
	c.expectResponse("200 ", "GET "+key, "")
}

func (c contractClient) checkBinaryKeys() {
	keys := []string{"\x00", "\x00\x00", " ", "%2F", "+", ".", "..", "/", "//", "?#", "a", "a\x00", "a/../b", "é", "\xff", "\xff\xff"}
	for _, key := range keys {
		c.expectResponse("200", "PUT "+keyPrefix+"binary/"+url.PathEscape(key), key)
		c.expectResponse("200", "PUT "+keyPrefix+url.PathEscape(key)+"/"+url.PathEscape(key), key, "Idempotency-Key: a/b")
	}
	for _, key := range keys {
		c.expectResponse("200 "+key, "GET "+keyPrefix+"binary/"+url.PathEscape(key), "")
		c.expectEqual("sort keys", c.listSortKeys(keyPrefix+url.PathEscape(key)+"?limit=5"), []string{key})
		c.expectEqual("outcome", c.expectResponse("200", "GET /v1/requests/default/a%2Fb?partition_key="+url.QueryEscape(key), "").parseJSON().Outcome, "applied")
	}
	c.expectEqual("sort keys", c.listSortKeys(keyPrefix+"binary?limit=1"), keys)
	c.expectEqual("sort keys", c.listSortKeys(keyPrefix+"binary?limit=1&reverse=true&prefix=%FF"), []string{"\xff\xff", "\xff"})
	c.expectResponse("200", "DELETE "+keyPrefix+"binary?prefix=%FF", "")
	slices.Reverse(keys)
	c.expectEqual("sort keys", c.listSortKeys(keyPrefix+"binary?limit=3&reverse=true"), keys[2:])
}

func (c contractClient) checkRanges() {
	const partition = keyPrefix + "ranges"
	for _, sortKey := range []string{"a1", "a2", "b1"} {
		c.expectResponse("200", "PUT "+partition+"/"+sortKey, "v")
	}
	c.expectEqual("next_cursor of a full last page", c.expectResponse("200", "GET "+partition+"?limit=3", "").parseJSON().NextCursor == nil, true)
	c.expectEqual("sort keys", c.listSortKeys(partition+"?limit=&prefix=&reverse=true&cursor="), []string{"b1", "a2", "a1"})
	c.expectResponse("400 invalid_argument", "GET "+partition+"?cursor=invalid", "")
	for _, query := range []string{"", "?all=false", "?prefix="} {
		c.expectResponse("400 invalid_argument", "DELETE "+partition+query, "")
	}
	c.expectResponse("200", "DELETE "+partition+"?prefix=a", "")
	c.expectEqual("sort keys", c.listSortKeys(partition+"?limit=1"), []string{"b1"})
	c.expectResponse("200", "DELETE "+partition+"?all=true", "", "Idempotency-Key: range")
	c.expectResponse("200", "PUT "+partition+"/later", "v")
	c.expectResponse("200", "DELETE "+partition+"?all=true", "", "Idempotency-Key: range")
	c.expectEqual("sort keys", c.listSortKeys(partition+"?limit=1"), []string{"later"})

	purgeInBatch := `{"namespace":"default","operations":[{"op":"delete_range","partition_key":"ranges","all":true,"purge":true}]}`
	for index, purge := range [][2]string{{"DELETE " + partition + "?all=true&purge=true", ""}, {"POST /v1/batch", purgeInBatch}} {
		header := "Idempotency-Key: purged-" + strconv.Itoa(index)
		c.expectResponse("200", "POST "+partition+"/count?increment=1", "", header)
		c.expectResponse("200", purge[0], purge[1])
		c.expectResponse("410 result_expired", "POST "+partition+"/count?increment=1", "", header)
		c.expectResponse("404 not_found", "GET "+partition+"/count", "")
	}
}

func (c contractClient) checkBatch() {
	const get, put = `{"op":"get","partition_key":"batch","sort_key":"k"}`, `{"op":"put","partition_key":"batch","sort_key":"k","value":"dg==","request_id":"batch-put"}`
	c.expectEqual("statuses", c.listBatchStatuses(get, put, get), []int{404, 200, 200})
	c.expectEqual("statuses", c.listBatchStatuses(strings.Replace(put, "dg==", "dw==", 1), put), []int{422, 200})
	version := c.expectResponse("200", "PUT "+keyPrefix+"batch/k", "v", "Idempotency-Key: batch-put").parseVersion()
	result := c.expectResponse("200", "POST /v1/batch", string(formatBatch(get))).parseJSON().Results
	c.expectEqual("results", result, []jsonBody{{Status: http.StatusOK, Value: []byte("v"), Version: version}})
	c.expectResponse("400 invalid_argument", "POST /v1/batch", "{")
}

func (c contractClient) checkRequestIDs() {
	const increment, requests = "POST " + keyPrefix + "ids/k?increment=1", "/v1/requests/default/"
	expectOutcome := func(expected, requestLine string) {
		body := c.expectResponse("200", requestLine, "").parseJSON()
		c.expectEqual(requestLine, fmt.Sprint(body.Outcome, " ", body.Final), expected)
	}
	for _, id := range []string{"opaque", uuid.NewString(), uuid.Must(uuid.NewV7()).String()} {
		header := "Idempotency-Key: " + id
		c.expectResponse("200", "DELETE "+keyPrefix+"ids/k", "")
		expectOutcome("not_applied false", "GET "+requests+id)
		original := c.expectResponse("200 1", increment, "", header)
		c.expectResponse("200 2", increment, "")
		c.expectEqual("retry", c.expectResponse("200 1", increment+"&timeout=9s", "", header), original)
		c.expectResponse("422 request_id_conflict", increment+"0", "", header)
		expectOutcome("applied true", "GET "+requests+id)
		expectOutcome("applied true", "POST "+requests+id+"/resolve?partition_key=ids")
		c.expectResponse("200", "PUT "+keyPrefix+"ids-other/k", "v", header)
		c.expectResponse("400 invalid_argument", "GET "+requests+id, "")
	}
	expectOutcome("not_applied true", "POST "+requests+"fenced/resolve?partition_key=ids")
	c.expectResponse("409 request_fenced", increment, "", "Idempotency-Key: fenced")
	c.expectResponse("400 invalid_argument", "POST "+requests+"fenced/resolve", "")
	const expiredID = "017f22e2-79b0-7cc3-98c4-dc0c0c07398f" // A UUIDv7 from 2022.
	c.expectResponse("410 request_id_expired", "GET "+requests+expiredID, "")
	c.expectResponse("410 request_id_expired", "GET "+requests+expiredID+"?partition_key=ids", "")
	c.expectResponse("410 request_id_expired", "POST "+requests+expiredID+"/resolve?partition_key=ids", "")
	c.expectResponse("410 request_id_expired", increment, "", "Idempotency-Key: "+expiredID)
	c.expectResponse("200 2", "GET "+keyPrefix+"ids/k", "")
}

func (c contractClient) checkLimits() {
	const key = keyPrefix + "limits/k?timeout=60s"
	keyPart, value, id := strings.Repeat("%FF", 1<<10), strings.Repeat("v", 4<<20), strings.Repeat("i", 128)
	c.expectResponse("200", "PUT "+keyPrefix+keyPart+"/"+keyPart+"?timeout=60s", value, "Idempotency-Key: "+id)
	c.expectResponse("200 "+value, "GET "+keyPrefix+keyPart+"/"+keyPart+"?timeout=60s", "")
	c.expectResponse("413 too_large", "PUT "+keyPrefix+keyPart+"x/k", "")
	c.expectResponse("413 too_large", "PUT "+keyPrefix+"limits/"+keyPart+"x", "")
	c.expectResponse("413 too_large", "PUT "+key, value+"v")
	c.expectResponse("413 too_large", "PUT "+key, "", "Idempotency-Key: "+id+"i")
	c.expectResponse("413 too_large", "GET /v1/requests/default/"+id+"i", "")
	gets := slices.Repeat([]string{`{"op":"get","partition_key":"limits","sort_key":"k"}`}, 10_001)
	c.expectEqual("result count", len(c.listBatchStatuses(gets[1:]...)), 10_000)
	c.expectResponse("413 too_large", "POST /v1/batch", string(formatBatch(gets...)))
	put := `{"op":"put","partition_key":"limits","sort_key":"k","value":"` + base64.StdEncoding.EncodeToString([]byte(value)) + `"}`
	c.expectResponse("413 too_large", "POST /v1/batch", string(formatBatch(put, put, put, put)))
	for _, parameter := range []string{"timeout=61s", "ttl=0s", "ttl=-1s", "ttl=soon"} {
		detail := c.expectResponse("400 invalid_argument", "PUT "+keyPrefix+"limits/k?"+parameter, "v").parseJSON().Detail
		if name, text, _ := strings.Cut(parameter, "="); !strings.Contains(detail, name) || !strings.Contains(detail, text) {
			c.t.Errorf("detail=%q does not name %s", detail, parameter)
		}
	}
	c.expectResponse("404 not_found", "GET "+key, "")
}

// checkGeneratedRequestID follows a timed-out write that had no Idempotency-Key.
func (c contractClient) checkGeneratedRequestID() {
	const key = keyPrefix + "generated/k"
	for _, node := range c.storage {
		c.pauseNode(node)
	}
	id := c.expectResponse("504 outcome_unknown", "POST "+key+"?increment=1&timeout=300ms", "").parseJSON().RequestID
	for _, node := range c.storage {
		c.resumeNode(node)
	}
	c.waitForFullReplication()
	original := c.expectResponse("200 1", "POST "+key+"?increment=1", "", "Idempotency-Key: "+id)
	outcome := c.expectResponse("200", "GET /v1/requests/default/"+id, "").parseJSON()
	c.expectEqual("result", outcome.Result, &jsonBody{Status: http.StatusOK, Value: []byte("1"), Version: original.parseVersion()})
	c.expectResponse("200 1", "GET "+key, "")
}

func (c contractClient) checkLostQuorum() {
	c.stopNodes(syscall.SIGKILL, c.storage[1:]...)
	c.expectEqual("status of a lookup by ID alone", c.send(httpRequest{method: http.MethodGet, path: "/v1/requests/default/id?timeout=300ms"}).status, 503)
	for _, method := range []string{http.MethodGet, http.MethodPut} {
		if response := c.send(httpRequest{method: method, path: keyPrefix + "p/k?timeout=300ms"}); response.isDefinite() {
			c.t.Errorf("%s without a quorum returned %v", method, response)
		}
	}
}

func TestDevContract(t *testing.T) {
	ctx, dataDirectory := newTestContext(t), filepath.Join(t.TempDir(), "data directory")
	manifestPath := filepath.Join(dataDirectory, "cluster.json")
	for index, signal := range []syscall.Signal{syscall.SIGKILL, syscall.SIGINT, syscall.SIGTERM} {
		dev := startDev(ctx, t, dataDirectory)
		c := contractClient{&fleetClient{devCluster: dev}, t}
		// cluster.json is written once every shard serves, so the first attempt must reach a gateway.
		c.expectEqual("first request is sent", c.send(httpRequest{method: http.MethodGet, path: keyPrefix + "p/k"}).status != statusNotSent, true)
		c.expectResponse(fmt.Sprint("200 ", index+1), "POST "+keyPrefix+"p/k?increment=1", "")
		c.checkManifest()

		output, err := exec.CommandContext(ctx, binaryPath, "dev", "--data-dir", dataDirectory, "--base-port", "0").CombinedOutput()
		if _, statErr := os.Stat(manifestPath); err == nil || statErr != nil {
			t.Errorf("a second dev on the same data-dir returned %v and left cluster.json with %v: %s", err, statErr, output)
		}
		dev.stopNodes(syscall.SIGKILL, dev.gateways[0])
		dev.pauseNode(dev.gateways[1])
		time.Sleep(200 * time.Millisecond)
		c.expectEqual("the killed gateway was restarted", dev.isReady(dev.gateways[0]), false)
		c.expectEqual("dev runs after a child's exit", isProcessRunning(dev.parent.Process.Pid), true)

		requireNoError(t, dev.parent.Process.Signal(signal))
		dev.waitForExit(dev.listNodes()...)
		<-dev.parentExited
		c.expectEqual("dev succeeded after "+signal.String(), dev.parent.ProcessState.Success(), signal != syscall.SIGKILL)
	}
}

func (c contractClient) checkManifest() {
	c.expectEqual("node counts", []int{len(c.storage), len(c.gateways)}, []int{3, 4})
	var ports []int
	for _, node := range c.listNodes() {
		for _, text := range []string{node.Address, node.AdminAddress, node.HTTPAddress} {
			if address, err := net.ResolveTCPAddr("tcp", text); err == nil && address.IP.IsLoopback() {
				ports = append(ports, address.Port)
			}
		}
		c.expectEqual(node.Name+" command", []any{filepath.IsAbs(node.Command[0]), node.Command[1]}, []any{true, node.Role})
		for _, path := range []string{"/healthz", "/readyz", "/metrics", "/v1/status"} {
			waitUntil(c.ctx, c.t, node.Name+" serves "+path, func() bool {
				return sendRequest(c.ctx, node.AdminAddress, httpRequest{method: http.MethodGet, path: path}).status == http.StatusOK
			})
		}
	}
	c.expectEqual("loopback port count and range", []int{len(ports), slices.Max(ports) - slices.Min(ports) + 1}, []int{18, 18})
	for index, node := range c.storage {
		c.expectEqual("name, zone and absolute data_dir", []any{node.Name, node.Zone, filepath.IsAbs(node.DataDir)}, fmt.Sprintf("[storage-%d zone-%[1]d true]", index))
	}
}
