package cachelog

import (
	"testing"
	"time"
)

func TestPauseFollowsTheReadsThatAMarkTurnedAway(t *testing.T) {
	partition := NewPartitionKey(1, []byte("flags"))
	row, other := partition.WithRow([]byte("a")), partition.WithRow([]byte("b"))
	for name, test := range map[string]struct {
		written, read           Key
		readCount               int
		expected, expectedOther time.Duration
	}{
		"few reads":                  {row, row, freeReadCount, 0, 0},
		"gets of a row":              {row, row, freeReadCount + 20, 20 * pausePerRead, 0},
		"gets of another row":        {row, other, 1000, 0, 0},
		"gets under a partition":     {partition, row, 1000, MaxPause, MaxPause},
		"Redis reads of a partition": {row, partition, 1000, MaxPause, MaxPause},
	} {
		m := &testMarks{Marks: NewMarks(), now: time.Unix(1000, 0)}
		claim := m.acquire(test.written)
		for range test.readCount {
			m.IsMarked(m.now, test.read)
		}
		pauseUnderMark := m.GetPause(m.now, []Key{test.written})
		m.now = m.now.Add(time.Second)
		m.Release(m.now, claim)
		pause, otherPause := m.GetPause(m.now, []Key{test.written}), m.GetPause(m.now, []Key{other})
		if pauseUnderMark != test.expected || pause != test.expected || otherPause != test.expectedOther {
			t.Errorf("%s: pause=%s under the mark, %s after it and %s for another row, expected %s and %s",
				name, pauseUnderMark, pause, otherPause, test.expected, test.expectedOther)
		}
		if pause = m.GetPause(m.now.Add(test.expected), []Key{test.written}); pause != 0 || len(m.pacer.readCounts) > 0 {
			t.Errorf("%s: pause=%s and read_counts=%v after the pause", name, pause, m.pacer.readCounts)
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
