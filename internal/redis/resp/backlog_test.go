package resp

import (
	"fmt"
	"io"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"time"
)

func TestBacklogMonitorRefusesOnlyStreamsOfCallers(t *testing.T) {
	const maxWait = time.Second
	start := time.Unix(1000, 0)
	for name, test := range map[string]struct {
		sampleCount int
		interval    time.Duration
		sample      inputSample
		isOverdue   bool
	}{
		"callers keep arriving":          {40, 25 * time.Millisecond, inputSample{}, true},
		"pipeline arrives at once":       {10, 25 * time.Millisecond, inputSample{}, false},
		"few commands follow a pipeline": {3, 300 * time.Millisecond, inputSample{}, false},
		"flow control limits the sender": {40, 25 * time.Millisecond, inputSample{isTruncated: true}, false},
	} {
		var monitor backlogMonitor
		for index := range test.sampleCount {
			test.sample.arrivedAt = start.Add(time.Duration(index) * test.interval)
			monitor.addSample(test.sample)
		}
		if monitor.isOverdue(start.Add(maxWait), start, maxWait) || monitor.isOverdue(start.Add(2*maxWait), start, maxWait) != test.isOverdue {
			t.Errorf("%s: monitor=%+v, expected is_overdue=%t after max_wait and false before", name, monitor, test.isOverdue)
		}
	}
}

// dialSlowServer uses a socket, because a pipe has no buffer to sample.
func dialSlowServer(t *testing.T) *testClient {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	requireNoError(t, err)
	server := NewServer(&delayingExecutor{delay: 5 * time.Millisecond}, Options{Timeout: 400 * time.Millisecond})
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(server.Close)
	return (&fixture{t: t, address: listener.Addr().String()}).dial()
}

func TestSharedConnectionIsRefusedWhileItsCallersKeepArriving(t *testing.T) {
	c := dialSlowServer(t)
	c.exchange("INCR key", ":1")
	var isRefused atomic.Bool
	sentCounts := make(chan int)
	go func() {
		sentCount := 0
		for ; !isRefused.Load(); time.Sleep(time.Millisecond) {
			// A request ID keeps each write in a round trip of its own. A failed write also fails the reads below.
			_, _ = fmt.Fprintf(c, "KVGATE.ONCE id INCR key%d\r\n", sentCount)
			sentCount++
		}
		sentCounts <- sentCount
	}()
	replyCount := 1
	for !strings.HasPrefix(c.expectLines("")[0], "-OVERLOADED") {
		replyCount++
	}
	isRefused.Store(true)
	c.expectLines(make([]string, <-sentCounts-replyCount)...)
	time.Sleep(2 * maxInputGap)
	c.exchange("INCR key", ":1")
}

func TestLongPipelineOutlastsLimitOnWait(t *testing.T) {
	c := dialSlowServer(t)
	const commandCount = 150
	_, err := io.WriteString(c, strings.Repeat("KVGATE.ONCE id INCR "+strings.Repeat("k", 1000)+"\r\n", commandCount))
	requireNoError(t, err)
	for range commandCount {
		c.expectLines(":1")
	}
}

func TestGeneratedBulkLoadOutlastsLimitOnWait(t *testing.T) {
	c := dialSlowServer(t)
	const blockCount, commandsPerBlock = 20, 8
	for range blockCount {
		_, err := io.WriteString(c, strings.Repeat("KVGATE.ONCE id INCR "+strings.Repeat("k", 1000)+"\r\n", commandsPerBlock))
		requireNoError(t, err)
		time.Sleep(arrivalPrecision)
	}
	for range blockCount * commandsPerBlock {
		c.expectLines(":1")
	}
}
