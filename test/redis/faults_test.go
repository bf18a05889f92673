package redis

import (
	"fmt"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/kiwave/kvgate/internal/localcluster"
)

var unknownOutcomePattern = regexp.MustCompile(`^OUTCOMEUNKNOWN request_id=(\S+) index=(\d+)`)

func isRefusal(answer reply) bool {
	return answer.Type == '-' && (strings.HasPrefix(answer.Text, "OVERLOADED") || strings.HasPrefix(answer.Text, "UNAVAILABLE"))
}

// A counterClient pipelines increments and reads of a counter of its own, so it knows every correct reply.
type counterClient struct {
	connection   *connection
	key          string
	count        int
	unknownCount int
}

// resolveReply returns the recorded reply of a write with an unknown outcome, or false if it never applies.
func (c *counterClient) resolveReply(requestID string, index int) (reply, bool, error) {
	for {
		replies, err := c.connection.runPipeline([]string{"kvgate.resolve", requestID, c.key})
		if err != nil {
			return reply{}, false, err
		}
		if replies[0].Type == '-' {
			time.Sleep(10 * time.Millisecond)
			continue
		}
		if recorded := replies[0].Elements[5].Elements; index < len(recorded) {
			return recorded[index], true, nil
		}
		return reply{}, false, nil
	}
}

func (c *counterClient) runPipeline() error {
	var commands [][]string
	for index := range 10 {
		commands = append(commands, []string{"incr", c.key}, []string{"get", c.key})
		if index%4 == 0 {
			commands = append(commands, []string{"kvgate.once", fmt.Sprintf("%s-%d-%d", c.key, time.Now().UnixNano(), index), "incr", c.key})
		}
	}
	replies, err := c.connection.runPipeline(commands...)
	for index := 0; index < len(replies) && err == nil; index++ {
		answer, isExecuted := replies[index], !isRefusal(replies[index]) && !strings.HasPrefix(replies[index].Text, "TIMEOUT")
		if match := unknownOutcomePattern.FindStringSubmatch(answer.Text); match != nil {
			position, _ := strconv.Atoi(match[2])
			answer, isExecuted, err = c.resolveReply(match[1], position)
			c.unknownCount++
		}
		if isExecuted && commands[index][0] != "get" {
			c.count++
		}
		if isExecuted && answer.Text != strconv.Itoa(c.count) && (c.count > 0 || answer.Type != 'N') {
			return fmt.Errorf("%q returned %s, expected %d", commands[index], answer, c.count)
		}
	}
	return err
}

// runSharedScript increments c.key, which other clients share, in a script. It adds the new count to counts if the script has applied.
func (c *counterClient) runSharedScript(counts *sync.Map) error {
	replies, err := c.connection.runPipeline([]string{"eval", "local count = (redis.call('get', KEYS[1]) or 0) + 1 redis.call('set', KEYS[1], count) return count", "1", c.key})
	answer := replies[0]
	isApplied := !isRefusal(answer) && !strings.HasPrefix(answer.Text, "TIMEOUT")
	if match := unknownOutcomePattern.FindStringSubmatch(answer.Text); match != nil {
		position, _ := strconv.Atoi(match[2])
		answer, isApplied, err = c.resolveReply(match[1], position)
	}
	if err != nil || !isApplied {
		return err
	}
	if _, isRepeated := counts.LoadOrStore(answer.Text, true); isRepeated || answer.Type != ':' {
		return fmt.Errorf("the script returned %s, expected a new count", answer)
	}
	return nil
}

// TestPipelinesStayOrderedAndApplyOnceUnderFaults pauses and kills gateways and storage nodes. With its
// short timeout some outcomes are unknown, and the clients resolve them.
func TestPipelinesStayOrderedAndApplyOnceUnderFaults(t *testing.T) {
	t.Parallel()
	ctx, cluster := newTestContext(t), startCluster(t, localcluster.Options{SidecarArgs: []string{"--timeout", "300ms"}})
	var isStopping atomic.Bool
	var running sync.WaitGroup
	var progress, unknownCount atomic.Int64
	stopClients := func() { isStopping.Store(true); running.Wait() }
	defer stopClients()
	for index := range 8 {
		counter := &counterClient{connection: dialRedis(t, findSidecar(cluster).RedisAddress), key: fmt.Sprint("counter-", index)}
		running.Go(func() {
			for !isStopping.Load() {
				previous := *counter
				if err := counter.runPipeline(); err != nil {
					t.Error(err)
					return
				}
				progress.Add(int64(counter.count - previous.count))
				unknownCount.Add(int64(counter.unknownCount - previous.unknownCount))
			}
		})
	}
	var sharedCounts sync.Map
	for range 8 {
		counter := &counterClient{connection: dialRedis(t, findSidecar(cluster).RedisAddress), key: "shared"}
		running.Go(func() {
			for !isStopping.Load() && !t.Failed() {
				if err := counter.runSharedScript(&sharedCounts); err != nil {
					t.Error(err)
				}
			}
		})
	}
	waitForProgress := func() {
		for goal := progress.Load() + 500; progress.Load() < goal && !t.Failed(); time.Sleep(5 * time.Millisecond) {
			requireNoError(t, ctx.Err())
		}
	}
	for _, names := range [][]string{{"gateway-0"}, {"storage-0"}, {"storage-1", "storage-2"}, {"gateway-0", "gateway-1"}} {
		for _, signal := range []syscall.Signal{syscall.SIGSTOP, syscall.SIGCONT} {
			if signal == syscall.SIGSTOP {
				waitForProgress()
			} else {
				time.Sleep(700 * time.Millisecond)
			}
			for _, name := range names {
				requireNoError(t, cluster.Signal(name, signal))
			}
		}
	}
	for _, name := range []string{"gateway-1", "storage-1"} {
		waitForProgress()
		requireNoError(t, cluster.Kill(name))
	}
	waitForProgress()
	if stopClients(); unknownCount.Load() == 0 {
		t.Error("no outcome was unknown, so the faults have tested too little")
	}
	appliedCount := 0
	for range sharedCounts.Range {
		appliedCount++
	}
	stored := reply{Type: '-'}
	for reader := dialRedis(t, findSidecar(cluster).RedisAddress); stored.Type == '-'; {
		stored = reader.runCommand(t, "get", "shared")
	}
	requireEqual(t, stored.Text, strconv.Itoa(appliedCount))
}
