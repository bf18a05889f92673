package load

import (
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// pollerTimer makes a runtime timer of an idle process fire on time. The runtime waits for timers in epoll_wait, whose
// timeout is in whole milliseconds, and an action's latency includes its late start. This is a timerfd
// that ends that wait. Nothing reads it, since the poller is edge-triggered.
type pollerTimer struct {
	descriptor int
	file       *os.File
}

func newPollerTimer() (*pollerTimer, error) {
	descriptor, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("timerfd_create", err)
	}
	// NewFile adds a non-blocking descriptor to the poller.
	return &pollerTimer{descriptor, os.NewFile(uintptr(descriptor), "timerfd")}, nil
}

// setDelay must follow the setting of a runtime timer to delay.
func (t *pollerTimer) setDelay(delay time.Duration) {
	if delay < time.Millisecond {
		// The responses to the previous action wake the poller, and at high rates the timerfd would cost 5% of the generator's CPU.
		return
	}
	// It fails only for invalid arguments.
	_ = unix.TimerfdSettime(t.descriptor, 0, &unix.ItimerSpec{Value: unix.NsecToTimespec(int64(delay))}, nil)
}

func (t *pollerTimer) close() { _ = t.file.Close() }
