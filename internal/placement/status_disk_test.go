package placement

import (
	"testing"
)

// With two full disks the shard already refuses writes that add data, and a stop changes nothing.
func TestStatusPermitsNoStopBesideOneFullDisk(t *testing.T) {
	m := newModelCluster(t, 1, 3, 3, 1, Policy{})
	reports := m.BuildReports()
	reports[2].DiskFull = true
	status := SummarizeStatus(NewClusterView(m.State, reports))
	requireEqual(t, "under_replicated_shard_count", status.UnderReplicatedShardCount, 2)
	requireEqual(t, "cause", status.Problems[1].Cause, "voter on storage-2 has a full disk")

	reports[1].DiskFull = true
	requireEqual(t, "under_replicated_shard_count", SummarizeStatus(NewClusterView(m.State, reports)).UnderReplicatedShardCount, 0)
}
