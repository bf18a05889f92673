package sim_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/klauspost/compress/zstd"

	"github.com/kiwave/kvgate/client"
	"github.com/kiwave/kvgate/internal/adminclient"
	"github.com/kiwave/kvgate/internal/backup"
	"github.com/kiwave/kvgate/internal/backup/objectstore"
	"github.com/kiwave/kvgate/internal/redis/rediscmd"
	"github.com/kiwave/kvgate/internal/testing/sim"
	"github.com/kiwave/kvgate/internal/wire"
)

// A continuousBackup is the location of a backup of the namespace "default".
type continuousBackup struct {
	*scenario
	directory    string
	store        objectstore.Store
	restoreCount int
}

func (s *scenario) newContinuousBackup() *continuousBackup {
	directory := s.t.TempDir()
	store, err := objectstore.Open(directory, "")
	s.requireNoError(err)
	return &continuousBackup{scenario: s, directory: directory, store: store}
}

// startWorker returns once a base can have been taken.
func (b *continuousBackup) startWorker(options backup.ContinuousOptions) (stop func()) {
	options.Namespace = "default"
	options.Report = func(message string) { b.t.Log(message) }
	ctx, cancel := context.WithCancel(b.t.Context())
	cluster, errs := b.connectBackup(backup.Options{}), make(chan error, 1)
	go func() {
		_, err := backup.RunContinuous(ctx, cluster, b.store, options, &backup.Progress{})
		errs <- err
	}()
	time.Sleep(time.Second)
	return func() {
		cancel()
		b.requireNoError(<-errs)
	}
}

func (b *continuousBackup) openLocation() *backup.Continuous {
	location, err := backup.OpenContinuous(b.t.Context(), b.store)
	b.requireNoError(err)
	return location
}

// restoreAt returns the name of the new namespace.
func (b *continuousBackup) restoreAt(at time.Time, workers ...backup.Worker) (string, error) {
	b.restoreCount++
	name := fmt.Sprint("restored-", b.restoreCount)
	if len(workers) == 0 {
		workers = []backup.Worker{{}}
	}
	for _, worker := range workers {
		source, err := b.openLocation().OpenAt(b.t.Context(), at, 4, &backup.Progress{})
		if err != nil {
			return "", err
		}
		options := backup.RestoreOptions{IntoNamespace: name, Worker: worker}
		_, err = backup.Restore(b.t.Context(), b.connectBackup(backup.Options{}), source, options, &backup.Progress{})
		if source.Close(); err != nil {
			return "", err
		}
	}
	b.waitForGateways()
	return name, nil
}

// markTime returns a time after all earlier writes and before all later ones.
func markTime() time.Time {
	time.Sleep(50 * time.Millisecond)
	defer time.Sleep(50 * time.Millisecond)
	return time.Now()
}

// A rowList is a backup.RowSink for a cluster without faults.
type rowList struct {
	mutex sync.Mutex
	rows  []*wire.BackupRow
}

func (l *rowList) AddRows(rows []*wire.BackupRow) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.rows = append(l.rows, rows...)
	return nil
}

func (*rowList) Commit() error { return nil }
func (*rowList) Close()        {}

// listRows returns the rows of a namespace, including those of its lists.
func (s *scenario) listRows(name string) []*wire.BackupRow {
	list, names := &rowList{}, map[uint32]string{s.fetchConfig().FindNamespace(name).Id: name}
	s.requireNoError(s.connectBackup(backup.Options{}).VisitRows(s.t.Context(), names, &backup.Progress{},
		func() backup.RowSink { return list }))
	return list.rows
}

