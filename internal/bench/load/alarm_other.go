//go:build !linux

package load

import "time"

// pollerAlarm does nothing here: the timeout of kqueue is in nanoseconds.
type pollerAlarm struct{}

func newPollerAlarm() (*pollerAlarm, error) { return &pollerAlarm{}, nil }

func (*pollerAlarm) setDelay(time.Duration) {}

func (*pollerAlarm) close() {}
