package mutation

import (
	"bytes"
	"os/exec"
	"testing"
)

const (
	kvPackage      = "./internal/kv"
	enginePackage  = "./internal/kv/engine"
	gatewayPackage = "./internal/gateway"
	simPackage     = "./internal/testing/sim"

	writeBufferPath     = "internal/kv/engine/write_buffer.go"
	gatewayFramePath    = "internal/gateway/frame.go"
	gatewaySnapshotPath = "internal/gateway/partition_cache_entry.go"
	backupSnapshotPath  = "internal/backup/snapshot.go"

	exportLossTest   = "TestExportHasEachRowOnceAfterSnapshotLossAndSplit"
	exportFilterTest = "TestExportOmitsExpiredRowsAndOtherNamespaces"
)

// dataPathMutation turns off one rule of the caches, the write buffers, replication, the gateway, an export or request
// records. The named test must then fail with expectedText.
type dataPathMutation struct {
	name, packagePath, testName, expectedText string
	substitutions                             []substitution
}

var dataPathMutations = []dataPathMutation{
	{"ignore_commit_during_cached_redis_read", kvPackage, "TestCachedRedisReadSeesWholeCommits", "torn read", []substitution{{
		"internal/kv/redis.go", " || call.Shard.cache.GetEpoch(call.Hash) != step.cacheEpoch", "",
	}}},
	{"scan_cached_hash_during_commit", kvPackage, "TestCachedRedisReadIsNotOlderThanVisibleCommit", "stale read", []substitution{{
		"internal/kv/redis_rows.go", "r.step.cacheEpoch%2 == 1 || ", "",
	}}},
	{"get_cached_row_during_commit", kvPackage, "TestCachedRedisReadIsNotOlderThanVisibleCommit", "stale read", []substitution{{
		"internal/kv/cache/get.go", "epoch%2 == 1 {", "false {",
	}}},

	{"get_without_sealed_writes", enginePackage, "TestWriteStaysVisibleDuringItsDrain", "stale read", []substitution{{
		writeBufferPath, "value, found = b.sealed.findValue(group, key)", "",
	}}},
	{"drain_group_without_sealed_writes", enginePackage, "TestWriteStaysVisibleDuringItsDrain", "stale read", []substitution{{
		writeBufferPath, " || b.sealed.mayHaveGroup(group)", "",
	}}},
	{"destroy_shard_without_drain", kvPackage, "TestBufferedWriteDoesNotOutliveItsShard", "stale row", []substitution{{
		"internal/kv/engine/engine.go", "error) error {\n\tif err := e.DrainBuffers();", "error) error {\n\tif err := error(nil);",
	}}},
	{"install_snapshot_without_drain", kvPackage, "TestBufferedWriteDoesNotOverwriteInstalledSnapshot", "stale row", []substitution{
		{"internal/kv/receiver_install.go", "r.store.engine.DrainBuffers()", "error(nil)"},
		{"internal/kv/receiver_install.go", "r.prepareReplacement(replaced)", "error(nil)"},
	}},
	{"delete_expired_rows_without_drain", kvPackage, "TestExpiredRowIsDeletedOnlyAfterTheStateThatExpiresIt", "early deletion", []substitution{{
		"internal/kv/expiry.go", "sh.buffer.Drain()", "error(nil)",
	}}},
	{"keep_iterator_after_drain", kvPackage, "TestBatchSeesRowsThatWereDrainedAfterItsFirstSeek", "a sum of 2", []substitution{{
		"internal/kv/view.go", "v.buffer != nil && v.buffer.CountDrains() != v.drainCount", "false",
	}}},

	{"count_leader_before_its_fsync", simPackage, "TestWriteWaitsForTwoSyncedDisks", "wrong quorum", []substitution{{
		"internal/storage/replica/ready.go", "isPreVoteGrant || response.GetType() == raftpb.MsgStorageAppendResp",
		"isPreVoteGrant || response.GetType() == raftpb.MsgStorageAppendResp || response.GetType() == raftpb.MsgAppResp && response.GetTo() == r.ID",
	}}},

	{"refuse_after_abandoned_send", gatewayPackage, "TestRefusalAfterBypassedSendIsUnknownOutcome", "expected CODE_OUTCOME_UNKNOWN", []substitution{{
		gatewayFramePath, "task.unanswered = true", "",
	}}},
	{"refuse_after_unknown_outcome", gatewayPackage, "TestResultAfterUnknownOutcome", "expected CODE_OUTCOME_UNKNOWN", []substitution{{
		gatewayFramePath, "task.unanswered = task.unanswered || isUnanswered", "",
	}}},
	{"merge_lookup_without_shard", gatewayPackage, "TestOpaqueLookupAsksEveryShard", "expected CODE_UNAVAILABLE", []substitution{{
		"internal/gateway/lookup.go", "missing = part", "",
	}}},
	{"keep_snapshot_of_first_page", simPackage, "TestGatewayKeepsNoSnapshotOfPartOfPartition", "wrong row", []substitution{{
		gatewaySnapshotPath, " && page.GetDetail().GetResumeAfter() == nil", "",
	}}},
	{"share_snapshot_between_namespaces", simPackage, "TestGatewaySnapshotServesOnlyItsNamespace", "wrong row", []substitution{{
		gatewaySnapshotPath, "partition.id.namespaceID != e.namespace.Id", "false",
	}}},

	{"export_partition_from_two_snapshots", simPackage, exportLossTest, "outdated row", []substitution{{
		"internal/backup/rows.go", "start, hash := findLastPartition(rows); hash > s.resumeHash {", "start, hash := findLastPartition(rows); hash > s.resumeHash {\nstart++",
	}}},
	{"export_range_again_after_snapshot_loss", simPackage, exportLossTest, "repeated row", []substitution{{
		"internal/backup/rows.go", "s.resumeHash = endHash", "",
	}}},
	{"export_without_child_of_split", simPackage, exportLossTest, "missing row", []substitution{{
		backupSnapshotPath, "startRange(rest)", "",
	}}},
	{"export_expired_row", simPackage, exportFilterTest, "unexpected row", []substitution{{
		backupSnapshotPath, "row.ExpiresAtMs <= s.NowMs", "false",
	}}},
	{"export_from_deposed_leader", simPackage, "TestDeposedLeaderOpensNoSnapshotForExport", "stale read", []substitution{{
		"internal/storage/range_session.go", " || !n.confirmLeadership(current)", "",
	}}},

	{"apply_expired_request_id", simPackage, "TestRequestRecordsLastOneDayAndNeverApplyAgain", "wrong retention", []substitution{{
		"internal/kv/request.go", "return checkExpiry(id, b.state.RequestWatermarkMs)", "return nil",
	}}},
	{"end_scan_at_expired_rows", simPackage, "TestScanContinuesAfterShortPages", "wrong scan", []substitution{{
		"internal/kv/scan.go", "maxScanSkippedBytes {\n\t\t\t\tp.setResumeAfter(sortKey)", "maxScanSkippedBytes {",
	}}},
}

func TestDataPathTestsDetectMutations(t *testing.T) {
	for _, planted := range dataPathMutations {
		t.Run(planted.name, func(t *testing.T) {
			requireDetection(t, planted.packagePath, "^"+planted.testName+"$", planted.expectedText, planted.substitutions)
		})
	}
}

// requireDetection checks that substitutions match. With -mutation.run, the tests that match testPattern must then fail with expectedText.
func requireDetection(t *testing.T, packagePath, testPattern, expectedText string, substitutions []substitution) {
	if applySubstitutions(t, substitutions); !*runFlag {
		return
	}
	t.Parallel()
	command := exec.CommandContext(t.Context(), buildTests(t, packagePath, substitutions), "-test.run="+testPattern)
	if output, err := command.CombinedOutput(); err == nil || !bytes.Contains(output, []byte(expectedText)) {
		t.Errorf("test=%s did not report text=%q: error=%v, output=%.400s", testPattern, expectedText, err, output)
	}
}
