package fault

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"net"
	"slices"
	"strings"
	"time"

	"github.com/kiwave/kvgate/internal/adminclient"
	"github.com/kiwave/kvgate/internal/localcluster"
	"github.com/kiwave/kvgate/internal/wire"
)

const (
	// maxRestartDelay exceeds the nodes' demotion delay, so a restart can precede, meet or follow the demotion.
	maxRestartDelay = 1500 * time.Millisecond
	// restartServiceTimeout is the time from a restart beside a dead node until every shard serves.
	restartServiceTimeout = 5 * time.Second
	// movedHost has the ports of a local cluster too, because Linux routes all of 127/8 to loopback.
	movedHost = "127.0.0.2"
)

// listFellowVoters returns, in random order, the nodes that may be restarted and vote with the victim in a shard.
func (i *injection) listFellowVoters() (names []string) {
	for _, name := range excludeNames(i.listCandidates(localcluster.RoleStorage), i.victim) {
		if slices.ContainsFunc(i.before.reports[i.victim].Replicas, func(replica *wire.ReplicaReport) bool {
			return replica.Shard.FindReplicaOnNode(i.before.reports[name].Node.Id).IsVoter()
		}) {
			names = append(names, name)
		}
	}
	// The target of a move may have no replica yet.
	if len(names) == 0 {
		names = excludeNames(i.listCandidates(localcluster.RoleStorage), i.victim)
	}
	i.random.Shuffle(len(names), func(left, right int) { names[left], names[right] = names[right], names[left] })
	return names
}

// restartBesideDeadVictim leaves the victim down.
func (i *injection) restartBesideDeadVictim(ctx context.Context) error {
	restarted := i.listFellowVoters()[0]
	delay := minHoldDuration + time.Duration(i.random.Int64N(int64(maxRestartDelay-minHoldDuration)))
	i.describeChoice("%s restarts after %s", restarted, delay.Round(time.Millisecond))
	if err := errors.Join(i.KillNodes(i.victim), Sleep(ctx, delay), i.KillNodes(restarted)); err != nil {
		return err
	}
	delete(i.isDown, restarted)
	delete(i.rules, restarted)
	return i.processes.Restart(restarted)
}

func (i *injection) confirmServiceBesideDeadVictim(ctx context.Context) error {
	return i.prober.WaitServing(ctx, restartServiceTimeout)
}

// changeAddresses restarts the victim and one or two of its fellow voters at new addresses or at each other's.
func (i *injection) changeAddresses(context.Context) error {
	others := i.listFellowVoters()
	names := append([]string{i.victim}, others[:min(len(others), 1+i.random.IntN(2))]...)
	// If every node moved to a new address, no process would know any of them.
	isSwap := i.random.IntN(2) == 0 || len(names) == len(i.ListNames(localcluster.RoleStorage))
	i.originalAddresses = map[string]string{}
	moved := map[string]string{}
	for index, name := range names {
		i.originalAddresses[name] = findNode(i.processes, name).Address
		_, port, err := net.SplitHostPort(i.originalAddresses[name])
		if err != nil {
			return err
		}
		if moved[name] = net.JoinHostPort(movedHost, port); isSwap {
			moved[name] = findNode(i.processes, names[(index+1)%len(names)]).Address
		}
	}
	i.describeChoice("%s, swapped=%t", strings.Join(names, " "), isSwap)
	return i.restartAt(moved)
}

func (i *injection) restartAt(addressByName map[string]string) error {
	err := i.KillNodes(slices.Sorted(maps.Keys(addressByName))...)
	for name, address := range addressByName {
		err = errors.Join(err, i.processes.SetAddress(name, address))
	}
	return errors.Join(err, i.RestoreNodes())
}

// confirmChangedAddresses requires service at the new addresses, and again after the nodes have moved back to
// those that the other nodes' seeds name.
func (i *injection) confirmChangedAddresses(ctx context.Context) error {
	if err := errors.Join(i.waitForRecordedAddresses(ctx), i.restartAt(i.originalAddresses)); err != nil {
		return err
	}
	return i.waitForRecordedAddresses(ctx)
}

func (i *injection) waitForRecordedAddresses(ctx context.Context) error {
	if err := i.prober.WaitServing(ctx, i.options.ServiceTimeout); err != nil {
		return fmt.Errorf("service did not resume: %w", err)
	}
	return i.waitUntil(ctx, confirmationTimeout, func() error {
		request := &wire.ClusterAdminRequest{Action: &wire.ClusterAdminRequest_ReadState{ReadState: true}}
		state, err := adminclient.Administer(ctx, i.pool, i.listRunningStorageAddresses(), request)
		for name := range i.originalAddresses {
			recorded, expected := state.FindNode(i.before.reports[name].Node.Id).GetAddress(), findNode(i.processes, name).Address
			err = errors.Join(err, expectTrue(recorded == expected, "the cluster state has address=%s for %s, expected %s", recorded, name, expected))
		}
		return err
	})
}
