package ackstate

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"syscall"

	"golang.org/x/sys/unix"
)

// DefaultDirectory is a tmpfs on every common distribution and in every container runtime.
const DefaultDirectory = "/dev/shm"

const (
	// pathBytes is the start of a file, which has the path of the node's data directory and a zero byte.
	pathBytes = unix.PathMax
	// mappedBytes is address space for more replicas than a cluster has shards. The file grows as they arrive.
	mappedBytes = 8 << 20
)

// CheckDirectory returns an error unless the contents of directory end with the machine's boot. On a disk, a
// witness could be copied and restored together with the data directory.
func CheckDirectory(directory string) error {
	var status unix.Statfs_t
	if err := unix.Statfs(directory, &status); err != nil {
		return &fs.PathError{Op: "statfs", Path: directory, Err: err}
	}
	if kind := uint32(status.Type); kind != unix.TMPFS_MAGIC && kind != unix.RAMFS_MAGIC {
		return fmt.Errorf("%s is not on a tmpfs, so its contents would outlast a reboot", directory)
	}
	return nil
}

// getUserDirectory returns the part of directory that only this user can write.
func getUserDirectory(directory string) string {
	return filepath.Join(directory, fmt.Sprint("kvgate-", os.Geteuid()))
}

func checkUserDirectory(path string) error {
	info, err := os.Lstat(path)
	if err != nil {
		return err
	}
	// Kubernetes gives the pod's own group access to a volume.
	if !info.IsDir() || int(info.Sys().(*syscall.Stat_t).Uid) != os.Geteuid() || info.Mode().Perm()&0o002 != 0 {
		return fmt.Errorf("%s is not a private directory of uid=%d", path, os.Geteuid())
	}
	return nil
}

// mappedFile is a Memory in a tmpfs.
type mappedFile struct {
	// lock is not the open file of the mapping, which would hold the lock until a killed process's memory is freed.
	lock, file *os.File
	mapping    []byte
}

// OpenFile returns the memory in directory of the node with nodeID, whose data is in dataDirectory. It also
// removes the files of that directory's earlier identities and of data directories that no longer exist.
func OpenFile(directory string, nodeID uint64, dataDirectory string) (Memory, error) {
	dataDirectory, err := filepath.Abs(dataDirectory)
	if err == nil {
		err = CheckDirectory(directory)
	}
	if err != nil {
		return nil, err
	}
	userDirectory := getUserDirectory(directory)
	if err := os.Mkdir(userDirectory, 0o700); err != nil && !errors.Is(err, fs.ErrExist) {
		return nil, err
	}
	if err := checkUserDirectory(userDirectory); err != nil {
		return nil, err
	}
	m := &mappedFile{}
	if err := m.open(filepath.Join(userDirectory, fmt.Sprintf("%016x", nodeID)), dataDirectory); err != nil {
		return nil, errors.Join(err, m.Close())
	}
	RemoveFiles(directory, dataDirectory)
	return m, nil
}

func (m *mappedFile) open(path, dataDirectory string) (err error) {
	if m.file, err = os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o600); err != nil {
		return err
	}
	if m.lock, err = lockFile(path); err != nil {
		return err
	}
	if _, err := m.file.WriteAt(append([]byte(dataDirectory[:min(len(dataDirectory), pathBytes-1)]), 0), 0); err != nil {
		return err
	}
	m.mapping, err = unix.Mmap(int(m.file.Fd()), 0, mappedBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	return os.NewSyscallError("mmap", err)
}

func lockFile(path string) (*os.File, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	if err := unix.Flock(int(file.Fd()), unix.LOCK_EX|unix.LOCK_NB); err != nil {
		return nil, errors.Join(fmt.Errorf("%s is in use by another process: %w", path, err), file.Close())
	}
	return file, nil
}

func (m *mappedFile) GetBytes() []byte { return m.mapping[pathBytes:] }

// Reserve allocates the pages now. On a full tmpfs, the first store to a new page would raise SIGBUS.
func (m *mappedFile) Reserve(byteCount int) error {
	info, err := m.file.Stat()
	if err != nil || info.Size() >= int64(pathBytes+byteCount) {
		return err
	}
	_, err = m.file.WriteAt(make([]byte, int64(pathBytes+byteCount)-info.Size()), info.Size())
	return err
}

func (m *mappedFile) Close() (err error) {
	if m.mapping != nil {
		err = os.NewSyscallError("munmap", unix.Munmap(m.mapping))
	}
	for _, file := range []*os.File{m.file, m.lock} {
		if file != nil {
			err = errors.Join(err, file.Close())
		}
	}
	return err
}

// RemoveFiles removes from directory the files that no process uses and whose data directory either is one of
// dataDirectories, which are absolute, or no longer exists. A file that it cannot remove is left to the next call.
func RemoveFiles(directory string, dataDirectories ...string) {
	userDirectory := getUserDirectory(directory)
	if checkUserDirectory(userDirectory) != nil {
		return
	}
	entries, _ := os.ReadDir(userDirectory)
	for _, entry := range entries {
		path := filepath.Join(userDirectory, entry.Name())
		content, _ := os.ReadFile(path)
		// A file without a path is being created.
		owner, _, hasPath := bytes.Cut(content, []byte{0})
		if _, err := os.Stat(string(owner)); !hasPath || !errors.Is(err, fs.ErrNotExist) && !slices.Contains(dataDirectories, string(owner)) {
			continue
		}
		if lock, err := lockFile(path); err == nil {
			_, _ = os.Remove(path), lock.Close()
		}
	}
}
