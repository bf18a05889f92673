package cli

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/kiwave/kvgate/client"
	"github.com/kiwave/kvgate/internal/gateway"
	"github.com/kiwave/kvgate/internal/node"
	"github.com/kiwave/kvgate/internal/storage"
	"github.com/kiwave/kvgate/internal/transport"
	"github.com/kiwave/kvgate/internal/wire"
)

// TestMain keeps the tests away from any cluster that the developer's environment names.
func TestMain(m *testing.M) {
	for _, entry := range os.Environ() {
		if name, _, _ := strings.Cut(entry, "="); strings.HasPrefix(name, environmentPrefix) {
			_ = os.Unsetenv(name)
		}
	}
	m.Run()
}

// runLine runs a command line whose arguments contain no spaces.
func runLine(t *testing.T, line, stdin string) (exitCode int, stdout, stderr string) {
	var output, diagnostics bytes.Buffer
	exitCode = Run(t.Context(), strings.Fields(line), strings.NewReader(stdin), &output, &diagnostics)
	return exitCode, output.String(), diagnostics.String()
}

func requireResult(t *testing.T, line string, expectedCode int, expectedText string) {
	t.Helper()
	if exitCode, stdout, stderr := runLine(t, line, ""); exitCode != expectedCode || !strings.Contains(stdout+stderr, expectedText) {
		t.Errorf("kvgate %s: exit code %d, output %q; expected %d with %q", line, exitCode, stdout+stderr, expectedCode, expectedText)
	}
}

// startTestCluster starts three storage nodes and a gateway in this process, and sets KVGATE_ADDRESS.
func startTestCluster(t *testing.T) []*node.Storage {
	var nodes []*node.Storage
	var addresses []string
	for index := range 3 {
		name := fmt.Sprintf("storage-%d", index)
		started, err := node.StartStorage(node.StorageConfig{
			Config: storage.Config{Name: name, Zone: name, DataDir: t.TempDir(), CacheBytes: 8 << 20}, ListenAddress: "127.0.0.1:0",
		})
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _ = started.Close() })
		nodes, addresses = append(nodes, started), append(addresses, started.Address())
	}
	initLine := "init --shards 1 --nodes " + strings.Join(addresses, ",")
	requireResult(t, initLine, exitOK, "initialized")
	requireResult(t, initLine, exitConflict, "already initialized")
	started, err := node.StartGateway(node.GatewayConfig{Config: gateway.Config{Seeds: addresses}, ListenAddress: "127.0.0.1:0"})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = started.Close() })
	t.Setenv("KVGATE_ADDRESS", started.Address())
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(10 * time.Millisecond) {
		if exitCode, _, stderr := runLine(t, "status --check", ""); exitCode == exitOK && started.Ready() {
			return nodes
		} else if time.Now().After(deadline) {
			t.Fatalf("the cluster did not become healthy: %s", stderr)
		}
	}
}

func TestCommandsOnACluster(t *testing.T) {
	nodes := startTestCluster(t)
	const binaryValue = "\x00\xff\n"
	if exitCode, _, stderr := runLine(t, "put p binary", binaryValue); exitCode != exitOK {
		t.Fatal(stderr)
	}
	if _, stdout, _ := runLine(t, "get p binary", ""); stdout != binaryValue {
		t.Errorf("get printed %q, expected %q", stdout, binaryValue)
	}
	for _, step := range []struct {
		line     string
		exitCode int
		text     string
	}{
		{"put p theme dark", exitOK, "OK version=2"},
		{"get p theme -o json", exitOK, `{"sort_key":"theme","value":"ZGFyaw==","version":"2"}`},
		{"put p theme light --if-version 1", exitConflict, "condition_failed"},
		{"increment p theme", exitConflict, "not_an_integer"},
		{"increment p count --request-id r1 -- -25", exitOK, "-25\n"},
		{"increment p count --request-id r1 -- -25", exitOK, "-25\n"},
		{"lookup r1", exitOK, "applied final=true version=3 value=-25"},
		{"lookup r2 p --resolve -o json", exitOK, `"outcome":"not_applied","final":true`},
		{"put p late x --request-id r2", exitConflict, "request_fenced"},
		{"scan p", exitOK, "binary\t1\t\"\\x00\\xff\\n\"\ncount\t3\t-25\ntheme\t2\tdark\n"},
		{"delete p theme", exitOK, "OK"},
		{"get p theme", exitNotFound, `sort_key="theme"`},
		{"delete p --prefix c", exitOK, "OK"},
		{"get p count", exitNotFound, ""},
		{"get p binary -n other", exitUsage, `namespace="other"`},
		{"get p binary", exitOK, binaryValue},
		{"delete p --all", exitOK, "OK"},
		{"increment erased k 7 --request-id erased", exitOK, "7"},
		{"delete erased k --purge", exitUsage, "--all"},
		{"delete erased --all --purge", exitOK, "OK"},
		{"increment erased k 7 --request-id erased", exitConflict, "result expired"},
		{"scan p -o json", exitOK, "{\"items\":[\n]}\n"},
		{"status -o json", exitOK, `"shard_count":1,"unavailable_shard_count":0`},
		{"shard split 2", exitNotFound, "shard_id=2"},
		{"shard split 1 --at 4000000000000000", exitOK, "Shard 20480 has the hashes of shard 1 from 4000000000000000 on."},
		{"shard split 1 --at 4000000000000000 -o json", exitOK, `{"new_shard_id":20480,"shard_id":1}`},
		{"shard split 1 --at 8000000000000000", exitConflict, "split_hash=0x8000000000000000"},
		{"shard list", exitOK, "20480  4000000000000000  ffffffffffffffff"},
		{"shard list -o json", exitOK, `{"shard_id":1,"first_hash":"0000000000000001","last_hash":"3fffffffffffffff"`},
		{"node drain absent", exitNotFound, `"absent"`},
		{"node remove storage-0", exitConflict, "storage-0"},
		{"status --wait 1m", exitOK, "0 under-replicated"},
		{"node undrain storage-0", exitOK, "storage-0 is active"},
	} {
		requireResult(t, step.line, step.exitCode, step.text)
	}
	checkScanAcrossPages(t)
	if err := nodes[2].Close(); err != nil {
		t.Fatal(err)
	}
	requireResult(t, "status --check", exitDegraded, "3 under-replicated")
	requireResult(t, "status --wait 100ms", exitDegraded, "3 under-replicated")
}

