package localcluster

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/kiwave/kvgate/internal/adminclient"
	"github.com/kiwave/kvgate/internal/security"
	"github.com/kiwave/kvgate/internal/transport"
	"github.com/kiwave/kvgate/internal/wire"
)

const (
	credentialsDirectoryName = "credentials"
	defaultTokenFileName     = "default.token"
	defaultTenant            = "dev"
	defaultNamespace         = "default"
)

func (o Options) getStore() security.Store {
	return security.Store(filepath.Join(o.DataDir, credentialsDirectoryName))
}

func (o Options) listCredentialsArguments(role security.Role) []string {
	if !o.Secure {
		return nil
	}
	return []string{"--credentials", o.getStore().Directory(string(role))}
}

// listInheritedVariables omits the credentials and settings that the user has set for another cluster.
func listInheritedVariables() []string {
	return slices.DeleteFunc(os.Environ(), func(entry string) bool {
		name, _, _ := strings.Cut(entry, "=")
		return slices.Contains([]string{"KVGATE_CREDENTIALS", "KVGATE_CA_FILE", "KVGATE_TOKEN", "KVGATE_TOKEN_FILE", "KVGATE_CONFIG"}, name)
	})
}

// Store returns the directory from which a secure cluster's nodes load their credentials.
func (c *Cluster) Store() security.Store { return c.options.getStore() }

// prepareCredentials keeps a data directory secure once it has credentials, whatever the options say.
func (c *Cluster) prepareCredentials(context.Context) (err error) {
	store := c.Store()
	if _, err := os.Stat(store.CAFile()); err == nil {
		c.options.Secure = true
	}
	if !c.options.Secure {
		return nil
	}
	if err := store.Create(nil, time.Now().Add(security.DefaultValidity)); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	c.files = security.Files{
		Credentials: store.Directory(string(security.RoleAdmin)), CAFile: store.CAFile(), TokenFile: filepath.Join(string(store), defaultTokenFileName),
	}
	c.credentials, err = c.files.LoadCredentials()
	return err
}

// issueDefaultToken runs before the gateways start, so each of them knows the token from the beginning.
func (c *Cluster) issueDefaultToken(ctx context.Context) error {
	if _, err := os.Stat(c.files.TokenFile); !c.options.Secure || err == nil {
		return nil
	}
	var access security.TenantAccess
	if err := c.waitDuringStart(ctx, func() (err error) {
		access, err = c.Manifest().IssueTokens(ctx, security.DefaultValidity, []string{defaultNamespace}, defaultTenant)
		return err
	}); err != nil {
		return err
	}
	return security.WriteSecretFile(c.files.TokenFile, []byte(access.Tokens[defaultTenant]+"\n"))
}

// OpenAdminPool returns a pool that presents the cluster's admin credential, if it has one. The
// caller must close it.
func (m *Manifest) OpenAdminPool() (*transport.Pool, error) {
	credentials, err := m.Security.LoadCredentials()
	if err != nil {
		return nil, err
	}
	return transport.NewPool(transport.ChannelOptions{Network: credentials.SecureNetwork(transport.TCP)}), nil
}

// IssueTokens returns a new token of each tenant for namespaces, once every gateway accepts
// them. For a cluster without security it returns the zero value.
func (m *Manifest) IssueTokens(
	ctx context.Context, validity time.Duration, namespaces []string, tenants ...string,
) (access security.TenantAccess, err error) {
	if m.Security == (security.Files{}) {
		return access, nil
	}
	pool, err := m.OpenAdminPool()
	if err != nil {
		return access, err
	}
	defer pool.Close()
	secrets, change := map[string]string{}, &wire.AccessPolicy{}
	for _, tenant := range tenants {
		secret, record := security.NewToken(tenant, namespaces, time.Now().Add(validity))
		secrets[tenant], change.Tokens = secret, append(change.Tokens, record)
	}
	ctx, cancel := context.WithTimeout(ctx, wire.MaxTimeout)
	defer cancel()
	unconfirmed, err := adminclient.ChangeAccess(ctx, pool, append(m.Addresses(RoleStorage), m.Addresses(RoleGateway)...), change)
	if err == nil && len(unconfirmed) > 0 {
		err = fmt.Errorf("gateways=%q have not confirmed the change", unconfirmed)
	}
	if err != nil {
		return access, fmt.Errorf("issue tokens: %w", err)
	}
	return m.Security.NewTenantAccess(secrets)
}
