package security

import (
	"crypto/tls"
	"net/http"
	"net/http/httptest"
	"testing"
)

func TestHTTPSSessionsResumeOnlyWithinOneVersionOfTheFiles(t *testing.T) {
	store := createStore(t)
	credentials := loadCredentials(t, store, "gateway")
	for _, serverTLS := range []*tls.Config{credentials.NewServerTLS(), credentials.NewAdminServerTLS()} {
		server := httptest.NewUnstartedServer(http.NotFoundHandler())
		server.Listener = tls.NewListener(server.Listener, serverTLS)
		server.Start()
		t.Cleanup(server.Close)
		clientTLS := loadCredentials(t, store, "admin").NewClientTLS()
		clientTLS.ClientSessionCache = tls.NewLRUClientSessionCache(1)
		for index, expected := range []bool{false, true, false, true} {
			if index == 2 {
				reloaded, _, err := readMaterial(store.Directory("gateway"), Roles, nil)
				requireNoError(t, err)
				credentials.material.Store(reloaded)
			}
			request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, "https://"+server.Listener.Addr().String(), nil)
			requireNoError(t, err)
			response, err := (&http.Transport{TLSClientConfig: clientTLS, DisableKeepAlives: true}).RoundTrip(request)
			requireNoError(t, err)
			_ = response.Body.Close()
			if response.TLS.DidResume != expected {
				t.Errorf("request %d: did_resume=%t, expected %t", index, response.TLS.DidResume, expected)
			}
		}
	}
}
