package transport

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"net"
	"strings"
	"sync"
	"time"

	"github.com/kiwave/kvgate/internal/fdlimit"
	"github.com/kiwave/kvgate/internal/wire"
)

// sessionCacheSize covers a storage node's peers, a gateway's storage nodes and a client's gateways.
const sessionCacheSize = 1024

var errDirectIO = errors.New("only a Server can read and write an accepted TLSConn")

// TLSOptions configures NewTLSNetwork. Its functions are called for each connection.
type TLSOptions struct {
	// GetClientCredentials is required to dial. token may be empty.
	GetClientCredentials func() (config *tls.Config, token string, err error)
	// GetServerConfig and AdmitClient are required to listen.
	GetServerConfig func() *tls.Config
	// AdmitClient runs after the handshake of an accepted connection. It returns one of its results.
	AdmitClient func(conn *TLSConn, state tls.ConnectionState, token string) (*wire.Grant, *RejectionError)
	// AdmitServer, if set, runs after the handshake of a dialed connection.
	AdmitServer func(conn *TLSConn, state tls.ConnectionState) error
	// OnClose, if set, runs when a connection closes, possibly more than once.
	OnClose func(conn *TLSConn)
}

// NewTLSNetwork returns a network for Channels and Servers that runs TLS 1.3 over base.
func NewTLSNetwork(base Network, options TLSOptions) Network {
	return &tlsNetwork{base: base, options: options}
}

// NewSessionCache returns a value for tls.Config.ClientSessionCache, which enables resumption.
func NewSessionCache() tls.ClientSessionCache { return tls.NewLRUClientSessionCache(sessionCacheSize) }

type tlsNetwork struct {
	base    Network
	options TLSOptions
}

func (n *tlsNetwork) Listen(address string) (net.Listener, error) {
	listener, err := n.base.Listen(address)
	if err != nil {
		return nil, err
	}
	// A gateway's share is the larger one.
	return tlsListener{newHandshakeLimiter(listener, fdlimit.StoragePort, nil), &n.options}, nil
}

func (n *tlsNetwork) Dial(ctx context.Context, address string) (net.Conn, error) {
	config, token, err := n.options.GetClientCredentials()
	if err != nil {
		return nil, err
	}
	conn, err := n.base.Dial(ctx, address)
	if err != nil {
		return nil, err
	}
	secured := &TLSConn{Conn: conn, options: &n.options, config: config, token: token, records: recordLayer{Conn: conn}}
	config = config.Clone()
	config.MinVersion, config.DynamicRecordSizingDisabled = tls.VersionTLS13, true
	if config.ClientSessionCache != nil {
		config.ClientSessionCache = addressSessionCache{config.ClientSessionCache, address}
	}
	session := tls.Client(&secured.records, config)
	secured.records.session, secured.verifyServer = session, sync.OnceValue(func() error {
		if err := session.Handshake(); err != nil || n.options.AdmitServer == nil {
			return err
		}
		return n.options.AdmitServer(secured, session.ConnectionState())
	})
	return secured, nil
}

// addressSessionCache keys sessions by address. The default key is the server name, which all servers
// of a role share, although each accepts only its own tickets.
type addressSessionCache struct {
	cache   tls.ClientSessionCache
	address string
}

func (c addressSessionCache) Get(string) (*tls.ClientSessionState, bool) {
	return c.cache.Get(c.address)
}
func (c addressSessionCache) Put(_ string, state *tls.ClientSessionState) {
	c.cache.Put(c.address, state)
}

type tlsListener struct {
	*handshakeLimiter
	options *TLSOptions
}

func (l tlsListener) Accept() (net.Conn, error) {
	conn, guard, err := l.acceptGuarded()
	if err != nil {
		return nil, err
	}
	secured := &TLSConn{Conn: conn, options: l.options, config: l.options.GetServerConfig(), records: recordLayer{Conn: conn}}
	secured.records.guard = guard
	session := newServerSession(&secured.records, secured.config)
	secured.records.session, secured.records.input = session, session.input
	secured.verifyServer = func() error { return errDirectIO }
	return secured, nil
}

// TLSConn is a connection of a TLS network. Read and Write serve a network that wraps a dialed
// connection; that sends no token. On an accepted one they fail, so that nothing bypasses the admission.
type TLSConn struct {
	// Conn carries the ciphertext.
	net.Conn
	options *TLSOptions
	config  *tls.Config
	token   string
	records recordLayer
	// verifyServer completes the handshake of a dialed connection, once.
	verifyServer func() error

	mutex         sync.Mutex
	startRotation func()
	isRotationDue bool
}

