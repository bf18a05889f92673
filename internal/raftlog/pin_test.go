package raftlog

import "testing"

func TestPinOutlastsTheGrowthOfOtherLogs(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		pinned, busy := f.store.Create(1, 1), f.store.Create(2, 1)
		f.appendEntries(pinned, 10, true)
		pin := pinned.Pin(5)
		for range 100 {
			f.appendEntries(pinned, 1, true)
			f.appendEntries(busy, 50, true)
			f.requireDiskUsageAtMost((retainHintFactor + 2) * f.options.RetainBytes)
		}
		f.requireFirstIndex(pinned, 6)
		entries, err := pinned.Entries(6, 111, 1<<30)
		if err != nil || len(entries) != 105 {
			f.Fatalf("entry_count=%d, error=%v, expected 105 entries", len(entries), err)
		}
		pin.Advance(50)
		f.appendEntries(busy, 2000, true)
		f.requireFirstIndex(pinned, 51)
		pin.Release()
		f.appendEntries(busy, 2000, true)
		f.requireFirstIndex(pinned, 111)
	})
}

func TestPinOutlastsOtherLogsThatReachTheDiskLimit(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		pinned, busy := f.store.Create(1, 1), f.store.Create(2, 1)
		limitBytes := 2 * f.options.RetainBytes
		f.store.LimitRetainBytes(limitBytes, limitBytes+8*f.options.SegmentBytes)
		f.appendEntries(pinned, 10, true)
		pinned.Pin(5)
		pinned.Retain(6)
		for range 100 {
			f.appendEntries(pinned, 1, true)
			f.appendEntries(busy, 50, true)
			f.requireDiskUsageAtMost(limitBytes + 3*f.options.SegmentBytes)
		}
		f.requireFirstIndex(pinned, 6)
	})
}

func TestPinYieldsToTheDiskLimit(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		l, limitBytes := f.store.Create(1, 1), 6*f.options.RetainBytes
		f.store.LimitRetainBytes(limitBytes, limitBytes)
		l.Pin(0)
		for range 300 {
			f.appendEntries(l, 10, true)
			f.requireDiskUsageAtMost(limitBytes + 3*f.options.SegmentBytes)
		}
		f.requireDiskUsageAtMost(f.options.RetainBytes + 2*f.options.SegmentBytes)
	})
}
