package distributed

import (
	"context"
	"math"
	"sync"
	"time"

	"github.com/prometheus/procfs"

	"github.com/kiwave/kvgate/internal/bench/fault"
	"github.com/kiwave/kvgate/internal/bench/target"
)

// sampleWindows records what the clients had outstanding at each gateway.
func (g *Generator) sampleWindows(ctx context.Context, startedAt time.Time) {
	boundaries := g.Plan.listWindowBoundaries()
	g.result.WindowFrameCounts, g.result.WindowCallMs = make([]uint64, len(boundaries)-1), map[string][]uint64{}
	var previous map[string]target.GatewayLoad
	for index, offset := range boundaries {
		if fault.Sleep(ctx, time.Until(startedAt.Add(offset))) != nil {
			return
		}
		loads := map[string]target.GatewayLoad{}
		g.store.AddGatewayLoads(loads)
		if index > 0 {
			g.recordWindow(index-1, previous, loads)
		}
		previous = loads
	}
}

func (g *Generator) recordWindow(index int, before, after map[string]target.GatewayLoad) {
	for address, current := range after {
		if g.result.WindowCallMs[address] == nil {
			g.result.WindowCallMs[address] = make([]uint64, len(g.result.WindowFrameCounts))
		}
		// The totals decrease only if a client has discarded those of a departed gateway.
		g.result.WindowCallMs[address][index] = uint64(math.Round(1000 * max(current.OutstandingCallSeconds-before[address].OutstandingCallSeconds, 0)))
		g.result.WindowFrameCounts[index] += max(current.FrameCount, before[address].FrameCount) - before[address].FrameCount
	}
}

func (g *Generator) listObservedAddresses() (addresses []string) {
	for index := g.Index; index < len(g.Observer.Addresses); index += g.Run.GeneratorCount {
		addresses = append(addresses, g.Observer.Addresses[index])
	}
	return addresses
}

// samplePhases records what the generator and its share of the servers consumed in each phase.
func (g *Generator) samplePhases(ctx context.Context, startedAt time.Time) {
	boundaries, addresses := g.Plan.listPhaseBoundaries(), g.listObservedAddresses()
	totals, samples := make([]PhaseUsage, len(boundaries)), make([][]*serverSample, len(boundaries))
	var scrapes sync.WaitGroup
	defer scrapes.Wait()
	for index, offset := range boundaries {
		if fault.Sleep(ctx, time.Until(startedAt.Add(offset))) != nil {
			return
		}
		totals[index] = PhaseUsage{ClientCPUSeconds: readOwnCPUSeconds(), FrameCount: g.store.FrameCount()}
		scrapes.Go(func() { samples[index] = g.Observer.scrapeServers(ctx, addresses) })
	}
	scrapes.Wait()
	for index := range g.Plan.Schedule {
		usage := PhaseUsage{
			ClientCPUSeconds: totals[index+1].ClientCPUSeconds - totals[index].ClientCPUSeconds,
			FrameCount:       totals[index+1].FrameCount - totals[index].FrameCount,
		}
		for server := range addresses {
			usage.addServer(samples[index][server], samples[index+1][server])
		}
		g.result.Phases = append(g.result.Phases, usage)
	}
}

// readOwnCPUSeconds returns NaN on a system without /proc.
func readOwnCPUSeconds() float64 {
	if process, err := procfs.Self(); err == nil {
		if stat, err := process.Stat(); err == nil {
			return stat.CPUTime()
		}
	}
	return math.NaN()
}
