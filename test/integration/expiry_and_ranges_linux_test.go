package integration

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/kiwave/kvgate/client"
	"github.com/kiwave/kvgate/internal/localcluster"
)

func TestExpiryRangesAndFailedIndexes(t *testing.T) {
	t.Parallel()
	ctx := newTestContext(t)
	// The subtests compare results, which a refusal on a busy machine would change.
	unprotected := []string{"--unsafe-disable-overload-protection"}
	cluster := startCluster(ctx, t, localcluster.Options{GatewayCount: 1, StorageArgs: unprotected, GatewayArgs: unprotected})
	store, nodes := dialCluster(ctx, t, cluster), cluster.Manifest().Nodes
	gateway := nodes[slices.IndexFunc(nodes, func(node localcluster.NodeInfo) bool { return node.Role == localcluster.RoleGateway })]
	t.Run("initial TTL", func(t *testing.T) { checkInitialTTL(t, store) })
	t.Run("set TTL", func(t *testing.T) { checkSetTTL(t, store) })
	t.Run("scan ranges", func(t *testing.T) { checkScanRanges(t, store) })
	t.Run("HTTP", func(t *testing.T) { checkExpiryAndRangesOverHTTP(t, gateway.HTTPAddress) })
}

func checkInitialTTL(t *testing.T, store *client.Client) {
	ctx, key := newTestContext(t), client.Key{Partition: "limiter", Sort: "hour"}
	// The batch is long enough that the SDK answers its gets from the increments before them.
	var batch client.Batch
	for index := range 20 {
		batch.Increment(key, 1, client.WithInitialTTL(time.Duration(index+1)*time.Hour))
		batch.Get(key)
	}
	results, err := store.Do(ctx, &batch)
	requireNoError(t, err)
	for index, result := range results {
		if result.Err != nil || !result.ExpiresAt.Equal(results[0].ExpiresAt) || (time.Until(result.ExpiresAt)-time.Hour).Abs() > 10*time.Minute {
			t.Fatalf("results[%d]=%+v, expected the expiry time of the first increment, in 1 hour", index, result)
		}
	}
	var previous int64
	waitUntil(ctx, t, "the counter resets although it is incremented continuously", func() bool {
		count, _, err := store.Increment(ctx, client.Key{Partition: "limiter", Sort: "second"}, 1, client.WithInitialTTL(time.Second))
		requireNoError(t, err)
		hasReset := count <= previous
		previous = count
		return hasReset
	})
}

func checkSetTTL(t *testing.T, store *client.Client) {
	ctx, key := newTestContext(t), client.Key{Partition: "session", Sort: "state"}
	if _, err := store.SetTTL(ctx, key, time.Hour); !errors.Is(err, client.ErrNotFound) {
		t.Fatalf("SetTTL of an absent key returned error=%v", err)
	}
	firstVersion, err := store.Put(ctx, key, []byte("value"), client.WithTTL(time.Hour))
	requireNoError(t, err)
	version, err := store.SetTTL(ctx, key, 3*time.Hour, client.IfVersion(firstVersion))
	requireNoError(t, err)

	var writes client.AtomicBatch
	writes.SetTTL(key.Sort, time.Millisecond)
	expectedIndex := writes.Put("other", nil, client.IfPresent())
	_, err = store.Atomic(ctx, key.Partition, &writes)
	if !errors.Is(err, client.ErrConditionFailed) {
		t.Fatalf("Atomic returned error=%v", err)
	}
	failure, _ := errors.AsType[*client.Error](err)
	if index, ok := failure.FailedIndex(); !ok || index != expectedIndex {
		t.Errorf("FailedIndex=%d, %t; expected %d", index, ok, expectedIndex)
	}

	item, err := store.Get(ctx, key)
	if err != nil || string(item.Value) != "value" || item.Version != version || version <= firstVersion || time.Until(item.ExpiresAt) < 2*time.Hour {
		t.Fatalf("item=%+v, error=%v; expected the value with version=%d and a TTL of 3 hours", item, err, version)
	}
	if page, err := store.ScanPage(ctx, key.Partition, client.ScanOptions{}); err != nil || len(page.Items) != 1 || !page.Items[0].ExpiresAt.Equal(item.ExpiresAt) {
		t.Errorf("page=%+v, error=%v; expected item=%+v", page, err, item)
	}
	_, err = store.SetTTL(ctx, key, time.Millisecond)
	requireNoError(t, err)
	waitUntil(ctx, t, "the key expires", func() bool {
		_, err := store.Get(ctx, key)
		return errors.Is(err, client.ErrNotFound)
	})
}

