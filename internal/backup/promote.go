package backup

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/kiwave/kvgate/internal/wire"
)

const (
	// maxCatchUpDuration is how short the standby's catching up must be before a switchover stops the writes.
	maxCatchUpDuration = 5 * time.Second
	// maxSourceClockLead bounds the time for which a switchover waits for the standby's clock, while neither cluster accepts writes.
	maxSourceClockLead = 5 * time.Second
)

// ErrRolesChanged accompanies an error after which some shards may have a new role.
var ErrRolesChanged = errors.New("the promotion has not finished")

// A switchover is one run of SwitchOver.
type switchover struct {
	source, target *site
	progress       *Progress
	epoch          uint64
}

// SwitchOver makes the standby of a namespace in target its primary, and source the standby. No acknowledged write is lost. No shard
// of target accepts a write before every shard of source refuses them. It continues an interrupted run, and needs no worker.
func SwitchOver(ctx context.Context, source, target *Cluster, name string, progress *Progress) (err error) {
	if err := checkDistinctClusters(source, target); err != nil {
		return err
	}
	s := &switchover{progress: progress}
	progress.StartPhase("check the clusters")
	if s.source, err = openSite(ctx, source, name); err != nil {
		return err
	}
	if s.target, err = openSite(ctx, target, name); err != nil {
		return err
	}
	if s.source.isPrimary() {
		err = s.prepareStart(ctx)
	} else {
		err = s.findEpoch()
	}
	if err != nil || s.source.isStandbyOf(s.target) {
		return err
	}
	// The first shard decides between switchovers to two standbys.
	err = s.source.changeRole(ctx, s.source.survey.shards[:1], s.buildChange(wire.RoleDraining, s.target, nil))
	if errors.Is(err, ErrConflict) && s.source.isPrimary() {
		return fmt.Errorf("another switchover has started first: %w", err)
	}
	if err == nil {
		err = s.changeRoles(ctx)
	}
	if err != nil {
		return fmt.Errorf("%w: %w", ErrRolesChanged, err)
	}
	return nil
}

// prepareStart does all that can fail or take long while the source still accepts writes.
func (s *switchover) prepareStart(ctx context.Context) error {
	if !s.target.isStandbyOf(s.source) {
		return fmt.Errorf("%w: %s is no standby of %s", ErrConflict, s.target, s.source)
	}
	if err := s.target.checkSeeded(); err != nil {
		return err
	}
	var sourceTimeMs uint64
	for _, shard := range s.source.survey.shards {
		sourceTimeMs = max(sourceTimeMs, shard.NowMs, shard.State.TimeMs)
	}
	for _, shard := range s.target.survey.shards {
		if lead := convertTime(sourceTimeMs).Sub(convertTime(max(shard.NowMs, shard.State.TimeMs))); lead > maxSourceClockLead {
			return fmt.Errorf("%w: the clock of the source is %s ahead of the standby's, and the limit is %s; check both", ErrConflict,
				lead, maxSourceClockLead)
		}
	}
	s.epoch = max(s.source.findHighestEpoch(), s.target.findHighestEpoch()) + 1
	for duration := maxCatchUpDuration; duration >= maxCatchUpDuration; {
		startedAt := time.Now()
		if err := s.catchUp(ctx, []*wire.HashRange{newFullRange()}, s.source.listCurrentPositions()); err != nil {
			return err
		}
		if duration = time.Since(startedAt); duration >= maxCatchUpDuration {
			if err := s.source.updateSurvey(ctx); err != nil {
				return err
			}
		}
	}
	// The source will follow this feed.
	return s.target.cluster.SetFeed(ctx, s.target.namespace.Name, true)
}

func (s *site) checkSeeded() error {
	if s.hasRole((*wire.ShardRole).GetIsSeeding) {
		return fmt.Errorf("%w: %s is still being seeded; let every worker of 'kvgate replicate' catch up", ErrConflict, s)
	}
	return nil
}

// findEpoch recognizes a switchover to the target that has started or finished.
func (s *switchover) findEpoch() error {
	s.epoch = s.source.findHighestEpoch()
	switch {
	case s.source.hasRole(func(role *wire.ShardRole) bool {
		return role.GetMode() != wire.RolePrimary && (!s.target.isPeerIn(role) || role.Epoch != s.epoch)
	}):
		return fmt.Errorf("%w: %s is a standby of a third cluster, or is being switched over to one or promoted", ErrConflict, s.source)
	case s.source.isStandbyOf(s.target) && s.target.isPrimary():
		return nil
	case s.source.isStandbyOf(s.target), s.target.hasRole(func(role *wire.ShardRole) bool {
		isPromoted := role.GetMode() == wire.RolePrimary && role.GetEpoch() == s.epoch && !role.GetIsForced()
		return !s.source.isPeerIn(role) || role.Mode != wire.RoleStandby && !isPromoted
	}):
		return fmt.Errorf("%w: %s has changed its role since the switchover from %s began", ErrConflict, s.target, s.source)
	}
	return nil
}

func (s *switchover) catchUp(ctx context.Context, ranges []*wire.HashRange, required []*wire.StandbyPosition) error {
	s.progress.StartPhase("catch up")
	err := (&changeCopier{source: s.source, target: s.target, progress: s.progress, required: required}).copyRanges(ctx, ranges)
	if errors.Is(err, errNotStandby) {
		return fmt.Errorf("%w: another command has changed the role of %s", ErrConflict, s.target)
	}
	return explainFeedError(err, s.source)
}

func (s *switchover) buildChange(mode wire.RoleMode, peer *site, positions []*wire.StandbyPosition) *wire.RoleChange {
	return &wire.RoleChange{
		Mode: mode, Epoch: s.epoch, PeerClusterId: peer.cluster.ID(), PeerNamespaceId: peer.namespace.Id, Positions: positions,
	}
}

