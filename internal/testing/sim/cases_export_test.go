package sim_test

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"math"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/kiwave/kvgate/client"
	"github.com/kiwave/kvgate/internal/backup"
	"github.com/kiwave/kvgate/internal/backup/jsonl"
	"github.com/kiwave/kvgate/internal/redis/rediscmd"
	"github.com/kiwave/kvgate/internal/testing/sim"
	"github.com/kiwave/kvgate/internal/wire"
)

// A hookedBuffer calls afterWrite after each write that is not empty.
type hookedBuffer struct {
	content    []byte
	afterWrite func()
}

func (b *hookedBuffer) Write(data []byte) (int, error) {
	if b.content = append(b.content, data...); len(data) > 0 {
		b.afterWrite()
	}
	return len(data), nil
}

// requireExport exports the default namespace, and compares it with the acknowledged values as they are afterwards.
func (s *scenario) requireExport(afterFirstWrite func()) {
	s.t.Helper()
	output := &hookedBuffer{afterWrite: sync.OnceFunc(afterFirstWrite)}
	// A second transfer would wait for a mutex, which stops the simulated clock.
	s.requireNoError(jsonl.Export(s.t.Context(), s.connectBackup(backup.Options{Parallelism: 1}), "default", output, &backup.Progress{}))
	isExported := map[client.Key]bool{}
	for text := range bytes.Lines(output.content) {
		var line struct {
			PartitionKey string `json:"partition_key"`
			SortKey      string `json:"sort_key"`
			Value        []byte `json:"value"`
		}
		s.requireNoError(json.Unmarshal(text, &line))
		key := client.Key{Partition: line.PartitionKey, Sort: line.SortKey}
		switch expected, isExpected := s.acknowledged[key]; {
		case !isExpected:
			s.t.Fatalf("unexpected row: line=%.200s", text)
		case isExported[key]:
			s.t.Fatalf("repeated row: key=%v", key)
		case !bytes.Equal(line.Value, expected):
			s.t.Fatalf("outdated row: key=%v has value=%.8x, expected %.8x", key, line.Value, expected)
		}
		isExported[key] = true
	}
	if len(isExported) != len(s.acknowledged) {
		s.t.Fatalf("missing row: row_count=%d, expected %d", len(isExported), len(s.acknowledged))
	}
}

// The first read of 1 MiB ends inside the large partition, so the export must take all of that from a later snapshot.
func TestExportHasEachRowOnceAfterSnapshotLossAndSplit(t *testing.T) {
	runScenario(t, sim.Options{OmitsSyncedCopies: true}, func(_ *testing.T, s *scenario) {
		partitions := make([]string, 20)
		for index := range partitions {
			partitions[index] = fmt.Sprint("partition-", index)
		}
		getHash := func(partition string) uint64 { return wire.HashKey([]byte(partition)) }
		slices.SortFunc(partitions, func(left, right string) int { return cmp.Compare(getHash(left), getHash(right)) })
		for _, partition := range partitions {
			s.requireNoError(s.putValue(client.Key{Partition: partition}, 10))
		}
		for index := range 12 {
			s.requireNoError(s.putValue(client.Key{Partition: partitions[2], Sort: fmt.Sprint(index)}, 100<<10))
		}
		s.requireExport(func() {
			s.requireNoError(s.putValue(client.Key{Partition: partitions[2]}, 10))
			s.requireNoError(s.SplitShard(1))
			s.Restart(s.StorageNames()...)
		})
	}, useLargeEntries)
}

// No write follows the expiry, so the shard's replicated time is still before it.
func TestExportOmitsExpiredRowsAndOtherNamespaces(t *testing.T) {
	runScenario(t, sim.Options{}, func(t *testing.T, s *scenario) {
		s.addNamespace("other")
		s.putValues(3, 10, time.Second)
		_, err := s.NewClient("c1", func(config *client.Config) { config.Namespace = "other" }).Put(t.Context(), s.getUnusedKey(), nil)
		s.requireNoError(err)
		_, err = s.kv.Put(t.Context(), s.getUnusedKey(), nil, client.WithTTL(100*time.Millisecond))
		s.requireNoError(err)
		program := rediscmd.AppendProgramHeader(nil, wire.RedisWrites|wire.RedisAddsData|wire.RedisSetsTTL)
		for _, command := range []string{"rpush list a b", "pexpire list 100"} {
			program = rediscmd.AppendCommand(program, bytes.Fields([]byte(command)))
		}
		result, err := s.Execute("g0", &wire.Operation{Type: wire.OpRedisWrite, PartitionKey: []byte("list"), Value: program})
		if s.requireNoError(err); string(result.Value) != ":2\r\n:1\r\n" {
			t.Fatalf("result=%v, expected a list with an expiry", result)
		}
		time.Sleep(110 * time.Millisecond)
		s.requireExport(func() {})
	})
}

func TestDeposedLeaderOpensNoSnapshotForExport(t *testing.T) {
	runScenario(t, sim.Options{}, func(t *testing.T, s *scenario) {
		reader := s.preparePairs()
		s.Partition([]string{"s0"}, []string{"s1", "s2", "g0"})
		s.overwrite(reader, 1)
		response := &wire.OpenRangeResponse{}
		request := &wire.OpenRangeRequest{HashRange: &wire.HashRange{First: 1, Last: math.MaxUint64}, TargetBytes: 1 << 20, RowsOnly: true}
		if err := s.Call("s0", wire.Method_METHOD_OPEN_RANGE, request, response); err == nil && response.Failure.GetCode() != wire.CodeNotLeader {
			t.Errorf("stale read: the deposed leader returned response=%v, expected code=%v", response, wire.CodeNotLeader)
		}
	}, disableController, delayFailureDetection)
}
