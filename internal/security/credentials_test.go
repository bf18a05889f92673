package security

import (
	"errors"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kiwave/kvgate/client"
	"github.com/kiwave/kvgate/internal/testing/simnet"
	"github.com/kiwave/kvgate/internal/transport"
	"github.com/kiwave/kvgate/internal/wire"
)

func requireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func requireErrorText(t *testing.T, err error, expected string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), expected) {
		t.Fatalf("error=%v, expected one with %q", err, expected)
	}
}

func inOneYear() time.Time { return time.Now().Add(DefaultValidity) }

func createStore(t testing.TB) Store {
	store := Store(filepath.Join(t.TempDir(), "secrets"))
	requireNoError(t, store.Create([]string{"kvgate.example.com", "192.0.2.1"}, inOneYear()))
	return store
}

func loadCredentials(t testing.TB, store Store, name string) *Credentials {
	credentials, err := Load(store.Directory(name), Roles...)
	requireNoError(t, err)
	return credentials
}

// simulation is a store and an in-memory network, in virtual time.
type simulation struct {
	t       *testing.T
	store   Store
	network *simnet.Network
}

func runSimulation(t *testing.T, test func(*testing.T, simulation)) {
	synctest.Test(t, func(t *testing.T) { test(t, simulation{t, createStore(t), simnet.New(1)}) })
}

// startServer answers every call at "server:1".
func (s simulation) startServer(name string) *Credentials {
	credentials := loadCredentials(s.t, s.store, name)
	listener, err := credentials.SecureNetwork(s.network.Host("server")).Listen("server:1")
	requireNoError(s.t, err)
	server := transport.NewServer(func(call *transport.Call) { call.Reply(nil) }, transport.ServerOptions{})
	go func() { _ = server.Serve(listener) }()
	go credentials.Watch(s.t.Context(), slog.New(slog.DiscardHandler))
	s.t.Cleanup(server.Close)
	return credentials
}

func (s simulation) openChannel(credentials *Credentials) *transport.Channel {
	channel := transport.NewChannel("server:1", transport.ChannelOptions{Network: credentials.SecureNetwork(s.network.Host("client"))})
	s.t.Cleanup(channel.Close)
	return channel
}

func (s simulation) callStatus(channel *transport.Channel) error {
	return channel.Call(s.t.Context(), wire.Method_METHOD_CLUSTER_STATUS, nil, nil)
}

// A method that is missing here works without security, and is denied to everyone in production.
func TestEveryMethodHasACaller(t *testing.T) {
	listed := slices.Clone(tokenMethods)
	for _, byCaller := range allowedMethods {
		for _, methods := range byCaller {
			listed = append(listed, methods...)
		}
	}
	for number, name := range wire.Method_name {
		if number != 0 && !slices.Contains(listed, wire.Method(number)) {
			t.Errorf("method=%s is not in allowedMethods", name)
		}
	}
}

func TestOnlyAStorageCertificateCanServeAGateway(t *testing.T) {
	for _, role := range Roles {
		runSimulation(t, func(t *testing.T, s simulation) {
			s.startServer(string(role))
			err := s.callStatus(s.openChannel(loadCredentials(t, s.store, "gateway")))
			if role == RoleStorage {
				requireNoError(t, err)
			} else {
				requireErrorText(t, err, "the server is not trusted")
			}
		})
	}
}

func TestDialerLeavesARevokedServer(t *testing.T) {
	runSimulation(t, func(t *testing.T, s simulation) {
		server, dialer := s.startServer("storage"), loadCredentials(t, s.store, "gateway")
		channel := s.openChannel(dialer)
		requireNoError(t, s.callStatus(channel))
		dialer.SetPolicy(&wire.ClusterConfig{Access: &wire.AccessPolicy{RevokedCertificates: []*wire.RevokedCertificate{{Serial: server.Serial()}}}})
		synctest.Wait()
		requireErrorText(t, s.callStatus(channel), "is revoked")
	})
}

