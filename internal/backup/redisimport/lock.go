package redisimport

import (
	"errors"
	"fmt"
	"os"
	"syscall"
)

// ErrCheckpointInUse means that another process, which may be suspended, holds the checkpoint.
var ErrCheckpointInUse = errors.New("another import-redis is running with this checkpoint")

// lockCheckpoint locks a file beside the checkpoint, because each save replaces the checkpoint itself.
func lockCheckpoint(checkpointPath string) (unlock func(), err error) {
	path := checkpointPath + ".lock"
	for {
		file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o600)
		if err != nil {
			return nil, fmt.Errorf("save checkpoint %s: %w", checkpointPath, err)
		}
		err = syscall.Flock(int(file.Fd()), syscall.LOCK_EX|syscall.LOCK_NB)
		if errors.Is(err, syscall.EWOULDBLOCK) {
			err = ErrCheckpointInUse
		}
		locked, statErr := file.Stat()
		if err = errors.Join(err, statErr); err != nil {
			_ = file.Close()
			return nil, fmt.Errorf("lock %s: %w", path, err)
		}
		// The previous holder may have removed the file after it was opened.
		if current, err := os.Stat(path); err == nil && os.SameFile(locked, current) {
			return func() { _, _ = os.Remove(path), file.Close() }, nil
		}
		_ = file.Close()
	}
}
