package load

import (
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// pollerAlarm makes a timer of an idle process fire on time. The runtime waits for timers in epoll_wait, whose
// timeout is in whole milliseconds, and an action's latency includes its late start. The alarm is a timerfd
// that ends that wait. Nothing reads it, since the poller is edge-triggered.
type pollerAlarm struct {
	descriptor int
	file       *os.File
}

func newPollerAlarm() (*pollerAlarm, error) {
	descriptor, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("timerfd_create", err)
	}
	// NewFile adds a non-blocking descriptor to the poller.
	return &pollerAlarm{descriptor, os.NewFile(uintptr(descriptor), "timerfd")}, nil
}

// setDelay must follow the setting of a timer to delay.
func (a *pollerAlarm) setDelay(delay time.Duration) {
	if delay < time.Millisecond {
		// The responses to the previous action wake the poller, and at high rates the alarm would cost 5% of the generator's CPU.
		return
	}
	// It fails only for invalid arguments.
	_ = unix.TimerfdSettime(a.descriptor, 0, &unix.ItimerSpec{Value: unix.NsecToTimespec(int64(delay))}, nil)
}

func (a *pollerAlarm) close() { _ = a.file.Close() }
