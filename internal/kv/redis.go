package kv

import (
	"bytes"
	"math"

	"github.com/kiwave/kvgate/internal/redis/rediscmd"
	"github.com/kiwave/kvgate/internal/wire"
)

// redisState is a view's reusable memory for Redis programs.
type redisState struct {
	machine    rediscmd.Machine
	rows       redisRows
	readMeter  wire.WorkMeter
	keyBuffer  []byte
	prefetched prefetchedRows
}

// getRedisState allocates the state on first use, since most batches have no Redis program.
func (v *view) getRedisState() *redisState {
	if v.redis == nil {
		v.redis = &redisState{}
	}
	return v.redis
}

// applyBudgetedRedisWrite skips the write once the request has used up budget. A short command can
// return or rewrite megabytes, so the size of a request does not bound its cost. The budget depends
// only on the log and on logical content, and a skipped write leaves no record.
func (b *Batch) applyBudgetedRedisWrite(source namespace, operation *wire.Operation) (*wire.Result, error) {
	if b.progress.RedisBudgetBytes <= 0 {
		return &wire.Result{Code: wire.CodeResponseFull}, nil
	}
	b.redisWorkBytes = 0
	result, err := b.applyRedisWrite(source, operation)
	b.progress.RedisBudgetBytes -= int64(max(b.redisWorkBytes, len(result.GetValue())))
	return result, err
}

func (b *Batch) applyRedisProgram(target partition, operation *wire.Operation) (*wire.Result, error) {
	outcome, err := b.runRedisWrite(target, operation, &b.meter, math.MaxInt)
	switch {
	case err != nil || !b.meter.IsExceeded():
	case outcome.CommandCount > 0:
		// These commands have just run within the limit.
		outcome, err = b.runRedisWrite(target, operation, &wire.WorkMeter{LimitBytes: math.MaxInt}, outcome.CommandCount)
	case b.hasReducedWorkLimit():
		return b.newWorkLimitResult(), nil
	}
	if b.redisWorkBytes = outcome.WorkBytes; outcome.Failure != nil {
		return outcome.Failure, err
	}
	return &wire.Result{Value: bytes.Clone(outcome.Replies)}, err
}

// runRedisWrite undoes the program if it fails, exceeds meter or is a trial.
func (b *Batch) runRedisWrite(target partition, operation *wire.Operation, meter *wire.WorkMeter, maxCommandCount int) (rediscmd.Outcome, error) {
	state, saved := b.view.getRedisState(), b.startChanges()
	state.rows = redisRows{view: &b.view, shard: b.shard, target: target, step: readStep{state: b.state, batch: b}, meter: meter, startVersion: saved.lastVersion}
	outcome := state.machine.RunPrefix(operation, &state.rows, b.ttlStartMs, maxCommandCount)
	if state.rows.err != nil || outcome.Failure != nil || meter.IsExceeded() || b.isTrial {
		b.undoChanges(saved)
		return outcome, state.rows.err
	}
	return outcome, b.keepChanges()
}

// executeCachedRedisRead reports whether the caches have answered the call. The cached rows are of
// one moment if the stripe's epoch is the same before and after them.
func (v *view) executeCachedRedisRead(namespaceID uint32, step *readStep, budget *responseBudget) bool {
	call := step.call
	step.cacheEpoch, step.removalMark = call.Shard.cache.GetEpoch(call.Hash), call.Shard.getRemovalMark(call.Hash)
	if checkOwnership(step.state, call.Hash) != nil || budget.isCacheExhausted {
		return false
	}
	target := partition{hash: call.Hash, namespaceID: namespaceID, key: call.Operation.PartitionKey}
	rows := v.getRedisState().startRead(v, target, *step)
	defer rows.release()
	rows.isCacheOnly = true
	v.startRead(step, sourceCache)
	outcome := v.runRedisRead(rows)
	step.recordsScans, step.load = rows.step.recordsScans, rows.step.load
	// Hits never use up the budget, so the first call is served even if it is a miss.
	costBytes := rows.measureRead(outcome) + resultOverheadBytes
	if costBytes >= budget.remainingBytes {
		budget.isCacheExhausted = true
		return false
	}
	budget.remainingBytes -= costBytes
	if rows.hasCacheMiss || call.Shard.cache.GetEpoch(call.Hash) != step.cacheEpoch {
		return false
	}
	call.resetResult()
	v.setRedisResult(rows, outcome)
	refuseIfRestoreStarted(*step)
	budget.hasServedRead = true
	return true
}

