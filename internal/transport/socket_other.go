//go:build !linux

package transport

import (
	"errors"
	"net"
	"syscall"
	"time"
)

// rawSocket exists only on Linux. Elsewhere socket uses the net.Conn, and its rawSocket is nil.
type rawSocket struct{}

func setDeadPeerTimeout(string, string, syscall.RawConn) error { return nil }

func newRawSocket(net.Conn, bool) *rawSocket { return nil }

func (*rawSocket) attachToLoop() error { return nil }

func (*rawSocket) leaveLoop() {}

func (*rawSocket) delayAcks() {}

func (*rawSocket) tryWrite([]byte) int { return 0 }

func (*rawSocket) readLoop(func([]byte, time.Time) error) error { return errors.ErrUnsupported }
