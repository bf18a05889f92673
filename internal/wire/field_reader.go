package wire

import (
	"fmt"

	"google.golang.org/protobuf/encoding/protowire"
)

// fieldReader iterates over the fields of one encoded message, until err is set.
type fieldReader struct {
	data         []byte
	start, end   int // the current field, tag included
	contentStart int
	tag          uint64
	varint       uint64
	err          error
}

func (r *fieldReader) next() bool {
	start, rest := r.end, r.data[r.end:]
	if r.err != nil || len(rest) == 0 {
		return false
	}
	// Most fields have a tag of one byte, and a value or length of one or two.
	if r.start = start; len(rest) >= 2 && rest[0] < 0x80 {
		tag, value, offset := uint64(rest[0]), int(rest[1]), 2
		if value >= 0x80 {
			if len(rest) == 2 || rest[2] >= 0x80 {
				return r.readAnyField()
			}
			value, offset = value&0x7f|int(rest[2])<<7, 3
		}
		if r.tag = tag; tag&7 == varintType {
			r.varint, r.end = uint64(value), start+offset
			return true
		}
		if tag&7 == bytesType && offset+value <= len(rest) {
			r.contentStart, r.end = start+offset, start+offset+value
			return true
		}
	}
	return r.readAnyField()
}

// cutShortField returns the content of the first field of data and what follows it, if that field is length-delimited, has
// the one-byte tag, and has a length below 16 KiB. Otherwise content is nil. It is small enough to be inlined.
func cutShortField(data []byte, tag uint64) (content, rest []byte) {
	if len(data) < 3 || uint64(data[0]) != tag {
		return nil, data
	}
	start, end := 2, 2+int(data[1])
	if data[1] >= 0x80 {
		start, end = 3, end-0x7f+int(data[2])<<7
	}
	if end > len(data) || data[start-1] >= 0x80 {
		return nil, data
	}
	return data[start:end:end], data[end:]
}

// skipShortFields advances over the following fields that cutShortField accepts, and returns their number.
func (r *fieldReader) skipShortFields(tag uint64) (count int) {
	content, rest := cutShortField(r.data[r.end:], tag)
	for ; content != nil; count++ {
		content, rest = cutShortField(rest, tag)
	}
	r.end = len(r.data) - len(rest)
	return count
}

// getBytes returns the content of a length-delimited field.
func (r *fieldReader) getBytes() []byte { return r.data[r.contentStart:r.end:r.end] }

func (r *fieldReader) readAnyField() bool {
	r.tag = r.readVarint()
	size := uint64(0)
	switch protowire.Type(r.tag & 7) {
	case protowire.VarintType:
		r.varint = r.readVarint()
	case protowire.BytesType:
		size = r.readVarint()
	case protowire.Fixed32Type:
		size = 4
	case protowire.Fixed64Type:
		size = 8
	default:
		r.err = errMalformed
	}
	// The generated decoder truncates a field number to 32 bits, which would let an oversized tag
	// reach a recursive field through delegate.
	if r.err != nil || size > uint64(len(r.data)-r.end) || r.tag>>3 > uint64(protowire.MaxValidNumber) {
		r.err = errMalformed
		return false
	}
	r.contentStart, r.end = r.end, r.end+int(size)
	return true
}

func (r *fieldReader) readVarint() uint64 {
	if r.end < len(r.data) && r.data[r.end] < 0x80 {
		r.end++
		return uint64(r.data[r.end-1])
	}
	value, size := protowire.ConsumeVarint(r.data[r.end:])
	if size < 0 {
		r.err = errMalformed
		return 0
	}
	r.end += size
	return value
}

// checkSize ends the iteration with ErrFieldTooLarge if sizeBytes exceeds limitBytes.
func (r *fieldReader) checkSize(name string, sizeBytes, limitBytes int) {
	if sizeBytes > limitBytes {
		r.err = fmt.Errorf("%w: %d bytes of %s, the limit is %d", ErrFieldTooLarge, sizeBytes, name, limitBytes)
	}
}

// unmarshalField merges the current field into message with the generated decoder. That copies it, so a
// string such as a tenant's name may outlive the payload.
func (r *fieldReader) unmarshalField(message interface{ UnmarshalVT([]byte) error }) {
	r.err = message.UnmarshalVT(r.data[r.start:r.end])
}
