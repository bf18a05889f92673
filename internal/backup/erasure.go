package backup

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"math"
	"strings"
	"sync"

	"github.com/kiwave/kvgate/internal/backup/objectstore"
	"github.com/kiwave/kvgate/internal/wire"
)

// An erasedPartition names a partition as a request record does, by its hash and the start of its key's SHA-256.
type erasedPartition struct {
	Hash Hex `json:"hash"`
	Tag  Hex `json:"tag"`
}

func newErasedPartition(hash uint64, partitionKey []byte) erasedPartition {
	digest := sha256.Sum256(partitionKey)
	return erasedPartition{Hex(hash), Hex(binary.BigEndian.Uint64(digest[:]))}
}

// An erasureSet has, for each partition, the version below which a restore leaves out its rows and the user data of its results.
type erasureSet map[erasedPartition]uint64

type erasure struct {
	erasedPartition
	Version uint64 `json:"version,string"`
}

type erasureFile struct {
	Erasures []erasure `json:"erasures"`
	// PreviousName is that of the stream's file before this one, or empty.
	PreviousName string `json:"previous_name,omitempty"`
	versioned
}

func (s erasureSet) addErasure(partition erasedPartition, version uint64) {
	s[partition] = max(s[partition], version)
}

// isErased reports whether an erasure covers what the partition had at version.
func (s erasureSet) isErased(hash uint64, partitionKey []byte, version uint64) bool {
	return len(s) > 0 && version < s[newErasedPartition(hash, partitionKey)]
}

// eraseResult makes the cluster redact the record's result when it loads that, if an erasure covers version.
func (s erasureSet) eraseResult(record *wire.BackupRecord, version uint64) {
	keyed := record.Keyed
	if len(keyed.GetPartitionTag()) == binary.Size(Hex(0)) &&
		version < s[erasedPartition{Hex(keyed.HashRange.GetFirst()), Hex(binary.BigEndian.Uint64(keyed.PartitionTag))}] {
		keyed.PartitionTag = nil
	}
}

// newErasuresName is random, because a name is not encrypted.
func newErasuresName(sequence uint64) string {
	return fmt.Sprintf("%s/%s-%s%s", erasureDirectory, formatSequence(sequence), rand.Text(), indexSuffix)
}

func (s erasureSet) writeFile(ctx context.Context, store objectstore.Store, name, previousName string) error {
	file := &erasureFile{PreviousName: previousName, versioned: versioned{formatVersion}}
	for partition, version := range s {
		file.Erasures = append(file.Erasures, erasure{partition, version})
	}
	return writeDocument(ctx, store, name, file)
}

// readStream adds the erasures of source. It fails if one after the index with firstSequence is missing, since a restore would then
// return purged rows.
func (s erasureSet) readStream(ctx context.Context, source *stream, firstSequence uint64, parallelism int) error {
	tail, err := source.readTail(ctx)
	if err != nil {
		return err
	}
	previousNames, err := s.readFiles(ctx, source.store, parallelism)
	for name := tail.ErasuresName; err == nil && parseSequence(erasureDirectory, name) > firstSequence; {
		previousName, isRead := previousNames[name]
		if !isRead {
			return newDamageError(source.store, name, "the file is missing")
		}
		delete(previousNames, name)
		name = previousName
	}
	return err
}

// readFiles adds the erasures of a stream, or of the root of a location. It returns the PreviousName of each file.
func (s erasureSet) readFiles(ctx context.Context, store objectstore.Store, parallelism int) (map[string]string, error) {
	var names []string
	for object, err := range store.List(ctx, erasureDirectory) {
		if err != nil {
			return nil, err
		}
		if strings.HasSuffix(object.Name, indexSuffix) {
			names = append(names, object.Name)
		}
	}
	var mutex sync.Mutex
	previousNames := map[string]string{}
	return previousNames, runConcurrently(ctx, len(names), parallelism, func(ctx context.Context, index int) error {
		var file erasureFile
		err := readDocument(ctx, store, names[index], &file)
		mutex.Lock()
		defer mutex.Unlock()
		previousNames[names[index]] = file.PreviousName
		for _, read := range file.Erasures {
			s.addErasure(read.erasedPartition, read.Version)
		}
		return err
	})
}

// Erase makes every later restore from the location leave out the partition, whenever it was or will be written.
func (c *Continuous) Erase(ctx context.Context, partitionKey []byte) error {
	if len(partitionKey) == 0 || len(partitionKey) > wire.MaxKeyBytes {
		return fmt.Errorf("%w: the partition key is %d bytes, expected 1 to %d", ErrInvalidOptions, len(partitionKey), wire.MaxKeyBytes)
	}
	partition := newErasedPartition(c.header.ShardKey.HashPartition(partitionKey), partitionKey)
	return erasureSet{partition: math.MaxUint64}.writeFile(ctx, c.store, newErasuresName(0), "")
}
