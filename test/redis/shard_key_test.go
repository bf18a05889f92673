package redis

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/kiwave/kvgate/internal/localcluster"
	"github.com/kiwave/kvgate/internal/testing/shardkeys"
)

// The untagged keys include two with the same hash, and all keys have one shard key.
func TestRepliesUnderAShardKeyEqualValkeys(t *testing.T) {
	t.Parallel()
	valkeyAddress := startValkey(t)
	cluster := startCluster(t, localcluster.Options{SidecarArgs: []string{"--namespace", "chat"}})
	applyConfig(t, cluster, `namespaces: [default, {name: chat, shard_key: {separator: ":", field: 2}}]`)
	valkey, kvgate := dialRedis(t, valkeyAddress), dialRedis(t, findSidecar(cluster).RedisAddress)
	kvgate.runCommand(t, "kvgate.crosspartition", "split")
	first, second := shardkeys.FindCollidingKeys()
	source := newGenerator(1, "chat:42")
	source.allKeys = append([]string{first, second, "chat:42"}, source.taggedKeys...)
	for round := range 3 * pipelinesPerSeed {
		comparePipeline(t, valkey, kvgate, source.generatePipeline())
		scriptedKey := []string{first, second, source.taggedKeys[1]}[round%3]
		compareScriptedCommands(t, valkey, kvgate, scriptedKey, [][]string{{"type", scriptedKey}, {"hincrby", scriptedKey, "count", "1"}})
	}
	// A write to the other partition ends no watch.
	for _, written := range []string{first, second} {
		comparePipeline(t, valkey, kvgate, [][]string{{"watch", first}, {"set", written, "1"}, {"multi"}, {"set", first, "2"}, {"exec"}})
	}
	var commands [][]string
	for index := range 500 {
		commands = append(commands, []string{"set", fmt.Sprintf("key%d:42", index), ""}, []string{"rpush", fmt.Sprint("list:", index), "a"})
	}
	comparePipeline(t, valkey, kvgate, commands)
	for _, options := range [][]string{nil, {"count", "1"}, {"type", "list"}} {
		if expected, actual := valkey.scanKeys(t, options...), kvgate.scanKeys(t, options...); !slices.Equal(actual, expected) {
			t.Errorf("SCAN with options=%q returned %q, expected %q", options, actual, expected)
		}
	}
	comparePipeline(t, valkey, kvgate, [][]string{{"del", first}, {"del", second}})
	comparePipeline(t, valkey, kvgate, [][]string{{"hset", first, "a", "1", "b", "2"}, {"hset", second, "c", "3"}})
	cursor := kvgate.runCommand(t, "hscan", first, "0", "count", "1").Elements[0].Text
	if page := kvgate.runCommand(t, "hscan", second, cursor); !strings.Contains(page.Text, "invalid cursor") {
		t.Errorf("HSCAN with the cursor of another key returned %s, expected an error", page)
	}
}
