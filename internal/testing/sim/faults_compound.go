package sim

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/kiwave/kvgate/client"
)

// Each fault in this file is a sequence that one safety rule exists for, and that independent faults
// rarely form. test/mutation shows that the simulation fails when the rule is removed.

// cutPowerDuringStall discards the writes that every storage node is syncing, so any acknowledgement
// that preceded its sync becomes a lost write. The stall is too short to be detected.
func (f *activeFault) cutPowerDuringStall() {
	f.stopNodes(func(names ...string) {
		for _, name := range names {
			f.DiskFaults(name).Stall()
		}
		time.Sleep(drawDuration(f.random, 100*time.Millisecond, 800*time.Millisecond))
		f.CutPower(names...)
	}, f.StorageNames()...)
}

// drawVoters returns the leader of a data shard and two of its followers, or false.
func (f *activeFault) drawVoters() (leader string, followers []string, found bool) {
	replicas := f.GetReplicas(f.drawDataShard())
	if leader = selectLeader(replicas); leader == "" {
		return "", nil, false
	}
	followers = slices.DeleteFunc(slices.Sorted(maps.Keys(replicas)), func(name string) bool {
		return name == leader || !replicas[leader].Shard.FindReplica(replicas[name].ReplicaId).IsVoter()
	})
	f.random.Shuffle(len(followers), func(left, right int) { followers[left], followers[right] = followers[right], followers[left] })
	return leader, followers, len(followers) == 2
}

// withRollbackVoters draws the voters of a shard, and calls inject if the disk of rolledBack may be replaced.
func (f *activeFault) withRollbackVoters(inject func(leader, lagging, rolledBack string)) {
	if !f.acquireResources(resourceSyncedData) {
		return
	}
	defer f.releaseAfterRepair()
	leader, followers, found := f.drawVoters()
	if !found {
		return
	}
	lagging, rolledBack := followers[0], followers[1]
	f.withNodes([]string{leader, rolledBack}, func() { inject(leader, lagging, rolledBack) })
}

// commitWithoutFollower blocks the links between leader and lagging, and gives the workload time to write.
func (f *activeFault) commitWithoutFollower(leader, lagging string) (unblock func()) {
	unblockOutbound := f.blockLinks([]string{leader}, []string{lagging})
	unblockInbound := f.blockLinks([]string{lagging}, []string{leader})
	time.Sleep(drawDuration(f.random, 300*time.Millisecond, time.Second))
	return func() { unblockInbound(); unblockOutbound() }
}

// offerVoteToLaggingFollower commits writes without one follower, and then rolls the other follower
// back to before them. The two are a quorum that lacks those writes, and only the floor keeps them
// from electing a leader. The former leader restarts too: it answers the floor query, but cannot
// finish its own recovery and replicate, because it does not reach the lagging follower.
func (f *activeFault) offerVoteToLaggingFollower() {
	f.withRollbackVoters(func(leader, lagging, rolledBack string) {
		image := f.CopyDisk(rolledBack)
		time.Sleep(100 * time.Millisecond)
		defer f.commitWithoutFollower(leader, lagging)()
		f.CutPower(leader, rolledBack)
		f.RestartWithDisk(rolledBack, image)
		f.Restart(leader)
		time.Sleep(time.Second + f.duration/2)
	})
}

// crashGatewaysWithUndeliveredResponses leaves the SDK with executed writes whose responses are lost
// and whose retries are all refused, which it must not report as refusals.
func (f *activeFault) crashGatewaysWithUndeliveredResponses() {
	f.withNodes(f.GatewayNames(), func() {
		unblock := f.blockLinks(f.GatewayNames(), f.clientHosts)
		time.Sleep(100 * time.Millisecond)
		f.Crash(f.GatewayNames()...)
		unblock()
		time.Sleep(time.Second)
		f.Restart(f.GatewayNames()...)
	})
}

// isolateLeaderWithClients keeps clients on both sides of a partition while the old leader has not
// stepped down and its successor already commits.
func (f *activeFault) isolateLeaderWithClients() {
	leader, _, found := f.drawVoters()
	if !found {
		return
	}
	gateways := f.GatewayNames()
	minority := []string{leader, gateways[0]}
	majority := excludeNames(f.NodeNames(), minority...)
	f.recordStart(minority)
	defer f.blockLinks(minority, majority)()
	defer f.blockLinks(majority, minority)()
	ctx, cancel := context.WithTimeout(f.t.Context(), 1500*time.Millisecond)
	defer cancel()
	var sides sync.WaitGroup
	for _, gateway := range gateways[:2] {
		firstClientIndex := f.random.IntN(1 << 30)
		sides.Go(func() { f.runShortLivedClients(ctx, gateway, firstClientIndex) })
	}
	sides.Wait()
}

// runShortLivedClients sends load through one gateway until ctx ends. A regular client would spend
// the whole fault waiting for its first write to the isolated leader.
func (f *activeFault) runShortLivedClients(ctx context.Context, gateway string, firstClientIndex int) {
	const startInterval, lifetime = 10 * time.Millisecond, 100 * time.Millisecond
	host := f.Network.Host(fmt.Sprintf("c-%d-%s", f.index, gateway))
	kv, err := client.Dial(ctx, client.Config{
		Seeds: []string{GetAddress(gateway)}, Network: host, DisableDiscovery: true, Namespace: f.options.Namespace.GetName(),
	})
	if err != nil {
		return // Another fault has stopped the gateway.
	}
	defer kv.Close()
	var clients sync.WaitGroup
	defer clients.Wait()
	for index := firstClientIndex; ctx.Err() == nil; index++ {
		clients.Go(func() {
			clientContext, cancel := context.WithTimeout(ctx, lifetime)
			defer cancel()
			f.recorder.RunClient(clientContext, kv, index)
		})
		time.Sleep(startInterval)
	}
}
