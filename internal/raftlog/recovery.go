package raftlog

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"
)

// recoverLogs replays the longest valid prefix of the records, makes it durable and removes the
// segments after it. It leaves tailOffset at the end of that prefix, and returns what it skipped.
func (s *Store) recoverLogs() (history, error) {
	sequences, err := s.directory.listSequences(segmentSuffix)
	if err != nil {
		return history{}, err
	}
	if err := s.openSegments(sequences); err != nil {
		return history{}, err
	}
	skippedCount, err := s.estimateHistoryLength()
	if err != nil {
		return history{}, err
	}
	logs, err := s.replaySegments(skippedCount)
	if err == nil && skippedCount > 0 && s.needsHistory(logs) {
		skippedCount = 0
		logs, err = s.replaySegments(skippedCount)
	}
	if err != nil {
		return history{}, err
	}
	skipped := history{segmentCount: skippedCount, bases: map[*Log]entryID{}}
	for shardID, l := range logs {
		recovered := l.buildLog(s, shardID)
		s.logs[shardID] = recovered
		if !l.isReset {
			skipped.bases[recovered] = recovered.index.base
		}
	}
	return skipped, s.removeUnusedFiles(sequences[len(s.segments):])
}

// openSegments lists the leading segments whose headers form a chain. It checks the version of the
// others too, so that no file of an unknown format is ever removed.
func (s *Store) openSegments(sequences []uint32) error {
	for i, sequence := range sequences {
		opened, err := s.openSegment(sequence)
		if errors.Is(err, ErrCorrupt) {
			continue
		}
		if err != nil {
			return fmt.Errorf("segment=%d: %w", sequence, err)
		}
		if i == len(s.segments) && (i == 0 || opened.isSuccessorOf(s.segments[i-1])) {
			s.segments = append(s.segments, opened)
		} else if err := opened.file.Close(); err != nil {
			return err
		}
	}
	return nil
}

func (s *segment) isSuccessorOf(previous *segment) bool {
	return s.sequence == previous.sequence+1 && s.previousSalt == previous.salt
}

func (s *Store) openSegment(sequence uint32) (*segment, error) {
	file, err := s.options.FS.OpenReadWrite(s.directory.makePath(sequence, segmentSuffix), writeCategory)
	if err != nil {
		return nil, err
	}
	opened := &segment{file: file}
	if err := opened.loadHeader(sequence); err != nil {
		_ = file.Close() // Nothing was written, and err decides whether the segment is discarded.
		return nil, err
	}
	return opened, nil
}

func (s *segment) loadHeader(sequence uint32) error {
	info, err := s.file.Stat()
	if err != nil {
		return err
	}
	s.fileBytes.Store(info.Size())
	var header [segmentHeaderBytes]byte
	length, err := s.file.ReadAt(header[:], 0)
	if err != nil && !errors.Is(err, io.EOF) {
		return err
	}
	if s.segmentHeader, err = parseSegmentHeader(header[:length]); err == nil && s.sequence != sequence {
		return ErrCorrupt
	}
	return err
}

// readContent reads the segment into buffer. next is nil unless the segment is sealed.
func (s *segment) readContent(buffer []byte, next *segment) ([]byte, error) {
	length := s.fileBytes.Load()
	if next != nil {
		length = max(segmentHeaderBytes, min(length, int64(next.previousEnd)))
	}
	data := slices.Grow(buffer[:0], int(length))[:length]
	if _, err := s.file.ReadAt(data, 0); err != nil {
		return nil, fmt.Errorf("read segment=%d: %w", s.sequence, err)
	}
	return data, nil
}

