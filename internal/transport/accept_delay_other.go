//go:build !linux

package transport

import (
	"net"
	"time"
)

func measureAcceptDelay(net.Conn) time.Duration { return 0 }
