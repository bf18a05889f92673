package sim_test

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/kiwave/kvgate/client"
	"github.com/kiwave/kvgate/internal/backup"
	"github.com/kiwave/kvgate/internal/backup/objectstore"
	"github.com/kiwave/kvgate/internal/node"
	"github.com/kiwave/kvgate/internal/testing/faultfs"
	"github.com/kiwave/kvgate/internal/testing/sim"
	"github.com/kiwave/kvgate/internal/wire"
)

const (
	smallReserveBytes = 1 << 20
	smallDiskBytes    = 5 * smallReserveBytes
	fillValueBytes    = 16 << 10
	// reclamationTimeout is the documented time from the last delete until puts resume.
	reclamationTimeout = 120 * time.Second
)

// useSmallDisk takes the defaults for the Raft log, and a cache whose memtable would exceed the disk.
func useSmallDisk(_ string, config *node.StorageConfig) {
	config.DiskReserveBytes, config.LogSegmentBytes, config.LogRetainBytes, config.CacheBytes = smallReserveBytes, 0, 0, 64<<20
}

// limitDisks gives the named nodes, or all, a disk of smallDiskBytes, also after a restart.
func limitDisks(names ...string) storageOption {
	return func(name string, config *node.StorageConfig) {
		if faults, ok := config.FS.(*faultfs.FS); ok && (len(names) == 0 || slices.Contains(names, name)) {
			image, _ := faults.Unwrap().(*sim.DiskImage)
			freeBytes := int64(smallDiskBytes)
			for _, path := range image.ListFiles(sim.DataDirectory) {
				if info, err := image.Stat(path); err == nil {
					freeBytes -= info.Size()
				}
			}
			faults.SetFreeBytes(max(freeBytes, 0))
		}
	}
}

// fillDisks puts rows in partitionCount partitions until the refusals last, and returns their keys.
func (s *scenario) fillDisks(partitionCount int, options ...client.WriteOption) (keys []client.Key) {
	s.t.Helper()
	for refusalCount := 0; refusalCount < 3; time.Sleep(10 * time.Millisecond) {
		key := client.Key{Partition: fmt.Sprint("fill-", len(keys)%partitionCount), Sort: fmt.Sprint(len(keys))}
		value := make([]byte, fillValueBytes)
		_, _ = s.random.Read(value) // It cannot fail.
		switch _, err := s.kv.Put(s.t.Context(), key, value, options...); {
		case errors.Is(err, client.ErrUnavailable):
			refusalCount++
			time.Sleep(time.Second)
		case err == nil:
			refusalCount, s.acknowledged[key] = 0, value
			fallthrough
		default:
			keys = append(keys, key)
		}
		if len(keys)*fillValueBytes > 2*smallDiskBytes {
			s.t.Fatalf("row_count=%d do not fill the disks", len(keys))
		}
	}
	return keys
}

func (s *scenario) deleteKeys(keys []client.Key) {
	s.t.Helper()
	for _, key := range keys {
		s.WaitUntil(recoveryTimeout, func() error { return s.kv.Delete(s.t.Context(), key) })
		delete(s.acknowledged, key)
	}
}

// waitForRefusals returns once the status has exactly the expected reasons.
func (s *scenario) waitForRefusals(timeout time.Duration, expected ...wire.RefusalReason) {
	s.t.Helper()
	s.WaitUntil(timeout, func() error {
		status, err := s.GetStatus()
		if err != nil || !slices.EqualFunc(status.Refusals, expected, func(refusal *wire.Refusal, reason wire.RefusalReason) bool { return refusal.Reason == reason }) {
			return fmt.Errorf("refusals=%v and error=%v, expected reasons=%v", status.GetRefusals(), err, expected) //nolint:errorlint // err may be nil.
		}
		return nil
	})
}

