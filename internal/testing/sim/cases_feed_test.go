package sim_test

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/kiwave/kvgate/client"
	"github.com/kiwave/kvgate/internal/adminclient"
	"github.com/kiwave/kvgate/internal/backup"
	"github.com/kiwave/kvgate/internal/backup/jsonl"
	"github.com/kiwave/kvgate/internal/testing/sim"
	"github.com/kiwave/kvgate/internal/wire"
)

func (s *scenario) getChangeCursor(partition string) client.ChangeCursor {
	s.t.Helper()
	cursor, err := s.kv.GetChangeCursor(s.t.Context(), partition)
	s.requireNoError(err)
	return cursor
}

// readAllChanges reads until it is caught up.
func (s *scenario) readAllChanges(cursor client.ChangeCursor) (changes []client.Change) {
	s.t.Helper()
	for page := (client.ChangePage{NextCursor: cursor}); ; {
		var err error
		page, err = s.kv.ReadChanges(s.t.Context(), page.NextCursor)
		s.requireNoError(err)
		if changes = append(changes, page.Changes...); page.IsCaughtUp {
			return changes
		}
	}
}

func (s *scenario) requireCursorError(cursor client.ChangeCursor, expected error) {
	s.t.Helper()
	s.WaitUntil(recoveryTimeout, func() error {
		startedAt := time.Now()
		page, err := s.kv.ReadChanges(s.t.Context(), cursor, client.WithWait(10*time.Second))
		if errors.Is(err, client.ErrRefused) {
			return err
		}
		if !errors.Is(err, expected) || time.Since(startedAt) > 5*time.Second {
			s.t.Fatalf("after %v: page=%.200v, error=%v, expected error=%v without a wait", time.Since(startedAt), page, err, expected)
		}
		return nil
	})
}

func TestFeedEqualsHistoryThroughFailoversSplitsAndMoves(t *testing.T) {
	runScenario(t, sim.Options{StorageCount: 4, ShardCount: 3, GatewayCount: 2}, func(t *testing.T, s *scenario) {
		audit := s.NewFeedAudit()
		ctx, cancel := context.WithCancel(t.Context())
		var group sync.WaitGroup
		defer group.Wait()
		defer cancel()
		group.Go(func() { audit.Run(ctx) })
		for _, disturb := range []func(){
			func() { s.WaitUntil(recoveryTimeout, func() error { return s.SplitShard(1) }) },
			func() { s.CutPower(s.StorageNames()...); s.Restart(s.StorageNames()...) },
			func() { s.Restart("g0") },
			func() { s.drainNode("s0"); s.waitUntilEmpty("s0") },
		} {
			time.Sleep(time.Second)
			disturb()
			s.WaitHealthy(recoveryTimeout)
		}
		cancel()
		group.Wait()
		time.Sleep(time.Second)
		if changeCount, err := audit.Verify(t.Context()); err != nil || changeCount < 100 {
			t.Errorf("change_count=%d, error=%v, expected at least 100 changes and no error", changeCount, err)
		}
		s.CompareChecksums()
	})
}

func TestViewerIsWokenAtOnceAfterFailoverAndSplit(t *testing.T) {
	runScenario(t, sim.Options{}, func(t *testing.T, s *scenario) {
		s.SetFeed(true)
		// This partition is in the upper half of the hashes, which the split moves to a new shard.
		key := client.Key{Partition: "viewed"}
		for wire.HashKey([]byte(key.Partition)) < 3<<62 {
			key.Partition += "+"
		}
		cursor := s.getChangeCursor(key.Partition)
		for step, disturb := range []func(){
			func() {},
			func() { s.TransferLeadership(1, s.listOtherNodes(s.FindLeader(1))[0]) },
			func() { s.requireNoError(s.SplitShard(1)) },
			func() { s.Partition([]string{s.FindLeader(s.FindShard(key.Partition))}, s.NodeNames()) },
		} {
			pages := make(chan client.ChangePage)
			go func() {
				page, err := s.kv.ReadChanges(t.Context(), cursor, client.WithWait(10*time.Second))
				if err != nil {
					t.Errorf("step=%d: %v", step, err)
				}
				pages <- page
			}()
			time.Sleep(time.Second)
			s.putValues(20, 10, 0)
			disturb()
			time.Sleep(3 * time.Second)
			s.requireNoError(s.putValue(key, 10))
			acknowledgedAt, page := time.Now(), <-pages
			if delay := time.Since(acknowledgedAt); len(page.Changes) != 1 || delay > 20*time.Millisecond {
				t.Fatalf("step=%d: page=%v after delay=%v, expected the one change within 20ms", step, page, delay)
			}
			cursor = page.NextCursor
		}
	}, disableController)
}

