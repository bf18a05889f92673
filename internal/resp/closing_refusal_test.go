package resp

import (
	"io"
	"testing"
	"testing/synctest"
	"time"
)

func TestClosingConnectionAnswersClientThatKeepsSending(t *testing.T) {
	runWithSlowSender(t, false, func(t *testing.T, server *Server, c *testClient) {
		const commandCount, interval = 100, 50 * time.Millisecond
		c.send(largeWrite)
		c.expectLines("+OK")
		synctest.Wait()
		stopped, startedAt := make(chan error, 1), time.Now()
		go func() { stopped <- server.Shutdown(t.Context()) }()
		go func() {
			for range commandCount {
				time.Sleep(interval)
				_, _ = io.WriteString(c.Conn, largeWrite) // A failure shows as a missing reply.
			}
		}()
		var maxLatency time.Duration
		for index := range commandCount {
			c.expectLines("-UNAVAILABLE")
			maxLatency = max(maxLatency, time.Since(startedAt)-time.Duration(index+1)*interval)
		}
		if maxLatency > 2*maxClosingGap {
			t.Errorf("max_latency=%s, expected at most %s", maxLatency, 2*maxClosingGap)
		}
		c.expectClosed()
		requireNoError(t, <-stopped)
	})
}

func TestClientThatWaitsForRepliesDoesNotExtendShutdown(t *testing.T) {
	runWithSlowSender(t, false, func(t *testing.T, server *Server, c *testClient) {
		c.send(largeWrite)
		c.expectLines("+OK")
		synctest.Wait()
		stopped := make(chan error, 1)
		go func() { stopped <- server.Shutdown(t.Context()) }()
		time.Sleep(time.Millisecond)
		c.send(largeWrite)
		c.expectLines("-UNAVAILABLE")
		if _, err := io.WriteString(c.Conn, largeWrite); err == nil {
			t.Error("the connection accepted a command after the refusal, expected it to be closed")
		}
		requireNoError(t, <-stopped)
	})
}
