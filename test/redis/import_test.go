package redis

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/kiwave/kvgate/internal/localcluster"
)

// An importFixture is a Valkey server, a cluster, and a directory for checkpoints.
type importFixture struct {
	sourceAddress, gatewayAddress, directory string
	source, destination                      *connection
}

func newImportFixture(t *testing.T, cluster *localcluster.Cluster) importFixture {
	nodes := cluster.Manifest().Nodes
	gateway := nodes[slices.IndexFunc(nodes, func(node localcluster.NodeInfo) bool { return node.Role == localcluster.RoleGateway })]
	address := startValkey(t)
	return importFixture{address, gateway.Address, t.TempDir(), dialRedis(t, address), dialRedis(t, findSidecar(cluster).RedisAddress)}
}

func (f importFixture) requireImport(t *testing.T, expectedCode int, expectedText string, arguments ...string) string {
	t.Helper()
	command := exec.CommandContext(newTestContext(t), binaryPath, slices.Concat([]string{"import-redis", "--address", f.gatewayAddress}, arguments)...)
	command.Dir = f.directory
	output, _ := command.CombinedOutput()
	if code := command.ProcessState.ExitCode(); code != expectedCode || !strings.Contains(string(output), expectedText) {
		t.Fatalf("exit code=%d, output=%q; expected code=%d and text=%q", code, output, expectedCode, expectedText)
	}
	return string(output)
}

func (f importFixture) writeSource(t *testing.T, commands ...[]string) {
	t.Helper()
	replies, err := f.source.runPipeline(commands...)
	requireNoError(t, err)
	if index := slices.IndexFunc(replies, func(r reply) bool { return r.Type == '-' }); index >= 0 {
		t.Fatalf("command=%.20q got %v", commands[index][:2], replies[index])
	}
}

func (f importFixture) requireEqualReplies(t *testing.T, commands ...[]string) {
	t.Helper()
	for pipeline := range slices.Chunk(commands, 500) {
		comparePipeline(t, f.source, f.destination, pipeline)
	}
}

func TestImportRedis(t *testing.T) {
	t.Parallel()
	unprotected := []string{"--unsafe-disable-overload-protection"}
	cluster := startCluster(t, localcluster.Options{StorageArgs: unprotected, GatewayArgs: unprotected})
	for name, test := range map[string]func(*testing.T, importFixture){
		"copies each type with its expiry time":  testImportedTypes,
		"names the keys that it skips":           testSkippedKeys,
		"resumes after a failure":                testImportResumption,
		"selects a database and a pattern":       testImportSelection,
		"keeps keys whose sources have expired":  testExpiredSourceKeys,
		"repairs what changes during its copy":   testWritesBetweenReadAndCopy,
		"repairs a delete after an interruption": testDeleteDuringInterruptedCopy,
		"compares and repairs both stores":       testComparison,
		"leaves no part of an interrupted key":   testInterruptedKey,
	} {
		t.Run(name, func(t *testing.T) { test(t, newImportFixture(t, cluster)) })
	}
}

func testImportedTypes(t *testing.T, f importFixture) {
	// Both large keys exceed what one command may rewrite.
	const rowCount = 10_000
	largeHash, largeList := []string{"hset", "{large}:hash"}, []string{"rpush", "large-list"}
	reads := [][]string{{"hlen", "{large}:hash"}, {"llen", "large-list"}}
	for index := range rowCount {
		name, value := strconv.Itoa(index), fmt.Sprintf("%01000d", index)
		largeHash, largeList = append(largeHash, name, value), append(largeList, value)
		if index%7 == 0 {
			reads = append(reads, []string{"hget", "{large}:hash", name}, []string{"lindex", "large-list", name})
		}
	}
	f.writeSource(t, largeHash, largeList, []string{"set", "plain", ""}, []string{"set", "{user}:\xff\r\n", "\x00-"},
		[]string{"set", "largest", strings.Repeat("x", 4<<20)}, []string{"hset", "hash", "a", "1", "b", ""}, []string{"rpush", "{user}:list", "x", "", "x"})
	for _, key := range []string{"{large}:hash", "large-list", "largest", "hash"} {
		f.writeSource(t, []string{"expire", key, "5000"})
	}
	f.destination.runCommand(t, "hset", "hash", "stale", "1")
	f.destination.runCommand(t, "set", "{user}:list", "another type", "ex", "100")
	f.destination.runCommand(t, "set", "plain", "old", "ex", "100")

	f.requireImport(t, 0, "Copied 7 keys.", f.sourceAddress)
	f.requireEqualReplies(t, append(reads, []string{"get", "plain"}, []string{"get", "{user}:\xff\r\n"}, []string{"get", "largest"},
		[]string{"hgetall", "hash"}, []string{"lrange", "{user}:list", "0", "-1"}, []string{"ttl", "plain"}, []string{"ttl", "{user}:list"})...)
	for _, key := range []string{"{large}:hash", "large-list", "largest", "hash"} {
		expected, _ := strconv.Atoi(f.source.runCommand(t, "pexpiretime", key).Text)
		if actual, _ := strconv.Atoi(f.destination.runCommand(t, "pexpiretime", key).Text); max(actual-expected, expected-actual) > 1000 {
			t.Errorf("key=%q expires at %d, expected %d", key, actual, expected)
		}
	}
}

