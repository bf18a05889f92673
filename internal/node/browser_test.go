package node

import (
	"context"
	"net"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/kiwave/kvgate/client"
	"github.com/kiwave/kvgate/internal/gateway"
)

func TestPortsWithoutCredentialsRejectWebPages(t *testing.T) {
	cases := []struct {
		host      string
		header    http.Header
		isAllowed bool
	}{
		{"127.0.0.1:1", nil, true},
		{"[::1]:1", nil, true},
		{"LOCALHOST", nil, true},
		{"localhost:1", http.Header{"Sec-Fetch-Site": {"same-origin"}, "Origin": {"http://localhost:1"}}, true},
		{"upstream", nil, true},
		{"0.0.0.0:1", nil, true},
		{"0.0.0.0:1", http.Header{"Accept-Language": {"en"}}, false},
		{"[::ffff:7f00:1]:1", http.Header{"Accept-Language": {"en"}}, false},
		{"page:1", http.Header{"Accept-Language": {"en"}}, false},
		{"page:1", http.Header{"Accept-Language": {"*"}}, false},
		{"upstream", http.Header{"Accept-Language": {"*"}, "Sec-Fetch-Mode": {"cors"}}, true},
		{"upstream", http.Header{"Accept-Language": {"*"}, "Sec-Fetch-Mode": {"cors"}, "Sec-Fetch-Site": {"cross-site"}}, false},
		{"page.test:1", http.Header{"Sec-Fetch-Mode": {"cors"}}, false},
		{"page.test:1", nil, false},
		{"127.0.0.1.page.test:1", http.Header{"Origin": {"http://127.0.0.1.page.test:1"}}, false},
		{"127.0.0.1:1", http.Header{"Sec-Fetch-Site": {"cross-site"}, "Sec-Fetch-Dest": {"script"}}, false},
		{"127.0.0.1:1", http.Header{"Sec-Fetch-Site": {"same-site"}}, false},
		{"0.0.0.0:1", http.Header{"Origin": {"null"}}, false},
	}
	synctest.Test(t, func(t *testing.T) {
		network := startTestCluster(t)
		gatewayNode, err := StartGateway(GatewayConfig{
			Config: gateway.Config{Address: "gateway:1", Seeds: seeds, Network: network.Host("gateway")}, HTTPAddress: "gateway:2", AdminAddress: "gateway:3",
		})
		if err != nil {
			t.Fatal(err)
		}
		defer gatewayNode.Close()
		sidecarNode, err := StartSidecar(SidecarConfig{
			Client: client.Config{Seeds: []string{"gateway:1"}}, Network: network.Host("sidecar"), RedisAddress: "sidecar:1", HTTPAddress: "sidecar:2",
		})
		if err != nil {
			t.Fatal(err)
		}
		defer sidecarNode.Close()
		waitUntil(t, "the sidecar is ready", func() bool { return gatewayNode.Ready() && sidecarNode.checkReady() == nil })
		browser := &http.Transport{DisableKeepAlives: true, DialContext: func(ctx context.Context, _, address string) (net.Conn, error) {
			return network.Host("browser").Dial(ctx, address)
		}}
		checkAccess := func(target, host string, header http.Header, isAllowed bool) {
			method, url, _ := strings.Cut(target, " ")
			request, err := http.NewRequestWithContext(t.Context(), method, url, nil)
			if err != nil {
				t.Fatal(err)
			}
			if request.Host = host; header != nil {
				request.Header = header
			}
			response, err := browser.RoundTrip(request)
			if err != nil {
				t.Fatal(err)
			}
			defer response.Body.Close()
			if expected := map[bool]int{true: http.StatusOK, false: http.StatusForbidden}[isAllowed]; response.StatusCode != expected {
				t.Errorf("%s with Host=%s and header=%v: status=%d, expected %d", target, host, header, response.StatusCode, expected)
			}
		}
		for _, target := range []string{
			"POST http://gateway:2/v1/kv/default/p/k?increment=1", "GET http://gateway:2/v1/kv/default/p/k",
			"POST http://sidecar:2/v1/kv/default/p/k?increment=1", "GET http://gateway:3/metrics",
		} {
			for _, c := range cases {
				checkAccess(target, c.host, c.header, c.isAllowed)
			}
			// A link is allowed, and a form is not.
			checkAccess(target, "localhost", http.Header{"Sec-Fetch-Site": {"cross-site"}, "Sec-Fetch-Dest": {"document"}}, strings.HasPrefix(target, "GET"))
		}
	})
}
