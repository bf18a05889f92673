package raftlog

import (
	"bytes"
	"flag"
	"fmt"
	"io"
	"log/slog"
	"math"
	"slices"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"go.etcd.io/raft/v3/raftpb"
	"go.uber.org/goleak"
)

const testDirectory = "/node/raft"

func TestMain(m *testing.M) {
	// These are defaults: m.Run parses the command line afterwards.
	for name, value := range map[string]string{"rapid.seed": "1", "rapid.steps": "80", "rapid.nofailfile": "true"} {
		if err := flag.Set(name, value); err != nil {
			panic(err)
		}
	}
	goleak.VerifyTestMain(m)
}

// reporter is the subset of testing.TB that rapid.T implements too.
type reporter interface {
	Helper()
	Fatalf(format string, arguments ...any)
}

func requireNoError(t reporter, err error) {
	t.Helper()
	if err != nil {
		t.Fatalf("unexpected error: %v", err)
	}
}

func requireEqual[T comparable](t reporter, name string, actual, expected T) {
	t.Helper()
	if actual != expected {
		t.Fatalf("%s=%v, expected %v", name, actual, expected)
	}
}

func makeEntry(index, term uint64, dataBytes int) *raftpb.Entry {
	data := bytes.Repeat(fmt.Appendf(nil, "%d/%d;", index, term), dataBytes)[:dataBytes]
	return &raftpb.Entry{Index: &index, Term: &term, Data: data}
}

func areEntriesEqual(a, b []*raftpb.Entry) bool {
	return slices.EqualFunc(a, b, func(a, b *raftpb.Entry) bool {
		return a.GetIndex() == b.GetIndex() && a.GetTerm() == b.GetTerm() && bytes.Equal(a.Data, b.Data) &&
			a.GetType() == b.GetType() && (a.Type == nil) == (b.Type == nil) && (a.Data == nil) == (b.Data == nil)
	})
}

func getBounds(l *Log) (first, last uint64) {
	first, _ = l.FirstIndex()
	last, _ = l.LastIndex()
	return first, last
}

// fixture is a store with small segments and no cache on a crashable file system. It must be used
// inside a synctest bubble.
type fixture struct {
	*testing.T
	memFS    *vfs.MemFS
	options  Options
	store    *Store
	warnings bytes.Buffer
	failures []error
	// inject, if set, intercepts every file system operation.
	inject func(errorfs.Op) error
}

const fixtureEntryBytes = 200

func runWithFixture(t *testing.T, test func(f *fixture)) {
	synctest.Test(t, func(t *testing.T) {
		f := &fixture{T: t, memFS: vfs.NewCrashableMem()}
		f.options = Options{
			SegmentBytes: 4 << 10, RetainBytes: 32 << 10, CacheBytes: 1,
			Logger:    slog.New(slog.NewTextHandler(&f.warnings, nil)),
			OnFailure: func(err error) { f.failures = append(f.failures, err) },
		}
		f.openStore()
		defer func() { _ = f.store.Close() }()
		test(f)
	})
}

func (f *fixture) openStore() {
	f.Helper()
	f.options.FS = errorfs.Wrap(f.memFS, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if f.inject == nil {
			return nil
		}
		return f.inject(operation)
	}))
	store, err := Open(testDirectory, f.options)
	requireNoError(f, err)
	f.store = store
	synctest.Wait()
}

func (f *fixture) reopenStore() {
	f.Helper()
	requireNoError(f, f.store.Close())
	f.openStore()
}

// crashAndReopen discards all unsynced data.
func (f *fixture) crashAndReopen() {
	f.Helper()
	clone := f.memFS.CrashClone(vfs.CrashCloneCfg{})
	_ = f.store.Close()
	f.memFS = clone
	f.openStore()
}

// appendEntries appends and commits count entries of term 1, one group each.
func (f *fixture) appendEntries(l *Log, count int, isApplied bool) {
	for range count {
		_, last := getBounds(l)
		l.Append(HardState{Term: 1, Commit: last + 1}, []*raftpb.Entry{makeEntry(last+1, 1, fixtureEntryBytes)}, nil)
		if isApplied {
			l.SetApplied(last + 1)
		}
		synctest.Wait()
	}
}

// requireEntries checks that l ends at expectedLast and holds what appendEntries wrote.
func (f *fixture) requireEntries(l *Log, expectedLast uint64) {
	f.Helper()
	first, last := getBounds(l)
	requireEqual(f, "last_index", last, expectedLast)
	if first > last {
		return
	}
	var expected []*raftpb.Entry
	for index := first; index <= last; index++ {
		expected = append(expected, makeEntry(index, 1, fixtureEntryBytes))
	}
	actual, err := l.Entries(first, last+1, math.MaxUint64)
	requireNoError(f, err)
	if !areEntriesEqual(actual, expected) {
		f.Fatalf("entries [%d, %d] differ from those appended", first, last)
	}
}

func (f *fixture) requireFirstEntries(l *Log, expected []*raftpb.Entry) {
	f.Helper()
	actual, err := l.Entries(1, uint64(len(expected))+1, math.MaxUint64)
	if err != nil || !areEntriesEqual(actual, expected) {
		f.Fatalf("entries=%v error=%v, expected %v", actual, err, expected)
	}
}

func (f *fixture) requireFirstIndex(l *Log, expected uint64) {
	f.Helper()
	first, _ := getBounds(l)
	requireEqual(f, "first_index", first, expected)
}

func (f *fixture) requireDiskUsageAtMost(limitBytes int64) {
	f.Helper()
	names, err := f.memFS.List(testDirectory)
	requireNoError(f, err)
	var totalBytes int64
	for _, name := range names {
		info, err := f.memFS.Stat(f.memFS.PathJoin(testDirectory, name))
		requireNoError(f, err)
		totalBytes += info.Size()
	}
	if totalBytes > limitBytes {
		f.Fatalf("disk_bytes=%d exceeds %d", totalBytes, limitBytes)
	}
}

// editSegment durably modifies a segment file in place.
func (f *fixture) editSegment(sequence uint32, edit func(data []byte)) {
	f.Helper()
	file, err := f.memFS.OpenReadWrite(f.store.directory.makePath(sequence, segmentSuffix), writeCategory)
	requireNoError(f, err)
	defer file.Close()
	data, err := io.ReadAll(file)
	requireNoError(f, err)
	edit(data)
	_, err = file.WriteAt(data, 0)
	requireNoError(f, err)
	requireNoError(f, file.Sync())
}

func (f *fixture) corruptEntry(l *Log, index uint64) {
	p := l.index.getPosition(index)
	f.editSegment(p.getSequence(), func(data []byte) { data[p.getOffset()+fixtureEntryBytes/2] ^= 1 })
}

// stallWrites blocks each write until it receives from release.
func (f *fixture) stallWrites() (release chan struct{}) {
	synctest.Wait()
	release = make(chan struct{})
	f.inject = func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileWriteAt {
			<-release
		}
		return nil
	}
	return release
}

func isFileSync(operation errorfs.Op) bool {
	return operation.Kind == errorfs.OpFileSyncData || operation.Kind == errorfs.OpFileSync
}
