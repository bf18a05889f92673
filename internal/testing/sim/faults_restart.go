package sim

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kiwave/kvgate/client"
)

// Among other faults it cannot be told whether service resumes. A schedule with one of these kinds therefore
// repeats it alone at its end, in checkServiceAfterRestarts.
const (
	restartBesideDeadNodeKind = "restart_beside_dead_node"
	changedAddressesKind      = "changed_addresses"

	restartServiceTimeout = 5 * time.Second
	moveServiceTimeout    = 30 * time.Second
	// probedPartitionCount partitions are unlikely to miss one of maxAutomaticShardCount shards.
	probedPartitionCount = 48
)

func (f *activeFault) sleepForDuration() { time.Sleep(f.duration) }

// restartBesideDeadNode calls whileDead once a voter's process has restarted while another voter is down.
func (f *activeFault) restartBesideDeadNode(whileDead func()) {
	leader, followers, found := f.drawVoters()
	if !found {
		return
	}
	voters := append([]string{leader}, followers...)
	dead := drawElement(f.random, voters)
	restarted := drawElement(f.random, excludeNames(voters, dead))
	f.withNodes([]string{dead, restarted}, func() {
		drawElement(f.random, []func(...string){f.Crash, f.CutPower})(dead)
		time.Sleep(drawDuration(f.random, 250*time.Millisecond, 3*time.Second))
		f.Restart(restarted)
		whileDead()
		f.Restart(dead)
	})
}

// changeAddresses calls whileMoved once two or three nodes have restarted at new addresses or at each other's,
// and then moves them back. One seed stays in use, because the gateways know no others.
func (f *activeFault) changeAddresses(whileMoved func()) {
	names := f.StorageNames()
	f.random.Shuffle(len(names), func(left, right int) { names[left], names[right] = names[right], names[left] })
	isSwap := f.random.IntN(2) == 0
	if !isSwap {
		names = excludeNames(names, formatStorageName(f.random.IntN(ZoneCount)))
	}
	names = names[:min(len(names), 2+f.random.IntN(2))]
	moved, original := map[string]string{}, map[string]string{}
	for index, name := range names {
		original[name], moved[name] = GetAddress(name), GetAddress(fmt.Sprintf("%s-%d", name, f.index))
		if isSwap {
			moved[name] = GetAddress(names[(index+1)%len(names)])
		}
	}
	restartAt := func(addressByName map[string]string) {
		drawElement(f.random, []func(...string){f.Crash, f.CutPower})(names...)
		f.MoveStorage(addressByName)
		f.Restart(slices.Sorted(maps.Keys(addressByName))...)
	}
	f.withNodes(names, func() {
		restartAt(moved)
		whileMoved()
		restartAt(original)
	})
}

// restoreOldDiskWithoutReboot commits writes without one follower, and then stops the leader and rolls the other
// follower back to before them, on a machine that still has its witness. The two followers are a quorum that lacks
// those writes. Half of the time the writes were made on another host, so the witness matches the old disk.
func (f *activeFault) restoreOldDiskWithoutReboot() {
	f.withRollbackVoters(func(leader, lagging, rolledBack string) {
		f.Crash(rolledBack)
		image, moveBack := f.CopyDisk(rolledBack), func() {}
		if f.random.IntN(2) == 0 {
			moveBack = f.MoveDiskToOtherHost(rolledBack)
		}
		f.Restart(rolledBack)
		time.Sleep(time.Second)
		defer f.commitWithoutFollower(leader, lagging)()
		f.Crash(leader, rolledBack)
		moveBack()
		f.RestartWithDisk(rolledBack, image)
		time.Sleep(time.Second + f.duration/2)
		f.Restart(leader)
	})
}

// checkServiceAfterRestarts runs the kinds of this file that drawn contains, each alone on a healthy cluster.
func (i *injector) checkServiceAfterRestarts(drawn *schedule) {
	for index, check := range []struct {
		kindName string
		inject   func(*activeFault, func())
		timeout  time.Duration
	}{
		{restartBesideDeadNodeKind, (*activeFault).restartBesideDeadNode, restartServiceTimeout},
		{changedAddressesKind, (*activeFault).changeAddresses, moveServiceTimeout},
	} {
		if !drawn.hasFault(check.kindName) {
			continue
		}
		i.repairs.Wait()
		i.WaitHealthy(recoveryTimeout)
		kv := i.NewClient(i.clientHosts[0])
		random := rand.New(rand.NewPCG(drawn.options.Seed, uint64(100+index)))
		check.inject(&activeFault{i, scheduledFault{kind: &faultKind{name: check.kindName}}, len(drawn.faults), random}, func() {
			if err := writeToEveryShard(i.t.Context(), kv, check.timeout); err != nil {
				i.logReplicas()
				i.t.Errorf("service did not resume within %v after kind=%s: %v", check.timeout, check.kindName, err)
			}
		})
		i.WaitHealthy(recoveryTimeout)
	}
}

// writeToEveryShard retries each of probedPartitionCount concurrent writes until it succeeds or timeout has passed.
func writeToEveryShard(ctx context.Context, kv *client.Client, timeout time.Duration) error {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	var group errgroup.Group
	for index := range probedPartitionCount {
		group.Go(func() error {
			return pollUntil(timeout, func() error {
				attemptContext, cancelAttempt := context.WithTimeout(ctx, time.Second)
				defer cancelAttempt()
				_, err := kv.Put(attemptContext, client.Key{Partition: fmt.Sprint("service-probe-", index)}, nil)
				return err
			})
		})
	}
	return group.Wait()
}
