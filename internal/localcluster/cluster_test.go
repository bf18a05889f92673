package localcluster

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/kiwave/kvgate/internal/security"
)

const testTimeout = time.Minute

var binaryPath string

func TestMain(m *testing.M) {
	directory, err := os.MkdirTemp("", "kvgate-binary")
	if err == nil {
		defer os.RemoveAll(directory)
		binaryPath, err = FindBinary(context.Background(), directory)
	}
	if err != nil {
		panic(err)
	}
	m.Run()
}

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func requireError(t *testing.T, err error, expectedText string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), expectedText) {
		t.Fatalf("error=%v, expected %q", err, expectedText)
	}
}

func startTestCluster(t *testing.T, options Options) *Cluster {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	cluster, err := Start(ctx, options)
	requireNoError(t, err)
	t.Cleanup(func() { requireNoError(t, cluster.Stop()) })
	return cluster
}

// sendKeyRequest sends method for one key to the last node, a gateway, and returns the response's body.
func sendKeyRequest(t *testing.T, manifest *Manifest, method, body string) string {
	t.Helper()
	address := manifest.Nodes[len(manifest.Nodes)-1].HTTPAddress
	request, err := http.NewRequestWithContext(t.Context(), method, "http://"+address+"/v1/kv/default/p/s", strings.NewReader(body))
	requireNoError(t, err)
	response, err := (*security.Credentials)(nil).NewHTTPClient(requestTimeout).Do(request)
	requireNoError(t, err)
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	if err != nil || response.StatusCode != http.StatusOK {
		t.Fatalf("%s: status=%d, body=%s, error=%v", method, response.StatusCode, content, err)
	}
	return string(content)
}

func TestReopeningKeepsTheLayoutAndTheData(t *testing.T) {
	t.Parallel()
	options := Options{Binary: binaryPath, DataDir: t.TempDir(), GatewayCount: 1, ShardCount: 4}
	cluster := startTestCluster(t, options)
	sendKeyRequest(t, cluster.Manifest(), http.MethodPut, "value")

	_, err := Start(t.Context(), options)
	requireError(t, err, "in use by another running cluster")
	before, err := ReadManifest(cluster.ManifestPath())
	requireNoError(t, err)
	requireNoError(t, cluster.Signal("gateway-0", syscall.SIGSTOP))
	requireError(t, cluster.Kill("storage-9"), `name="storage-9"`)
	requireNoError(t, cluster.Stop())

	requireNoError(t, os.RemoveAll(before.Nodes[0].DataDir))
	options.StorageCount, options.GatewayCount = 5, 2
	cluster = startTestCluster(t, options)
	after := cluster.Manifest()
	if before.ClusterID == 0 || after.ClusterID != before.ClusterID {
		t.Errorf("cluster_id=%x after the reopening and %x before, expected one ID", after.ClusterID, before.ClusterID)
	}
	if !slices.EqualFunc(before.Nodes, after.Nodes, func(a, b NodeInfo) bool { return slices.Equal(a.Command, b.Command) }) {
		t.Fatalf("nodes changed from %v to %v", before.Nodes, after.Nodes)
	}
	if value := sendKeyRequest(t, after, http.MethodGet, ""); value != "value" {
		t.Fatalf("value=%q after reopening with one empty disk", value)
	}
	requireNoError(t, cluster.Stop())

	for _, node := range after.Nodes[:3] {
		requireNoError(t, os.RemoveAll(node.DataDir))
	}
	_, err = Start(t.Context(), options)
	requireError(t, err, "every storage directory")
	if _, err := os.Stat(cluster.ManifestPath()); !errors.Is(err, os.ErrNotExist) {
		t.Errorf("the stale manifest remains: error=%v", err)
	}
}

func TestSurvivorThatWasRestoredIsNotTrusted(t *testing.T) {
	t.Parallel()
	options := Options{Binary: binaryPath, DataDir: t.TempDir(), GatewayCount: 1, ShardCount: 1}
	cluster := startTestCluster(t, options)
	nodes := cluster.Manifest().Nodes
	requireNoError(t, cluster.Stop())
	requireNoError(t, os.RemoveAll(nodes[0].DataDir))
	requireNoError(t, os.Rename(nodes[1].DataDir, nodes[1].DataDir+".original"))
	requireNoError(t, os.CopyFS(nodes[1].DataDir, os.DirFS(nodes[1].DataDir+".original")))

	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	options.OnSlowStart = func(cause error) {
		if strings.Contains(cause.Error(), "trust-survivors") {
			cancel()
		}
	}
	_, err := Start(ctx, options)
	requireError(t, err, "kvgate node trust-survivors storage-0 --accept-data-loss")
}

