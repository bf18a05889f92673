package sim_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/kiwave/kvgate/internal/testing/sim"
	"github.com/kiwave/kvgate/internal/wire"
)

func TestReadsContinueAcrossElectionsOnExhaustedDisks(t *testing.T) {
	t.Parallel()
	for _, names := range [][]string{{"s0", "s1"}, {"s0", "s1", "s2"}} {
		t.Run(fmt.Sprintf("exhausted_count=%d", len(names)), func(t *testing.T) {
			runScenario(t, sim.Options{}, func(t *testing.T, s *scenario) {
				s.TransferLeadership(1, "s0")
				s.putValues(10, 100, 0)
				for _, name := range names {
					s.DiskFaults(name).SetFreeBytes(sim.DiskReserveBytes / 10)
				}
				// A leader with space also proposes entries that no follower takes.
				time.Sleep(15 * time.Second)
				s.verifyValues()
				if err := s.SplitShard(1); err == nil {
					t.Error("a split succeeded without a quorum that has space")
				}
				s.verifyValues()
				leaderName := s.FindLeader(1)
				s.Network.Pause(leaderName)
				time.Sleep(3 * time.Second)
				s.verifyValues()
				s.Network.Resume(leaderName)
				time.Sleep(5 * time.Second)
				s.verifyValues()
				for _, name := range names {
					s.DiskFaults(name).SetFreeBytes(-1)
				}
				s.WaitUntil(recoveryTimeout, func() error { return s.putValue(s.getUnusedKey(), 100) })
				s.WaitHealthy(recoveryTimeout)
				s.CompareChecksums()
			})
		})
	}
}

// Only the leader has the write, and it wins the next election, so the write precedes its first entry.
func TestExhaustedDisksTakeUncommittedEntriesOfEarlierTerm(t *testing.T) {
	runScenario(t, sim.Options{}, func(t *testing.T, s *scenario) {
		s.TransferLeadership(1, "s0")
		s.putValues(10, 100, 0)
		s.Crash("s2")
		s.DiskFaults("s1").SetFreeBytes(sim.DiskReserveBytes / 10)
		// The write must follow the disk check of s1, and precede the heartbeat that tells s0.
		for deadline := time.Now().Add(time.Second); s.CountLogs(`msg="disk space changed" host=s1`) == 0 && time.Now().Before(deadline); {
			time.Sleep(100 * time.Microsecond)
		}
		go func() {
			_, _ = s.Execute("s0", &wire.Operation{Type: wire.OpPut, PartitionKey: []byte("tail"), Value: make([]byte, 1<<10)}) // Any outcome is valid.
		}()
		time.Sleep(5 * time.Second)
		if replicas := s.GetReplicas(1); replicas["s0"].LastLogIndex <= replicas["s1"].LastLogIndex {
			t.Fatalf("the scenario needs an entry that only s0 has: %v", replicas)
		}
		s.Restart("s0")
		time.Sleep(10 * time.Second)
		s.verifyValues()
	}, disableController)
}
