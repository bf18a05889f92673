package faultfs

import (
	"errors"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func createFile(t *testing.T) (*FS, vfs.File) {
	t.Helper()
	inner := vfs.NewMem()
	inner.TestingSetDiskUsage(vfs.DiskUsage{AvailBytes: 1000, TotalBytes: 1000})
	fs := New(inner)
	file, err := fs.Create("log", vfs.WriteCategoryUnspecified)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { file.Close() })
	return fs, file
}

func TestLatencyAndStallDelayFilteredSyncs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fs, file := createFile(t)
		expectSyncDuration := func(expected time.Duration) {
			t.Helper()
			start := time.Now()
			if err := file.SyncData(); err != nil || time.Since(start) != expected {
				t.Fatalf("SyncData returned %v after %v, expected nil after %v", err, time.Since(start), expected)
			}
		}
		fs.SetSyncLatency(time.Millisecond)
		expectSyncDuration(time.Millisecond)
		fs.Stall()
		time.AfterFunc(time.Minute, fs.Resume)
		expectSyncDuration(time.Minute)
		fs.Stall()
		fs.SetDelayFilter(func(path string) bool { return path != "log" })
		expectSyncDuration(0)
	})
}

func TestFailSyncs(t *testing.T) {
	fs, file := createFile(t)
	fs.FailSyncs(syscall.EIO)
	if err := file.Sync(); !errors.Is(err, syscall.EIO) || fs.InjectedErrorCount() != 1 {
		t.Fatalf("Sync returned %v with InjectedErrorCount=%d, expected EIO and 1", err, fs.InjectedErrorCount())
	}
	fs.SetFailureFilter(func(path string) bool { return path != "log" })
	if err := file.Sync(); err != nil {
		t.Fatal(err)
	}
	fs.SetFailureFilter(nil)
	fs.FailSyncs(nil)
	if err := file.Sync(); err != nil {
		t.Fatal(err)
	}
}

func TestOnlyGrowthConsumesFreeBytes(t *testing.T) {
	fs, file := createFile(t)
	expectFreeBytes := func(expected uint64) {
		t.Helper()
		if usage, err := fs.GetDiskUsage(""); err != nil || usage.AvailBytes != expected {
			t.Fatalf("GetDiskUsage returned %+v, %v, expected AvailBytes=%d", usage, err, expected)
		}
	}
	fs.SetFreeBytes(10)
	if _, err := file.Write(make([]byte, 8)); err != nil {
		t.Fatal(err)
	}
	if _, err := file.Write(make([]byte, 8)); !errors.Is(err, syscall.ENOSPC) {
		t.Fatalf("Write returned %v, expected ENOSPC", err)
	}
	if _, err := file.WriteAt(make([]byte, 8), 0); err != nil {
		t.Fatal(err)
	}
	expectFreeBytes(2)
	if err := fs.Remove("log"); err != nil {
		t.Fatal(err)
	}
	expectFreeBytes(10)
	fs.SetFreeBytes(-1)
	expectFreeBytes(1000)
}

func TestOnlyTheLastLinkReturnsSpace(t *testing.T) {
	fs, file := createFile(t)
	fs.SetFreeBytes(10)
	_, err := file.Write(make([]byte, 8))
	if err = errors.Join(err, fs.MkdirAll("tables", 0o700), fs.Link("log", "tables/1"), fs.Remove("log")); err != nil {
		t.Fatal(err)
	}
	if usage, _ := fs.GetDiskUsage(""); usage.AvailBytes != 2 {
		t.Errorf("AvailBytes=%d with one link left, expected 2", usage.AvailBytes)
	}
	if err := fs.RemoveAll("tables"); err != nil {
		t.Fatal(err)
	}
	if usage, _ := fs.GetDiskUsage(""); usage.AvailBytes != 10 {
		t.Errorf("AvailBytes=%d with no link left, expected 10", usage.AvailBytes)
	}
}
