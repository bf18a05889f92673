package node

import (
	"context"
	"time"

	"github.com/kiwave/kvgate/internal/adminclient"
)

const releaseCheckInterval = 250 * time.Millisecond

// checkPeerReleases stops the process if a member of its cluster runs a release before wire.OldestRelease. That member keeps the
// entry version from rising, so the release that wrote this node's data still opens it. It returns when ctx ends, or once the
// entry version excludes such members.
func (s *Storage) checkPeerReleases(ctx context.Context) {
	checker := adminclient.ReleaseChecker{Pool: s.statusPool}
	for {
		if node := s.Node(); node != nil {
			state := node.ClusterState()
			if !state.MayHaveUnsupportedNodes() {
				return
			}
			if err := checker.CheckMembers(ctx, state); err != nil {
				s.fail(err)
				return
			}
		}
		select {
		case <-ctx.Done():
			return
		case <-time.After(releaseCheckInterval):
		}
	}
}
