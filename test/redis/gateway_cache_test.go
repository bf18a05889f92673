package redis

import (
	"io"
	"net/http"
	"regexp"
	"slices"
	"strconv"
	"testing"

	"github.com/kiwave/kvgate/internal/localcluster"
)

var cacheHitPattern = regexp.MustCompile(`(?m)^kvgate_gateway_cache_reads_total\{outcome="hit"\} (\S+)$`)

func countCacheHits(t *testing.T, cluster *localcluster.Cluster) (hitCount float64) {
	for _, node := range cluster.Manifest().Nodes {
		request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, "http://"+node.AdminAddress+"/metrics", http.NoBody)
		requireNoError(t, err)
		response, err := http.DefaultClient.Do(request)
		requireNoError(t, err)
		metrics, err := io.ReadAll(response.Body)
		requireNoError(t, err)
		requireNoError(t, response.Body.Close())
		if match := cacheHitPattern.FindSubmatch(metrics); match != nil {
			count, err := strconv.ParseFloat(string(match[1]), 64)
			requireNoError(t, err)
			hitCount += count
		}
	}
	return hitCount
}

// The keys of each random command are read before it, which caches their rows, and after it. So a command that changes more rows
// than it invalidates gives a stale reply.
func TestCachedRepliesEqualValkeys(t *testing.T) {
	t.Parallel()
	const commandCount, minHitCount = 350, 300
	cluster := startCluster(t, localcluster.Options{})
	applyConfig(t, cluster, `namespaces: [{name: default, cached_prefixes: [""]}]`)
	valkey, kvgate := dialRedis(t, startValkey(t)), dialRedis(t, findSidecar(cluster).RedisAddress)
	kvgate.runCommand(t, "kvgate.crosspartition", "split")
	source := newGenerator(1, "cached")
	source.listPercent = 30
	compareReads := func(command []string) {
		for _, key := range source.allKeys {
			if slices.Contains(command, key) {
				// A pipeline would be one program, which a single uncached row sends to the leader.
				for _, read := range [][]string{{"get", key}, append([]string{"hmget", key}, fieldNames...)} {
					comparePipeline(t, valkey, kvgate, [][]string{read})
				}
			}
		}
	}
	for index := 0; index < commandCount || countCacheHits(t, cluster) < minHitCount; index++ {
		if index == 4*commandCount {
			t.Fatalf("hit_count=%v after %d commands, expected at least %d", countCacheHits(t, cluster), index, minHitCount)
		}
		key := source.pickText(source.allKeys...)
		command := source.generateCommand([]string{key})
		if index%3 == 0 {
			// Otherwise most commands would find a key of another type, and change nothing.
			comparePipeline(t, valkey, kvgate, [][]string{{"del", key}})
		}
		compareReads(command)
		if index%4 == 0 && slices.Index(command, key) == 1 && !slices.Contains([]string{"hscan", "msetnx", "lmove", "rpoplpush"}, command[0]) {
			compareScriptedCommands(t, valkey, kvgate, key, [][]string{command})
		} else {
			comparePipeline(t, valkey, kvgate, [][]string{command})
		}
		compareReads(command)
	}
}
