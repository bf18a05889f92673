package connlimit

import "net"

// MarkAuthenticated exempts conn from its listener's limit on unauthenticated connections, if it has one.
func MarkAuthenticated(conn net.Conn) {
	if limited, ok := conn.(interface{ MarkAuthenticated() }); ok {
		limited.MarkAuthenticated()
	}
}
