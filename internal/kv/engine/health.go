package engine

import (
	"errors"
	"fmt"
	"log/slog"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

// backgroundRetryDelay paces Pebble, which retries a failed flush or compaction at once.
const backgroundRetryDelay = 100 * time.Millisecond

// IsCorruption reports whether err means that the store's own files are damaged.
func IsCorruption(err error) bool {
	// Pebble's marker is invisible to errors.Is, and its own check does not search joined errors.
	switch wrapper := err.(type) { //nolint:errorlint // This is the traversal of the error tree.
	case interface{ Unwrap() []error }:
		for _, cause := range wrapper.Unwrap() {
			if IsCorruption(cause) {
				return true
			}
		}
	case interface{ Unwrap() error }:
		if IsCorruption(wrapper.Unwrap()) {
			return true
		}
	}
	return pebble.IsCorruptionError(err)
}

// MarkCorruption returns err as an error for which IsCorruption holds.
func MarkCorruption(err error) error {
	return fmt.Errorf("%w: %w", pebble.ErrCorruption, err)
}

// health records the first error that stops the store. It is also Pebble's logger.
type health struct {
	logger    *slog.Logger
	onFailure func(error)
	failure   atomic.Pointer[error]
	failed    chan struct{}
	// isRetrying is set by a background error that can end without a restart.
	isRetrying atomic.Bool
	// isFlushBlocked is set while the latest flush has failed for lack of space, which Pebble retries until it succeeds.
	isFlushBlocked atomic.Bool
	// isClosing ends the pacing of reads. Close waits for Pebble's pass over the statistics of all tables,
	// which would otherwise take backgroundRetryDelay for each.
	isClosing atomic.Bool
}

func newHealth(options Options) *health {
	return &health{logger: options.Logger, onFailure: options.OnFailure, failed: make(chan struct{})}
}

func (h *health) getFailure() error {
	if failure := h.failure.Load(); failure != nil {
		return *failure
	}
	return nil
}

func (h *health) recordFailure(cause error) {
	failure := fmt.Errorf("kv: store failed: %w", cause)
	if h.failure.CompareAndSwap(nil, &failure) {
		h.logger.Error("store failed", "error", cause)
		close(h.failed)
		h.onFailure(failure)
	}
}

// guardFS rejects every modification after a failure. Pebble assumes that Fatalf does not return; it
// could otherwise delete files that a partly written manifest refers to.
func (h *health) guardFS(fs vfs.FS) vfs.FS {
	return errorfs.Wrap(fs, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpCreate && (h.isRetrying.Swap(false) || h.getFailure() != nil) {
			time.Sleep(backgroundRetryDelay)
		}
		if failure := h.getFailure(); failure != nil && isInRetryLoop(operation.Kind, failure) {
			if operation.Kind == errorfs.OpGetDiskUsage || !h.isClosing.Load() {
				time.Sleep(backgroundRetryDelay)
			}
			return failure
		}
		// Pebble syncs its directory once for a new manifest and the marker that names it. A power loss
		// could keep the marker alone, and the store would not open again.
		if operation.Kind == errorfs.OpCreate && h.getFailure() == nil && strings.HasPrefix(fs.PathBase(operation.Path), "marker.manifest.") {
			return SyncDirectory(fs, fs.PathDir(operation.Path))
		}
		// A sync changes no content, and Pebble panics if that of its directory fails.
		if operation.Kind.ReadOrWrite() == errorfs.OpIsWrite && operation.Kind != errorfs.OpFileSync {
			return h.getFailure()
		}
		return nil
	}))
}

// SyncDirectory makes the entries of the directory at path durable.
func SyncDirectory(fs vfs.FS, path string) error {
	directory, err := fs.OpenDir(path)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}

// isInRetryLoop selects a call from each job that would retry in a busy loop until Close: an empty
// flush meets a failed manifest, and table statistics reread a corrupt table. Reads are not delayed
// after other failures, because an ingestion reads under Pebble's mutex.
func isInRetryLoop(kind errorfs.OpKind, failure error) bool {
	return kind == errorfs.OpGetDiskUsage || (kind == errorfs.OpOpen || kind == errorfs.OpFileReadAt) && IsCorruption(failure)
}

// handleBackgroundError stops the store unless a retry can succeed. A retry writes new files, so it
// does not depend on pages that a failed fsync has dropped.
func (h *health) handleBackgroundError(err error) {
	switch {
	case errors.Is(err, pebble.ErrCancelledCompaction):
	case isOutOfResources(err):
		h.isRetrying.Store(true)
		h.logger.Warn("flush or compaction failed and will be retried", "error", err)
	default:
		h.recordFailure(err)
	}
}

// IsOutOfSpace reports whether err means that a file system or a quota has no free block or inode.
func IsOutOfSpace(err error) bool {
	return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT)
}

// IsFlushBlocked reports whether the disk has no room for a memtable's files, whatever free space it reports.
func (e *Engine) IsFlushBlocked() bool { return e.health.isFlushBlocked.Load() }

func isOutOfResources(err error) bool {
	return IsOutOfSpace(err) || errors.Is(err, syscall.EMFILE) || errors.Is(err, syscall.ENFILE)
}

func (h *health) handleCorruption(info pebble.DataCorruptionInfo) {
	h.recordFailure(MarkCorruption(fmt.Errorf("file=%q: %w", info.Path, info.Details)))
}

// Infof implements pebble.Logger.
func (h *health) Infof(format string, arguments ...any) {
	h.logger.Debug("pebble", "message", fmt.Sprintf(format, arguments...))
}

// Errorf implements pebble.Logger.
func (h *health) Errorf(format string, arguments ...any) {
	h.logger.Error("pebble", "message", fmt.Sprintf(format, arguments...))
}

// Fatalf implements pebble.Logger. It stops the store instead of the process.
func (h *health) Fatalf(format string, arguments ...any) {
	h.recordFailure(fmt.Errorf(format, arguments...))
}
