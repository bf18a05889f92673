package resp

import (
	"fmt"
	"net"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kiwave/kvgate/internal/quota"
	"github.com/kiwave/kvgate/internal/wire"
)

// A client that lacks a reply sends its whole pipeline again. These tests cover the ways in which a connection could end early.

func TestCommandPastLimitFailsAlone(t *testing.T) {
	c := newFixture(t, Options{}).dial()
	largest := strings.Repeat("x", wire.MaxValueBytes)
	for command, expected := range map[string]string{
		encodeCommand("set", "a", largest+"x", "ex", "60"):                         "-ERR invalid bulk length 4194305",
		encodeCommand(largest + "x"):                                               "-ERR invalid bulk length 4194305",
		encodeCommand("rpush", "a", largest, largest, largest):                     "-ERR the command exceeds the limit",
		encodeCommand(slices.Repeat([]string{"del"}, wire.MaxRedisArguments+1)...): "-ERR invalid multibulk length 65537",
	} {
		c.send("incr count\r\n" + command + "multi\r\nset a 1\r\n" + command)
		c.exchange("exec;exists a", ":", expected, "+OK", "+QUEUED", expected, "-EXECABORT", ":0")
	}
	c.send(encodeCommand("WATCH", largest+"x"))
	c.exchange("multi;set a 1;exec", "-ERR", "+OK", "+QUEUED", "-EXECABORT")
}

func TestCommandWithoutMemoryRefusesRestOfPipeline(t *testing.T) {
	pool := quota.NewPool(1 << 20)
	others := quota.Charge{Pool: pool}
	others.Add(1 << 20)
	c := newFixture(t, Options{RequestPool: pool}).dial()
	c.send("incr count\r\n" + encodeCommand("set", "data", strings.Repeat("x", 1<<20)) + "incr count\r\n")
	c.expectLines(":1", "-OVERLOADED", "-OVERLOADED")
	c.exchange("incr count", ":2")
	c.send("multi\r\n" + strings.Repeat(encodeCommand("set", "data", strings.Repeat("x", 50_000)), 10) + "exec\r\nincr count\r\n")
	c.expectLines(append(make([]string, 11), "-EXECABORT", "-OVERLOADED")...)
}

func TestShutdownAnswersWholePipeline(t *testing.T) {
	f := newFixture(t, Options{})
	started := make(chan struct{})
	f.executor.setIntercept(func(*wire.Operation) *wire.Result {
		close(started)
		for !f.server.isStopping.Load() {
			time.Sleep(time.Millisecond)
		}
		return nil
	})
	c := f.dial()
	c.send("incr a\r\n" + strings.Repeat(encodeCommand("set", "b", strings.Repeat("x", baseBufferBytes)), 3))
	<-started
	requireNoError(t, f.server.Shutdown(t.Context()))
	c.expectLines(":1", "-UNAVAILABLE", "-UNAVAILABLE", "-UNAVAILABLE")
	c.expectClosed()
}

func TestClientThatSendsBeforeItReadsGetsEveryReply(t *testing.T) {
	const commandCount = 16_000
	key := strings.Repeat("k", 1000)
	for name, test := range map[string]struct {
		requestBytes int64
		prefix       string
		isRefused    bool
	}{
		"commands fit":              {64 << 20, "select 0", false},
		"commands of an action fit": {64 << 20, "kvgate.action id", false},
		"commands do not fit":       {1 << 20, "select 0", true},
	} {
		t.Run(name, func(t *testing.T) {
			requests := quota.NewPool(test.requestBytes)
			f := newFixture(t, Options{RequestPool: requests, ResponsePool: quota.NewPool(8 << 20)})
			c := f.dial()
			requireNoError(t, c.Conn.(*net.TCPConn).SetWriteBuffer(64<<10))
			c.exchange(test.prefix+";set "+key+" "+strings.Repeat("v", 4000), "+OK", "+OK")
			c.send(strings.Repeat(encodeCommand("get", key), commandCount) + "incr count\r\n")
			refusedCount := 0
			for range commandCount {
				if line := c.expectLines("")[0]; strings.HasPrefix(line, "-OVERLOADED") {
					refusedCount++
				} else {
					c.expectLines("vvvv")
				}
			}
			if last := c.expectLines("")[0]; (refusedCount > 0) != test.isRefused || (last != ":1") != test.isRefused {
				t.Errorf("refused_count=%d and the last reply is %q, expected is_refused=%t", refusedCount, last, test.isRefused)
			}
			requireNoError(t, c.Close())
			waitUntil(t, "the commands' memory is released", func() bool { return requests.Used() == 0 })
		})
	}
}