func (v *view) executeRedisRead(target partition, step readStep, budget *responseBudget) error {
	rows := v.getRedisState().startRead(v, target, step)
	defer rows.release()
	outcome := v.runRedisRead(rows)
	v.setRedisResult(rows, outcome)
	budget.remainingBytes -= rows.measureRead(outcome) - len(outcome.Replies) + rows.skippedBytes
	return rows.err
}

// measureRead returns the response budget that a read costs. The meter decides only for one that loads much and returns little.
func (r *redisRows) measureRead(outcome rediscmd.Outcome) int {
	return max(outcome.WorkBytes, len(outcome.Replies), r.meter.SpentBytes/(wire.MaxOperationWorkBytes/wire.MaxResponseBytes))
}

func (s *redisState) startRead(v *view, target partition, step readStep) *redisRows {
	step.call.Recorder.reset()
	s.readMeter = wire.WorkMeter{LimitBytes: wire.MaxOperationWorkBytes}
	s.rows = redisRows{view: v, shard: step.call.Shard, target: target, step: step, nowMs: step.call.NowMs, meter: &s.readMeter, startVersion: math.MaxUint64}
	return &s.rows
}

// release drops the references to the request, since views are pooled.
func (r *redisRows) release() {
	r.view.redis.prefetched.reset()
	*r = redisRows{}
}

func (v *view) runRedisRead(rows *redisRows) rediscmd.Outcome {
	return v.redis.machine.Run(rows.step.call.Operation, rows, max(rows.nowMs, rows.step.call.TTLStartMs, rows.step.state.TimeMs))
}

func (v *view) setRedisResult(rows *redisRows, outcome rediscmd.Outcome) {
	call := rows.step.call
	call.ExpiresAtMs = rows.expiresAtMs
	switch {
	case rows.needsLog:
		call.NeedsLog = true
	case outcome.Failure != nil:
		setResult(call.Result, outcome.Failure)
	default:
		if refusal := call.reserveReply(len(outcome.Replies)); refusal != nil {
			setResult(call.Result, refusal)
			return
		}
		call.Result.Value = v.arena.copyBytes(outcome.Replies)
		if call.Operation.HasRedisFlag(wire.RedisFingerprint) {
			call.Result.Version, call.Result.ValueFingerprint = rows.computeFingerprint(), rows.computeValueFingerprint()
		}
	}
}

// computeFingerprint implements wire.RedisFingerprint. Versions cover the rows that exist, and only a restore
// repeats one. A row that was created and removed between two reads leaves no version, but it changes the
// removal mark. That mark and the count of restore steps are local to a process, which the shard and the term identify.
func (r *redisRows) computeFingerprint() uint64 {
	fingerprint := r.rowFingerprint
	if !r.hasAbsentRow && r.step.state.CacheGrants.Contains(r.target.namespaceID, r.target.key) {
		return wire.FinishCachedFingerprint(fingerprint, r.target.namespaceID)
	}
	if r.hasAbsentRow {
		// No gateway can answer this read, so it needs none of its rows.
		r.step.call.Recorder.reset()
		// A read through the log has no mark from before it started.
		mark := r.shard.getRemovalMark(r.target.hash)
		if mark != r.step.removalMark {
			return 0
		}
		fingerprint = wire.MixFingerprint(fingerprint, mark)
	}
	return r.mixHistory(fingerprint)
}

// mixHistory extends fingerprint with the count of restore steps, the shard and the term.
func (r *redisRows) mixHistory(fingerprint uint64) uint64 {
	fingerprint = wire.MixFingerprint(fingerprint, r.shard.restoreStepCount.Load())
	return wire.MixFingerprint(wire.MixFingerprint(fingerprint, r.step.state.Shard.ShardId), r.step.state.AppliedTerm)
}

// getRemovalMark returns a value that changes before the removal of any row of the partition is visible.
func (sh *Shard) getRemovalMark(partitionHash uint64) uint64 {
	generation, removalCount := sh.cache.GetRemovalCounters(partitionHash)
	return wire.MixFingerprint(wire.MixFingerprint(0, generation), removalCount)
}
