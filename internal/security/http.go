package security

import (
	"crypto/tls"
	"encoding/json"
	"net/http"
	"slices"
	"time"

	"github.com/kiwave/kvgate/internal/wire"
)

// NewServerTLS returns the configuration of a listener for clients, such as the HTTP API. It asks for
// no certificate and follows reloads. It returns nil if c is nil.
func (c *Credentials) NewServerTLS() *tls.Config {
	if c == nil {
		return nil
	}
	return &tls.Config{MinVersion: tls.VersionTLS13, GetConfigForClient: func(*tls.ClientHelloInfo) (*tls.Config, error) {
		return c.material.Load().publicServer, nil
	}}
}

// NewAdminServerTLS is NewServerTLS for an admin listener, which also verifies client certificates.
func (c *Credentials) NewAdminServerTLS() *tls.Config {
	if c == nil {
		return nil
	}
	return &tls.Config{MinVersion: tls.VersionTLS13, GetConfigForClient: func(*tls.ClientHelloInfo) (*tls.Config, error) {
		return c.material.Load().server, nil
	}}
}

// NewClientTLS returns a configuration that presents the current certificate, for a request to an
// admin port or for client.Config.TLS. It returns nil if c is nil.
func (c *Credentials) NewClientTLS() *tls.Config {
	if c == nil {
		return nil
	}
	config := c.material.Load().client.Clone()
	config.ServerName, config.ClientSessionCache = wire.NodeServerName, nil
	return config
}

// NewHTTPClient returns a client for admin ports. It keeps no connection, so it needs no closing.
func (c *Credentials) NewHTTPClient(timeout time.Duration) *http.Client {
	return &http.Client{Timeout: timeout, Transport: &http.Transport{DisableKeepAlives: true, TLSClientConfig: c.NewClientTLS()}}
}

// FormatURL returns the URL of path on the admin or HTTP port at address.
func (c *Credentials) FormatURL(address, path string) string {
	if c == nil {
		return "http://" + address + path
	}
	return "https://" + address + path
}

// ProtectAdminHandler guards a whole admin port. Health probes are open, metrics and status need the
// monitor or the admin role, and every other path needs the admin role. If c is nil, it only keeps web pages out.
func (c *Credentials) ProtectAdminHandler(handler http.Handler) http.Handler {
	monitored, restricted := c.RequireRole(handler, RoleAdmin, RoleMonitor), c.RequireRole(handler, RoleAdmin)
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if failure := c.CheckBrowserAccess(request); failure != nil {
			writeRejection(writer, failure)
			return
		}
		switch request.URL.EscapedPath() {
		case "/healthz", "/readyz":
			handler.ServeHTTP(writer, request)
		case "/metrics", "/v1/status":
			monitored.ServeHTTP(writer, request)
		default:
			restricted.ServeHTTP(writer, request)
		}
	})
}

// RequireRole passes to handler only the requests with a valid client certificate of one of roles.
// The listener must use NewAdminServerTLS.
func (c *Credentials) RequireRole(handler http.Handler, roles ...Role) http.Handler {
	if c == nil {
		return handler
	}
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		failure := c.checkRole(request.TLS, roles)
		if failure == nil {
			handler.ServeHTTP(writer, request)
			return
		}
		c.counters.rejections.Add(1)
		writeRejection(writer, failure)
	})
}

func writeRejection(writer http.ResponseWriter, failure *wire.Result) {
	status := http.StatusUnauthorized
	if failure.Code == wire.CodePermissionDenied {
		status = http.StatusForbidden
	}
	// The certificate belongs to the connection, so only a new one can succeed.
	writer.Header().Set("Connection", "close")
	writer.Header().Set("Content-Type", "application/problem+json")
	writer.WriteHeader(status)
	_ = json.NewEncoder(writer).Encode(map[string]any{ // An error means that the client is gone.
		"title": http.StatusText(status), "status": status, "code": failure.Code.Name(), "detail": failure.Detail.Message,
	})
}

func (c *Credentials) checkRole(state *tls.ConnectionState, roles []Role) *wire.Result {
	if state == nil || len(state.VerifiedChains) == 0 {
		return newUnauthenticated("the request has no client certificate, expected one with a role in %s", roles)
	}
	if _, failure := c.checkPeer(newCertificatePeer(state), time.Now()); failure != nil {
		return failure
	}
	identity, err := ParseIdentity(state.VerifiedChains[0][0])
	if err != nil {
		return newUnauthenticated("%v", err)
	}
	if !slices.Contains(roles, identity.Role) {
		return wire.NewFailure(wire.CodePermissionDenied, "%s may not use this path, expected a role in %s", identity, roles)
	}
	return nil
}
