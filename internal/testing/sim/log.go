package sim

import (
	"io"
	"log/slog"
	"strings"
	"sync"
)

const logTailRecordCount = 200

// logSink keeps the log records of all nodes in the order of virtual time.
type logSink struct {
	mutex   sync.Mutex
	records []string
	// output may be nil. It is unbuffered, so that a panic loses no record.
	output io.Writer
}

func (s *logSink) newLogger(nodeName string) *slog.Logger {
	return slog.New(slog.NewTextHandler(s, &slog.HandlerOptions{Level: slog.LevelDebug})).With("host", nodeName)
}

// Write receives one record per call.
func (s *logSink) Write(record []byte) (int, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.records = append(s.records, string(record))
	if s.output == nil {
		return len(record), nil
	}
	return s.output.Write(record)
}

func (s *logSink) countRecords(text string) int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	count := 0
	for _, record := range s.records {
		if strings.Contains(record, text) {
			count++
		}
	}
	return count
}

func (s *logSink) getTail() string {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return strings.Join(s.records[max(len(s.records)-logTailRecordCount, 0):], "")
}
