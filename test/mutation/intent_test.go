package mutation

import "testing"

func TestDirectedTestsDetectMutationsOfIntents(t *testing.T) {
	const decidedTest = "TestDecidedIntentAppliesBeforeAnyOtherOperation/"
	for _, planted := range []directedMutation{
		{"read_past_intent", "./internal/storage", decidedTest + "get", []substitution{{
			"internal/storage/read.go", "s.divertLockedReads()", "",
		}}},
		{"list_past_intent", "./internal/storage", decidedTest + "listing", []substitution{{
			"internal/storage/listing.go", "indexes = e.waitForListedIntents(indexes); ", "",
		}}},
		{"fence_decided_write", "./internal/storage", decidedTest + "resolve", []substitution{{
			"internal/kv/intent.go", "isResolve && own.IsDecision()", "isResolve",
		}}},
		{"apply_undecided_write", "./internal/storage", "TestUndecidedIntentIsFencedAndNeverApplies", []substitution{{
			"internal/wire/intent.go", "!isApplied || ", "",
		}}},
	} {
		t.Run(planted.name, func(t *testing.T) {
			requireDetection(t, planted.packagePath, planted.testName, "expected", planted.substitutions)
		})
	}
}