func testSkippedKeys(t *testing.T, f importFixture) {
	f.writeSource(t, []string{"zadd", "ranking", "1", "a"}, []string{"hset", "empty-field", "a", "1", "", "2"},
		[]string{"set", "oversized", strings.Repeat("x", 4<<20+1)}, []string{"set", "", "empty key"}, []string{"set", "valid", "1"})
	f.destination.runCommand(t, "set", "empty-field", "kept")
	output := f.requireImport(t, 2, "skipped 4 keys", f.sourceAddress)
	for _, expected := range []string{`key="ranking": type="zset"`, `key="empty-field": field=""`, `key="oversized": a value is 4194305 bytes`, `key=""`} {
		if !strings.Contains(output, expected) {
			t.Errorf("output=%q lacks %q", output, expected)
		}
	}
	f.requireEqualReplies(t, []string{"get", "valid"})
	if actual := f.destination.runCommand(t, "get", "empty-field"); actual.Text != "kept" {
		t.Errorf("a skipped key changed the destination's to %v", actual)
	}
}

// testImportResumption stops the first run with a key that its user may not read.
func testImportResumption(t *testing.T, f importFixture) {
	var writes, reads [][]string
	for index := range 3000 {
		key := "queue:" + strconv.Itoa(index)
		writes, reads = append(writes, []string{"rpush", key, key}), append(reads, []string{"lrange", key, "0", "-1"})
	}
	f.writeSource(t, writes...)
	permissions := []string{"acl", "setuser", "reader", "on", ">secret-word", "+@all", "-@write"}
	for _, key := range f.source.runCommand(t, "scan", "0", "count", "1500").Elements[1].Elements {
		permissions = append(permissions, "~"+key.Text)
	}
	f.writeSource(t, permissions)
	source := "redis://reader:secret-word@" + f.sourceAddress
	output := f.requireImport(t, 1, "NOPERM", source, "--parallelism", "1")
	checkpointPath := filepath.Join(f.directory, "import-redis.checkpoint")
	checkpoint, err := os.ReadFile(checkpointPath)
	requireNoError(t, err)
	if strings.Contains(output+string(checkpoint), "secret-word") {
		t.Errorf("output=%q or checkpoint=%q has the password", output, checkpoint)
	}
	f.requireImport(t, 2, "not a checkpoint of this import", source, "--match", "other:*")

	f.writeSource(t, []string{"acl", "setuser", "reader", "allkeys"})
	if output := f.requireImport(t, 0, "Copied 3000 keys.", source); !strings.Contains(output, "resuming after") {
		t.Errorf("output=%q, expected the import to resume", output)
	}
	f.requireEqualReplies(t, reads...)
	if _, err := os.Stat(checkpointPath); !errors.Is(err, os.ErrNotExist) {
		t.Errorf("the checkpoint remains after the import: error=%v", err)
	}
}

func testImportSelection(t *testing.T, f importFixture) {
	f.writeSource(t, []string{"set", "chosen:a", "0"}, []string{"select", "2"}, []string{"mset", "chosen:b", "2", "ignored", "2"})
	f.requireImport(t, 2, "SOURCE is not", f.sourceAddress+"?db=2")
	f.requireImport(t, 0, "Copied 1 keys.", f.sourceAddress+"/2", "--match", "chosen:*")
	f.writeSource(t, []string{"del", "ignored"})
	f.requireEqualReplies(t, []string{"mget", "chosen:a", "chosen:b", "ignored"})
}