func TestDeposedLeaderReportsNoConsumerAsCaughtUp(t *testing.T) {
	runScenario(t, sim.Options{}, func(t *testing.T, s *scenario) {
		s.SetFeed(true)
		reader := s.preparePairs()
		s.Partition([]string{"s0"}, []string{"s1", "s2", "g0"})
		s.overwrite(reader, 1)
		query, _ := (&wire.ChangeQuery{Positions: []*wire.ChangePosition{{First: 1, Last: 1 << 63}}}).MarshalVT()
		result, err := s.Execute("s0", &wire.Operation{
			Type: wire.OpReadChanges, Value: query, Options: &wire.OperationOptions{HashRange: &wire.HashRange{First: 1, Last: 1}},
		})
		if err == nil && result.Code != wire.CodeNotLeader {
			t.Errorf("stale read: the deposed leader returned result=%v, expected code=%v", result, wire.CodeNotLeader)
		}
	}, disableController, delayFailureDetection)
}

func TestUnavailableShardDelaysNoOtherShardsChanges(t *testing.T) {
	runScenario(t, sim.Options{StorageCount: 6, ShardCount: 2}, func(t *testing.T, s *scenario) {
		s.SetFeed(true)
		cursor := s.getChangeCursor("")
		s.putValues(40, 10, 0)
		var stoppedNames []string
		for name := range s.GetReplicas(1) {
			if s.GetReplicas(2)[name] == nil {
				stoppedNames = append(stoppedNames, name)
			}
		}
		s.Crash(stoppedNames...)
		page, err := s.kv.ReadChanges(t.Context(), cursor)
		if err != nil || page.IsCaughtUp || len(page.Changes) == 0 || len(page.Changes) == 40 {
			t.Fatalf("change_count=%d, is_caught_up=%t, error=%v, expected one shard's changes", len(page.Changes), page.IsCaughtUp, err)
		}
		s.Restart(stoppedNames...)
		s.WaitHealthy(recoveryTimeout)
		if rest := s.readAllChanges(page.NextCursor); len(page.Changes)+len(rest) != 40 {
			t.Errorf("change_count=%d and then %d, expected 40 in all", len(page.Changes), len(rest))
		}
	}, disableController)
}

// The first read of 1 MiB ends inside the large partition, so the cursor needs the versions of two snapshots.
func TestExportCursorJoinsFeedAfterSnapshotLoss(t *testing.T) {
	runScenario(t, sim.Options{OmitsSyncedCopies: true}, func(t *testing.T, s *scenario) {
		s.SetFeed(true)
		s.putValues(30, 100<<10, 0)
		output := &hookedBuffer{afterWrite: sync.OnceFunc(func() {
			for key := range s.acknowledged {
				s.requireNoError(s.putValue(key, 10))
			}
			s.Restart(s.StorageNames()...)
		})}
		cursor, err := jsonl.ExportWithCursor(t.Context(), s.connectBackup(backup.Options{Parallelism: 1}), "default", output,
			&backup.Progress{})
		s.requireNoError(err)
		changes := s.readAllChanges(client.ChangeCursor(cursor))
		// An exported row of 100 KiB is from before the overwrites, so the feed must have its overwrite, and no other.
		if oldRowCount := len(output.content) / (100 << 10 * 4 / 3); oldRowCount == 0 || oldRowCount == 30 || len(changes) != oldRowCount {
			t.Errorf("old_row_count=%d of 30, change_count=%d, expected both to be equal and to cover a part", oldRowCount, len(changes))
		}
	}, useLargeEntries)
}

