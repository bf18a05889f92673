package fault

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/kiwave/kvgate/internal/transport"
	"github.com/kiwave/kvgate/internal/wire"
)

const testTimeout = time.Minute

// relayedServer answers every call with one result, and is reached through a Network.
type relayedServer struct {
	network  *Network
	channel  *transport.Channel
	received chan wire.Method
}

func startRelayedServer(t *testing.T, code wire.Code) *relayedServer {
	t.Helper()
	listener, err := transport.TCP.Listen("127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	s := &relayedServer{network: NewNetwork(transport.TCP), received: make(chan wire.Method, 16)}
	server := transport.NewServer(func(call *transport.Call) {
		s.received <- call.Method
		call.Reply(&wire.Response{Results: []*wire.Result{{Code: code}}})
	}, transport.ServerOptions{})
	go func() { _ = server.Serve(listener) }()
	s.channel = transport.NewChannel(listener.Addr().String(), transport.ChannelOptions{Network: s.network, DialTimeout: testTimeout})
	t.Cleanup(func() {
		s.channel.Close()
		s.network.Close()
		server.Close()
	})
	if err := <-s.startCall(t.Context()); err != nil {
		t.Fatal(err)
	}
	<-s.received
	return s
}

func (s *relayedServer) startCall(ctx context.Context) <-chan error {
	result := make(chan error, 1)
	go func() { result <- s.channel.Call(ctx, wire.Method_METHOD_EXECUTE, &wire.Request{}, &wire.Response{}) }()
	return result
}

func (s *relayedServer) waitForEffect(t *testing.T, effect counter) {
	t.Helper()
	if err := pollUntil(t.Context(), testTimeout, func() error {
		return expectTrue(s.network.readCounters()[effect] > 0, "no %s", counterNames[effect])
	}); err != nil {
		t.Fatal(err)
	}
}

func TestBlockedDirectionDeliversAfterTheRuleIsLifted(t *testing.T) {
	for expectedCount, blocksRequests := range []bool{true, false} {
		s := startRelayedServer(t, wire.CodeOK)
		rules := Rules{BlockedFrom: []string{s.channel.Address()}}
		if blocksRequests {
			rules = Rules{BlockedTo: rules.BlockedFrom}
		}
		s.network.setRules(rules)
		result := s.startCall(t.Context())
		s.waitForEffect(t, blockedFrames)
		if len(s.received) != expectedCount || len(result) != 0 {
			t.Fatalf("rules=%+v: the server has %d requests and the caller %d results, expected %d and 0", rules, len(s.received), len(result), expectedCount)
		}
		s.network.setRules(Rules{})
		if err := <-result; err != nil {
			t.Fatal(err)
		}
	}
}

func TestLostResponseFollowsADeliveredRequest(t *testing.T) {
	s := startRelayedServer(t, wire.CodeOK)
	s.network.setRules(Rules{ResponseLossRatio: 1})
	ctx, cancel := context.WithCancel(t.Context())
	result := s.startCall(ctx)
	s.waitForEffect(t, lostResponses)
	cancel()
	if err := <-result; err == nil || errors.Is(err, transport.ErrNotSent) || len(s.received) != 1 {
		t.Fatalf("err=%v with %d requests at the server, expected an unknown outcome and 1", err, len(s.received))
	}
}

func TestOnlyExecutedRequestsAreDuplicated(t *testing.T) {
	for code, expectsCopy := range map[wire.Code]bool{wire.CodeOK: true, wire.CodeOverloaded: false} {
		s := startRelayedServer(t, code)
		s.network.setRules(Rules{DuplicateRatio: 1})
		if err := <-s.startCall(t.Context()); err != nil {
			t.Fatal(err)
		}
		if expectsCopy {
			<-s.received
			<-s.received
		} else if pendingCount := s.network.pendingReplayCount.Load(); pendingCount != 0 || len(s.received) != 1 {
			t.Errorf("a refused request has %d pending copies and %d deliveries, expected 0 and 1", pendingCount, len(s.received))
		}
	}
}
