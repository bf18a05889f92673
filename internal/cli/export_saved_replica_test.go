package cli

import (
	"errors"
	"math"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/kiwave/kvgate/internal/kv"
	"github.com/kiwave/kvgate/internal/redis/rediscmd"
	"github.com/kiwave/kvgate/internal/wire"
)

// createSavedReplica returns a directory with a row and a list in the namespace "chat", and a row of namespace ID 2.
func createSavedReplica(t *testing.T) string {
	directory := t.TempDir()
	store, err := kv.Open(directory, kv.Options{CacheBytes: 2 << 20})
	if err != nil {
		t.Fatal(err)
	}
	defer store.Close()
	store.SavedReplicas.ListNamespaces = func() []*wire.Namespace { return []*wire.Namespace{{Id: 1, Name: "chat"}} }
	shards, err := store.CreateShards([]*wire.ShardState{{Shard: &wire.ShardDescriptor{ShardId: 1, HashRange: &wire.HashRange{First: 1, Last: math.MaxUint64}}}})
	if err != nil {
		t.Fatal(err)
	}
	put := &wire.Operation{Type: wire.OpPut, PartitionKey: []byte("p"), SortKey: []byte("s"), Value: []byte("v")}
	push := &wire.Operation{Type: wire.OpRedisWrite, PartitionKey: []byte("l"), Value: rediscmd.AppendCommand(
		rediscmd.AppendProgramHeader(nil, wire.RedisWrites|wire.RedisAddsData), [][]byte{[]byte("rpush"), []byte("l"), []byte("e")})}
	batch := shards[0].NewBatch()
	_, err = batch.Apply(1, 1, &wire.Command{EntryVersion: wire.MaxEntryVersion, TimeMs: 1, Requests: []*wire.Request{
		{NamespaceId: 1, Operations: []*wire.Operation{put, push}}, {NamespaceId: 2, Operations: []*wire.Operation{put}},
	}}, false)
	err = errors.Join(err, batch.Commit(), shards[0].MarkCorrupt(), store.DestroyShard(shards[0], &wire.Tombstone{ShardId: 1}))
	paths, _ := filepath.Glob(filepath.Join(directory, "saved-shard-1-*"))
	if err != nil || len(paths) != 1 {
		t.Fatalf("paths=%q, error=%v, expected one saved replica", paths, err)
	}
	return paths[0]
}

func TestExportReadsSavedReplicaWithoutCluster(t *testing.T) {
	directory := createSavedReplica(t)
	expected := []string{
		`{"namespace":"chat","list_key":"l","list_index":0,"value":"ZQ=="`,
		`{"namespace":"chat","partition_key":"p","sort_key":"s","value":"dg=="`,
		`{"namespace":"unknown-2","partition_key":"p","sort_key":"s","value":"dg=="`,
	}
	for flags, expected := range map[string][]string{"": expected, "--namespace chat": expected[:2]} {
		exitCode, stdout, stderr := runLine(t, "export --saved-replica "+directory+" "+flags, "")
		if lines := slices.Sorted(strings.Lines(stdout)); exitCode != exitOK || !slices.EqualFunc(lines, expected, strings.HasPrefix) {
			t.Errorf("flags=%q: exit_code=%d, stdout=%s, stderr=%s, expected lines=%s", flags, exitCode, stdout, stderr, expected)
		}
	}
	requireResult(t, "export --namespace other --saved-replica "+directory, exitUsage, "does not exist")
	requireResult(t, "export --saved-replica "+t.TempDir(), exitUsage, "expected a saved-shard-* directory")
}
