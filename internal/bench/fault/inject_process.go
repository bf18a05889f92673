package fault

import (
	"context"
	"slices"
	"syscall"

	"github.com/kiwave/kvgate/internal/localcluster"
)

func (i *injection) selectGateway(context.Context) error {
	i.victim = chooseElement(i.random, i.listCandidates(localcluster.RoleGateway))
	return nil
}

func (i *injection) killVictim(context.Context) error {
	return i.KillNodes(i.victim)
}

func (i *injection) pauseVictim(ctx context.Context) error {
	return i.PauseNode(ctx, i.victim)
}

func (i *injection) terminateVictim(ctx context.Context) error {
	i.isDown[i.victim] = true
	if err := i.processes.Signal(i.victim, syscall.SIGTERM); err != nil {
		return err
	}
	return i.waitForExit(ctx)
}

func (i *injection) waitForExit(ctx context.Context) error {
	return i.waitUntil(ctx, confirmationTimeout, func() error {
		return expectTrue(hasExited(findNode(i.processes, i.victim).PID), "%s has not exited", i.victim)
	})
}

// listZoneMembers returns the nodes of the victim's zone, but never the last gateway.
func (i *injection) listZoneMembers() []string {
	zone, gateways := findNode(i.processes, i.victim).Zone, i.ListNames(localcluster.RoleGateway)
	i.describeChoice("%s", zone)
	members := slices.DeleteFunc(i.listAllNames(), func(name string) bool { return findNode(i.processes, name).Zone != zone })
	if len(excludeNames(gateways, members...)) == 0 {
		return excludeNames(members, gateways[0])
	}
	return members
}

func (i *injection) killZone(context.Context) error {
	return i.KillNodes(i.listZoneMembers()...)
}

func (i *injection) restartAllNodes(context.Context) error {
	if err := i.KillNodes(i.listAllNames()...); err != nil {
		return err
	}
	return i.RestoreNodes()
}