func checkScanAcrossPages(t *testing.T) {
	store, err := client.Dial(t.Context(), client.Config{Seeds: []string{os.Getenv("KVGATE_ADDRESS")}})
	if err != nil {
		t.Fatal(err)
	}
	defer store.Close()
	var batch client.AtomicBatch
	for index := range scanPageLimit + 2 {
		batch.Put(fmt.Sprintf("%05d", index), nil)
	}
	if _, err := store.Atomic(t.Context(), "long", &batch); err != nil {
		t.Fatal(err)
	}
	for flags, expectedCount := range map[string]int{"": scanPageLimit + 2, "--reverse --limit 1001": 1001} {
		var document struct{ Items []itemJSON }
		_, stdout, _ := runLine(t, "scan long -o json "+flags, "")
		if err := json.Unmarshal([]byte(stdout), &document); err != nil || len(document.Items) != expectedCount {
			t.Errorf("scan %s: %d items, error=%v; expected %d", flags, len(document.Items), err, expectedCount)
		}
	}
}

func TestUsageErrors(t *testing.T) {
	t.Chdir(t.TempDir())
	for line, expectedText := range map[string]string{
		"gte":                                  "get",
		"shard split one":                      `SHARD_ID="one"`,
		"shard split 1 --at 4000000000000001":  `--at="4000000000000001"`,
		"node drian x":                         "drian",
		"node trust-survivors x":               "--accept-data-loss",
		"get p":                                "PARTITION_KEY SORT_KEY",
		"get p s --timeout 61s":                "--timeout=1m1s",
		"get p s --output yaml":                "yaml",
		"get p s --address=":                   "--address is empty",
		"get p s --namespace=":                 "--namespace is empty",
		"put p s v --ttl 0s":                   "--ttl",
		"put p s v --if-version 0":             "--if-version",
		"put p s v --request-id=":              "--request-id",
		"put p s v --if-absent --if-version 3": "contradicts",
		"increment p s 1.5":                    `DELTA="1.5"`,
		"increment p s -5":                     "put --",
		"delete p":                             "exactly one",
		"delete p s --all":                     "exactly one",
		"delete p s --prefix a":                "exactly one",
		"delete p --prefix=":                   "--prefix is empty",
		"scan p --limit 0":                     "--limit=0",
		"lookup r --resolve":                   "PARTITION_KEY",
		"dev --storage 0":                      "storage=0",
		"init":                                 "--nodes has 0",
		"storage":                              "--data-dir is required",
		"storage --cache-size 1.5GiB":          "1.5GiB",
		"storage --listen 7400":                `--listen="7400"`,
		"storage --listen :7400":               "--credentials",
		"storage --admin-listen 0.0.0.0:7401":  "--credentials",
		"gateway --credentials absent":         "absent/ca.crt",
		"gateway --http-listen [::]:7408":      "--credentials",
		"gateway":                              "--seeds is required",
	} {
		requireResult(t, line, exitUsage, expectedText)
	}
	requireResult(t, "get p s", exitUnavailable, "kvgate dev")
	if entries, _ := os.ReadDir("."); len(entries) > 0 {
		t.Errorf("rejected commands created %v", entries)
	}
}

func TestFlagsOverrideTheEnvironment(t *testing.T) {
	t.Setenv("KVGATE_ADMIN_LISTEN", "from-environment")
	requireResult(t, "storage", exitUsage, "from-environment")
	requireResult(t, "storage --admin-listen from-flag", exitUsage, "from-flag")
	t.Setenv("KVGATE_CACHE_SIZE", "large")
	requireResult(t, "storage", exitUsage, `KVGATE_CACHE_SIZE="large"`)
}

func TestUnansweredWriteExitsWithItsRequestID(t *testing.T) {
	listener, err := transport.TCP.Listen("127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	server := transport.NewServer(func(call *transport.Call) {
		switch call.Method {
		case wire.Method_METHOD_EXECUTE:
			call.Reply(&wire.Response{Results: []*wire.Result{wire.NewFailure(wire.CodeOutcomeUnknown, "no answer from storage")}})
		case wire.Method_METHOD_PROBE:
			call.Reply(&wire.Load{})
		default:
			call.Reply(&wire.GatewayList{ClusterId: 1, Digest: 1, Addresses: []string{listener.Addr().String()}})
		}
	}, transport.ServerOptions{})
	defer server.Close()
	go func() { _ = server.Serve(listener) }()
	requireResult(t, "put p's s v --request-id $r1 -n billing --address "+listener.Addr().String(), exitOutcomeUnknown,
		`--request-id '$r1', or run: kvgate lookup --resolve --namespace 'billing' --address '`+listener.Addr().String()+`' '$r1' 'p'\''s'`)
}
