package sim

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kiwave/kvgate/internal/testing/history"
	"github.com/kiwave/kvgate/internal/wire"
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

// A replica applies a demotion before the sync of its commit index. The first report of it must follow that sync.
func TestSurvivorsRestartOnceDemotionIsReported(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := Start(t, Options{ShardCount: 1})
		report, err := cluster.GetReport("s2")
		if err != nil {
			t.Fatal(err)
		}
		cluster.Crash("s2")
		cluster.DiskFaults("s0").SetSyncLatency(300 * time.Millisecond)
		cluster.DiskFaults("s1").SetSyncLatency(300 * time.Millisecond)
		isDemoted := func(shardID uint64) bool {
			return slices.ContainsFunc(slices.Collect(maps.Values(cluster.GetReplicas(shardID))), func(replica *wire.ReplicaReport) bool {
				return !replica.Shard.FindReplicaOnNode(report.Node.Id).IsVoter()
			})
		}
		for deadline := time.Now().Add(time.Minute); !isDemoted(0) || !isDemoted(1); time.Sleep(time.Millisecond) {
			if time.Now().After(deadline) {
				t.Fatal("node=s2 was not demoted")
			}
		}
		images := []*DiskImage{cluster.CopyDisk("s0"), cluster.CopyDisk("s1")}
		cluster.CutPower("s0", "s1")
		cluster.RestartWithDisk("s0", images[0])
		cluster.RestartWithDisk("s1", images[1])
		time.Sleep(20 * time.Second)
		for _, name := range []string{"s0", "s1"} {
			// The first request can fail on a connection from before the power loss.
			cluster.WaitUntil(time.Second, func() (err error) {
				report, err = cluster.GetReport(name)
				return err
			})
			if slices.ContainsFunc(report.Replicas, (*wire.ReplicaReport).GetRecovering) {
				t.Fatalf("survivor node=%s waits for the demoted voter", name)
			}
		}
		cluster.FindLeader(0)
		cluster.FindLeader(1)
	})
}
