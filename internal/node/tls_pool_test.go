package node

import (
	"bufio"
	"crypto/tls"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kiwave/kvgate/client"
	"github.com/kiwave/kvgate/internal/redis/sidecar"
	"github.com/kiwave/kvgate/internal/security"
	"github.com/kiwave/kvgate/internal/testing/simnet"
)

const poolPassword = "a-password-of-20-byte"

// secureSidecarFixture has a sidecar with the Redis port at sidecar:1, the HTTP port at sidecar:2 and the admin port at sidecar:3.
type secureSidecarFixture struct {
	t            *testing.T
	network      *simnet.Network
	node         *Sidecar
	passwordPath string
	clientTLS    *tls.Config
}

func runWithSecureSidecar(t *testing.T, test func(f *secureSidecarFixture)) {
	synctest.Test(t, func(t *testing.T) {
		f := &secureSidecarFixture{t: t, network: simnet.New(1), passwordPath: filepath.Join(t.TempDir(), "passwords")}
		store := security.Store(filepath.Join(t.TempDir(), "secrets"))
		f.requireNoError(store.Create(nil, time.Now().Add(time.Hour)))
		f.requireNoError(os.WriteFile(f.passwordPath, []byte(poolPassword), 0o600))
		config := SidecarConfig{
			Client: client.Config{Seeds: []string{"gateway:1"}}, Network: f.network.Host("sidecar"),
			RedisAddress: "sidecar:1", HTTPAddress: "sidecar:2", AdminAddress: "sidecar:3",
		}
		var err error
		config.Credentials, err = security.Load(store.Directory("sidecar"), security.RoleSidecar)
		f.requireNoError(err)
		config.Passwords, err = sidecar.LoadPasswords(f.passwordPath)
		f.requireNoError(err)
		f.node, err = StartSidecar(config)
		f.requireNoError(err)
		defer f.node.Close()
		f.clientTLS = config.Credentials.NewClientTLS()
		f.clientTLS.Certificates, f.clientTLS.GetClientCertificate = nil, nil
		test(f)
	})
}

func (f *secureSidecarFixture) requireNoError(err error) {
	f.t.Helper()
	if err != nil {
		f.t.Fatal(err)
	}
}

// openPool completes each handshake within a timeout that is shorter than any grace period.
func (f *secureSidecarFixture) openPool(address string, connectionCount int) (pool []*tls.Conn) {
	for range connectionCount {
		conn, err := f.network.Host("client").Dial(f.t.Context(), address)
		f.requireNoError(err)
		f.t.Cleanup(func() { _ = conn.Close() })
		session := tls.Client(conn, f.clientTLS)
		f.requireNoError(session.SetDeadline(time.Now().Add(100 * time.Millisecond)))
		f.requireNoError(session.Handshake())
		pool = append(pool, session)
	}
	return pool
}

func (f *secureSidecarFixture) sendRequest(session *tls.Conn, request string) *bufio.Reader {
	f.requireNoError(session.SetDeadline(time.Now().Add(100 * time.Millisecond)))
	_, err := io.WriteString(session, request)
	f.requireNoError(err)
	return bufio.NewReader(session)
}

func TestUnusedConnectionsHoldNoHandshakeSlot(t *testing.T) {
	for _, port := range []struct{ address, request, expectedPrefix string }{
		{"sidecar:1", "AUTH " + poolPassword + "\r\n", "+OK"},
		{"sidecar:2", "GET /missing HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer " + poolPassword + "\r\n\r\n", "HTTP/1.1 404"},
	} {
		runWithSecureSidecar(t, func(f *secureSidecarFixture) {
			for _, session := range f.openPool(port.address, 260) {
				line, err := f.sendRequest(session, port.request).ReadString('\n')
				if f.requireNoError(err); !strings.HasPrefix(line, port.expectedPrefix) {
					f.t.Fatalf("address=%s: line=%q, expected the prefix %q", port.address, line, port.expectedPrefix)
				}
			}
		})
	}
}

func TestAdminKeepAliveConnectionsHoldNoHandshakeSlot(t *testing.T) {
	runWithSecureSidecar(t, func(f *secureSidecarFixture) {
		pool := f.openPool("sidecar:3", 40)
		for range 6 {
			for _, session := range pool {
				response, err := http.ReadResponse(f.sendRequest(session, "GET /healthz HTTP/1.1\r\nHost: localhost\r\nA: "+strings.Repeat("a", 1000)+"\r\n\r\n"), nil)
				f.requireNoError(err)
				if f.requireNoError(response.Body.Close()); response.StatusCode != http.StatusOK {
					f.t.Fatalf("status=%d, expected 200", response.StatusCode)
				}
			}
		}
	})
}

func TestSidecarWithoutValidPasswordIsNotReady(t *testing.T) {
	runWithSecureSidecar(t, func(f *secureSidecarFixture) {
		for _, content := range []string{"", "short\n" + poolPassword} {
			f.requireNoError(os.WriteFile(f.passwordPath, []byte(content), 0o600))
			time.Sleep(3 * time.Second)
			// The sidecar has no gateway, so it always reports an error.
			if err := f.node.checkReady(); strings.Contains(err.Error(), "password") != (content == "") {
				f.t.Errorf("content=%q: error=%v, expected it to name the password file only if that has no valid line", content, err)
			}
		}
	})
}
