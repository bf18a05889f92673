package transport

import (
	"context"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kiwave/kvgate/internal/transport/eventloop"
	"github.com/kiwave/kvgate/internal/wire"
)

const testToken = "secret"

// tlsFixture admits the connections that have testToken, and lets them call testMethod.
type tlsFixture struct {
	server, client          *tls.Config
	token                   string
	fullCount, resumedCount atomic.Int64
	lastAccepted            atomic.Pointer[TLSConn]
}

func newTLSFixture(t testing.TB) *tlsFixture {
	key, keyErr := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	template := &x509.Certificate{DNSNames: []string{"server"}, NotAfter: time.Now().Add(time.Hour)}
	encoded, createErr := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	leaf, parseErr := x509.ParseCertificate(encoded)
	if err := errors.Join(keyErr, createErr, parseErr); err != nil {
		t.Fatal(err)
	}
	roots := x509.NewCertPool()
	roots.AddCert(leaf)
	return &tlsFixture{
		server: &tls.Config{Certificates: []tls.Certificate{{Certificate: [][]byte{encoded}, PrivateKey: key}}, DynamicRecordSizingDisabled: true},
		client: &tls.Config{RootCAs: roots, ServerName: "server", ClientSessionCache: NewSessionCache()},
		token:  testToken,
	}
}

func (f *tlsFixture) wrapNetwork(base Network) Network {
	return NewTLSNetwork(base, TLSOptions{
		GetClientCredentials: func() (*tls.Config, string, error) { return f.client, f.token, nil },
		GetServerConfig:      func() *tls.Config { return f.server },
		AdmitClient: func(conn *TLSConn, state tls.ConnectionState, token string) (*wire.Grant, *RejectionError) {
			if token != testToken {
				return nil, &RejectionError{Code: wire.CodeUnauthenticated, Message: "wrong token"}
			}
			if f.lastAccepted.Store(conn); state.DidResume {
				f.resumedCount.Add(1)
			} else {
				f.fullCount.Add(1)
			}
			return &wire.Grant{Principal: "tester", Methods: []wire.Method{testMethod}}, nil
		},
	})
}

// runOnTCP runs test without and with TLS, on reader goroutines and on event loops.
func runOnTCP(t *testing.T, test func(*testing.T, Network)) {
	t.Run("plain", func(t *testing.T) { test(t, TCP) })
	t.Run("tls", func(t *testing.T) { test(t, newTLSFixture(t).wrapNetwork(TCP)) })
	t.Run("plain_loops", func(t *testing.T) { test(t, loopNetwork{TCP, eventloop.NewGroup()}) })
	t.Run("tls_loops", func(t *testing.T) { test(t, loopNetwork{newTLSFixture(t).wrapNetwork(TCP), eventloop.NewGroup()}) })
}

// interceptingNetwork passes each write of a dialed connection to onWrite first.
type interceptingNetwork struct {
	Network
	onWrite func(data []byte)
}

type interceptingConn struct {
	net.Conn
	onWrite func(data []byte)
}

func (n interceptingNetwork) Dial(ctx context.Context, address string) (net.Conn, error) {
	conn, err := n.Network.Dial(ctx, address)
	return interceptingConn{conn, n.onWrite}, err
}

func (c interceptingConn) Write(data []byte) (int, error) {
	c.onWrite(data)
	return c.Conn.Write(data)
}

func (f *fixture) startTLS(secured *tlsFixture, handler Handler, onWrite func([]byte)) *Server {
	listener, err := secured.wrapNetwork(f.network.Host("server")).Listen(serverAddress)
	requireError(f.t, err, nil)
	f.client.Network = secured.wrapNetwork(interceptingNetwork{f.client.Network, onWrite})
	return serveListener(f.t, listener, handler, ServerOptions{})
}

func requireDenial(t *testing.T, err error, expectedCode wire.Code, expectedText string) {
	t.Helper()
	requireError(t, err, ErrNotSent)
	if denial := FindDenial(err); denial == nil || denial.Code != expectedCode || !strings.Contains(denial.Message, expectedText) {
		t.Fatalf("error=%v, expected %s with %q", err, expectedCode, expectedText)
	}
}

func TestTLSResumesEveryRotatedConnection(t *testing.T) {
	runSimulated(t, func(t *testing.T, f *fixture) {
		secured := newTLSFixture(t)
		f.startTLS(secured, echoPayload, func([]byte) {})
		channel := f.newChannel(ChannelOptions{MaxRequests: 10})
		for index := range 100 {
			requireError(t, callEcho(t.Context(), channel, newPayload(index, index*1000)), nil)
		}
		requireEqual(t, "full_handshake_count", secured.fullCount.Load(), 1)
		requireEqual(t, "has_resumed_9_times", secured.resumedCount.Load() >= 9, true)
	})
}

func TestTLSRotateLosesNoCall(t *testing.T) {
	runSimulated(t, func(t *testing.T, f *fixture) {
		secured, calls := newTLSFixture(t), make(chan *Call, 1)
		server := f.startTLS(secured, func(call *Call) { calls <- call }, func([]byte) {})
		result := startCall(t, f.newChannel(ChannelOptions{}), nil)
		call := <-calls
		secured.lastAccepted.Load().Rotate()
		time.Sleep(time.Second)
		call.Reply(nil)
		requireError(t, <-result, nil)
		time.Sleep(time.Second)
		requireEqual(t, "dial_count", f.getDialCount(), 2)
		requireEqual(t, "connection_count", server.ConnectionCount(), 1)
	})
}

