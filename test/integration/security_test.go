package integration

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"io/fs"
	"maps"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kiwave/kvgate/client"
	"github.com/kiwave/kvgate/internal/localcluster"
	"github.com/kiwave/kvgate/internal/security"
	"github.com/kiwave/kvgate/internal/transport"
	"github.com/kiwave/kvgate/internal/wire"
)

// secureCluster is a running cluster with TLS, and the means to administer it through the CLI.
type secureCluster struct {
	*localcluster.Cluster
	ctx              context.Context
	storage, gateway localcluster.NodeInfo
	// trust verifies any of the cluster's servers, and presents no certificate.
	trust   *tls.Config
	secrets []string
}

func startSecureCluster(ctx context.Context, t *testing.T, gatewayCount int) *secureCluster {
	c := &secureCluster{ctx: ctx, Cluster: startCluster(ctx, t, localcluster.Options{Secure: true, GatewayCount: gatewayCount, SidecarCount: 1, ShardCount: 6})}
	c.storage, c.gateway = c.Manifest().Nodes[0], c.Manifest().Nodes[c.Layout().StorageCount]
	access, err := c.Manifest().Security.NewTenantAccess(nil)
	requireNoError(t, err)
	c.trust, access.TLS.ServerName = access.TLS, wire.NodeServerName
	return c
}

func (c *secureCluster) runCommand(stdin string, arguments ...string) (string, error) {
	command := exec.CommandContext(c.ctx, binaryPath, arguments...)
	command.Env, command.Stdin = []string{"KVGATE_CLUSTER=" + c.ManifestPath(), "KVGATE_TIMEOUT=60s"}, strings.NewReader(stdin)
	output, err := command.CombinedOutput()
	return strings.TrimSpace(string(output)), err
}

func (c *secureCluster) requireCommand(t *testing.T, arguments ...string) string {
	t.Helper()
	output, err := c.runCommand("", arguments...)
	if err != nil {
		t.Fatalf("kvgate %q: %v: %s", arguments, err, output)
	}
	return output
}

func (c *secureCluster) createToken(t *testing.T, tenant, namespace string, flags ...string) string {
	secret := c.requireCommand(t, append([]string{"token", "create", tenant, "--namespaces", namespace}, flags...)...)
	c.secrets = append(c.secrets, secret)
	return secret
}

// revokeToken revokes the oldest token of tenant.
func (c *secureCluster) revokeToken(t *testing.T, tenant string) {
	for line := range strings.Lines(c.requireCommand(t, "token", "list")) {
		if fields := strings.Fields(line); fields[1] == tenant {
			c.requireCommand(t, "token", "revoke", fields[0])
			return
		}
	}
	t.Fatalf("tenant=%q has no token", tenant)
}

// credential is what a caller presents. With a nil config it does not use TLS.
type credential struct {
	config *tls.Config
	token  string
}

func (c *secureCluster) issueCertificate(t *testing.T, store security.Store, role security.Role, name string, validity time.Duration) credential {
	requireNoError(t, store.Issue(security.CertificateRequest{Identity: security.Identity{Role: role, Name: name}, ExpiresAt: time.Now().Add(validity)}))
	pair, err := tls.LoadX509KeyPair(filepath.Join(store.Directory(name), security.CertificateFileName), filepath.Join(store.Directory(name), security.KeyFileName))
	requireNoError(t, err)
	config := c.trust.Clone()
	config.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return &pair, nil }
	config.ClientSessionCache = transport.NewSessionCache()
	return credential{config: config}
}

func (p credential) openChannel(t *testing.T, address string) *transport.Channel {
	options := transport.ChannelOptions{DialTimeout: time.Minute}
	if p.config != nil {
		options.Network = transport.NewTLSNetwork(transport.TCP, transport.TLSOptions{
			GetClientCredentials: func() (*tls.Config, string, error) { return p.config, p.token, nil },
		})
	}
	channel := transport.NewChannel(address, options)
	t.Cleanup(channel.Close)
	return channel
}

