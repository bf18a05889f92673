package storage_test

import (
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/kiwave/kvgate/internal/redis/rediscmd"
	"github.com/kiwave/kvgate/internal/redis/scriptrun"
	"github.com/kiwave/kvgate/internal/testing/sim"
	"github.com/kiwave/kvgate/internal/wire"
)

const limiterSource = "local count = redis.call('incr', KEYS[1]) if count == 1 then redis.call('pexpire', KEYS[1], 5000) end return count"

func buildScriptCall(key, requestID string) *wire.Operation {
	script, _ := scriptrun.NewCache(1 << 20).LoadScript([]byte(limiterSource))
	request := scriptrun.Request{
		Commands: rediscmd.AppendCommand(nil, [][]byte{[]byte("evalsha"), []byte(script.SHA1), []byte("1"), []byte(key)}),
		Scripts:  []*scriptrun.Script{script},
	}
	return &wire.Operation{Type: wire.OpRedisWrite, PartitionKey: []byte(key), RequestId: []byte(requestID), Value: request.EncodeCall(time.Now())}
}

func TestLeaderRunsConcurrentScriptsOnceEach(t *testing.T) {
	runWithShard(t, func(t *testing.T, cluster *sim.Cluster, names []string) {
		const scriptCount = 20
		runScripts := func(prefix string) []string {
			replies := make([]string, scriptCount)
			var running sync.WaitGroup
			for index := range replies {
				running.Go(func() {
					result, err := cluster.Execute(cluster.FindLeader(testShardID), buildScriptCall("key", fmt.Sprint(prefix, index)))
					if replies[index] = string(result.GetValue()); err != nil || result.Code != wire.CodeOK {
						t.Errorf("the script returned %v with error=%v", result, err)
					}
				})
			}
			running.Wait()
			return replies
		}
		first := runScripts("first")
		cluster.TransferLeadership(testShardID, names[1])
		if retried := runScripts("first"); !slices.Equal(retried, first) {
			t.Errorf("the retries returned %q, expected %q", retried, first)
		}
		requireValue(t, cluster, fmt.Sprint(scriptCount))
		// The key expires, and no entry has committed that time.
		time.Sleep(6 * time.Second)
		second := runScripts("second")
		slices.Sort(first)
		if slices.Sort(second); !slices.Equal(second, first) || len(slices.Compact(first)) != scriptCount {
			t.Errorf("replies=%q after the expiry and %q before, expected the same %d distinct counts", second, first, scriptCount)
		}
		cluster.CompareChecksums()
	})
}
