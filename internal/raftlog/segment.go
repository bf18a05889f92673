package raftlog

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"math"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	formatVersion = 1
	segmentMagic  = "kvgraft\n"
	// preambleBytes covers the magic, the version and their checksum. Every format version keeps
	// this layout, which distinguishes an unknown version from a corrupt header.
	preambleBytes      = 16
	segmentHeaderBytes = preambleBytes + 20

	maxZeroFillBytes = 256 << 10
	pageBytes        = 4 << 10
)

var zeros [maxZeroFillBytes]byte

// position locates a record: the segment's sequence number, then the offset, in 32 bits each.
type position uint64

// unwritten is the position of a record that was not queued and will never be durable.
const unwritten position = math.MaxUint64

func makePosition(sequence uint32, offset int64) position {
	return position(sequence)<<32 | position(offset)
}

func (p position) getSequence() uint32 { return uint32(p >> 32) }
func (p position) getOffset() int64    { return int64(uint32(p)) }

type segmentHeader struct {
	sequence uint32
	// salt is random and opens every frame, so neither the stale records of a recycled file nor
	// stale client data that imitates a frame can pass as a record.
	salt uint32
	// previousSalt and previousEnd identify the preceding segment and the end of its records.
	previousSalt, previousEnd uint32
}

func appendSegmentHeader(buffer []byte, version uint32, header segmentHeader) []byte {
	start := len(buffer)
	buffer = binary.LittleEndian.AppendUint32(append(buffer, segmentMagic...), version)
	buffer = binary.LittleEndian.AppendUint32(buffer, crc32.Checksum(buffer[start:], castagnoli))
	for _, field := range [...]uint32{header.sequence, header.salt, header.previousSalt, header.previousEnd} {
		buffer = binary.LittleEndian.AppendUint32(buffer, field)
	}
	return binary.LittleEndian.AppendUint32(buffer, crc32.Checksum(buffer[start:], castagnoli))
}

// parseSegmentHeader returns ErrCorrupt for a damaged header and ErrUnknownVersion for another format.
func parseSegmentHeader(data []byte) (segmentHeader, error) {
	readField := func(offset int) uint32 { return binary.LittleEndian.Uint32(data[offset:]) }
	hasValidChecksum := func(length int) bool {
		return len(data) >= length && crc32.Checksum(data[:length-4], castagnoli) == readField(length-4)
	}
	if !hasValidChecksum(preambleBytes) || string(data[:len(segmentMagic)]) != segmentMagic {
		return segmentHeader{}, ErrCorrupt
	}
	if version := readField(len(segmentMagic)); version != formatVersion {
		return segmentHeader{}, fmt.Errorf("%w: version=%d, supported=%d", ErrUnknownVersion, version, formatVersion)
	}
	if !hasValidChecksum(segmentHeaderBytes) {
		return segmentHeader{}, ErrCorrupt
	}
	return segmentHeader{
		sequence: readField(preambleBytes), salt: readField(preambleBytes + 4),
		previousSalt: readField(preambleBytes + 8), previousEnd: readField(preambleBytes + 12),
	}, nil
}

type segment struct {
	segmentHeader
	// file is nil until the writer reaches the segment's first record.
	file vfs.File
	// fileBytes includes zero fill and the stale content of a recycled file.
	fileBytes atomic.Int64
	// readers delays recycling and closing. Add requires Store.mutex and a listed segment.
	readers sync.WaitGroup
}

// writeAt writes data without syncing it. An fdatasync that changes no file size or extent is two
// to three times faster, so a small write that extends the file is followed by zero fill.
// The capacity of data may be overwritten.
func (s *segment) writeAt(data []byte, offset, segmentBytes int64) error {
	end := offset + int64(len(data))
	// The kernel reads a page from the disk before it changes a part of it, and a recycled file has left the
	// page cache if the data exceeds memory. Zeros through the end of the last page avoid that read.
	if lastPage := end - end%pageBytes; offset <= lastPage && lastPage < end && lastPage+pageBytes <= s.fileBytes.Load() {
		data = append(data, zeros[:lastPage+pageBytes-end]...)
	}
	if _, err := s.file.WriteAt(data, offset); err != nil {
		return err
	}
	if end <= s.fileBytes.Load() {
		return nil
	}
	if fillBytes := min(maxZeroFillBytes, segmentBytes-end); int64(len(data)) <= fillBytes/4 {
		if _, err := s.file.WriteAt(zeros[:fillBytes], end); err != nil {
			return err
		}
		end += fillBytes
	}
	s.fileBytes.Store(end)
	return nil
}

// readRecord reads and verifies the durable record at offset.
func (s *segment) readRecord(offset int64) (record, []storedEntry, error) {
	var header [frameHeaderBytes]byte
	if _, err := s.file.ReadAt(header[:], offset); err != nil {
		return record{}, nil, err
	}
	length := parseFrameLength(header[:])
	if offset+length > s.fileBytes.Load() {
		return record{}, nil, ErrCorrupt
	}
	frame := make([]byte, length)
	if _, err := s.file.ReadAt(frame, offset); err != nil {
		return record{}, nil, err
	}
	if body, ok := parseFrame(frame, s.salt, offset); ok {
		if r, entries, ok := decodeRecord(body, nil); ok {
			return r, entries, nil
		}
	}
	return record{}, nil, ErrCorrupt
}
