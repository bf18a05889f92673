package controller

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kiwave/kvgate/internal/adminclient"
	"github.com/kiwave/kvgate/internal/contexttime"
	"github.com/kiwave/kvgate/internal/placement"
	"github.com/kiwave/kvgate/internal/topology"
	"github.com/kiwave/kvgate/internal/wire"
)

const (
	maxConcurrentStepsPerNode = 16
	// maxFastFailedRounds is the number of rounds without a successful step after which the loop
	// returns to PollInterval.
	maxFastFailedRounds = 5
	// maxFullPushesPerRound bounds the copies of the whole state. Nodes pass it on to their peers.
	maxFullPushesPerRound = 8
	// The pause between two rounds is at least this multiple of the time that planning took, which
	// bounds the controller's share of a CPU in a large cluster.
	activePauseFactor, stablePauseFactor = 20, 100
	// maxPauseIntervalCount bounds a pause, in multiples of the poll interval that it extends.
	maxPauseIntervalCount = 5
)

// controlLoop is the state of one period as the metadata leader.
type controlLoop struct {
	*Service
	history          *placement.History
	reports          reportCache
	relays           relayTable
	nodeVersions     nodeVersions
	nextRoundAt      time.Time
	stateVersion     uint64
	shardsSyncedAt   time.Time
	gatewaysSyncedAt time.Time
	failedRoundCount int
}

func (s *Service) runControlLoop() {
	var loop *controlLoop
	for contexttime.Sleep(s.ctx, s.config.ActivePollInterval) {
		state := s.config.Node.ClusterState()
		if state == nil || !s.config.Node.IsMetadataLeader() {
			loop = nil
			s.metrics.view.Store(nil)
			continue
		}
		if loop == nil {
			loop = &controlLoop{Service: s, history: placement.NewHistory(s.config.Policy)}
		}
		if state.Version > loop.stateVersion || !time.Now().Before(loop.nextRoundAt) {
			loop.runRound()
		}
	}
}

// runRound waits for its steps, so the next round's reports reflect them and no step needs tracking.
func (l *controlLoop) runRound() {
	state, _ := l.loadState()
	addresses := topology.ListAddresses(state)
	reports := l.pollReports(addresses)
	viewStartedAt := time.Now()
	view := placement.NewClusterView(state, reports)
	view.MarkRelayedNodes(func(address string) bool { return l.relays[address].isWorking })
	planningTime := time.Since(viewStartedAt)
	if l.ctx.Err() != nil || !l.config.Node.IsMetadataLeader() {
		return
	}
	l.stateVersion = view.State.Version
	l.metrics.view.Store(view)
	// A leader must know a node's address before it can add a learner there.
	l.pushOutdatedNodes(view)
	l.raiseEntryVersion(view)

	now := time.Now()
	l.logMismatches(l.history.ObserveView(view, now))
	planned := placement.PlanSteps(view, l.history, now)
	l.history.RecordSteps(planned.Steps, now)
	planningTime += time.Since(now)
	steps := l.fencePromotions(planned.Steps)
	if failedCount := l.executeSteps(steps); len(planned.Steps) > 0 && failedCount == len(steps) {
		l.failedRoundCount++
	} else {
		l.failedRoundCount = 0
	}

	hasRetired := l.retireNodes(view)
	isActive := planned.InProgress || len(planned.Steps) > 0 || hasRetired
	if !isActive || now.Sub(l.shardsSyncedAt) >= l.config.ShardSyncInterval {
		l.syncShards(view)
	}
	l.syncGateways(view, now)
	l.nextRoundAt = now.Add(min(activePauseFactor*planningTime, maxPauseIntervalCount*l.config.ActivePollInterval))
	if !isActive || l.failedRoundCount >= maxFastFailedRounds {
		l.nextRoundAt = now.Add(min(max(stablePauseFactor*planningTime, l.config.PollInterval), maxPauseIntervalCount*l.config.PollInterval))
	}
}

// loadState reads the state, which recovers a change whose author failed before it pushed it. If the
// read fails the cache serves: repair must go on under overload, and config_index guards every step.
func (l *controlLoop) loadState() (state *wire.ClusterState, isCurrent bool) {
	ctx, cancel := context.WithTimeout(l.ctx, l.config.ReportTimeout)
	defer cancel()
	state, _, err := l.metadata.readState(ctx)
	if err != nil {
		l.config.Logger.Debug("planning from the cached cluster state", "error", err)
		return l.config.Node.ClusterState(), false
	}
	return state, true
}

