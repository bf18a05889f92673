package cachelog

import (
	"testing"
	"time"
)

func (m *testMarks) getPause(now time.Time, key Key) time.Duration {
	if pause := m.JoinPause(now, []Key{key}); pause != nil {
		return pause.Poll(now, now.Add(time.Hour))
	}
	return 0
}

func (m *testMarks) readRepeatedly(key Key, count int, interval time.Duration) {
	for range count {
		m.now = m.now.Add(interval)
		m.IsMarked(m.now, key)
	}
}

func TestPauseEndsForAllWritesAtTheFirstTimeLimit(t *testing.T) {
	row := NewPartitionKey(1, []byte("flags")).WithRow([]byte("a"))
	m := &testMarks{Marks: NewMarks(), now: time.Unix(1000, 0)}
	m.acquire(row)
	m.readRepeatedly(row, 2000, time.Millisecond)
	limit, laterLimit := m.now.Add(time.Millisecond), m.now.Add(time.Hour)
	first, second := m.JoinPause(m.now, []Key{row}), m.JoinPause(m.now, []Key{row})
	remaining := [...]time.Duration{
		first.Poll(m.now, limit), second.Poll(m.now, laterLimit), first.Poll(limit, limit), second.Poll(limit, laterLimit), m.getPause(limit, row),
	}
	if expected := [...]time.Duration{time.Millisecond, maxPause, 0, 0, maxPause}; remaining != expected {
		t.Errorf("remaining=%v for two writes before the first one's limit, both at it, and a new write; expected %v", remaining, expected)
	}
	select {
	case <-second.Done():
	default:
		t.Error("Done is open after the end of the pause")
	}
}

func TestPauseFollowsTheReadsThatAMarkTurnedAway(t *testing.T) {
	partition := NewPartitionKey(1, []byte("flags"))
	row, other := partition.WithRow([]byte("a")), partition.WithRow([]byte("b"))
	for name, test := range map[string]struct {
		written, read           Key
		readCount               int
		readInterval            time.Duration
		expected, expectedOther time.Duration
	}{
		"few reads":                  {row, row, freeReadCount, time.Millisecond, 0, 0},
		"gets of a row":              {row, row, freeReadCount + 20, time.Millisecond, 20 * pausePerRead, 0},
		"many gets of a short mark":  {row, row, 1001, 10 * time.Microsecond, maxPauseRatio * 10 * time.Millisecond, 0},
		"gets of another row":        {row, other, 2000, time.Millisecond, 0, 0},
		"gets under a partition":     {partition, row, 2000, time.Millisecond, maxPause, maxPause},
		"Redis reads of a partition": {row, partition, 2000, time.Millisecond, maxPause, maxPause},
	} {
		m := &testMarks{Marks: NewMarks(), now: time.Unix(1000, 0)}
		claim := m.acquire(test.written)
		m.readRepeatedly(test.read, test.readCount, test.readInterval)
		pauseUnderMark := m.getPause(m.now, test.written)
		m.now = m.now.Add(time.Second)
		m.Release(m.now, claim)
		pause, otherPause := m.getPause(m.now, test.written), m.getPause(m.now, other)
		if pauseUnderMark != test.expected || pause != test.expected || otherPause != test.expectedOther {
			t.Errorf("%s: pause=%s under the mark, %s after it and %s for another row, expected %s and %s",
				name, pauseUnderMark, pause, otherPause, test.expected, test.expectedOther)
		}
		if pause = m.getPause(m.now.Add(test.expected), test.written); pause != 0 || len(m.pacer.uncachedReads) > 0 {
			t.Errorf("%s: pause=%s and uncached_reads=%v after the pause", name, pause, m.pacer.uncachedReads)
		}
	}
}

func TestWritesUnderOneMarkAreNoBurst(t *testing.T) {
	m := &testMarks{Marks: NewMarks()}
	for range 2 * minShardKeysPerWindow {
		m.acquire(NewPartitionKey(1, []byte("flags")).WithRow([]byte("a")))
	}
	if len(m.appended) != 1 {
		t.Errorf("appended=%v, expected only the row", m.appended)
	}
}