// describeLastingRows leaves out the rows and lists that expire within an hour.
func describeLastingRows(rows []*wire.BackupRow) map[string]string {
	described, isExpiring := map[string]string{}, map[string]bool{}
	for _, row := range rows {
		isList := wire.IsListNamespace(row.NamespaceId)
		key := fmt.Sprintf("%s %t %q", row.PartitionKey, isList, row.SortKey)
		isExpiring[key] = row.ExpiresAtMs != 0 && time.Until(time.UnixMilli(int64(row.ExpiresAtMs))) < time.Hour
		if decoded := rediscmd.DecodeListRowKey(row.PartitionKey, row.SortKey); isList && decoded.IsElement {
			isExpiring[key] = isExpiring[fmt.Sprintf("%s true %q", row.PartitionKey, decoded.HeaderSortKey)]
		}
		if !isExpiring[key] {
			described[key] = fmt.Sprintf("%q %d %d %t", row.Value, row.Version, row.ExpiresAtMs, row.IsHashExpiry)
		}
	}
	return described
}

func (b *continuousBackup) requireRowsAt(at time.Time, rows []*wire.BackupRow, workers ...backup.Worker) string {
	b.t.Helper()
	name, err := b.restoreAt(at, workers...)
	b.requireNoError(err)
	actual, expected := describeLastingRows(b.listRows(name)), describeLastingRows(rows)
	for _, key := range slices.Concat(slices.Collect(maps.Keys(actual)), slices.Collect(maps.Keys(expected))) {
		if actual[key] != expected[key] {
			b.t.Fatalf("at=%s: key=%s has row=%.100s, expected %.100s", at, key, actual[key], expected[key])
		}
	}
	return name
}

func (b *continuousBackup) requireUnrestorable(at time.Time) {
	b.t.Helper()
	if _, err := b.restoreAt(at); !errors.Is(err, backup.ErrInvalidOptions) {
		b.t.Fatalf("at=%s: error=%v, expected ErrInvalidOptions", at, err)
	}
}

func (s *scenario) writeRandomly() {
	random := rand.New(s.random)
	operation := sim.DrawMixedWrite(random, 300*time.Millisecond)
	result, err := s.Execute("g0", operation)
	if s.requireNoError(err); result.Code != wire.CodeOK {
		s.t.Fatalf("operation=%v has result=%v", operation, result)
	}
	time.Sleep(time.Duration(random.IntN(60)) * time.Millisecond)
}

func TestRestoreAtEqualsRowsListsAndHashesOfThatTime(t *testing.T) {
	runScenario(t, sim.Options{ShardCount: 2}, func(t *testing.T, s *scenario) {
		b, roundCount := s.newContinuousBackup(), 12
		if testing.Short() {
			roundCount = 3
		}
		for range 50 {
			s.writeRandomly()
		}
		var stops []func()
		for number := 1; number <= 3; number++ {
			stops = append(stops, b.startWorker(backup.ContinuousOptions{Worker: backup.Worker{Number: number, Count: 3},
				BaseInterval: 9 * time.Second}))
		}
		rowsByTime := map[time.Time][]*wire.BackupRow{}
		for round := range roundCount {
			for range 60 {
				s.writeRandomly()
			}
			if round == 1 {
				s.requireNoError(s.SplitShard(1))
			}
			rowsByTime[markTime()] = s.listRows("default")
		}
		for _, stop := range stops {
			stop()
		}
		for at, rows := range rowsByTime {
			b.requireRowsAt(at, rows, backup.Worker{Number: 2, Count: 2}, backup.Worker{Number: 1, Count: 2})
		}
		s.requireNoError(b.openLocation().Verify(t.Context(), backup.Worker{}, 4, &backup.Progress{}))
	})
}

