package raftlog

import (
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"pgregory.net/rapid"
)

// modelLog is an immutable, never truncated copy of a log.
type modelLog struct {
	replicaID uint64
	state     HardState
	base      entryID
	entries   []*raftpb.Entry
	// stateMachineID changes with each Create and Reset.
	stateMachineID uint64
}

func (m modelLog) lastIndex() uint64 { return m.base.index + uint64(len(m.entries)) }

func (m modelLog) buildStorage(t *rapid.T) *raft.MemoryStorage {
	storage := raft.NewMemoryStorage()
	metadata := &raftpb.SnapshotMetadata{Index: &m.base.index, Term: &m.base.term}
	requireNoError(t, storage.ApplySnapshot(&raftpb.Snapshot{Metadata: metadata}))
	requireNoError(t, storage.Append(m.entries))
	return storage
}

// crashImage is what survives a power loss.
type crashImage struct {
	memFS          *vfs.MemFS
	durableVersion int
	flushed        map[uint64]uint64
}

// model drives a store and records, in history, the expected logs after each operation.
type model struct {
	pin *Pin

	options Options
	memFS   *vfs.MemFS
	store   *Store
	logs    map[uint64]*Log
	history []map[uint64]modelLog
	lastID  uint64

	// mutex guards the fields that the store's goroutines use.
	mutex            sync.Mutex
	applied, flushed map[uint64]uint64
	durableVersion   int
	crashConfig      vfs.CrashCloneCfg
	// crashCountdown is the number of file system operations until image is captured.
	crashCountdown int
	image          *crashImage
	errors         []error
}

// TestModel compares random operations, restarts and power losses at random file system operations
// with raft.MemoryStorage.
func TestModel(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		rapid.SyncTest(t, func(t *rapid.T) {
			m := newModel(t)
			defer func() { _ = m.store.Close() }()
			t.Repeat(map[string]func(*rapid.T){
				"append": m.appendEntries, "append burst": m.appendBurst, "change state": m.changeState,
				"apply": m.applyEntries, "apply again": m.applyEntries, "retain": m.retainEntries, "pin": m.replacePin,
				"replace": m.replaceLog, "restart": m.restartStore, "read": m.compareReads,
				"flush": m.flushState,
			})
			m.compareReads(t)
		})
	})
}

func newModel(t *rapid.T) *model {
	m := &model{
		memFS: vfs.NewCrashableMem(), history: []map[uint64]modelLog{{}},
		applied: map[uint64]uint64{}, flushed: map[uint64]uint64{},
		crashConfig: vfs.CrashCloneCfg{
			UnsyncedDataPercent: rapid.SampledFrom([]int{0, 50, 100}).Draw(t, "unsynced_percent"),
			RNG:                 rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "crash_seed"), 0)),
		},
	}
	m.options = Options{
		SegmentBytes: rapid.SampledFrom([]int64{300, 1000, 10000}).Draw(t, "segment_bytes"),
		RetainBytes:  rapid.SampledFrom([]int64{1, 2000, 8000}).Draw(t, "retain_bytes"),
		CacheBytes:   rapid.SampledFrom([]int64{1, 2000, 1 << 20}).Draw(t, "cache_bytes"),
		FlushState: func() error {
			m.runLocked(func() { maps.Copy(m.flushed, m.applied) })
			return nil
		},
		OnFailure: func(err error) { m.runLocked(func() { m.errors = append(m.errors, err) }) },
	}
	m.openStore(t)
	return m
}

func (m *model) runLocked(action func()) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	action()
}

func (m *model) captureImageLocked() {
	if m.image == nil {
		m.image = &crashImage{m.memFS.CrashClone(m.crashConfig), m.durableVersion, maps.Clone(m.flushed)}
	}
}

func (m *model) openStore(t *rapid.T) {
	m.options.FS = errorfs.Wrap(m.memFS, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		m.runLocked(func() {
			if operation.Kind.ReadOrWrite() == errorfs.OpIsWrite {
				if m.crashCountdown--; m.crashCountdown == 0 {
					m.captureImageLocked()
				}
			}
		})
		return nil
	}))
	store, err := Open(testDirectory, m.options)
	requireNoError(t, err)
	m.store, m.logs = store, map[uint64]*Log{}
	for _, l := range store.Logs() {
		m.logs[l.ShardID()] = l
	}
}

func (m *model) getCurrent() map[uint64]modelLog { return m.history[len(m.history)-1] }

