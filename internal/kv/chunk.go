package kv

import (
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/cespare/xxhash/v2"

	"github.com/kiwave/kvgate/internal/wire"
)

// A snapshot chunk is a version byte, a flags byte, length-prefixed keys and values, and a checksum.
const (
	chunkHeaderBytes   = 2
	chunkChecksumBytes = 8
	chunkFlagLast      = 1 << 0
)

// A chunkStream numbers the chunks of one snapshot. A chunk's checksum covers the snapshot's
// identity and its sequence number, so a missing, repeated or foreign chunk fails to verify.
type chunkStream struct {
	state      *wire.ShardState
	sequence   uint64
	isComplete bool
}

func (s *chunkStream) startChunk(buffer []byte) []byte {
	return append(buffer[:0], getChunkFormatVersion(s.state), 0)
}

func appendChunkEntry(chunk, key, value []byte) []byte {
	return appendSized(appendSized(chunk, key), value)
}

func cutChunkEntry(entries []byte) (key, value, rest []byte, err error) {
	key, rest, ok := cutSized(entries)
	if ok {
		value, rest, ok = cutSized(rest)
	}
	if !ok {
		return nil, nil, nil, fmt.Errorf("the last %d bytes of the chunk are not a valid entry", len(entries))
	}
	return key, value, rest, nil
}

func (s *chunkStream) computeChecksum(content []byte) uint64 {
	digest := xxhash.New()
	addIntegers(digest, s.state.Shard.ShardId, s.state.AppliedIndex, s.sequence)
	addBytes(digest, content)
	return digest.Sum64()
}

// sealChunk completes the stream's next chunk.
func (s *chunkStream) sealChunk(chunk []byte, isLast bool) []byte {
	if isLast {
		chunk[1] |= chunkFlagLast
	}
	chunk = binary.BigEndian.AppendUint64(chunk, s.computeChecksum(chunk))
	s.sequence, s.isComplete = s.sequence+1, isLast
	return chunk
}

// openChunk verifies the stream's next chunk and returns its entries.
func (s *chunkStream) openChunk(chunk []byte) ([]byte, error) {
	if s.isComplete {
		return nil, errors.New("a chunk follows the last chunk")
	}
	if len(chunk) < chunkHeaderBytes+chunkChecksumBytes {
		return nil, fmt.Errorf("chunk sequence=%d has only %d bytes", s.sequence, len(chunk))
	}
	if chunk[0] != getChunkFormatVersion(s.state) || chunk[1]&^chunkFlagLast != 0 {
		return nil, fmt.Errorf("chunk sequence=%d has unsupported format_version=%d or flags=%#x", s.sequence, chunk[0], chunk[1])
	}
	content := chunk[:len(chunk)-chunkChecksumBytes]
	if actual, expected := binary.BigEndian.Uint64(chunk[len(content):]), s.computeChecksum(content); actual != expected {
		return nil, fmt.Errorf("chunk sequence=%d has checksum=%#x, expected %#x", s.sequence, actual, expected)
	}
	s.sequence, s.isComplete = s.sequence+1, chunk[1]&chunkFlagLast != 0
	return content[chunkHeaderBytes:], nil
}
