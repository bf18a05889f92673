package security

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/kiwave/kvgate/internal/transport"
	"github.com/kiwave/kvgate/internal/wire"
)

// After a reload, each run of enforce rotates minRotationCount connections, or enough to finish in
// rotationStepCount runs. All at once, their handshakes would stall the whole fleet at one instant.
const (
	minRotationCount  = 32
	rotationStepCount = 20
)

// peer is the credential behind an open connection: either chains or a token.
type peer struct {
	// grant is that of a token when it was admitted.
	grant  *wire.Grant
	chains [][]*x509.Certificate
	serial string
	token  tokenHash
	// isRotating is guarded by Credentials.mutex.
	isRotating bool
}

// SecureNetwork returns base with TLS, for the binary protocol. A transport.Server that listens on it
// serves each caller only the methods of that caller's role.
func (c *Credentials) SecureNetwork(base transport.Network) transport.Network {
	if c == nil {
		return base
	}
	return transport.NewTLSNetwork(base, transport.TLSOptions{
		GetClientCredentials: func() (*tls.Config, string, error) { return c.material.Load().client, "", nil },
		GetServerConfig:      func() *tls.Config { return c.material.Load().server },
		AdmitClient:          c.admitClient,
		AdmitServer:          c.admitServer,
		OnClose:              c.removeConnection,
	})
}

func newCertificatePeer(state *tls.ConnectionState) *peer {
	return &peer{chains: state.VerifiedChains, serial: FormatSerial(state.VerifiedChains[0][0])}
}

func (c *Credentials) admitServer(conn *transport.TLSConn, state tls.ConnectionState) error {
	c.counters.countHandshake(state.DidResume)
	identity, err := ParseIdentity(state.VerifiedChains[0][0])
	if err != nil {
		return err
	}
	if identity.Role != RoleStorage && (c.role.isServer() || identity.Role != RoleGateway) {
		return fmt.Errorf("the server has %s, which may not serve role=%s", identity, c.role)
	}
	if _, failure := c.addConnection(conn, newCertificatePeer(&state)); failure != nil {
		return errors.New("the server is not trusted: " + failure.Detail.Message)
	}
	return nil
}

func (c *Credentials) admitClient(conn *transport.TLSConn, state tls.ConnectionState, token string) (*wire.Grant, *transport.RejectionError) {
	c.counters.countHandshake(state.DidResume)
	var grant *wire.Grant
	var failure *wire.Result
	switch {
	case token != "" && c.role == RoleGateway:
		hash := hashToken(token)
		if failure = c.checkUnknownToken(hash); failure == nil {
			grant, failure = c.addConnection(conn, &peer{token: hash})
		}
	case len(state.VerifiedChains) > 0:
		grant, failure = c.admitCertificate(conn, &state)
	case c.role == RoleGateway:
		failure = newUnauthenticated("the connection has no token")
	default:
		failure = newUnauthenticated("the connection has no certificate; clients connect to gateways")
	}
	if failure != nil {
		c.counters.rejections.Add(1)
		return nil, &transport.RejectionError{Code: failure.Code, Message: failure.Detail.Message}
	}
	return grant, nil
}

func (c *Credentials) admitCertificate(conn *transport.TLSConn, state *tls.ConnectionState) (*wire.Grant, *wire.Result) {
	identity, err := ParseIdentity(state.VerifiedChains[0][0])
	if err != nil {
		return nil, newUnauthenticated("%v", err)
	}
	methods := allowedMethods[c.role][identity.Role]
	if len(methods) == 0 {
		return nil, wire.NewFailure(wire.CodePermissionDenied, "%s may not connect to role=%s", identity, c.role)
	}
	if _, failure := c.addConnection(conn, newCertificatePeer(state)); failure != nil {
		return nil, failure
	}
	return &wire.Grant{
		Principal: identity.String(), Methods: methods, MayAccessMetadata: identity.Role == RoleStorage,
		CredentialID: hashToken(FormatSerial(state.PeerCertificates[0])).getCredentialID(), IsRevoked: c.isRevoked,
	}, nil
}

// addConnection tracks conn if its credential is valid, and returns the results of checkPeer.
func (c *Credentials) addConnection(conn *transport.TLSConn, remote *peer) (*wire.Grant, *wire.Result) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	grant, failure := c.checkPeer(remote, time.Now())
	if failure == nil {
		remote.grant = grant
		c.connections[conn] = remote
	}
	return grant, failure
}

func (c *Credentials) removeConnection(conn *transport.TLSConn) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	delete(c.connections, conn)
}

// checkPeer returns a failure unless the credential is valid now. It returns a grant only for a token.
func (c *Credentials) checkPeer(remote *peer, now time.Time) (*wire.Grant, *wire.Result) {
	if remote.chains == nil {
		return c.findGrant(remote.token, now)
	}
	if current := c.policy.Load(); current != nil && current.revokedSerials[remote.serial] {
		return nil, newUnauthenticated("certificate serial=%s is revoked", remote.serial)
	}
	authorities := c.material.Load().authorities
	for _, chain := range remote.chains {
		isExpired := slices.ContainsFunc(chain, func(link *x509.Certificate) bool { return now.After(link.NotAfter) })
		if !isExpired && slices.ContainsFunc(authorities, chain[len(chain)-1].Equal) {
			return nil, nil
		}
	}
	return nil, newUnauthenticated("certificate serial=%s has expired, or its authority is no longer trusted", remote.serial)
}

// revalidateConnections closes the connections whose credential is no longer valid. It rotates those that were
// opened with earlier files, so that revoking this process's earlier certificate breaks nothing.
func (c *Credentials) revalidateConnections() {
	var invalid, outdated []*transport.TLSConn
	now := time.Now()
	c.mutex.Lock()
	current, rotationCount := c.material.Load(), max(minRotationCount, len(c.connections)/rotationStepCount+1)
	for conn, remote := range c.connections {
		// A connection keeps its grant, which must not outlive the drop of one of its namespaces.
		grant, failure := c.checkPeer(remote, now)
		if failure != nil || grant != nil && !slices.Equal(grant.Namespaces, remote.grant.Namespaces) {
			invalid = append(invalid, conn)
		} else if len(outdated) < rotationCount && !remote.isRotating && !current.isOwnConfig(conn.Config()) {
			remote.isRotating, outdated = true, append(outdated, conn)
		}
	}
	c.mutex.Unlock()
	for _, conn := range invalid {
		_ = conn.Close()
	}
	for _, conn := range outdated {
		conn.Rotate()
	}
}

func (m *material) isOwnConfig(config *tls.Config) bool {
	return config == m.server || config == m.client
}
