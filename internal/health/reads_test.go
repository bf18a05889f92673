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
