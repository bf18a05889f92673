package jsonl

import (
	"fmt"
	"io"
	"os"
)

// maxSpoolMemoryBytes is the size at which a spool moves its lines to a temporary file.
const maxSpoolMemoryBytes = 8 << 20

// A spool buffers lines of any total size. Its content is that of file, followed by buffer.
type spool struct {
	buffer []byte
	file   *os.File
}

// limitMemory moves a buffer of maxSpoolMemoryBytes or more to the file.
func (s *spool) limitMemory() (err error) {
	if len(s.buffer) < maxSpoolMemoryBytes {
		return nil
	}
	if s.file == nil {
		if s.file, err = os.CreateTemp("", "kvgate-export-"); err == nil {
			// An unlinked file leaves no user data behind, even after SIGKILL.
			err = os.Remove(s.file.Name())
		}
	}
	if err == nil {
		_, err = s.file.Write(s.buffer)
	}
	if err != nil {
		return fmt.Errorf("buffer a large partition in TMPDIR=%s: %w", os.TempDir(), err)
	}
	s.buffer = s.buffer[:0]
	return nil
}

// flushLines writes the content to output and empties the spool.
func (s *spool) flushLines(output io.Writer) error {
	defer s.discardLines()
	if s.file != nil {
		if _, err := s.file.Seek(0, io.SeekStart); err != nil {
			return err
		}
		if _, err := io.Copy(output, s.file); err != nil {
			return err
		}
	}
	if len(s.buffer) == 0 {
		return nil
	}
	_, err := output.Write(s.buffer)
	return err
}

func (s *spool) discardLines() {
	if s.file != nil {
		_ = s.file.Close() // The content is no longer needed.
	}
	s.buffer, s.file = s.buffer[:0], nil
}
