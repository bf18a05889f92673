package redis

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/kiwave/kvgate/internal/localcluster"
)

// testTimeout ends a test that hangs. It is not a speed requirement.
const testTimeout = 3 * time.Minute

var (
	binaryPath     string
	getSharedNode  func() (localcluster.NodeInfo, error)
	sidecarOptions = []string{"--timeout", "30s"}
)

func TestMain(m *testing.M) {
	os.Exit(runTests(m))
}

func runTests(m *testing.M) int {
	directory, err := os.MkdirTemp("", "kvgate-redis-")
	if err == nil {
		defer os.RemoveAll(directory)
		binaryPath, err = localcluster.FindBinary(context.Background(), directory)
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, "build kvgate:", err)
		return 1
	}
	var shared *localcluster.Cluster
	getSharedNode = sync.OnceValues(func() (_ localcluster.NodeInfo, err error) {
		// These tests compare replies, which a refusal on a busy machine would change.
		unprotected := []string{"--unsafe-disable-overload-protection"}
		if shared, err = localcluster.Start(context.Background(), newClusterOptions(localcluster.Options{
			DataDir: directory + "/cluster", StorageArgs: unprotected, GatewayArgs: unprotected,
		})); err != nil {
			return localcluster.NodeInfo{}, err
		}
		return findSidecar(shared), nil
	})
	defer func() {
		if shared != nil {
			_ = shared.Stop()
		}
	}()
	return m.Run()
}

func newClusterOptions(options localcluster.Options) localcluster.Options {
	options.Binary, options.GatewayCount, options.ShardCount, options.SidecarCount = binaryPath, 2, 6, max(options.SidecarCount, 1)
	options.SidecarArgs = slices.Concat(sidecarOptions, options.SidecarArgs)
	return options
}

func findSidecar(cluster *localcluster.Cluster) localcluster.NodeInfo {
	nodes := cluster.Manifest().Nodes
	return nodes[slices.IndexFunc(nodes, func(node localcluster.NodeInfo) bool { return node.Name == "sidecar-0" })]
}

// getSharedSidecar returns the sidecar of a cluster that tests share, each with its own key prefix.
func getSharedSidecar(t *testing.T) localcluster.NodeInfo {
	t.Helper()
	node, err := getSharedNode()
	requireNoError(t, err)
	return node
}

func startCluster(t *testing.T, options localcluster.Options) *localcluster.Cluster {
	t.Helper()
	options.DataDir = t.TempDir()
	cluster, err := localcluster.Start(newTestContext(t), newClusterOptions(options))
	requireNoError(t, err)
	t.Cleanup(func() { requireNoError(t, cluster.Stop()) })
	return cluster
}

func applyConfig(t *testing.T, cluster *localcluster.Cluster, config string) {
	t.Helper()
	apply := exec.CommandContext(t.Context(), binaryPath, "config", "apply", "-", "--cluster", cluster.ManifestPath())
	apply.Stdin = strings.NewReader(config)
	if output, err := apply.CombinedOutput(); err != nil {
		t.Fatalf("config apply: %v: %s", err, output)
	}
}

func newTestContext(t *testing.T) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	t.Cleanup(cancel)
	return ctx
}

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func requireProgram(t *testing.T, name string) string {
	t.Helper()
	path, err := exec.LookPath(name)
	if err != nil {
		t.Skipf("%s is not on PATH; run `make redis-clients` and add .tools/peers to PATH", name)
	}
	return path
}

// A reply is a parsed RESP value.
type reply struct {
	Type     byte
	Text     string
	Elements []reply
}

func (r reply) String() string {
	if r.Elements != nil {
		return fmt.Sprintf("%c%s%v", r.Type, r.Text, r.Elements)
	}
	return fmt.Sprintf("%c%q", r.Type, r.Text)
}

// A connection is a RESP client that shares no code with the sidecar and keeps every type byte.
type connection struct {
	net.Conn
	reader *bufio.Reader
}

func dialRedis(t *testing.T, address string) *connection {
	t.Helper()
	socket, err := net.Dial("tcp", address)
	requireNoError(t, err)
	t.Cleanup(func() { _ = socket.Close() })
	requireNoError(t, socket.SetDeadline(time.Now().Add(testTimeout)))
	return newConnection(socket)
}

func newConnection(socket net.Conn) *connection {
	return &connection{socket, bufio.NewReader(socket)}
}

// runPipeline writes all commands before it reads a reply.
func (c *connection) runPipeline(commands ...[]string) ([]reply, error) {
	var request []byte
	for _, command := range commands {
		request = fmt.Appendf(request, "*%d\r\n", len(command))
		for _, argument := range command {
			request = fmt.Appendf(request, "$%d\r\n%s\r\n", len(argument), argument)
		}
	}
	_, err := c.Write(request)
	replies := make([]reply, len(commands))
	for index := 0; index < len(replies) && err == nil; index++ {
		replies[index], err = c.readReply()
	}
	return replies, err
}

func (c *connection) runCommand(t *testing.T, command ...string) reply {
	t.Helper()
	replies, err := c.runPipeline(command)
	requireNoError(t, err)
	return replies[0]
}

func (c *connection) readReply() (parsed reply, err error) {
	line, err := c.reader.ReadString('\n')
	if err != nil || len(line) < 3 {
		return reply{}, fmt.Errorf("read line=%q: %w", line, err)
	}
	parsed = reply{Type: line[0], Text: line[1 : len(line)-2]}
	count, _ := strconv.Atoi(parsed.Text)
	switch parsed.Type {
	case '$', '=':
		if count < 0 {
			return reply{Type: 'N'}, nil
		}
		content := make([]byte, count+2)
		_, err = io.ReadFull(c.reader, content)
		parsed.Text = string(content[:count])
	case '%':
		count *= 2
		fallthrough
	case '*', '~':
		parsed.Elements = make([]reply, max(count, 0))
		for index := 0; index < count && err == nil; index++ {
			parsed.Elements[index], err = c.readReply()
		}
	}
	return parsed, err
}