// waitForSpace requires every store to shrink to the live rows plus slackBytes, and puts to resume.
func (s *scenario) waitForSpace(slackBytes int64) {
	s.t.Helper()
	maxBytes := int64(len(s.acknowledged)*fillValueBytes) + slackBytes
	s.WaitUntil(reclamationTimeout, func() error {
		for _, name := range s.StorageNames() {
			if storeBytes := s.sumFileBytes(name, sim.DataDirectory+"/node/state"); storeBytes > maxBytes {
				time.Sleep(time.Second)
				return fmt.Errorf("node=%s has store_bytes=%d, expected at most %d", name, storeBytes, maxBytes)
			}
		}
		return nil
	})
	s.waitForRefusals(time.Second)
	s.putValues(40, fillValueBytes, 10*time.Millisecond)
	s.WaitHealthy(recoveryTimeout)
	s.CompareChecksums()
	s.verifyValues()
}

func TestSpaceReturnsAfterDisksWereFull(t *testing.T) {
	const ttl = 40 * time.Second
	for name, test := range map[string]struct {
		partitionCount int
		options        []client.WriteOption
		removeRows     func(s *scenario, keys []client.Key)
	}{
		"single deletes":   {partitionCount: 1000, removeRows: (*scenario).deleteKeys},
		"half of the rows": {partitionCount: 1000, removeRows: func(s *scenario, keys []client.Key) { s.deleteKeys(keys[:len(keys)/2]) }},
		"restart before and after the deletes": {partitionCount: 1000, removeRows: func(s *scenario, keys []client.Key) {
			s.Restart(s.StorageNames()...)
			s.deleteKeys(keys)
			s.Restart(s.StorageNames()...)
		}},
		"range delete": {partitionCount: 1, removeRows: func(s *scenario, keys []client.Key) {
			s.WaitUntil(recoveryTimeout, func() error { return s.kv.DeletePartition(s.t.Context(), keys[0].Partition) })
			clear(s.acknowledged)
		}},
		"expiry": {partitionCount: 1000, options: []client.WriteOption{client.WithTTL(ttl)}, removeRows: func(s *scenario, _ []client.Key) {
			time.Sleep(ttl)
			clear(s.acknowledged)
		}},
		"expiry after the reserve is used up": {partitionCount: 1000, options: []client.WriteOption{client.WithTTL(ttl)}, removeRows: func(s *scenario, _ []client.Key) {
			for _, name := range s.StorageNames() {
				s.DiskFaults(name).SetFreeBytes(smallReserveBytes / 5)
			}
			s.waitForRefusals(time.Second, wire.RefusalReason_REFUSAL_REASON_DISK_EXHAUSTED)
			time.Sleep(ttl)
			clear(s.acknowledged)
		}},
	} {
		if testing.Short() && name != "range delete" {
			continue // Each case takes most of a minute with the race detector.
		}
		t.Run(name, func(t *testing.T) {
			runScenario(t, sim.Options{ShardCount: 2}, func(t *testing.T, s *scenario) {
				keys := s.fillDisks(test.partitionCount, test.options...)
				if rowBytes := len(keys) * fillValueBytes; rowBytes < smallDiskBytes*6/10 {
					t.Errorf("row_bytes=%d filled disk_bytes=%d, expected at least 60%%", rowBytes, smallDiskBytes)
				}
				s.waitForRefusals(time.Second, wire.RefusalReason_REFUSAL_REASON_DISK_FULL)
				test.removeRows(s, keys)
				s.waitForSpace(smallReserveBytes / 2)
			}, useSmallDisk, limitDisks())
		})
	}
}

// openBackupSnapshots leaves an idle backup snapshot open on every node.
func (s *scenario) openBackupSnapshots() (requireEnded func()) {
	s.t.Helper()
	snapshotIDs := map[string]uint64{}
	for _, name := range s.StorageNames() {
		s.TransferLeadership(1, name)
		request := &wire.OpenRangeRequest{ClusterId: s.requireReport(name).ClusterId, HashRange: s.GetReplicas(1)[name].Shard.HashRange}
		response := &wire.OpenRangeResponse{}
		if err := s.Call(name, wire.Method_METHOD_OPEN_RANGE, request, response); err != nil || response.Failure != nil {
			s.t.Fatalf("open a range on node=%s: error=%v, failure=%v", name, err, response.Failure)
		}
		snapshotIDs[name] = response.SnapshotId
	}
	return func() {
		lostCount := 0
		for name, snapshotID := range snapshotIDs {
			response := &wire.ReadRangeResponse{}
			if err := s.Call(name, wire.Method_METHOD_READ_RANGE, &wire.ReadRangeRequest{SnapshotId: snapshotID, MaxBytes: 1}, response); err != nil {
				s.t.Fatal(err)
			}
			if response.Failure.GetCode() == wire.CodeNotFound {
				lostCount++
			}
		}
		if lostCount == 0 {
			s.t.Error("no node reports its snapshot as closed")
		}
		s.WaitHealthy(time.Second)
	}
}

