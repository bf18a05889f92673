package redis

import (
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"os/exec"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/kiwave/kvgate/internal/localcluster"
)

const (
	chainLength     = 40
	chainStepScript = "return redis.call('incrby', KEYS[1], ARGV[1])"
)

// A chain is counters that one connection increments in order, until its first error. So at any moment they do not increase with
// their index, and differ by at most 1.
type chain struct {
	prefix string
	// counts has the increments that were acknowledged, and isUncertain the counters with one more that may have applied.
	counts      [chainLength]int
	isUncertain [chainLength]bool
}

func (c *chain) formatKey(index int) string { return fmt.Sprint(c.prefix, "-", index) }

// runPipeline increments each counter, and reads some. It reports whether every command has succeeded.
func (c *chain) runPipeline(t *testing.T, writer *connection) (hasSucceeded bool) {
	var commands [][]string
	for index := range chainLength {
		increment := []string{"incr", c.formatKey(index)}
		if index%5 == 3 {
			increment = []string{"eval", chainStepScript, "1", c.formatKey(index), "1"}
		}
		commands = append(commands, increment, []string{"exists", fmt.Sprint("absent-", index%4)})
	}
	replies, err := writer.runPipeline(commands...)
	hasSucceeded = err == nil && !slices.ContainsFunc(replies, func(answer reply) bool { return answer.Type == '-' })
	for index := range chainLength {
		switch answer := replies[2*index]; {
		case answer.Type == ':':
			if c.counts[index]++; answer.Text != strconv.Itoa(c.counts[index]) {
				t.Errorf("key=%s: the increment returned %s, expected %d", c.formatKey(index), answer, c.counts[index])
			}
		case err != nil || strings.HasPrefix(answer.Text, "OUTCOMEUNKNOWN"):
			c.isUncertain[index] = true
		case !isRefusal(answer) && !strings.HasPrefix(answer.Text, "TIMEOUT"):
			t.Errorf("key=%s: the increment returned %s", c.formatKey(index), answer)
		}
	}
	return hasSucceeded
}

// readCounter uses the HTTP API of a gateway, which knows nothing about the sidecar.
func readCounter(gatewayAddress, key string) (count int, isAnswered bool) {
	response, err := http.Get("http://" + gatewayAddress + "/v1/kv/default/" + key + "?timeout=500ms") //nolint:noctx // The URL has a timeout.
	if err != nil {
		return 0, false
	}
	defer response.Body.Close()
	var page struct{ Items []struct{ Value []byte } }
	if err := json.NewDecoder(response.Body).Decode(&page); err != nil || response.StatusCode != http.StatusOK {
		return 0, false
	}
	if len(page.Items) > 0 {
		count, err = strconv.Atoi(string(page.Items[0].Value))
	}
	return count, err == nil
}

