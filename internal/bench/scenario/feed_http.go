package scenario

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"net/url"
	"strconv"
	"time"

	"github.com/kiwave/kvgate/internal/contexttime"
	"github.com/kiwave/kvgate/internal/localcluster"
	"github.com/kiwave/kvgate/internal/security"
)

// httpViewers poll the feed over HTTP. Each has a connection of its own, to a random gateway.
type httpViewers struct {
	gateways  []string
	access    security.TenantAccess
	namespace string
}

func newHTTPViewers(ctx context.Context, spec *Spec, manifest *localcluster.Manifest) (*httpViewers, error) {
	access, err := issueTokens(ctx, spec, manifest, feedTenant)
	viewers := &httpViewers{access: access, namespace: spec.Workload.GetNamespace().Name}
	for _, gateway := range listNodes(manifest, localcluster.RoleGateway) {
		viewers.gateways = append(viewers.gateways, gateway.HTTPAddress)
	}
	return viewers, err
}

type httpChangePage struct {
	Changes    []struct{ Mutations []struct{ Value []byte } }
	NextCursor string `json:"next_cursor"`
}

// followPartition is a followFunc. It repeats a read that was refused or whose connection failed.
func (v *httpViewers) followPartition(ctx context.Context, partition string, markStarted func(), recordValue func([]byte)) error {
	transport := &http.Transport{TLSClientConfig: v.access.TLS, DialContext: func(ctx context.Context, _, _ string) (net.Conn, error) {
		return new(net.Dialer).DialContext(ctx, "tcp", v.gateways[rand.IntN(len(v.gateways))])
	}}
	defer transport.CloseIdleConnections()
	location := url.URL{Scheme: "http", Host: v.gateways[0], Path: "/v1/changes/" + v.namespace}
	if v.access.TLS != nil {
		location.Scheme = "https"
	}
	for query := (url.Values{"partition_key": {partition}, "wait": {"10s"}}); ctx.Err() == nil; {
		location.RawQuery = query.Encode()
		page, retryAfter, err := v.readPage(ctx, transport, location.String())
		if err != nil {
			return err
		}
		if page == nil {
			contexttime.Sleep(ctx, retryAfter+rand.N(retryAfter))
			continue
		}
		markStarted()
		query.Set("cursor", page.NextCursor)
		for _, change := range page.Changes {
			recordValue(change.Mutations[0].Value)
		}
	}
	return ctx.Err()
}

// readPage returns no page and no error if the read must be repeated.
func (v *httpViewers) readPage(
	ctx context.Context, transport *http.Transport, location string,
) (page *httpChangePage, retryAfter time.Duration, err error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, location, nil)
	if err != nil {
		return nil, 0, err
	}
	request.Header.Set("Kvgate-Tenant", feedTenant)
	v.access.SetAuthorization(request.Header, feedTenant)
	response, err := transport.RoundTrip(request)
	if err != nil {
		return nil, time.Second, nil //nolint:nilerr // A viewer outlasts a failed connection.
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if hintMs, _ := strconv.Atoi(response.Header.Get("Retry-After-Ms")); hintMs > 0 {
		return nil, time.Duration(hintMs) * time.Millisecond, nil
	}
	if err != nil || response.StatusCode != http.StatusOK {
		return nil, 0, fmt.Errorf("read a viewer's changes: status=%d, body=%.200s, error=%w", response.StatusCode, body, err)
	}
	err = json.Unmarshal(body, &page)
	return page, 0, err
}
