package resend

import (
	"os"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// A hangupMonitor asks the kernel which clients have closed their connections, whether or not their sessions have run
// since. It is safe for concurrent use.
type hangupMonitor struct {
	// epoll is level-triggered, so a socket is reported until it is closed.
	epoll int
}

func newHangupMonitor() (*hangupMonitor, error) {
	descriptor, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("epoll_create1", err)
	}
	return &hangupMonitor{epoll: descriptor}, nil
}

func (m *hangupMonitor) addSocket(socket syscall.RawConn, id int32) (err error) {
	// Control fails only for a socket that is closed, whose session is ending.
	_ = socket.Control(func(descriptor uintptr) {
		event := unix.EpollEvent{Events: unix.EPOLLRDHUP, Fd: id}
		err = os.NewSyscallError("epoll_ctl", unix.EpollCtl(m.epoll, unix.EPOLL_CTL_ADD, int(descriptor), &event))
	})
	return err
}

// listHangups returns the IDs of the sockets whose clients have closed or reset them. It does not block.
func (m *hangupMonitor) listHangups() (ids []int32) {
	var initial [16]unix.EpollEvent
	for events := initial[:]; ; events = make([]unix.EpollEvent, 4*len(events)) {
		// Without a timeout, the call fails only for invalid arguments. A raw call does not wake the runtime's monitor thread.
		result, _, _ := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(m.epoll), uintptr(unsafe.Pointer(&events[0])), uintptr(len(events)), 0, 0, 0)
		if count := int(result); count < len(events) {
			for _, event := range events[:max(count, 0)] {
				ids = append(ids, event.Fd)
			}
			return ids
		}
	}
}

// getSocketState does not block. A socket that the sidecar has closed counts as reset.
func getSocketState(socket syscall.RawConn) socketState {
	state := socketState{isReset: true}
	_ = socket.Control(func(descriptor uintptr) {
		polled := []unix.PollFd{{Fd: int32(descriptor), Events: unix.POLLIN | unix.POLLRDHUP}}
		for err := error(unix.EINTR); err == unix.EINTR; { //nolint:errorlint // System calls return a bare Errno.
			_, err = unix.Poll(polled, 0)
		}
		unacknowledgedBytes, _ := unix.IoctlGetUint32(int(descriptor), unix.SIOCOUTQ)
		state.isReset = polled[0].Revents&(unix.POLLHUP|unix.POLLERR) != 0
		state.isClosedByClient = polled[0].Revents&unix.POLLRDHUP != 0
		state.hasUnreadInput = polled[0].Revents&unix.POLLIN != 0
		state.hasUnacknowledgedOutput = unacknowledgedBytes > 0
	})
	return state
}

func acknowledgeInput(socket syscall.RawConn) (roundTripTime time.Duration) {
	// These calls fail only for a socket that is closed or not TCP.
	_ = socket.Control(func(descriptor uintptr) {
		_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_QUICKACK, 1)
		if info, err := unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			roundTripTime = time.Duration(min(info.Min_rtt, info.Rtt)) * time.Microsecond
		}
	})
	return roundTripTime
}