func (s *switchover) changeRoles(ctx context.Context) error {
	if s.target.hasMode(wire.RoleStandby) {
		if err := s.freezeSource(ctx); err != nil {
			return err
		}
		if err := s.promoteTarget(ctx); err != nil {
			return err
		}
	}
	s.progress.StartPhase("make the source a standby")
	return s.source.changeRole(ctx, s.source.survey.shards, s.buildChange(wire.RoleStandby, s.target, s.target.listStartPositions()))
}

// freezeSource ends with a survey in which every shard of the source is frozen.
func (s *switchover) freezeSource(ctx context.Context) error {
	s.progress.StartPhase("stop the writes of the source")
	source := s.source
	if err := source.changeRole(ctx, source.survey.shards[1:], s.buildChange(wire.RoleDraining, s.target, nil)); err != nil {
		return err
	}
	// Ending a pipeline can take a fence in any other shard.
	err := source.cluster.waitForShards(ctx, func(state *wire.ShardState) bool { return !state.HasWriteIntents(source.namespace.Id) })
	if err != nil {
		return fmt.Errorf("wait for the end of Redis pipelines: %w", err)
	}
	if err := source.changeRole(ctx, source.survey.shards, s.buildChange(wire.RoleFrozen, s.target, nil)); err != nil {
		return err
	}
	if err := source.updateSurvey(ctx); err != nil {
		return err
	}
	if source.hasRole(func(role *wire.ShardRole) bool { return role.GetMode() != wire.RoleFrozen || role.Epoch != s.epoch }) {
		return fmt.Errorf("%w: another command has changed the role of %s", ErrConflict, source)
	}
	return nil
}

// promoteTarget ends with a survey in which every shard of the target is primary.
func (s *switchover) promoteTarget(ctx context.Context) error {
	target, final := s.target, s.source.listStartPositions()
	var ranges []*wire.HashRange
	for _, shard := range target.survey.shards {
		if shard.State.FindRole(target.namespace.Id).GetMode() == wire.RoleStandby {
			ranges = append(ranges, shard.HashRange)
		}
	}
	if err := s.catchUp(ctx, ranges, final); err != nil {
		return err
	}
	s.progress.StartPhase("promote the standby")
	if err := target.changeRole(ctx, target.survey.shards, s.buildChange(wire.RolePrimary, s.source, final)); err != nil {
		return err
	}
	if err := target.updateSurvey(ctx); err != nil {
		return err
	}
	if target.hasRole(func(role *wire.ShardRole) bool {
		return role.GetMode() != wire.RolePrimary || role.GetEpoch() != s.epoch
	}) {
		return fmt.Errorf("%w: another command has changed the role of %s", ErrConflict, target)
	}
	return nil
}

// A Loss describes the writes that a forced promotion may have lost.
type Loss struct {
	// Positions has, for each range of hashes that was a standby, the time by which it has every acknowledged write.
	Positions []*wire.StandbyPosition
	// Cursor is nil without Positions. In the former source, its changes are exactly the lost writes.
	Cursor *wire.ChangeCursor
	// SuccessorID is 0, or the cluster to which the namespace was being switched over. All writes that it has accepted are lost.
	SuccessorID uint64
}

// ForcePromotion makes a namespace accept writes without its source, whatever its role. A repeated call returns the same Loss.
func ForcePromotion(ctx context.Context, cluster *Cluster, name string, progress *Progress) (Loss, error) {
	progress.StartPhase("promote the standby")
	promoted, err := openSite(ctx, cluster, name)
	if err != nil {
		return Loss{}, err
	}
	if !promoted.hasRole(func(role *wire.ShardRole) bool { return role != nil }) {
		return Loss{}, fmt.Errorf("%w: %s is no standby", ErrConflict, promoted)
	}
	if err := promoted.checkSeeded(); err != nil {
		return Loss{}, err
	}
	if !promoted.isPrimary() {
		change := &wire.RoleChange{Epoch: promoted.findHighestEpoch() + 1, IsForced: true, MinLastVersion: promoted.computeUnusedVersion()}
		if err = promoted.changeRole(ctx, promoted.survey.shards, change); err == nil {
			err = promoted.updateSurvey(ctx)
		}
		if err != nil {
			return Loss{}, fmt.Errorf("%w: %w", ErrRolesChanged, err)
		}
	}
	return promoted.describeLoss(), nil
}

// computeUnusedVersion returns a version above those of the lost writes, which clients can hold.
func (s *site) computeUnusedVersion() uint64 {
	now := s.survey.getTime()
	since := now
	for _, position := range s.describeLoss().Positions {
		since = slices.MinFunc([]time.Time{since, convertTime(position.ResolvedTimeMs)}, time.Time.Compare)
	}
	return computeVersionFloor(wire.FindHighestVersion(s.listCurrentPositions()), since, now)
}

func (s *site) describeLoss() (loss Loss) {
	for _, shard := range s.survey.shards {
		role := shard.State.FindRole(s.namespace.Id)
		if role.GetIsForced() && len(role.Positions) == 0 {
			loss.SuccessorID = max(loss.SuccessorID, role.PeerClusterId)
		}
		if len(role.GetPositions()) > 0 {
			loss.Positions = append(loss.Positions, wire.ClipStandbyPositions(role.Positions, shard.HashRange)...)
			loss.Cursor = &wire.ChangeCursor{ClusterID: role.PeerClusterId, NamespaceID: role.PeerNamespaceId, Namespace: s.namespace.Name}
		}
	}
	if loss.Cursor != nil {
		loss.Cursor.Positions = wire.ConvertToChangePositions(loss.Positions)
	}
	return loss
}
