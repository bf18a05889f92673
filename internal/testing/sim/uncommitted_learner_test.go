package sim

import (
	"maps"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kiwave/kvgate/internal/wire"
)

func TestUncommittedLearnerGetsNoReplica(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := Start(t, Options{StorageCount: 4, ShardCount: 1})
		leaderName, replicas := cluster.FindLeader(1), cluster.GetReplicas(1)
		voterNames := slices.Collect(maps.Keys(replicas))
		spareName := excludeNames(cluster.StorageNames(), voterNames...)[0]
		spare, err := cluster.GetReport(spareName)
		if err != nil {
			t.Fatal(err)
		}

		cluster.Partition([]string{leaderName}, voterNames)
		change := &wire.ChangeReplicas{ConfigIndex: replicas[leaderName].Shard.ConfigIndex, AddLearnerNodeId: spare.Node.Id}
		request := &wire.ShardAdminRequest{ShardId: 1, Action: &wire.ShardAdminRequest_ChangeReplicas{ChangeReplicas: change}}
		if err := cluster.AdministerShard(leaderName, request); err == nil {
			t.Fatal("the isolated leader committed a configuration change")
		}
		// Recovery finds the change in the log, and asks for its floor.
		cluster.Restart(leaderName)
		time.Sleep(time.Second)
		if replica := cluster.GetReplicas(1)[spareName]; replica != nil {
			t.Errorf("node=%s has replica=%v, which no committed descriptor names", spareName, replica)
		}
		cluster.Network.Heal()
		cluster.WaitHealthy(recoveryTimeout)
	})
}
