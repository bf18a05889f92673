package integration

import (
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/kiwave/kvgate/client"
	"github.com/kiwave/kvgate/internal/localcluster"
)

func TestCommonWrites(t *testing.T) {
	t.Parallel()
	ctx := newTestContext(t)
	// The subtests compare results, which a refusal on a busy machine would change.
	unprotected := []string{"--unsafe-disable-overload-protection"}
	cluster := startCluster(ctx, t, localcluster.Options{GatewayCount: 1, StorageArgs: unprotected, GatewayArgs: unprotected})
	store, nodes := dialCluster(ctx, t, cluster), cluster.Manifest().Nodes
	gateway := nodes[slices.IndexFunc(nodes, func(node localcluster.NodeInfo) bool { return node.Role == localcluster.RoleGateway })]
	t.Run("check", func(t *testing.T) { checkConditionCheck(t, store) })
	t.Run("minimum", func(t *testing.T) { checkConcurrentWithdrawals(t, store) })
	t.Run("partitions", func(t *testing.T) { checkPartitionListing(t, store) })
	t.Run("HTTP", func(t *testing.T) { checkCommonWritesOverHTTP(t, gateway.HTTPAddress) })
}

func checkConditionCheck(t *testing.T, store *client.Client) {
	ctx, member := newTestContext(t), client.Key{Partition: "group", Sort: "member"}
	var batch client.AtomicBatch
	batch.Put("message", nil)
	batch.Check(member.Sort, client.IfPresent())
	_, err := store.Atomic(ctx, member.Partition, &batch)
	if failure, ok := errors.AsType[*client.Error](err); !ok || !errors.Is(err, client.ErrConditionFailed) {
		t.Fatalf("error=%v, expected a failed condition", err)
	} else if index, _ := failure.FailedIndex(); index != 1 {
		t.Errorf("failed_index=%d, expected 1", index)
	}
	version, err := store.Put(ctx, member, nil)
	requireNoError(t, err)
	results, err := store.Atomic(ctx, member.Partition, &batch)
	requireNoError(t, err)
	if item, err := store.Get(ctx, member); err != nil || item.Version != version || results[1].Version != version {
		t.Errorf("the check returned version=%d and left %d with error=%v, expected %d", results[1].Version, item.Version, err, version)
	}
}

func checkConcurrentWithdrawals(t *testing.T, store *client.Client) {
	ctx, balance := newTestContext(t), client.Key{Partition: "account", Sort: "balance"}
	_, _, err := store.Increment(ctx, balance, 100)
	requireNoError(t, err)
	var group sync.WaitGroup
	var appliedCount atomic.Int32
	for range 40 {
		group.Go(func() {
			if _, _, err := store.Increment(ctx, balance, -7, client.WithMinimum(0)); err == nil {
				appliedCount.Add(1)
			} else if !errors.Is(err, client.ErrConditionFailed) {
				t.Errorf("error=%v, expected a failed condition", err)
			}
		})
	}
	group.Wait()
	if item, err := store.Get(ctx, balance); err != nil || string(item.Value) != "2" || appliedCount.Load() != 14 {
		t.Errorf("balance=%s after %d withdrawals with error=%v, expected 2 after 14", item.Value, appliedCount.Load(), err)
	}
}

func checkPartitionListing(t *testing.T, store *client.Client) {
	ctx := newTestContext(t)
	var batch client.Batch
	var expected, actual []string
	for index := range 300 {
		expected = append(expected, fmt.Sprintf("outbox:%03d", index))
		batch.Put(client.Key{Partition: expected[index], Sort: "a"}, nil)
		batch.Put(client.Key{Partition: expected[index], Sort: "b"}, nil)
	}
	_, err := store.Do(ctx, &batch)
	requireNoError(t, err)
	for worker := range 3 {
		for partition, err := range store.ListPartitions(ctx, client.PartitionOptions{Prefix: "outbox:", Limit: 17, Worker: worker, WorkerCount: 3}) {
			requireNoError(t, err)
			actual = append(actual, partition)
		}
	}
	if slices.Sort(actual); !slices.Equal(actual, expected) {
		t.Errorf("partitions=%q, expected %q", actual, expected)
	}
}

func checkCommonWritesOverHTTP(t *testing.T, address string) {
	const batch = `{"namespace":"default","operations":[%s]}`
	const atomicBatch = `{"namespace":"default","operations":[{"op":"atomic","partition_key":"http","operations":[%s]}]}`
	for _, test := range []struct {
		status           int
		text, path, body string
	}{
		{200, "5", "/v1/kv/default/http/n?increment=5&minimum=5", ""},
		{412, "to -1, which is below minimum=0", "/v1/kv/default/http/n?increment=-6&minimum=0", ""},
		{400, `minimum=\"1.5\"`, "/v1/kv/default/http/n?increment=1&minimum=1.5", ""},
		{200, `"failed_index":0`, "/v1/batch", fmt.Sprintf(atomicBatch, `{"op":"increment","sort_key":"n","delta":-6,"minimum":0}`)},
		{400, "minimum=", "/v1/batch", fmt.Sprintf(atomicBatch, `{"op":"increment","sort_key":"n","delta":-6,"minimum":null}`)},
		{200, `"results":[{"status":200}]`, "/v1/batch", fmt.Sprintf(atomicBatch, `{"op":"check","sort_key":"x","if_absent":true}`)},
		{400, "needs if_version", "/v1/batch", fmt.Sprintf(atomicBatch, `{"op":"check","sort_key":"x","if_absent":false}`)},
		{400, "inside an atomic", "/v1/batch", fmt.Sprintf(batch, `{"op":"check","partition_key":"p","sort_key":"x","if_absent":true}`)},
		{200, "1", "/v1/kv/default/%FF/n?increment=1", ""},
		{200, `{"partition_key_base64":"/w=="}`, "/v1/kv/default?prefix=%FF", ""},
		{200, `{"partition_key":"http"}`, "/v1/kv/default?prefix=ht", ""},
		{400, `cursor=\"x\"`, "/v1/kv/default?cursor=x", ""},
		{400, `worker=\"3/2\"`, "/v1/kv/default?worker=3/2", ""},
	} {
		request := httpRequest{method: http.MethodPost, path: test.path, body: test.body}
		if strings.HasPrefix(test.path, "/v1/kv/default?") {
			request.method = http.MethodGet
		}
		response := sendRequest(newTestContext(t), address, request)
		// On a busy machine a page can end before it has found anything.
		for request.method == http.MethodGet && strings.HasPrefix(response.body, `{"partitions":[],"next_cursor"`) {
			request.path = test.path + "&cursor=" + strings.Split(response.body, `"`)[5]
			response = sendRequest(newTestContext(t), address, request)
		}
		if response.status != test.status || !strings.Contains(response.body, test.text) {
			t.Errorf("%s %s got %v, expected status=%d and text=%s", test.path, test.body, response, test.status, test.text)
		}
	}
}