// stallSnapshotTransfers makes s0 and s1 each wait for the answer to a snapshot chunk.
func (s *scenario) stallSnapshotTransfers() (requireEnded func()) {
	s.t.Helper()
	s.setFilter(func(sent frame) frameAction {
		if sent.decodeRequest(wire.Method_METHOD_SNAPSHOT, &wire.SnapshotChunk{}) {
			return dropFrame
		}
		return deliverFrame
	})
	s.addReadyStorage()
	for index, leaderName := range []string{"s0", "s1"} {
		s.TransferLeadership(uint64(1+index), leaderName)
		change := &wire.ChangeReplicas{AddLearnerNodeId: s.requireReport("s3").Node.Id}
		s.WaitUntil(recoveryTimeout, func() error { return s.changeReplicas(uint64(1+index), change) })
	}
	time.Sleep(time.Second)
	return func() {
		s.setFilter(nil)
		s.WaitUntil(recoveryTimeout, func() error {
			if !s.GetReplicas(1)["s3"].GetCaughtUp() || !s.GetReplicas(2)["s3"].GetCaughtUp() {
				return errors.New("the learners on s3 have not caught up")
			}
			return nil
		})
	}
}

func TestOpenSnapshotsDoNotKeepDisksFull(t *testing.T) {
	if testing.Short() {
		t.Skip("takes a minute with the race detector")
	}
	for name, openSnapshots := range map[string]func(*scenario) func(){
		"backup": (*scenario).openBackupSnapshots, "replica move": (*scenario).stallSnapshotTransfers,
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, sim.Options{ShardCount: 2}, func(_ *testing.T, s *scenario) {
				keys := s.fillDisks(1000)
				requireEnded := openSnapshots(s)
				s.deleteKeys(keys)
				s.requireService(5 * time.Second)
				requireEnded()
			}, disableController, useSmallDisk, limitDisks())
		})
	}
}

// The backup has read its first megabyte when half of the rows are deleted.
func TestBackupStartsAgainAfterItsSnapshotIsRevoked(t *testing.T) {
	if testing.Short() {
		t.Skip("takes a minute with the race detector")
	}
	runScenario(t, sim.Options{}, func(t *testing.T, s *scenario) {
		keys := s.fillDisks(1000)
		store, err := objectstore.Open(t.TempDir(), "")
		s.requireNoError(err)
		cluster, err := backup.Connect(t.Context(), s.Pool, s.StorageAddresses(), backup.Options{CallTimeout: 20 * time.Second})
		s.requireNoError(err)
		var firstReadID uint64
		s.setFilter(func(sent frame) frameAction {
			// Only the reads of the backup have fragmented responses.
			if sent.getKind() == kindResponse && sent.isFragment() {
				if firstReadID = cmp.Or(firstReadID, sent.getCallID()); sent.getCallID() != firstReadID {
					return dropFrame
				}
			}
			return deliverFrame
		})
		outcome := make(chan error, 1)
		go func() {
			_, err := backup.Create(t.Context(), cluster, store, backup.CreateOptions{}, &backup.Progress{})
			outcome <- err
		}()
		time.Sleep(time.Second)
		// Puts are refused once a majority is full, so fillDisks may leave the backup's source above its reserve.
		for _, name := range s.StorageNames() {
			if !s.requireReport(name).DiskFull {
				s.DiskFaults(name).SetFreeBytes(smallReserveBytes * 7 / 8)
			}
		}
		s.deleteKeys(keys[:len(keys)/2])
		if time.Sleep(5 * time.Second); s.CountLogs("revoked snapshots") == 0 {
			t.Fatal("the scenario needs a revoked snapshot")
		}
		s.setFilter(nil)
		s.requireNoError(<-outcome)
		reader, err := backup.Open(t.Context(), store)
		s.requireNoError(err)
		defer reader.Close()
		s.requireNoError(reader.Verify(t.Context(), backup.Worker{}, 1, &backup.Progress{}))
		if rowCount := reader.Summary().RowCount; rowCount != int64(len(s.acknowledged)) {
			t.Errorf("row_count=%d, expected %d", rowCount, len(s.acknowledged))
		}
	}, disableController, useSmallDisk, limitDisks())
}

