package integration

import (
	"errors"
	"fmt"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/kiwave/kvgate/client"
	"github.com/kiwave/kvgate/internal/gateway"
	"github.com/kiwave/kvgate/internal/node"
	"github.com/kiwave/kvgate/internal/storage"
	"github.com/kiwave/kvgate/internal/testing/simnet"
)

// testdata/baseline.tar.gz holds three storage directories that release v0.1.0 wrote.
// Half the rows of storage-2 are in tables from snapshots, and all other data is in Raft logs. The
// nodes know each other's ports, so they run on an in-memory network.
func TestBaselineDataDirectoriesOpenWhole(t *testing.T) {
	ctx, directory := newTestContext(t), t.TempDir()
	requireNoError(t, exec.CommandContext(ctx, "tar", "-xzf", "testdata/baseline.tar.gz", "-C", directory).Run())
	network := simnet.New(1).Host("127.0.0.1")
	seeds := []string{"127.0.0.1:17400", "127.0.0.1:17402", "127.0.0.1:17404"}
	for index, address := range seeds {
		name := fmt.Sprintf("storage-%d", index)
		started, err := node.StartStorage(node.StorageConfig{Config: storage.Config{
			Name: name, Zone: fmt.Sprintf("zone-%d", index), Address: address, Seeds: seeds,
			DataDir: filepath.Join(directory, name), Network: network, CacheBytes: 32 << 20,
		}})
		requireNoError(t, err)
		t.Cleanup(func() { _ = started.Close() })
	}
	front, err := node.StartGateway(node.GatewayConfig{Config: gateway.Config{Address: "127.0.0.1:17410", Seeds: seeds, Network: network}})
	requireNoError(t, err)
	t.Cleanup(func() { _ = front.Close() })
	waitUntil(ctx, t, "every shard has a leader", front.Ready)
	kv, err := client.Dial(ctx, client.Config{Seeds: []string{front.Address()}, Network: network})
	requireNoError(t, err)
	t.Cleanup(func() { _ = kv.Close() })

	// An empty expected value means an absent key.
	expected := map[client.Key]string{{Partition: "user-1", Sort: "lasting"}: "lasting", {Partition: "user-1", Sort: "expired"}: ""}
	for index := range 100 {
		expected[client.Key{Partition: fmt.Sprintf("user-%d", index%10), Sort: fmt.Sprintf("key-%d", index)}] = fmt.Sprintf("value-%d", index)
	}
	expected[client.Key{Partition: "user-3", Sort: "key-3"}] = ""
	for key, value := range expected {
		item, err := kv.Get(ctx, key)
		if string(item.Value) != value || errors.Is(err, client.ErrNotFound) != (value == "") {
			t.Errorf("Get(%v) = (%q, %v), expected %q", key, item.Value, err, value)
		}
	}
	counter := client.Key{Partition: "user-0", Sort: "counter"}
	if value, _, err := kv.Increment(ctx, counter, 5, client.WithRequestID("opaque-1")); value != 5 || err != nil {
		t.Errorf("the retry of a recorded increment returned (%d, %v), expected 5", value, err)
	}
	if _, _, err := kv.Increment(ctx, counter, 1, client.WithRequestID("fenced-1")); !errors.Is(err, client.ErrRequestFenced) {
		t.Errorf("a fenced increment returned %v, expected ErrRequestFenced", err)
	}
	if quarantined, _ := filepath.Glob(filepath.Join(directory, "*", "quarantine-*")); len(quarantined) > 0 {
		t.Errorf("nodes quarantined %v, expected none", quarantined)
	}
}
