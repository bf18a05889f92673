package wire

import (
	"math/bits"

	"github.com/cespare/xxhash/v2"
)

// A touch hash names a set of keys, so that a replica can tell which of its log entries may affect a read.
// A write and a read that can share a key have a touch hash in common; a collision only sends a read to the
// leader. Gateways and storage nodes must agree on these hashes, so they never change.
//
// The touch hash of a key is the HashKey of its partition key, whatever the namespace, plus the hash of its sort key.
// These offsets replace the latter.
const (
	// rangeWriteOffset is for a write that may change any key of the partition.
	rangeWriteOffset = 1
	// anyWriteOffset is for every write to the partition.
	anyWriteOffset = 2
)

const (
	tagCommandTimeMs   = 2<<3 | varintType
	tagCommandRequests = 3<<3 | bytesType
	tagCommandDrop     = 160<<3 | bytesType
)

func hashTouchedKey(keyHash uint64, sortKey []byte) uint64 {
	return keyHash + bits.RotateLeft64(xxhash.Sum64(sortKey), 32)
}

// HashTouchedPartition returns the touch hash of a read of the whole partition.
func HashTouchedPartition(partitionKey []byte) uint64 { return HashKey(partitionKey) + anyWriteOffset }

// AllowsQuorumRead reports whether any replica can serve the operation. A lookup reads request records, which
// have no touch hash, and a Redis fingerprint is local to the leader's process.
func (x *Operation) AllowsQuorumRead() bool {
	return x.Type == OpGet || x.Type == OpScan || x.Type == OpRedisRead && !x.HasRedisFlag(RedisFingerprint)
}

// AppendReadHashes appends the touch hashes of read.
func AppendReadHashes(hashes []uint64, read *Operation) []uint64 {
	if read.Type != OpGet {
		return append(hashes, HashTouchedPartition(read.PartitionKey))
	}
	keyHash := HashKey(read.PartitionKey)
	return append(hashes, hashTouchedKey(keyHash, read.SortKey), keyHash+rangeWriteOffset)
}

// CommandFootprint is what a Command may change.
type CommandFootprint struct {
	// Hashes are the touch hashes of the writes.
	Hashes []uint64
	// TouchesAll is set for a command that may change any key, or that cannot be parsed.
	TouchesAll bool
	TimeMs     uint64
}

// Parse replaces f with the footprint of an encoded Command. It reuses Hashes and decodes no message.
func (f *CommandFootprint) Parse(encoded []byte) {
	*f = CommandFootprint{Hashes: f.Hashes[:0]}
	command, hasDrop := fieldReader{data: encoded}, false
	for command.next() {
		switch command.tag {
		case tagCommandTimeMs:
			f.TimeMs = command.varint
		case tagCommandDrop:
			hasDrop = true
		case tagCommandRequests:
			request := fieldReader{data: command.getBytes()}
			for request.next() {
				if request.tag == tagRequestOperations {
					request.err = f.addOperation(request.getBytes())
				}
			}
			command.err = request.err
		}
	}
	f.TouchesAll = f.TouchesAll || hasDrop || command.err != nil
}

func (f *CommandFootprint) addOperation(encoded []byte) error {
	var operationType OperationType
	var partitionKey, sortKey []byte
	reader := fieldReader{data: encoded}
	for reader.next() {
		switch reader.tag {
		case tagOperationType:
			operationType = OperationType(reader.varint)
		case tagOperationPartitionKey:
			partitionKey = reader.getBytes()
		case tagOperationSortKey:
			sortKey = reader.getBytes()
		}
	}
	switch hash := HashKey(partitionKey); operationType {
	case OpGet, OpScan, OpRedisRead, OpListKeys, OpReadChanges, OpLookup, OpResolve:
	case OpPut, OpDelete, OpIncrement, OpSetTTL:
		f.Hashes = append(f.Hashes, hashTouchedKey(hash, sortKey), hash+anyWriteOffset)
	case OpDeleteRange, OpAtomicBatch, OpRedisWrite, OpAppend:
		f.Hashes = append(f.Hashes, hash+rangeWriteOffset, hash+anyWriteOffset)
	default:
		f.TouchesAll = true
	}
	return reader.err
}
