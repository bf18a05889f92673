package gatewaycache

import (
	"flag"
	"runtime/debug"
	"slices"
	"strings"
	"testing"
)

// A mutation turns off one rule.
type mutation uint8

const (
	noMutation mutation = iota
	validateAtOneNode
	validateAtUnlistedPair
	validateAtRemovedNode
	checkPairAtStart
	reuseEarlierResponse
	skipCatchUp
	combineLaterEntries
	keepCacheAtGap
	keepFillsAtGap
	skipEffectiveWait
	useNewMembership
	skipPredecessors
	inheritCommittedAsEffective
	pushUncommittedRecords
	restartAtStaleHead
	fillWithoutGrant
	fillUnderMark
	checkMarksAfterRead
	fillWithTouchIndexProof
	storeInvalidatedFill
	releaseBeforeApply
	resumeInLaterTerm
	skipStateMachineCheck
	withdrawWithoutMark
	dropGrantAtSplit
	publishWithoutCommit
	publishUnderOtherMark
	publishAfterLaterRecord
	publishWithoutGrant
)

var scopes = []scope{
	{
		name: "unreduced", hasSeparateSamples: true, nodeCount: 3, gatewayCount: 1, keyCount: 1, writerCount: 1, maxRecordCount: 3,
		initialMembers: 0b0111, publishesValues: true,
		budget: budget{writes: 2, homeElections: 1, membershipChanges: 1},
	},
	{
		name: "elections", nodeCount: 3, gatewayCount: 1, keyCount: 1, writerCount: 2, maxRecordCount: 4,
		initialMembers: 0b0111, publishesValues: true,
		budget: budget{writes: 2, homeElections: 2},
	},
	{
		name: "grants", nodeCount: 3, gatewayCount: 1, keyCount: 1, writerCount: 2, maxRecordCount: 3,
		initialMembers: 0b0111, publishesValues: true, startsWithoutGrant: true,
		budget: budget{writes: 2, grants: 2, withdrawals: 1, homeElections: 1},
	},
	{
		name: "two_keys", nodeCount: 3, gatewayCount: 1, keyCount: 2, writerCount: 2, maxRecordCount: 4,
		initialMembers: 0b0111, publishesValues: true,
		budget: budget{writes: 2, gapCount: 1},
	},
	{
		name: "two_keys_election", nodeCount: 3, gatewayCount: 1, keyCount: 2, writerCount: 2, maxRecordCount: 4,
		initialMembers: 0b0111, publishesValues: true,
		budget: budget{writes: 2, homeElections: 1},
	},
	{
		name: "three_writes", nodeCount: 3, gatewayCount: 1, keyCount: 1, writerCount: 2, maxRecordCount: 5,
		initialMembers: 0b0111, publishesValues: true,
		budget: budget{writes: 3, homeElections: 1},
	},
	{
		name: "membership", nodeCount: 4, gatewayCount: 1, keyCount: 1, writerCount: 1, maxRecordCount: 3,
		initialMembers: 0b0111,
		budget:         budget{writes: 1, membershipChanges: 2},
	},
	{
		name: "removals", nodeCount: 4, gatewayCount: 1, keyCount: 1, writerCount: 1, maxRecordCount: 3,
		initialMembers: 0b1111,
		budget:         budget{writes: 1, membershipChanges: 2},
	},
	{
		name: "restarts", nodeCount: 4, gatewayCount: 1, keyCount: 1, writerCount: 1, maxRecordCount: 3,
		initialMembers: 0b1111, publishesValues: true,
		budget: budget{writes: 1, membershipChanges: 1, logElections: 1, nodeRestarts: 1, gatewayRestarts: 1, gapCount: 1},
	},
	{
		name: "two_gateways", nodeCount: 3, gatewayCount: 2, keyCount: 1, writerCount: 1, maxRecordCount: 2,
		initialMembers: 0b0111, publishesValues: true,
		budget: budget{writes: 2, homeElections: 1},
	},
	{
		name: "combined", nodeCount: 3, gatewayCount: 1, keyCount: 1, writerCount: 1, maxRecordCount: 3,
		initialMembers: 0b0111, publishesValues: true,
		budget: budget{writes: 1, withdrawals: 1, homeElections: 1, logElections: 1, nodeRestarts: 1, membershipChanges: 1},
	},
}