func TestRestoreAtHasExactlyTheRequestRecordsOfThatTime(t *testing.T) {
	runScenario(t, sim.Options{}, func(t *testing.T, s *scenario) {
		b, key := s.newContinuousBackup(), client.Key{Partition: "counter"}
		var requestIDs []string
		increment := func(kv *client.Client, requestID string) int64 {
			value, _, err := kv.Increment(t.Context(), key, 1, client.WithRequestID(requestID))
			s.requireNoError(err)
			return value
		}
		addWrites := func() {
			for _, requestID := range []string{fmt.Sprint("opaque-", len(requestIDs)), s.kv.NewRequestID(key.Partition)} {
				requestIDs = append(requestIDs, requestID)
				increment(s.kv, requestID)
			}
		}
		addWrites()
		stop := b.startWorker(backup.ContinuousOptions{})
		addWrites()
		_, err := s.kv.Resolve(t.Context(), "fenced", key.Partition)
		s.requireNoError(err)
		at := markTime()
		addWrites()
		// The restore waits for the worker's next index.
		name, err := b.restoreAt(at)
		s.requireNoError(err)
		stop()
		restored := s.kv.WithNamespace(name)
		for index, requestID := range requestIDs {
			if value := increment(restored, requestID); value != int64(index+1) {
				t.Errorf("the replay of write %d returned value=%d, expected %d", index, value, index+1)
			}
		}
		if _, err := restored.Put(t.Context(), key, nil, client.WithRequestID("fenced")); !errors.Is(err, client.ErrRequestFenced) {
			t.Errorf("error=%v, expected ErrRequestFenced", err)
		}
	})
}

func (b *continuousBackup) listFiles(directoryName string) (paths []string) {
	paths, err := filepath.Glob(filepath.Join(b.directory, "streams", "*", directoryName, "*"))
	b.requireNoError(err)
	return paths
}

func TestPurgeAndEraseRemoveAPartitionFromEveryRestore(t *testing.T) {
	runScenario(t, sim.Options{}, func(t *testing.T, s *scenario) {
		b := s.newContinuousBackup()
		writeAll := func(step string) {
			for _, partition := range []string{"purged", "erased", "kept"} {
				_, _, err := s.kv.Increment(t.Context(), client.Key{Partition: partition, Sort: step}, 7, client.WithRequestID(step))
				s.requireNoError(err)
			}
		}
		writeAll("base")
		stop := b.startWorker(backup.ContinuousOptions{})
		writeAll("log")
		stop()
		earlierFileCount := len(b.listFiles("changes"))
		writeAll("unread")
		beforePurge := markTime()
		s.requireNoError(s.kv.DeletePartition(t.Context(), "purged", client.WithPurge()))
		s.requireNoError(s.putValue(client.Key{Partition: "purged", Sort: "new"}, 1))
		s.requireNoError(b.openLocation().Erase(t.Context(), []byte("erased")))
		afterPurge := markTime()
		b.startWorker(backup.ContinuousOptions{})()

		rows := slices.DeleteFunc(s.listRows("default"), func(row *wire.BackupRow) bool { return string(row.PartitionKey) == "erased" })
		b.requireRowsAt(afterPurge, rows)
		rows = slices.DeleteFunc(rows, func(row *wire.BackupRow) bool { return string(row.PartitionKey) == "purged" })
		restored := s.kv.WithNamespace(b.requireRowsAt(beforePurge, rows))
		retryErrors := map[string]error{"purged": client.ErrResultExpired, "erased": client.ErrResultExpired, "kept": nil}
		for partition, expected := range retryErrors {
			for _, step := range []string{"base", "log", "unread"} {
				_, _, err := restored.Increment(t.Context(), client.Key{Partition: partition, Sort: step}, 7, client.WithRequestID(step))
				if !errors.Is(err, expected) {
					t.Errorf("the retry of step=%s in partition=%s has error=%v, expected %v", step, partition, err, expected)
				}
			}
		}
		decoder, err := zstd.NewReader(nil)
		s.requireNoError(err)
		defer decoder.Close()
		for _, path := range b.listFiles("changes")[earlierFileCount:] {
			content, err := os.ReadFile(path)
			s.requireNoError(err)
			content, err = decoder.DecodeAll(content, nil)
			if s.requireNoError(err); bytes.Count(content, []byte("unread")) != 2 || bytes.Count(content, []byte("purged")) != 1 {
				t.Errorf("the file after the purge has content=%q, expected only the new write of that partition", content)
			}
		}
		s.requireNoError(s.kv.DeletePartition(t.Context(), "kept", client.WithPurge()))
		b.startWorker(backup.ContinuousOptions{})()
		// The restore needs the erasures that follow its time too, and the search for that time starts at the second index.
		for _, path := range append(b.listFiles("erasures"), b.listFiles("log")[1]) {
			s.requireNoError(os.Rename(path, path+".absent"))
			_, restoreErr := b.restoreAt(beforePurge)
			for _, err := range []error{restoreErr, b.openLocation().Verify(t.Context(), backup.Worker{}, 4, &backup.Progress{})} {
				if !errors.As(err, new(*backup.DamageError)) {
					t.Errorf("error=%v without file=%s, expected a DamageError", err, path)
				}
			}
			s.requireNoError(os.Rename(path+".absent", path))
		}
	})
}