func TestCursorFailsAfterTrustSurvivors(t *testing.T) {
	runScenario(t, sim.Options{StorageCount: 3}, func(t *testing.T, s *scenario) {
		s.SetFeed(true)
		time.Sleep(3 * time.Second)
		s.Crash("s0")
		s.putValues(5, 10, 0)
		cursors := []client.ChangeCursor{s.getChangeCursor(""), s.getChangeCursor("viewed")}
		s.Crash("s1", "s2")
		s.Restart("s0")
		s.RestartWithEmptyDisk("s1")
		time.Sleep(3 * time.Second)
		s.WaitUntil(recoveryTimeout, func() error {
			_, err := adminclient.TrustSurvivors(t.Context(), s.Pool, s.StorageAddresses(), []string{"s1", "s2"})
			return err
		})
		s.WaitUntil(recoveryTimeout, func() error { return s.putValue(s.getUnusedKey(), 10) })
		for _, cursor := range cursors {
			s.requireCursorError(cursor, client.ErrCursorInvalid)
		}
		cursor := s.getChangeCursor("")
		s.putValues(3, 10, 0)
		if changes := s.readAllChanges(cursor); len(changes) != 3 {
			t.Errorf("change_count=%d, expected 3 after a new cursor", len(changes))
		}
	})
}

func TestCursorFailsAfterDisabledFeedAndReplacedNamespace(t *testing.T) {
	runScenario(t, sim.Options{ShardCount: 2, Namespace: &wire.Namespace{Name: "chat"}}, func(t *testing.T, s *scenario) {
		if _, err := s.kv.GetChangeCursor(t.Context(), ""); !errors.Is(err, client.ErrFeedDisabled) {
			t.Fatalf("error=%v, expected ErrFeedDisabled", err)
		}
		s.SetFeed(true)
		cursor := s.getChangeCursor("viewed")
		if _, err := s.kv.WithNamespace("default").ReadChanges(t.Context(), cursor); !errors.Is(err, client.ErrInvalidArgument) {
			t.Fatalf("another namespace returned error=%v, expected ErrInvalidArgument", err)
		}
		if _, err := s.kv.ReadChanges(t.Context(), cursor, client.WithPartition("")); !errors.Is(err, client.ErrInvalidArgument) {
			t.Errorf("error=%v with an empty partition, expected ErrInvalidArgument", err)
		}
		if _, err := s.kv.ReadChanges(t.Context(), cursor, client.WithPartition("other")); !errors.Is(err, client.ErrInvalidArgument) {
			t.Fatalf("another partition returned error=%v, expected ErrInvalidArgument", err)
		}
		s.SetFeed(false)
		s.requireCursorError(cursor, client.ErrFeedDisabled)
		s.SetFeed(true)
		s.requireCursorError(cursor, client.ErrCursorExpired)

		cursor = s.getChangeCursor("")
		_, err := s.connectBackup(backup.Options{}).DropNamespace(t.Context(), "chat")
		s.requireNoError(err)
		s.requireCursorError(cursor, client.ErrNamespaceNotFound)
		s.addNamespace("chat")
		s.SetFeed(true)
		s.requireCursorError(cursor, client.ErrCursorInvalid)
	})
}

