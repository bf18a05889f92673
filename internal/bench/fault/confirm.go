package fault

import (
	"context"
	"errors"

	"github.com/kiwave/kvgate/internal/localcluster"
	"github.com/kiwave/kvgate/internal/wire"
)

// roleClient selects the counters of Options.ClientNetwork.
const roleClient = "client"

var counterNames = [counterCount]string{
	"blocked frame", "lost response", "duplicated request", "duplicated peer message",
	"held snapshot chunk", "offset clock reading", "stalled sync", "disk error", "dropped frame",
}

func (i *injection) readCounters(ctx context.Context, role string) (counters, error) {
	if role == roleClient {
		return i.options.ClientNetwork.readCounters(), nil
	}
	return i.sumCounters(ctx, i.ListNames(role)...)
}

func (i *injection) recordBaselines(ctx context.Context) error {
	i.baselines = map[string]counters{}
	for _, role := range []string{roleClient, localcluster.RoleGateway, localcluster.RoleStorage} {
		values, err := i.readCounters(ctx, role)
		if err != nil {
			return err
		}
		i.baselines[role] = values
	}
	return nil
}

// checkEffect succeeds if a process with role has had effect since the baseline.
func (i *injection) checkEffect(ctx context.Context, role string, effect counter) error {
	values, err := i.readCounters(ctx, role)
	return errors.Join(err, expectTrue(values[effect] > i.baselines[role][effect], "no %s process has had a %s", role, counterNames[effect]))
}

func (i *injection) waitForEffect(ctx context.Context, role string, effect counter) error {
	return i.waitUntil(ctx, confirmationTimeout, func() error { return i.checkEffect(ctx, role, effect) })
}

// waitForReport returns once the victim's report satisfies accept, which description puts in words.
func (i *injection) waitForReport(ctx context.Context, description string, accept func(*wire.NodeReport) bool) error {
	return i.waitUntil(ctx, confirmationTimeout, func() error {
		report, err := i.fetchReport(ctx, i.victim)
		if err != nil {
			return err
		}
		return expectTrue(accept(report), "%s does not report %s", i.victim, description)
	})
}
