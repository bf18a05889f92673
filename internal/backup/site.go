package backup

import (
	"context"
	"fmt"
	"slices"

	"github.com/kiwave/kvgate/internal/wire"
)

// A site is the copy of a replicated namespace in one cluster.
type site struct {
	cluster   *Cluster
	namespace *wire.Namespace
	// survey is the most recent one.
	survey *shardSurvey
}

// findSite returns the published namespace with name, without a survey.
func findSite(ctx context.Context, cluster *Cluster, name string) (*site, error) {
	if err := cluster.checkWritable(); err != nil {
		return nil, err
	}
	config, err := cluster.FetchConfig(ctx)
	if err != nil {
		return nil, err
	}
	namespace := config.FindNamespace(name)
	if namespace == nil {
		return nil, fmt.Errorf("namespace=%.128q in cluster_id=%016x: %w", name, cluster.ID(), ErrNamespaceNotFound)
	}
	return &site{cluster: cluster, namespace: namespace}, nil
}

// openSite is findSite with a survey.
func openSite(ctx context.Context, cluster *Cluster, name string) (*site, error) {
	opened, err := findSite(ctx, cluster, name)
	if err != nil {
		return nil, err
	}
	return opened, opened.updateSurvey(ctx)
}

func checkDistinctClusters(source, target *Cluster) error {
	if source.ID() == target.ID() {
		return fmt.Errorf("%w: --from names the standby's own cluster_id=%016x", ErrInvalidOptions, source.ID())
	}
	return nil
}

func (s *site) updateSurvey(ctx context.Context) (err error) {
	s.survey, err = s.cluster.surveyShards(ctx, 0, nil, &Progress{})
	return err
}

func (s *site) String() string {
	return fmt.Sprintf("namespace=%q in cluster_id=%016x", s.namespace.Name, s.cluster.ID())
}

func (s *site) newDroppedError() error { return fmt.Errorf("%w: %s was dropped", ErrConflict, s) }

// isPeerIn reports whether role, which may be nil, names the site.
func (s *site) isPeerIn(role *wire.ShardRole) bool {
	return role.GetPeerClusterId() == s.cluster.ID() && role.PeerNamespaceId == s.namespace.Id
}

// hasRole reports whether the role of any shard, which may be nil, matches.
func (s *site) hasRole(matches func(*wire.ShardRole) bool) bool {
	return slices.ContainsFunc(s.survey.shards, func(shard *wire.OpenRangeResponse) bool {
		return matches(shard.State.FindRole(s.namespace.Id))
	})
}

func (s *site) hasMode(mode wire.RoleMode) bool {
	return s.hasRole(func(role *wire.ShardRole) bool { return role.GetMode() == mode })
}

func (s *site) isPrimary() bool {
	return !s.hasRole(func(role *wire.ShardRole) bool { return role.GetMode() != wire.RolePrimary })
}

func (s *site) isStandbyOf(source *site) bool {
	return !s.hasRole(func(role *wire.ShardRole) bool { return role.GetMode() != wire.RoleStandby || !source.isPeerIn(role) })
}

// hasLostSeeding reports whether trust-survivors has taken a shard of a standby back to before the end of its loading.
func (s *site) hasLostSeeding() bool {
	isLoading := func(shard *wire.OpenRangeResponse) bool { return shard.State.IsRestoring(s.namespace.Id) }
	return slices.ContainsFunc(s.survey.shards, isLoading) ||
		s.hasMode(wire.RoleStandby) && s.hasRole(func(role *wire.ShardRole) bool { return role == nil })
}

func (s *site) findHighestEpoch() (epoch uint64) {
	for _, shard := range s.survey.shards {
		epoch = max(epoch, shard.State.FindRole(s.namespace.Id).GetEpoch())
	}
	return epoch
}

// listCurrentPositions returns the positions in the site's feed at the survey.
func (s *site) listCurrentPositions() (positions []*wire.StandbyPosition) {
	for _, shard := range s.survey.shards {
		positions = append(positions, &wire.StandbyPosition{
			First: shard.HashRange.First, Last: shard.HashRange.Last, Version: shard.State.LastVersion,
			MinCommitTimeMs: shard.State.GetFinalTimeMs(s.namespace.Id),
		})
	}
	return positions
}

// listStartPositions returns the positions in the site's feed at which its shards have entered their modes.
func (s *site) listStartPositions() (positions []*wire.StandbyPosition) {
	for _, shard := range s.survey.shards {
		role := shard.State.FindRole(s.namespace.Id)
		positions = append(positions, &wire.StandbyPosition{
			First: shard.HashRange.First, Last: shard.HashRange.Last, Version: role.GetStartVersion(),
			ResolvedTimeMs: role.GetStartTimeMs(), MinCommitTimeMs: role.GetStartTimeMs(),
		})
	}
	return positions
}

func (s *site) wrapStep(step *wire.StandbyStep) *wire.RestoreStep {
	step.NamespaceId = s.namespace.Id
	return &wire.RestoreStep{BackupId: s.computeStandbyID(), Action: &wire.RestoreStep_StandbyStep{StandbyStep: step}}
}

// changeRole applies change to shards, each with its own part of the positions.
func (s *site) changeRole(ctx context.Context, shards []*wire.OpenRangeResponse, change *wire.RoleChange) error {
	return runConcurrently(ctx, len(shards), s.cluster.options.Parallelism*stepsPerPart, func(ctx context.Context, index int) error {
		own := &wire.RoleChange{
			Mode: change.Mode, Epoch: change.Epoch, PeerClusterId: change.PeerClusterId, PeerNamespaceId: change.PeerNamespaceId,
			Positions: wire.ClipStandbyPositions(change.Positions, shards[index].HashRange), IsForced: change.IsForced,
			MinLastVersion: change.MinLastVersion,
		}
		step := s.wrapStep(&wire.StandbyStep{Action: &wire.StandbyStep_ChangeRole{ChangeRole: own}})
		for rest := shards[index].HashRange; rest != nil; {
			last, _, err := s.cluster.applyToPrefix(ctx, rest, func(uint64) (*wire.RestoreStep, error) { return step, nil })
			if err != nil {
				return fmt.Errorf("change the role of %s: %w", s, err)
			}
			rest = cutRange(rest, last)
		}
		return nil
	})
}

// FetchRoles returns the state of the first shard, with which every switchover starts. It has the roles of the namespaces.
func (c *Cluster) FetchRoles(ctx context.Context) (*wire.ShardState, error) {
	shard, err := c.readShardState(ctx, newFullRange())
	return shard.GetState(), err
}

// readShardState returns the confirmed state of the shard of the first hash.
func (c *Cluster) readShardState(ctx context.Context, hashRange *wire.HashRange) (*wire.OpenRangeResponse, error) {
	shard, err := c.openSnapshot(ctx, &wire.OpenRangeRequest{HashRange: hashRange, RowsOnly: true, StateOnly: true})
	if err != nil {
		return nil, fmt.Errorf("read the state of hash=%016x: %w", hashRange.First, err)
	}
	shard.close(ctx)
	return shard.OpenRangeResponse, nil
}
