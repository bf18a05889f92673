package cli

import (
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/kiwave/kvgate/internal/transport"
	"github.com/kiwave/kvgate/internal/wire"
)

// The gateway is in an outage, and the first attempt uses up the quota.
func TestImportSeesTheOutageBeforeItsQuota(t *testing.T) {
	listener, err := transport.TCP.Listen("127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	var isQuotaUsed atomic.Bool
	server := transport.NewServer(func(call *transport.Call) {
		switch {
		case call.Method == wire.Method_METHOD_EXECUTE && isQuotaUsed.Swap(true):
			call.Reply(&wire.Response{Results: []*wire.Result{wire.NewRefusal(wire.CodeOverloaded, time.Millisecond, "quota")}})
		case call.Method == wire.Method_METHOD_EXECUTE:
			call.Reply(&wire.Response{Results: []*wire.Result{wire.NewRefusal(wire.CodeUnavailable, time.Millisecond, "no leader")}})
		case call.Method == wire.Method_METHOD_PROBE:
			call.Reply(&wire.Load{})
		default:
			call.Reply(&wire.GatewayList{ClusterId: 1, Digest: 1, Addresses: []string{listener.Addr().String()}})
		}
	}, transport.ServerOptions{})
	defer server.Close()
	go func() { _ = server.Serve(listener) }()
	_, _, stderr := runLine(t, "import --retry-timeout 1ns --address "+listener.Addr().String(), `{"partition_key": "p", "sort_key": "s", "value_text": "v"}`)
	if !strings.Contains(stderr, "no leader") {
		t.Errorf("stderr=%q, expected the failure of the first attempt", stderr)
	}
}