// Overwrites add no rows, so only the changes fill the disks.
func TestFullDisksDeleteChangesAndAcceptPutsAgain(t *testing.T) {
	runScenario(t, sim.Options{OmitsSyncedCopies: true}, func(t *testing.T, s *scenario) {
		s.SetFeed(true)
		cursor, key := s.getChangeCursor(""), s.getUnusedKey()
		for _, name := range s.StorageNames() {
			s.DiskFaults(name).SetFreeBytes(smallReserveBytes + 1<<20)
		}
		for putCount := 0; s.putValue(key, 8<<10) == nil; putCount++ {
			if time.Sleep(10 * time.Millisecond); putCount > 2000 {
				t.Fatal("the scenario needs full disks")
			}
		}
		s.WaitUntil(2*time.Minute, func() error {
			if s.CountLogs("deleting changes early") == 0 {
				return errors.Join(errors.New("the changes remain"), s.putValue(key, 8<<10))
			}
			return s.putValue(key, 8<<10)
		})
		s.requireCursorError(cursor, client.ErrCursorExpired)
		s.CompareChecksums()
	}, useSmallDisk)
}

func TestFullDisksKeepRecentChangesAndRefusePutsBriefly(t *testing.T) {
	const putInterval, valueBytes = 200 * time.Millisecond, 8 << 10
	if testing.Short() {
		t.Skip("it writes for 80 s of virtual time")
	}
	runScenario(t, sim.Options{OmitsSyncedCopies: true}, func(t *testing.T, s *scenario) {
		s.SetFeed(true)
		start, key := s.getChangeCursor(""), s.getUnusedKey()
		putFor := func(duration time.Duration) {
			for range duration / putInterval {
				s.requireNoError(s.putValue(key, valueBytes))
				time.Sleep(putInterval)
			}
		}
		putFor(time.Minute)
		recent := s.getChangeCursor("")
		putFor(20 * time.Second)
		for _, name := range s.StorageNames() {
			s.DiskFaults(name).SetFreeBytes(smallReserveBytes - 64<<10)
		}
		time.Sleep(time.Second)
		s.WaitUntil(5*time.Second, func() error {
			if s.CountLogs("deleting changes early") == 0 {
				return errors.New("the changes remain")
			}
			return s.putValue(key, valueBytes)
		})
		s.requireCursorError(start, client.ErrCursorExpired)
		if page, err := s.kv.ReadChanges(t.Context(), recent); err != nil || len(page.Changes) == 0 {
			t.Errorf("error=%v for a cursor from 20 s before the disks were full, expected changes", err)
		}
		s.CompareChecksums()
	}, useSmallDisk)
}

func TestViewersBeyondTheLimitGetChangesAndDelayNoRead(t *testing.T) {
	const viewerCount, waiterLimit = 14_000, 16_384 * 4 / 5
	if testing.Short() {
		t.Skip("it needs thousands of goroutines")
	}
	runScenario(t, sim.Options{}, func(t *testing.T, s *scenario) {
		s.SetFeed(true)
		cursor, viewers := s.getChangeCursor(""), s.NewClient("viewers", func(config *client.Config) { config.MaxAttempts = 1 })
		results := make(chan error, viewerCount)
		for index := range viewerCount {
			go func() {
				_, err := viewers.ReadChanges(t.Context(), cursor, client.WithWait(4*time.Second),
					client.WithPartition(fmt.Sprint("v", index)))
				results <- err
			}()
			if index%100 == 0 {
				time.Sleep(10 * time.Millisecond)
			}
		}
		time.Sleep(time.Second)
		if refusedCount := len(results); refusedCount < viewerCount-waiterLimit-1 || refusedCount > viewerCount-waiterLimit {
			t.Errorf("refused_count=%d, expected %d", refusedCount, viewerCount-waiterLimit)
		}
		key, startedAt := s.getUnusedKey(), time.Now()
		s.requireNoError(s.putValue(key, 10))
		s.verifyValues()
		page, err := viewers.ReadChanges(t.Context(), cursor, client.WithWait(time.Second), client.WithPartition(key.Partition))
		if elapsed := time.Since(startedAt); err != nil || len(page.Changes) != 1 || elapsed > 50*time.Millisecond {
			t.Errorf("page=%v, error=%v after %v, expected the change within 50ms", page, err, elapsed)
		}
		for range viewerCount {
			if err := <-results; err != nil && !errors.Is(err, client.ErrOverloaded) {
				t.Fatalf("a viewer got error=%v, expected an empty page or ErrOverloaded", err)
			}
		}
	})
}