// sendRequest returns status 0 if the TLS handshake fails.
func (p credential) sendRequest(t *testing.T, method, address, path, body string) (status int, content string) {
	url := "https://" + address + path
	if p.config == nil {
		url = "http://" + address + path
	}
	request, err := http.NewRequestWithContext(t.Context(), method, url, strings.NewReader(body))
	requireNoError(t, err)
	if request.Header.Set("Kvgate-Tenant", "claimed"); p.token != "" {
		request.Header.Set("Authorization", "Bearer "+p.token)
	}
	response, err := (&http.Transport{TLSClientConfig: p.config, DisableKeepAlives: true}).RoundTrip(request)
	if err != nil {
		return 0, err.Error()
	}
	defer response.Body.Close()
	read, _ := io.ReadAll(response.Body)
	return response.StatusCode, string(read)
}

func getDenialCode(err error) wire.Code {
	if denial := transport.FindDenial(err); denial != nil {
		return denial.Code
	}
	return wire.CodeOK
}

func TestSecureCluster(t *testing.T) {
	t.Parallel()
	c := startSecureCluster(newTestContext(t), t, 1)
	configuration := "namespaces: [default, other]\ntenants: {limited: {max_calls_per_second: 1}}\n"
	chatToken := c.createToken(t, "chat", "default")
	if output, err := c.runCommand(configuration, "config", "apply", "-"); err != nil {
		t.Fatal(err, output)
	}
	foreignStore := security.Store(filepath.Join(t.TempDir(), "foreign"))
	requireNoError(t, foreignStore.Create(nil, time.Now().Add(time.Hour)))
	callers := map[string]credential{
		"no TLS":              {},
		"nothing":             {c.trust, ""},
		"token":               {c.trust, chatToken},
		"other token":         {c.trust, c.createToken(t, "search", "other")},
		"wrong token":         {c.trust, chatToken + "A"},
		"expired token":       {c.trust, c.createToken(t, "expired", "default", "--valid-for", "1ms")},
		"revoked token":       {c.trust, c.createToken(t, "revoked", "default")},
		"wrong certificate":   c.issueCertificate(t, foreignStore, security.RoleAdmin, "foreign", time.Hour),
		"expired certificate": c.issueCertificate(t, c.Store(), security.RoleAdmin, "expired", -time.Minute),
		"revoked certificate": c.issueCertificate(t, c.Store(), security.RoleAdmin, "revoked", time.Hour),
	}
	for _, role := range security.Roles {
		callers[string(role)] = c.issueCertificate(t, c.Store(), role, "test-"+string(role), time.Hour)
	}
	c.revokeToken(t, "revoked")
	c.requireCommand(t, "credentials", "revoke", filepath.Join(c.Store().Directory("revoked"), security.CertificateFileName))

	t.Run("binary ports", func(t *testing.T) { checkBinaryPorts(t, c, callers) })
	t.Run("HTTP ports", func(t *testing.T) { checkHTTPPorts(t, c, callers) })
	t.Run("gateway certificate", func(t *testing.T) { checkGatewayCertificate(t, c, callers["gateway"]) })
	t.Run("SDK", func(t *testing.T) { checkSDK(t, c, callers) })
	t.Run("tenant", func(t *testing.T) { checkTenantOfToken(t, c) })
	t.Run("open connections", func(t *testing.T) { checkOpenConnections(t, c) })
	t.Run("revoked gateway", func(t *testing.T) { checkRevokedGateway(t, c) })
	t.Run("backup", func(t *testing.T) { checkBackup(t, c) })
	t.Run("secrets", func(t *testing.T) { checkSecretsStayHidden(t, c, callers["monitor"]) })
	t.Run("sidecar ports", func(t *testing.T) { checkSidecarPorts(t, c, callers) })
}

