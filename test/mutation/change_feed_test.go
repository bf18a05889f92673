package mutation

import (
	"testing"

	"github.com/kiwave/kvgate/internal/testing/history"
)

var (
	feedPromises = []history.Promise{history.PromiseChangeFeed}

	// feedMutations need the simulation's audit of the feed.
	feedMutations = []mutation{
		{"omit_deletes_from_feed", feedPromises, []substitution{{
			"internal/kv/mutation.go", "b.change.addRow(key, layout.Row{})", "",
		}}},
		{"keep_undone_changes", feedPromises, []substitution{{
			"internal/kv/mutation.go", "b.change.undoEffects()", "",
		}}},
		{"read_changes_without_drain", feedPromises, []substitution{{
			"internal/kv/change_reader.go", "return shard.buffer.Drain()", "return nil",
		}}},
		{"forget_changes_at_restart", feedPromises, []substitution{{
			"internal/kv/shard.go", "shard.changes.initialVersion = state.LastChangeVersion", "",
		}}},
		{"leave_changes_out_of_snapshots", feedPromises, []substitution{{
			"internal/kv/change_retention.go", "err == nil && version <= state.Feeds.GetExpiredVersion()", "err == nil && version > 0",
		}}},
		{"export_cursor_one_version_late", feedPromises, []substitution{{
			"internal/backup/feed.go", "Version: source.State.LastVersion}", "Version: source.State.LastVersion + 1}",
		}}},
		{"restore_changes_after_the_time", feedPromises, []substitution{{
			"internal/backup/point_in_time.go", "isIncluded := change.CommitTimeMs <= p.timeMs", "isIncluded := true",
		}}},
		{"restore_without_the_last_index", feedPromises, []substitution{{
			"internal/backup/point_in_time.go", "plan.base.Sequence+1, plan.last.Sequence,", "plan.base.Sequence+1, plan.last.Sequence-1,",
		}}},
		{"restore_from_a_later_base", feedPromises, []substitution{{
			"internal/backup/point_in_time.go", "if base.TimeMs > timeMs {", "if false {",
		}}},
		{"restore_ignores_prefix_deletions", feedPromises, []substitution{{
			"internal/backup/partition_effects.go", "if length <= len(row.SortKey) &&", "if length < 0 &&",
		}}},
	}
)

func TestDirectedTestsDetectMutationsOfTheFeed(t *testing.T) {
	const simulation = "./internal/testing/sim"
	for _, planted := range []directedMutation{
		{"keep_cursor_of_lost_history", simulation, "TestCursorFailsAfterTrustSurvivors", []substitution{{
			"internal/kv/change_retention.go", "b.editFeeds().HistoryStartVersion = version", "",
		}}},
		{"skip_expired_changes", "./internal/kv", "TestCursorExpiresOnlyOnceAChangeAfterItIsDeleted", []substitution{{
			"internal/kv/change_retention.go", "feeds.ExpiredVersion = hours[0].LastVersion", "",
		}}},
		{"deliver_purged_changes", "./internal/kv", "TestPurgeHidesEarlierChangesAndTheirBytesExpire", []substitution{{
			"internal/kv/change_recorder.go", "b.editFeeds().PurgeVersion = b.state.LastVersion", "",
		}}},
		{"view_partition_by_hash_alone", "./internal/kv", "TestViewerTellsThePartitionsOfAShardKeyApart", []substitution{{
			"internal/kv/change_reader.go", "reader.partitionKey = call.Operation.PartitionKey", "",
		}}},
		{"read_evicted_part_of_tail", "./internal/kv", "TestConsumerMissesNothingBetweenTailAndTable", []substitution{{
			"internal/kv/change_tail.go", "tail.startVersion = max(tail.startVersion, tail.pages[0].lastVersion)", "",
		}}},
		{"read_across_gap_in_tail", "./internal/kv", "TestConsumerMissesNothingBetweenTailAndTable", []substitution{{
			"internal/kv/change_tail.go", "tail.startVersion = previousVersion", "",
		}}},
		{"advance_past_full_page", "./internal/kv", "TestConsumerMissesNothingBetweenTailAndTable", []substitution{{
			"internal/kv/change_reader.go", "return version, nil", "return targetVersion, nil",
		}}},
		{"export_cursor_ignores_lost_snapshot", simulation, "TestExportCursorJoinsFeedAfterSnapshotLoss", []substitution{{
			"internal/backup/feed.go", "position.Last = source.resumeHash - 1", "position.Last = position.First - 1",
		}}},
		{"wait_at_former_leader", simulation, "TestViewerIsWokenAtOnceAfterFailoverAndSplit", []substitution{{
			"internal/gateway/gateway.go", "g.changeWaiters.announceRoutes(g.view.Load())", "",
		}}},
		{"restore_purged_rows_of_base", simulation, "TestPurgeAndEraseRemoveAPartitionFromEveryRestore", []substitution{{
			"internal/backup/point_in_time.go", "row.PartitionKey, listed.LastVersion)", "row.PartitionKey, 1<<64-1)",
		}}},
		{"restore_purged_results", simulation, "TestPurgeAndEraseRemoveAPartitionFromEveryRestore", []substitution{{
			"internal/backup/erasure.go", "keyed.PartitionTag = nil", "",
		}}},
		{"restore_lapsed_hash_fields", simulation, "TestRestoreAtEqualsRowsListsAndHashesOfThatTime", []substitution{{
			"internal/backup/partition_effects.go", " || first.number <= hash.lapseNumber", "",
		}}},
		{"restore_across_a_gap", simulation, "TestContinuousBackupRefusesTheTimesOfAGapAndTakesANewBase", []substitution{{
			"internal/backup/stream.go", " || index.HistoryStart != base.HistoryStart", "",
		}}},
		{"restore_without_logged_records", simulation, "TestRestoreAtHasExactlyTheRequestRecordsOfThatTime", []substitution{{
			"internal/backup/partition_effects.go", "entries.Records = append(entries.Records, record)", "",
		}}},
	} {
		t.Run(planted.name, func(t *testing.T) {
			requireDetection(t, planted.packagePath, planted.testName, "expected", planted.substitutions)
		})
	}
}
