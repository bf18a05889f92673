package sim_test

import (
	"context"
	"errors"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/kiwave/kvgate/client"
	"github.com/kiwave/kvgate/internal/backup"
	"github.com/kiwave/kvgate/internal/node"
	"github.com/kiwave/kvgate/internal/testing/sim"
	"github.com/kiwave/kvgate/internal/wire"
)

// appendMessages returns the sort key of the last of count messages.
func (s *scenario) appendMessages(count int) (sortKey string) {
	s.t.Helper()
	for range count {
		s.WaitUntil(serviceTimeout, func() (err error) {
			sortKey, _, err = s.kv.Append(s.t.Context(), "chat", "message/", []byte("text"))
			return err
		})
	}
	return sortKey
}

func (s *scenario) requireAppendAfter(lastSortKey string) {
	s.t.Helper()
	if sortKey := s.appendMessages(1); sortKey <= lastSortKey {
		s.t.Errorf("an append got sort_key=%q after a reader could have seen sort_key=%q", sortKey, lastSortKey)
	}
}

func TestPollingReaderSeesEveryAppendThroughCrashesAndSplits(t *testing.T) {
	runScenario(t, sim.Options{GatewayCount: 2}, func(t *testing.T, s *scenario) {
		audit, reader := sim.NewAppendAudit(1), s.NewClient("reader")
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		var group sync.WaitGroup
		group.Go(func() { audit.Run(ctx, s.kv, reader) })
		for range 2 {
			time.Sleep(2 * time.Second)
			shardID := s.FindShard("appends-1")
			leader := s.FindLeader(shardID)
			s.CutPower(leader)
			time.Sleep(2 * time.Second)
			s.Restart(leader)
			s.WaitHealthy(recoveryTimeout)
			s.requireNoError(s.SplitShard(shardID))
		}
		time.Sleep(2 * time.Second)
		cancel()
		group.Wait()
		if count, err := audit.Verify(t.Context(), reader); err != nil || count < 50 {
			t.Errorf("acknowledged_count=%d, error=%v, expected at least 50 and no error", count, err)
		}
		s.CompareChecksums()
	})
}

func TestAppendFollowsTheRowsThatTrustSurvivorsLoses(t *testing.T) {
	runScenario(t, sim.Options{}, func(_ *testing.T, s *scenario) {
		var lostSortKey string
		s.commitOnlyOnS2(func() { lostSortKey = s.appendMessages(20) }, func() { s.CutPower("s2") })
		s.requireRecovery("s2")
		s.requireAppendAfter(lostSortKey)
	})
}

func TestAppendFollowsTheRowsThatARestoreLoses(t *testing.T) {
	runScenario(t, sim.Options{}, func(t *testing.T, s *scenario) {
		source := &scenario{Cluster: sim.Start(t, sim.Options{ShardCount: 1, GatewayCount: 1}), t: t}
		source.kv = source.NewClient("c0")
		source.appendMessages(3)
		store := source.writeBackup(backup.Options{})
		lostSortKey := source.appendMessages(20)
		s.requireNoError(s.restoreFrom(store, backup.RestoreOptions{}))
		s.requireAppendAfter(lostSortKey)
	})
}

func TestAppendIsRefusedUntilUpgradeEnds(t *testing.T) {
	var nodes releases
	runScenario(t, sim.Options{}, func(t *testing.T, s *scenario) {
		nodes.upgrade(s, "s0", "s1")
		s.TransferLeadership(1, "s0")
		var batch client.AtomicBatch
		batch.Put("title", nil)
		batch.Append("message/", nil)
		_, atomicErr := s.kv.Atomic(t.Context(), "chat", &batch)
		_, _, singleErr := s.kv.Append(t.Context(), "chat", "message/", nil)
		for _, err := range []error{atomicErr, singleErr} {
			if !errors.Is(err, client.ErrUnavailable) || !strings.Contains(err.Error(), "requires entry_version=5") {
				t.Fatalf("error=%v, expected a refusal that names the entry version", err)
			}
		}
		nodes.upgrade(s, "s2")
		s.WaitUntil(recoveryTimeout, func() error { return s.checkEntryVersion(wire.MaxEntryVersion) })
		sortKey := s.appendMessages(1)
		page, err := s.kv.ScanPage(t.Context(), "chat", client.ScanOptions{})
		if err != nil || len(page.Items) != 1 || page.Items[0].SortKey != sortKey {
			t.Errorf("page=%v, error=%v, expected only sort_key=%q", page, err, sortKey)
		}
		s.CompareChecksums()
	}, func(name string, config *node.StorageConfig) {
		if _, isUpgraded := nodes.upgradedNames.Load(name); !isUpgraded {
			config.MaxEntryVersion = wire.EntryVersion4
		}
	})
}
