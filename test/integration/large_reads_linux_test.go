package integration

import (
	"bytes"
	"errors"
	"fmt"
	"net/http"
	"regexp"
	"syscall"
	"testing"
	"time"

	"github.com/kiwave/kvgate/client"
	"github.com/kiwave/kvgate/internal/localcluster"
	"github.com/kiwave/kvgate/internal/wire"
)

// maxStorageRSSBytes is below the allowance for traffic in docs/limits.md, since there is one gateway. The cache is nearly empty here.
const maxStorageRSSBytes = 512 << 20

// limitMessage matches the refusals at a limit on calls or bytes.
var limitMessage = regexp.MustCompile(`memory|share|_limit|waiting for storage`)

// TestManyReadersOfOneLargeValue has 2,000 HTTP connections get one value of 4 MiB in a loop. Every
// node must stay within its memory, and the same tenant's small calls must meet no limit and no timeout.
// Only shedding may refuse them, because the readers' own process can starve the servers of a small machine.
// TestFloodSparesOtherCalls in package sim has no such noise, and allows no refusal at all.
func TestManyReadersOfOneLargeValue(t *testing.T) {
	var files syscall.Rlimit
	requireNoError(t, syscall.Getrlimit(syscall.RLIMIT_NOFILE, &files))
	ctx := newTestContext(t)
	cluster := startCluster(ctx, t, localcluster.Options{StorageCount: 3, GatewayCount: 1, ShardCount: 6})
	kv, value := dialCluster(ctx, t, cluster), bytes.Repeat([]byte{7}, wire.MaxValueBytes)
	waitUntil(ctx, t, "a put succeeds", func() bool {
		_, err := kv.Put(ctx, client.Key{Partition: "p", Sort: "large"}, value)
		return err == nil
	})
	var gateway localcluster.NodeInfo
	for _, node := range cluster.Manifest().Nodes {
		if node.Role == localcluster.RoleGateway {
			gateway = node
		}
	}

	reader := newHTTPOverload("HTTP connections", int(min(2000, files.Cur/3)), true, http.MethodGet, "/v1/kv/default/p/large", nil)
	servedCount, stopReaders := startOverloads(ctx, gateway, []overload{reader})
	callCount, failureCount, maxLatency := 0, 0, time.Duration(0)
	// How soon both kinds of call are served depends on the machine's load, so the flood continues until they are.
	isServingBoth := func() bool { return servedCount.Load() > 0 && failureCount <= callCount*3/4 }
	earliestEnd := time.Now().Add(max(*overloadDuration, 2*time.Second))
	for ; ctx.Err() == nil && (time.Now().Before(earliestEnd) || !isServingBoth()); callCount++ {
		key, start := client.Key{Partition: fmt.Sprint(callCount % 50), Sort: "small"}, time.Now()
		_, err := kv.Put(ctx, key, value[:100])
		if err == nil {
			_, err = kv.Get(ctx, key)
		}
		if maxLatency = max(maxLatency, time.Since(start)); err != nil {
			if failureCount++; !errors.Is(err, client.ErrOverloaded) || limitMessage.MatchString(err.Error()) {
				t.Errorf("an unrelated call failed: %v", err)
			}
		}
		time.Sleep(5 * time.Millisecond)
	}
	stopReaders()
	t.Logf("%d large reads served; %d of %d small actions were refused, the slowest took %s", servedCount.Load(), failureCount, callCount, maxLatency)
	if !isServingBoth() {
		t.Fatal("expected a served large read, and refusals of at most 3/4 of the small actions")
	}
	waitUntil(ctx, t, "the gateway serves a large read", func() bool {
		item, err := kv.Get(ctx, client.Key{Partition: "p", Sort: "large"})
		return err == nil && bytes.Equal(item.Value, value)
	})
	maxBytes := map[string]uint64{localcluster.RoleGateway: maxGatewayRSSBytes, localcluster.RoleStorage: maxStorageRSSBytes}
	for _, node := range cluster.Manifest().Nodes {
		if limit, isLimited := maxBytes[node.Role]; isLimited {
			peakBytes := readPeakRSSBytes(t, node.PID)
			if t.Logf("%s: peak RSS %d MiB", node.Name, peakBytes>>20); peakBytes > limit {
				t.Errorf("%s: peak RSS is %d MiB, the limit is %d", node.Name, peakBytes>>20, limit>>20)
			}
		}
	}
}
