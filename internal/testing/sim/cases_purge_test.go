package sim_test

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/kiwave/kvgate/client"
	"github.com/kiwave/kvgate/internal/backup"
	"github.com/kiwave/kvgate/internal/node"
	"github.com/kiwave/kvgate/internal/testing/sim"
	"github.com/kiwave/kvgate/internal/wire"
)

const (
	erasedPrefix = "erased@"
	// erasedValue is the only value of the counters in erased partitions.
	erasedValue = 7_654_321_987_654
)

// configureFrom is configure for nodes that start with entryVersion.
func (r *releases) configureFrom(entryVersion uint32) storageOption {
	return func(name string, config *node.StorageConfig) {
		if _, isUpgraded := r.upgradedNames.Load(name); !isUpgraded {
			config.MaxEntryVersion = entryVersion
		}
	}
}

// A recordedIncrement is the only increment of its key.
type recordedIncrement struct {
	key       client.Key
	requestID string
	delta     int64
}

// incrementWithEachKindOfID writes to partitionCount partitions that start with prefix.
func (s *scenario) incrementWithEachKindOfID(prefix string, partitionCount int, delta int64) (writes []recordedIncrement) {
	for index := range partitionCount {
		partition, timeMs := prefix+strconv.Itoa(index), time.Now().UnixMilli()
		for kind, requestID := range []string{
			s.kv.NewRequestID(partition),
			fmt.Sprintf("%08x-%04x-7000-8000-%012x", timeMs>>16, timeMs&0xffff, s.random.Uint64()>>16),
			"signup-" + partition,
		} {
			write := recordedIncrement{client.Key{Partition: partition, Sort: strconv.Itoa(kind)}, requestID, delta}
			s.WaitUntil(recoveryTimeout, func() error { _, err := s.sendIncrement(write); return err })
			writes = append(writes, write)
		}
	}
	return writes
}

func (s *scenario) sendIncrement(write recordedIncrement) (int64, error) {
	value, _, err := s.kv.Increment(s.t.Context(), write.key, write.delta, client.WithRequestID(write.requestID))
	return value, err
}

// requireOutcomes checks a retry and a lookup by ID alone of each write, and then its row.
func (s *scenario) requireOutcomes(writes []recordedIncrement) {
	s.t.Helper()
	for _, write := range writes {
		var expectedRetryErr, expectedGetErr error
		if strings.HasPrefix(write.key.Partition, erasedPrefix) {
			expectedRetryErr, expectedGetErr = client.ErrResultExpired, client.ErrNotFound
		}
		if value, err := s.sendIncrement(write); !errors.Is(err, expectedRetryErr) || err == nil && value != write.delta {
			s.t.Fatalf("the retry of %+v returned value=%d, error=%v, expected error=%v", write, value, err, expectedRetryErr)
		}
		time.Sleep(200 * time.Millisecond) // Lookups without a partition have a rate limit.
		outcome, err := s.kv.Lookup(s.t.Context(), write.requestID, "")
		if err != nil || !outcome.Applied || !errors.Is(outcome.Result.Err, expectedRetryErr) {
			s.t.Fatalf("the lookup of %+v returned outcome=%+v, error=%v, expected applied with error=%v", write, outcome, err, expectedRetryErr)
		}
		item, err := s.kv.Get(s.t.Context(), write.key)
		if !errors.Is(err, expectedGetErr) || err == nil && string(item.Value) != fmt.Sprint(write.delta) {
			s.t.Fatalf("%+v left value=%q, error=%v, expected error=%v", write, item.Value, err, expectedGetErr)
		}
	}
}

// readBackupEntries returns what a backup would get from the leaders.
func (s *scenario) readBackupEntries() (entries []byte) {
	for _, shard := range s.Storage(s.FindLeader(1)).Node().ClusterState().Shards {
		if shard.ShardId == wire.MetadataShardID {
			continue
		}
		leaderName, opened := s.FindLeader(shard.ShardId), &wire.OpenRangeResponse{}
		request := &wire.OpenRangeRequest{HashRange: shard.HashRange, AcceptsKeyedRecords: true}
		s.requireNoError(s.Call(leaderName, wire.Method_METHOD_OPEN_RANGE, request, opened))
		page, read := &wire.ReadRangeRequest{SnapshotId: opened.SnapshotId, MaxBytes: 1 << 20}, &wire.ReadRangeResponse{}
		s.requireNoError(s.Call(leaderName, wire.Method_METHOD_READ_RANGE, page, read))
		if opened.Failure != nil || read.Failure != nil || len(read.NextCursor) > 0 {
			s.t.Fatalf("shard_id=%d: failures %v and %v, next_cursor=%x, expected one page",
				shard.ShardId, opened.Failure, read.Failure, read.NextCursor)
		}
		entries = append(entries, read.Entries...)
	}
	return entries
}

