package security

import (
	"net/http"
	"net/netip"
	"net/url"
	"strings"

	"github.com/kiwave/kvgate/internal/wire"
)

var crossOriginProtection http.CrossOriginProtection

// checkOrigin returns a failure if a browser has sent request for a page of another origin. Following a link is allowed.
func checkOrigin(request *http.Request) *wire.Result {
	// The library exempts reads, but a page can embed a value as a script, or tell whether its key exists.
	checked := http.Request{Method: request.Method, URL: request.URL, Host: request.Host, Header: request.Header}
	if request.Header.Get("Sec-Fetch-Dest") != "document" {
		checked.Method = http.MethodPost
	}
	if crossOriginProtection.Check(&checked) != nil {
		return wire.NewFailure(wire.CodePermissionDenied, "a web page of another origin may not use this port: Origin=%.100q, Sec-Fetch-Site=%.20q",
			request.Header.Get("Origin"), request.Header.Get("Sec-Fetch-Site"))
	}
	return nil
}

// CheckBrowserAccess keeps web pages away from a port that asks for no credential, or for one that a browser
// presents by itself. c is nil for a port without TLS.
func (c *Credentials) CheckBrowserAccess(request *http.Request) *wire.Result {
	// A page gets the port's origin by pointing its own DNS name at loopback. With TLS, the certificate prevents that.
	if c == nil && !isAllowedHost(request) {
		return wire.NewFailure(wire.CodePermissionDenied, "Host=%.100q is not allowed without TLS, expected localhost or a loopback address", request.Host)
	}
	return checkOrigin(request)
}

// isAllowedHost reports whether the Host header shows that no web page can have sent request unmarked.
func isAllowedHost(request *http.Request) bool {
	name := (&url.URL{Host: request.Host}).Hostname()
	address, err := netip.ParseAddr(name)
	if strings.EqualFold(name, "localhost") || address.IsLoopback() && !address.Is4In6() {
		return true
	}
	// For any other host, such as 0.0.0.0, a browser omits all Sec-Fetch headers, which a page cannot set, but it always sends
	// Accept-Language. Node's fetch sends both. Proxies send names without a dot, which no site can register.
	isUnmarkedBrowser := request.Header["Accept-Language"] != nil && request.Header["Sec-Fetch-Mode"] == nil
	return (err == nil || !strings.Contains(name, ".")) && !isUnmarkedBrowser
}
