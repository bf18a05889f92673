package security

import (
	"crypto/tls"
	"testing"

	"github.com/kiwave/kvgate/internal/transport"
	"github.com/kiwave/kvgate/internal/wire"
)

// BenchmarkRotation replaces the connection for every call. With -cpu 1, the time per operation is
// the CPU time of both ends.
func BenchmarkRotation(b *testing.B) {
	store := createStore(b)
	secret, record := NewToken("chat", []string{"default"}, inOneYear())
	server := loadCredentials(b, store, "gateway")
	server.SetPolicy(&wire.ClusterConfig{Access: &wire.AccessPolicy{Tokens: []*wire.Token{record}}})
	runArm := func(name, token string, isResumed bool, curves ...tls.CurveID) {
		config := loadCredentials(b, store, "admin").NewClientTLS()
		if config.CurvePreferences = curves; token != "" {
			config.GetClientCertificate = nil
		}
		if isResumed {
			config.ClientSessionCache = transport.NewSessionCache()
		}
		dialer := transport.NewTLSNetwork(transport.TCP, transport.TLSOptions{GetClientCredentials: func() (*tls.Config, string, error) { return config, token, nil }})
		b.Run(name, func(b *testing.B) { runRotations(b, server.SecureNetwork(transport.TCP), dialer) })
	}
	b.Run("plain", func(b *testing.B) { runRotations(b, transport.TCP, transport.TCP) })
	runArm("token/full", secret, false)
	runArm("token/resumed", secret, true)
	runArm("token/resumed-without-mlkem", secret, true, tls.X25519)
	runArm("mutual/full", "", false)
	runArm("mutual/resumed", "", true)
}

func runRotations(b *testing.B, serverNetwork, dialerNetwork transport.Network) {
	listener, err := serverNetwork.Listen("127.0.0.1:0")
	requireNoError(b, err)
	server := transport.NewServer(func(call *transport.Call) { call.Reply(nil) }, transport.ServerOptions{})
	go func() { _ = server.Serve(listener) }()
	defer server.Close()
	channel := transport.NewChannel(listener.Addr().String(), transport.ChannelOptions{Network: dialerNetwork, MaxRequests: 1})
	defer channel.Close()
	for b.Loop() {
		requireNoError(b, channel.Call(b.Context(), wire.Method_METHOD_PROBE, nil, nil))
	}
}
