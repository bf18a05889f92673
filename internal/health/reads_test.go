package health

import (
	"testing"
	"time"
)

// Peers do not read at the same moments, so their short waits do not show that their disks are faster.
func TestReadStallsNodeOnlyAtLongestTimeout(t *testing.T) {
	f := newMonitorFixture(t)
	f.sample.ReadAge, f.sample.BlockedAge = time.Hour, time.Hour
	if f.advanceBy(7 * time.Second); f.status.IsStalled || f.status.Condition != SlowDisk {
		t.Fatalf("after 7s status=%+v, expected a slow disk that is not stalled", f.status)
	}
	if f.advanceBy(2 * time.Second); !f.status.IsStalled {
		t.Fatalf("after 9s status=%+v, expected a stall", f.status)
	}
	f.sample.ReadAge, f.sample.BlockedAge = 0, 0
	if f.advanceBy(testTickInterval); f.status.IsStalled {
		t.Fatalf("after the read status=%+v, expected no stall", f.status)
	}
}

func TestBlockedReadDoesNotPostponeStallOfSync(t *testing.T) {
	f := newMonitorFixture(t)
	f.sample.ReadAge, f.sample.SyncAge, f.sample.BlockedAge = time.Hour, time.Hour, time.Hour
	if f.advanceBy(time.Second + testTickInterval); !f.status.IsStalled {
		t.Fatalf("after 1s status=%+v, expected a stall", f.status)
	}
}

func TestBlockedReadAloneIsNoStall(t *testing.T) {
	f := newMonitorFixture(t)
	f.sample.ReadAge = time.Hour
	if f.advanceBy(time.Minute); f.status.IsStalled || f.status.Condition != SlowDisk {
		t.Fatalf("after 1m status=%+v, expected a slow disk that is not stalled", f.status)
	}
}

func TestPeersThatOmitReadsAreNoReferenceForSlowReads(t *testing.T) {
	for readAge, expected := range map[time.Duration]Condition{300 * time.Millisecond: Healthy, 2 * time.Second: Healthy, time.Hour: SlowDisk} {
		f := newMonitorFixture(t)
		f.sample.ReadAge, f.peers[0].Status.OmitsReads, f.peers[1].Status.OmitsReads = readAge, true, true
		if f.advanceBy(10 * time.Second); f.status.Condition != expected {
			t.Errorf("read_age=%s: condition=%s, expected %s", readAge, f.status.Condition.Name(), expected.Name())
		}
	}
}