func TestKilledNodeStaysDownUntilRestart(t *testing.T) {
	t.Parallel()
	exits := make(chan string, 1)
	cluster := startTestCluster(t, Options{
		Binary: binaryPath, DataDir: t.TempDir(), GatewayCount: 1, ShardCount: 4,
		OnExit: func(node NodeInfo, _ string) { exits <- node.Name },
	})
	firstPID := cluster.Manifest().Nodes[1].PID
	requireNoError(t, cluster.Kill("storage-1"))
	if name := <-exits; name != "storage-1" {
		t.Errorf("OnExit reported %s", name)
	}
	if cluster.checkHealthy(t.Context()) == nil {
		t.Error("the cluster is healthy with two of three replicas")
	}
	requireNoError(t, cluster.Restart("storage-1"))
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	requireNoError(t, cluster.WaitHealthy(ctx))
	manifest, err := ReadManifest(cluster.ManifestPath())
	requireNoError(t, err)
	if manifest.Nodes[1].PID == firstPID {
		t.Errorf("the manifest still has pid=%d", firstPID)
	}
}

func TestDevChildrenEndWithTheParentAndTheirCommandsStillWork(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux has a parent-death signal")
	}
	t.Parallel()
	directory := t.TempDir()
	startCommand := func(command ...string) *child {
		started, err := startChild(command, []string{}, filepath.Join(directory, "test.log"), nil)
		requireNoError(t, err)
		t.Cleanup(func() { requireNoError(t, started.kill()) })
		return started
	}
	dev := startCommand(binaryPath, "dev", "--data-dir", directory, "--base-port", "0", "--gateways", "1", "--shards", "4")
	var manifest *Manifest
	requireNoError(t, retryFor(t.Context(), testTimeout, func() (err error) {
		manifest, err = ReadManifest(filepath.Join(directory, ManifestFileName))
		return err
	}))
	sendKeyRequest(t, manifest, http.MethodPut, "value")
	requireNoError(t, dev.kill())

	var basePort int
	_, err := fmt.Sscanf(manifest.Nodes[0].Address, "127.0.0.1:%d", &basePort)
	requireNoError(t, err)
	requireNoError(t, retryFor(t.Context(), testTimeout, func() error {
		reservation, err := tryReservePorts(basePort, Layout{StorageCount: 3, GatewayCount: 1}.countPorts())
		t.Cleanup(reservation.release)
		return err
	}))
	for _, node := range manifest.Nodes {
		if !strings.HasPrefix(node.Command[0], directory) {
			t.Errorf("command=%v does not use a copy of the executable", node.Command)
		}
		startCommand(node.Command...)
	}
	requireNoError(t, retryFor(t.Context(), testTimeout, func() error {
		_, err := new(Cluster).fetchAdminPath(t.Context(), manifest.Nodes[3], "/readyz")
		return err
	}))
	if value := sendKeyRequest(t, manifest, http.MethodGet, ""); value != "value" {
		t.Fatalf("value=%q after every command was run again", value)
	}
}

func TestStartErrors(t *testing.T) {
	t.Parallel()
	_, err := Start(t.Context(), Options{Binary: binaryPath, DataDir: t.TempDir(), StorageCount: 2})
	requireError(t, err, "storage=2")
	_, err = Start(t.Context(), Options{Binary: binaryPath, DataDir: t.TempDir(), BasePort: 65530})
	requireError(t, err, "base-port=65530")
	_, err = Start(t.Context(), Options{Binary: binaryPath, DataDir: t.TempDir(), StorageArgs: []string{"--cache-size", "x"}})
	requireError(t, err, `invalid argument "x" for "--cache-size"`)

	port, reservation, err := reservePorts(t.Context(), 0, 1)
	requireNoError(t, err)
	listener, err := net.Listen("tcp", formatAddress(port))
	reservation.release()
	requireNoError(t, err)
	defer listener.Close()
	_, err = Start(t.Context(), Options{Binary: binaryPath, DataDir: t.TempDir(), BasePort: port})
	requireError(t, err, fmt.Sprintf("port %d is not available", port))
}

func TestConcurrentReservationsAreDisjoint(t *testing.T) {
	t.Parallel()
	const portCount = 20
	basePorts := make([]int, 30)
	var group sync.WaitGroup
	for index := range basePorts {
		group.Go(func() {
			basePort, reservation, err := reservePorts(t.Context(), 0, portCount)
			if err != nil {
				t.Error(err)
			}
			t.Cleanup(reservation.release)
			basePorts[index] = basePort
		})
	}
	group.Wait()
	slices.Sort(basePorts)
	for index := 1; index < len(basePorts); index++ {
		if basePorts[index]-basePorts[index-1] < portCount {
			t.Errorf("the ranges at %d and %d overlap", basePorts[index-1], basePorts[index])
		}
	}
	if _, err := tryReservePorts(basePorts[0]+portCount-1, 1); err == nil {
		t.Error("a reserved port was reserved again")
	}
}
