package netproxy

import (
	"fmt"
	"net"
	"slices"

	"github.com/prometheus/procfs"
)

// FindDialer returns the name of the process, among pidsByName, that opened the accepted IPv4
// connection. It returns "" if there is none, or without /proc.
func FindDialer(accepted net.Conn, pidsByName map[string]int) string {
	filesystem, err := procfs.NewDefaultFS()
	if err != nil {
		return ""
	}
	dialerPort, listenerPort := uint64(accepted.RemoteAddr().(*net.TCPAddr).Port), uint64(accepted.LocalAddr().(*net.TCPAddr).Port)
	// The kernel may skip a socket while others open and close, so one listing is not conclusive.
	const maxListingCount = 3
	for range maxListingCount {
		sockets, _ := filesystem.NetTCP() //nolint:staticcheck // The alternative, netlink, needs another dependency.
		for _, socket := range sockets {
			if socket.LocalPort == dialerPort && socket.RemPort == listenerPort && socket.Inode != 0 {
				return findSocketOwner(socket.Inode, pidsByName)
			}
		}
	}
	return ""
}

func findSocketOwner(inode uint64, pidsByName map[string]int) string {
	for name, pid := range pidsByName {
		if process, err := procfs.NewProc(pid); err == nil {
			if targets, _ := process.FileDescriptorTargets(); slices.Contains(targets, fmt.Sprintf("socket:[%d]", inode)) {
				return name
			}
		}
	}
	return ""
}