func TestTLSWritesManyRecordsAtOnceAndHidesThem(t *testing.T) {
	runSimulated(t, func(t *testing.T, f *fixture) {
		var writeCount atomic.Int64
		f.startTLS(newTLSFixture(t), echoPayload, func(data []byte) {
			if writeCount.Add(1); strings.Contains(string(data), testToken) {
				t.Error("the token or a payload was sent unencrypted")
			}
		})
		channel := f.newConnectedChannel(ChannelOptions{})
		writeCount.Store(0)
		requireError(t, callEcho(t.Context(), channel, blob(strings.Repeat(testToken, 10_000))), nil)
		requireEqual(t, "write_count", writeCount.Load(), 1)
	})
}

func TestTLSDeliversNoAlteredRecord(t *testing.T) {
	runSimulated(t, func(t *testing.T, f *fixture) {
		var isAltering atomic.Bool
		f.startTLS(newTLSFixture(t), func(*Call) { t.Error("the handler ran") }, func(data []byte) {
			if isAltering.Load() {
				data[len(data)/2] ^= 1
			}
		})
		channel := f.newConnectedChannel(ChannelOptions{})
		isAltering.Store(true)
		requireError(t, callEcho(t.Context(), channel, newPayload(1, 100)), ErrConnectionLost)
	})
}

func TestDeniedChannelDialsRarelyAndRecovers(t *testing.T) {
	runSimulated(t, func(t *testing.T, f *fixture) {
		secured := newTLSFixture(t)
		secured.token = "other"
		f.startTLS(secured, echoPayload, func([]byte) {})
		channel := f.newChannel(ChannelOptions{})
		for range 1000 {
			requireDenial(t, callEcho(t.Context(), channel, nil), wire.CodeUnauthenticated, "wrong token")
			time.Sleep(10 * time.Millisecond)
		}
		requireEqual(t, "has_at_most_20_dials_in_10_s", f.getDialCount() <= 20, true)
		secured.token = testToken
		time.Sleep(maxDenialBackoff)
		requireError(t, callEcho(t.Context(), channel, nil), nil)
	})
}

func TestTLSRejectionsNameTheirCause(t *testing.T) {
	runSimulated(t, func(t *testing.T, f *fixture) {
		plain, secured := f.client.Network, newTLSFixture(t)
		server := f.startTLS(secured, func(*Call) { t.Error("the handler ran") }, func([]byte) {})

		channel := f.newConnectedChannel(ChannelOptions{})
		requireDenial(t, channel.Call(t.Context(), wire.Method_METHOD_SNAPSHOT, nil, nil), wire.CodePermissionDenied, "tester may not call method=METHOD_SNAPSHOT")
		requireError(t, channel.Send(wire.Method_METHOD_PEER_BATCH, nil), nil)
		time.Sleep(time.Second)
		requireEqual(t, "ready_after_denied_one_way", channel.Ready(), false)

		secured.token = "other"
		requireDenial(t, callEcho(t.Context(), f.newChannel(ChannelOptions{}), nil), wire.CodeUnauthenticated, "wrong token")
		secured.token = strings.Repeat("x", MaxTokenBytes+1)
		requireError(t, callEcho(t.Context(), f.newChannel(ChannelOptions{}), nil), ErrNotSent)
		secured.client = newTLSFixture(t).client
		requireDenial(t, callEcho(t.Context(), f.newChannel(ChannelOptions{}), nil), wire.CodeUnauthenticated, "the server is not trusted")
		f.client.Network = plain
		requireDenial(t, callEcho(t.Context(), f.newChannel(ChannelOptions{}), nil), wire.CodeUnauthenticated, "requires TLS")

		silent, err := plain.Dial(t.Context(), serverAddress)
		requireError(t, err, nil)
		defer silent.Close()
		time.Sleep(prefaceTimeout + time.Second)
		synctest.Wait()
		requireEqual(t, "connection_count", server.ConnectionCount(), 0)
	})
}

func runTCPBenchmark(b *testing.B, network Network, size int) {
	_, address := startServerOn(b, network, echoPayload, ServerOptions{})
	channel, request := NewChannel(address, ChannelOptions{Network: network}), newPayload(1, size)
	defer channel.Close()
	b.ReportAllocs()
	for b.Loop() {
		if err := channel.Call(b.Context(), testMethod, request, nil); err != nil {
			b.Fatal(err)
		}
	}
}

// With -cpu 1, the time per operation is the CPU time of both ends.
func BenchmarkRoundTrip(b *testing.B) {
	for _, size := range []int{128, 4 << 10, 60 << 10} {
		b.Run(fmt.Sprintf("plain/%d", size), func(b *testing.B) { runTCPBenchmark(b, TCP, size) })
		b.Run(fmt.Sprintf("tls/%d", size), func(b *testing.B) { runTCPBenchmark(b, newTLSFixture(b).wrapNetwork(TCP), size) })
	}
}
