package sim

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kiwave/kvgate/client"
	"github.com/kiwave/kvgate/internal/wire"
)

// Each test here is a failure that a seed found, reduced to a script that does not depend on scheduling.

func TestFloorFromRolledBackEntriesIsRefreshed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := Start(t, Options{ShardCount: 1})
		leaderName := cluster.FindLeader(1)
		followerNames := excludeNames(cluster.StorageNames(), leaderName)
		olderDisk := cluster.CopyDisk(leaderName)

		cluster.CutPower(followerNames...)
		result, err := cluster.Execute(leaderName, &wire.Operation{Type: wire.OpPut, PartitionKey: []byte("uncommitted")})
		if err != nil || result.Code != wire.CodeOutcomeUnknown {
			t.Fatalf("the leader without followers returned %v, %v, expected outcome_unknown", result, err)
		}
		// The first follower takes its floor from the uncommitted entry, and the other nodes inherit it.
		cluster.Restart(followerNames[0])
		time.Sleep(3 * time.Second)
		cluster.Crash(leaderName)
		cluster.Restart(followerNames[1])
		time.Sleep(time.Second)
		cluster.RestartWithDisk(leaderName, olderDisk)

		cluster.WaitHealthy(recoveryTimeout)
		if cluster.CountLogs(eventLogTexts["floor_refreshes"]) == 0 {
			t.Fatal("no replica had an unreachable floor")
		}
	})
}

func TestSlowClockDoesNotShortenTTL(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := Start(t, Options{ShardCount: 1})
		kv, key := cluster.NewClient("c0"), client.Key{Partition: "session"}
		cluster.SetClockOffset("s0", -time.Hour)
		cluster.Crash("s1")
		time.Sleep(time.Minute)
		if _, err := kv.Put(t.Context(), key, nil); err != nil {
			t.Fatalf("a write without a TTL failed: %v", err)
		}
		if _, err := kv.Put(t.Context(), key, nil, client.WithTTL(30*time.Second)); !errors.Is(err, client.ErrRefused) {
			t.Fatalf("a write with a TTL returned %v, expected a refusal", err)
		}

		cluster.Restart("s1")
		cluster.WaitHealthy(recoveryTimeout)
		if _, err := kv.Put(t.Context(), key, nil, client.WithTTL(30*time.Second)); err != nil {
			t.Fatal(err)
		}
		cluster.SetClockOffset("s0", 0)
		time.Sleep(29 * time.Second)
		if _, err := kv.Get(t.Context(), key); err != nil {
			t.Fatalf("Get 1 s before the expiry returned %v", err)
		}
	})
}

func TestIdleShardRemembersDemotionAfterPowerLoss(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := Start(t, Options{ShardCount: 1})
		cluster.Crash("s2")
		time.Sleep(15 * time.Second)
		cluster.CutPower("s0", "s1")
		cluster.Restart("s0", "s1")
		cluster.FindLeader(1)
	})
}

func TestSnapshotResumesSoonAfterReceiverLosesPower(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := Start(t, Options{ShardCount: 1})
		cluster.RestartWithEmptyDisk("s2")
		if !cluster.CutPowerDuringSync("s2", "/incoming", 1, 10*time.Second) {
			t.Fatal("the empty node received no snapshot")
		}
		cluster.Restart("s2")
		cluster.WaitHealthy(5 * time.Second)
	})
}
