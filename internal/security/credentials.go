package security

import (
	"bytes"
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kiwave/kvgate/internal/transport"
	"github.com/kiwave/kvgate/internal/wire"
)

// The files of a credentials directory. The names are those of a Kubernetes TLS secret.
const (
	CAFileName          = "ca.crt"
	CertificateFileName = "tls.crt"
	KeyFileName         = "tls.key"
)

// ReloadInterval is how often Watch reads the files and checks the open connections for expiry.
const ReloadInterval = time.Second

// Credentials is one process's certificate, the authorities that it trusts, and the cluster's access
// policy. It is safe for concurrent use.
type Credentials struct {
	directory string
	role      Role
	material  atomic.Pointer[material]
	// policy is nil until SetPolicy.
	policy atomic.Pointer[policy]
	// isPolicyCurrent is nil until SetPolicyCheck.
	isPolicyCurrent atomic.Pointer[func() bool]
	counters        counters

	// mutex guards connections. A connection is checked and added under it, so a change that is stored
	// before enforce runs cannot miss the connection.
	mutex       sync.Mutex
	connections map[*transport.TLSConn]*peer
}

// material is one version of the files. Each has its own session tickets and session cache, so a
// session that an earlier certificate or authority established is never resumed.
type material struct {
	content     []byte
	leaf        *x509.Certificate
	authorities []*x509.Certificate
	// publicServer is server without the request for a client certificate.
	server, publicServer, client *tls.Config
}

// Load reads the credentials in directory, whose role must be one of allowedRoles. For an empty
// directory name it returns nil.
func Load(directory string, allowedRoles ...Role) (*Credentials, error) {
	if directory == "" {
		return nil, nil
	}
	loaded, role, err := readMaterial(directory, allowedRoles, nil)
	if err != nil {
		return nil, fmt.Errorf("credentials=%s: %w", directory, err)
	}
	c := &Credentials{directory: directory, role: role, connections: map[*transport.TLSConn]*peer{}}
	c.material.Store(loaded)
	return c, nil
}

// Serial returns the serial number of the certificate in use.
func (c *Credentials) Serial() string { return FormatSerial(c.material.Load().leaf) }

// Watch calls Reload every ReloadInterval until ctx ends.
func (c *Credentials) Watch(ctx context.Context, logger *slog.Logger) {
	if c == nil {
		return
	}
	ticker := time.NewTicker(ReloadInterval)
	defer ticker.Stop()
	for failureCount := 0; ; {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
		isChanged, err := c.Reload()
		if err == nil {
			failureCount = 0
		} else if failureCount++; failureCount%60 == 2 {
			// A single failure is normal: the key and the certificate are replaced one after the other.
			logger.Warn("the credentials on disk are invalid; the loaded ones stay in use", "error", err)
		}
		if isChanged {
			leaf := c.material.Load().leaf
			logger.Info("reloaded the credentials", "serial", FormatSerial(leaf), "expires_at", leaf.NotAfter)
		}
	}
}

// Reload reads the files again, closes the connections whose credential is no longer valid, and
// starts to rotate the others if the files have changed.
func (c *Credentials) Reload() (isChanged bool, err error) {
	previous := c.material.Load()
	loaded, _, err := readMaterial(c.directory, []Role{c.role}, previous)
	if err != nil {
		loaded, err = previous, fmt.Errorf("credentials=%s: %w", c.directory, err)
	}
	c.material.Store(loaded)
	c.revalidateConnections()
	return loaded != previous, err
}

