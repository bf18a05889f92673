package storage_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kiwave/kvgate/internal/adminclient"
	"github.com/kiwave/kvgate/internal/testing/sim"
	"github.com/kiwave/kvgate/internal/wire"
)

// These tests replay counterexamples from test/model on the real code.

const (
	testShardID     = 1
	recoveryTimeout = 5 * time.Second
)

// runWithShard starts three nodes with one data shard. names[0] is its leader.
func runWithShard(t *testing.T, test func(t *testing.T, cluster *sim.Cluster, names []string)) {
	synctest.Test(t, func(t *testing.T) {
		cluster := sim.Start(t, sim.Options{Seed: 1, GatewayCount: 1, ShardCount: 1})
		names := cluster.StorageNames()
		leaderIndex := slices.Index(names, cluster.FindLeader(testShardID))
		names[0], names[leaderIndex] = names[leaderIndex], names[0]
		test(t, cluster, names)
	})
}

func putValue(cluster *sim.Cluster, name, value string) bool {
	result, err := cluster.Execute(name, &wire.Operation{Type: wire.OpPut, PartitionKey: []byte("key"), Value: []byte(value)})
	return err == nil && result.Code == wire.CodeOK
}

func requireValue(t *testing.T, cluster *sim.Cluster, expected string) {
	t.Helper()
	result, err := cluster.Execute(cluster.FindLeader(testShardID), &wire.Operation{Type: wire.OpGet, PartitionKey: []byte("key")})
	if err != nil || string(result.Value) != expected {
		t.Fatalf("get returned %v, %v, expected value=%q", result, err, expected)
	}
}

func waitForReplica(cluster *sim.Cluster, name string, accept func(*wire.ReplicaReport) bool) {
	cluster.WaitUntil(recoveryTimeout, func() error {
		report, err := cluster.GetReport(name)
		for _, replica := range report.GetReplicas() {
			if replica.ShardId == testShardID && accept(replica) {
				return nil
			}
		}
		return fmt.Errorf("node=%s has report=%v, error=%w", name, report.GetReplicas(), err)
	})
}

func buildDemotion(cluster *sim.Cluster, name string) *wire.ShardAdminRequest {
	demoted := cluster.GetReplicas(testShardID)[name]
	change := &wire.ChangeReplicas{ConfigIndex: demoted.Shard.ConfigIndex, DemoteReplicaId: demoted.ReplicaId}
	return &wire.ShardAdminRequest{ShardId: testShardID, Action: &wire.ShardAdminRequest_ChangeReplicas{ChangeReplicas: change}}
}

func hasFloor(replica *wire.ReplicaReport) bool { return !replica.Recovering }

// The follower's log is as long as its stale Match, so its rejection hint is not below Match.
func TestOldDiskWithDivergentSuffixCatchesUp(t *testing.T) {
	runWithShard(t, func(_ *testing.T, cluster *sim.Cluster, names []string) {
		cluster.Partition(names[:1], names[1:])
		for range 2 {
			go putValue(cluster, names[0], "uncommitted")
			time.Sleep(20 * time.Millisecond)
		}
		olderDisk := cluster.CopyDisk(names[0])
		cluster.WaitUntil(recoveryTimeout, func() error {
			if replicas := cluster.GetReplicas(testShardID); !replicas[names[1]].Serving && !replicas[names[2]].Serving {
				return fmt.Errorf("no new leader in %v", replicas)
			}
			return nil
		})
		cluster.Network.Heal()
		cluster.WaitHealthy(recoveryTimeout)
		cluster.RestartWithDisk(names[0], olderDisk)
		waitForReplica(cluster, names[0], (*wire.ReplicaReport).GetCaughtUp)
	})
}

// Only the demoted voter has the change after the rollback, so it must be able to win an election.
func TestShardElectsLeaderAfterRollbackDuringDemotion(t *testing.T) {
	runWithShard(t, func(t *testing.T, cluster *sim.Cluster, names []string) {
		olderDisk, request := cluster.CopyDisk(names[0]), buildDemotion(cluster, names[2])
		cluster.Partition(names[:1], names[1:2])
		if !putValue(cluster, names[0], "acknowledged") {
			t.Fatal("the write failed")
		}
		if err := cluster.AdministerShard(names[0], request); err != nil {
			t.Fatal(err)
		}
		cluster.CutPower(names[:2]...)
		cluster.Network.Heal()
		cluster.Restart(names[1])
		cluster.RestartWithDisk(names[0], olderDisk)
		requireValue(t, cluster, "acknowledged")
	})
}

// Both survivors have the lost node's floor, and each would pass it back to the other.
func TestTrustSurvivorsReleasesReplicasBelowTheLostNodesFloor(t *testing.T) {
	runWithShard(t, func(t *testing.T, cluster *sim.Cluster, names []string) {
		lostName, survivors := names[0], names[1:]
		if !putValue(cluster, lostName, "acknowledged") {
			t.Fatal("the write failed")
		}
		time.Sleep(100 * time.Millisecond)
		cluster.Partition(names[:1], survivors)
		go putValue(cluster, lostName, "uncommitted")
		time.Sleep(20 * time.Millisecond)
		cluster.Crash(names...)
		// The lost node never reaches both survivors, so it answers them but never leaves recovery.
		for index, survivor := range survivors {
			cluster.Crash(lostName, survivor)
			cluster.Network.Heal()
			cluster.Partition(names[:1], []string{survivors[1-index]})
			if index == 0 {
				cluster.Restart(survivors[1])
			}
			cluster.Restart(lostName, survivor)
			waitForReplica(cluster, survivor, hasFloor)
		}
		cluster.Crash(lostName)
		time.Sleep(recoveryTimeout)

		status, err := cluster.GetStatus()
		if !slices.ContainsFunc(status.GetProblems(), func(problem *wire.ShardProblem) bool {
			return problem.ShardId == testShardID && problem.Unavailable && strings.Count(problem.Cause, "lacks log entries and awaits "+lostName) == 2
		}) {
			t.Fatalf("problems=%v, error=%v, expected two replicas that await %s", status.GetProblems(), err, lostName)
		}
		if _, err := adminclient.TrustSurvivors(t.Context(), cluster.Pool, cluster.StorageAddresses(), []string{lostName}); err != nil {
			t.Fatal(err)
		}
		requireValue(t, cluster, "acknowledged")
	})
}

// The demoted voter holds the change but is cut off from the leader before it commits.
func TestReplicaWithoutLeaderLearnsCommittedConfiguration(t *testing.T) {
	runWithShard(t, func(t *testing.T, cluster *sim.Cluster, names []string) {
		request := buildDemotion(cluster, names[2])
		cluster.Network.Block(names[1], names[0])
		cluster.Network.Block(names[2], names[0])
		outcome := make(chan error)
		go func() { outcome <- cluster.AdministerShard(names[0], request) }()
		time.Sleep(20 * time.Millisecond)
		cluster.Network.Block(names[0], names[2])
		cluster.Network.Unblock(names[1], names[0])
		if err := <-outcome; err != nil {
			t.Fatal(err)
		}
		// The joint configuration stays, and no election can succeed in it without the leader.
		cluster.Network.Block(names[1], names[0])
		waitForReplica(cluster, names[2], func(replica *wire.ReplicaReport) bool { return replica.Shard.IsJoint() })
	})
}