// checkBinaryPorts tries every method, also those added later, with every caller. The expectations
// are written out here, independently of the server's table.
func checkBinaryPorts(t *testing.T, c *secureCluster, callers map[string]credential) {
	const data, observe = "EXECUTE PROBE WATCH_GATEWAYS READ_CHANGES ", "CLUSTER_STATUS TELEMETRY READ_USAGE "
	const control = "WATCH_CLUSTER_STATE NODE_REPORT PUSH_CLUSTER_STATE SHARD_ADMIN "
	for address, allowed := range map[string]map[string]string{
		c.gateway.Address: {"token": data, "other token": data, "admin": data + observe + "WATCH_CLUSTER_STATE PUSH_CLUSTER_STATE", "monitor": observe + "PROBE"},
		c.storage.Address: {
			"storage": control + "EXECUTE CLUSTER_STATUS JOIN HEARTBEAT PEER_BATCH CONFIRM_TERMS SNAPSHOT PUSH_CLUSTER_DELTA RELAY CACHE_LOG",
			"gateway": "EXECUTE CLUSTER_STATUS WATCH_GATEWAYS WATCH_CLUSTER_STATE WATCH_LEADERSHIP PROBE_STORAGE WAIT_FOR_CHANGE " +
				"EXCHANGE_USAGE ARCHIVE_USAGE",
			"admin":   control + observe + "BOOTSTRAP CLUSTER_ADMIN OPEN_RANGE READ_RANGE RESTORE READ_CHANGE_LOG",
			"monitor": observe,
		},
	} {
		for name, caller := range callers {
			channel := caller.openChannel(t, address)
			methods, isAuthenticated := allowed[name]
			isAuthenticated = isAuthenticated || name == "storage" || name == "gateway"
			for number, methodName := range wire.Method_name {
				if slices.Contains(strings.Fields(methods), strings.TrimPrefix(methodName, "METHOD_")) {
					continue
				}
				expected := wire.CodeUnauthenticated
				if isAuthenticated {
					expected = wire.CodePermissionDenied
				}
				err := channel.Call(c.ctx, wire.Method(number), nil, nil)
				// This method is the transport's ping, which reaches no handler.
				if methods != "" && wire.Method(number) == wire.Method_METHOD_UNSPECIFIED {
					if err != nil {
						t.Errorf("caller=%q: ping: %v", name, err)
					}
				} else if getDenialCode(err) != expected {
					t.Errorf("caller=%q, method=%s: error=%v, expected %s", name, methodName, err, expected)
				}
			}
			for _, method := range []wire.Method{wire.Method_METHOD_PROBE, wire.Method_METHOD_CLUSTER_STATUS} {
				if err := channel.Call(c.ctx, method, nil, nil); err != nil && slices.Contains(strings.Fields(methods), strings.TrimPrefix(method.String(), "METHOD_")) {
					t.Errorf("caller=%q, method=%s: %v", name, method, err)
				}
			}
		}
	}
}

func checkHTTPPorts(t *testing.T, c *secureCluster, callers map[string]credential) {
	for name, caller := range callers {
		// The admin port ends the handshake for a certificate that it cannot verify.
		isUnverifiable := slices.Contains([]string{"wrong certificate", "expired certificate", "sidecar"}, name)
		check := func(method, address, path, body string, statusByCaller map[string]int, otherStatus int) {
			expected, isListed := statusByCaller[name]
			switch {
			case caller.config == nil:
				expected = http.StatusBadRequest
			case isUnverifiable && address != c.gateway.HTTPAddress:
				expected = 0
			case !isListed:
				expected = otherStatus
			}
			status, content := caller.sendRequest(t, method, address, path, body)
			code := map[int]string{401: `"unauthenticated"`, 403: `"permission_denied"`}[expected]
			// Without TLS, the server may reset the connection before its 400 is read.
			if (status != expected || !strings.Contains(content, code)) && (caller.config != nil || status != 0) {
				t.Errorf("caller=%q, %s %s: status=%d, body=%.200q, expected %d", name, method, path, status, content, expected)
			}
		}
		for _, request := range [][3]string{
			{"PUT", "/v1/kv/default/p/s", "v"}, {"GET", "/v1/kv/default/p/s"}, {"GET", "/v1/kv/default/p"}, {"POST", "/v1/kv/default/p/n?increment=1"},
			{"DELETE", "/v1/kv/default/p?all=true"}, {"GET", "/v1/requests/default/r"}, {"POST", "/v1/requests/default/r/resolve?partition_key=p"},
			{"POST", "/v1/batch", `{"namespace": "default", "operations": [{"op": "get", "partition_key": "p", "sort_key": "s"}]}`},
		} {
			check(request[0], c.gateway.HTTPAddress, request[1], request[2], map[string]int{"token": 200, "other token": 403}, 401)
		}
		check("GET", c.gateway.HTTPAddress, "/v1/kv/absent/p/s", "", map[string]int{"token": 403, "other token": 403}, 401)
		for _, address := range []string{c.storage.AdminAddress, c.gateway.AdminAddress} {
			for _, path := range []string{"/healthz", "/readyz"} {
				check("GET", address, path, "", nil, 200)
			}
			for _, path := range []string{"/metrics", "/v1/status"} {
				check("GET", address, path, "", map[string]int{"admin": 200, "monitor": 200, "storage": 403, "gateway": 403}, 401)
			}
			for path, adminStatus := range map[string]int{"/debug/pprof/": 200, "/dashboard/": 404, "/healthz/../debug/pprof/": 307} {
				check("GET", address, path, "", map[string]int{"admin": adminStatus, "monitor": 403, "storage": 403, "gateway": 403}, 401)
			}
		}
	}
}

