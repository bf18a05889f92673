//go:build !linux

package load

import "time"

// pollerTimer does nothing here: the timeout of kqueue is in nanoseconds.
type pollerTimer struct{}

func newPollerTimer() (*pollerTimer, error) { return &pollerTimer{}, nil }

func (*pollerTimer) setDelay(time.Duration) {}

func (*pollerTimer) close() {}
