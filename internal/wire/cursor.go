package wire

import (
	"encoding/base64"
	"encoding/binary"
	"hash/crc32"
)

// A cursor is the format version, a checksum and the sort key to resume after, in base64url.
const (
	cursorFormatVersion = 1
	cursorHeaderBytes   = 1 + crc32.Size
)

// EncodeCursor returns the cursor of the next page of scan, or "" if resumeAfter is nil.
func EncodeCursor(scan *Operation, resumeAfter []byte) string {
	if resumeAfter == nil {
		return ""
	}
	cursor := binary.BigEndian.AppendUint32([]byte{cursorFormatVersion}, computeCursorChecksum(scan, resumeAfter))
	return base64.RawURLEncoding.EncodeToString(append(cursor, resumeAfter...))
}

// ApplyCursor sets the start of scan, unless text is empty. The scan's other fields must be set.
func ApplyCursor(scan *Operation, text string) *Result {
	if text == "" {
		return nil
	}
	cursor, err := base64.RawURLEncoding.Strict().DecodeString(text)
	if err != nil || len(cursor) < cursorHeaderBytes || cursor[0] != cursorFormatVersion ||
		binary.BigEndian.Uint32(cursor[1:]) != computeCursorChecksum(scan, cursor[cursorHeaderBytes:]) {
		return NewFailure(CodeInvalidArgument,
			"cursor=%.100q is not a next cursor of a scan with this partition key, prefix, range and direction", text)
	}
	scan.EnsureOptions().ResumeAfter = cursor[cursorHeaderBytes:]
	return nil
}

// computeCursorChecksum detects a damaged cursor and one from another scan, either of which would
// skip items silently.
func computeCursorChecksum(scan *Operation, resumeAfter []byte) uint32 {
	content := []byte{0}
	if scan.GetOptions().GetReverse() {
		content[0] = 1
	}
	fields := [][]byte{scan.GetPartitionKey(), scan.GetSortKey(), resumeAfter}
	if start, end := scan.GetOptions().GetStartKey(), scan.GetOptions().GetEndKey(); len(start)+len(end) > 0 {
		fields = append(fields, start, end)
	}
	for _, field := range fields {
		content = append(binary.AppendUvarint(content, uint64(len(field))), field...)
	}
	return crc32.ChecksumIEEE(content)
}