// checkGatewayCertificate covers what METHOD_EXECUTE could reach besides users' data.
func checkGatewayCertificate(t *testing.T, c *secureCluster, caller credential) {
	for _, request := range []*wire.Request{
		{NamespaceId: wire.MetadataNamespaceID, Operations: []*wire.Operation{{Type: wire.OpGet, PartitionKey: []byte("p")}}},
		{NamespaceId: 1, Operations: []*wire.Operation{{Type: wire.OpRestore, PartitionKey: []byte("p")}}},
	} {
		response := &wire.Response{}
		requireNoError(t, caller.openChannel(t, c.storage.Address).Call(c.ctx, wire.Method_METHOD_EXECUTE, request, response))
		if response.ResultAt(0).Code != wire.CodePermissionDenied {
			t.Errorf("request=%v: response=%v, expected permission_denied", request, response)
		}
	}
}

func (c *secureCluster) dialClient(t *testing.T, config client.Config) (*client.Client, error) {
	config.Seeds = c.Manifest().Addresses(localcluster.RoleGateway)
	kv, err := client.Dial(c.ctx, config)
	if err == nil {
		t.Cleanup(func() { _ = kv.Close() })
	}
	return kv, err
}

func checkSDK(t *testing.T, c *secureCluster, callers map[string]credential) {
	for _, name := range slices.Sorted(maps.Keys(callers)) {
		kv, err := c.dialClient(t, client.Config{TLS: callers[name].config, Token: callers[name].token})
		if err == nil {
			_, err = kv.Put(c.ctx, client.Key{Partition: "sdk", Sort: name}, nil)
		}
		expected := client.ErrUnauthenticated
		switch name {
		case "token", "admin":
			expected = nil
		case "other token", "storage", "gateway", "monitor":
			expected = client.ErrPermissionDenied
		}
		if !errors.Is(err, expected) {
			t.Errorf("caller=%q: error=%v, expected %v", name, err, expected)
		}
	}
	if stored := c.requireCommand(t, "scan", "sdk"); len(strings.Split(stored, "\n")) != 2 {
		t.Errorf("the partition has %q, expected only the keys admin and token", stored)
	}
	if _, err := c.dialClient(t, client.Config{Token: callers["token"].token}); !errors.Is(err, client.ErrInvalidArgument) {
		t.Errorf("a token without TLS: error=%v, expected ErrInvalidArgument", err)
	}
}

// checkTenantOfToken expects the limit of the token's tenant, although each request claims another.
func checkTenantOfToken(t *testing.T, c *secureCluster) {
	caller := credential{c.trust, c.createToken(t, "limited", "default")}
	waitUntil(c.ctx, t, "HTTP requests reach the limit", func() bool {
		status, content := caller.sendRequest(t, "GET", c.gateway.HTTPAddress, "/v1/kv/default/p/s", "")
		return status == http.StatusTooManyRequests && strings.Contains(content, "limited")
	})
	kv, err := c.dialClient(t, client.Config{TLS: caller.config, Token: caller.token, Tenant: "claimed", MaxAttempts: 1})
	requireNoError(t, err)
	waitUntil(c.ctx, t, "SDK calls reach the limit", func() bool {
		_, err := kv.Get(c.ctx, client.Key{Partition: "p", Sort: "s"})
		return errors.Is(err, client.ErrOverloaded) && strings.Contains(err.Error(), "limited")
	})
}

