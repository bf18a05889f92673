package mutation

import (
	"testing"
)

const (
	generationPath   = "internal/storage/replica/generation.go"
	planRecoveryPath = "internal/placement/plan_recovery.go"
	retirementPath   = "internal/placement/identities.go"
	surveyPath       = "internal/adminclient/survey.go"
	witnessPath      = "internal/storage/replica/witness.go"
)

// recoveryMutation turns off one rule for restarts, for retiring nodes or for trust-survivors. The test in internal/testing/sim must
// then fail with expectedText.
type recoveryMutation struct {
	name, testName, expectedText string
	substitutions                []substitution
}

var recoveryMutations = []recoveryMutation{
	{"retire_at_join", "TestStartOnEmptyDirectoriesDiscardsNoDisk", "under-replicated", []substitution{{
		"internal/topology/members.go", "\tstate.Nodes = append(state.Nodes, admitted)",
		"for _, node := range state.Nodes { if node.Address == joiner.Address { node.State = wire.NodeState_NODE_STATE_RETIRED } }; state.Nodes = append(state.Nodes, admitted)",
	}}},
	{"retire_replaced_voter", "TestStartOnEmptyDirectoriesDiscardsNoDisk", "under-replicated", []substitution{{
		retirementPath, "isCandidate && v.HasCurrentDescriptors && node.MemberShardCount == 0", "isCandidate",
	}}},
	{"retire_removed_voter", "TestDiskIsKeptUntilItsDemotionCommits", "after timeout", []substitution{{
		"internal/controller/membership.go", "node.IsRemoving() && node.MemberShardCount == 0 && (node.IsLive() || view.HasCurrentDescriptors)", "node.IsRemoving()",
	}}},
	{"give_replicas_to_displacing_node", "TestStartOnEmptyDirectoriesDiscardsNoDisk", "while a shard needs its previous disk", []substitution{{
		retirementPath, "displacesRequiredVoter = true", "displacesRequiredVoter = false",
	}}},
	{"keep_term", "TestSurvivingQuorumReusesNoTermOrVersion", "reused term", []substitution{{
		"internal/storage/replica/recovery.go", "r.raiseTerm(request.Generation)", "",
	}}},
	{"keep_key_version", "TestSeededDisasters", "reused version", []substitution{{
		generationPath, "max(p.GetState().LastVersion+keyVersionMargin, timeMs*uint64(time.Millisecond))", "p.GetState().LastVersion + 0*uint64(time.Millisecond)",
	}}},
	{"write_before_generation", "TestSurvivingQuorumReusesNoTermOrVersion", "reused version", []substitution{{
		"internal/storage/replica/ready.go", "r.enterGeneration()", "",
	}}},
	{"take_key_version_without_clock", "TestSecondRecoveryFromOlderDiskReusesNoVersion", "reused version", []substitution{{
		generationPath, "timeMs*uint64(time.Millisecond)", "uint64(time.Millisecond)",
	}}},
	{"listen_to_retired_node", "TestSurvivorsIgnoreRetiredNodeThatKeepsRunning", "the retired node takes part", []substitution{{
		"internal/storage/peer/set.go", "retiredIDs[node.Id] = true", "",
	}}},
	{"prove_copy_of_other_generation", "TestGatewayCopyOfHotPartitionEndsWithItsGeneration", "stale read", []substitution{{
		evidencePath, "first.Term/ForcedTermMargin != data.Term/ForcedTermMargin || second.Term/ForcedTermMargin != data.Term/ForcedTermMargin", "false",
	}}},
	{"trust_quorum_behind_learner", "TestQuorumBehindLiveLearnerIsReconfiguredByForce", "was not forced", []substitution{{
		planRecoveryPath, "if s.IsAvailable() || len(p.", "if true || len(p.",
	}}},
	{"accept_proof_of_earlier_generation", "TestSurvivorsRefuseStepsOfDiscardedHistory", "discarded history", []substitution{{
		"internal/storage/replica/reconfiguration.go", "proof.GetGeneration() < r.GetDescriptor().GetGeneration()", "false",
	}}},
	{"accept_step_of_earlier_generation", "TestSurvivorsRefuseStepsOfDiscardedHistory", "discarded history", []substitution{{
		"internal/storage/shard_admin.go", "request.StateVersion != 0 &&", "false &&",
	}}},
	{"order_descriptors_by_index", "TestNodeOfDiscardedHistoryReturnsWithoutBeingNamed", "discarded history", []substitution{{
		"internal/wire/generation.go", "if x.GetGeneration() != other.GetGeneration() {", "if false {",
	}}},
	{"keep_child_of_discarded_split", "TestTrustSurvivorsAcrossSplit", "the discarded child has replicas", []substitution{{
		"internal/storage/replica/reconfiguration.go", " && !proof.Supersedes(r.GetDescriptor())", "",
	}}},
	{"keep_namespace_ids", "TestLostStateIsSuperseded", "reused ID", []substitution{{
		"internal/topology/generation.go", "max(state.Config.NextNamespaceId+MaxNamespaceCount, uint32(generation%namespaceIDPeriod))", "max(state.Config.NextNamespaceId, 0)",
	}}},
	{"count_generations_without_clock", "TestSecondRecoveryFromOlderDiskReusesNoVersion", "reused ID", []substitution{{
		"internal/wire/generation.go", "max(known+1, uint64(seconds))", "known + 1",
	}}},
	{"admit_node_of_discarded_history", "TestLostNodeThatSurvivorsDoNotKnowQuarantinesItsData", "after timeout", []substitution{{
		"internal/wire/generation.go", "return knownVersion != 0 &&", "return false &&",
	}}},
	{"drop_uncached_configuration", "TestCommittedConfigurationOutlastsGeneration", "lost change", []substitution{{
		"internal/topology/generation.go", "case cached.Version%wire.StateVersionMargin >= stored.Version%wire.StateVersionMargin:", "case true:",
	}}},
	{"ignore_nodes_of_gateway", "TestTrustSurvivorsFindsCurrentVoterThroughGateway", "wrong survivor", []substitution{{
		surveyPath, "ListLiveAddresses(answer.status), answer.listGatewayAddresses())", "ListLiveAddresses(answer.status))",
	}}},
	{"keep_lost_nodes_in_gateways", "TestGatewayThatReachedSurvivorUsesNoSecondGroup", "second group", []substitution{{
		"internal/gateway/view.go", "if !node.IsRetired() {", "if true {",
	}}},
	{"recover_some_shards", "TestTrustSurvivorsChangesNothingUnlessEveryShardHasPlan", "partial change", []substitution{{
		planRecoveryPath, "if len(orphanedShardIDs) > 0 {", "if len(p.planned) == 0 && len(orphanedShardIDs) > 0 {",
	}}},
	{"choose_outdated_target", "TestTrustSurvivorsChoosesNoOutdatedNode", "wrong target", []substitution{{
		planRecoveryPath, " && !n.needsUpgrade", "",
	}}},
	{"report_unsynced_demotion", "TestSurvivorsRestartOnceDemotionIsReported", "waits for the demoted voter", []substitution{{
		"internal/storage/replica/reconfiguration.go", "r.deferDemotionReport(previous)", "",
	}}},
	{"demote_beside_exhausted_voter", "TestDemotionWaitsForRemainingVoterThatTakesNoEntries", "disks are full", []substitution{{
		"internal/storage/replica/admin.go", "return len(r.proposals.inFlight) == 0", "return true",
	}}},
	{"ignore_witnessed_commit", "TestLeaderThatLostCommittedEntriesDoesNotTrustItsDisk", "lost commit", []substitution{{
		witnessPath, ", LogTerm: witnessed.CommitTerm, LogIndex: witnessed.CommitIndex}", "}",
	}}},
	{"forget_witnessed_commit", "TestLeaderThatLostCommittedEntriesDoesNotTrustItsDisk", "lost commit", []substitution{{
		witnessPath, "record.CommitTerm, record.CommitIndex = r.floor.LogTerm, r.floor.LogIndex", "",
	}}},
}

func TestRecoveryTestsDetectMutations(t *testing.T) {
	for _, planted := range recoveryMutations {
		t.Run(planted.name, func(t *testing.T) {
			requireDetection(t, simPackage, "^"+planted.testName+"$", planted.expectedText, planted.substitutions)
		})
	}
}