// replaySegments only syncs the first skippedCount segments. It stops at the first invalid record of the
// others, and closes and unlists the segments after it.
func (s *Store) replaySegments(skippedCount int) (logs replayer, err error) {
	logs = replayer{}
	var data []byte
	for i, current := range s.segments {
		var next *segment
		isSealed := i+1 < len(s.segments)
		if isSealed {
			next = s.segments[i+1]
		}
		if i >= skippedCount {
			if data, err = current.readContent(data, next); err != nil {
				return nil, err
			}
		}
		// A killed process leaves its last write in the page cache. A failed fsync leaves it there
		// marked clean, so that only writing it again makes it durable.
		if !isSealed {
			if _, err := current.file.WriteAt(data, 0); err != nil {
				return nil, fmt.Errorf("rewrite segment=%d: %w", current.sequence, err)
			}
		}
		if err := current.file.Sync(); err != nil {
			return nil, fmt.Errorf("sync segment=%d: %w", current.sequence, err)
		}
		if i < skippedCount {
			continue
		}
		s.tailOffset = visitRecords(current.segmentHeader, data, logs.applyRecord)
		if isSealed && s.tailOffset == int64(next.previousEnd) {
			continue
		}
		if isSealed || containsFrame(data, current.salt, s.tailOffset) {
			s.options.Logger.Warn("raft log has an invalid record; discarding the valid records after it",
				"file", s.directory.makePath(current.sequence, segmentSuffix), "offset", s.tailOffset)
		}
		for _, discarded := range s.segments[i+1:] {
			err = errors.Join(err, discarded.file.Close())
		}
		s.segments = s.segments[:i+1]
		break
	}
	return logs, err
}

// visitRecords returns the offset of the first record of the segment content in data that is invalid, or
// for which visit returns false.
func visitRecords(header segmentHeader, data []byte, visit func(record, []storedEntry, position) bool) int64 {
	var r record
	var entries []storedEntry
	for offset := int64(segmentHeaderBytes); ; {
		body, ok := parseFrame(data[offset:], header.salt, offset)
		if ok {
			r, entries, ok = decodeRecord(body, entries)
		}
		if !ok || !visit(r, entries, makePosition(header.sequence, offset)) {
			return offset
		}
		offset += frameHeaderBytes + int64(len(body))
	}
}

// FindVerifiedEnd returns the offset in the content of a segment file before which a new Store reports damage to
// any byte. nextData is the content of the following segment, or nil. In a sealed segment that covers
// every record. Otherwise it omits the last one, whose damage can pass as a torn write.
func FindVerifiedEnd(data, nextData []byte) (int64, error) {
	header, err := parseSegmentHeader(data)
	if err != nil {
		return 0, err
	}
	if next, err := parseSegmentHeader(nextData); err == nil && next.previousSalt == header.salt {
		return int64(next.previousEnd), nil
	}
	lastOffset := int64(segmentHeaderBytes)
	for offset := lastOffset; ; {
		body, ok := parseFrame(data[offset:], header.salt, offset)
		if !ok {
			return lastOffset, nil
		}
		lastOffset, offset = offset, offset+frameHeaderBytes+int64(len(body))
	}
}

// containsFrame reports whether a valid frame starts at or after offset.
func containsFrame(data []byte, salt uint32, offset int64) bool {
	marker := binary.LittleEndian.AppendUint32(nil, salt)
	for ; ; offset++ {
		distance := bytes.Index(data[offset:], marker)
		if distance < 0 {
			return false
		}
		offset += int64(distance)
		if _, ok := parseFrame(data[offset:], salt, offset); ok {
			return true
		}
	}
}

// removeUnusedFiles removes the newest segment first, so that a crash leaves the same valid prefix.
func (s *Store) removeUnusedFiles(discardedSequences []uint32) error {
	if len(discardedSequences) > 0 {
		s.options.Logger.Warn("raft log has a damaged or missing segment; discarding the segments after it",
			"directory", s.directory.path, "first_segment", discardedSequences[0], "segment_count", len(discardedSequences))
	}
	for _, sequence := range slices.Backward(discardedSequences) {
		if err := s.directory.removeFile(sequence, segmentSuffix); err != nil {
			return err
		}
	}
	temporarySequences, err := s.directory.listSequences(temporarySuffix)
	if err != nil {
		return err
	}
	for _, sequence := range temporarySequences {
		if err := s.directory.removeFile(sequence, temporarySuffix); err != nil {
			return err
		}
	}
	return nil
}
