package integration

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"os/exec"
	"slices"
	"strings"
	"testing"

	"github.com/kiwave/kvgate/internal/localcluster"
	"github.com/kiwave/kvgate/internal/wire"
)

// parseExportedValues returns the values of each list by index, and those of each other row under its keys.
func parseExportedValues(t *testing.T, exported string) map[string][]string {
	t.Helper()
	values := map[string][]string{}
	for text := range strings.Lines(exported) {
		var line struct {
			PartitionKey string `json:"partition_key"`
			SortKey      string `json:"sort_key"`
			ListKey      string `json:"list_key"`
			ListIndex    int    `json:"list_index"`
			Value        []byte `json:"value"`
		}
		requireNoError(t, json.Unmarshal([]byte(text), &line))
		key := cmp.Or(line.ListKey, line.SortKey+"@"+line.PartitionKey)
		if line.ListIndex != len(values[key]) {
			t.Fatalf("key=%q has a line with list_index=%d after %d lines", key, line.ListIndex, len(values[key]))
		}
		values[key] = append(values[key], string(line.Value))
	}
	return values
}

// findPartitionKeyBefore returns a partition key whose hash is below that of key.
func findPartitionKeyBefore(key string) string {
	for index := 0; ; index++ {
		if candidate := fmt.Sprint("before-", index); wire.HashKey([]byte(candidate)) < wire.HashKey([]byte(key)) {
			return candidate
		}
	}
}

// exportWithSnapshotLoss calls changeData and restarts every storage node while the export is blocked in its first write.
func (c *transferCluster) exportWithSnapshotLoss(changeData func()) string {
	c.t.Helper()
	var stderr bytes.Buffer
	command := exec.CommandContext(c.ctx, binaryPath, "export")
	command.Env, command.Stderr = []string{"KVGATE_CLUSTER=" + c.ManifestPath(), "TMPDIR=" + c.t.TempDir()}, &stderr
	pipe, err := command.StdoutPipe()
	requireNoError(c.t, err)
	requireNoError(c.t, command.Start())
	output := bufio.NewReader(pipe)
	_, err = output.Peek(1)
	requireNoError(c.t, err)
	changeData()
	for _, node := range c.Manifest().Nodes {
		if node.Role == localcluster.RoleStorage {
			requireNoError(c.t, c.Restart(node.Name))
		}
	}
	exported, err := io.ReadAll(output)
	requireNoError(c.t, err)
	if err := command.Wait(); err != nil {
		c.t.Fatalf("export: %v: %s", err, &stderr)
	}
	requireNoError(c.t, c.WaitHealthy(c.ctx))
	return string(exported)
}

func TestExportHasOneStateOfAPartitionAfterASnapshotLoss(t *testing.T) {
	t.Parallel()
	// The first read of 1 MiB ends inside the rows of the command with formatRow.
	const tag, rowCount = "{t}", 60
	padding := strings.Repeat("x", 100<<10)
	for name, test := range map[string]struct {
		formatRow func(index int) string
		changes   []string
	}{
		"list": {
			func(index int) string { return fmt.Sprintf("rpush {t}:key %d%s", index, padding) },
			[]string{"lpop {t}:key 20", "lset {t}:key -1 changed", "rpush {t}:key appended"},
		},
		"hash": {
			func(index int) string { return fmt.Sprintf("hset {t}:key %02d %s", index, padding) },
			[]string{"hset {t}:key 00 changed 59 changed"},
		},
		"hash that becomes a list": {
			func(index int) string { return fmt.Sprintf("hset {t}:key %02d %s", index, padding) },
			[]string{"del {t}:key", "rpush {t}:key element"},
		},
		"move between lists": {
			func(index int) string { return fmt.Sprintf("rpush {t}:%02d %d%s", index, index, padding) },
			[]string{"rpoplpush {t}:59 {t}:00"},
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := startTransferCluster(t, 3, 1)
			// This line exceeds the capacity of a pipe.
			cluster.runRedisCommand("default", "set "+findPartitionKeyBefore(tag)+" "+strings.Repeat("x", 512<<10))
			for index := range rowCount {
				cluster.runRedisCommand("default", test.formatRow(index))
			}
			actual := parseExportedValues(t, cluster.exportWithSnapshotLoss(func() {
				for _, command := range test.changes {
					cluster.runRedisCommand("default", command)
				}
			}))
			// The first snapshot had only a part of the partition read, so its only complete state is the later one.
			if expected := parseExportedValues(t, cluster.runCommand("", "export")); !maps.EqualFunc(actual, expected, slices.Equal) {
				t.Fatalf("the export has %.8q, expected %.8q", actual, expected)
			}
		})
	}
}