func TestPruneKeepsLaterTimesAndDamageFailsTheRestore(t *testing.T) {
	runScenario(t, sim.Options{}, func(t *testing.T, s *scenario) {
		b := s.newContinuousBackup()
		b.requireNoError(s.putValue(s.getUnusedKey(), 10))
		beforeBase := markTime()
		b.startWorker(backup.ContinuousOptions{})()
		var times []time.Time
		var rows [][]*wire.BackupRow
		for _, baseInterval := range []time.Duration{500 * time.Millisecond, time.Hour, time.Hour} {
			s.putValues(3, 10, 0)
			times, rows = append(times, markTime()), append(rows, s.listRows("default"))
			b.startWorker(backup.ContinuousOptions{BaseInterval: baseInterval})()
		}
		b.requireUnrestorable(beforeBase)
		b.requireUnrestorable(time.Now().Add(time.Hour))
		for _, before := range times[:2] {
			b.requireRowsAt(times[0], rows[0])
			_, err := b.openLocation().Prune(t.Context(), before, backup.Worker{}, 4, &backup.Progress{})
			s.requireNoError(err)
		}
		b.requireUnrestorable(times[0])
		b.requireRowsAt(times[1], rows[1])
		b.requireRowsAt(times[2], rows[2])

		// Each file that is left is either unnecessary or checked.
		failureCount := 0
		s.requireNoError(filepath.WalkDir(filepath.Join(b.directory, "streams"), func(path string, entry fs.DirEntry, err error) error {
			if err != nil || entry.IsDir() {
				return err
			}
			content, err := os.ReadFile(path)
			s.requireNoError(errors.Join(err, os.WriteFile(path, content[:len(content)-1], 0o600)))
			if b.openLocation().Verify(t.Context(), backup.Worker{}, 4, &backup.Progress{}) == nil {
				t.Errorf("the truncated file=%s passes the verification, expected an error", path)
			}
			if s.requireNoError(os.Remove(path)); strings.Contains(path, "changes") {
				if _, err := b.restoreAt(times[2]); !errors.As(err, new(*backup.DamageError)) {
					t.Errorf("error=%v without file=%s, expected a DamageError", err, path)
				}
				failureCount++
			}
			return os.WriteFile(path, content, 0o600)
		}))
		if failureCount != 2 {
			t.Errorf("the backup has %d files of changes, expected the 2 after its base", failureCount)
		}
	})
}

func TestContinuousBackupRefusesTheTimesOfAGapAndTakesANewBase(t *testing.T) {
	runScenario(t, sim.Options{StorageCount: 3}, func(t *testing.T, s *scenario) {
		b := s.newContinuousBackup()
		stop := b.startWorker(backup.ContinuousOptions{})
		time.Sleep(3 * time.Second)
		s.Crash("s0")
		s.putValues(5, 10, 0)
		beforeLoss, lostRows := markTime(), s.listRows("default")
		time.Sleep(11 * time.Second)
		s.Crash("s1", "s2")
		s.Restart("s0")
		s.RestartWithEmptyDisk("s1")
		time.Sleep(3 * time.Second)
		inGap := time.Now()
		s.WaitUntil(recoveryTimeout, func() error {
			_, err := adminclient.TrustSurvivors(t.Context(), s.Pool, s.StorageAddresses(), []string{"s1", "s2"})
			return err
		})
		s.WaitUntil(recoveryTimeout, func() error { return s.putValue(s.getUnusedKey(), 10) })
		time.Sleep(15 * time.Second)
		s.putValues(2, 10, 0)
		afterLoss, rows := markTime(), s.listRows("default")
		stop()
		b.requireUnrestorable(inGap)
		b.requireRowsAt(beforeLoss, lostRows)
		b.requireRowsAt(afterLoss, rows)
	})
}

