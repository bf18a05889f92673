package chat

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/kiwave/kvgate/client"
	"github.com/kiwave/kvgate/examples/chat/go/store"
	"github.com/kiwave/kvgate/internal/localcluster"
)

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// findPath returns the absolute form of a path in the repository. It skips the test if `make packages` has not created it.
func findPath(t *testing.T, relativePath string) string {
	t.Helper()
	path, err := filepath.Abs(filepath.Join("../..", relativePath))
	requireNoError(t, err)
	if _, err := os.Stat(path); err != nil {
		t.Skipf("run `make packages`: %v", err)
	}
	return path
}

func findPython(t *testing.T) string {
	return findPath(t, ".tools/python/bin/python")
}

func runProgram(t *testing.T, environment []string, name string, arguments ...string) {
	t.Helper()
	command := exec.CommandContext(t.Context(), name, arguments...)
	command.Dir, command.Env = "../..", append(os.Environ(), environment...)
	if output, err := command.CombinedOutput(); err != nil {
		t.Fatalf("%s %q: %v\n%s", name, arguments, err, output)
	}
}

// installPythonPackage returns the environment of a program that imports it. pip builds in place, so it gets a copy.
func installPythonPackage(t *testing.T) []string {
	source, target := t.TempDir(), t.TempDir()
	requireNoError(t, os.CopyFS(source, os.DirFS("../../clients/python")))
	runProgram(t, nil, findPython(t), "-m", "pip", "install", "--no-index", "--no-deps", "--no-build-isolation", "--target", target, source)
	return []string{"PYTHONPATH=" + target}
}

type fixture struct {
	binary      string
	cluster     *localcluster.Cluster
	db          *client.Client
	seeds       []string
	sidecarURLs []string
}

func startFixture(t *testing.T, options localcluster.Options) *fixture {
	binary, err := localcluster.FindBinary(t.Context(), t.TempDir())
	requireNoError(t, err)
	options.Binary, options.DataDir, options.GatewayCount, options.ShardCount, options.SidecarCount = binary, t.TempDir(), 2, 6, max(options.SidecarCount, 1)
	cluster, err := localcluster.Start(t.Context(), options)
	requireNoError(t, err)
	t.Cleanup(func() { requireNoError(t, cluster.Stop()) })
	manifest := cluster.Manifest()
	f := &fixture{binary: binary, cluster: cluster, seeds: manifest.Addresses(localcluster.RoleGateway)}
	for _, node := range manifest.Nodes {
		if node.Role == localcluster.RoleSidecar {
			f.sidecarURLs = append(f.sidecarURLs, "redis://"+node.RedisAddress)
		}
	}
	f.db, err = client.Dial(t.Context(), client.Config{Seeds: f.seeds})
	requireNoError(t, err)
	t.Cleanup(func() { requireNoError(t, f.db.Close()) })
	for name, value := range generateValues("shared", "flag", flagsPerPlugin) {
		_, err := f.db.Put(t.Context(), client.Key{Partition: "flags", Sort: name}, []byte(value))
		requireNoError(t, err)
	}
	return f
}

func (f *fixture) enableFeed(t *testing.T) {
	runProgram(t, []string{"KVGATE_CLUSTER=" + f.cluster.ManifestPath()}, f.binary, "namespace", "enable-feed", "default")
}

// httpBackend sends requests to its processes in rotation.
type httpBackend struct {
	client       http.Client
	group        *localcluster.Group
	addresses    []string
	requestCount atomic.Uint64
}

func (f *fixture) startBackend(t *testing.T, language string, processCount int, cpus []int, timeout time.Duration) *httpBackend {
	var command, environment []string
	switch examples := findPath(t, "examples/chat"); language {
	case "go":
		command = []string{filepath.Join(t.TempDir(), "chat"), "--kvgate", strings.Join(f.seeds, ",")}
		runProgram(t, nil, "go", "build", "-o", command[0], examples+"/go")
	case "python":
		command, environment = []string{findPython(t), examples + "/python/chat.py", "--kvgate", f.sidecarURLs[0]}, installPythonPackage(t)
	case "node":
		findPath(t, "examples/chat/node/node_modules")
		command = []string{"node", examples + "/node/chat.js", "--kvgate", f.sidecarURLs[0]}
	default:
		t.Fatalf("language=%q, expected go, python or node", language)
	}
	group, err := localcluster.NewGroup(t.Context(), t.TempDir(), processCount, cpus)
	requireNoError(t, err)
	t.Cleanup(func() { requireNoError(t, group.Stop()) })
	// The idle timeout is below Node's, so that no request meets a closing connection.
	started := &httpBackend{client: http.Client{Timeout: 2 * timeout, Transport: &http.Transport{MaxIdleConnsPerHost: 4096, IdleConnTimeout: 2 * time.Second}}}
	started.group = group
	for index := range processCount {
		arguments := []string{"--port", strconv.Itoa(group.Port(index)), "--timeout", fmt.Sprint(timeout.Seconds())}
		requireNoError(t, group.StartProcess(fmt.Sprint(language, index), slices.Concat(command, arguments), environment))
		started.addresses = append(started.addresses, group.Address(index))
	}
	for _, address := range started.addresses {
		requireNoError(t, group.WaitUntil(t.Context(), func(context.Context) error {
			connection, err := net.Dial("tcp", address)
			if err != nil {
				return err
			}
			return connection.Close()
		}))
	}
	return started
}

func (b *httpBackend) saveSettings(ctx context.Context, user string, settings map[string]string) error {
	return b.sendRequest(ctx, http.MethodPut, user+"/settings", settings, &struct{}{})
}

func (b *httpBackend) sendMessage(ctx context.Context, user, device, text string) (turn store.Turn, err error) {
	err = b.sendRequest(ctx, http.MethodPost, user+"/messages", map[string]string{"device": device, "text": text}, &turn)
	return turn, err
}

func (b *httpBackend) sendRequest(ctx context.Context, method, path string, fields map[string]string, result any) error {
	body, err := json.Marshal(fields)
	if err != nil {
		return err
	}
	address := b.addresses[b.requestCount.Add(1)%uint64(len(b.addresses))]
	request, err := http.NewRequestWithContext(ctx, method, "http://"+address+"/users/"+path, bytes.NewReader(body))
	if err != nil {
		return err
	}
	response, err := b.client.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	switch body, err = io.ReadAll(response.Body); {
	case err != nil:
		return err
	case response.StatusCode == http.StatusServiceUnavailable && bytes.Contains(bytes.ToLower(body), []byte("overloaded")):
		return store.ErrNotAdmitted
	case response.StatusCode != http.StatusOK:
		return fmt.Errorf("status=%d: %s", response.StatusCode, body)
	}
	return json.Unmarshal(body, result)
}
