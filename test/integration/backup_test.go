package integration

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/google/uuid"

	"github.com/kiwave/kvgate/client"
	"github.com/kiwave/kvgate/internal/localcluster"
)

// transferCluster is a cluster with the commands and the client that the backup tests use.
type transferCluster struct {
	*localcluster.Cluster
	t   *testing.T
	ctx context.Context
	kv  *client.Client
	// environment is all that commands inherit.
	environment []string
}

func startTransferCluster(t *testing.T, storageCount, shardCount int) *transferCluster {
	t.Helper()
	skipIfShort(t)
	ctx := newTestContext(t)
	cluster := startCluster(ctx, t, localcluster.Options{StorageCount: storageCount, GatewayCount: 1, ShardCount: shardCount})
	return &transferCluster{Cluster: cluster, t: t, ctx: ctx, kv: dialCluster(ctx, t, cluster)}
}

func skipIfShort(t *testing.T) {
	t.Helper()
	if testing.Short() {
		t.Skip("the commands are separate processes, so the race detector adds nothing")
	}
}

type runningCommand struct {
	*exec.Cmd
	t              *testing.T
	stdout, stderr bytes.Buffer
}

func (c *transferCluster) startCommand(stdin string, arguments ...string) *runningCommand {
	c.t.Helper()
	command := &runningCommand{t: c.t, Cmd: exec.CommandContext(c.ctx, binaryPath, arguments...)}
	command.Env = append([]string{"KVGATE_CLUSTER=" + c.ManifestPath()}, c.environment...)
	command.Stdin, command.Stdout, command.Stderr = strings.NewReader(stdin), &command.stdout, &command.stderr
	requireNoError(c.t, command.Start())
	return command
}

// requireExit waits for the command and returns its stdout. A killed command has the exit code -1.
func (c *runningCommand) requireExit(exitCode int, stderrPart string) string {
	c.t.Helper()
	_ = c.Wait() // The exit code is checked next.
	if c.ProcessState.ExitCode() != exitCode || !strings.Contains(c.stderr.String(), stderrPart) {
		c.t.Fatalf("%v: exit code %d and stderr %q, expected %d and %q", c.Args[1:], c.ProcessState.ExitCode(), c.stderr.String(), exitCode, stderrPart)
	}
	return c.stdout.String()
}

func (c *transferCluster) runCommand(stdin string, arguments ...string) string {
	c.t.Helper()
	return c.startCommand(stdin, arguments...).requireExit(0, "")
}

func (c *transferCluster) exportSortedLines(arguments ...string) []string {
	c.t.Helper()
	return slices.Sorted(strings.Lines(c.runCommand("", append([]string{"export"}, arguments...)...)))
}

// importRandomRows writes rowCount rows of 1 KiB with binary keys.
func (c *transferCluster) importRandomRows(seed byte, rowCount int) {
	c.t.Helper()
	random, input := rand.NewChaCha8([32]byte{seed}), &strings.Builder{}
	for range rowCount {
		content := make([]byte, 1024)
		_, _ = random.Read(content) // It never fails.
		requireNoError(c.t, json.NewEncoder(input).Encode(map[string][]byte{"partition_key_base64": content[:2], "sort_key_base64": content[2:10], "value": content}))
	}
	c.runCommand(input.String(), "import")
}

func requireEqualLines(t *testing.T, actual, expected []string) {
	t.Helper()
	if len(expected) == 0 || !slices.Equal(actual, expected) {
		t.Fatalf("the export has %d lines that differ from the expected %d", len(actual), len(expected))
	}
}

func listFiles(t *testing.T, directory, pattern string) []string {
	t.Helper()
	paths, err := filepath.Glob(filepath.Join(directory, pattern))
	requireNoError(t, err)
	return paths
}

