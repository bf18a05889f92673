package eventloop

import (
	"errors"
	"os"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// epollInstance is an epoll descriptor on which no system call blocks.
type epollInstance struct {
	file *os.File
	raw  syscall.RawConn
	// descriptor is that of file. Unlike raw it does not keep the file open.
	descriptor int
}

// newEpollInstance adds the instance to the runtime's poller if isAwaited is set.
func newEpollInstance(isAwaited bool) (epollInstance, error) {
	descriptor, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return epollInstance{}, os.NewSyscallError("epoll_create1", err)
	}
	// os.NewFile registers only a non-blocking descriptor.
	if err := unix.SetNonblock(descriptor, isAwaited); err != nil {
		return epollInstance{}, errors.Join(os.NewSyscallError("fcntl", err), unix.Close(descriptor))
	}
	instance := epollInstance{file: os.NewFile(uintptr(descriptor), "epoll"), descriptor: descriptor}
	instance.raw, _ = instance.file.SyscallConn() // It fails only for a nil file.
	return instance, nil
}

// controlDescriptor adds, modifies or deletes a descriptor. Adding or modifying it causes an event if it is ready.
// The instance must stay open during the call.
func (e epollInstance) controlDescriptor(operation, descriptor int, events uint32) error {
	event := unix.EpollEvent{Events: events, Fd: int32(descriptor)}
	_, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_CTL, uintptr(e.descriptor), uintptr(operation), uintptr(descriptor),
		uintptr(unsafe.Pointer(&event)), 0, 0)
	if errno == 0 {
		return nil
	}
	return os.NewSyscallError("epoll_ctl", errno)
}

// pollEvents fills a prefix of events without waiting, and returns its length.
func pollEvents(instance uintptr, events []unix.EpollEvent) int {
	count, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, instance, uintptr(unsafe.Pointer(&events[0])), uintptr(len(events)), 0, 0, 0)
	if errno != 0 {
		return 0
	}
	return int(count)
}