var mutationCases = []struct {
	name, scopeName string
	mutation        mutation
}{
	{"validate_at_one_node", "unreduced", validateAtOneNode},
	{"validate_at_unlisted_pair", "restarts", validateAtUnlistedPair},
	{"validate_at_removed_node", "membership", validateAtRemovedNode},
	{"check_pair_at_start", "membership", checkPairAtStart},
	{"reuse_earlier_response", "unreduced", reuseEarlierResponse},
	{"skip_catch_up", "elections", skipCatchUp},
	{"combine_later_entries", "two_keys", combineLaterEntries},
	{"keep_cache_at_gap", "two_keys", keepCacheAtGap},
	{"keep_fills_at_gap", "two_keys", keepFillsAtGap},
	{"skip_effective_wait", "elections", skipEffectiveWait},
	{"use_new_membership", "membership", useNewMembership},
	{"skip_predecessors", "membership", skipPredecessors},
	{"inherit_committed_as_effective", "restarts", inheritCommittedAsEffective},
	{"push_uncommitted_records", "restarts", pushUncommittedRecords},
	{"restart_at_stale_head", "restarts", restartAtStaleHead},
	{"fill_without_grant", "grants", fillWithoutGrant},
	{"fill_under_mark", "elections", fillUnderMark},
	{"check_marks_after_read", "elections", checkMarksAfterRead},
	{"fill_with_touch_index_proof", "elections", fillWithTouchIndexProof},
	{"store_invalidated_fill", "elections", storeInvalidatedFill},
	{"release_before_apply", "elections", releaseBeforeApply},
	{"resume_in_later_term", "elections", resumeInLaterTerm},
	{"skip_state_machine_check", "grants", skipStateMachineCheck},
	{"withdraw_without_mark", "grants", withdrawWithoutMark},
	{"drop_grant_at_split", "grants", dropGrantAtSplit},
	{"publish_without_commit", "elections", publishWithoutCommit},
	{"publish_under_other_mark", "elections", publishUnderOtherMark},
	{"publish_after_later_record", "elections", publishAfterLaterRecord},
	{"publish_without_grant", "grants", publishWithoutGrant},
}

// maxStateCount ends a search that would not fit in memory.
const maxStateCount = 150_000_000

var runsLargeScopes = flag.Bool("large", false, "run the scopes that take minutes and a few GiB")

// isRaceEnabled matters because the race detector slows a search more than tenfold, and the searches have one goroutine.
func isRaceEnabled() bool {
	info, _ := debug.ReadBuildInfo()
	return info != nil && slices.Contains(info.Settings, debug.BuildSetting{Key: "-race", Value: "true"})
}

func TestNoScopeHasStaleRead(t *testing.T) {
	for _, selected := range scopes {
		t.Run(selected.name, func(t *testing.T) {
			if !*runsLargeScopes && (selected.name != "elections" && selected.name != "two_gateways" || isRaceEnabled()) {
				t.Skip("run with -large")
			}
			result := (&model{scope: selected}).searchStates()
			if result.violation != "" || !result.isComplete || result.hitStateCount == 0 {
				t.Fatalf("is_complete=%t, hit_state_count=%d and violation=%q after:\n%s",
					result.isComplete, result.hitStateCount, result.violation, strings.Join(result.trace, "\n"))
			}
			t.Logf("state_count=%d", result.stateCount)
		})
	}
}

func TestEachRuleIsNecessary(t *testing.T) {
	for _, selected := range mutationCases {
		t.Run(selected.name, func(t *testing.T) {
			if isRaceEnabled() && selected.scopeName != "elections" {
				t.Skip("the search is too slow with the race detector")
			}
			index := slices.IndexFunc(scopes, func(candidate scope) bool { return candidate.name == selected.scopeName })
			result := (&model{scopes[index], selected.mutation}).searchStates()
			if result.violation == "" {
				t.Fatalf("none of state_count=%d states has a violation", result.stateCount)
			}
			t.Logf("%s\n%s", strings.Join(result.trace, "\n"), result.violation)
		})
	}
}
