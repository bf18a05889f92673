package sim_test

import (
	"testing"
	"time"

	"github.com/kiwave/kvgate/internal/testing/sim"
	"github.com/kiwave/kvgate/internal/transport"
	"github.com/kiwave/kvgate/internal/wire"
)

// Each sender disconnects after its first chunk. There are more senders than the receiver has slots.
func TestDisconnectedSnapshotTransferFreesItsSlot(t *testing.T) {
	runScenario(t, sim.Options{}, func(t *testing.T, s *scenario) {
		s.FindLeader(1)
		receiver, shard := s.requireReport("s0"), s.GetReplicas(1)["s0"].Shard
		for transferID := range uint64(20) {
			channel := transport.NewChannel(receiver.Node.Address, transport.ChannelOptions{Network: s.Network.Host("sender")})
			response := &wire.AdminResponse{}
			err := channel.Call(t.Context(), wire.Method_METHOD_SNAPSHOT, &wire.SnapshotChunk{
				Envelope:   &wire.Envelope{ClusterId: receiver.ClusterId, ToNodeId: receiver.Node.Id},
				TransferId: transferID, State: &wire.ShardState{Shard: shard},
			}, response)
			channel.Close()
			if err != nil || response.Err() != nil {
				t.Fatalf("transfer_id=%d: call error=%v, response error=%v", transferID, err, response.Err())
			}
			time.Sleep(10 * time.Millisecond)
		}
	})
}