func TestExpiryClosesAnOpenConnection(t *testing.T) {
	runSimulation(t, func(t *testing.T, s simulation) {
		server := s.startServer("gateway")
		requireNoError(t, s.store.Issue(CertificateRequest{Identity: Identity{RoleAdmin, "brief"}, ExpiresAt: time.Now().Add(10 * time.Second)}))
		channel := s.openChannel(loadCredentials(t, s.store, "brief"))
		requireNoError(t, s.callStatus(channel))

		secret, record := NewToken("chat", []string{"default"}, time.Now().Add(10*time.Second))
		config := client.Config{Seeds: []string{"server:1"}, Network: s.network.Host("client"), CAFile: s.store.CAFile(), Token: secret, DisableDiscovery: true}
		if _, err := client.Dial(t.Context(), config); !errors.Is(err, client.ErrUnavailable) {
			t.Fatalf("before the first policy: error=%v, expected ErrUnavailable", err)
		}
		server.SetPolicy(&wire.ClusterConfig{Access: &wire.AccessPolicy{Tokens: []*wire.Token{record}}})
		kv, err := client.Dial(t.Context(), config)
		requireNoError(t, err)
		defer kv.Close()

		time.Sleep(10 * time.Second)
		requireErrorText(t, s.callStatus(channel), "expired")
		_, err = kv.Get(t.Context(), client.Key{Partition: "p"})
		requireErrorText(t, err, "unauthenticated")
		requireErrorText(t, err, "expired")
	})
}

func TestReloadSpreadsTheRotationOfConnections(t *testing.T) {
	runSimulation(t, func(t *testing.T, s simulation) {
		const connectionCount = 2*minRotationCount + 1
		server, dialer := s.startServer("storage"), loadCredentials(t, s.store, "gateway")
		for range connectionCount {
			requireNoError(t, s.callStatus(s.openChannel(dialer)))
		}
		time.Sleep(ReloadInterval / 2)
		requireNoError(t, s.store.Renew([]string{"storage"}, inOneYear()))
		for _, expected := range []uint64{minRotationCount, 2 * minRotationCount, connectionCount, connectionCount} {
			time.Sleep(ReloadInterval)
			if count := server.counters.fullHandshakes.Load() + server.counters.resumedHandshakes.Load() - connectionCount; count != expected {
				t.Fatalf("rotation_count=%d, expected %d", count, expected)
			}
		}
		dialer.mutex.Lock()
		defer dialer.mutex.Unlock()
		for _, remote := range dialer.connections {
			if remote.serial != server.Serial() {
				t.Fatalf("a connection still has serial=%s, expected %s", remote.serial, server.Serial())
			}
		}
	})
}

func TestInvalidFilesNeverReplaceValidCredentials(t *testing.T) {
	store, foreign := createStore(t), createStore(t)
	requireNoError(t, store.Issue(CertificateRequest{Identity: Identity{RoleStorage, "expired"}, ExpiresAt: time.Now().Add(-time.Minute)}))
	requireNoError(t, store.Issue(CertificateRequest{Identity: Identity{RoleStorage, "second"}, ExpiresAt: inOneYear()}))
	directory := store.Directory("storage")
	copyFiles := func(source string, names ...string) func() {
		return func() {
			for _, name := range names {
				content, err := os.ReadFile(filepath.Join(source, name))
				requireNoError(t, errors.Join(err, WriteSecretFile(filepath.Join(directory, name), content)))
			}
		}
	}
	for expected, damageFiles := range map[string]func(){
		"does not match":    copyFiles(store.Directory("second"), CertificateFileName),
		"role=gateway":      copyFiles(store.Directory("gateway"), CertificateFileName, KeyFileName),
		"expired":           copyFiles(store.Directory("expired"), CertificateFileName, KeyFileName),
		"unknown authority": copyFiles(string(foreign), CAFileName),
		"no PEM":            func() { requireNoError(t, os.Truncate(filepath.Join(directory, CAFileName), 0)) },
		"chmod 600":         func() { requireNoError(t, os.Chmod(filepath.Join(directory, KeyFileName), 0o644)) },
	} {
		requireNoError(t, store.Issue(CertificateRequest{Identity: Identity{RoleStorage, "storage"}, ExpiresAt: inOneYear()}))
		credentials := loadCredentials(t, store, "storage")
		serial := credentials.Serial()
		damageFiles()
		_, err := credentials.Reload()
		if requireErrorText(t, err, expected); credentials.Serial() != serial {
			t.Errorf("%s: the certificate in use changed", expected)
		}
		requireNoError(t, os.RemoveAll(directory))
	}
}

