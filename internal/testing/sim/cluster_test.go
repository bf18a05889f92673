package sim

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/kiwave/kvgate/client"
	"github.com/kiwave/kvgate/internal/wire"
)

func TestAcknowledgedWritesSurviveEachKindOfRestart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := Start(t, Options{Seed: 1})
		kv := cluster.NewClient("c0")
		key := client.Key{Partition: "counter"}
		olderDisk := cluster.CopyDisk("s1")
		for index, injectFault := range []func(){
			func() { cluster.Restart(cluster.FindLeader(cluster.FindShard(key.Partition))) },
			func() { cluster.CutPower(cluster.NodeNames()...); cluster.Restart(cluster.NodeNames()...) },
			func() { cluster.RestartWithDisk("s1", olderDisk) },
			func() { cluster.RestartWithEmptyDisk("s2") },
			func() { cluster.TransferLeadership(cluster.FindShard(key.Partition), "s2") },
		} {
			cluster.WaitUntil(10*time.Second, func() error { _, _, err := kv.Increment(t.Context(), key, 0); return err })
			if value, _, err := kv.Increment(t.Context(), key, 1); err != nil || value != int64(index+1) {
				t.Fatalf("Increment returned %d, %v, expected %d", value, err, index+1)
			}
			injectFault()
			cluster.WaitHealthy(30 * time.Second)
		}
		result, err := cluster.Execute("s2", &wire.Operation{Type: wire.OpGet, PartitionKey: []byte(key.Partition)})
		if err != nil || string(result.Value) != "5" {
			t.Fatalf("Execute returned %v, %v, expected the value 5", result, err)
		}
		cluster.CompareChecksums()
	})
}