func TestRestoreRefusesATimeThatTwoClocksDisagreeOn(t *testing.T) {
	runScenario(t, sim.Options{StorageCount: 3}, func(_ *testing.T, s *scenario) {
		b := s.newContinuousBackup()
		stop := b.startWorker(backup.ContinuousOptions{})
		followers := s.listOtherNodes(s.FindLeader(1))
		s.Crash(followers[0])
		s.SetClockOffset(followers[1], -time.Minute)
		time.Sleep(3 * time.Second)
		beforeWrite := markTime()
		s.putValues(1, 10, 0)
		s.SetClockOffset(followers[1], 0)
		time.Sleep(15 * time.Second)
		afterWrite := markTime()
		stop()
		b.requireUnrestorable(beforeWrite)
		b.requireRowsAt(afterWrite, s.listRows("default"))
	})
}

// The log of 20 MiB takes two files, and one of its writes has several changes.
func TestContinuousBackupCatchesUpWithALargeLog(t *testing.T) {
	if testing.Short() {
		t.Skip("the race detector makes the large values slow")
	}
	runScenario(t, sim.Options{OmitsSyncedCopies: true}, func(t *testing.T, s *scenario) {
		b := s.newContinuousBackup()
		b.startWorker(backup.ContinuousOptions{})()
		s.putValues(14, 1<<20, 0)
		var batch client.AtomicBatch
		for index := range 6 {
			batch.Put(fmt.Sprint(index), make([]byte, 1<<20))
		}
		_, err := s.kv.Atomic(t.Context(), "large", &batch)
		s.requireNoError(err)
		at := markTime()
		b.startWorker(backup.ContinuousOptions{})()
		if b.requireRowsAt(at, s.listRows("default")); len(b.listFiles("changes")) != 2 {
			t.Errorf("files=%q, expected 2", b.listFiles("changes"))
		}
	}, useLargeEntries)
}

// The times of a restore are those of the cluster's clocks.
func TestContinuousBackupWithAWorkerWhoseClockIsWrong(t *testing.T) {
	for _, offset := range []time.Duration{-45 * time.Second, 45 * time.Second} {
		t.Run(fmt.Sprint("cluster_offset=", offset), func(t *testing.T) {
			runScenario(t, sim.Options{}, func(_ *testing.T, s *scenario) {
				for _, name := range s.StorageNames() {
					s.SetClockOffset(name, offset)
				}
				time.Sleep(max(-offset, 0) + 5*time.Second)
				b := s.newContinuousBackup()
				stop := b.startWorker(backup.ContinuousOptions{})
				s.putValues(5, 10, time.Second)
				at, rows := markTime().Add(offset), s.listRows("default")
				s.putValues(5, 10, time.Second)
				time.Sleep(max(offset, 0))
				stop()
				b.requireRowsAt(at, rows)
			})
		})
	}
}

func TestRestoreReportsItsWaitForTheContinuousBackup(t *testing.T) {
	runScenario(t, sim.Options{}, func(t *testing.T, s *scenario) {
		b := s.newContinuousBackup()
		defer b.startWorker(backup.ContinuousOptions{})()
		time.Sleep(30 * time.Second)
		at, progress := time.Now().Add(10*time.Second), &backup.Progress{}
		source, err := b.openLocation().OpenAt(t.Context(), at, 4, progress)
		s.requireNoError(err)
		defer source.Close()
		expected := "wait for the continuous backup to reach " + backup.FormatTime(at) + "; it has the writes up to "
		if phase := progress.GetStatus().Phase; !strings.HasPrefix(phase, expected) {
			t.Errorf("phase=%q, expected the prefix %q", phase, expected)
		}
	})
}
