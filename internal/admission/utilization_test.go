package admission

import (
	"testing"
	"time"
)

// runAndSampleUtilization returns the mean utilization from second 12 to second 18.
func runAndSampleUtilization(m *model, sources ...*source) (mean float64) {
	const sampleCount = 60
	for index := range time.Duration(sampleCount) {
		m.schedule(12*time.Second+index*100*time.Millisecond, func() { mean += m.controller.GetUtilization(modelEpoch.Add(m.now)) / sampleCount })
	}
	m.run(sources...)
	return mean
}

func TestUtilizationIsTheDemandOverTheCapacityWhileShedding(t *testing.T) {
	for _, load := range []float64{1.3, 2, 5} {
		m := newModel(Config{}, 4)
		utilization := runAndSampleUtilization(m, newSource("steady", 0.5, 0, 20), newSource("burst", load-0.5, 10, 20))
		expectBetween(t, "utilization over load", utilization/load, 0.75, 1.3)
		if idle := m.controller.GetUtilization(modelEpoch.Add(m.now + time.Minute)); idle != 0 {
			t.Errorf("utilization=%v of an idle server, expected 0", idle)
		}
	}
}

func TestConstantDelayIsNoUtilization(t *testing.T) {
	m := newModel(Config{}, 4)
	m.extraDelay = func() time.Duration { return 15 * time.Millisecond }
	expectBetween(t, "utilization", runAndSampleUtilization(m, newSource("steady", 0.3, 0, 20)), 0, 0.1)
}

func TestSheddingForTheNextServerIsNoUtilization(t *testing.T) {
	for resource, isOwn := range map[Resource]bool{Queue: true, Link: false} {
		controller, now := New(Config{}), modelEpoch
		for index := 0; controller.GetReport() == nil || index < 20_000; index++ {
			if now = now.Add(250 * time.Microsecond); index > 100_000 {
				t.Fatalf("resource=%d: a growing delay has caused no shedding", resource)
			}
			controller.RecordWork(now, &RequestInfo{ActionID: uint64(index + 1)}, Work{Calls: 1, Timeout: modelTimeout})
			controller.ObserveDelay(now, resource, time.Duration(1+max(index-16_000, 0))*100*time.Microsecond)
		}
		if utilization := controller.GetUtilization(now); utilization >= 1 != isOwn {
			t.Errorf("resource=%d: utilization=%v, expected at least 1 only for the server's own queue", resource, utilization)
		}
	}
}
