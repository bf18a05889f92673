package scenario

import "golang.org/x/sys/unix"

const canEvictFiles = true

// evictFile ignores errors, because a compaction can delete the file at any time.
func evictFile(path string) {
	if descriptor, err := unix.Open(path, unix.O_RDONLY|unix.O_CLOEXEC, 0); err == nil {
		_ = unix.Fadvise(descriptor, 0, 0, unix.FADV_DONTNEED)
		_ = unix.Close(descriptor)
	}
}