func TestStoreKeepsKeysPrivateAndIsCreatedOnce(t *testing.T) {
	store, keyCount := createStore(t), 0
	requireNoError(t, filepath.WalkDir(string(store), func(path string, entry fs.DirEntry, err error) error {
		if content, _ := os.ReadFile(path); strings.Contains(string(content), "PRIVATE KEY") {
			keyCount++
			if info, _ := entry.Info(); info.Mode().Perm() != 0o600 {
				t.Errorf("%s has mode=%s", path, info.Mode())
			}
		}
		return err
	}))
	if keyCount != len(Roles)+1 {
		t.Errorf("key_count=%d, expected one per role and the authority's", keyCount)
	}
	if err := store.Create(nil, inOneYear()); !errors.Is(err, fs.ErrExist) {
		t.Errorf("a second Create: error=%v, expected fs.ErrExist", err)
	}
}

func TestIssueRejectsInvalidRequests(t *testing.T) {
	store := createStore(t)
	for expected, request := range map[string]CertificateRequest{
		"reserved domain":    {Identity{RoleGateway, "g"}, []string{wire.StorageServerName}, inOneYear()},
		`"*.kvgate.internal`: {Identity{RoleGateway, "g"}, []string{"*" + wire.ServerNameSuffix}, inOneYear()},
		"lowercase":          {Identity{RoleGateway, "g"}, []string{strings.ToUpper(wire.StorageServerName)}, inOneYear()},
		`name="../g"`:        {Identity{RoleGateway, "../g"}, nil, inOneYear()},
		`name="authority"`:   {Identity{RoleGateway, "authority"}, nil, inOneYear()},
		`role="root"`:        {Identity{"root", "g"}, nil, inOneYear()},
		"already has role":   {Identity{RoleAdmin, "gateway"}, nil, inOneYear()},
		"authority's expiry": {Identity{RoleAdmin, "a"}, nil, time.Now().Add(2 * authorityValidity)},
	} {
		requireErrorText(t, store.Issue(request), expected)
	}
}

func TestRotationStepsRunInOrderAndKeepTheHosts(t *testing.T) {
	store := createStore(t)
	requireErrorText(t, store.SwitchAuthority(inOneYear()), "'add' first")
	requireNoError(t, errors.Join(store.AddAuthority(), store.AddAuthority()))
	requireErrorText(t, store.FinishRotation(), "'switch' first")
	requireNoError(t, errors.Join(store.SwitchAuthority(inOneYear()), store.SwitchAuthority(inOneYear())))
	requireErrorText(t, store.AddAuthority(), "'finish' first")
	requireNoError(t, errors.Join(store.FinishRotation(), store.FinishRotation()))
	loaded := loadCredentials(t, store, "gateway").material.Load()
	requireNoError(t, errors.Join(loaded.leaf.VerifyHostname("kvgate.example.com"), loaded.leaf.VerifyHostname("192.0.2.1")))
	if len(loaded.authorities) != 1 {
		t.Errorf("authority_count=%d, expected 1", len(loaded.authorities))
	}
}
