package objectstore

import (
	"errors"
	"fmt"
	"os"
	"syscall"
)

// LockFile locks a file beside filePath, because each save replaces filePath itself. Its error matches errInUse if another
// process, which may be suspended, has the lock.
func LockFile(filePath string, errInUse error) (unlock func(), err error) {
	path := filePath + ".lock"
	for {
		file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o600)
		if err != nil {
			return nil, fmt.Errorf("save %s: %w", filePath, err)
		}
		err = syscall.Flock(int(file.Fd()), syscall.LOCK_EX|syscall.LOCK_NB)
		if errors.Is(err, syscall.EWOULDBLOCK) {
			err = errInUse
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
