package mutation

import (
	"testing"

	"github.com/kiwave/kvgate/internal/testing/history"
)

const (
	attemptPath    = "internal/gateway/readplan/attempt.go"
	evidencePath   = "internal/wire/read_evidence.go"
	quorumReadPath = "internal/storage/replica/read_evidence.go"
	touchTablePath = "internal/storage/replica/touch_table.go"
	laggingTest    = "TestPairWithLaggingFollowerProvesNoOldValue/"
)

var staleReadPromises = []history.Promise{history.PromiseLinearizability}

// quorumReadMutations are found by the seeded runs, the gateway's own ones through the clients' history.
var quorumReadMutations = []mutation{
	{"ignore_touch_index_of_witness", staleReadPromises, []substitution{{
		evidencePath, "max(first.TouchIndex, second.TouchIndex)", "first.TouchIndex",
	}}},
	{"read_from_follower_without_witness", staleReadPromises, []substitution{{
		attemptPath, "first.Results != nil && wire.ProvesCurrent(first.Evidence, first.Evidence, second.Evidence)", "first.Results != nil",
	}}},
	{"serve_snapshot_without_validation", staleReadPromises, []substitution{{
		attemptPath, "a.Snapshot != nil && wire.ProvesCurrent(a.Snapshot.GetEvidence(), first.Evidence, second.Evidence)",
		"a.Snapshot != nil",
	}}},
}

// directedMutation turns off one rule whose failure needs a rarer sequence than the seeded runs draw. The test
// that builds that sequence must then report a stale read.
type directedMutation struct {
	name, packagePath, testName string
	substitutions               []substitution
}

var directedMutations = []directedMutation{
	{"pair_replica_with_itself", "./internal/testing/sim", laggingTest + "put", []substitution{{
		evidencePath, " || first.ReplicaId == second.ReplicaId", "",
	}}},
	{"ignore_term_of_witness", "./internal/testing/sim", "TestPairWithDeposedLeaderProvesNoOldValue", []substitution{{
		evidencePath, " && second.Term <= data.LeaderTerm", "",
	}}},
	{"give_evidence_below_floor", "./internal/testing/sim", laggingTest + "old_disk", []substitution{{
		quorumReadPath, "case r.isBelowFloor() || ", "case ",
	}}},
	{"give_evidence_as_learner", "./internal/testing/sim", "TestPairWithLearnerProvesNothing", []substitution{{
		quorumReadPath, "descriptor.FindReplica(replicaID).IsVoter() && ", "",
	}}},
	{"ignore_split", "./internal/testing/sim", laggingTest + "split", []substitution{
		{evidencePath, "first.ConfigIndex != data.ConfigIndex || second.ConfigIndex != data.ConfigIndex", "false"},
		{touchTablePath, "another shard.\n\t\t\tt.touchAll(entry.GetIndex())", "another shard."},
	}},
	{"ignore_fragments", "./internal/testing/sim", laggingTest + "fragments", []substitution{{
		touchTablePath, "by itself.\n\t\t\tt.touchAll(entry.GetIndex())", "by itself.",
	}}},
	{"ignore_range_writes", "./internal/testing/sim", laggingTest + "range_delete", []substitution{{
		"internal/wire/touch.go", ", keyHash+rangeWriteOffset)", ")",
	}}},
	{"ignore_restore_steps", "./internal/storage/replica", "TestRestoreStepTouchesEveryKey", []substitution{{
		"internal/wire/touch.go", "f.TouchesAll = true", "",
	}}},
	{"ignore_forgotten_keys", "./internal/testing/sim", laggingTest + "forgotten_put", []substitution{{
		touchTablePath, "t.baseIndex = max(t.baseIndex, t.olderIndex)", "",
	}}},
	{"ignore_log_before_restart_or_snapshot", "./internal/testing/sim", laggingTest + "restart", []substitution{{
		"internal/storage/replica/raft_storage.go", "touches.reset(r.getLastIndex())", "touches.reset(0)",
	}}},
	{"serve_during_snapshot_installation", "./internal/testing/sim", "TestReadDuringSnapshotInstallationProvesNothing", []substitution{{
		"internal/storage/replica/snapshot.go", "r.quorumReads.touches.touchAll(state.AppliedIndex)", "",
	}}},
	{"ignore_expiry", "./internal/testing/sim", "TestPairRevivesNoExpiredRow", []substitution{{
		evidencePath, "case data.ExpiresAtMs != 0 &&", "case false &&",
	}}},
	{"ignore_time_in_log", "./internal/testing/sim", "TestPairRevivesNoExpiredRow", []substitution{{
		quorumReadPath, "max(timeMs, p.quorumReads.touches.timeMs.Load())", "timeMs",
	}}},
	{"serve_before_leader_applies", "./internal/storage/replica", "TestFollowerServesNoEntryThatItsLeaderHasNotApplied", []substitution{{
		quorumReadPath, "min(appliedIndex, leaderAppliedIndex)", "appliedIndex",
	}}},
	{"give_evidence_beside_old_leader", "./internal/testing/sim", "TestShardOfFirstEntryVersionGivesNoEvidence", []substitution{{
		quorumReadPath, "!wire.RuleQuorumReads.IsActive(state.GetEntryVersion())", "state == nil",
	}}},
}

func TestDirectedTestsDetectMutations(t *testing.T) {
	for _, planted := range directedMutations {
		t.Run(planted.name, func(t *testing.T) {
			requireDetection(t, planted.packagePath, planted.testName, "stale read", planted.substitutions)
		})
	}
}
