package peer

import (
	"testing"
	"time"
)

// The control connection keeps working, as on a machine that has run out of source ports.
func TestPeerWithoutRaftConnectionIsNotLive(t *testing.T) {
	runWithPeer(t, func(t *testing.T, f *fixture) {
		f.network.BlockDials("local", "remote")
		f.remote.links.Load().raft.Reset()
		if f.runTicks(time.Second); f.remote.IsLive() || !f.remote.recordInboundHeartbeat() {
			t.Fatalf("state=%+v, expected a peer that is not live and is told so", f.remote.GetState())
		}
		f.network.Heal()
		if f.runTicks(time.Second); !f.remote.IsLive() || f.remote.recordInboundHeartbeat() {
			t.Fatalf("state=%+v after the repair, expected a live peer", f.remote.GetState())
		}
	})
}

func TestFirstHeartbeatAfterPartitionReportsNoCut(t *testing.T) {
	runWithPeer(t, func(t *testing.T, f *fixture) {
		f.network.Isolate("remote")
		if f.runTicks(time.Minute / 4); f.remote.recordInboundHeartbeat() {
			t.Error("the first heartbeat was told of a cut")
		}
		if f.runTicks(f.set.config.MinSilenceTimeout); !f.remote.recordInboundHeartbeat() {
			t.Error("a heartbeat after MinSilenceTimeout was not told of the cut")
		}
	})
}
