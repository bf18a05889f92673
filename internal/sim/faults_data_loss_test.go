package sim

import (
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kiwave/kvgate/internal/bench/history"
)

func TestSurvivorsRestartOnceDemotionIsSynced(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := Start(t, Options{ShardCount: 1})
		report, err := cluster.GetReport("s2")
		if err != nil {
			t.Fatal(err)
		}
		cluster.Crash("s2")
		cluster.DiskFaults("s0").SetSyncLatency(300 * time.Millisecond)
		cluster.DiskFaults("s1").SetSyncLatency(300 * time.Millisecond)
		faults := &injector{Cluster: cluster}
		cluster.WaitUntil(time.Minute, func() error { return faults.checkDemoted(report.Node.Id) })

		images := []*DiskImage{cluster.CopyDisk("s0"), cluster.CopyDisk("s1")}
		cluster.CutPower("s0", "s1")
		cluster.RestartWithDisk("s0", images[0])
		cluster.RestartWithDisk("s1", images[1])
		cluster.FindLeader(0)
		cluster.FindLeader(1)
	})
}

func TestDeletedDirectoryFaultDestroysOneIdentity(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := Start(t, Options{ShardCount: 1})
		faults := &injector{
			Cluster: cluster, recorder: history.NewRecorder(history.Options{KeyCount: 36}),
			heldResources: map[string]bool{}, injectedCounts: map[string]int{},
		}
		seenNodeIDs := map[uint64]bool{}
		recordNodeIDs := func() {
			for _, name := range cluster.StorageNames() {
				if report, err := cluster.GetReport(name); err == nil {
					seenNodeIDs[report.Node.Id] = true
				}
			}
		}
		recordNodeIDs()
		// An idle node exits, whereas one whose store misses a file first reopens with a new identity, as this restart does.
		time.AfterFunc(2*time.Second, func() {
			for _, name := range cluster.StorageNames() {
				if cluster.Storage(name).Err() != nil {
					cluster.Restart(name)
				}
			}
		})
		time.AfterFunc(5*time.Second, recordNodeIDs)
		scheduled := scheduledFault{kind: &faultKind{name: "deleted_directory"}, duration: 6 * time.Second}
		(&activeFault{faults, scheduled, 0, rand.New(rand.NewPCG(1, 0))}).deleteDirectory()
		faults.repairs.Wait()
		cluster.WaitHealthy(recoveryTimeout)
		recordNodeIDs()
		if expected := len(cluster.StorageNames()) + 1; len(seenNodeIDs) != expected {
			t.Fatalf("identity_count=%d, expected %d", len(seenNodeIDs), expected)
		}
	})
}
