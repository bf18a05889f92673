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
}

// TestMGetAcrossPartitionsIsAtomic has a writer that passes a token around a ring: it creates the next key
// before it deletes the current one. Reads of one key at a time could find none.
func TestMGetAcrossPartitionsIsAtomic(t *testing.T) {
	t.Parallel()
	address := getSharedSidecar(t).RedisAddress
	var keys []string
	for index := range 4 {
		keys = append(keys, fmt.Sprint("ring-", index))
	}
	// The other keys widen the time between the reads of the ring's keys.
	command := []string{"mget"}
	for index := range 200 {
		command = append(command, fmt.Sprint("ring-absent-", index))
	}
	command = append(command, keys...)
	writer := dialRedis(t, address)
	writer.runCommand(t, "set", keys[0], "token")
	var isStopping atomic.Bool
	var running sync.WaitGroup
	var snapshotCount atomic.Int64
	defer running.Wait()
	defer isStopping.Store(true)
	for range 3 {
		reader := dialRedis(t, address)
		running.Go(func() {
			for !isStopping.Load() {
				replies, err := reader.runPipeline(command)
				if err == nil && strings.HasPrefix(replies[0].Text, "TRYAGAIN") {
					continue
				}
				if count := strings.Count(replies[0].String(), "token"); err != nil || count < 1 || count > 2 {
					t.Errorf("MGET found token_count=%d with error=%v, expected 1 or 2", count, err)
					return
				}
				snapshotCount.Add(1)
			}
		})
	}
	for step := 0; !t.Failed() && (step < 200 || snapshotCount.Load() < 50); step++ {
		writer.runCommand(t, "set", keys[(step+1)%len(keys)], "token")
		writer.runCommand(t, "del", keys[step%len(keys)])
		if step%20 == 0 {
			time.Sleep(10 * time.Millisecond)
		}
	}
}
