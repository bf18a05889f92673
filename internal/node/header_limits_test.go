package node

import (
	"bufio"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kiwave/kvgate/internal/connlimit"
	"github.com/kiwave/kvgate/internal/gateway"
)

func TestHTTPPortsLimitTheHeadersOfEachRequest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := startTestCluster(t)
		gatewayNode, err := StartGateway(GatewayConfig{
			Config: gateway.Config{Address: "gateway:1", Seeds: seeds, Network: network.Host("gateway")}, HTTPAddress: "gateway:2", AdminAddress: "gateway:3",
		})
		if err != nil {
			t.Fatal(err)
		}
		defer gatewayNode.Close()
		waitUntil(t, "the gateway is ready", gatewayNode.Ready)
		// sendRequests uses one connection, and returns the last status.
		sendRequests := func(address string, requests ...string) (status int) {
			conn, err := network.Host("client").Dial(t.Context(), address)
			if err != nil {
				t.Fatal(err)
			}
			defer conn.Close()
			_ = conn.SetDeadline(time.Now().Add(5 * time.Second))
			reader := bufio.NewReader(conn)
			for _, request := range requests {
				_, _ = io.WriteString(conn, request) // The server may close first.
				response, err := http.ReadResponse(reader, nil)
				if err != nil {
					t.Fatalf("address=%s, request of %d bytes: %v", address, len(request), err)
				}
				_, _ = io.Copy(io.Discard, response.Body)
				_ = response.Body.Close()
				status = response.StatusCode
			}
			return status
		}
		for _, port := range []struct {
			address, target                  string
			completeStatus, unfinishedStatus int
		}{{"gateway:2", "PUT /v1/kv/default/p/k", 413, 413}, {"gateway:3", "GET /healthz", 431, 400}} {
			start := port.target + " HTTP/1.1\r\nHost: localhost\r\n"
			// The lines of a body are no headers.
			largest := start + strings.Repeat("A: 0123456789012345678901234567890123456789\r\n", connlimit.MaxHeaderCount-2) + "Content-Length: 9000\r\n\r\n" + strings.Repeat("a:\n", 3000)
			excessive := start + strings.Repeat("a:\n", connlimit.MaxHeaderCount)
			actual := []int{
				sendRequests(port.address, largest, largest), sendRequests(port.address, excessive+"\n"),
				sendRequests(port.address, excessive), sendRequests(port.address, largest, excessive),
			}
			if expected := []int{200, port.completeStatus, port.unfinishedStatus, port.unfinishedStatus}; fmt.Sprint(actual) != fmt.Sprint(expected) {
				t.Errorf("address=%s: statuses=%v, expected %v", port.address, actual, expected)
			}
		}
		if status := sendRequests("gateway:3", "GET /healthz HTTP/1.1\r\nA: "+strings.Repeat("a", 2*connlimit.MaxHeaderBytes)); status != 431 {
			t.Errorf("status=%d for a long header, expected 431", status)
		}
	})
}
