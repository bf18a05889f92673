package gateway

import (
	"math"
	"math/bits"
	"sync/atomic"
	"time"

	"github.com/kiwave/kvgate/internal/admission"
	"github.com/kiwave/kvgate/internal/wire"
)

// verdict is the shedding that applies to one request.
type verdict struct {
	// own is that of the gateway's controller, and applied the highest that concerns the request.
	own, applied admission.Shedding
	// advised is what the client may apply to further requests of the flow, whatever their keys.
	advised admission.Shedding
	// storageLevel is the part of advised.Level that every gateway applies.
	storageLevel float32
}

// A nodeSet has indexes of view.nodes. Those that are 512 apart count as one.
type nodeSet [8]uint64

func (s *nodeSet) add(index int)           { s[index/64%len(s)] |= 1 << (index % 64) }
func (s *nodeSet) contains(index int) bool { return s[index/64%len(s)]&(1<<(index%64)) != 0 }

func (s *nodeSet) countNodes() (count int) {
	for _, word := range s {
		count += bits.OnesCount64(word)
	}
	return count
}

// A fanOutMeter has the moving average of the leaders that an action's first request reaches. Concurrent samples may be lost.
type fanOutMeter struct{ meanBits atomic.Uint64 }

// getMean returns 0 before the first sample.
func (m *fanOutMeter) getMean() float64 { return math.Float64frombits(m.meanBits.Load()) }

func (m *fanOutMeter) addSample(leaderCount int) {
	const sampleWeight = 1.0 / 32
	sample := float64(leaderCount)
	if mean := m.getMean(); mean > 0 {
		sample = mean + (sample-mean)*sampleWeight
	}
	m.meanBits.Store(math.Float64bits(sample))
}

// findLeaders sets e.leaders to the nodes that lead the request's shards, if they matter: for the first request of a
// named action, and while a node sheds. It leaves out a named action's cached partitions, whose reads mostly reach no leader.
func (r *admittedRequest) findLeaders(now time.Time, view *view) {
	isStart := !r.info.InProgress && !r.info.IsStandalone
	if r.leaders = (nodeSet{}); !isStart && !r.gateway.isStorageShedding(now) {
		return
	}
	for _, operation := range r.request.Operations {
		if !r.info.IsStandalone && !operation.IsWrite() && r.namespace.IsCached(operation.PartitionKey) {
			continue
		}
		if index := view.findNode(view.table.FindRoute(operation.RoutingHash(r.request.ShardKey)).LeaderNodeID); index != noNode {
			r.leaders.add(int(index))
		}
	}
	if isStart {
		r.gateway.startFanOut.addSample(r.leaders.countNodes())
	}
}

func (g *Gateway) isStorageShedding(now time.Time) bool {
	return now.Sub(g.startedAt) < time.Duration(g.storageSheddingUntil.Load())
}

// computeShedLevels combines the levels of the gateway and of the storage nodes. For a standalone request only leaders count,
// the nodes that it reaches. A named action can reach any node later, so the others count too, as far as admission.Locality requires.
func (g *Gateway) computeShedLevels(now time.Time, view *view, info *admission.RequestInfo, leaders *nodeSet) verdict {
	own := g.admission.GetReport().Lookup(now, &info.Flow)
	if !g.isStorageShedding(now) {
		return verdict{own, own, own, 0}
	}
	nodes := g.summarizeReports(now, view, &info.Flow)
	general := nodes.lowest
	if !info.IsStandalone {
		general = general.Max(nodes.remote)
	}
	result := verdict{own, own.Max(general), own.Max(general), general.Level}
	for index, node := range view.nodes {
		report := node.report.Load()
		if report == nil || !leaders.contains(index) {
			continue
		}
		shedding := report.Lookup(now, &info.Flow)
		if !info.IsStandalone {
			othersFraction := (nodes.fractionSum - shedding.GetFraction()) / float64(max(nodes.count-1, 1))
			shedding = report.GetLocality(nodes.actionShare).ShedLocal(shedding, min(othersFraction, general.GetFraction()))
		}
		result.applied = result.applied.Max(shedding)
	}
	if result.applied.IsHotPartition {
		result.advised = result.applied
	}
	return result
}

// reportSummary describes the shedding of one flow on the storage nodes that count.
type reportSummary struct {
	// lowest is that of the node which sheds least, and remote what the nodes need from their remote actions.
	lowest, remote admission.Shedding
	// fractionSum adds the fractions that the count nodes admit.
	fractionSum float64
	count       int
	// actionShare is admission.Locality.ActionShare.
	actionShare float64
}

// summarizeReports leaves out a node without a leadership. It was often evicted, and its delay describes that fault.
// It counts only for its compaction debt, which it reports when a quorum may need it.
func (g *Gateway) summarizeReports(now time.Time, view *view, flow *admission.Flow) (summary reportSummary) {
	isLeader, requests := view.markLeaders(), make([]remoteShedding, 0, 128)
	summary.actionShare = g.startFanOut.getMean() / float64(max(len(view.nodes), 1))
	for index, node := range view.nodes {
		report := node.report.Load()
		if !isLeader[index] && (report == nil || !report.HasDebt) {
			continue
		}
		shedding := report.Lookup(now, flow)
		if shedding != (admission.Shedding{}) {
			request := remoteShedding{report.GetLocality(summary.actionShare).ShedRemote(shedding), node.reach.getReach()}
			if isReachIrrelevant(report, flow, shedding) {
				request.reach = 1
			}
			requests = append(requests, request)
		}
		if summary.count++; summary.count == 1 || shedding.Level < summary.lowest.Level {
			summary.lowest = shedding
		}
		summary.fractionSum += shedding.GetFraction()
	}
	summary.remote = combineRemoteShedding(requests)
	return summary
}

// recordStorageReport keeps what node returned with a response. report is nil if the node sheds nothing.
func (g *Gateway) recordStorageReport(now time.Time, node *storageNode, report *wire.ShedReport) {
	if report != nil {
		node.report.Store(&admission.Report{
			Keys: report.Keys, Levels: report.Levels, HasDebt: report.HasDebt, LocalShare: report.LocalShare, CreatedAt: now,
		})
		g.storageSheddingUntil.Store(int64(now.Sub(g.startedAt) + admission.ReportLifetime))
	} else if node.report.Load() != nil {
		node.report.Store(nil)
	}
}
