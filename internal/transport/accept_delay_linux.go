package transport

import (
	"net"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// measureAcceptDelay returns how long conn, which has sent nothing yet, has waited in the kernel's accept queue, or 0.
func measureAcceptDelay(conn net.Conn) (delay time.Duration) {
	socket, ok := conn.(syscall.Conn)
	if !ok {
		return 0
	}
	if raw, err := socket.SyscallConn(); err == nil {
		_ = raw.Control(func(descriptor uintptr) {
			// Until the first write, the time since the last one counts from the socket's creation.
			if info, err := unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
				delay = time.Duration(info.Last_data_sent) * time.Millisecond
			}
		})
	}
	return delay
}
