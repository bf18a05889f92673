package eventloop

import (
	"os"
	"runtime"
	"sync"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// GetIdleWaiter returns the process's quota.IdleWaiter, or nil if it cannot be opened.
var GetIdleWaiter = sync.OnceValue(func() func() {
	descriptor, err := unix.Eventfd(0, unix.EFD_CLOEXEC|unix.EFD_NONBLOCK)
	if err != nil {
		return nil
	}
	raw, _ := os.NewFile(uintptr(descriptor), "eventfd").SyscallConn() // It fails only for a nil file.
	return (&idleWaiter{raw: raw}).waitForIdle
})

// idleWaiter waits for an event of its own in the runtime's poller. The runtime polls only when a processor has no
// goroutine to run, or after 10 ms, and then wakes the readers of all ready sockets together with the waiter.
type idleWaiter struct {
	raw     syscall.RawConn
	yielder yielder
}

func (w *idleWaiter) waitForIdle() {
	// The goroutines that the caller has woken run first.
	runtime.Gosched()
	w.yielder.tryYield()
	isWritten := false
	// The file is never closed and has no deadline. Each write is an edge, so the counter needs no read.
	_ = w.raw.Read(func(descriptor uintptr) bool {
		if isWritten {
			return true
		}
		increment := uint64(1)
		_, _ = unix.RawSyscallNoError(unix.SYS_WRITE, descriptor, uintptr(unsafe.Pointer(&increment)), unsafe.Sizeof(increment))
		isWritten = true
		return false
	})
}
