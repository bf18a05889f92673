package redis

import (
	"bufio"
	"context"
	"crypto/tls"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kiwave/kvgate/internal/localcluster"
	"github.com/kiwave/kvgate/internal/security"
	"github.com/kiwave/kvgate/internal/wire"
)

func runAdminCommand(t *testing.T, cluster *localcluster.Cluster, stdin string, arguments ...string) string {
	t.Helper()
	var stderr strings.Builder
	command := exec.CommandContext(newTestContext(t), binaryPath, arguments...)
	command.Env = []string{"KVGATE_CLUSTER=" + cluster.ManifestPath(), "KVGATE_TIMEOUT=60s"}
	command.Stdin, command.Stderr = strings.NewReader(stdin), &stderr
	output, err := command.Output()
	if err != nil {
		t.Fatalf("kvgate %q: %v: %s", arguments, err, &stderr)
	}
	return strings.TrimSpace(string(output))
}

// dialTenantSidecar starts a sidecar with token, which is also its password, and returns a TLS connection before AUTH.
func dialTenantSidecar(t *testing.T, cluster *localcluster.Cluster, token, namespace string) *connection {
	t.Helper()
	ctx, directory := newTestContext(t), t.TempDir()
	tokenPath := filepath.Join(directory, "token")
	requireNoError(t, os.WriteFile(tokenPath, []byte(token), 0o600))
	group, err := localcluster.NewGroup(ctx, directory, 1, nil)
	requireNoError(t, err)
	t.Cleanup(func() { _ = group.Stop() })
	requireNoError(t, group.StartProcess("sidecar", append([]string{
		binaryPath, "sidecar", "--seeds", strings.Join(cluster.Manifest().Addresses(localcluster.RoleGateway), ","), "--namespace", namespace,
		"--redis-listen", group.Address(0), "--http-listen", "", "--admin-listen", "",
		"--credentials", cluster.Store().Directory(string(security.RoleSidecar)), "--token-file", tokenPath, "--password-file", tokenPath,
	}, sidecarOptions...), nil))
	access, err := cluster.Manifest().Security.NewTenantAccess(nil)
	requireNoError(t, err)
	access.TLS.ServerName = wire.NodeServerName
	dialed := &connection{}
	requireNoError(t, group.WaitUntil(ctx, func(ctx context.Context) (err error) {
		dialed.Conn, err = (&tls.Dialer{Config: access.TLS}).DialContext(ctx, "tcp", group.Address(0))
		return err
	}))
	t.Cleanup(func() { _ = dialed.Close() })
	requireNoError(t, dialed.SetDeadline(time.Now().Add(testTimeout)))
	dialed.reader = bufio.NewReader(dialed.Conn)
	return dialed
}

// A tenantFixture is a tenant with a namespace of the same name.
type tenantFixture struct {
	*connection
	name, token string
	// keys is sorted, and so is each value of keysByType.
	keys       []string
	keysByType map[string][]string
}

// startTenant writes keys of every type. Half of them share a hash tag, and so a partition hash, with those of other tenants.
func startTenant(t *testing.T, cluster *localcluster.Cluster, name string) *tenantFixture {
	token := runAdminCommand(t, cluster, "", "token", "create", name, "--namespaces", name)
	tenant := &tenantFixture{connection: dialTenantSidecar(t, cluster, token, name), name: name, token: token, keysByType: map[string][]string{}}
	tenant.requireListingError(t, "NOAUTH")
	requireEqual(t, tenant.runCommand(t, "auth", token).Text, "OK")
	for keyType, command := range map[string][]string{"string": {"set", "value"}, "hash": {"hset", "field", "value"}, "list": {"rpush", "a", "b"}} {
		for index := range 20 {
			key := fmt.Sprint([]string{"", "{shared}:"}[index%2], name, ":", keyType, index)
			if written := tenant.runCommand(t, slices.Insert(slices.Clone(command), 1, key)...); written.Type == '-' {
				t.Fatalf("the write of key=%q returned %s", key, written)
			}
			tenant.keys, tenant.keysByType[keyType] = append(tenant.keys, key), append(tenant.keysByType[keyType], key)
		}
		slices.Sort(tenant.keysByType[keyType])
	}
	slices.Sort(tenant.keys)
	return tenant
}

