//go:build !linux

package eventloop

import "net"

type poller struct{}

// Wrap returns conn, because loops exist only on Linux.
func (*Group) Wrap(conn net.Conn) net.Conn { return conn }
