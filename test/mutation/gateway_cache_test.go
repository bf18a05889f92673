package mutation

import (
	"testing"

	"github.com/kiwave/kvgate/internal/testing/history"
)

const (
	cacheGrantsPath = "internal/kv/cache_grants.go"
	markedWritePath = "internal/storage/invalidation/write.go"
	sequencerPath   = "internal/cachelog/sequencer.go"
	rowCachePath    = "internal/gateway/rowcache/"
	simulationPath  = "./internal/testing/sim"
)

var cachedReadPromises = []history.Promise{history.PromiseCachedRead}

// cacheMutations are found by the seeded runs with cached prefixes.
var cacheMutations = []mutation{
	{"cache_validate_at_one_node", cachedReadPromises, []substitution{
		{rowCachePath + "read.go", "!c.containsPairLocked(lookup.nodeIDs)", "len(lookup.nodeIDs) == 0"},
		{"internal/gateway/cached_read.go", "len(cached.lookup.ListNodes()) >= 2 && ", ""},
	}},
	{"cache_fill_under_mark", cachedReadPromises, []substitution{{
		markedWritePath, "found && stored.(*termMarks).IsMarked(time.Now(), key)", "found && stored == key",
	}}},
	{"cache_release_before_apply", cachedReadPromises, []substitution{
		{markedWritePath, "\t\tmarks.Release(time.Now(), claim)\n", ""},
		{markedWritePath, "write, claim, startedAt) })", "write, claim, startedAt); marks.Release(time.Now(), claim) })"},
	}},
	{"cache_withdraw_without_invalidation", cachedReadPromises, []substitution{{
		"internal/storage/invalidation/grants.go", "changeSet{keys: []cachelog.Key{cachelog.ShardKey}}", "changeSet{keys: []cachelog.Key{}}",
	}}},
}

var directedCacheMutations = []directedMutation{
	{"keep_cache_in_new_generation", "./" + rowCachePath, "TestInvalidationEndsRowAndCancelsEarlierFill", []substitution{{
		rowCachePath + "update.go", "if hasGap {", "if hasGap && update.Generation == 0 {",
	}}},
	{"keep_fills_at_gap", "./" + rowCachePath, "TestInvalidationEndsRowAndCancelsEarlierFill", []substitution{{
		rowCachePath + "cache.go", " || sentAt.Position < c.minFillPosition", "",
	}}},
	{"store_invalidated_fill", "./" + rowCachePath, "TestInvalidationEndsRowAndCancelsEarlierFill", []substitution{{
		rowCachePath + "cache.go", "invalidatedAt <= sentAt.Position &&", "invalidatedAt <= c.GetPosition().Position &&",
	}}},
	{"validate_at_unlisted_pair", "./" + rowCachePath, "TestHitNeedsBothNodesOfAListedPair", []substitution{{
		rowCachePath + "update.go", "c.pairs[cachelog.NewPair(firstID, secondID)]", "firstID != secondID",
	}}},
	{"combine_later_rows", "./" + rowCachePath, "TestProgramUsesOnlyRowsFromBeforeItsFrames", []substitution{{
		rowCachePath + "read.go", "return !seen.isValid()",
		"return c.useRowLocked(lookup.getPartition(read), seen.sortKey, seen.isListHeader) == nil",
	}}},
	{"fill_with_touch_index_proof", "./internal/gateway/readplan", "TestTouchIndexDoesNotConfirmLeadersTerm", []substitution{{
		attemptPath, "wire.ConfirmsTerm(first.Evidence, second.Evidence)", "first.Evidence.LeaderTerm != 0",
	}}},
	{"restart_at_stale_head", "./internal/cachelog", "TestNoPairValidatesBelowEffectivePosition", []substitution{{
		"internal/cachelog/tail.go", " || position == 0 && !isHead", "",
	}}},
	{"restart_without_new_batch", "./internal/cachelog", "TestNoPairValidatesBelowEffectivePosition", []substitution{{
		sequencerPath, "node.headPosition = s.getNextPosition()", "node.headPosition = s.position",
	}}},
	{"forget_removed_pairs", "./internal/cachelog", "TestNoPairValidatesBelowEffectivePosition", []substitution{{
		sequencerPath, " && s.GetEffectivePosition() >= s.listedPairs.Position", "",
	}}},
	{"inherit_only_listed_pairs", "./internal/cachelog", "TestNoPairValidatesBelowEffectivePosition", []substitution{{
		sequencerPath, "DecodePairs(log.GetRequiredPairs())", "DecodePairs(log.GetListedPairs())",
	}}},
	{"publish_after_later_invalidation", "./internal/cachelog", "TestValueIsDroppedAfterLaterInvalidation", []substitution{{
		sequencerPath, " || s.tail.isSuperseded(key, row.InvalidatedAt)", "",
	}}},
	{"resume_in_later_term", "./internal/kv", "TestGrantedPartitionChangesOnlyUnderMarkOfTheEntrysTerm", []substitution{{
		cacheGrantsPath, " || change.Term != state.AppliedTerm", "",
	}}},
	{"skip_effective_wait", simulationPath, "TestWriteWaitsForPairThatStillServesAGateway", []substitution{{
		sequencerPath, "position = min(position, max(pair[0].acknowledged, pair[1].acknowledged))", "_ = pair",
	}}},
	{"count_follower_ahead_of_leader", simulationPath, "TestConfirmingFollowerCountsOnlyIfItsLeaderHasCaughtUp", []substitution{{
		"internal/storage/gateway_cache.go", "!fills.Update.Reaches(fills.confirmedAt)", "false",
	}}},
	{"restore_without_mark", simulationPath, "TestRestoreAndDropEndCachedReads", []substitution{{
		cacheGrantsPath, "return changesGrantedPartition(grants, operation)", "return false",
	}}},
	{"prepare_without_mark", simulationPath, "TestCachedReadDoesNotBypassWriteIntent", []substitution{{
		cacheGrantsPath, "return intent.IsWrite()", "return false",
	}}},
}

func TestDirectedTestsDetectCacheMutations(t *testing.T) {
	for _, planted := range directedCacheMutations {
		t.Run(planted.name, func(t *testing.T) {
			requireDetection(t, planted.packagePath, planted.testName, "stale read", planted.substitutions)
		})
	}
}