func TestBatchesKeepConnectionOrderUnderFaults(t *testing.T) {
	t.Parallel()
	ctx, cluster := newTestContext(t), startCluster(t, localcluster.Options{SidecarArgs: []string{"--timeout", "400ms"}})
	nodes, sidecar := cluster.Manifest().Nodes, findSidecar(cluster)
	gateway := nodes[slices.IndexFunc(nodes, func(node localcluster.NodeInfo) bool { return node.Name == "gateway-0" })]
	var isStopping atomic.Bool
	var running sync.WaitGroup
	var pipelineCount, comparisonCount atomic.Int64
	stopClients := func() { isStopping.Store(true); running.Wait() }
	defer stopClients()
	chainsByWriter := make([][]*chain, 3)
	for writerIndex := range chainsByWriter {
		var current atomic.Pointer[chain]
		current.Store(&chain{prefix: "unused"})
		running.Go(func() {
			for ; !isStopping.Load(); time.Sleep(20 * time.Millisecond) {
				socket, err := net.Dial("tcp", sidecar.RedisAddress)
				if err != nil {
					continue
				}
				written := &chain{prefix: fmt.Sprint("chain-", writerIndex, "-", len(chainsByWriter[writerIndex]))}
				chainsByWriter[writerIndex] = append(chainsByWriter[writerIndex], written)
				current.Store(written)
				for writer := newConnection(socket); !isStopping.Load() && written.runPipeline(t, writer); {
					pipelineCount.Add(1)
				}
				_ = socket.Close()
			}
		})
		running.Go(func() {
			for random := rand.New(rand.NewPCG(uint64(writerIndex), 0)); !isStopping.Load(); {
				observed, laterIndex := current.Load(), 1+random.IntN(chainLength-1)
				earlierKey, laterKey := observed.formatKey(random.IntN(laterIndex)), observed.formatKey(laterIndex)
				later, hasLater := readCounter(gateway.HTTPAddress, laterKey)
				if earlier, hasEarlier := readCounter(gateway.HTTPAddress, earlierKey); hasLater && hasEarlier {
					if comparisonCount.Add(1); earlier < later {
						t.Errorf("read %s=%d and then %s=%d", laterKey, later, earlierKey, earlier)
						return
					}
				}
			}
		})
	}
	waitForProgress := func() {
		for goal := pipelineCount.Load() + 30; pipelineCount.Load() < goal && !t.Failed(); time.Sleep(5 * time.Millisecond) {
			requireNoError(t, ctx.Err())
		}
	}
	waitForProgress()
	if batchCount := readMetric(t, sidecar, "kvgate_sidecar_redis_prepared_batches_total"); batchCount == 0 {
		t.Error("prepared_batches_total=0, so the test does not cover them")
	}
	for index, name := range []string{"sidecar-0", "storage-0", "gateway-1", "sidecar-0", "storage-1", "sidecar-0", "storage-2"} {
		waitForProgress()
		requireNoError(t, cluster.Signal(name, syscall.SIGSTOP))
		time.Sleep(500 * time.Millisecond)
		requireNoError(t, cluster.Signal(name, syscall.SIGCONT))
		waitForProgress()
		requireNoError(t, cluster.Kill(name))
		requireNoError(t, cluster.Restart(name))
		// A split that the restart interrupts is as good a fault.
		_ = exec.CommandContext(ctx, binaryPath, "shard", "split", strconv.Itoa(1+index), "--cluster", cluster.ManifestPath(), "--timeout", "2s").Run()
	}
	waitForProgress()
	stopClients()
	for _, written := range slices.Concat(chainsByWriter...) {
		written.checkFinalCounts(t, gateway.HTTPAddress)
	}
	t.Logf("pipeline_count=%d comparison_count=%d chain_count=%d", pipelineCount.Load(), comparisonCount.Load(), len(slices.Concat(chainsByWriter...)))
}

// checkFinalCounts reads backwards, so that a write which is still in flight cannot look like a wrong order.
func (c *chain) checkFinalCounts(t *testing.T, gatewayAddress string) {
	later := 0
	for index := chainLength - 1; index >= 0; index-- {
		count, isAnswered := 0, false
		for ctx := newTestContext(t); !isAnswered; count, isAnswered = readCounter(gatewayAddress, c.formatKey(index)) {
			requireNoError(t, ctx.Err())
		}
		if count < later || count != c.counts[index] && (count != c.counts[index]+1 || !c.isUncertain[index]) {
			t.Errorf("key=%s has count=%d, with %d acknowledged, is_uncertain=%t and %d in the next key",
				c.formatKey(index), count, c.counts[index], c.isUncertain[index], later)
		}
		later = count
	}
}

func readMetric(t *testing.T, node localcluster.NodeInfo, name string) int {
	response, err := http.Get("http://" + node.AdminAddress + "/metrics") //nolint:noctx // The process is local.
	requireNoError(t, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	requireNoError(t, err)
	value, err := strconv.Atoi(string(regexp.MustCompile(`(?m)^` + name + ` (\S+)`).FindSubmatch(body)[1]))
	requireNoError(t, err)
	return value
}
