package scenario

import (
	"cmp"
	"context"
	"math"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kiwave/kvgate/internal/bench/fault"
	"github.com/kiwave/kvgate/internal/bench/httptarget"
	"github.com/kiwave/kvgate/internal/contexttime"
	"github.com/kiwave/kvgate/internal/localcluster"
)

func listNodes(manifest *localcluster.Manifest, role string) (nodes []localcluster.NodeInfo) {
	for _, node := range manifest.Nodes {
		if node.Role == role {
			nodes = append(nodes, node)
		}
	}
	return nodes
}

// countSlowed returns how many gateways are slowed. They are the first of the manifest.
func (s *SlowdownSpec) countSlowed(gatewayCount int) int {
	return int(math.Ceil(s.GatewayFraction * float64(gatewayCount)))
}

// startDisturbances schedules everything that happens during a burst apart from its traffic.
func (r *burstRun) startDisturbances(ctx context.Context, tasks *errgroup.Group, processes fault.Processes, startedAt time.Time) {
	slowdown, gateways := &r.burst.Slowdown, listNodes(r.manifest, localcluster.RoleGateway)
	slowed := gateways[:slowdown.countSlowed(len(gateways))]
	for index, gateway := range slowed {
		phase := time.Duration(0)
		if !slowdown.Synchronized {
			phase = slowdown.Period * time.Duration(index) / time.Duration(len(slowed))
		}
		tasks.Go(func() error {
			return r.pausePeriodically(ctx, processes, gateway.Name, startedAt, pauseSchedule{phase, slowdown.Period, slowdown.Pause, slowdown.Linger})
		})
	}
	disturbance, isDisturbed := &r.burst.Disturbance, map[string]bool{}
	for _, node := range r.listDisturbedNodes(r.manifest, disturbance.StorageNodes) {
		if isDisturbed[node.Name] = true; disturbance.Pause > 0 {
			tasks.Go(func() error {
				return r.pausePeriodically(ctx, processes, node.Name, startedAt, pauseSchedule{period: disturbance.Period, pause: disturbance.Pause})
			})
		}
	}
	if disturbance.impairsNetwork() {
		tasks.Go(func() error {
			return r.applyDuringBursts(ctx, startedAt, func() (func() error, error) {
				r.cluster.network.SetRule(disturbance.buildNetworkRule(isDisturbed))
				return func() error { r.cluster.network.SetRule(nil); return nil }, nil
			})
		})
	}
	if disturbance.SlowReaders > 0 {
		tasks.Go(func() error {
			return r.applyDuringBursts(ctx, startedAt, func() (func() error, error) {
				readers, err := startHTTPClients(ctx, clientSetup{r.spec, r.manifest, slowReaderTenantPrefix, 1, 1}, httptarget.Spec{SlowReaders: disturbance.SlowReaders})
				return func() error { return readers.Close() }, err
			})
		})
	}
	if r.burst.KillStorageNode {
		tasks.Go(func() error {
			if !sleepUntilTime(ctx, startedAt.Add(r.burst.BaselineDuration+cmp.Or(r.burst.FaultDelay, r.burst.Duration/2))) {
				return nil
			}
			nodes := listNodes(r.manifest, localcluster.RoleStorage)
			return processes.Kill(nodes[r.Seed%uint64(len(nodes))].Name)
		})
	}
}

// applyDuringBursts calls apply at burst.fault_delay after the start of each burst, and its result at the end.
func (r *burstRun) applyDuringBursts(ctx context.Context, startedAt time.Time, apply func() (undo func() error, err error)) error {
	for _, burst := range r.burst.listFaultSpans() {
		if !sleepUntilTime(ctx, startedAt.Add(burst.start)) {
			return nil
		}
		undo, err := apply()
		if err != nil {
			return err
		}
		sleepUntilTime(ctx, startedAt.Add(burst.end))
		if err := undo(); err != nil {
			return err
		}
	}
	return nil
}

// pauseSchedule stops a process for pause in every period, from phase after a burst's start until linger
// after its end.
type pauseSchedule struct{ phase, period, pause, linger time.Duration }

func (r *burstRun) pausePeriodically(ctx context.Context, processes fault.Processes, name string, startedAt time.Time, schedule pauseSchedule) error {
	for _, burst := range r.burst.listFaultSpans() {
		burst.end += schedule.linger
		for offset := burst.start + schedule.phase; offset < burst.end && sleepUntilTime(ctx, startedAt.Add(offset)); offset += schedule.period {
			if err := pauseProcess(ctx, processes, name, startedAt.Add(min(offset+schedule.pause, burst.end))); err != nil {
				return err
			}
		}
	}
	return nil
}

// pauseProcess resumes the node with name at resumeAt or when ctx ends.
func pauseProcess(ctx context.Context, processes fault.Processes, name string, resumeAt time.Time) error {
	if err := processes.Signal(name, syscall.SIGSTOP); err != nil {
		return err
	}
	sleepUntilTime(ctx, resumeAt)
	return processes.Signal(name, syscall.SIGCONT)
}

// sleepUntilTime returns false if ctx ends first.
func sleepUntilTime(ctx context.Context, wakeAt time.Time) bool {
	return contexttime.Sleep(ctx, time.Until(wakeAt))
}