// recordVersion extends history, and returns the callback that reports the new version durable.
func (m *model) recordVersion(shardID uint64, expected *modelLog) func() {
	next := maps.Clone(m.getCurrent())
	delete(next, shardID)
	if expected != nil {
		next[shardID] = *expected
	}
	m.runLocked(func() { m.history = append(m.history, next) })
	version := len(m.history) - 1
	return func() {
		m.runLocked(func() {
			if version <= m.durableVersion {
				m.errors = append(m.errors, fmt.Errorf("callback of version=%d follows %d", version, m.durableVersion))
			}
			m.durableVersion = version
		})
	}
}

func (m *model) createLog(shardID uint64) {
	m.lastID++
	m.recordVersion(shardID, &modelLog{replicaID: m.lastID, stateMachineID: m.lastID})
	m.logs[shardID] = m.store.Create(shardID, m.lastID)
}

func (m *model) drawLog(t *rapid.T) (*Log, modelLog) {
	shardID := rapid.Uint64Range(0, 2).Draw(t, "shard_id")
	if m.logs[shardID] == nil {
		m.createLog(shardID)
	}
	return m.logs[shardID], m.getCurrent()[shardID]
}

func (m *model) appendBurst(t *rapid.T) {
	for range 4 {
		m.appendEntries(t)
	}
}

func (m *model) appendEntries(t *rapid.T) {
	l, expected := m.drawLog(t)
	first := expected.lastIndex() + 1
	if rapid.IntRange(0, 4).Draw(t, "overwrite") == 4 {
		first = rapid.Uint64Range(expected.state.Commit+1, first).Draw(t, "first_index")
	}
	var entries []*raftpb.Entry
	for i := range rapid.Uint64Range(1, 4).Draw(t, "entry_count") {
		if expected.state.Term == 0 || rapid.Bool().Draw(t, "new_term") {
			expected.state.Term++
		}
		m.lastID++
		entry := makeEntry(first+i, expected.state.Term, rapid.SampledFrom([]int{20, 150, 1, 3000}).Draw(t, "data_bytes"))
		switch entry.Data[0] = byte(m.lastID); m.lastID % 8 {
		case 0:
			entry.Data = nil
		case 1:
			entry.Type = raftpb.EntryConfChangeV2.Enum()
		}
		entries = append(entries, entry)
	}
	expected.entries = slices.Concat(expected.entries[:first-1-expected.base.index], entries)
	expected.state.Commit = rapid.Uint64Range(expected.state.Commit, expected.lastIndex()).Draw(t, "commit")
	l.Append(expected.state, entries, m.recordVersion(l.ShardID(), &expected))
	if rapid.Bool().Draw(t, "wait") {
		synctest.Wait()
	}
}

func (m *model) changeState(t *rapid.T) {
	l, expected := m.drawLog(t)
	if rapid.Bool().Draw(t, "vote") {
		expected.state.Term++
		expected.state.Vote = rapid.Uint64().Draw(t, "candidate")
	}
	expected.state.Commit = expected.lastIndex()
	l.Append(expected.state, nil, m.recordVersion(l.ShardID(), &expected))
}

func (m *model) applyEntries(t *rapid.T) {
	l, expected := m.drawLog(t)
	m.runLocked(func() { m.applied[expected.stateMachineID] = expected.state.Commit })
	l.SetApplied(expected.state.Commit)
}

// flushState stands for a flush that the state machine starts by itself.
func (m *model) flushState(t *rapid.T) {
	requireNoError(t, m.options.FlushState())
}

// getFlushedIndex returns the lowest flushed index of the versions that a crash may leave for a replica.
func (m *model) getFlushedIndex(shardID, replicaID uint64) uint64 {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	var indexes []uint64
	for _, candidate := range m.history[m.durableVersion:] {
		if candidate[shardID].replicaID == replicaID {
			indexes = append(indexes, m.flushed[candidate[shardID].stateMachineID])
		}
	}
	if len(indexes) == 0 {
		return 0
	}
	return slices.Min(indexes)
}

func (m *model) retainEntries(t *rapid.T) {
	l, expected := m.drawLog(t)
	l.Retain(rapid.Uint64Range(0, expected.lastIndex()+1).Draw(t, "retain_index"))
}

func (m *model) replacePin(t *rapid.T) {
	l, expected := m.drawLog(t)
	if m.pin != nil {
		m.pin.Release()
	}
	m.pin = l.Pin(rapid.Uint64Range(0, expected.lastIndex()).Draw(t, "pinned_index"))
}

