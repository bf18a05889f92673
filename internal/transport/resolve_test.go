package transport

import (
	"net"
	"testing"
)

func TestDialsOfANameSpreadOverItsAddresses(t *testing.T) {
	var resolved []string
	for range 2 {
		listener, err := TCP.Listen("127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		defer listener.Close()
		resolved = append(resolved, listener.Addr().String())
	}
	// The name leads to its first address. All dials select the same one with a probability of 2^-63.
	isReached := map[string]bool{}
	for range 64 {
		conn, err := dialRandomAddress(t.Context(), &net.Dialer{}, resolved[0], resolved)
		if err != nil {
			t.Fatal(err)
		}
		isReached[conn.RemoteAddr().String()] = true
		_ = conn.Close()
	}
	if len(isReached) != len(resolved) {
		t.Errorf("reached=%v, expected each of %v", isReached, resolved)
	}
}
