//go:build !unix

package resp

import "net"

// immediateWriter writes nothing on this platform, so all output goes through the writer's goroutine.
type immediateWriter struct{}

func (*immediateWriter) attach(net.Conn) {}

func (*immediateWriter) tryWrite([]byte) int { return 0 }
