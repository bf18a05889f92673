package transport

import (
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// activityTimeout is short enough that a dead peer is still detected after deadPeerTimeout.
const activityTimeout = deadPeerTimeout * 2 / 3

// An activityTracker suspends TCP_USER_TIMEOUT while a connection is in use. That option also ends a connection whose peer is
// alive and sending, but keeps its receive window closed until it has sent everything.
type activityTracker struct {
	socket descriptorController

	mutex    sync.Mutex
	activeAt time.Time
	// timer is nil unless the option is suspended.
	timer *time.Timer
}

// RecordActivity keeps the kernel from ending the connection during the next activityTimeout.
func (a *activityTracker) RecordActivity() {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.activeAt = time.Now(); a.timer != nil {
		return
	}
	// Control fails only for a closed socket.
	if a.socket.Control(func(descriptor uintptr) {
		_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, 0)
	}) == nil {
		a.timer = time.AfterFunc(activityTimeout, a.resumeIfIdle)
	}
}

func (a *activityTracker) resumeIfIdle() {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if remaining := activityTimeout - time.Since(a.activeAt); remaining > 0 && a.timer != nil {
		a.timer.Reset(remaining)
		return
	}
	a.timer = nil
	_ = a.socket.Control(setUserTimeout)
}

func (a *activityTracker) stopTimer() {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.timer != nil {
		a.timer.Stop()
		a.timer = nil
	}
}
