package integration

import (
	"net"
	"strings"
	"testing"

	"github.com/kiwave/kvgate/internal/localcluster"
)

// The attempt to use the addresses as gateways waits for the silent one until its timeout.
func TestSecureStorageAddressesBesideASilentOne(t *testing.T) {
	c := startSecureCluster(newTestContext(t), t, 1)
	silentListener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer silentListener.Close()
	if output, err := c.runCommand("", "put", "partition", "sort", "stored"); err != nil {
		t.Fatalf("put: error=%v, output=%s", err, output)
	}
	addresses := append(c.Manifest().Addresses(localcluster.RoleStorage), silentListener.Addr().String())
	output, err := c.runCommand("", "get", "partition", "sort", "--timeout", "2s", "--address", strings.Join(addresses, ","), "--credentials", c.Store().Directory("admin"))
	if err != nil || !strings.Contains(output, "stored") {
		t.Fatalf("get: error=%v and output=%q, expected the value", err, output)
	}
}
