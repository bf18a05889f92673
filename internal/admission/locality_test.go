package admission

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"
)

func TestLocalityAdmitsTheSameLoadAndNoFewerActions(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	for range 10_000 {
		locality := Locality{ActionShare: math.Exp(-5 * random.Float64()), LoadShare: random.Float64()}
		shedding := Shedding{Level: 3 * random.Float32()}
		remote := locality.ShedRemote(shedding).GetFraction()
		local := locality.ShedLocal(shedding, remote).GetFraction()
		load := locality.LoadShare*local + (1-locality.LoadShare)*remote
		actions := locality.ActionShare*local + (1-locality.ActionShare)*remote
		if expected := shedding.GetFraction(); math.Abs(load-expected) > 1e-3 || actions < expected-1e-3 {
			t.Fatalf("%+v admits %.4f of the load and %.4f of the actions, expected %.4f", locality, load, actions, expected)
		}
	}
}

func TestLocalityChangesNothingWithoutAGain(t *testing.T) {
	shedding, hot := Shedding{Level: 1, RunningLevel: 0.5}, Shedding{Level: 1, IsHotPartition: true}
	for locality, expected := range map[Locality]Shedding{
		{ActionShare: 0.1}: shedding, {LoadShare: 0.9}: shedding, {0.5, 0.4, 2}: shedding, {0.1, math.NaN(), 2}: shedding, {0.1, 2, 2}: shedding, {0.1, 0.9, 2}: hot,
	} {
		if remote, local := locality.ShedRemote(expected), locality.ShedLocal(expected, 1); remote != expected || local != expected {
			t.Errorf("%+v gives remote=%+v and local=%+v, expected %+v", locality, remote, local, expected)
		}
	}
}

func TestReportHasTheLoadShareOfLocalActions(t *testing.T) {
	controller, now := New(Config{}), time.Now()
	// Each millisecond a local action makes 1 and then 2 calls, and a remote one makes 1.
	runActions := func(duration, delay time.Duration) {
		for range duration / time.Millisecond {
			now = now.Add(time.Millisecond)
			actionID := uint64(now.UnixMilli()) * 4
			controller.RecordWork(now, &RequestInfo{ActionID: actionID}, Work{Calls: 1})
			controller.RecordWork(now, &RequestInfo{ActionID: actionID, InProgress: true}, Work{Calls: 2})
			controller.RecordWork(now, &RequestInfo{ActionID: actionID + 2, InProgress: true}, Work{Calls: 1})
			controller.ObserveDelay(now, Reads, delay)
		}
	}
	runActions(5*time.Second, time.Millisecond)
	runActions(3*time.Second, time.Second)
	if report := controller.GetReport(); report == nil || math.Abs(float64(report.LocalShare)-0.75) > 0.01 {
		t.Fatalf("report=%+v, expected LocalShare=0.75", report)
	}
	controller.ObserveCompactionLoad(2)
	runActions(10*time.Millisecond, time.Second)
	if report := controller.GetReport(); report == nil || report.LocalShare != 0 {
		t.Fatalf("report=%+v, expected LocalShare=0 with a compaction debt", report)
	}
}

func TestOnlyACommonSurgeShedsAllActionsAlikeAtFirst(t *testing.T) {
	for arePeersSteady, expectedShare := range map[bool]float32{false: 0, true: 1} {
		controller, now := New(Config{}), time.Now()
		controller.SetPeersSteady(arePeersSteady)
		actionID := uint64(0)
		startAction := func(interval, delay time.Duration) {
			now = now.Add(interval)
			actionID += 2
			controller.RecordWork(now, &RequestInfo{ActionID: actionID}, Work{Calls: 1})
			controller.ObserveDelay(now, Reads, delay)
		}
		for range 5000 {
			startAction(time.Millisecond, time.Millisecond)
		}
		for count := 0; count < 5000 && controller.GetReport() == nil; count++ {
			startAction(time.Millisecond/5, time.Duration(count)*time.Millisecond/2)
		}
		if report := controller.GetReport(); report == nil || report.LocalShare != expectedShare {
			t.Errorf("are_peers_steady=%t: report=%+v, expected LocalShare=%g", arePeersSteady, report, expectedShare)
		}
	}
}

// One of 120 nodes has a long queue at its usual load, of which the remote actions bring a quarter.
func TestQueueOfOneNodeIsDrainedByItsLocalActions(t *testing.T) {
	for arePeersSteady, expectedRemote := range map[bool][2]float64{true: {1, 1}, false: {0, 0.3}} {
		controller, now := New(Config{}), modelEpoch
		controller.SetPeersSteady(arePeersSteady)
		for index := range uint64(8000) {
			now = now.Add(time.Millisecond)
			controller.RecordWork(now, &RequestInfo{ActionID: 4 * index}, Work{Calls: 3})
			controller.RecordWork(now, &RequestInfo{ActionID: 4*index + 2, InProgress: true}, Work{Calls: 1})
			delay := time.Millisecond
			if index >= 5000 {
				delay = time.Second
			}
			controller.ObserveDelay(now, Reads, delay)
		}
		report := controller.GetReport()
		if report == nil {
			t.Fatal("a delay of 1s for 3s caused no shedding")
		}
		locality, shedding := report.GetLocality(1.0/120), report.Lookup(now, &Flow{})
		remote := locality.ShedRemote(shedding).GetFraction()
		expectBetween(t, "admitted fraction of the remote actions", remote, expectedRemote[0], expectedRemote[1])
		expectBetween(t, "admitted fraction of the local actions", locality.ShedLocal(shedding, remote).GetFraction(), 0, 0.01)
	}
}
