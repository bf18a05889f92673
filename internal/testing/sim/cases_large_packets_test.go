package sim_test

import (
	"context"
	"net"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/kiwave/kvgate/internal/node"
	"github.com/kiwave/kvgate/internal/testing/sim"
	"github.com/kiwave/kvgate/internal/transport"
	"github.com/kiwave/kvgate/internal/wire"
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

// See journal/bugs/large-packet-loss-keeps-vote.md.
func TestExpectedFailureNodeWithLargePacketLossKeepsVote(t *testing.T) {
	var filter largePacketFilter
	runScenario(t, sim.Options{}, func(t *testing.T, s *scenario) {
		s.TransferLeadership(1, "s1")
		filter.matchesLink.Store(new(func(from, to string) bool { return (from == "s0") != (to == "s0") }))
		stopWrites := s.startLoop(time.Second, func() { _ = s.putValue(s.getUnusedKey(), 4<<10) })
		time.Sleep(time.Minute)
		stopWrites()
		replicas := s.GetReplicas(1)
		if replicas["s0"].GetAppliedIndex() >= replicas["s1"].GetAppliedIndex() {
			t.Fatalf("replicas=%v, expected s0 to be behind s1", replicas)
		}
		if slices.ContainsFunc(replicas["s1"].GetShard().GetReplicas(), func(member *wire.Replica) bool { return member.Role == wire.RoleLearner }) {
			t.Error("shard 1 has a learner, so the known issue is gone")
		}

		filter.matchesLink.Store(nil)
		s.WaitHealthy(recoveryTimeout)
		s.verifyValues()
	}, filter.configureStorage)
}
