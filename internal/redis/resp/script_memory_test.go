package resp

import (
	"fmt"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kiwave/kvgate/internal/quota"
	"github.com/kiwave/kvgate/internal/wire"
)

func measureLiveHeapBytes() int {
	var stats runtime.MemStats
	// A sync.Pool keeps the workspaces that no connection holds through one collection.
	runtime.GC()
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return int(stats.HeapAlloc)
}

// buildLargeScript returns a source of 12 KB, whose code takes about 1 MB.
func buildLargeScript(result int) string {
	return fmt.Sprintf("local a %s redis.call('get', KEYS[1]) return %d", strings.Repeat("a=a ", 3000), result)
}

// observeFirstOperation calls observe before the next operation, and returns a function that waits for its result.
func (f *fixture) observeFirstOperation(observe func() int) func() int {
	observed := make(chan int, 1)
	f.executor.setIntercept(func(*wire.Operation) *wire.Result {
		f.executor.intercept = nil
		observed <- observe()
		return nil
	})
	return func() int { return <-observed }
}

func TestPendingScriptsDoNotKeepEvictedCode(t *testing.T) {
	const scriptCount = 200
	f := newFixture(t, Options{Timeout: time.Minute})
	client, baseBytes := f.dial(), measureLiveHeapBytes()
	client.exchange("multi", "+OK")
	expected := []string{fmt.Sprint("*", scriptCount)}
	for index := range scriptCount {
		client.exchange(fmt.Sprintf(`eval "%s" 1 k`, buildLargeScript(index)), "+QUEUED")
		expected = append(expected, fmt.Sprintf(":%d\r", index))
	}
	getHeapBytes := f.observeFirstOperation(measureLiveHeapBytes)
	client.exchange("exec", expected...)
	if usedBytes := getHeapBytes() - baseBytes; usedBytes > 2*scriptCacheBytes {
		t.Errorf("used_bytes=%d, expected at most %d", usedBytes, 2*scriptCacheBytes)
	}
}

func TestPipelineOfDistinctScriptsIsExecutedInParts(t *testing.T) {
	f := newFixture(t, Options{Timeout: time.Minute})
	client := f.dial()
	var commands, expected, digests []string
	for index := range 50 {
		script, _ := f.server.scripts.LoadScript(fmt.Appendf(nil, "%60000s return redis.call('incr', KEYS[1]) -- %d", "", index))
		digests = append(digests, script.SHA1)
		commands, expected = append(commands, "evalsha "+script.SHA1+" 1 k"), append(expected, fmt.Sprintf(":%d\r", index+1))
	}
	// The session parses only the commands before the flush until it has executed them.
	getScriptCount := f.observeFirstOperation(func() int {
		return len(slices.DeleteFunc(slices.Clone(digests), func(sha1 string) bool { return f.server.scripts.FindScript(sha1) == nil }))
	})
	client.exchange(strings.Join(commands, ";")+";script flush", append(expected, "+OK")...)
	if scriptCount := getScriptCount(); scriptCount != len(commands) {
		t.Errorf("script_count=%d at the first operation, expected %d", scriptCount, len(commands))
	}
}

func TestScriptMemoryIsChargedDuringItsRun(t *testing.T) {
	pool := quota.NewPool(128 << 20)
	f := newFixture(t, Options{Timeout: time.Minute, ResponsePool: pool})
	client := f.dial()
	getUsedBytes := f.observeFirstOperation(func() int {
		f.server.scripts.RemoveScripts()
		return int(pool.Used())
	})
	client.exchange(fmt.Sprintf(`eval "%s" 1 k`, buildLargeScript(1)), ":1")
	if usedBytes := getUsedBytes(); usedBytes < 1<<20 {
		t.Errorf("used_bytes=%d after the eviction of a running script, expected at least 1 MiB", usedBytes)
	}
	peakBytes := int64(0)
	f.executor.setIntercept(func(*wire.Operation) *wire.Result {
		peakBytes = max(peakBytes, pool.Used())
		return nil
	})
	client.exchange(`eval "for i = 1, 5 do redis.call('setrange', KEYS[1] .. i, 500000, 'x') end return 1" 1 {t}`, ":1")
	f.executor.setIntercept(nil)
	if peakBytes < 2_000_000 {
		t.Errorf("peak_bytes=%d after four writes of 500,000 bytes, expected at least their sum", peakBytes)
	}
	waitUntil(t, "the pool is empty", func() bool { return pool.Used() == 0 })
}
