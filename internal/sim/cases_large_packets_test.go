package sim_test

import (
	"context"
	"fmt"
	"net"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/kiwave/kvgate/internal/node"
	"github.com/kiwave/kvgate/internal/sim"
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

func TestNodeBehindPathThatDropsLargePacketsIsDemoted(t *testing.T) {
	t.Parallel()
	for name, matchesLink := range map[string]func(from, to string) bool{
		"outgoing": func(from, to string) bool { return from == "s0" && to != "s0" },
		"incoming": func(from, to string) bool { return from != "s0" && to == "s0" },
		"both":     func(from, to string) bool { return (from == "s0") != (to == "s0") },
	} {
		for _, leaderName := range []string{"s0", "s1"} {
			t.Run(name+"/leader="+leaderName, func(t *testing.T) {
				var filter largePacketFilter
				runScenario(t, sim.Options{}, func(_ *testing.T, s *scenario) {
					s.TransferLeadership(1, leaderName)
					filter.matchesLink.Store(&matchesLink)
					stopWrites := s.startLoop(time.Second, func() { _ = s.putValue(s.getUnusedKey(), 4<<10) })
					s.WaitUntil(time.Minute, func() error {
						for shardID := range uint64(2) {
							shard := s.GetReplicas(shardID)["s1"].GetShard()
							if !slices.ContainsFunc(shard.GetReplicas(), func(member *wire.Replica) bool { return member.Role == wire.RoleLearner }) {
								return fmt.Errorf("shard=%v, expected s0 as a learner", shard)
							}
						}
						return nil
					})
					stopWrites()
					// Before the demotion, this reboot would wait for an answer from s0.
					s.CutPower("s2")
					s.Restart("s2")
					s.incrementOn("s1", "s2")
					s.putValues(5, 4<<10, 0)

					filter.matchesLink.Store(nil)
					s.WaitHealthy(recoveryTimeout)
					s.verifyValues()
				}, filter.configureStorage)
			})
		}
	}
}
