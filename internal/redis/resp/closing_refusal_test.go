package resp

import (
	"bufio"
	"errors"
	"io"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// halfClosingConn records the half-close that a net.Pipe lacks.
type halfClosingConn struct {
	net.Conn
	isWriteClosed atomic.Bool
}

func (c *halfClosingConn) CloseWrite() error {
	c.isWriteClosed.Store(true)
	return nil
}

func TestClosingConnectionAnswersClientThatKeepsSending(t *testing.T) {
	runWithSlowSender(t, false, func(t *testing.T, server *Server, _ *testClient) {
		local, remote := net.Pipe()
		c, served := &testClient{t, local, bufio.NewReader(local)}, &halfClosingConn{Conn: remote}
		server.startSession(served)
		const interval = 50 * time.Millisecond
		const refusedCount = int(drainTimeout/interval) - 1
		c.send(largeWrite)
		c.expectLines("+OK")
		synctest.Wait()
		stopped, startedAt := make(chan error, 1), time.Now()
		go func() { stopped <- server.Shutdown(t.Context()) }()
		sent := make(chan error, 1)
		go func() {
			var err error
			for range 2 * refusedCount {
				time.Sleep(interval)
				_, writeErr := io.WriteString(c.Conn, largeWrite)
				err = errors.Join(err, writeErr)
			}
			sent <- err
		}()
		var maxLatency time.Duration
		for index := range refusedCount {
			c.expectLines("-UNAVAILABLE")
			maxLatency = max(maxLatency, time.Since(startedAt)-time.Duration(index+1)*interval)
		}
		if maxLatency > 2*maxClosingGap {
			t.Errorf("max_latency=%s, expected at most %s", maxLatency, 2*maxClosingGap)
		}
		c.expectLines(abortLine)
		if synctest.Wait(); !served.isWriteClosed.Load() {
			t.Error("the sidecar has not closed its side after the last line")
		}
		// A client that is still sending its pipeline would send all of it again after an error.
		requireNoError(t, <-sent)
		requireNoError(t, c.Close())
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
