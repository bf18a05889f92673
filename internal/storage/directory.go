package storage

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kiwave/kvgate/internal/wire"
)

const (
	identityFormatVersion = 1
	identityChecksumBytes = 8
	previousIdentityName  = "previous-identity"
)

var errCorruptIdentity = errors.New("identity file is corrupt or missing")

// directory is a locked data directory. Everything that belongs to one node identity is under
// "node", so that one rename quarantines it.
type directory struct {
	fs   vfs.FS
	root string
	lock io.Closer
}

func lockDirectory(fileSystem vfs.FS, root string) (*directory, error) {
	if err := fileSystem.MkdirAll(root, 0o700); err != nil {
		return nil, err
	}
	lock, err := fileSystem.Lock(fileSystem.PathJoin(root, "LOCK"))
	if err != nil {
		return nil, fmt.Errorf("data_dir=%s is in use by another process: %w", root, err)
	}
	return &directory{fs: fileSystem, root: root, lock: lock}, nil
}

func (d *directory) getPath(names ...string) string {
	return d.fs.PathJoin(append([]string{d.root, "node"}, names...)...)
}

// loadIdentity returns the stored identity. An empty directory gets a new one.
func (d *directory) loadIdentity() (*wire.NodeIdentity, error) {
	identity, err := d.readIdentityFile("identity")
	if errors.Is(err, fs.ErrNotExist) {
		return d.createIdentity()
	}
	return identity, err
}

// loadPreviousState returns nil if savePreviousState has stored no readable state.
func (d *directory) loadPreviousState() *wire.ClusterState {
	previous, _ := d.readIdentityFile(previousIdentityName) // The seeds remain.
	return previous.GetClusterState()
}

// savePreviousState follows quarantineData, and tells the next identity where its cluster is.
func (d *directory) savePreviousState(state *wire.ClusterState) error {
	if err := d.fs.MkdirAll(d.getPath(), 0o700); err != nil {
		return err
	}
	members := &wire.ClusterState{ClusterId: state.ClusterId, Nodes: state.Nodes}
	return d.writeIdentityFile(previousIdentityName, &wire.NodeIdentity{FormatVersion: identityFormatVersion, ClusterState: members})
}

func (d *directory) readIdentityFile(name string) (*wire.NodeIdentity, error) {
	file, err := d.fs.Open(d.getPath(name))
	if err != nil {
		return nil, err
	}
	defer file.Close()
	content, err := io.ReadAll(file)
	if err != nil {
		return nil, err
	}
	if len(content) < identityChecksumBytes ||
		binary.BigEndian.Uint64(content) != xxhash.Sum64(content[identityChecksumBytes:]) {
		return nil, errCorruptIdentity
	}
	identity := &wire.NodeIdentity{}
	if err := identity.UnmarshalVT(content[identityChecksumBytes:]); err != nil {
		return nil, fmt.Errorf("%w: %w", errCorruptIdentity, err)
	}
	if identity.FormatVersion != identityFormatVersion {
		return nil, fmt.Errorf("data_dir=%s has format_version=%d, this release reads %d",
			d.root, identity.FormatVersion, identityFormatVersion)
	}
	return identity, nil
}

func (d *directory) createIdentity() (*wire.NodeIdentity, error) {
	for _, name := range []string{"state", "log"} {
		if _, err := d.fs.Stat(d.getPath(name)); err == nil {
			return nil, errCorruptIdentity
		}
	}
	if err := d.fs.MkdirAll(d.getPath(), 0o700); err != nil {
		return nil, err
	}
	identity := &wire.NodeIdentity{FormatVersion: identityFormatVersion, NodeId: newRandomID()}
	return identity, errors.Join(d.saveIdentity(identity), d.syncDirectory(d.root), d.syncDirectory(d.fs.PathDir(d.root)))
}

func (d *directory) saveIdentity(identity *wire.NodeIdentity) error {
	return d.writeIdentityFile("identity", identity)
}

func (d *directory) writeIdentityFile(name string, identity *wire.NodeIdentity) error {
	payload, err := identity.MarshalVT()
	if err != nil {
		return err
	}
	temporaryPath := d.getPath("identity.tmp")
	file, err := d.fs.Create(temporaryPath, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.Write(append(binary.BigEndian.AppendUint64(nil, xxhash.Sum64(payload)), payload...))
	if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
		return err
	}
	if err := d.fs.Rename(temporaryPath, d.getPath(name)); err != nil {
		return err
	}
	return d.syncDirectory(d.getPath())
}

// quarantineData moves the identity and its data aside, and returns their new path.
func (d *directory) quarantineData() (string, error) {
	path := d.fs.PathJoin(d.root, "quarantine-"+time.Now().UTC().Format("20060102T150405.000000000"))
	if err := d.fs.Rename(d.getPath(), path); err != nil {
		return "", err
	}
	return path, d.syncDirectory(d.root)
}

func (d *directory) syncDirectory(path string) error {
	handle, err := d.fs.OpenDir(path)
	if err != nil {
		return err
	}
	return errors.Join(handle.Sync(), handle.Close())
}

// newRandomID returns a random ID other than 0, which means "none" in every message.
func newRandomID() uint64 {
	return max(rand.Uint64(), 1)
}