func TestRestoreIntoAnotherShapeKeepsRowsRecordsAndConfig(t *testing.T) {
	t.Parallel()
	source, target := startTransferCluster(t, 3, 7), startTransferCluster(t, 4, 3)
	ctx, directory := source.ctx, t.TempDir()
	source.runCommand("namespaces: [default, chat]\ntenants: {search: {weight: 4}}\n", "config", "apply", "-")
	// The namespace chat gets another ID in the target.
	target.runCommand("namespaces: [default, existing]\n", "config", "apply", "-")
	source.importRandomRows(1, 500)
	chat, counterKey := source.kv.WithNamespace("chat"), client.Key{Partition: "\x00\xff", Sort: "count"}
	requestIDs := []string{client.NewRequestID(counterKey.Partition), uuid.Must(uuid.NewV7()).String(), "opaque"}
	for _, requestID := range requestIDs {
		_, _, err := chat.Increment(ctx, counterKey, 1, client.WithRequestID(requestID))
		requireNoError(t, err)
	}
	_, err := chat.Resolve(ctx, "fenced", counterKey.Partition)
	requireNoError(t, err)
	_, err = chat.Put(ctx, client.Key{Partition: "large"}, bytes.Repeat([]byte{7}, 4<<20), client.WithTTL(time.Hour))
	requireNoError(t, err)
	expected := source.exportSortedLines()
	source.runCommand("", "backup", directory)
	source.startCommand("", "backup", directory, "--resume").requireExit(4, "already holds a finished backup")
	source.startCommand("", "restore", directory).requireExit(4, "the cluster is not empty")
	_, lostVersion, err := chat.Increment(ctx, counterKey, 100)
	requireNoError(t, err)

	// The get leaves an absent row in the row cache, and a deleted row does not count as data.
	_, err = target.kv.Put(ctx, counterKey, nil)
	requireNoError(t, errors.Join(err, target.kv.Delete(ctx, counterKey)))
	target.runCommand("", "backup", "verify", directory)
	target.runCommand("", "restore", directory)
	requireEqualLines(t, target.exportSortedLines(), expected)
	target.startCommand("", "restore", directory).requireExit(4, "has already been restored")
	if config := target.runCommand("", "config", "get"); !strings.Contains(config, "weight: 4") || !strings.Contains(config, "existing") {
		t.Fatalf("the configuration lacks the tenant or the target's namespace:\n%s", config)
	}
	chat = target.kv.WithNamespace("chat")
	for index, requestID := range requestIDs {
		value, _, err := chat.Increment(ctx, counterKey, 1, client.WithRequestID(requestID))
		outcome, lookupErr := chat.Lookup(ctx, requestID, "")
		if requireNoError(t, errors.Join(err, lookupErr)); value != int64(index+1) || !outcome.Applied {
			t.Fatalf("request_id=%q: value=%d and outcome=%+v, expected the original result %d", requestID, value, outcome, index+1)
		}
	}
	if _, err := chat.Put(ctx, counterKey, nil, client.WithRequestID("fenced")); !errors.Is(err, client.ErrRequestFenced) {
		t.Fatalf("a fenced write returned %v", err)
	}
	value, version, err := chat.Increment(ctx, counterKey, 1)
	if requireNoError(t, err); value != 4 || version <= lostVersion {
		t.Fatalf("value=%d and version=%d, expected 4 and a version above %d", value, version, lostVersion)
	}
}

// counterWriters increment one counter per partition, with request IDs that contain the new value.
type counterWriters struct {
	acknowledged [24]atomic.Int64
	isStopped    atomic.Bool
	group        sync.WaitGroup
}

func newCounterKey(index int) client.Key {
	return client.Key{Partition: "counter-" + strconv.Itoa(index)}
}

func startCounterWriters(c *transferCluster) *counterWriters {
	writers := &counterWriters{}
	for index := range writers.acknowledged {
		writers.group.Go(func() {
			for count := &writers.acknowledged[index]; !writers.isStopped.Load() && c.ctx.Err() == nil; time.Sleep(5 * time.Millisecond) {
				if _, _, err := c.kv.Increment(c.ctx, newCounterKey(index), 1, client.WithRequestID(fmt.Sprint(count.Load()+1))); err == nil {
					count.Add(1)
				}
			}
		})
	}
	c.t.Cleanup(writers.stop)
	return writers
}

func (w *counterWriters) stop() {
	w.isStopped.Store(true)
	w.group.Wait()
}

// requireCounters checks that each counter has reached its minimum, and that exactly its increments have a record.
func (c *transferCluster) requireCounters(minimums []int64) {
	c.t.Helper()
	for index, minimum := range minimums {
		key := newCounterKey(index)
		item, err := c.kv.Get(c.ctx, key)
		requireNoError(c.t, err)
		value, err := strconv.ParseInt(string(item.Value), 10, 64)
		last, lastErr := c.kv.Lookup(c.ctx, fmt.Sprint(value), key.Partition)
		next, nextErr := c.kv.Lookup(c.ctx, fmt.Sprint(value+1), key.Partition)
		if requireNoError(c.t, errors.Join(err, lastErr, nextErr)); value < minimum || !last.Applied || next.Applied {
			c.t.Fatalf("%s=%d with minimum=%d, last.Applied=%t, next.Applied=%t", key.Partition, value, minimum, last.Applied, next.Applied)
		}
	}
}

