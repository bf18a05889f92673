package integration

import (
	"bufio"
	"net"
	"net/http"
	"os"
	"slices"
	"strconv"
	"syscall"
	"testing"

	"github.com/kiwave/kvgate/client"
)

// Each port gets more idle connections than its process may have descriptors.
func TestIdleConnectionsLeaveEveryPortInService(t *testing.T) {
	const descriptorLimit = 256
	ctx := newTestContext(t)
	c := startDev(ctx, t, t.TempDir(), "--gateways", "1")
	nodes := slices.Concat(c.listNodes(), c.sidecars)
	c.stopNodes(syscall.SIGTERM, nodes...)
	for _, node := range nodes {
		node.Command = append([]string{"/bin/sh", "-c", "ulimit -n " + strconv.Itoa(descriptorLimit) + ` && exec "$@"`, "sh"}, node.Command...)
	}
	c.startNodes(nodes...)
	for _, node := range nodes {
		waitUntil(ctx, t, node.Name+" is ready", func() bool { return c.isReady(node) })
	}
	for _, node := range nodes {
		for _, address := range []string{node.Address, node.AdminAddress, node.HTTPAddress, node.RedisAddress} {
			for index := 0; address != "" && index < descriptorLimit; index++ {
				conn, err := net.Dial("tcp", address)
				requireNoError(t, err)
				defer conn.Close()
			}
		}
	}

	for _, node := range nodes {
		waitUntil(ctx, t, node.Name+" answers its readiness probe", func() bool { return c.isReady(node) })
		descriptors, err := os.ReadDir("/proc/" + strconv.Itoa(node.PID) + "/fd")
		if err != nil || len(descriptors) > descriptorLimit*7/8 {
			t.Errorf("%s has %d descriptors, error=%v; expected an eighth of %d to be free", node.Name, len(descriptors), err, descriptorLimit)
		}
	}
	kv, err := client.Dial(ctx, client.Config{Seeds: []string{c.gateways[0].Address}})
	requireNoError(t, err)
	defer kv.Close()
	waitUntil(ctx, t, "the SDK writes", func() bool {
		_, err := kv.Put(ctx, client.Key{Partition: "user", Sort: "name"}, []byte("Ada"))
		return err == nil
	})
	for _, node := range slices.Concat(c.gateways, c.sidecars) {
		if response := sendRequest(ctx, node.HTTPAddress, httpRequest{method: http.MethodGet, path: "/v1/kv/default/user/name"}); response.body != "Ada" {
			t.Errorf("%s answered %v, expected the value", node.Name, response)
		}
	}
	redis, err := net.Dial("tcp", c.sidecars[0].RedisAddress)
	requireNoError(t, err)
	defer redis.Close()
	_, err = redis.Write([]byte("PING\r\n"))
	requireNoError(t, err)
	if reply, err := bufio.NewReader(redis).ReadString('\n'); reply != "+PONG\r\n" {
		t.Errorf("reply=%q, error=%v, expected PONG", reply, err)
	}
}
