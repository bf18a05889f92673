package peer

import (
	"context"
	"log/slog"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/kiwave/kvgate/internal/storage/lifecycle"
	"github.com/kiwave/kvgate/internal/testing/simnet"
	"github.com/kiwave/kvgate/internal/transport"
	"github.com/kiwave/kvgate/internal/wire"
)

const (
	localID, remoteID = 1, 2
	oneWayDelay       = time.Millisecond
)

// staticHost belongs to a cluster of two nodes.
type staticHost struct{}

func (staticHost) ClusterState() *wire.ClusterState {
	return &wire.ClusterState{ClusterId: 7, Nodes: []*wire.Node{{Id: localID, Address: "local:1"}, {Id: remoteID, Address: "remote:1"}}}
}
func (staticHost) SendClusterState(context.Context, *transport.Channel) {}
func (staticHost) DescribeNode(*wire.Heartbeat)                         {}
func (staticHost) ObservePeerChange()                                   {}

// fixture is a Set with one live peer, whose server answers from remoteIncarnation and remoteTerm.
type fixture struct {
	network                       *simnet.Network
	set                           *Set
	remote                        *Peer
	remoteIncarnation, remoteTerm atomic.Uint64
	acceptsCommitNotices          atomic.Bool
	// commitNoticeCount counts those that the server has received.
	commitNoticeCount atomic.Int64
}

func runWithPeer(t *testing.T, test func(t *testing.T, f *fixture)) {
	synctest.Test(t, func(t *testing.T) {
		f, logger := &fixture{network: simnet.New(1)}, slog.New(slog.DiscardHandler)
		f.network.SetLatency(oneWayDelay, 0)
		f.remoteIncarnation.Store(1)
		listener, err := f.network.Host("remote").Listen("remote:1")
		if err != nil {
			t.Fatal(err)
		}
		server := transport.NewServer(f.answerCall, transport.ServerOptions{})
		defer server.Close()
		go func() { _ = server.Serve(listener) }()

		scope, local := lifecycle.NewScope(logger), f.network.Host("local")
		pool := transport.NewPool(transport.ChannelOptions{Network: local})
		defer pool.Close()
		defer scope.Wait()
		defer scope.Close()
		f.set = NewSet(Config{
			NodeID: localID, Incarnation: 1, HeartbeatInterval: 50 * time.Millisecond, MinSilenceTimeout: 200 * time.Millisecond,
			WallClock: time.Now, Network: local, Pool: pool, Scope: scope, Logger: logger,
			ConfirmRounds: prometheus.NewCounter(prometheus.CounterOpts{Name: "rounds"}),
		}, staticHost{})
		f.remote = f.set.Get(remoteID)
		if f.runTicks(time.Second); !f.remote.IsLive() {
			t.Fatal("the peer is not live")
		}
		test(t, f)
	})
}

func (f *fixture) runTicks(duration time.Duration) {
	for range duration / lifecycle.TickInterval {
		time.Sleep(lifecycle.TickInterval)
		f.set.Tick(false)
	}
}

func (f *fixture) buildRemoteEnvelope() *wire.Envelope {
	return &wire.Envelope{ClusterId: 7, FromNodeId: remoteID, FromIncarnation: f.remoteIncarnation.Load(), ToNodeId: localID}
}

func (f *fixture) answerCall(call *transport.Call) {
	if call.Method == wire.Method_METHOD_HEARTBEAT {
		heartbeat := &wire.Heartbeat{}
		if err := heartbeat.UnmarshalVT(call.Payload); err != nil {
			call.Fail(err)
			return
		}
		f.commitNoticeCount.Add(int64(len(heartbeat.CommitNotices)))
		call.Reply(&wire.Heartbeat{Envelope: f.buildRemoteEnvelope(), AcceptsCommitNotices: f.acceptsCommitNotices.Load()})
		return
	}
	request, response := &wire.ConfirmTermsRequest{}, &wire.ConfirmTermsResponse{}
	if err := request.UnmarshalVT(call.Payload); err != nil {
		call.Fail(err)
		return
	}
	for _, term := range request.Terms {
		response.Confirmed = append(response.Confirmed, term >= f.remoteTerm.Load())
	}
	call.Reply(response)
}
