package netproxy

import (
	"errors"
	"io"
	"net"
	"os"
	"runtime"
	"testing"
	"time"
)

func listenOnLoopback(t *testing.T) net.Listener {
	listener, err := net.Listen("tcp4", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = listener.Close() })
	return listener
}

func TestRuleAppliesToTheIdentifiedDialer(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("FindDialer needs /proc")
	}
	server, front := listenOnLoopback(t), listenOnLoopback(t)
	go func() {
		if conn, err := server.Accept(); err == nil {
			defer conn.Close()
			_, _ = io.Copy(conn, conn)
		}
	}()
	proxy := New(func(conn net.Conn) string { return FindDialer(conn, map[string]int{"test": os.Getpid()}) })
	defer proxy.Close()
	proxy.ForwardListener(front, "echo", server.Addr().String())
	conn, err := net.Dial("tcp4", front.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	exchangeByte := func(sent byte, impairment Impairment, timeout time.Duration) (byte, error) {
		proxy.SetRule(func(sender, receiver string) Impairment {
			if sender == "echo" && receiver == "test" {
				return impairment
			}
			return Impairment{}
		})
		buffer := []byte{sent}
		_, writeErr := conn.Write(buffer)
		_ = conn.SetReadDeadline(time.Now().Add(timeout))
		_, err := conn.Read(buffer)
		return buffer[0], errors.Join(writeErr, err)
	}
	const delay = 50 * time.Millisecond
	startedAt := time.Now()
	if received, err := exchangeByte(1, Impairment{Delay: delay}, time.Minute); received != 1 || err != nil || time.Since(startedAt) < delay {
		t.Fatalf("received=%d, err=%v after %s; expected 1 after at least %s", received, err, time.Since(startedAt), delay)
	}
	for index, impairment := range []Impairment{{IsBlocked: true}, {LossRatio: 1}} {
		if _, err := exchangeByte(byte(2+index), impairment, delay); !errors.Is(err, os.ErrDeadlineExceeded) {
			t.Fatalf("impairment=%+v: err=%v, expected a timeout", impairment, err)
		}
	}
	for expected := byte(2); expected <= 4; expected++ {
		if received, err := exchangeByte(expected+2, Impairment{}, time.Minute); received != expected || err != nil {
			t.Fatalf("received=%d, err=%v; expected %d", received, err, expected)
		}
	}
}