// The retries run throughout the upgrade, the purges, a split and a power loss, so that any moment without a record applies one twice.
func TestPurgeErasesPartitionsAndNoRetryAppliesTwice(t *testing.T) {
	var nodes releases
	runScenario(t, sim.Options{ShardCount: 3}, func(t *testing.T, s *scenario) {
		writes := append(s.incrementWithEachKindOfID(erasedPrefix+"old", 4, erasedValue), s.incrementWithEachKindOfID("kept-old", 4, 1)...)
		var retryCount int
		oldWrites := writes
		stopRetries := s.startLoop(20*time.Millisecond, func() {
			retryCount++
			_, _ = s.sendIncrement(oldWrites[retryCount%len(oldWrites)]) // requireOutcomes checks the rows.
		})
		nodes.upgrade(s, "s0", "s1")
		err := s.kv.DeletePartition(t.Context(), writes[0].key.Partition, client.WithPurge())
		if !errors.Is(err, client.ErrUnavailable) {
			t.Fatalf("a purge before the end of the upgrade returned error=%v, expected a refusal", err)
		}
		nodes.upgrade(s, "s2")
		s.WaitUntil(recoveryTimeout, func() error { return s.checkEntryVersion(wire.MaxEntryVersion) })
		writes = append(writes, s.incrementWithEachKindOfID(erasedPrefix+"new", 4, erasedValue)...)
		writes = append(writes, s.incrementWithEachKindOfID("kept-new", 4, 1)...)
		if !bytes.Contains(s.readBackupEntries(), fmt.Append(nil, erasedValue)) {
			t.Fatal("the entries lack the value before the purges")
		}
		olderDisk := s.CopyDisk("s1")
		for index, write := range writes {
			if index == len(writes)/2 {
				s.requireSplit(1)
			}
			if strings.HasPrefix(write.key.Partition, erasedPrefix) {
				s.WaitUntil(recoveryTimeout, func() error { return s.kv.DeletePartition(t.Context(), write.key.Partition, client.WithPurge()) })
			}
		}
		s.requireSplit(2)
		s.CutPower("s0", "s2")
		s.Restart("s0", "s2")
		s.WaitHealthy(recoveryTimeout)
		s.RestartWithDisk("s1", olderDisk)
		s.WaitHealthy(recoveryTimeout)
		stopRetries()
		s.forEachLeader(func() { s.requireOutcomes(writes) })
		s.CompareChecksums()
		entries := s.readBackupEntries()
		if bytes.Contains(entries, []byte(erasedPrefix)) || bytes.Contains(entries, fmt.Append(nil, erasedValue)) {
			t.Errorf("entries=%q have an erased key or value", entries)
		}
	}, nodes.configureFrom(wire.EntryVersion4))
}

// findPartitionsAtBoundary returns a partition on each side of the end of the first of three shards, in that end's bucket.
var findPartitionsAtBoundary = sync.OnceValue(func() (partitions [2]string) {
	const boundary = math.MaxUint64 / 3
	for index := 0; partitions[0] == "" || partitions[1] == ""; index++ {
		partition := strconv.Itoa(index)
		if hash := wire.HashKey([]byte(partition)); hash/wire.BucketSize == boundary/wire.BucketSize {
			partitions[hash/(boundary+1)] = partition
		}
	}
	return partitions
})

// A record reveals only its bucket, which two shards of the target share.
func TestRestoredRecordsReachBothShardsOfTheirBucket(t *testing.T) {
	runScenario(t, sim.Options{ShardCount: 3}, func(t *testing.T, s *scenario) {
		versions := map[string]uint64{}
		putOnce := func(target *scenario, partition string) uint64 {
			version, err := target.kv.Put(t.Context(), client.Key{Partition: partition}, nil, client.WithRequestID("put-"+partition))
			s.requireNoError(err)
			return version
		}
		var writes []recordedIncrement
		store := s.writeOtherBackup(func(source *scenario) {
			for _, partition := range findPartitionsAtBoundary() {
				versions[partition] = putOnce(source, partition)
			}
			writes = append(source.incrementWithEachKindOfID(erasedPrefix, 1, erasedValue), source.incrementWithEachKindOfID("kept", 1, 1)...)
			s.requireNoError(source.kv.DeletePartition(t.Context(), writes[0].key.Partition, client.WithPurge()))
		})
		s.requireNoError(s.restoreFrom(store, backup.RestoreOptions{}))
		s.requireOutcomes(writes)
		for partition, expected := range versions {
			outcome, err := s.kv.Lookup(t.Context(), "put-"+partition, "")
			if version := putOnce(s, partition); err != nil || version != expected || outcome.Result.Version != expected {
				t.Errorf("partition=%s: retry has version=%d, outcome=%+v, error=%v, expected version=%d", partition, version, outcome, err, expected)
			}
		}
	})
}