func (c *TLSConn) Read(buffer []byte) (int, error) {
	if err := c.verifyServer(); err != nil {
		return 0, err
	}
	return c.records.session.Read(buffer)
}

func (c *TLSConn) Write(data []byte) (int, error) {
	if err := c.verifyServer(); err != nil {
		return 0, err
	}
	return c.records.session.Write(data)
}

// Config returns the configuration that TLSOptions provided for the connection.
func (c *TLSConn) Config() *tls.Config { return c.config }

// GetDelayEnd returns when an accepted connection has last waited for a handshake slot, or zero.
func (c *TLSConn) GetDelayEnd() time.Time { return c.records.guard.getDelayEnd() }

// Close never blocks. It sends no close_notify: frames have lengths, so a truncation is detected.
func (c *TLSConn) Close() error {
	err := c.Conn.Close()
	c.records.guard.recordClose()
	if c.options.OnClose != nil {
		c.options.OnClose(c)
	}
	return err
}

// Rotate replaces the connection with a new one, without losing a call.
func (c *TLSConn) Rotate() {
	c.mutex.Lock()
	c.isRotationDue = true
	startRotation := c.startRotation
	c.mutex.Unlock()
	if startRotation != nil {
		startRotation()
	}
}

// setRotation sets what Rotate does. c may be nil.
func (c *TLSConn) setRotation(startRotation func()) {
	if c == nil {
		return
	}
	c.mutex.Lock()
	c.startRotation = startRotation
	isDue := c.isRotationDue
	c.mutex.Unlock()
	if isDue {
		startRotation()
	}
}

func (c *TLSConn) greetServer() (limits preface, err error) {
	limits, err = exchangePrefaces(c, c.token)
	c.token, c.records.isEstablished = "", true
	return limits, classifyHandshakeError(err)
}

// classifyHandshakeError makes a rejection of a failed verification of either end's certificate.
func classifyHandshakeError(err error) error {
	if _, ok := errors.AsType[*tls.CertificateVerificationError](err); ok {
		return &RejectionError{Code: wire.CodeUnauthenticated, Message: "the server is not trusted: " + err.Error()}
	}
	if plain, ok := errors.AsType[tls.RecordHeaderError](err); ok && isPreface(plain) {
		return &RejectionError{Code: wire.CodeUnauthenticated, Message: "the server does not use TLS"}
	}
	// Package tls exports no type for a received alert.
	if alert, ok := errors.AsType[*net.OpError](err); ok && alert.Op == "remote error" && strings.Contains(alert.Err.Error(), "certificate") {
		return &RejectionError{Code: wire.CodeUnauthenticated, Message: "the server rejected the client's certificate: " + alert.Err.Error()}
	}
	return err
}

// isPreface reports whether the peer has started the protocol without TLS.
func isPreface(err tls.RecordHeaderError) bool {
	return err.Conn != nil && bytes.HasPrefix(err.RecordHeader[:], []byte(protocolMagic))
}

// acceptHandshake runs the handshake, reads the client's preface and token, and sends any rejection.
func (c *TLSConn) acceptHandshake() (*wire.Grant, error) {
	_ = c.SetWriteDeadline(time.Now().Add(prefaceTimeout))
	session := c.records.session
	if err := session.Handshake(); err != nil {
		if plain, ok := errors.AsType[tls.RecordHeaderError](err); ok && isPreface(plain) {
			_, _ = c.Conn.Write((&RejectionError{Code: wire.CodeUnauthenticated, Message: "this port requires TLS and a credential"}).encode())
		}
		c.discardInput()
		return nil, err
	}
	token, err := readToken(session)
	if err != nil {
		return nil, err
	}
	grant, rejection := c.options.AdmitClient(c, session.ConnectionState(), token)
	if rejection != nil {
		_, _ = session.Write(rejection.encode()) // The connection closes in either case.
		return nil, rejection
	}
	_ = c.SetWriteDeadline(time.Time{})
	c.records.guard.releaseSlots(true)
	c.records.guard.recordPlaintext()
	c.records.isEstablished = true
	return grant, nil
}

// lingerTimeout bounds the wait for a rejected client to close its end.
const lingerTimeout = 250 * time.Millisecond

// discardInput reads the rest of a failed handshake. Closing a socket with unread data resets it,
// which can destroy the alert that tells the client the cause.
func (c *TLSConn) discardInput() {
	c.records.guard.startGracePeriod()
	_ = c.SetReadDeadline(time.Now().Add(lingerTimeout))
	buffer := acquireBuffer(smallBufferBytes)
	defer releaseBuffer(buffer)
	for err := error(nil); err == nil; {
		_, err = c.Conn.Read(buffer.bytes)
	}
}
