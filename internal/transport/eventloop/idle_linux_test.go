package eventloop

import (
	"os"
	"runtime"
	"sync/atomic"
	"testing"
)

// With one processor, a loop over runtime.Gosched alone would keep the reader waiting for the monitor thread's poll.
func TestReaderOfReadyInputRunsWithinTwoRounds(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	reader, writer, err := os.Pipe()
	if err != nil {
		t.Fatal(err)
	}
	var readCount atomic.Int64
	finished := make(chan struct{})
	go func() {
		defer close(finished)
		defer reader.Close()
		for buffer := make([]byte, 1); ; readCount.Add(1) {
			if _, err := reader.Read(buffer); err != nil {
				return
			}
		}
	}()
	waitForIdle, lateCount := GetIdleWaiter(), 0
	const writeCount = 1000
	for index := range int64(writeCount) {
		if _, err := writer.Write([]byte{0}); err != nil {
			t.Fatal(err)
		}
		waitForIdle()
		waitForIdle()
		if readCount.Load() <= index {
			lateCount++
		}
	}
	_ = writer.Close()
	// A reader whose thread the kernel has preempted in a system call loses its processor.
	if <-finished; lateCount > writeCount/2 {
		t.Errorf("%d of %d reads took over two rounds, expected few", lateCount, writeCount)
	}
}
