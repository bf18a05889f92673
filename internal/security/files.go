package security

import (
	"cmp"
	"path/filepath"

	"github.com/kiwave/kvgate/client"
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

// ConfigureClient makes config use the token, or the admin certificate if neither f nor config has a token.
func (f Files) ConfigureClient(config *client.Config) error {
	if config.Token == "" {
		config.TokenFile = cmp.Or(config.TokenFile, f.TokenFile)
	}
	if config.CAFile = f.CAFile; f.Credentials == "" {
		return nil
	}
	config.CAFile = cmp.Or(f.CAFile, filepath.Join(f.Credentials, CAFileName))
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
