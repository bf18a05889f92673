package storage

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kiwave/kvgate/internal/kv"
	"github.com/kiwave/kvgate/internal/wire"
)

const directoryCheckInterval = 500 * time.Millisecond

// fileID identifies a file independently of its path. It is zero on a file system without inodes.
type fileID struct{ device, inode uint64 }

// IsOutOfSpace reports whether err means that a file system or a quota has no free block or inode.
func IsOutOfSpace(err error) bool {
	return kv.IsOutOfSpace(err)
}

// runDirectoryMonitor finds the faults that the open files hide: writes and fsyncs still succeed on a file that is
// unlinked, and on a file system that can create no other.
func (n *Node) runDirectoryMonitor() {
	for n.scope.Sleep(directoryCheckInterval) {
		if err := n.checkDirectory(); err != nil && !isTransient(err) {
			// The error is not ErrRejoin: whatever is at the path now must not be quarantined.
			n.scope.Fail(fmt.Errorf("data_dir=%s is not usable: %w", n.config.DataDir, err))
		}
	}
}

// isTransient reports whether err says nothing about the disk.
func isTransient(err error) bool {
	return errors.Is(err, syscall.EMFILE) || errors.Is(err, syscall.ENFILE) || errors.Is(err, syscall.EINTR) || errors.Is(err, syscall.ENOMEM)
}

func (n *Node) checkDirectory() error {
	storeIDs, err := n.directory.identifyStores()
	if err != nil {
		return err
	}
	if storeIDs != n.disk.storeIDs {
		return errors.New("it was replaced while the node ran")
	}
	if err := n.log.CheckSegments(); err != nil {
		return err
	}
	if !n.disk.rejectsFiles.Load() && !n.hasReplicationSpace() {
		return nil
	}
	err = n.directory.writeProbeFile()
	if err != nil && !IsOutOfSpace(err) {
		return err
	}
	if rejectsFiles := err != nil; n.disk.rejectsFiles.Swap(rejectsFiles) != rejectsFiles && rejectsFiles {
		n.logger.Warn("the disk counts as full because it takes no new file; check its inodes and quotas", "error", err)
	}
	return nil
}

// identifyStores returns the directories of the Raft log and of the state machine. It fails if the identity file is
// missing, if one of them is missing, or if the state machine has no manifest.
func (d *directory) identifyStores() (ids [2]fileID, err error) {
	if _, err := d.fs.Stat(d.getPath("identity")); err != nil {
		return ids, err
	}
	statePath := d.getPath("state", "pebble")
	for index, path := range []string{d.getPath("log"), statePath} {
		info, statErr := d.fs.Stat(path)
		if statErr != nil {
			return ids, statErr
		}
		ids[index] = getFileID(info)
	}
	names, err := d.fs.List(statePath)
	if err == nil && !slices.ContainsFunc(names, func(name string) bool { return strings.HasPrefix(name, "MANIFEST-") }) {
		err = fmt.Errorf("the manifest in path=%s was deleted", statePath)
	}
	return ids, err
}

func getFileID(info fs.FileInfo) fileID {
	if stat, isUnix := info.Sys().(*syscall.Stat_t); isUnix {
		return fileID{uint64(stat.Dev), stat.Ino} //nolint:unconvert // Dev has another type on macOS.
	}
	return fileID{}
}

// writeProbeFile takes one inode and one block, and returns them.
func (d *directory) writeProbeFile() error {
	path := d.getPath("probe.tmp")
	file, err := d.fs.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.Write([]byte{0})
	return errors.Join(err, file.Close(), d.fs.Remove(path))
}

// saveClusterState stops the node if the disk fails, as a write of the Raft log does. A lack of space or of file
// descriptors can end by itself, and the peers send the state until the node has it. It requires membershipLock.
func (n *Node) saveClusterState(state *wire.ClusterState) error {
	err := n.directory.saveIdentity(&wire.NodeIdentity{FormatVersion: identityFormatVersion, NodeId: n.id, ClusterState: state})
	switch {
	case err == nil:
	case !IsOutOfSpace(err) && !isTransient(err):
		n.scope.Fail(fmt.Errorf("save the cluster state: %w", err))
	case n.disk.unsavedStateVersion != state.Version:
		n.disk.unsavedStateVersion = state.Version
		n.logger.Warn("the cluster state cannot be saved, so the node keeps the previous one", "version", state.Version, "error", err)
	}
	return err
}
