package mutation

import "github.com/kiwave/kvgate/internal/testing/history"

// substitution replaces the only occurrence of original in the file at path, which is relative to
// the module root.
type substitution struct {
	path, original, replacement string
}

type mutation struct {
	name             string
	expectedPromises []history.Promise
	substitutions    []substitution
}

var (
	lostWritePromises = []history.Promise{history.PromiseDurability}

	mutations = []mutation{
		{"acknowledge_before_fsync", lostWritePromises, []substitution{{
			"internal/storage/replica/ready.go",
			"r.log.Append(state, message.Entries, func() {",
			"r.log.Append(state, message.Entries, nil); func(acknowledge func()) { acknowledge() }(func() {",
		}}},
		{"omit_fsync", lostWritePromises, []substitution{{
			"internal/raftlog/writer.go", "return target.file.SyncData()", "return nil",
		}}},
		{"read_without_confirming_leadership", []history.Promise{history.PromiseLinearizability}, []substitution{
			{"internal/storage/read.go", "s.readDone = true", "s.readDone, s.unconfirmedCount = true, 0"},
			{"internal/storage/read.go", "case read.superseded || !read.leadership.IsQuorum(read.confirmed):", "case read.superseded:"},
		}},
		{"skip_request_record", []history.Promise{history.PromiseAtMostOnce}, []substitution{{
			"internal/kv/request.go", "return result, b.recordResult(&address, operation, result)", "return result, nil",
		}}},
		{"vote_below_floor", lostWritePromises, []substitution{{
			"internal/storage/replica/raft_input.go", "return !r.isBelowFloor() || !isLogBefore(candidate, r.floor), nil", "return true, nil",
		}}},
		{"ignore_floor", lostWritePromises, []substitution{{
			"internal/storage/replica/recovery.go", "r.recovery, r.floor = nil, floor", "r.recovery, r.floor = nil, nil",
		}}},
		{"ignore_witnessed_entry", lostWritePromises, []substitution{{
			"internal/storage/replica/witness.go", "err == nil && term == witnessed.LogTerm {", "err == nil || term == 0 {",
		}}},
		{"trust_witness_after_other_host", lostWritePromises, []substitution{{
			"internal/storage/replica/witness.go", "firstGeneration != 0 && firstGeneration <= witnessed.Generation", "firstGeneration != 0",
		}}},
		{"refuse_after_proposing", []history.Promise{history.PromiseRefusal}, []substitution{{
			"internal/storage/replica/proposal.go", "wire.NewUnanswered(operation, message)", "wire.NewRefusal(wire.CodeUnavailable, refusalRetryAfter, message)",
		}}},
		{"refuse_after_lost_frame", []history.Promise{history.PromiseRefusal}, []substitution{{
			"client/retry.go", "state.isUncertain = state.isUncertain || isLost", "",
		}}},
		{"resolve_without_fence", []history.Promise{history.PromiseLookup}, []substitution{{
			"internal/kv/request.go", "err = b.addRecord(address.key, stored)", "",
		}}},
		{"expire_by_leader_clock", []history.Promise{history.PromiseTTL}, []substitution{{
			"internal/storage/replica/replicated_time.go", "clocks[len(clocks)-2]", "now.WallMs",
		}}},
		{"read_before_write_of_same_batch", []history.Promise{history.PromiseBatchOrder}, []substitution{{
			"internal/batchorder/footprint.go", "if writeCount == 0 || !hasRead {", "if true {",
		}}},
		{"discard_log_of_unflushed_child", lostWritePromises, []substitution{{
			"internal/storage/replica/split.go", "for hasLogWithEntries(s.unpairedLogs) {", "for false {",
		}}},
		{"skip_floor_of_restarted_child", lostWritePromises, []substitution{{
			"internal/storage/replica/recovery.go", "GetFirstIncarnation() == r.config.Incarnation", "GetFirstIncarnation() != 0",
		}}},
		{"restart_versions_in_child", []history.Promise{history.PromiseLinearizability}, []substitution{{
			"internal/kv/split.go", "state := b.state.CloneVT()", "state := b.state.CloneVT(); state.LastVersion = 0",
		}}},
		{"keep_stale_row_in_cached_partition", []history.Promise{history.PromiseLinearizability}, []substitution{
			{"internal/kv/cache/partition_cache.go", "partition.Rows.setRow(sortKey, changed)", ""}, bypassCacheInWrites,
		}},
		{"read_without_draining_write_buffer", []history.Promise{history.PromiseLinearizability}, []substitution{
			{"internal/kv/buffered_commit.go", "err = call.Shard.buffer.DrainGroup(call.Hash)", ""}, bypassCacheInWrites,
		}},
		{"skip_record_of_redis_write", []history.Promise{history.PromiseAtMostOnce}, []substitution{{
			"internal/kv/request.go", "stored, err := b.findRecord(&address, operation)",
			"stored, err := b.findRecord(&address, operation); if operation.IsRedis() { stored = nil }",
		}}},
		{"apply_part_of_atomic_batch", []history.Promise{history.PromiseLinearizability}, []substitution{{
			"internal/kv/mutation.go", "b.undoChanges(saved)\n\t\t\tfailure :=", "_ = b.keepChanges()\n\t\t\tfailure :=",
		}}},
	}
)

// With a stale row in the cache, the replicas' checksums would otherwise end the run before its history is checked.
var bypassCacheInWrites = substitution{"internal/kv/batch.go", "b.shard.cache.GetRow(key, &b.shard.applyBuffers)", "layout.Row{}, uint64(1), false"}
