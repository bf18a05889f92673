package jsonl

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
)

const (
	// A block ends at blockBytes or at blockLineCount lines.
	blockBytes     = 4 << 20
	blockLineCount = 8192
	// maxLineBytes admits the largest value with every byte escaped.
	maxLineBytes = 32 << 20
)

var byteOrderMark = []byte("\xef\xbb\xbf")

// block is a run of consecutive lines, without the blank ones.
type block struct {
	lines []line
	// text holds the lines until they are parsed, and ends has the end offset of each.
	text []byte
	ends []int
	// readErr is a failure to read the input after these lines.
	readErr error
	// nextLineNumber is the number of the line after the block.
	nextLineNumber int64
	parsed         chan struct{}
}

type blockReader struct {
	input     *bufio.Reader
	startLine int64
	lineCount int64
	isDone    bool
}

// readBlock sets isDone with the last block.
func (r *blockReader) readBlock() *block {
	b := &block{parsed: make(chan struct{})}
	for len(b.text) < blockBytes && len(b.lines) < blockLineCount && !r.isDone {
		start := len(b.text)
		isTooLong, err := r.appendLine(b)
		if r.isDone = err != nil; err != nil && !errors.Is(err, io.EOF) {
			b.readErr = fmt.Errorf("read line %d: %w", r.lineCount+1, err)
			break
		}
		r.lineCount++
		// Concatenated files have a mark at the start of each.
		if bytes.HasPrefix(b.text[start:], byteOrderMark) {
			copy(b.text[start:], "   ")
		}
		switch {
		case r.lineCount < r.startLine || !isTooLong && len(bytes.Trim(b.text[start:], " \t\r\n")) == 0:
			b.text = b.text[:start]
		case isTooLong:
			b.text, b.ends = b.text[:start], append(b.ends, start)
			b.lines = append(b.lines, line{number: r.lineCount, err: fmt.Errorf("the line exceeds the limit of %d bytes", maxLineBytes)})
		default:
			b.lines, b.ends = append(b.lines, line{number: r.lineCount}), append(b.ends, len(b.text))
		}
	}
	b.nextLineNumber = r.lineCount + 1
	return b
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
