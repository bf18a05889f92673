package resp

import (
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

var largeWrite = encodeCommand("set", "blob", strings.Repeat("x", 6000))

// runWithSlowSender provides a client without socket buffers, so each reply that it has not read is backlog.
func runWithSlowSender(t *testing.T, refusesFirstRequest bool, run func(*testing.T, *Server, *testClient)) {
	synctest.Test(t, func(t *testing.T) {
		executor := &firstRefusalExecutor{}
		if !refusesFirstRequest {
			executor.requestCount.Add(1)
		}
		server := NewServer(executor, Options{})
		defer server.Close()
		run(t, server, connectThroughPipe(t, server))
	})
}

func TestClientThatIsStillSendingIsNotStalled(t *testing.T) {
	runWithSlowSender(t, false, func(_ *testing.T, server *Server, c *testClient) {
		for range 10 {
			c.send("set a 1\r\n")
			time.Sleep(server.options.StallTimeout / 2)
		}
		c.expectLines(slices.Repeat([]string{"+OK"}, 10)...)
		c.send("set a 1\r\n")
		time.Sleep(server.options.StallTimeout + time.Second)
		c.expectClosed()
	})
}

func TestEvictionLetsClientFinishSending(t *testing.T) {
	for _, readsAfterSending := range []bool{true, false} {
		runWithSlowSender(t, false, func(t *testing.T, server *Server, c *testClient) {
			var evicted *writer
			for open := range server.sessions {
				evicted = &open.writer
			}
			c.send(encodeCommand("echo", strings.Repeat("x", 2*unchargedResultBytes)))
			time.Sleep(time.Minute / 4)
			c.send("set a 1\r\n")
			synctest.Wait()
			evicted.evictIfSlow(time.Now())
			if synctest.Wait(); evicted.hasCapacity() {
				t.Error("the connection has capacity, expected it to stop executing commands")
			}
			if readsAfterSending {
				c.expectLines("$", "xxx", "+OK")
				c.exchange("set a 1", "+OK")
			} else {
				time.Sleep(deadlockDelay)
				evicted.evictIfSlow(time.Now())
				synctest.Wait()
				c.expectClosed()
			}
			time.Sleep(memoryPollInterval)
		})
	}
}

func TestShutdownAnswersPipelineOfSlowSender(t *testing.T) {
	runWithSlowSender(t, false, func(t *testing.T, server *Server, c *testClient) {
		const commandCount = 400
		c.send(largeWrite)
		synctest.Wait()
		stopped := make(chan error)
		go func() { stopped <- server.Shutdown(t.Context()) }()
		for range commandCount {
			time.Sleep(2 * maxInputGap)
			c.send(largeWrite)
		}
		c.expectLines("+OK")
		c.expectLines(slices.Repeat([]string{"-UNAVAILABLE"}, commandCount)...)
		c.expectClosed()
		requireNoError(t, <-stopped)
	})
}

func TestLargeCommandAfterShortRefusedInputIsRefused(t *testing.T) {
	runWithSlowSender(t, true, func(_ *testing.T, _ *Server, c *testClient) {
		for _, part := range []string{"set data 1\r\n", largeWrite, "set ready 1\r\n"} {
			c.send(part)
			time.Sleep(maxInputGap / 2)
		}
		c.expectLines("-OVERLOADED", "-OVERLOADED", "-OVERLOADED")
		time.Sleep(maxInputGap)
		c.send(largeWrite)
		c.expectLines("+OK")
	})
}

func TestRefusalsEndOnBusySharedConnection(t *testing.T) {
	for _, command := range []string{"set a 1\r\n", largeWrite, strings.Repeat(largeWrite, 3)} {
		runWithSlowSender(t, true, func(t *testing.T, _ *Server, c *testClient) {
			const interval = time.Millisecond
			for range 2 * maxTotalInputGap / interval {
				c.send(command)
				time.Sleep(interval)
			}
			replyCount := int(2*maxTotalInputGap/interval) * strings.Count(command, "set")
			lines := c.expectLines(make([]string, replyCount)...)
			if refusedCount := slices.Index(lines, "+OK"); refusedCount < 1 || refusedCount > replyCount*6/10 {
				t.Errorf("refused_count=%d of %d, expected refusals for at most %s", refusedCount, replyCount, maxTotalInputGap)
			}
		})
	}
}
