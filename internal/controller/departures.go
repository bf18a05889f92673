package controller

import (
	"slices"
	"time"

	"github.com/kiwave/kvgate/internal/wire"
)

// A controller without entry version 4 expects a join or a removal to retire the departed node, and otherwise
// waits for the delays of a dead one. So the node that served the request starts those repairs. config_index
// guards every step against the controller's. That controller fences no promotion, so only a removed node
// is retired: it is draining, and gets no new learner.
// See journal/bugs/earlier-controller-delays-repair.md.

// mayNeedDepartureRepair reports whether state, which may be nil, can have both such a controller and a departed node.
func mayNeedDepartureRepair(state *wire.ClusterState) bool {
	if state.GetEntryVersion() >= wire.EntryVersion4 {
		return false
	}
	nameByAddress := map[string]string{}
	for _, node := range state.GetNodes() {
		if node.IsRetired() {
			continue
		}
		if node.IsRemoving() || nameByAddress[node.Address] == node.Name {
			return true
		}
		nameByAddress[node.Address] = node.Name
	}
	return false
}

// requestDepartureRepair does not block.
func (s *Service) requestDepartureRepair() {
	select {
	case s.departureRequests <- struct{}{}:
	default:
	}
}

func (s *Service) serveDepartureRequests() {
	for {
		select {
		case <-s.departureRequests:
			s.repairDepartures()
		case <-s.ctx.Done():
			return
		}
	}
}

// repairDepartures ends after ReplaceSilentDelay at the latest, when every controller repairs by itself.
func (s *Service) repairDepartures() {
	loop := &controlLoop{Service: s, history: newHistory(s.config)}
	for deadline := time.Now().Add(s.config.ReplaceSilentDelay); time.Now().Before(deadline); {
		state, _ := loop.loadState()
		if !mayNeedDepartureRepair(state) {
			return
		}
		interval := s.config.PollInterval
		if view := s.collectView(s.ctx, state); view.hasEarlierController() && loop.runDepartureRound(view) {
			interval = s.config.ActivePollInterval
		}
		if !sleepContext(s.ctx, interval) {
			return
		}
	}
}

func (v *clusterView) hasEarlierController() bool {
	return slices.ContainsFunc(v.shards, func(shard *shardView) bool {
		return shard.descriptor.ShardId == wire.MetadataShardID && shard.leader != nil && shard.leader.node.report.MaxEntryVersion < wire.EntryVersion4
	})
}

// runDepartureRound reports whether a step or a retirement succeeded.
func (l *controlLoop) runDepartureRound(view *clusterView) bool {
	now := time.Now()
	l.stateVersion = view.state.Version
	l.history.observeView(view, now)
	steps := planDepartureSteps(view, l.history, now)
	hasProgressed := l.executeSteps(steps) < len(steps)
	return l.retireNodes(view) || hasProgressed
}

// planDepartureSteps returns the demotions and new learners of the shards that have a replica on a removed or departed node
// that is not retired, and the removals of a removed node's learners. The controller promotes the learners.
func planDepartureSteps(view *clusterView, past *history, now time.Time) []step {
	p := newPlanner(view, past, now)
	isOnDepartedNode := func(replica *replicaView) bool { return replica.node.isReplaced() || replica.node.IsRemoving() }
	for _, phase := range []func(*shardPlan){p.demoteFailedVoter, p.advanceRepair, p.startRepair, p.removeSurplusLearner} {
		for _, shard := range p.shards {
			if slices.ContainsFunc(slices.Concat(shard.voters, shard.learners), isOnDepartedNode) {
				phase(shard)
			}
		}
	}
	return slices.DeleteFunc(p.steps, func(planned step) bool {
		change := planned.request.GetChangeReplicas()
		return change.GetDemoteReplicaId() == 0 && change.GetAddLearnerNodeId() == 0 && (change.GetRemoveReplicaId() == 0 || !planned.subject.IsRemoving())
	})
}
