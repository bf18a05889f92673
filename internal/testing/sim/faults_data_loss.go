package sim

import (
	"fmt"
	"slices"
	"time"

	"github.com/kiwave/kvgate/internal/wire"
)

// repairTimeout exceeds the fault phase plus recoveryTimeout, so only a failing seed reaches it.
const repairTimeout = 2 * time.Minute

// restoreOldDisk may overlap with every fault but another loss of synced data, because the identity
// returns.
func (f *activeFault) restoreOldDisk() {
	name := f.drawStorage()
	if !f.acquireResources(resourceSyncedData) {
		return
	}
	defer f.releaseAfterRepair()
	image := f.CopyDisk(name)
	if !slices.Contains(image.ListFiles(DataDirectory), DataDirectory+"/node/identity") {
		return
	}
	time.Sleep(f.duration)
	f.withNodes([]string{name}, func() {
		f.CutPower(name)
		time.Sleep(drawDuration(f.random, 0, 2*time.Second))
		f.RestartWithDisk(name, image)
	})
}

func (f *activeFault) wipeDisk() {
	f.loseIdentity(func(name string) {
		f.CutPower(name)
		time.Sleep(f.duration)
		f.RestartWithEmptyDisk(name)
	})
}

// corruptFile replaces the disk if the corruption is still latent after the duration, or when a peer
// becomes unreachable: discarding the data after that peer's demotion leaves one of two voters, and a
// seed has to recover with no command. TestDiskLossAfterDemotionLosesNoWrite checks that case's safety.
func (f *activeFault) corruptFile() {
	f.loseIdentity(func(name string) {
		f.CutPower(name)
		path := drawElement(f.random, f.Disk(name).ListFiles(DataDirectory+"/node"))
		f.logger.Info("corrupt file", "node", name, "path", path)
		if err := f.Disk(name).CorruptFile(path, f.random.Float64()); err != nil {
			f.t.Errorf("corrupt path=%s on node=%s: %v", path, name, err)
		}
		f.stateMutex.Lock()
		f.allowedQuarantineCount++
		f.stateMutex.Unlock()
		quarantineText := eventLogTexts["quarantines"] + " host=" + name
		previousCount := f.CountLogs(quarantineText)
		f.Restart(name)
		for restartedAt := time.Now(); time.Since(restartedAt) < f.duration; time.Sleep(pollInterval) {
			// The first report fails on the connection to the previous process. A node that has only just
			// started cannot support a demotion, so that failure must not end the fault.
			if !f.reachesAllPeers(name) && time.Since(restartedAt) > minDemoteDelay/3 {
				break
			}
		}
		f.requireRunning([]string{name})
		if f.CountLogs(quarantineText) == previousCount {
			f.RestartWithEmptyDisk(name)
		}
	})
}

// reachesAllPeers is false well before the node's report could support a demotion.
func (i *injector) reachesAllPeers(name string) bool {
	report, err := i.GetReport(name)
	return err == nil && !slices.ContainsFunc(report.Peers, func(peer *wire.PeerReport) bool {
		return time.Duration(peer.UnreachableMs)*time.Millisecond > minDemoteDelay/3
	})
}

// loseIdentity runs destroy on a fully replicated cluster, and stops no other storage node until the
// lost identity is a voter nowhere: a shard may wait if two of its replicas fail and one never
// returns. Network faults, stalls and moves continue.
func (f *activeFault) loseIdentity(destroy func(name string)) {
	name := f.drawStorage()
	resources := []string{resourceJoin}
	for index := range maxStorageCount {
		resources = append(resources, formatStorageName(index))
	}
	if !f.acquireResources(append(resources, resourceSyncedData)...) {
		return
	}
	var report *wire.NodeReport
	if pollUntil(acquireTimeout, func() (err error) {
		if report, err = f.GetReport(name); err != nil {
			return err
		}
		return f.CheckHealthy()
	}) != nil {
		f.releaseResources(append(resources, resourceSyncedData)...)
		return
	}
	f.recordStart(name)
	destroy(name)
	f.repairs.Go(func() {
		if pollUntil(repairTimeout, func() error { return f.checkDemoted(report.Node.Id) }) == nil {
			f.releaseResources(resources...)
			f.releaseAfterRepair()
		}
	})
}

// releaseAfterRepair releases resourceSyncedData, in the background, once the cluster is healthy.
func (i *injector) releaseAfterRepair() {
	i.repairs.Go(func() {
		if pollUntil(repairTimeout, i.CheckHealthy) == nil {
			i.releaseResources(resourceSyncedData)
		}
	})
}

// checkDemoted returns nil once a quorum of every shard has applied a descriptor in which nodeID is not
// a voter, and has had the time to persist its commit index.
func (i *injector) checkDemoted(nodeID uint64) error {
	for shardIDs := i.listInitialShardIDs(); len(shardIDs) > 0; shardIDs = shardIDs[1:] {
		shardID := shardIDs[0]
		replicas := i.GetReplicas(shardID)
		descriptor := replicas[selectLeader(replicas)].GetShard()
		hasApplied := func(member *wire.Replica) bool {
			for _, replica := range replicas {
				if replica.ReplicaId == member.Id {
					return replica.CaughtUp && replica.Shard.GetConfigIndex() == descriptor.ConfigIndex
				}
			}
			return false
		}
		if descriptor == nil || descriptor.FindReplicaOnNode(nodeID).IsVoter() || !descriptor.HasQuorum(hasApplied) {
			return fmt.Errorf("node_id=%016x may be a voter of shard_id=%d", nodeID, shardID)
		}
		shardIDs = appendChildIDs(shardIDs, descriptor)
	}
	time.Sleep(8 * i.options.SyncLatency)
	return nil
}