// checkScanRanges mixes bounded scans with the unbounded ones that fill the partition cache.
func checkScanRanges(t *testing.T, store *client.Client) {
	ctx, random := newTestContext(t), rand.New(rand.NewPCG(1, 2))
	keys, bounds := []string{"", "a", "a1", "a2", "b", "b\x00", "c\xff"}, []string{"", "", "a", "a1", "a3", "b", "b\x00", "d"}
	for _, key := range keys {
		_, err := store.Put(ctx, client.Key{Partition: "ranges", Sort: key}, nil)
		requireNoError(t, err)
	}
	for range 300 {
		options := client.ScanOptions{
			Prefix: bounds[random.IntN(3)], Start: bounds[random.IntN(len(bounds))], End: bounds[random.IntN(len(bounds))],
			Reverse: random.IntN(2) == 0, Limit: random.IntN(4),
		}
		if options.End != "" && options.Start > options.End {
			if _, err := store.ScanPage(ctx, "ranges", options); !errors.Is(err, client.ErrInvalidArgument) {
				t.Fatalf("options=%+v returned error=%v", options, err)
			}
			continue
		}
		expected := slices.DeleteFunc(slices.Clone(keys), func(key string) bool {
			return !strings.HasPrefix(key, options.Prefix) || key < options.Start || options.End != "" && key >= options.End
		})
		if options.Reverse {
			slices.Reverse(expected)
		}
		var actual []string
		for item, err := range store.Scan(ctx, "ranges", options) {
			requireNoError(t, err)
			actual = append(actual, item.SortKey)
		}
		if !slices.Equal(actual, expected) {
			t.Fatalf("options=%+v returned keys=%q, expected %q", options, actual, expected)
		}
	}
	page, err := store.ScanPage(ctx, "ranges", client.ScanOptions{End: "b", Limit: 1})
	requireNoError(t, err)
	if _, err := store.ScanPage(ctx, "ranges", client.ScanOptions{Cursor: page.NextCursor}); !errors.Is(err, client.ErrInvalidArgument) {
		t.Errorf("the cursor of another range returned error=%v", err)
	}
}

func checkExpiryAndRangesOverHTTP(t *testing.T, address string) {
	expectResponse := func(status int, text, method, path, body string) httpResponse {
		t.Helper()
		response := sendRequest(newTestContext(t), address, httpRequest{method: method, path: path, body: body})
		if response.status != status || !strings.Contains(response.body, text) {
			t.Fatalf("%s %s got %v, expected status=%d and text=%s", method, path, response, status, text)
		}
		return response
	}
	expectBatchResponse := func(text, operation string) {
		t.Helper()
		expectResponse(200, text, http.MethodPost, "/v1/batch", `{"namespace":"default","operations":[{"partition_key":"http",`+operation+`}]}`)
	}
	const partition, expiryHeader = "/v1/kv/default/http", "Kvgate-Expires-At-Ms"
	expiry := expectResponse(200, "1", http.MethodPost, partition+"/b?increment=1&initial_ttl=1h", "").header.Get(expiryHeader)
	expectBatchResponse(`"expires_at_ms":`+expiry+"}", `"op":"increment","sort_key":"b","delta":1,"initial_ttl":"2h"`)
	expectResponse(400, "initial_ttl", http.MethodPost, partition+"/b?increment=1&initial_ttl=1h&ttl=1h", "")

	expectResponse(400, "ttl is missing", http.MethodPatch, partition+"/b", "")
	expectResponse(404, "not_found", http.MethodPatch, partition+"/a?ttl=1h", "")
	extendedMs, _ := strconv.ParseInt(expectResponse(200, "", http.MethodPatch, partition+"/b?ttl=3h", "").header.Get(expiryHeader), 10, 64)
	actual := expectResponse(200, "2", http.MethodGet, partition+"/b", "").header.Get(expiryHeader)
	if actual != strconv.FormatInt(extendedMs, 10) || time.Until(time.UnixMilli(extendedMs)) < 2*time.Hour {
		t.Errorf("PATCH returned expiry=%d and GET %q, expected both to be in 3 hours", extendedMs, actual)
	}
	expectBatchResponse(`"failed_index":1`, `"op":"atomic","operations":[{"op":"set_ttl","sort_key":"b","ttl":"1ms"},{"op":"delete","sort_key":"a","if_present":true}]`)

	expectResponse(200, "", http.MethodPut, partition+"/a", "")
	expectResponse(200, "", http.MethodPut, partition+"/c", "")
	lastItem := fmt.Sprintf(`"expires_at_ms":%d}]`, extendedMs)
	expectResponse(200, lastItem, http.MethodGet, partition+"?end=c", "")
	expectResponse(200, lastItem, http.MethodGet, partition+"?start=b&reverse=true", "")
	expectBatchResponse(lastItem, `"op":"scan","end_base64":"Yw=="`)
	expectBatchResponse(lastItem, `"op":"scan","start":"b","reverse":true`)
}