// checkOpenConnections also covers resumed sessions: each channel dials again with its ticket.
func checkOpenConnections(t *testing.T, c *secureCluster) {
	callStatus := func(channel *transport.Channel) error {
		return channel.Call(c.ctx, wire.Method_METHOD_CLUSTER_STATUS, nil, nil)
	}
	kv, err := c.dialClient(t, client.Config{TLS: c.trust, Token: c.createToken(t, "leaked", "default")})
	requireNoError(t, err)
	_, err = kv.Put(c.ctx, client.Key{Partition: "leaked", Sort: "key"}, []byte("before"))
	requireNoError(t, err)
	c.revokeToken(t, "leaked")
	if _, err := kv.Put(c.ctx, client.Key{Partition: "leaked", Sort: "key"}, []byte("after")); !errors.Is(err, client.ErrUnauthenticated) {
		t.Errorf("a write after the revocation: error=%v, expected ErrUnauthenticated", err)
	}
	if value := c.requireCommand(t, "get", "leaked", "key"); value != "before" {
		t.Errorf("value=%q, expected the one from before the revocation", value)
	}

	revoked := c.issueCertificate(t, c.Store(), security.RoleGateway, "leaked", time.Hour).openChannel(t, c.storage.Address)
	requireNoError(t, callStatus(revoked))
	c.requireCommand(t, "credentials", "revoke", filepath.Join(c.Store().Directory("leaked"), security.CertificateFileName))
	waitUntil(c.ctx, t, "the revoked certificate is rejected", func() bool { return getDenialCode(callStatus(revoked)) == wire.CodeUnauthenticated })

	for _, path := range []string{c.Store().Directory("gateway"), c.Store().Directory("admin")} {
		if output, err := c.runCommand("", "credentials", "revoke", filepath.Join(path, security.CertificateFileName)); err == nil || !strings.Contains(output, "Nothing was changed") {
			t.Errorf("revoking %s, which is in use: error=%v, output=%q", path, err, output)
		}
	}
}

func checkBackup(t *testing.T, c *secureCluster) {
	destination := filepath.Join(t.TempDir(), "backup")
	if output, err := c.runCommand("", "backup", destination, "--credentials", c.Store().Directory("monitor")); err == nil || !strings.Contains(output, "permission_denied") {
		t.Errorf("a backup with the monitor certificate: error=%v, output=%q", err, output)
	}
	c.requireCommand(t, "backup", destination)
	restored := startSecureCluster(c.ctx, t, 1)
	restored.requireCommand(t, "restore", destination)
	if value := restored.requireCommand(t, "get", "leaked", "key"); value != "before" {
		t.Errorf("the restored cluster has value=%q, expected that of the backup", value)
	}
	// The restored cluster keeps its own token, and accepts none of the original's.
	restored.requireCommand(t, "get", "leaked", "key", "--token-file", restored.Manifest().Security.TokenFile)
	if output, err := restored.runCommand("", "get", "leaked", "key", "--token-file", c.Manifest().Security.TokenFile); err == nil || !strings.Contains(output, "unauthenticated") {
		t.Errorf("a token of the original cluster: error=%v, output=%q", err, output)
	}
}

// checkSecretsStayHidden searches the logs, cluster.json, the nodes' data and their metrics.
func checkSecretsStayHidden(t *testing.T, c *secureCluster, monitor credential) {
	texts := map[string]string{"token list": c.requireCommand(t, "token", "list", "-o", "json"), "config get": c.requireCommand(t, "config", "get")}
	for _, node := range []localcluster.NodeInfo{c.storage, c.gateway} {
		_, texts[node.Name] = monitor.sendRequest(t, "GET", node.AdminAddress, "/metrics", "")
	}
	requireNoError(t, filepath.WalkDir(filepath.Dir(c.ManifestPath()), func(path string, _ fs.DirEntry, _ error) error {
		if path == string(c.Store()) {
			return fs.SkipDir
		}
		content, _ := os.ReadFile(path) // A node may have deleted the file, and a directory has no content.
		texts[path] = string(content)
		return nil
	}))
	for source, text := range texts {
		for _, secret := range append(c.secrets, "PRIVATE KEY") {
			if strings.Contains(text, secret) {
				t.Errorf("%s contains a secret", source)
			}
		}
	}
}