func (c *connection) requireListingError(t *testing.T, prefix string) {
	t.Helper()
	for _, command := range [][]string{{"scan", "0"}, {"keys", "*"}} {
		if actual := c.runCommand(t, command...); actual.Type != '-' || !strings.HasPrefix(actual.Text, prefix) {
			t.Errorf("%q returned %s, expected %s", command, actual, prefix)
		}
	}
}

func (c *connection) listKeys(t *testing.T, pattern string) (keys []string) {
	t.Helper()
	listing := c.runCommand(t, "keys", pattern)
	if listing.Type != '*' {
		t.Fatalf("KEYS with pattern=%q returned %s", pattern, listing)
	}
	for _, key := range listing.Elements {
		keys = append(keys, key.Text)
	}
	slices.Sort(keys)
	return slices.Compact(keys)
}

// requireOwnKeysAtForeignCursors continues each cursor of a SCAN by other.
func (f *tenantFixture) requireOwnKeysAtForeignCursors(t *testing.T, other *tenantFixture) {
	keyCount := 0
	for cursor := "0"; ; {
		if cursor = other.runCommand(t, "scan", cursor, "count", "1").Elements[0].Text; cursor == "0" {
			break
		}
		page := f.runCommand(t, "scan", cursor, "count", "1000")
		if strings.HasPrefix(page.Text, "ERR invalid cursor") {
			continue // The cursor points inside a partition, so only the other sidecar has it.
		}
		for _, key := range page.Elements[1].Elements {
			if keyCount++; !slices.Contains(f.keys, key.Text) {
				t.Errorf("tenant=%s got key=%q at cursor=%s", f.name, key.Text, cursor)
			}
		}
	}
	if keyCount == 0 {
		t.Errorf("tenant=%s got no key at the cursors of tenant=%s", f.name, other.name)
	}
}

func TestScanAndKeysShowOnlyTheTenantsKeysOnASecureCluster(t *testing.T) {
	t.Parallel()
	unprotected := []string{"--unsafe-disable-overload-protection"}
	cluster := startCluster(t, localcluster.Options{Secure: true, StorageArgs: unprotected, GatewayArgs: unprotected})
	runAdminCommand(t, cluster, "namespaces: [default, chat, search]\n", "config", "apply", "-")
	tenants := []*tenantFixture{startTenant(t, cluster, "chat"), startTenant(t, cluster, "search")}
	for index, tenant := range tenants {
		other := tenants[1-index]
		requireEqual(t, tenant.listKeys(t, "*"), tenant.keys)
		requireEqual(t, tenant.listKeys(t, "*:list*"), tenant.keysByType["list"])
		requireEqual(t, len(tenant.listKeys(t, "*"+other.name+"*")), 0)
		requireEqual(t, len(tenant.scanKeys(t, "match", "*"+other.name+"*")), 0)
		for _, count := range []string{"1", "7", "10000"} {
			requireEqual(t, tenant.scanKeys(t, "count", count), tenant.keys)
		}
		for keyType, expected := range tenant.keysByType {
			requireEqual(t, tenant.scanKeys(t, "type", keyType), expected)
		}
		tenant.requireOwnKeysAtForeignCursors(t, other)
	}

	misconfigured := dialTenantSidecar(t, cluster, tenants[0].token, tenants[1].name)
	requireEqual(t, misconfigured.runCommand(t, "auth", tenants[0].token).Text, "OK")
	misconfigured.requireListingError(t, "NOPERM")

	for line := range strings.Lines(runAdminCommand(t, cluster, "", "token", "list")) {
		if fields := strings.Fields(line); fields[1] == tenants[0].name {
			runAdminCommand(t, cluster, "", "token", "revoke", fields[0])
		}
	}
	tenants[0].requireListingError(t, "NOPERM")
	requireEqual(t, tenants[1].listKeys(t, "*"), tenants[1].keys)
}
