package sim_test

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/kiwave/kvgate/internal/node"
	"github.com/kiwave/kvgate/internal/testing/sim"
	"github.com/kiwave/kvgate/internal/transport"
)

const pathMTUBytes = 1400

// largePacketFilter drops the packets above pathMTUBytes on the connections that storage nodes dial.
type largePacketFilter struct {
	matchesLink atomic.Pointer[func(from, to string) bool]
}

func (f *largePacketFilter) configureStorage(_ string, config *node.StorageConfig) {
	config.Network = largePacketNetwork{config.Network, f}
}

type largePacketNetwork struct {
	transport.Network
	filter *largePacketFilter
}

func (n largePacketNetwork) Dial(ctx context.Context, address string) (net.Conn, error) {
	connection, err := n.Network.Dial(ctx, address)
	if err != nil {
		return nil, err
	}
	from, _, _ := net.SplitHostPort(connection.LocalAddr().String())
	to, _, _ := net.SplitHostPort(address)
	return &largePacketConnection{Conn: connection, filter: n.filter, from: from, to: to}, nil
}

// largePacketConnection delivers nothing after its first dropped packet, as TCP does.
type largePacketConnection struct {
	net.Conn
	filter    *largePacketFilter
	from, to  string
	isStalled bool
}

func (c *largePacketConnection) Write(data []byte) (int, error) {
	matchesLink := c.filter.matchesLink.Load()
	if c.isStalled = c.isStalled || len(data) > pathMTUBytes && matchesLink != nil && (*matchesLink)(c.from, c.to); c.isStalled {
		return len(data), nil
	}
	return c.Conn.Write(data)
}

// No quorum is free of this fault, so a node that counted as failed for it would stop the calls that fit in small packets.
func TestLargePacketLossOnAllLinksStopsNoSmallWrite(t *testing.T) {
	var filter largePacketFilter
	runScenario(t, sim.Options{}, func(t *testing.T, s *scenario) {
		s.putValues(5, 10, time.Second)
		getTerm := func() uint64 { return s.GetReplicas(1)[s.FindLeader(1)].GetTerm() }
		initialTerm := getTerm()
		filter.matchesLink.Store(new(func(from, to string) bool { return from != to }))
		s.putValues(60, 10, time.Second)
		s.verifyValues()
		if term := getTerm(); term != initialTerm {
			t.Errorf("term=%d, expected %d", term, initialTerm)
		}
		filter.matchesLink.Store(nil)
	}, filter.configureStorage)
}

func TestVoterWithLargePacketLossIsReplaced(t *testing.T) {
	var filter largePacketFilter
	runScenario(t, sim.Options{ShardCount: 1}, func(t *testing.T, s *scenario) {
		s.addReadyStorage()
		s.TransferLeadership(1, "s1")
		filter.matchesLink.Store(new(func(from, to string) bool { return (from == "s2") != (to == "s2") }))
		stopWrites := s.startLoop(time.Second, func() { _ = s.putValue(s.getUnusedKey(), 4<<10) })
		time.Sleep(3 * time.Minute)
		stopWrites()
		if s.hasVoter("s2") || !s.hasVoter("s3") {
			t.Fatalf("replicas=%v, expected a voter on s3 instead of s2", s.GetReplicas(1))
		}
		s.Crash("s1")
		time.Sleep(5 * time.Second)
		s.putValues(5, 4<<10, time.Second)

		filter.matchesLink.Store(nil)
		s.Restart("s1")
		s.WaitHealthy(recoveryTimeout)
		s.verifyValues()
	}, filter.configureStorage)
}