func TestBackupAndRestoreSurviveKilledCommandsAndNodes(t *testing.T) {
	t.Parallel()
	source, target := startTransferCluster(t, 3, 6), startTransferCluster(t, 3, 5)
	ctx, directory := source.ctx, t.TempDir()
	source.importRandomRows(2, 12_000)
	expected := source.exportSortedLines()
	exportDirectory := t.TempDir()
	export := source.startCommand("", "export", filepath.Join(exportDirectory, "rows"), "--max-rate=6MiB")
	waitUntil(ctx, t, "the export has started", func() bool {
		return slices.ContainsFunc(listFiles(t, exportDirectory, "*"), func(path string) bool { info, err := os.Stat(path); return err == nil && info.Size() > 0 })
	})
	requireNoError(t, source.Restart("storage-0"))
	export.requireExit(0, "")
	exported, err := os.ReadFile(filepath.Join(exportDirectory, "rows"))
	requireNoError(t, errors.Join(err, source.WaitHealthy(ctx)))
	requireEqualLines(t, slices.Sorted(strings.Lines(string(exported))), expected)

	writers := startCounterWriters(source)
	minimums := make([]int64, len(writers.acknowledged))
	for index := range minimums {
		waitUntil(ctx, t, "the counter exists", func() bool { minimums[index] = writers.acknowledged[index].Load(); return minimums[index] > 0 })
	}

	command := source.startCommand("", "backup", directory, "--parallelism=1", "--max-rate=2MiB")
	waitUntil(ctx, t, "a part is complete", func() bool { return len(listFiles(t, directory, "index/*.json")) > 0 })
	requireNoError(t, command.Process.Kill())
	command.requireExit(-1, "")
	keptIndexes := listFiles(t, directory, "index/*.json")
	target.startCommand("", "restore", directory).requireExit(1, "manifest.json: the file is missing, so the backup is incomplete")
	target.startCommand("", "backup", directory, "--resume").requireExit(4, "is a backup of cluster_id=")
	source.startCommand("", "backup", directory).requireExit(4, "--resume")
	command = source.startCommand("", "backup", directory, "--resume", "--parallelism=3", "--max-rate=6MiB")
	waitUntil(ctx, t, "another part is complete", func() bool { return len(listFiles(t, directory, "index/*.json")) > len(keptIndexes) })
	requireNoError(t, source.Kill("storage-1"))
	command.requireExit(0, "")
	writers.stop()
	if _, err := os.Stat(keptIndexes[0]); err != nil {
		t.Fatalf("the resumed backup did not keep the first run's part: %v", err)
	}

	command = target.startCommand("", "restore", directory, "--parallelism=1", "--max-rate=512KiB")
	target.waitUntilLocked(len(minimums))
	requireNoError(t, target.Restart("storage-0"))
	requireNoError(t, command.Process.Kill())
	command.requireExit(-1, "")
	requireNoError(t, target.WaitHealthy(ctx))
	target.startCommand("", "export").requireExit(4, "has not finished")
	target.startCommand("", "status", "--check-service").requireExit(9, "restore_unfinished")
	if _, err := target.kv.Put(ctx, newCounterKey(0), nil); !errors.Is(err, client.ErrUnavailable) {
		t.Fatalf("a write during the restore returned %v", err)
	}
	command = target.startCommand("", "restore", directory, "--max-rate=12MiB")
	requireNoError(t, target.Kill("storage-2"))
	command.requireExit(0, "")
	target.requireCounters(minimums)
	requireEqualLines(t, slices.DeleteFunc(target.exportSortedLines(), func(line string) bool { return strings.Contains(line, `"counter-`) }), expected)
}

func isLockedResult(result client.Result) bool {
	return strings.Contains(fmt.Sprint(result.Err), "has not finished")
}

// probePartitions returns the result of a get in each of keyCount partitions.
func (c *transferCluster) probePartitions(keyCount int) []client.Result {
	c.t.Helper()
	var batch client.Batch
	for index := range keyCount {
		batch.Get(newCounterKey(index))
	}
	ctx, cancel := context.WithTimeout(c.ctx, 200*time.Millisecond)
	defer cancel()
	results, err := c.kv.Do(ctx, &batch)
	requireNoError(c.t, err)
	return results
}

func (c *transferCluster) waitUntilLocked(keyCount int) {
	c.t.Helper()
	waitUntil(c.ctx, c.t, "the restore has locked the shards", func() bool {
		return !slices.ContainsFunc(c.probePartitions(keyCount), func(result client.Result) bool { return !isLockedResult(result) })
	})
}

