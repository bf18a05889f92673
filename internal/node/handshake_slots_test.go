package node

import (
	"bufio"
	"crypto/tls"
	"io"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kiwave/kvgate/client"
	"github.com/kiwave/kvgate/internal/redis/sidecar"
	"github.com/kiwave/kvgate/internal/security"
	"github.com/kiwave/kvgate/internal/testing/simnet"
)

// A connection that kept its handshake slot would make a later one wait for its eviction.
func TestAuthenticatedConnectionsFreeTheirHandshakeSlots(t *testing.T) {
	const password, connectionCount = "a-password-of-20-byte", 260
	for _, hasPassword := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			requireNoError := func(err error) {
				t.Helper()
				if err != nil {
					t.Fatal(err)
				}
			}
			network, store := simnet.New(1), security.Store(filepath.Join(t.TempDir(), "secrets"))
			requireNoError(store.Create(nil, time.Now().Add(time.Hour)))
			config := SidecarConfig{Client: client.Config{Seeds: []string{"gateway:1"}}, Network: network.Host("sidecar"), RedisAddress: "sidecar:1", HTTPAddress: "sidecar:2"}
			var err error
			config.Credentials, err = security.Load(store.Directory("sidecar"), security.RoleSidecar)
			if requireNoError(err); hasPassword {
				path := filepath.Join(t.TempDir(), "passwords")
				requireNoError(os.WriteFile(path, []byte(password), 0o600))
				config.Passwords, err = sidecar.LoadPasswords(path)
				requireNoError(err)
			}
			sidecarNode, err := StartSidecar(config)
			requireNoError(err)
			defer sidecarNode.Close()
			clientTLS := config.Credentials.NewClientTLS()
			for address, request := range map[string]string{
				"sidecar:1": "AUTH " + password + "\r\n",
				"sidecar:2": "GET /missing HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer " + password + "\r\n\r\n",
			} {
				for range connectionCount {
					conn, err := network.Host("client").Dial(t.Context(), address)
					requireNoError(err)
					defer conn.Close()
					session := tls.Client(conn, clientTLS)
					requireNoError(session.SetDeadline(time.Now().Add(100 * time.Millisecond)))
					_, err = io.WriteString(session, request)
					requireNoError(err)
					_, err = bufio.NewReader(session).ReadString('\n')
					requireNoError(err)
				}
			}
		})
	}
}
