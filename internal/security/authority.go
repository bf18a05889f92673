package security

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"fmt"
	"net"
	"net/url"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/kiwave/kvgate/internal/wire"
)

const (
	// DefaultValidity is the lifetime of a certificate and of a token.
	DefaultValidity   = 365 * 24 * time.Hour
	authorityValidity = 10 * DefaultValidity
	// clockAllowance backdates certificates, so that a machine with a late clock accepts new ones.
	clockAllowance = time.Hour
)

// The patterns are compiled on use, since their repetitions would cost every process 200 KB.
const (
	identityNamePattern = `^[A-Za-z0-9][A-Za-z0-9_.-]{0,62}$`
	hostNamePattern     = `^(\*\.)?[a-z0-9]([a-z0-9.-]{0,251}[a-z0-9])?$`
)

var loopbackHosts = []string{"localhost", "127.0.0.1", "::1"}

// CertificateRequest describes a certificate to issue.
type CertificateRequest struct {
	Identity
	// Hosts are further DNS names and IP addresses of a server, for HTTPS clients that verify the
	// host of their URL. Loopback is always included.
	Hosts     []string
	ExpiresAt time.Time
}

func (r CertificateRequest) validate() error {
	if !slices.Contains(Roles, r.Role) {
		return fmt.Errorf("role=%q must be one of %s", r.Role, Roles)
	}
	if !regexp.MustCompile(identityNamePattern).MatchString(r.Name) || slices.Contains([]string{authorityDirectoryName, CAFileName}, r.Name) {
		return fmt.Errorf("name=%q must match %s, and differ from %q and %q", r.Name, identityNamePattern, authorityDirectoryName, CAFileName)
	}
	for _, host := range r.Hosts {
		// These names state a role, so they would let the holder impersonate another one.
		if strings.HasSuffix(host, wire.ServerNameSuffix) {
			return fmt.Errorf("host=%q is in the reserved domain %s", host, wire.ServerNameSuffix[1:])
		}
		if net.ParseIP(host) == nil && !regexp.MustCompile(hostNamePattern).MatchString(host) {
			return fmt.Errorf("host=%q is neither an IP address nor a lowercase DNS name", host)
		}
	}
	return nil
}

func (r CertificateRequest) buildTemplate() *x509.Certificate {
	template := &x509.Certificate{
		Subject:  pkix.Name{CommonName: r.Name, OrganizationalUnit: []string{string(r.Role)}},
		URIs:     []*url.URL{{Scheme: identityScheme, Host: trustDomain, Path: "/" + string(r.Role) + "/" + r.Name}},
		NotAfter: r.ExpiresAt, KeyUsage: x509.KeyUsageDigitalSignature, BasicConstraintsValid: true,
	}
	if r.Role != RoleSidecar {
		template.ExtKeyUsage = []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth}
	}
	if !r.Role.isServer() {
		return template
	}
	template.ExtKeyUsage = append(template.ExtKeyUsage, x509.ExtKeyUsageServerAuth)
	template.DNSNames = []string{string(r.Role) + wire.ServerNameSuffix, wire.NodeServerName}
	for _, host := range sortUnique(slices.Concat(loopbackHosts, r.Hosts)) {
		if ip := net.ParseIP(host); ip != nil {
			template.IPAddresses = append(template.IPAddresses, ip)
		} else {
			template.DNSNames = append(template.DNSNames, host)
		}
	}
	return template
}

// listHosts returns the Hosts of the request that produced certificate.
func listHosts(certificate *x509.Certificate) []string {
	hosts := slices.DeleteFunc(slices.Clone(certificate.DNSNames), func(name string) bool { return strings.HasSuffix(name, wire.ServerNameSuffix) })
	for _, ip := range certificate.IPAddresses {
		hosts = append(hosts, ip.String())
	}
	return hosts
}

// generateAuthority returns a self-signed certificate and its key, in one PEM text.
func generateAuthority() ([]byte, error) {
	certificatePEM, keyPEM, err := generateCertificate(&x509.Certificate{
		// Distinct subjects keep verifiers from confusing two authorities during a rotation.
		Subject:  pkix.Name{CommonName: "kvgate authority " + rand.Text()[:8]},
		NotAfter: time.Now().Add(authorityValidity), KeyUsage: x509.KeyUsageCertSign, BasicConstraintsValid: true, IsCA: true, MaxPathLenZero: true,
	}, nil)
	return append(certificatePEM, keyPEM...), err
}

// generateCertificate signs template for a new key, with authority or, if that is nil, with the key
// itself. It uses P-256, because browsers and older clients reject Ed25519.
func generateCertificate(template *x509.Certificate, authority *tls.Certificate) (certificatePEM, keyPEM []byte, err error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return nil, nil, err
	}
	if authority == nil {
		authority = &tls.Certificate{Leaf: template, PrivateKey: key}
	}
	if template.NotAfter.After(authority.Leaf.NotAfter) {
		return nil, nil, fmt.Errorf("expires_at=%s is after the authority's expiry at %s; shorten the validity or rotate the authority",
			template.NotAfter.Format(time.DateOnly), authority.Leaf.NotAfter.Format(time.DateOnly))
	}
	template.NotBefore = time.Now().Add(-clockAllowance)
	encoded, err := x509.CreateCertificate(rand.Reader, template, authority.Leaf, key.Public(), authority.PrivateKey)
	if err != nil {
		return nil, nil, err
	}
	encodedKey, err := x509.MarshalPKCS8PrivateKey(key)
	return encodeCertificate(encoded), pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: encodedKey}), err
}

func encodeCertificate(encoded []byte) []byte {
	return pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: encoded})
}
