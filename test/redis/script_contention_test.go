package redis

import (
	"flag"
	"fmt"
	"slices"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/kiwave/kvgate/internal/localcluster"
	"github.com/kiwave/kvgate/internal/redis/resp"
)

var (
	contentionCallCount = flag.Int("contention.calls", 10, "number of scripts per connection on the contended key")
	// This is off by default, because a busy machine can exceed the timeout.
	usesDefaultTimeout = flag.Bool("contention.default-timeout", false, "run the contended scripts with the sidecar's default timeout")
)

const rateLimiterScript = `
redis.call('set', KEYS[1], 0, 'EX', 1000, 'NX')
return {redis.call('incrby', KEYS[1], 1), redis.call('pttl', KEYS[1]), redis.call('time')}`

// TestContendedScriptCountsEachCallOnce logs the rate and the latency, but does not check them.
func TestContendedScriptCountsEachCallOnce(t *testing.T) {
	t.Parallel()
	options := localcluster.Options{SidecarCount: 2}
	if *usesDefaultTimeout {
		options.SidecarArgs = []string{"--timeout", resp.DefaultTimeout.String()}
	}
	var addresses []string
	for _, node := range startCluster(t, options).Manifest().Nodes {
		if node.RedisAddress != "" {
			addresses = append(addresses, node.RedisAddress)
		}
	}
	for _, hasRequestIDs := range []bool{false, true} {
		for _, sidecarCount := range []int{1, 2} {
			t.Run(fmt.Sprintf("sidecars=%d,request_ids=%t", sidecarCount, hasRequestIDs), func(t *testing.T) {
				runContendedScript(t, addresses[:sidecarCount], hasRequestIDs)
			})
		}
	}
}

func runContendedScript(t *testing.T, addresses []string, hasRequestIDs bool) {
	const connectionCount = 50
	totalCount := connectionCount * *contentionCallCount
	counts, latencies, startedAt := make([]int, totalCount), make([]time.Duration, totalCount), time.Now()
	var running sync.WaitGroup
	for first := range connectionCount {
		limiter := dialRedis(t, addresses[first%len(addresses)])
		running.Go(func() {
			for index := first; index < totalCount; index += connectionCount {
				command, sentAt := []string{"eval", rateLimiterScript, "1", t.Name()}, time.Now()
				if hasRequestIDs {
					command = append([]string{"kvgate.once", fmt.Sprint("request-", index)}, command...)
				}
				replies, err := limiter.runPipeline(command)
				if err != nil || len(replies[0].Elements) != 3 {
					t.Errorf("the script returned %s with error=%v", replies[0], err)
					return
				}
				counts[index], _ = strconv.Atoi(replies[0].Elements[0].Text)
				latencies[index] = time.Since(sentAt)
			}
		})
	}
	running.Wait()
	slices.Sort(latencies)
	t.Logf("%.0f scripts/s, p50=%s p99=%s max=%s", float64(totalCount)/time.Since(startedAt).Seconds(), latencies[totalCount/2], latencies[totalCount*99/100], latencies[totalCount-1])
	slices.Sort(counts)
	for index, count := range counts {
		requireEqual(t, count, index+1)
	}
}