// readMaterial returns previous, which may be nil, if the files have not changed.
func readMaterial(directory string, allowedRoles []Role, previous *material) (*material, Role, error) {
	authoritiesPEM, authoritiesErr := os.ReadFile(filepath.Join(directory, CAFileName))
	certificatePEM, certificateErr := os.ReadFile(filepath.Join(directory, CertificateFileName))
	keyPEM, keyErr := readSecretFile(filepath.Join(directory, KeyFileName))
	if err := errors.Join(authoritiesErr, certificateErr, keyErr); err != nil {
		return nil, "", err
	}
	// The certificate determines the key.
	content := slices.Concat(authoritiesPEM, certificatePEM)
	if previous != nil && bytes.Equal(content, previous.content) {
		return previous, allowedRoles[0], nil
	}
	pair, err := tls.X509KeyPair(certificatePEM, keyPEM)
	if err != nil {
		return nil, "", fmt.Errorf("%s and %s: %w", CertificateFileName, KeyFileName, err)
	}
	identity, err := ParseIdentity(pair.Leaf)
	if err != nil {
		return nil, "", err
	}
	if !slices.Contains(allowedRoles, identity.Role) {
		return nil, "", fmt.Errorf("%s has role=%s, expected %s", CertificateFileName, identity.Role, allowedRoles)
	}
	loaded := &material{content: content, leaf: pair.Leaf}
	if loaded.authorities, err = parseCertificates(authoritiesPEM); err != nil {
		return nil, "", fmt.Errorf("%s: %w", CAFileName, err)
	}
	roots := newPool(loaded.authorities)
	chain, _ := parseCertificates(certificatePEM) // Without the intermediates, Verify fails.
	if _, err := pair.Leaf.Verify(x509.VerifyOptions{Roots: roots, Intermediates: newPool(chain), KeyUsages: []x509.ExtKeyUsage{x509.ExtKeyUsageAny}}); err != nil {
		return nil, "", fmt.Errorf("%s is not valid under %s: %w", CertificateFileName, CAFileName, err)
	}
	loaded.buildConfigs(pair, roots, identity.Role)
	return loaded, identity.Role, nil
}

func (m *material) buildConfigs(pair tls.Certificate, roots *x509.CertPool, role Role) {
	m.server = &tls.Config{
		MinVersion: tls.VersionTLS13, DynamicRecordSizingDisabled: true, Certificates: []tls.Certificate{pair},
		// A missing certificate is rejected after the handshake, with a message, where one is required.
		ClientAuth: tls.VerifyClientCertIfGiven, ClientCAs: roots,
	}
	m.publicServer = &tls.Config{MinVersion: tls.VersionTLS13, DynamicRecordSizingDisabled: true, Certificates: m.server.Certificates}
	// Without explicit keys, a result of GetConfigForClient uses those of the listener's configuration, which outlives
	// a reload. These functions use the keys of this version, and keep their automatic rotation.
	for _, config := range []*tls.Config{m.server, m.publicServer} {
		config.WrapSession, config.UnwrapSession = config.EncryptTicket, config.DecryptTicket
	}
	m.client = &tls.Config{
		MinVersion: tls.VersionTLS13, RootCAs: roots, ServerName: wire.NodeServerName, ClientSessionCache: transport.NewSessionCache(),
		// With Certificates, a client would withhold one whose authority the server does not list, and
		// the error would say that it is missing.
		GetClientCertificate: func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return &pair, nil },
	}
	if role.isServer() {
		// Nodes dial only storage nodes, so no other certificate can impersonate one.
		m.client.ServerName = wire.StorageServerName
	}
}

// readSecretFile allows group access, which is how Kubernetes shares a secret with a container's user.
func readSecretFile(path string) ([]byte, error) {
	info, err := os.Stat(path)
	if err != nil {
		return nil, err
	}
	if mode := info.Mode().Perm(); mode&0o007 != 0 {
		return nil, fmt.Errorf("%s has mode=%#o, which gives every user access; run chmod 600 on it", path, mode)
	}
	return os.ReadFile(path)
}

func parseCertificates(content []byte) (certificates []*x509.Certificate, err error) {
	for block, rest := pem.Decode(content); block != nil; block, rest = pem.Decode(rest) {
		certificate, err := x509.ParseCertificate(block.Bytes)
		if err != nil {
			return nil, err
		}
		certificates = append(certificates, certificate)
	}
	if len(certificates) == 0 {
		return nil, errors.New("the file contains no PEM certificate")
	}
	return certificates, nil
}

// ReadCertificates parses the PEM file at path, which has at least one certificate.
func ReadCertificates(path string) ([]*x509.Certificate, error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	certificates, err := parseCertificates(content)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return certificates, nil
}

func newPool(certificates []*x509.Certificate) *x509.CertPool {
	pool := x509.NewCertPool()
	for _, certificate := range certificates {
		pool.AddCert(certificate)
	}
	return pool
}
