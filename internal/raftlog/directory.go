package raftlog

import "github.com/kiwave/kvgate/internal/tailprobe"

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	segmentSuffix = ".log"
	// temporarySuffix marks a file without live data: a segment being created, or a spare.
	temporarySuffix = ".tmp"
	lockFileName    = "LOCK"

	writeCategory vfs.DiskWriteCategory = "raft-log"
)

// segmentDirectory is the locked directory of a store. Each rename and removal is durable before
// it returns: if two were reordered by a crash, recovery would see a missing segment.
type segmentDirectory struct {
	fs   vfs.FS
	path string
	lock io.Closer
}

func openDirectory(fileSystem vfs.FS, path string) (*segmentDirectory, error) {
	if err := fileSystem.MkdirAll(path, 0o750); err != nil {
		return nil, err
	}
	// A killed process may have created any ancestor without syncing its parent.
	for child, current := "", path; current != child; child, current = current, fileSystem.PathDir(current) {
		err := syncDirectory(fileSystem, current)
		// This process cannot have modified a directory that is inaccessible or on a read-only mount.
		isForeign := errors.Is(err, fs.ErrPermission) || errors.Is(err, syscall.EINVAL) || errors.Is(err, syscall.EROFS)
		if err != nil && !isForeign {
			return nil, err
		}
	}
	lock, err := fileSystem.Lock(fileSystem.PathJoin(path, lockFileName))
	if err != nil {
		return nil, fmt.Errorf("lock directory: %w", err)
	}
	return &segmentDirectory{fs: fileSystem, path: path, lock: lock}, nil
}

func syncDirectory(fileSystem vfs.FS, path string) error {
	directory, err := fileSystem.OpenDir(path)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}

func formatFileName(sequence uint32, suffix string) string {
	return fmt.Sprintf("%010d%s", sequence, suffix)
}

func (d *segmentDirectory) makePath(sequence uint32, suffix string) string {
	return d.fs.PathJoin(d.path, formatFileName(sequence, suffix))
}

// listSequences returns the sorted sequence numbers of the files with suffix.
func (d *segmentDirectory) listSequences(suffix string) ([]uint32, error) {
	names, err := d.fs.List(d.path)
	if err != nil {
		return nil, err
	}
	var sequences []uint32
	for _, name := range names {
		sequence, err := strconv.ParseUint(strings.TrimSuffix(name, suffix), 10, 32)
		if err == nil && name == formatFileName(uint32(sequence), suffix) {
			sequences = append(sequences, uint32(sequence))
		}
	}
	slices.Sort(sequences)
	return sequences, nil
}

func (d *segmentDirectory) renameFile(oldPath, newPath string) error {
	if err := d.fs.Rename(oldPath, newPath); err != nil {
		return err
	}
	return syncDirectory(d.fs, d.path)
}

func (d *segmentDirectory) removeFile(sequence uint32, suffix string) error {
	defer tailprobe.RecordSlow("logremove", time.Now())
	if err := d.fs.Remove(d.makePath(sequence, suffix)); err != nil {
		return err
	}
	return syncDirectory(d.fs, d.path)
}
