package integration

import (
	"crypto/tls"
	"io"
	"net/http"
	"os"
	"strings"
	"testing"

	"github.com/kiwave/kvgate/internal/localcluster"
)

// checkSidecarPorts runs last, because it revokes the sidecar's token.
func checkSidecarPorts(t *testing.T, c *secureCluster, callers map[string]credential) {
	nodes := c.Manifest().Nodes
	sidecar := nodes[len(nodes)-1]
	content, err := os.ReadFile(c.Manifest().Security.TokenFile)
	requireNoError(t, err)
	password := strings.TrimSpace(string(content))

	// No other credential of the cluster is a password of the sidecar.
	for name, caller := range callers {
		if caller.config == nil {
			continue
		}
		if status, body := caller.sendRequest(t, "PUT", sidecar.HTTPAddress, "/v1/kv/default/sidecar/key", "v"); status != http.StatusUnauthorized {
			t.Errorf("caller=%q, HTTP: status=%d, body=%q, expected 401", name, status, body)
		}
		if replies := sendRedisCommands(t, caller.config, sidecar, "AUTH "+caller.token+"\r\nSET key v\r\n"); !strings.Contains(replies, "-NOAUTH") {
			t.Errorf("caller=%q, Redis: replies=%q, expected NOAUTH", name, replies)
		}
		for path, isAllowed := range map[string]bool{"/metrics": name == "admin" || name == "monitor", "/debug/pprof/": name == "admin"} {
			if status, _ := caller.sendRequest(t, "GET", sidecar.AdminAddress, path, ""); (status == http.StatusOK) != isAllowed {
				t.Errorf("caller=%q, GET %s: status=%d", name, path, status)
			}
		}
	}

	owner, login := credential{c.trust, password}, "AUTH "+password+"\r\n"
	checkStatus := func(path string, expected int) {
		t.Helper()
		if status, body := owner.sendRequest(t, "PUT", sidecar.HTTPAddress, path, "v"); status != expected {
			t.Errorf("PUT %s: status=%d, body=%q, expected %d", path, status, body, expected)
		}
	}
	checkStatus("/v1/kv/default/sidecar/key", http.StatusOK)
	checkStatus("/v1/kv/other/sidecar/key", http.StatusForbidden)
	if replies := sendRedisCommands(t, c.trust, sidecar, login+"SET key v\r\n"); replies != "+OK\r\n+OK\r\n+OK\r\n" {
		t.Errorf("with the password: replies=%q", replies)
	}
	c.revokeToken(t, "dev")
	if replies := sendRedisCommands(t, c.trust, sidecar, login+"GET key\r\n"); !strings.Contains(replies, "-NOPERM") {
		t.Errorf("after the revocation: replies=%q, expected NOPERM", replies)
	}
	checkStatus("/v1/kv/default/sidecar/key", http.StatusUnauthorized)
}

func sendRedisCommands(t *testing.T, config *tls.Config, sidecar localcluster.NodeInfo, commands string) string {
	conn, err := (&tls.Dialer{Config: config}).DialContext(t.Context(), "tcp", sidecar.RedisAddress)
	requireNoError(t, err)
	defer conn.Close()
	_, err = io.WriteString(conn, commands+"QUIT\r\n")
	requireNoError(t, err)
	replies, _ := io.ReadAll(conn) // The caller checks the replies, however the connection ends.
	return string(replies)
}
