//go:build !linux

package resend

import (
	"syscall"
	"time"
)

// A hangupMonitor reports nothing on this system, so a lost pipeline is known only once it is overdue or its session has failed.
type hangupMonitor struct{}

func newHangupMonitor() (*hangupMonitor, error) { return &hangupMonitor{}, nil }

func (*hangupMonitor) addSocket(syscall.RawConn, int32) error { return nil }

func (*hangupMonitor) listHangups() []int32 { return nil }

func getSocketState(syscall.RawConn) socketState { return socketState{isClosedByClient: true} }

func acknowledgeInput(syscall.RawConn) time.Duration { return 0 }