func TestStalledIncomingSnapshotDoesNotKeepDiskFull(t *testing.T) {
	runScenario(t, sim.Options{}, func(t *testing.T, s *scenario) {
		const incomingDirectory = sim.DataDirectory + "/node/state/incoming"
		s.putValues(20, fillValueBytes, 0)
		s.setFilter(func(sent frame) frameAction {
			if chunk := (&wire.SnapshotChunk{}); sent.decodeRequest(wire.Method_METHOD_SNAPSHOT, chunk) && chunk.Last {
				return dropFrame
			}
			return deliverFrame
		})
		s.addReadyStorage()
		if err := s.changeReplicas(1, &wire.ChangeReplicas{AddLearnerNodeId: s.requireReport("s3").Node.Id}); err != nil {
			t.Fatal(err)
		}
		if time.Sleep(time.Second); s.sumFileBytes("s3", incomingDirectory) == 0 {
			t.Fatal("the scenario needs a partly received snapshot")
		}
		s.DiskFaults("s3").SetFreeBytes(smallReserveBytes - 1)
		time.Sleep(time.Second)
		if incomingBytes := s.sumFileBytes("s3", incomingDirectory); incomingBytes > 0 || s.requireReport("s3").DiskFull {
			t.Errorf("incoming_bytes=%d, expected 0 and a disk that is no longer full", incomingBytes)
		}
	}, disableController, useSmallDisk)
}

// Each key is written once with a large value, and then with an empty one, which never fills a memtable.
func TestOverwrittenRowsDoNotFillDisks(t *testing.T) {
	if testing.Short() {
		t.Skip("takes a minute with the race detector")
	}
	runScenario(t, sim.Options{}, func(_ *testing.T, s *scenario) {
		for range 3 {
			var keys []client.Key
			for range smallDiskBytes * 6 / 10 / fillValueBytes {
				key := s.getUnusedKey()
				s.WaitUntil(recoveryTimeout, func() error { return s.putValue(key, fillValueBytes) })
				keys = append(keys, key)
				time.Sleep(10 * time.Millisecond)
			}
			for _, key := range keys {
				s.WaitUntil(recoveryTimeout, func() error { return s.putValue(key, 0) })
			}
		}
		s.verifyValues()
	}, useSmallDisk, limitDisks())
}

// s0 stops accepting entries long before the deletes, and the others' logs keep all that it lacks.
func TestReplicaOnTheOnlyFullDiskReceivesTheDeletes(t *testing.T) {
	runScenario(t, sim.Options{}, func(t *testing.T, s *scenario) {
		s.TransferLeadership(1, "s1")
		s.putValues(smallDiskBytes*5/4/fillValueBytes, fillValueBytes, 10*time.Millisecond)
		if !s.requireReport("s0").DiskFull {
			t.Fatal("the scenario needs s0 to report a full disk")
		}
		s.waitForRefusals(time.Second)
		s.deleteKeys(slices.Collect(maps.Keys(s.acknowledged)))
		s.WaitUntil(reclamationTimeout, func() error {
			if time.Sleep(time.Second); s.requireReport("s0").DiskFull {
				return errors.New("s0 still has a full disk")
			}
			return s.CheckHealthy()
		})
		s.CompareChecksums()
	}, disableController, useSmallDisk, limitDisks("s0"), func(name string, config *node.StorageConfig) {
		if name != "s0" {
			config.LogRetainBytes = 4 * smallDiskBytes
		}
	})
}
