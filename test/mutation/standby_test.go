package mutation

import (
	"testing"

	"github.com/kiwave/kvgate/internal/testing/history"
)

var (
	standbyPromises = []history.Promise{history.PromiseStandby}

	// standbyMutations need the simulation's audit of a standby.
	standbyMutations = []mutation{
		{"standby_without_request_records", standbyPromises, []substitution{{
			"internal/kv/standby.go", "if err := b.loadRecord(entry); err != nil {", "if err := error(nil); err != nil {",
		}}},
		{"standby_ignores_its_position", standbyPromises, []substitution{{
			"internal/kv/standby.go", "wire.ConvertToChangePositions(step.FromPositions)", "wire.ConvertToChangePositions(current)",
		}}},
		{"frozen_source_accepts_writes", standbyPromises, []substitution{{
			"internal/kv/role.go", "case role.GetMode() == wire.RolePrimary,", "case role.GetMode() <= wire.RoleFrozen,",
		}}},
		{"switchover_without_the_last_changes", standbyPromises, []substitution{{
			"internal/wire/standby.go", "return len(overlapping) > 0 &&", "return len(overlapping) < 0 &&",
		}}},
		{"resolved_time_ahead_of_the_changes", standbyPromises, []substitution{{
			"internal/backup/change_copier.go", "min(page.TimeMs, startedAtMs)", "startedAtMs + 2000",
		}}},
		{"standby_ignores_list_changes", standbyPromises, []substitution{{
			"internal/kv/standby.go", "b.applyListEffect(target, mutation)", "_ = mutation",
		}}},
	}
)

func TestDirectedTestsDetectMutationsOfTheStandby(t *testing.T) {
	const simulation, lateRenewals = "./internal/testing/sim", "TestStandbyAppliesRenewalsThatArriveAfterTheExpiry"
	for _, planted := range []directedMutation{
		{"discard_rows_by_own_time", simulation, lateRenewals, []substitution{{
			"internal/wire/standby.go", "return min(x.TimeMs, role.MinCommitTimeMs)", "return x.TimeMs",
		}}},
		{"skip_rows_by_own_time", simulation, lateRenewals, []substitution{{
			"internal/kv/row_scanner.go", "step.state.GetFinalTimeMs(layout.GetNamespaceID(keys.lower))", "step.state.TimeMs",
		}}},
		{"renew_hash_at_own_time", simulation, lateRenewals, []substitution{{
			"internal/kv/standby.go", "mutation.ExpiresAtMs, commitTimeMs)", "mutation.ExpiresAtMs, b.state.TimeMs)",
		}}},
		{"apply_part_of_a_write", simulation, "TestStandbyAppliesALargeWriteWhole", []substitution{{
			"internal/backup/change_copier.go", "for err == nil && len(changes) > 0 &&", "for err == nil && len(changes) < 0 &&",
		}}},
		{"leave_cached_partitions", simulation, "TestStandbyInvalidatesCachedPartitions", []substitution{{
			"internal/kv/cache_grants.go", "return len(keys) > 0 || !isComplete", "return len(keys) < 0 || !isComplete",
		}}},
		{"reuse_lost_versions", simulation, "TestForcedPromotionNeverReusesAVersionAndEndsTheWorkers", []substitution{{
			"internal/kv/role.go", "b.state.LastVersion = max(b.state.LastVersion, change.MinLastVersion)", "",
		}}},
	} {
		t.Run(planted.name, func(t *testing.T) {
			requireDetection(t, planted.packagePath, planted.testName, "expected", planted.substitutions)
		})
	}
}
