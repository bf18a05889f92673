package httpapi

import (
	"fmt"
	"io"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kiwave/kvgate/internal/quota"
	"github.com/kiwave/kvgate/internal/wire"
)

const putLine = "PUT /v1/kv/n/p/s"

func TestSizeLimits(t *testing.T) {
	f := startFixture(t, Options{}, nil)
	maxKey, maxValue := strings.Repeat("%00", wire.MaxKeyBytes), strings.Repeat("v", wire.MaxValueBytes)
	maxRequestID := "Idempotency-Key: " + strings.Repeat("r", wire.MaxRequestIDBytes)
	requireBody(t, f.sendRequest("PUT /v1/kv/n/"+maxKey+"/"+maxKey, maxValue, maxRequestID), "")
	if string(f.takeOnlyRequest().Operations[0].Value) != maxValue {
		t.Fatal("the value changed")
	}
	f.requireRejection(f.sendRequest("PUT /v1/kv/n/"+maxKey+"x/s", ""), 413, "too_large", "partition_key is 1025 bytes")
	f.requireRejection(f.sendRequest("GET /v1/kv/n/p/"+maxKey+"x", ""), 413, "too_large", "sort_key is 1025 bytes")
	f.requireRejection(f.sendRequest(putLine, "", maxRequestID+"r"), 413, "too_large", "request_id is 129 bytes")
	f.requireRejection(f.sendRequest(putLine, maxValue+"v"), 413, "too_large", "value is 4194305 bytes")

	sendChunked := func(value string) reply {
		connection := f.dialServer()
		connection.writeText(formatHead(putLine, -1, "Transfer-Encoding: chunked") + fmt.Sprintf("%x\r\n%s\r\n0\r\n\r\n", len(value), value))
		return connection.readReply("PUT")
	}
	f.requireRejection(sendChunked(maxValue+"v"), 413, "too_large", "value is at least 4194305 bytes")
	requireBody(t, sendChunked(maxValue), "")
}

func TestOversizeContentLengthIsRefusedBeforeTheBody(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startFixture(t, Options{}, nil)
		for _, line := range []string{putLine, "POST /v1/batch"} {
			for _, header := range []string{"Expect: 100-continue", "Accept: */*"} {
				connection, startedAt := f.dialServer(), time.Now()
				connection.writeText(formatHead(line, 1<<30, header))
				f.requireRejection(connection.readReply("PUT"), 413, "too_large", "1073741824")
				if elapsed := time.Since(startedAt); elapsed != 0 {
					t.Errorf("%s with %s was refused after %s of virtual time", line, header, elapsed)
				}
			}
		}
		time.Sleep(time.Minute) // The server discards the input of such connections for a while.
	})
}

func TestIncompleteRequestsAreNotExecuted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startFixture(t, Options{}, nil)
		slowHeaders, slowBody, truncated := f.dialServer(), f.dialServer(), f.dialServer()
		slowHeaders.writeText(putLine + " HTTP/1.1\r\n")
		slowBody.writeText(formatHead(putLine, 10) + "12345")
		truncated.writeText(formatHead(putLine, 10) + "12345")
		truncated.Close()
		if _, err := io.ReadAll(slowHeaders); err != nil {
			t.Fatal(err)
		}
		f.requireRejection(slowBody.readReply("PUT"), 408, "request_timeout", "body")
		time.Sleep(time.Minute)
	})
}

func TestExecutionMayOutlastTheTransferTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startFixture(t, Options{TransferTimeout: time.Second}, func(request *wire.Request) *wire.Response {
			time.Sleep(request.Timeout())
			return respondWith(&wire.Result{Version: 1})(request)
		})
		requireBody(t, f.sendRequest(putLine+"?timeout=60s", "v"), "")
	})
}

func newSmallLimiter() *quota.Limiter {
	return quota.New(quota.Limits{Calls: 1, RequestBytes: 1 << 20, ResponseBytes: 1 << 20})
}

func TestRequestBudget(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startFixture(t, Options{Limiter: newSmallLimiter()}, nil)
		value := strings.Repeat("v", 1<<20)
		f.dialServer().writeText(formatHead(putLine, wire.MaxValueBytes))
		synctest.Wait()
		requireBody(t, f.sendRequest(putLine, value), "") // A claimed length holds nothing.

		stalled := f.dialServer()
		stalled.writeText(formatHead(putLine, len(value)) + value[1:])
		synctest.Wait()
		requireBody(t, f.sendRequest(putLine, "small"), "")
		f.takeRequests()
		f.requireRejection(f.sendRequest(putLine, value), 429, "overloaded", "request bodies")
		f.requireRejection(f.sendRequest("POST /v1/batch", strings.Repeat(" ", 1<<20)), 429, "overloaded", "request bodies")

		stalled.writeText("v")
		requireBody(t, stalled.readReply("PUT"), "")
		time.Sleep(time.Minute)
		if usedBytes := f.server.options.Limiter.Requests.Used(); usedBytes != 0 {
			t.Errorf("usedBytes=%d after every request has ended", usedBytes)
		}
	})
}

func TestSlowReaderHoldsTheResponseBudgetUntilItsTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const getLine = "GET /v1/kv/n/p/s"
		f := startFixture(t, Options{Limiter: newSmallLimiter()}, respondWith(&wire.Result{Value: make([]byte, 16<<20), Version: 1}))
		f.dialServer().writeText(formatHead(getLine, 0))
		synctest.Wait()
		requireProblem(t, f.sendRequest(getLine, ""), 429, "overloaded", "response bodies")
		// A batch that has written something must never be refused.
		requireBody(t, f.sendBatch(`{"op":"delete","partition_key":"p","sort_key":"s"}`), `{"results":[{"status":200}]}`)
		time.Sleep(31 * time.Second)
		if actual := f.sendRequest(getLine, ""); actual.status != 200 {
			t.Errorf("status=%d after the slow reader's timeout", actual.status)
		}
	})
}

func TestConnectionCapsAreJittered(t *testing.T) {
	for name, options := range map[string]Options{
		"age": {MaxConnectionAge: 39 * time.Second}, "requests": {MaxConnectionRequests: 40, MaxConnectionAge: time.Hour},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				f := startFixture(t, options, nil)
				distinctCounts := map[int]bool{}
				for range 20 {
					connection, requestCount := f.dialServer(), 1
					for ; requestCount <= 40 && !connection.sendRequest(putLine, "").isLastReply; requestCount++ {
						time.Sleep(time.Second)
					}
					if requestCount < 20 || requestCount > 40 {
						t.Fatalf("the connection served %d requests, expected 20 to 40", requestCount)
					}
					distinctCounts[requestCount] = true
				}
				if len(distinctCounts) == 1 {
					t.Error("every connection had the same cap")
				}
			})
		})
	}
}
