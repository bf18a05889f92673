package integration

import (
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kiwave/kvgate/client"
	"github.com/kiwave/kvgate/internal/localcluster"
)

func TestAppend(t *testing.T) {
	t.Parallel()
	ctx := newTestContext(t)
	// The subtests compare results, which a refusal on a busy machine would change.
	unprotected := []string{"--unsafe-disable-overload-protection"}
	cluster := startCluster(ctx, t, localcluster.Options{GatewayCount: 1, StorageArgs: unprotected, GatewayArgs: unprotected})
	store, nodes := dialCluster(ctx, t, cluster), cluster.Manifest().Nodes
	gateway := nodes[slices.IndexFunc(nodes, func(node localcluster.NodeInfo) bool { return node.Role == localcluster.RoleGateway })]
	t.Run("batch order", func(t *testing.T) { checkAppendsInBatch(t, store) })
	t.Run("request IDs", func(t *testing.T) { checkAppendRetries(t, store) })
	t.Run("HTTP", func(t *testing.T) { checkAppendOverHTTP(t, gateway.HTTPAddress) })
}

func checkAppendsInBatch(t *testing.T, store *client.Client) {
	var batch client.Batch
	for index := range 20 {
		batch.Append("batch", "m/", fmt.Append(nil, index), client.WithTTL(time.Hour))
		batch.ScanPage("batch", client.ScanOptions{Prefix: "m/~"})
	}
	results, err := store.Do(newTestContext(t), &batch)
	requireNoError(t, err)
	for index := range 20 {
		sortKey, err := results[2*index].GetSortKey()
		requireNoError(t, err)
		items := results[2*index+1].Items
		if len(items) != index+1 || items[index].SortKey != sortKey || items[index].ExpiresAt.IsZero() {
			t.Fatalf("the scan after append %d of sort_key=%q returned items=%v", index, sortKey, items)
		}
	}
	if _, err := results[1].GetSortKey(); !errors.Is(err, client.ErrInvalidArgument) {
		t.Errorf("GetSortKey of a scan returned error=%v, expected an invalid argument", err)
	}
}

func checkAppendRetries(t *testing.T, store *client.Client) {
	ctx, prefix := newTestContext(t), strings.Repeat("p", 1003)
	sortKey, version, err := store.Append(ctx, "retries", prefix, []byte("text"), client.WithRequestID("single"))
	requireNoError(t, err)
	retriedKey, retriedVersion, err := store.Append(ctx, "retries", prefix, []byte("text"), client.WithRequestID("single"))
	requireNoError(t, err)
	outcome, err := store.Lookup(ctx, "single", "")
	requireNoError(t, err)
	foundKey, err := outcome.Result.GetSortKey()
	requireNoError(t, err)
	item, err := store.Get(ctx, client.Key{Partition: "retries", Sort: sortKey})
	requireNoError(t, err)
	if retriedKey != sortKey || foundKey != sortKey || retriedVersion != version || item.Version != version {
		t.Errorf("sort_key=%q and version=%d, but the retry returned %q and %d, and the lookup %q",
			sortKey, version, retriedKey, retriedVersion, foundKey)
	}
	if _, _, err := store.Append(ctx, "retries", prefix+"p", nil); !errors.Is(err, client.ErrTooLarge) {
		t.Errorf("a prefix of 1,004 bytes returned error=%v, expected ErrTooLarge", err)
	}
}

func checkAppendOverHTTP(t *testing.T, address string) {
	expectResponse := func(status int, text, method, path, body string) {
		t.Helper()
		response := sendRequest(newTestContext(t), address, httpRequest{method: method, path: path, body: body})
		if response.status != status || !strings.Contains(response.body, text) {
			t.Fatalf("%s %s got %v, expected status=%d and text=%s", method, path, response, status, text)
		}
	}
	const partition = "/v1/kv/default/http"
	expectResponse(400, "prefix is missing", http.MethodPost, partition, "text")
	expectResponse(200, `{"sort_key":"m/~0`, http.MethodPost, partition+"?prefix=m/", "text")
	expectResponse(200, `"value":"dGV4dA=="`, http.MethodGet, partition+"?prefix=m/&start=%00", "")
	expectResponse(200, `{"sort_key_base64":"/34w`, http.MethodPost, partition+"?prefix=%FF", "")
	expectResponse(412, "would sort before", http.MethodPost, partition+"?prefix=", "")

	const atomicResults = `"results":[{"status":200,"sort_key":"m/~0`
	expectResponse(200, atomicResults, http.MethodPost, "/v1/batch", `{"namespace":"default","operations":[
		{"op":"atomic","partition_key":"http","request_id":"turn","operations":[
			{"op":"append","prefix":"m/","value":""},{"op":"increment","sort_key":"count","delta":1}]}]}`)
	expectResponse(200, atomicResults, http.MethodGet, "/v1/requests/default/turn", "")
	expectResponse(200, `"value":"MQ=="`, http.MethodGet, "/v1/requests/default/turn", "")
}
