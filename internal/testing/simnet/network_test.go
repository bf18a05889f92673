package simnet

import (
	"context"
	"errors"
	"io"
	"net"
	"os"
	"slices"
	"syscall"
	"testing"
	"testing/synctest"
	"time"
)

// pair is a connection from host "a" to host "b".
type pair struct {
	*Network
	listener       net.Listener
	client, server net.Conn
}

func runWithPair(t *testing.T, seed uint64, test func(*testing.T, pair)) {
	synctest.Test(t, func(t *testing.T) {
		network := New(seed)
		listener, err := network.Host("b").Listen("b:1")
		requireError(t, err, nil)
		client, err := network.Host("a").Dial(t.Context(), "b:1")
		requireError(t, err, nil)
		server, err := listener.Accept()
		requireError(t, err, nil)
		test(t, pair{network, listener, client, server})
	})
}

func requireError(t *testing.T, err, expected error) {
	t.Helper()
	if !errors.Is(err, expected) {
		t.Fatalf("error=%v, expected %v", err, expected)
	}
}

func writeText(conn net.Conn, text string) error {
	_, err := io.WriteString(conn, text)
	return err
}

// requireRead reads for up to 1 s, and requires expectedText followed by expectedErr.
func requireRead(t *testing.T, conn net.Conn, expectedText string, expectedErr error) {
	t.Helper()
	requireError(t, conn.SetReadDeadline(time.Now().Add(time.Second)), nil)
	text, err := io.ReadAll(conn)
	if string(text) != expectedText || !errors.Is(err, expectedErr) {
		t.Fatalf("text=%q error=%v, expected %q and %v", text, err, expectedText, expectedErr)
	}
}

func dialWithTimeout(t *testing.T, host *Host) error {
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	_, err := host.Dial(ctx, "b:1")
	return err
}

func TestCloseDeliversDataThenEOF(t *testing.T) {
	runWithPair(t, 1, func(t *testing.T, p pair) {
		p.SetLatency(time.Millisecond, 100*time.Millisecond)
		for _, digit := range "0123456789" {
			requireError(t, writeText(p.client, string(digit)), nil)
		}
		requireError(t, p.client.Close(), nil)
		requireRead(t, p.server, "0123456789", nil)
		requireError(t, writeText(p.client, "x"), net.ErrClosed)
		requireError(t, writeText(p.server, "x"), nil)
		time.Sleep(time.Second)
		requireError(t, writeText(p.server, "x"), syscall.ECONNRESET)
	})
}

func TestLatencyIsBoundedAndSeeded(t *testing.T) {
	measureLatencies := func(seed uint64) (latencies []time.Duration) {
		runWithPair(t, seed, func(t *testing.T, p pair) {
			p.SetLinkLatency("a", "b", 10*time.Millisecond, 5*time.Millisecond)
			for range 20 {
				start := time.Now()
				requireError(t, writeText(p.client, "x"), nil)
				_, err := p.server.Read(make([]byte, 1))
				requireError(t, err, nil)
				latencies = append(latencies, time.Since(start))
			}
		})
		return latencies
	}
	latencies := measureLatencies(1)
	if slices.Min(latencies) < 10*time.Millisecond || slices.Max(latencies) > 15*time.Millisecond {
		t.Errorf("latencies=%v, expected 10 to 15 ms", latencies)
	}
	if !slices.Equal(latencies, measureLatencies(1)) || slices.Equal(latencies, measureLatencies(2)) {
		t.Error("the latencies are not a function of the seed")
	}
}

func TestBlockHoldsOneDirectionUntilUnblock(t *testing.T) {
	runWithPair(t, 1, func(t *testing.T, p pair) {
		requireError(t, writeText(p.client, "arrived"), nil)
		p.Block("a", "b")
		requireError(t, errors.Join(writeText(p.client, "held"), writeText(p.server, "reverse")), nil)
		requireRead(t, p.server, "arrived", os.ErrDeadlineExceeded)
		requireRead(t, p.client, "reverse", os.ErrDeadlineExceeded)
		requireError(t, dialWithTimeout(t, p.Host("a")), context.DeadlineExceeded)
		time.AfterFunc(time.Millisecond, func() { p.Unblock("a", "b") })
		requireError(t, dialWithTimeout(t, p.Host("a")), nil)
		requireRead(t, p.server, "held", os.ErrDeadlineExceeded)
	})
}

