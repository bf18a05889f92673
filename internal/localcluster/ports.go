package localcluster

import (
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"strconv"
	"time"
)

const (
	maxPort = 65535
	// firstAutomaticPort is above the default ports of kvgate and of most other servers.
	firstAutomaticPort        = 12000
	defaultFirstEphemeralPort = 32768
	portSearchAttemptCount    = 200
	// releaseTimeout covers the time that the kernel takes to release the ports and the lock of a
	// cluster that was just killed.
	releaseTimeout = 2 * time.Second
)

// portReservation keeps other local clusters away from a range of TCP ports, also while a node is
// down. It binds the UDP ports of the same numbers: that is atomic across processes, needs no shared
// directory, and ends with the process.
type portReservation []io.Closer

func (r portReservation) release() {
	for _, socket := range r {
		_ = socket.Close()
	}
}

func formatAddress(port int) string {
	return "127.0.0.1:" + strconv.Itoa(port)
}

func tryReservePorts(basePort, portCount int) (portReservation, error) {
	var reservation portReservation
	for port := basePort; port < basePort+portCount; port++ {
		socket, err := net.ListenPacket("udp4", formatAddress(port))
		if err == nil {
			reservation = append(reservation, socket)
			err = checkTCPPort(port)
		}
		if err != nil {
			reservation.release()
			return nil, fmt.Errorf("port %d is not available (the cluster uses ports %d to %d): %w", port, basePort, basePort+portCount-1, err)
		}
	}
	return reservation, nil
}

func checkTCPPort(port int) error {
	listener, err := net.Listen("tcp4", formatAddress(port))
	if err != nil {
		return err
	}
	return listener.Close()
}

// reservePorts reserves portCount ports from basePort or, if it is 0, from a port that it returns.
func reservePorts(ctx context.Context, basePort, portCount int) (int, portReservation, error) {
	var reservation portReservation
	var err error
	if port, parseErr := strconv.Atoi(os.Getenv("TAIL_BASE_PORT")); parseErr == nil {
		basePort = port
	}
	if basePort != 0 {
		err = retryFor(ctx, releaseTimeout, func() error {
			reservation, err = tryReservePorts(basePort, portCount)
			return err
		})
		return basePort, reservation, err
	}
	// An outgoing connection could take an ephemeral port while its node restarts.
	endPort := readFirstEphemeralPort()
	if endPort-portCount <= firstAutomaticPort {
		endPort = defaultFirstEphemeralPort
	}
	for range portSearchAttemptCount {
		basePort = firstAutomaticPort + rand.IntN(endPort-portCount-firstAutomaticPort)
		if reservation, err = tryReservePorts(basePort, portCount); err == nil {
			return basePort, reservation, nil
		}
	}
	return 0, nil, fmt.Errorf("found no %d consecutive free ports from %d to %d: %w", portCount, firstAutomaticPort, endPort, err)
}

func readFirstEphemeralPort() int {
	var port int
	data, _ := os.ReadFile("/proc/sys/net/ipv4/ip_local_port_range")
	if _, err := fmt.Sscan(string(data), &port); err != nil {
		return defaultFirstEphemeralPort
	}
	return port
}
