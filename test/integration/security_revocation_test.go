package integration

import (
	"context"
	"crypto/tls"
	"net"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/kiwave/kvgate/client"
	"github.com/kiwave/kvgate/internal/security"
	"github.com/kiwave/kvgate/internal/transport"
	"github.com/kiwave/kvgate/internal/wire"
)

// redirectingNetwork dials target instead of any address, once target is set.
type redirectingNetwork struct{ target atomic.Pointer[string] }

func (n *redirectingNetwork) Dial(ctx context.Context, address string) (net.Conn, error) {
	if target := n.target.Load(); target != nil {
		address = *target
	}
	return transport.TCP.Dial(ctx, address)
}

// checkRevokedGateway moves a client's connections to a server that has a gateway's certificate. That
// server must receive the token only while the certificate is valid.
func checkRevokedGateway(t *testing.T, c *secureCluster) {
	directory := c.Store().Directory("replaced-gateway")
	c.issueCertificate(t, c.Store(), security.RoleGateway, "replaced-gateway", time.Hour)
	pair, err := tls.LoadX509KeyPair(filepath.Join(directory, security.CertificateFileName), filepath.Join(directory, security.KeyFileName))
	requireNoError(t, err)
	var connectionCount, tokenCount atomic.Int64
	listener, err := transport.NewTLSNetwork(transport.TCP, transport.TLSOptions{
		GetServerConfig: func() *tls.Config {
			connectionCount.Add(1)
			return &tls.Config{Certificates: []tls.Certificate{pair}}
		},
		AdmitClient: func(*transport.TLSConn, tls.ConnectionState, string) (*wire.Grant, *transport.RejectionError) {
			tokenCount.Add(1)
			return nil, &transport.RejectionError{Code: wire.CodeUnavailable}
		},
	}).Listen("127.0.0.1:0")
	requireNoError(t, err)
	server := transport.NewServer(func(call *transport.Call) { call.CloseConnection() }, transport.ServerOptions{})
	go func() { _ = server.Serve(listener) }()
	defer server.Close()

	token := c.createToken(t, "redirected", "default")
	countTokens := func(prepare func(isRevoked *atomic.Bool)) int64 {
		var isRevoked atomic.Bool
		network := &redirectingNetwork{}
		kv, err := c.dialClient(t, client.Config{
			TLS: c.trust, Token: token, Network: network, MaxConnectionRequests: 1,
			OnRevocation: func(serials []string) { isRevoked.Store(slices.Contains(serials, security.FormatSerial(pair.Leaf))) },
		})
		requireNoError(t, err)
		defer kv.Close()
		prepare(&isRevoked)
		connectionsBefore, tokensBefore := connectionCount.Load(), tokenCount.Load()
		network.target.Store(new(listener.Addr().String()))
		waitUntil(c.ctx, t, "the client dials the server repeatedly", func() bool {
			ctx, cancel := context.WithTimeout(c.ctx, 100*time.Millisecond)
			defer cancel()
			_, _ = kv.Get(ctx, client.Key{Partition: "redirected"})
			return connectionCount.Load() >= connectionsBefore+3
		})
		return tokenCount.Load() - tokensBefore
	}
	if count := countTokens(func(*atomic.Bool) {}); count == 0 {
		t.Error("before the revocation: token_count=0, expected more")
	}
	count := countTokens(func(isRevoked *atomic.Bool) {
		c.requireCommand(t, "credentials", "revoke", filepath.Join(directory, security.CertificateFileName))
		waitUntil(c.ctx, t, "the client receives the revocation", isRevoked.Load)
	})
	if count != 0 {
		t.Errorf("after the revocation: token_count=%d, expected 0", count)
	}
}
