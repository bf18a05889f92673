package health

import (
	"testing"
	"time"
)

// restartPeer ends the process of suspectID, and runs the next one for runTime.
func (f *monitorFixture) restartPeer(runTime time.Duration) {
	f.peers[0].IsLive = false
	f.advanceBy(time.Second)
	f.peers[0].IsLive = true
	f.peers[0].Incarnation++
	f.advanceBy(runTime)
}

func TestCrashLoopStartsWithThreeShortRunsAndEndsWithLongerRun(t *testing.T) {
	f := newMonitorFixture(t)
	requireStart := func(expected time.Duration) {
		t.Helper()
		if startedAt := f.GetAssessment(suspectID).CrashLoopStartedAt; startedAt != expected {
			t.Fatalf("at now=%v the crash loop has started_at=%v, expected %v", f.now, startedAt, expected)
		}
	}
	f.advanceBy(time.Minute)
	for range 5 {
		f.restartPeer(time.Second)
		f.restartPeer(time.Second)
		f.restartPeer(MaxShortRunTime + time.Second)
		requireStart(0)
	}
	f.restartPeer(4 * time.Second)
	firstExitAt := f.now
	f.restartPeer(time.Second)
	f.restartPeer(time.Second)
	requireStart(0)
	f.restartPeer(7 * time.Second)
	requireStart(firstExitAt)
	f.advanceBy(2 * time.Second)
	requireStart(0)
}
