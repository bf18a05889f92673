package cli

import (
	"io"
	"strings"
	"testing"
	"testing/synctest"
)

// The bubble reports a deadlock if Write or Close waits for the blocked destination.
func TestLogWriterDropsRecordsWhileItsDestinationBlocks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		reader, destination := io.Pipe()
		writer := newLogWriter(destination)
		record := strings.Repeat("x", 1023) + "\n"
		_, _ = io.WriteString(writer, record)
		synctest.Wait()
		for range maxPendingLogBytes/len(record) + 5 {
			_, _ = io.WriteString(writer, record)
		}
		writer.Close()
		if count := writer.totalDroppedCount.Load(); count != 5 {
			t.Errorf("totalDroppedCount=%d, expected 5", count)
		}

		go func() {
			<-writer.flushed
			_ = destination.Close()
		}()
		output, _ := io.ReadAll(reader)
		report, ok := strings.CutPrefix(string(output), strings.Repeat(record, 1+maxPendingLogBytes/len(record)))
		if !ok || !strings.HasSuffix(report, `"dropped_record_count":5}`+"\n") {
			t.Errorf("the output has %d bytes and ends with %q", len(output), output[max(len(output)-100, 0):])
		}
	})
}
