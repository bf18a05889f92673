package security

import (
	"cmp"
	"crypto/tls"
	"net/http"
	"path/filepath"

	"github.com/kiwave/kvgate/client"
	"github.com/kiwave/kvgate/internal/wire"
)

// Files locates what a tool needs to reach a cluster. The zero value is for a cluster without
// security. Its JSON form is part of cluster.json.
type Files struct {
	// Credentials is a directory with an admin or a monitor certificate.
	Credentials string `json:"credentials,omitempty"`
	// CAFile defaults to the one in Credentials.
	CAFile    string `json:"ca_file,omitempty"`
	TokenFile string `json:"token_file,omitempty"`
}

// LoadCredentials returns nil if f names no credentials directory.
func (f Files) LoadCredentials() (*Credentials, error) {
	return Load(f.Credentials, RoleAdmin, RoleMonitor)
}

func (f Files) getCAFile() string { return cmp.Or(f.CAFile, filepath.Join(f.Credentials, CAFileName)) }

// ConfigureClient makes config use the token, or the admin certificate if neither f nor config has a token.
func (f Files) ConfigureClient(config *client.Config) error {
	if config.Token == "" {
		config.TokenFile = cmp.Or(config.TokenFile, f.TokenFile)
	}
	if config.CAFile = f.CAFile; f.Credentials == "" {
		return nil
	}
	config.CAFile = f.getCAFile()
	if config.Token != "" || config.TokenFile != "" {
		return nil
	}
	credentials, err := f.LoadCredentials()
	if err == nil {
		config.TLS = credentials.NewClientTLS()
		config.TLS.ServerName = ""
	}
	return err
}

// TenantAccess lets a tool act as several tenants. The zero value is for a cluster without security.
type TenantAccess struct {
	// TLS verifies a gateway, on its binary port and on its HTTP port.
	TLS *tls.Config
	// CAFile is the file of TLS.RootCAs, for a client in another process.
	CAFile string
	// Tokens is keyed by tenant.
	Tokens map[string]string
}

// NewTenantAccess reads the authorities of f.
func (f Files) NewTenantAccess(tokens map[string]string) (TenantAccess, error) {
	access := TenantAccess{CAFile: f.getCAFile(), Tokens: tokens}
	authorities, err := ReadCertificates(access.CAFile)
	access.TLS = &tls.Config{MinVersion: tls.VersionTLS13, RootCAs: newPool(authorities), ServerName: wire.GatewayServerName}
	return access, err
}

// Apply returns config with TLS and the token of config.Tenant.
func (a TenantAccess) Apply(config client.Config) client.Config {
	if a.TLS != nil {
		config.TLS, config.Token = a.TLS, a.Tokens[config.Tenant]
	}
	return config
}

// SetAuthorization adds the token of tenant to header.
func (a TenantAccess) SetAuthorization(header http.Header, tenant string) {
	if a.TLS != nil {
		header.Set("Authorization", "Bearer "+a.Tokens[tenant])
	}
}