func (m *model) replaceLog(t *rapid.T) {
	l, expected := m.drawLog(t)
	switch rapid.SampledFrom([]string{"reset", "create", "destroy"}).Draw(t, "method") {
	case "reset":
		m.lastID++
		expected.state.Term++
		expected.state.Commit += rapid.Uint64Range(1, 10).Draw(t, "advance")
		expected.base, expected.entries = entryID{expected.state.Commit, expected.state.Term}, nil
		expected.stateMachineID = m.lastID
		m.recordVersion(l.ShardID(), &expected)
		l.Reset(expected.state, expected.base.index, expected.base.term)
	case "create":
		m.createLog(l.ShardID())
	case "destroy":
		m.recordVersion(l.ShardID(), nil)
		l.Destroy()
		delete(m.logs, l.ShardID())
	}
}

// restartStore either schedules a power loss, or restarts from the captured image, if there is one,
// and otherwise from a clean Close.
func (m *model) restartStore(t *rapid.T) {
	if rapid.Bool().Draw(t, "schedule_crash") {
		countdown := rapid.IntRange(1, 60).Draw(t, "crash_countdown")
		m.runLocked(func() { m.crashCountdown = countdown })
		return
	}
	requireNoError(t, m.store.Close())
	m.durableVersion = len(m.history) - 1
	m.captureImageLocked()
	image := m.image
	m.memFS, m.flushed, m.applied, m.image, m.crashCountdown = image.memFS, image.flushed, maps.Clone(image.flushed), nil, 0
	m.durableVersion, m.options.GetFlushedIndex = image.durableVersion, m.getFlushedIndex
	m.openStore(t)
	synctest.Wait()

	for _, candidate := range slices.Backward(m.history[image.durableVersion:]) {
		if maps.EqualFunc(m.logs, candidate, m.isRecoveredFrom) {
			recovered := maps.Clone(candidate)
			for shardID, expected := range recovered {
				expected.state.Commit = m.logs[shardID].HardState().Commit
				recovered[shardID] = expected
			}
			m.runLocked(func() { m.history, m.durableVersion = []map[uint64]modelLog{recovered}, 0 })
			return
		}
	}
	t.Fatalf("the recovered logs match no version from durable_version=%d on", image.durableVersion)
}

// isRecoveredFrom allows an older Commit, and the truncation of flushed entries only.
func (m *model) isRecoveredFrom(l *Log, expected modelLog) bool {
	first, last := getBounds(l)
	state := l.HardState()
	if l.ReplicaID() != expected.replicaID || state.Term != expected.state.Term || state.Vote != expected.state.Vote ||
		state.Commit > expected.state.Commit || state.Commit < first-1 || last != expected.lastIndex() ||
		first <= expected.base.index || first-1 > max(expected.base.index, m.flushed[expected.stateMachineID]) {
		return false
	}
	entries, _ := l.Entries(first, last+1, math.MaxUint64) // An error fails the comparison unless the log is empty.
	return areEntriesEqual(entries, expected.entries[first-1-expected.base.index:])
}

func (m *model) compareReads(t *rapid.T) {
	synctest.Wait()
	l, expected := m.drawLog(t)
	synctest.Wait()
	if len(m.errors) > 0 {
		t.Fatalf("background errors: %v", m.errors)
	}
	first, last := getBounds(l)
	requireEqual(t, "last_index", last, expected.lastIndex())
	requireEqual(t, "hard_state", l.HardState(), expected.state)
	requireEqual(t, "pending_bytes", m.store.PendingBytes(), 0)
	storage := expected.buildStorage(t)
	if first-1 != expected.base.index {
		if flushedIndex := m.flushed[expected.stateMachineID]; first-1 > flushedIndex {
			t.Fatalf("first_index=%d is beyond flushed_index=%d", first, flushedIndex)
		}
		requireNoError(t, storage.Compact(first-1))
	}
	for index := range last + 2 {
		actualTerm, actualErr := l.Term(index)
		expectedTerm, expectedErr := storage.Term(index)
		requireEqual(t, "term", actualTerm, expectedTerm)
		requireEqual(t, "term error", actualErr, expectedErr)
	}
	for range 4 {
		lo := rapid.Uint64Range(first-1, last+1).Draw(t, "lo")
		hi := last + 1 - rapid.Uint64Range(0, last+1-lo).Draw(t, "hi_distance")
		maxSize := rapid.OneOf(rapid.Just[uint64](math.MaxUint64), rapid.Uint64Range(0, 4000)).Draw(t, "max_size")
		actualEntries, actualErr := l.Entries(lo, hi, maxSize)
		expectedEntries, expectedErr := storage.Entries(lo, hi, maxSize)
		requireEqual(t, "entries error", actualErr, expectedErr)
		if !areEntriesEqual(actualEntries, expectedEntries) {
			t.Fatalf("Entries(%d, %d, %d)=%v, expected %v", lo, hi, maxSize, actualEntries, expectedEntries)
		}
	}
}
