package sim_test

import (
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/kiwave/kvgate/internal/node"
	"github.com/kiwave/kvgate/internal/testing/sim"
	"github.com/kiwave/kvgate/internal/wire"
)

// releases starts each storage node with entry version 1 only, until upgrade names it.
type releases struct {
	upgradedNames sync.Map
}

func (r *releases) configure(name string, config *node.StorageConfig) {
	if _, isUpgraded := r.upgradedNames.Load(name); !isUpgraded {
		config.MaxEntryVersion = wire.EntryVersion1
	}
}

func (r *releases) upgrade(s *scenario, names ...string) {
	for _, name := range names {
		r.upgradedNames.Store(name, true)
		s.Restart(name)
		s.WaitHealthy(recoveryTimeout)
	}
}

// checkEntryVersion returns an error unless data shard 1 has expected, with 0 for version 1.
func (s *scenario) checkEntryVersion(expected uint32) error {
	leaderName, response := s.FindLeader(1), &wire.OpenRangeResponse{}
	request := &wire.OpenRangeRequest{HashRange: &wire.HashRange{First: 1, Last: 1}}
	if err := s.Call(leaderName, wire.Method_METHOD_OPEN_RANGE, request, response); err != nil || response.Failure != nil {
		return fmt.Errorf("open range on node=%s: failure=%v, error=%w", leaderName, response.Failure, err)
	}
	if err := s.Call(leaderName, wire.Method_METHOD_READ_RANGE, &wire.ReadRangeRequest{SnapshotId: response.SnapshotId}, &wire.ReadRangeResponse{}); err != nil {
		return err
	}
	if response.State.EntryVersion != expected {
		return fmt.Errorf("entry_version=%d, expected %d", response.State.EntryVersion, expected)
	}
	return nil
}

func (s *scenario) requireNoStoppedNode() {
	s.t.Helper()
	if count := s.CountLogs("apply shard_id"); count > 0 {
		s.t.Fatalf("%d nodes stopped at an entry, expected none", count)
	}
}

func TestFreshClusterStartsWithMaxEntryVersion(t *testing.T) {
	runScenario(t, sim.Options{}, func(_ *testing.T, s *scenario) {
		s.requireNoError(s.checkEntryVersion(wire.MaxEntryVersion))
	}, disableController)
}

func TestRollingUpgradeRaisesEntryVersionAfterLastNode(t *testing.T) {
	var nodes releases
	runScenario(t, sim.Options{}, func(_ *testing.T, s *scenario) {
		s.addReadyStorage()
		verify := s.startWorkload(50 * time.Millisecond)
		names := s.StorageNames()
		nodes.upgrade(s, names[:3]...)
		time.Sleep(10 * time.Second)
		s.requireNoError(s.checkEntryVersion(0))
		nodes.upgrade(s, names[3])
		s.WaitUntil(recoveryTimeout, func() error { return s.checkEntryVersion(wire.MaxEntryVersion) })
		verify()
		s.CompareChecksums()
		s.requireNoStoppedNode()
	}, nodes.configure)
}

func TestDeadNodeDelaysEntryVersionAndMustUpgradeToReturn(t *testing.T) {
	for name, valueCount := range map[string]int{"log": 2, "snapshot": 40} {
		var nodes releases
		t.Run(name, func(t *testing.T) {
			runScenario(t, sim.Options{}, func(t *testing.T, s *scenario) {
				nodes.upgrade(s, "s0", "s1")
				s.Crash("s2")
				time.Sleep(15 * time.Second)
				s.requireNoError(s.checkEntryVersion(0))
				s.WaitUntil(recoveryTimeout, func() error { return s.checkEntryVersion(wire.MaxEntryVersion) })
				s.putValues(valueCount, 64<<10, 0)

				s.Restart("s2")
				time.Sleep(10 * time.Second)
				s.putValues(2, 100, 0)
				s.requireNoStoppedNode()
				if status, err := s.GetStatus(); err != nil || !strings.Contains(fmt.Sprint(status.Problems), fmt.Sprint("on s2 cannot apply the cluster's entry_version=", wire.MaxEntryVersion)) {
					t.Errorf("status=%v, error=%v, expected a problem that asks to upgrade s2", status, err)
				}
				nodes.upgrade(s, "s2")
				s.verifyValues()
				s.CompareChecksums()
			}, nodes.configure, func(_ string, config *node.StorageConfig) { config.Controller.ReplaceSilentDelay = 20 * time.Second })
		})
	}
}

func TestAddedNodeOfEarlierReleaseGetsNoData(t *testing.T) {
	var nodes releases
	for _, name := range []string{"s0", "s1", "s2"} {
		nodes.upgradedNames.Store(name, true)
	}
	runScenario(t, sim.Options{ShardCount: 4}, func(t *testing.T, s *scenario) {
		s.addReadyStorage()
		time.Sleep(10 * time.Second)
		report := s.requireReport("s3")
		if len(report.Replicas) > 0 {
			t.Fatalf("replicas=%v, expected none", report.Replicas)
		}
		s.requireNoError(s.changeReplicas(1, &wire.ChangeReplicas{AddLearnerNodeId: report.Node.Id}))
		s.putValues(10, 100, time.Second)
		if learner := s.GetReplicas(1)["s3"]; learner.GetAppliedIndex() != 0 {
			t.Errorf("learner=%v, expected it to have no snapshot", learner)
		}
	}, nodes.configure)
}

func TestStorageValidatesOperationsThatBypassGateway(t *testing.T) {
	runScenario(t, sim.Options{}, func(t *testing.T, s *scenario) {
		leaderName, key := s.FindLeader(1), []byte("p")
		s.incrementOn(leaderName)
		time.Sleep(5 * time.Second)
		lastIndex := s.GetReplicas(1)[leaderName].LastLogIndex
		for _, operation := range []*wire.Operation{
			{Type: 77, PartitionKey: key},
			{Type: wire.OpPut},
			{Type: wire.OpPut, PartitionKey: key, SortKey: make([]byte, wire.MaxKeyBytes+1)},
			{Type: wire.OpPut, PartitionKey: key, Options: &wire.OperationOptions{TtlMs: 1 << 63}},
			{Type: wire.OpPut, PartitionKey: key, RequestId: wire.NewRequestID(time.Now(), 5)},
			{Type: wire.OpPut, PartitionKey: key, Options: &wire.OperationOptions{HashRange: &wire.HashRange{First: 1, Last: 2}}},
			{Type: wire.OpResolve, PartitionKey: key},
			{Type: wire.OpLookup, PartitionKey: key},
			{Type: wire.OpRedisWrite, PartitionKey: key, Value: []byte{wire.RedisProgramVersion, byte(wire.RedisWrites), 9}},
			{Type: wire.OpRestore},
		} {
			result, err := s.Execute(leaderName, operation)
			if err != nil || result.Code != wire.CodeInvalidArgument && result.Code != wire.CodeTooLarge {
				t.Errorf("operation=%.200v has result=%v, error=%v, expected a rejection", operation, result, err)
			}
		}
		time.Sleep(5 * time.Second)
		if actual := s.GetReplicas(1)[leaderName].LastLogIndex; actual != lastIndex {
			t.Errorf("last_log_index=%d, expected %d", actual, lastIndex)
		}
	}, disableController)
}
