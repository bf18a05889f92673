package kv

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const flushCategory, compactionCategory = "pebble-memtable-flush", "pebble-compaction"

// measurePause returns how long a write sleeps after one slice of work, on a busy store with two CPUs.
func measurePause(t *testing.T, category vfs.DiskWriteCategory, configure func(*pacer)) (pause time.Duration) {
	synctest.Test(t, func(t *testing.T) {
		p := &pacer{pressure: newPressureMonitor(minMemTableBytes), cpuCount: 2}
		p.pressure.publishStatus(2, compactionSublevelCount)
		p.recordCall(0)
		configure(p)
		file, err := pacingFS{vfs.NewMem(), p}.Create("table", category)
		requireNoError(t, err)
		time.Sleep(pacingSlice)
		start := time.Now()
		_, err = file.Write([]byte("block"))
		requireNoError(t, err)
		pause = time.Since(start)
	})
	return pause
}

func TestPacingEasesAsTheBacklogGrows(t *testing.T) {
	for _, category := range []vfs.DiskWriteCategory{flushCategory, compactionCategory} {
		previous := time.Hour
		for _, committedBytes := range []int{0, minMemTableBytes / 2, 4 * minMemTableBytes} {
			pause := measurePause(t, category, func(p *pacer) { p.recordCall(committedBytes) })
			if pause >= previous {
				t.Errorf("category=%s: pause=%s at committed_bytes=%d, expected less than %s", category, pause, committedBytes, previous)
			}
			previous = pause
		}
		if previous != 0 {
			t.Errorf("category=%s: pause=%s with a long backlog, expected 0", category, previous)
		}
	}
}

func TestPacingSparesUrgentAndHarmlessWork(t *testing.T) {
	for name, test := range map[string]struct {
		category  vfs.DiskWriteCategory
		configure func(*pacer)
	}{
		"manifest":       {"pebble-manifest", func(*pacer) {}},
		"idle store":     {compactionCategory, func(p *pacer) { p.callCount.Store(0) }},
		"awaited flush":  {flushCategory, func(p *pacer) { p.waiterCount.Add(1) }},
		"deep level 0":   {compactionCategory, func(p *pacer) { p.pressure.publishStatus(1, urgentSublevelCount) }},
		"many memtables": {flushCategory, func(p *pacer) { p.pressure.publishStatus(3, 0) }},
	} {
		if pause := measurePause(t, test.category, test.configure); pause != 0 {
			t.Errorf("%s: pause=%s, expected 0", name, pause)
		}
	}
}

func TestBacklogOfAnOverloadIsWorkedOffSlowly(t *testing.T) {
	measureAfterOverload := func(age time.Duration) time.Duration {
		return measurePause(t, compactionCategory, func(p *pacer) {
			store := &Store{pacer: p}
			p.pressure.publishStatus(1, compactionSublevelCount+4)
			store.SetOverloaded(true)
			store.SetOverloaded(false)
			time.Sleep(age)
		})
	}
	usual := measurePause(t, compactionCategory, func(*pacer) {})
	if early, late := measureAfterOverload(0), measureAfterOverload(4*debtTimePerSublevel); early < usual*9/10 || late != 0 {
		t.Errorf("pause=%s at the end of the overload and %s later, expected about %s and 0", early, late, usual)
	}
}