func TestManyUnknownOutcomesDoNotCloseConnection(t *testing.T) {
	for _, format := range []string{"select 0;set %d 1;", "kvgate.action %[1]d;set %[1]d 1;"} {
		f := newFixture(t, Options{OrdersByPartition: true})
		f.executor.setIntercept(func(operation *wire.Operation) *wire.Result { return wire.NewUnanswered(operation, "no quorum") })
		c, isRefused := f.dial(), false
		for count := 0; !isRefused; {
			if count > 3*maxUnresolvedWrites {
				t.Fatalf("unresolved_count=%d, expected a refusal", count)
			}
			var commands strings.Builder
			for range 64 {
				fmt.Fprintf(&commands, format, count)
				count++
			}
			lines := c.exchange(commands.String(), slices.Repeat([]string{"+OK", "-"}, 64)...)
			isRefused = strings.HasPrefix(lines[len(lines)-1], "-UNAVAILABLE")
		}
		f.executor.setIntercept(nil)
		c.exchange(fmt.Sprintf(format, -1), "+OK", "+OK")
	}
}

func TestPipelineOfClosedConnectionStops(t *testing.T) {
	f := newFixture(t, Options{})
	c := f.dial()
	var commands strings.Builder
	for index := range 700 {
		fmt.Fprintf(&commands, "incr %d\r\n", index)
	}
	executedCount := 0
	f.executor.setIntercept(func(*wire.Operation) *wire.Result {
		if executedCount++; executedCount == 1 {
			_ = c.Close()
		}
		time.Sleep(time.Millisecond)
		return nil
	})
	c.send(commands.String())
	waitUntil(t, "the session has ended", func() bool { return f.server.stats.connectionCount.Load() == 1 && f.server.countConnections() == 0 })
	if f.executor.setIntercept(nil); executedCount == 700 {
		t.Errorf("executed_count=%d, expected the pipeline to stop", executedCount)
	}
}

func TestShutdownRefusesRestOfLongPipeline(t *testing.T) {
	runWithActions(t, func(t *testing.T, _ *priorityExecutor, server *Server) {
		const commandCount = 2 * int(drainTimeout/roundTripTime)
		c := connectThroughPipe(t, server)
		// A request ID gives each write a round trip of its own.
		c.send("kvgate.action id\r\n" + strings.Repeat("kvgate.once id set a 1\r\n", commandCount))
		synctest.Wait()
		stopped := make(chan error)
		go func() { stopped <- server.Shutdown(t.Context()) }()
		lines := c.expectLines(make([]string, 1+commandCount)...)
		if !strings.HasPrefix(lines[commandCount/2], "+OK") || !strings.HasPrefix(lines[commandCount/2+2], "-UNAVAILABLE") {
			t.Errorf("replies=%q, expected refusals after %s", lines[commandCount/2:][:3], drainTimeout)
		}
		requireNoError(t, <-stopped)
	})
}

func TestUnauthenticatedClientGetsNoReadAhead(t *testing.T) {
	requests := quota.NewPool(64 << 20)
	f := newFixture(t, Options{RequestPool: requests, ResponsePool: quota.NewPool(1 << 20), CheckPassword: func([]byte) bool { return false }})
	c := f.dial()
	requireNoError(t, c.SetWriteDeadline(time.Now().Add(deadlockDelay)))
	// The write times out once the sidecar stops reading.
	_, _ = c.Write([]byte(strings.Repeat("a\n", 16<<20)))
	if usedBytes := requests.Used(); usedBytes != 0 {
		t.Errorf("request_bytes=%d, expected 0", usedBytes)
	}
}
