package engine

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/kiwave/kvgate/internal/admission"
)

const (
	modelTick = 25 * time.Millisecond
	// modelCapacity is the actions per second whose writes the compactions can sustain.
	modelCapacity = 200
)

// A writeModel connects a writeMeter with the real admission controller, in virtual time. Its level 0 gains
// a sublevel per memtable and loses several at once, and two thirds of its writes are applied in batches.
type writeModel struct {
	meter      writeMeter
	controller *admission.Controller
	random     *rand.Rand
	now        time.Duration
	// memTableSeconds is the time in which modelCapacity fills a memtable.
	memTableSeconds float64
	// These three are in memtables.
	deferred, unflushed, compacted float64
	sublevelCount, peakCount       int
	// compactingCount is the number of sublevels that the compaction in progress removes.
	compactingCount int
}

func newWriteModel(memTableSeconds float64) *writeModel {
	return &writeModel{controller: admission.New(admission.Config{}), random: rand.New(rand.NewPCG(1, 2)), memTableSeconds: memTableSeconds}
}

// offerLoad returns the admitted rate and the fraction of the actions that were refused. Both rates are multiples of modelCapacity.
func (m *writeModel) offerLoad(load float64, duration time.Duration) (admittedLoad, refusedRatio float64) {
	var offeredCount, admittedCount float64
	for end := m.now + duration; m.now < end; m.now += modelTick {
		var written float64
		for offset := m.drawGap(load); offset < modelTick; offset += m.drawGap(load) {
			now, info := time.Unix(1, 0).Add(m.now+offset), &admission.RequestInfo{ActionID: m.random.Uint64()}
			offeredCount++
			if shedding := m.controller.GetReport().Lookup(now, &info.Flow); !shedding.Refuses(now, info) {
				m.controller.RecordWork(now, info, admission.Work{Calls: 300, Timeout: 2 * time.Second, Level: shedding.Level})
				admittedCount++
				written += 1 / (modelCapacity * m.memTableSeconds)
			}
		}
		m.advanceTree(written)
	}
	return admittedCount / duration.Seconds() / modelCapacity, 1 - admittedCount/offeredCount
}

func (m *writeModel) drawGap(load float64) time.Duration {
	return time.Duration(m.random.ExpFloat64() / (load * modelCapacity) * float64(time.Second))
}

func (m *writeModel) advanceTree(written float64) {
	applied := written / 3
	if m.deferred += written - applied; m.now%(4*modelTick) == 0 {
		applied, m.deferred = applied+m.deferred, 0
	}
	if m.unflushed += applied; m.unflushed >= 1 {
		m.unflushed, m.sublevelCount = m.unflushed-1, m.sublevelCount+1
		m.peakCount = max(m.peakCount, m.sublevelCount)
	}
	if m.compactingCount > 0 {
		if m.compacted += modelTick.Seconds() / m.memTableSeconds; m.compacted >= float64(m.compactingCount) {
			m.sublevelCount, m.compactingCount, m.compacted = m.sublevelCount-m.compactingCount, 0, 0
		}
	} else if m.sublevelCount >= compactionSublevelCount {
		m.compactingCount = min(m.sublevelCount, compactionSublevelCount+m.random.IntN(3))
	}
	m.meter.updateRates(m.now, applied, float64(m.sublevelCount))
	m.controller.ObserveCompactionLoad(m.meter.computeDebtRatio(int64(m.sublevelCount)))
}

func TestWritesAreAdmittedAtTheRateThatCompactionsSustain(t *testing.T) {
	const windowCount, window = 20, 30 * time.Second
	for _, memTableSeconds := range []float64{1, 6} {
		for _, load := range []float64{1.5, 5} {
			t.Run(fmt.Sprintf("memtable_seconds=%v,load=%v", memTableSeconds, load), func(t *testing.T) {
				model := newWriteModel(memTableSeconds)
				model.offerLoad(0.3, window)
				// Level 0 fills first.
				model.offerLoad(load, time.Duration(30*memTableSeconds)*time.Second)
				var admittedLoads []float64
				for range windowCount {
					admittedLoad, _ := model.offerLoad(load, window)
					admittedLoads = append(admittedLoads, admittedLoad)
				}
				if slices.Min(admittedLoads) < 0.8 || slices.Max(admittedLoads) > 1.3 || model.peakCount >= pressureSublevelCount {
					t.Errorf("admitted_loads=%.2f with peak_sublevel_count=%d, expected 0.8 to 1.3 and fewer than %d", admittedLoads, model.peakCount, pressureSublevelCount)
				}
				model.offerLoad(0.4, time.Second)
				if _, refusedRatio := model.offerLoad(0.4, window); refusedRatio > 0 {
					t.Errorf("refused_ratio=%v from 1 s after the overload, expected 0", refusedRatio)
				}
			})
		}
	}
}

// startSlowMemTableOverload returns a model whose level 0 has filled at five times modelCapacity.
func startSlowMemTableOverload(seed uint64) *writeModel {
	model := newWriteModel(6)
	model.random = rand.New(rand.NewPCG(seed, 2))
	model.offerLoad(0.3, 30*time.Second)
	model.offerLoad(5, 3*time.Minute)
	return model
}

// The seeds of these two tests are those of journal/bugs/write-admission-undershoots.md.
func TestWriteAdmissionDoesNotUndershoot(t *testing.T) {
	if admittedLoad, _ := startSlowMemTableOverload(57).offerLoad(5, 30*time.Second); admittedLoad < 0.8 {
		t.Errorf("admitted_load=%.2f, expected at least 0.8", admittedLoad)
	}
}

func TestDeepLevelZeroShedsNothingAfterOverload(t *testing.T) {
	model := startSlowMemTableOverload(97)
	for range 20 {
		model.offerLoad(5, 30*time.Second)
	}
	model.offerLoad(0.4, time.Second)
	if _, refusedRatio := model.offerLoad(0.4, 30*time.Second); refusedRatio > 0 {
		t.Errorf("refused_ratio=%v from 1 s after the overload, expected 0", refusedRatio)
	}
}

func TestWritesWithoutBacklogAreNotShed(t *testing.T) {
	model := newWriteModel(6)
	for _, phase := range []struct {
		load     float64
		duration time.Duration
	}{{0.01, time.Minute}, {10, 4 * time.Second}, {0.1, time.Minute}, {0.9, 10 * time.Minute}} {
		if _, refusedRatio := model.offerLoad(phase.load, phase.duration); refusedRatio > 0 {
			t.Errorf("load=%v: refused_ratio=%v with peak_sublevel_count=%d, expected 0", phase.load, refusedRatio, model.peakCount)
		}
	}
}