// listOutdatedAddresses chooses at random, so that nodes that cannot store the state starve no others.
func listOutdatedAddresses(view *placement.ClusterView) []string {
	var addresses []string
	for _, node := range view.Nodes {
		if node.IsLive() && node.Report.ClusterStateVersion < view.State.Version {
			addresses = append(addresses, node.Address)
		}
	}
	rand.Shuffle(len(addresses), func(i, j int) { addresses[i], addresses[j] = addresses[j], addresses[i] })
	return addresses[:min(len(addresses), maxFullPushesPerRound)]
}

func (l *controlLoop) logMismatches(mismatches []placement.ChecksumMismatch) {
	for _, mismatch := range mismatches {
		l.metrics.checksumMismatches.Inc()
		logger := l.config.Logger.With("shard_id", mismatch.ShardID, "checksum_index", mismatch.ChecksumIndex)
		switch {
		case mismatch.CorruptNodeName == "":
			logger.Error("replica checksums differ and no two replicas outvote a third")
		case mismatch.HasDiverged:
			logger.Error("replica checksum or key version differs from the leader's; rebuilding the replica", "node", mismatch.CorruptNodeName)
		default:
			logger.Error("replica checksum differs from the other replicas; rebuilding the replica", "node", mismatch.CorruptNodeName)
		}
	}
}

// executeSteps returns the number of steps that failed. The next round plans them again if they are
// still needed. Concurrency is bounded per node, so a slow node delays no other node's steps.
func (l *controlLoop) executeSteps(steps []placement.Step) int {
	ctx, cancel := context.WithTimeout(l.ctx, l.config.StepTimeout)
	defer cancel()
	indexesByAddress := map[string][]int{}
	for index, planned := range steps {
		indexesByAddress[planned.Address] = append(indexesByAddress[planned.Address], index)
	}
	failures := make([]error, len(steps))
	var nodeGroup errgroup.Group
	for _, indexes := range indexesByAddress {
		nodeGroup.Go(func() error {
			var stepGroup errgroup.Group
			stepGroup.SetLimit(maxConcurrentStepsPerNode)
			for _, index := range indexes {
				stepGroup.Go(func() error {
					failures[index] = l.executeStep(ctx, steps[index])
					return failures[index]
				})
			}
			return stepGroup.Wait()
		})
	}
	firstErr := nodeGroup.Wait()
	failedCount := len(slices.DeleteFunc(failures, func(err error) bool { return err == nil }))
	l.metrics.countSteps(len(steps), failedCount)
	if firstErr != nil && l.ctx.Err() == nil {
		l.config.Logger.Warn("controller steps failed", "failed_count", failedCount, "step_count", len(steps), "first_error", firstErr)
	}
	return failedCount
}

func (l *controlLoop) executeStep(ctx context.Context, planned placement.Step) error {
	err := ctx.Err()
	if planned.Request.StateVersion = l.stateVersion; err == nil && l.relays[planned.Address].isWorking {
		relayed := &wire.RelayRequest{Address: planned.Address, Request: &wire.RelayRequest_ShardAdmin{ShardAdmin: planned.Request}}
		_, err = adminclient.CallAdmin(ctx, l.pool, l.relays[planned.Address].address, wire.Method_METHOD_RELAY, relayed)
	} else if err == nil {
		_, err = adminclient.CallAdmin(ctx, l.pool, planned.Address, wire.Method_METHOD_SHARD_ADMIN, planned.Request)
	}
	if err != nil {
		return fmt.Errorf("%s (shard_id=%d, node %q): %w", planned.Description, planned.Request.ShardId, planned.Subject.Name, err)
	}
	l.config.Logger.Info("controller step done", "step", planned.Description, "shard_id", planned.Request.ShardId, "node", planned.Subject.Name)
	return nil
}

// syncShards copies all newer descriptors of view into the cluster state, in one update.
func (l *controlLoop) syncShards(view *placement.ClusterView) {
	var newer []*wire.ShardDescriptor
	stored := topology.NewShardMap(view.State.Shards)
	for _, shard := range view.Shards {
		if shard.Descriptor != stored[shard.Descriptor.ShardId] {
			newer = append(newer, shard.Descriptor)
		}
	}
	if len(newer) == 0 {
		return
	}
	l.shardsSyncedAt = time.Now()
	ctx, cancel := context.WithTimeout(l.ctx, l.config.StepTimeout)
	defer cancel()
	_, err := l.commitChange(ctx, func(state *wire.ClusterState) error {
		state.Shards = topology.MergeShards(state.Shards, newer)
		return nil
	})
	if err != nil && !errors.Is(err, context.Canceled) {
		l.config.Logger.Warn("storing shard descriptors failed", "shard_count", len(newer), "error", err)
	}
}