func TestPauseAndIsolateHoldBothDirections(t *testing.T) {
	for _, test := range []struct {
		inject, revert func(*Network, string)
		dialErr        error
	}{
		{(*Network).Pause, (*Network).Resume, nil},
		{(*Network).Isolate, (*Network).Reconnect, context.DeadlineExceeded},
		{(*Network).Isolate, func(n *Network, _ string) { n.Heal() }, context.DeadlineExceeded},
	} {
		runWithPair(t, 1, func(t *testing.T, p pair) {
			test.inject(p.Network, "b")
			requireError(t, dialWithTimeout(t, p.Host("a")), test.dialErr)
			requireError(t, errors.Join(writeText(p.client, "request"), writeText(p.server, "response")), nil)
			requireRead(t, p.server, "", os.ErrDeadlineExceeded)
			requireRead(t, p.client, "", os.ErrDeadlineExceeded)
			test.revert(p.Network, "b")
			requireRead(t, p.server, "request", os.ErrDeadlineExceeded)
			requireRead(t, p.client, "response", os.ErrDeadlineExceeded)
		})
	}
}

func TestWriterBlocksOnFullBuffer(t *testing.T) {
	runWithPair(t, 1, func(t *testing.T, p pair) {
		requireError(t, p.client.SetDeadline(time.Now().Add(time.Second)), nil)
		size, err := p.client.Write(make([]byte, BufferBytes+1))
		if size != BufferBytes || !errors.Is(err, os.ErrDeadlineExceeded) {
			t.Fatalf("size=%d error=%v, expected a timeout after %d bytes", size, err, BufferBytes)
		}
		requireError(t, p.client.SetWriteDeadline(time.Time{}), nil)
		time.AfterFunc(time.Second, func() { _, _ = p.server.Read(make([]byte, 1)) })
		requireError(t, writeText(p.client, "x"), nil)
		time.AfterFunc(time.Second, func() { _ = p.server.Close() })
		requireError(t, writeText(p.client, "x"), syscall.ECONNRESET)
	})
}

func TestResetBreaksBothEnds(t *testing.T) {
	runWithPair(t, 1, func(t *testing.T, p pair) {
		p.SetLatency(time.Millisecond, 0)
		requireError(t, writeText(p.client, "lost"), nil)
		p.ResetConnections("b", "a")
		requireRead(t, p.server, "", syscall.ECONNRESET)
		requireError(t, writeText(p.client, "x"), syscall.ECONNRESET)
	})
}

func TestCrashDisablesOldHandle(t *testing.T) {
	runWithPair(t, 1, func(t *testing.T, p pair) {
		oldHost := p.Host("b")
		_, err := oldHost.Listen(":1")
		requireError(t, err, syscall.EADDRINUSE)
		requireError(t, writeText(p.server, "last"), nil)
		p.Crash("b")
		requireRead(t, p.client, "last", syscall.ECONNRESET)
		requireError(t, dialWithTimeout(t, p.Host("a")), syscall.ECONNREFUSED)
		_, err = p.Host("b").Listen("b:1")
		requireError(t, err, nil)

		requireError(t, writeText(p.server, "x"), net.ErrClosed)
		requireError(t, dialWithTimeout(t, oldHost), syscall.ENETDOWN)
		_, err = oldHost.Listen("b:2")
		requireError(t, err, syscall.ENETDOWN)
		_, err = p.listener.Accept()
		requireError(t, err, net.ErrClosed)
		requireError(t, p.listener.Close(), net.ErrClosed)
		requireError(t, dialWithTimeout(t, p.Host("a")), nil)
	})
}

func TestSilentCrashIsDetectedByRestartOrTimeout(t *testing.T) {
	for expected, endSilence := range map[error]func(pair){
		syscall.ECONNRESET: func(p pair) { p.Host("b") },
		syscall.ETIMEDOUT:  func(pair) { time.Sleep(DeadPeerTimeout) },
	} {
		runWithPair(t, 1, func(t *testing.T, p pair) {
			p.CrashSilently("b")
			requireError(t, writeText(p.client, "unacknowledged"), nil)
			requireRead(t, p.client, "", os.ErrDeadlineExceeded)
			requireError(t, dialWithTimeout(t, p.Host("a")), context.DeadlineExceeded)
			endSilence(p)
			requireRead(t, p.client, "", expected)
		})
	}
}
