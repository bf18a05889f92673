package transport

import (
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sys/unix"
)

func TestActivitySuspendsUserTimeout(t *testing.T) {
	listener, err := TCP.Listen("127.0.0.1:0")
	requireError(t, err, nil)
	defer listener.Close()
	client, err := TCP.Dial(t.Context(), listener.Addr().String())
	requireError(t, err, nil)
	defer client.Close()
	accepted, err := AddTimestamps(listener).Accept()
	requireError(t, err, nil)
	synctest.Test(t, func(t *testing.T) {
		conn := accepted.(*timestampConn)
		defer conn.Close()
		getUserTimeout := func() time.Duration {
			var timeoutMillis int
			requireError(t, conn.socket.Control(func(descriptor uintptr) {
				timeoutMillis, _ = unix.GetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT)
			}), nil)
			return time.Duration(timeoutMillis) * time.Millisecond
		}
		for range 2 {
			for range 5 {
				conn.RecordActivity()
				time.Sleep(activityTimeout - time.Second)
				requireEqual(t, "active_user_timeout", getUserTimeout(), 0)
			}
			time.Sleep(2 * time.Second)
			requireEqual(t, "idle_user_timeout", getUserTimeout(), deadPeerTimeout)
		}
	})
}
