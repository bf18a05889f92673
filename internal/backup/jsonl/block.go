package jsonl

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"

	"github.com/cespare/xxhash/v2"
)

const (
	// A block ends at blockBytes or at blockLineCount lines.
	blockBytes     = 4 << 20
	blockLineCount = 8192
	// maxLineBytes admits the largest value with every byte escaped.
	maxLineBytes = 32 << 20
)

var (
	byteOrderMark = []byte("\xef\xbb\xbf")
	listKeyPrefix = []byte(`"list_key`)
)

// block is a run of consecutive lines, without the blank ones.
type block struct {
	lines []line
	// text holds the lines until they are parsed, and ends has the end offset of each.
	text []byte
	ends []int
	// readErr is a failure to read the input after these lines.
	readErr error
	// end is the start of the line after the block.
	end    position
	parsed chan struct{}
}

type blockReader struct {
	input     *bufio.Reader
	startLine int64
	stops     *StopRecords
	// next is the start of the line that has not been read, and digest has the lines before it.
	next   position
	digest *xxhash.Digest
	isDone bool
}

func newBlockReader(input io.Reader, options ImportOptions) *blockReader {
	return &blockReader{input: bufio.NewReaderSize(input, 1<<20), startLine: options.StartLine, stops: options.Stops, next: position{number: 1}, digest: xxhash.New()}
}

// readBlock sets isDone with the last block.
func (r *blockReader) readBlock() *block {
	b := &block{parsed: make(chan struct{})}
	for len(b.text) < blockBytes && len(b.lines) < blockLineCount && !r.isDone {
		if b.readErr = r.readLine(b); b.readErr != nil {
			r.isDone = true
		}
	}
	b.end = r.next
	return b
}

// readLine adds the next line to b, unless it is blank or skipped. It keeps the list elements before startLine, whose expiry
// times later lines inherit.
func (r *blockReader) readLine(b *block) error {
	start, current := len(b.text), r.next
	if current.number == r.startLine {
		if err := r.stops.checkStart(current); err != nil {
			return err
		}
	}
	isTooLong, err := r.appendLine(b)
	if r.isDone = errors.Is(err, io.EOF); err != nil && !r.isDone {
		return fmt.Errorf("read line %d: %w", current.number, err)
	}
	if isTooLong || len(b.text) > start {
		_, _ = r.digest.Write(b.text[start:]) // It never fails.
		r.next = position{current.number + 1, r.digest.Sum64()}
	}
	// Concatenated files have a mark at the start of each.
	if bytes.HasPrefix(b.text[start:], byteOrderMark) {
		copy(b.text[start:], "   ")
	}
	switch {
	case r.isDone && r.next.number < r.startLine:
		return fmt.Errorf("%w=%d: it has only %d lines", ErrWrongStartLine, r.startLine, r.next.number-1)
	case r.isDone && current.number < r.startLine:
		b.text = b.text[:start]
		return r.stops.checkStart(r.next)
	case current.number < r.startLine && (isTooLong || !bytes.Contains(b.text[start:], listKeyPrefix)),
		!isTooLong && len(bytes.Trim(b.text[start:], " \t\r\n")) == 0:
		b.text = b.text[:start]
	case isTooLong:
		b.text, b.ends = b.text[:start], append(b.ends, start)
		b.lines = append(b.lines, line{position: current, err: fmt.Errorf("the line exceeds the limit of %d bytes", maxLineBytes)})
	default:
		b.lines, b.ends = append(b.lines, line{position: current}), append(b.ends, len(b.text))
	}
	return nil
}

// appendLine consumes one line, and appends at most maxLineBytes of it to b.text.
func (r *blockReader) appendLine(b *block) (isTooLong bool, err error) {
	for start := len(b.text); ; {
		fragment, err := r.input.ReadSlice('\n')
		if isTooLong = isTooLong || len(b.text)-start+len(fragment) > maxLineBytes; !isTooLong {
			b.text = append(b.text, fragment...)
		}
		if !errors.Is(err, bufio.ErrBufferFull) {
			return isTooLong, err
		}
	}
}

func (b *block) parseLines() {
	start := 0
	for index, end := range b.ends {
		if current := &b.lines[index]; current.err == nil {
			current.err = current.parse(b.text[start:end])
		}
		start = end
	}
	b.text, b.ends = nil, nil
	close(b.parsed)
}