func TestDamagedBackupIsRefusedAndItsRestoreCanBeDiscarded(t *testing.T) {
	t.Parallel()
	source, target := startTransferCluster(t, 3, 4), startTransferCluster(t, 3, 2)
	intactDirectory, damagedDirectory := t.TempDir(), t.TempDir()
	source.importRandomRows(3, 100)
	expected := source.exportSortedLines()
	source.runCommand("", "backup", intactDirectory)
	source.importRandomRows(4, 100)
	source.runCommand("", "backup", damagedDirectory)
	damagedPath := listFiles(t, damagedDirectory, "data/*/*.zst")[2]
	requireNoError(t, os.Truncate(damagedPath, 1000))

	target.startCommand("", "backup", "verify", damagedDirectory).requireExit(1, damagedPath+": the file has 1000 bytes")
	target.startCommand("", "restore", damagedDirectory).requireExit(1, damagedPath)
	if lines := target.exportSortedLines(); len(lines) > 0 {
		t.Fatalf("the refused restore left %d rows", len(lines))
	}
	target.startCommand("", "restore", damagedDirectory, "--skip-precheck").requireExit(1, "refuses clients until")
	target.waitUntilLocked(8)
	target.startCommand("", "restore", intactDirectory).requireExit(4, "--discard-unfinished")
	target.runCommand("", "restore", intactDirectory, "--discard-unfinished")
	requireEqualLines(t, target.exportSortedLines(), expected)
}

func TestExportAndImportAreLossless(t *testing.T) {
	t.Parallel()
	cluster := startTransferCluster(t, 3, 4)
	cluster.runCommand("namespaces: [default, copy]\n", "config", "apply", "-")
	cluster.importRandomRows(5, 200)
	_, err := cluster.kv.Put(cluster.ctx, client.Key{Partition: "\"\n\u2028é", Sort: "\xff"}, nil, client.WithTTL(time.Hour))
	requireNoError(t, err)
	path := filepath.Join(t.TempDir(), "rows.jsonl")
	cluster.runCommand("", "export", path)
	cluster.startCommand("", "export", path).requireExit(4, "already exists")
	cluster.runCommand("", "import", path, "--into-namespace=copy")

	originals, copies := cluster.exportSortedLines("-n", "default"), cluster.exportSortedLines("-n", "copy")
	if len(originals) != 201 || len(copies) != len(originals) {
		t.Fatalf("exported %d rows and %d copies, expected 201", len(originals), len(copies))
	}
	for index := range originals {
		var original, copied struct {
			ExpiresAt time.Time `json:"expires_at"`
		}
		requireNoError(t, errors.Join(json.Unmarshal([]byte(originals[index]), &original), json.Unmarshal([]byte(copies[index]), &copied)))
		content, _, _ := strings.Cut(strings.Replace(originals[index], `"default"`, `"copy"`, 1), `"version"`)
		if !strings.HasPrefix(copies[index], content) || !copied.ExpiresAt.Equal(original.ExpiresAt) {
			t.Fatalf("the copy of %s is %s", originals[index], copies[index])
		}
	}
	input := `{"partition_key": "p", "sort_key": "before", "value_text": "1"}` + "\n\n" + `{"namespace": "missing", "partition_key": "p", "sort_key": "", "value": ""}` +
		"\n" + `{"partition_key": "p", "sort_key": "after", "value_text": "2"}`
	cluster.startCommand(input, "import").requireExit(2, "stdin: line 3: namespace_not_found")
	page, err := cluster.kv.ScanPage(cluster.ctx, "p", client.ScanOptions{})
	if requireNoError(t, err); len(page.Items) != 1 || page.Items[0].SortKey != "before" {
		t.Fatalf("the partition has %+v, expected only the line before the invalid one", page.Items)
	}
}

// splitShardsUntil splits one shard after another while command runs, and returns the number of splits.
func (c *transferCluster) splitShardsUntil(command *runningCommand) (splitCount int) {
	exited := make(chan struct{})
	go func() {
		defer close(exited)
		_ = command.Wait() // The caller checks the exit code.
	}()
	for shardID := 1; ; {
		select {
		case <-exited:
			return splitCount
		case <-time.After(100 * time.Millisecond):
		}
		// A split fails while an earlier one is in progress. Each one creates the next shard ID.
		if c.startCommand("", "shard", "split", strconv.Itoa(shardID)).Wait() == nil {
			shardID, splitCount = shardID+1, splitCount+1
		}
	}
}

func TestBackupRestoreAndExportSurviveSplits(t *testing.T) {
	t.Parallel()
	source, target := startTransferCluster(t, 3, 3), startTransferCluster(t, 3, 2)
	directory := t.TempDir()
	source.importRandomRows(8, 6000)
	expected := source.exportSortedLines()
	runWithSplits := func(cluster *transferCluster, arguments ...string) string {
		command := cluster.startCommand("", append(arguments, "--parallelism=1", "--max-rate=2MiB")...)
		if cluster.splitShardsUntil(command) == 0 {
			t.Fatalf("no shard split during %v", arguments)
		}
		return command.requireExit(0, "")
	}
	runWithSplits(source, "backup", directory)
	runWithSplits(target, "restore", directory)
	requireEqualLines(t, slices.Sorted(strings.Lines(runWithSplits(target, "export"))), expected)
}
