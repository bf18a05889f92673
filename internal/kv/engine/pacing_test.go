package engine

import (
	"runtime"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kiwave/kvgate/internal/background"
)

const pacedMemTableBytes, pacedFileBytes = 64 << 20, 8 << 20

// A pacingCase describes a store with two CPUs and a job that writes one table.
type pacingCase struct {
	category vfs.DiskWriteCategory
	status   pressureStatus
	// writeRates has the bytes committed in each of the preceding seconds. Without any, the store is idle.
	writeRates []int
	configure  func(*pacer)
}

// measureJobDuration returns the virtual time for which the job sleeps.
func (c pacingCase) measureJobDuration(t *testing.T) (duration time.Duration) {
	synctest.Test(t, func(t *testing.T) {
		p := newPacer(newPressureMonitor(pacedMemTableBytes), 2)
		p.pressure.publishStatus(&c.status)
		for index, writeRate := range c.writeRates {
			p.recordCall(writeRate)
			p.updateBudget(time.Duration(index+1) * time.Second)
		}
		if c.configure != nil {
			c.configure(p)
		}
		file, err := pacingFS{vfs.NewMem(), p}.Create("table", c.category)
		requireNoError(t, err)
		start := time.Now()
		_, err = file.Write(make([]byte, pacedFileBytes))
		requireNoError(t, err)
		duration = time.Since(start)
	})
	return duration
}

func TestBackgroundBudgetGrowsWithWriteRateAndDebt(t *testing.T) {
	for _, category := range []vfs.DiskWriteCategory{flushWriteCategory, compactionWriteCategory} {
		previous := 8 * time.Second
		for _, test := range []pacingCase{
			{writeRates: []int{0}},
			{writeRates: []int{4 << 20}},
			{writeRates: []int{4 << 20}, status: pressureStatus{debtBytes: 10 * pacedMemTableBytes}},
			{writeRates: []int{16 << 20}, status: pressureStatus{debtBytes: 10 * pacedMemTableBytes}},
		} {
			test.category = category
			duration := test.measureJobDuration(t)
			if duration <= 0 || duration > previous/2 {
				t.Errorf("category=%s, write_rates=%v, debt_bytes=%d: duration=%s, expected up to %s", category, test.writeRates, test.status.debtBytes, duration, previous/2)
			}
			previous = duration
		}
	}
}

// newOverloadCase returns 20 s of writes that leave level 0 at the depth where admission control holds it.
func newOverloadCase() pacingCase {
	return pacingCase{
		category:   compactionWriteCategory,
		status:     pressureStatus{sublevelCount: 16, debtBytes: 16 * pacedMemTableBytes},
		writeRates: slices.Repeat([]int{2 * pacedMemTableBytes}, 20),
	}
}

func TestDebtOfBurstIsRepaidNoFasterThanUsual(t *testing.T) {
	const usualRate = pacedMemTableBytes / 4
	usual := pacingCase{category: compactionWriteCategory, status: pressureStatus{debtBytes: 4 * pacedMemTableBytes}, writeRates: []int{usualRate}}
	afterBurst := newOverloadCase()
	afterBurst.writeRates = append(afterBurst.writeRates, usualRate)
	if actual, expected := afterBurst.measureJobDuration(t), usual.measureJobDuration(t); actual < expected || actual == 0 {
		t.Errorf("duration=%s one second after a burst, expected at least the usual %s", actual, expected)
	}
}

func TestPacingSparesUrgentAndHarmlessWork(t *testing.T) {
	for name, test := range map[string]pacingCase{
		"manifest":           {category: "pebble-manifest"},
		"idle store":         {category: compactionWriteCategory, configure: func(p *pacer) { p.updateBudget(time.Minute) }},
		"awaited flush":      {category: flushWriteCategory, configure: func(p *pacer) { p.waiterCount.Add(1) }},
		"awaited compaction": {category: compactionWriteCategory, configure: func(p *pacer) { p.compactionWaiterCount.Add(1) }},
		"deep level 0":       {category: compactionWriteCategory, status: pressureStatus{sublevelCount: pressureSublevelCount}},
		"limited writes":     newOverloadCase(),
		"many memtables":     {category: flushWriteCategory, status: pressureStatus{memTableCount: 3}},
	} {
		if test.writeRates == nil {
			test.writeRates = []int{0}
		}
		if duration := test.measureJobDuration(t); duration != 0 {
			t.Errorf("%s: duration=%s, expected 0", name, duration)
		}
	}
}

func TestCompactionsAreSaturatedOnlyWhileWritesContinue(t *testing.T) {
	test := newOverloadCase()
	for _, expected := range []bool{true, false} {
		test.configure = func(p *pacer) {
			if actual := p.isSaturated.Load(); actual != expected {
				t.Errorf("write_rates=%v: is_saturated=%t, expected %t", test.writeRates, actual, expected)
			}
		}
		test.measureJobDuration(t)
		test.writeRates = append(test.writeRates, pacedMemTableBytes/4)
	}
}

func TestSleepingFlushWakesWhenMemTablesAccumulate(t *testing.T) {
	const delay = time.Millisecond
	test := pacingCase{category: flushWriteCategory, writeRates: []int{0}, configure: func(p *pacer) {
		time.AfterFunc(delay, func() { p.pressure.publishStatus(&pressureStatus{memTableCount: pressureMemTableCount}) })
	}}
	if duration := test.measureJobDuration(t); duration != delay {
		t.Errorf("duration=%s, expected %s", duration, delay)
	}
}

func TestOnlyAPacedJobWaitsForACollection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		defer background.YieldToCollections()()
		p := newPacer(newPressureMonitor(pacedMemTableBytes), 2)
		p.pressure.publishStatus(&pressureStatus{})
		file, err := pacingFS{vfs.NewMem(), p}.Create("table", compactionWriteCategory)
		requireNoError(t, err)
		checkWait := func(state string, expectsWait bool) {
			time.Sleep(time.Second)
			background.RecordRequest(time.Now())
			runtime.GC()
			start := time.Now()
			_, err := file.Write([]byte{0})
			requireNoError(t, err)
			if wait := time.Since(start); (wait > 10*time.Millisecond) != expectsWait {
				t.Errorf("%s: wait=%s after a collection, expected a wait=%t", state, wait, expectsWait)
			}
		}
		checkWait("idle store", false)
		p.recordCall(0)
		p.updateBudget(time.Second)
		checkWait("busy store", true)
		p.compactionWaiterCount.Add(1)
		checkWait("urgent job", false)
		p.compactionWaiterCount.Add(-1)
		checkWait("later collection", true)
	})
}
