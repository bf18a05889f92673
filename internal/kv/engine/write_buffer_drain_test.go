package engine

import (
	"encoding/binary"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kiwave/kvgate/internal/background"
)

// A drain is held after it has sealed its list, and before Pebble shows the write.
func TestWriteStaysVisibleDuringItsDrain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const group = 1
		e, models := openBufferModels(t, vfs.NewMem(), 1)
		buffer, key, resume := models[0].WriteBuffer, []byte("key"), make(chan struct{})
		requireNoError(t, buffer.Commit(
			func(list *WriteList) { list.AddWrite(group, key, nil, []byte("value")) },
			func(*pebble.Batch) error { <-resume; return nil }))
		drainErrors := make(chan error, 2)
		go func() { drainErrors <- buffer.Drain() }()
		synctest.Wait()
		if value, _ := buffer.AppendValue(nil, group, key); string(value) != "value" {
			t.Errorf("stale read: the buffer has value=%q during the drain, expected the written one", value)
		}
		go func() { drainErrors <- buffer.DrainGroup(group) }()
		if synctest.Wait(); len(drainErrors) > 0 {
			t.Errorf("stale read: DrainGroup returned while Pebble has value=%q, expected the written one", readValue(t, e, key))
		}
		close(resume)
		requireNoError(t, <-drainErrors)
		requireNoError(t, <-drainErrors)
	})
}

func TestBufferIsDrainedEarlyOnlyAtALowWriteRate(t *testing.T) {
	const writesPerSlice, sliceCount = uint64(background.SliceTime / drainTimePerWrite), 400
	// At this interval between two writes, the drains take exactly their share of one CPU.
	const limitInterval = time.Duration(float64(drainTimePerWrite) / earlyDrainCPUShare)
	countDrains := func(writeInterval time.Duration) (drainCount uint64) {
		synctest.Test(t, func(t *testing.T) {
			e, err := Open("db", Options{FS: vfs.NewMem(), CPUCount: 1})
			requireNoError(t, err)
			defer func() { requireNoError(t, e.Close()) }()
			buffer := e.NewWriteBuffer()
			for index := range sliceCount * writesPerSlice {
				key := binary.BigEndian.AppendUint64(nil, index)
				requireNoError(t, buffer.Commit(func(list *WriteList) { list.AddWrite(index, key, nil, key) }, func(*pebble.Batch) error { return nil }))
				time.Sleep(writeInterval)
			}
			drainCount = buffer.CountDrains()
		})
		return drainCount
	}
	if drainCount := countDrains(2 * limitInterval); drainCount < sliceCount {
		t.Errorf("drain_count=%d at half the limit's write rate, expected at least %d", drainCount, sliceCount)
	}
	if drainCount := countDrains(limitInterval / 2); drainCount > sliceCount/4 {
		t.Errorf("drain_count=%d at twice the limit's write rate, expected at most %d", drainCount, sliceCount/4)
	}
}
