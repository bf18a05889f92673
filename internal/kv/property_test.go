package kv

import (
	"flag"
	"math"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"github.com/kiwave/kvgate/internal/wire"
)

// TestShardMatchesModel applies random commands to a leader, which is compared with the model, and
// to a follower, which batches differently, crashes, installs snapshots and deletes expired rows.
// Pass -rapid.seed and -rapid.checks to explore other sequences.
func TestShardMatchesModel(t *testing.T) {
	if flag.Lookup("rapid.seed").Value.String() == "0" {
		requireNoError(t, flag.Set("rapid.seed", "1"))
		requireNoError(t, flag.Set("rapid.checks", "40"))
	}
	rapid.Check(t, func(t *rapid.T) {
		// The range ends inside buckets and excludes some partitions.
		hashRange := &wire.HashRange{First: 1<<60 + 12345, Last: 15<<60 + 54321}
		state := &propertyState{
			leader:   newEmptyFixture(t).withShard(1, hashRange.First, hashRange.Last),
			follower: newEmptyFixture(t).withShard(1, hashRange.First, hashRange.Last),
			model:    newModel(hashRange),
		}
		state.model.entryVersion = drawFrom[uint32](t, "entry_version",
			wire.MaxEntryVersion, wire.EntryVersion4, wire.EntryVersion3, wire.EntryVersion2, 0)
		t.Repeat(map[string]func(*rapid.T){
			"apply":        state.applyBatch,
			"apply again":  state.applyBatch,
			"read":         state.compareReads,
			"flush":        func(t *rapid.T) { requireNoError(t, state.leader.store.Flush()) },
			"upgrade":      state.upgradeShard,
			"use follower": state.exerciseFollower,
		})
		state.exerciseFollower(t)
	})
}

type propertyState struct {
	leader, follower *fixture
	model            *model
	// log holds the command of index i at i-1.
	log []*wire.Command
	// identifiedWrites holds the earlier writes with a request ID, for retries and lookups.
	identifiedWrites []*wire.Operation
}

// upgradeShard makes the next command raise the entry version. The model lacks the several spellings of version 1, and
// the key versions that an upgrade from version 3 skips.
func (s *propertyState) upgradeShard(*rapid.T) {
	if s.model.entryVersion == wire.EntryVersion4 {
		s.model.entryVersion = wire.MaxEntryVersion
	}
}

func drawFrom[T any](t *rapid.T, label string, choices ...T) T {
	return rapid.SampledFrom(choices).Draw(t, label)
}

func drawPartitionKey(t *rapid.T) string {
	return drawFrom(t, "partition", "a", "a", "ab", "b", "user-1", "user-2", "\xff")
}

func drawSortKey(t *rapid.T) string {
	return drawFrom(t, "sort_key", "", "a", "a\x00", "ab", "a\xff", "b", "\xff", "\xff\xff")
}

func (s *propertyState) drawMutation(t *rapid.T) *wire.Operation {
	operationType := drawFrom(t, "type", wire.OpPut, wire.OpPut, wire.OpPut, wire.OpIncrement, wire.OpDelete, wire.OpDeleteRange)
	isVersion3 := s.model.entryVersion >= wire.EntryVersion3
	if isVersion3 && operationType == wire.OpPut {
		operationType = drawFrom(t, "put_or_set_ttl", wire.OpPut, wire.OpPut, wire.OpSetTTL)
	}
	operation := withOptions(newOperation(operationType, "", drawSortKey(t)), &wire.OperationOptions{})
	switch operationType {
	case wire.OpDeleteRange:
		return operation
	case wire.OpPut:
		operation.Value = []byte(drawFrom(t, "value", "", "text", "7", "-7", "07", "-0", "+1", "9223372036854775807", "9223372036854775808"))
	case wire.OpIncrement:
		operation.Options.Delta = drawFrom[int64](t, "delta", 1, 0, -1, math.MaxInt64, math.MinInt64)
		if wire.RuleMinimum.IsActive(s.model.entryVersion) && rapid.Bool().Draw(t, "has_minimum") {
			operation.Options.Minimum = new(drawFrom[int64](t, "minimum", 0, 0, 1, -7, 7, 8, math.MinInt64))
		}
	}
	switch {
	case operationType == wire.OpSetTTL:
		operation.Options.TtlMs = drawFrom[uint64](t, "ttl", 1, 10, hourMs)
	case operationType == wire.OpIncrement && isVersion3 && rapid.Bool().Draw(t, "has_initial_ttl"):
		operation.Options.InitialTtlMs = drawFrom[uint64](t, "ttl", 1, 10, hourMs)
	case operationType != wire.OpDelete:
		operation.Options.TtlMs = drawFrom[uint64](t, "ttl", 0, 0, 1, 10, hourMs)
	}
	switch rapid.IntRange(0, 9).Draw(t, "condition") {
	case 4:
		operation.Options.IfAbsent = true
	case 5:
		operation.Options.IfPresent = true
	case 6:
		operation.Options.IfVersion = max(s.model.lastVersion, 1)
	}
	return operation
}

func (s *propertyState) drawNestedOperation(t *rapid.T) *wire.Operation {
	if !wire.RuleChecks.IsActive(s.model.entryVersion) || rapid.IntRange(0, 3).Draw(t, "is_check") != 3 {
		return s.drawMutation(t)
	}
	conditions := []*wire.OperationOptions{{IfAbsent: true}, {IfPresent: true}, {IfVersion: max(s.model.lastVersion, 1)}}
	return withOptions(newOperation(wire.OpCheck, "", drawSortKey(t)), drawFrom(t, "check", conditions...))
}

func (s *propertyState) drawRequestID(t *rapid.T, partitionKey string) string {
	timeMs := s.leader.timeMs + drawFrom[uint64](t, "id_hours", 30, 30, 32, 33, 7, 6, 5)*hourMs - 30*hourMs
	return drawFrom(t, "request_id", "", newNativeID(timeMs, partitionKey), newTimedID(timeMs, 0xab), strings.ToUpper(newTimedID(timeMs, 0xab)),
		newTimedID(timeMs, 0xaa), "opaque", "Opaque")
}

func (s *propertyState) drawWrite(t *rapid.T) *wire.Operation {
	kind := drawFrom(t, "kind", "single", "single", "single", "atomic", "retry", "resolve", "purge")
	if kind == "retry" && len(s.identifiedWrites) > 0 {
		return drawFrom(t, "retried", s.identifiedWrites...)
	}
	operation := s.drawMutation(t)
	if kind == "atomic" {
		nested := rapid.SliceOfN(rapid.Custom(s.drawNestedOperation), 1, 5).Draw(t, "nested")
		operation = &wire.Operation{Type: wire.OpAtomicBatch, Options: &wire.OperationOptions{Operations: nested}}
	}
	if kind == "purge" && wire.RulePurge.IsActive(s.model.entryVersion) {
		operation = newPurge("")
	}
	partitionKey := drawPartitionKey(t)
	operation.PartitionKey, operation.RequestId = []byte(partitionKey), []byte(s.drawRequestID(t, partitionKey))
	if len(operation.RequestId) > 0 {
		s.identifiedWrites = append(s.identifiedWrites, operation)
		if kind == "resolve" {
			return &wire.Operation{Type: wire.OpResolve, PartitionKey: operation.PartitionKey, RequestId: operation.RequestId}
		}
	}
	return operation
}

func (s *propertyState) drawRead(t *rapid.T) *wire.Operation {
	operation := newOperation(drawFrom(t, "type", wire.OpScan, wire.OpGet, wire.OpLookup), drawPartitionKey(t), drawSortKey(t))
	switch {
	case operation.Type == wire.OpScan:
		operation.Options = &wire.OperationOptions{Limit: rapid.Uint32Range(0, 3).Draw(t, "limit"), Reverse: rapid.Bool().Draw(t, "reverse")}
		if rapid.Bool().Draw(t, "has_range") {
			operation.Options.StartKey, operation.Options.EndKey = []byte(drawSortKey(t)), []byte(drawSortKey(t))
		}
		if rapid.Bool().Draw(t, "resume") {
			operation.Options.ResumeAfter = []byte(drawSortKey(t))
		}
	case operation.Type == wire.OpLookup && len(s.identifiedWrites) > 0:
		write := drawFrom(t, "write", s.identifiedWrites...)
		if rapid.Bool().Draw(t, "search") {
			return newSearch(string(write.RequestId), s.model.hashRange)
		}
		return &wire.Operation{Type: wire.OpLookup, PartitionKey: write.PartitionKey, RequestId: write.RequestId}
	default:
		operation.Type = wire.OpGet
	}
	return operation
}

func (s *propertyState) drawCommand(t *rapid.T) *wire.Command {
	s.leader.timeMs += drawFrom[uint64](t, "elapsed", 0, 0, 1, 9, hourMs, 13*hourMs)
	command := &wire.Command{TimeMs: s.leader.timeMs - drawFrom[uint64](t, "clock_lag", 0, 0, 5)}
	command.EntryVersion = s.model.entryVersion
	command.MigrateRecords = command.EntryVersion != 0 && rapid.Bool().Draw(t, "migrate")
	for range rapid.IntRange(1, 2).Draw(t, "request_count") {
		request := &wire.Request{NamespaceId: drawFrom[uint32](t, "namespace", 1, 1, 1, 2)}
		if wire.RuleDefaultTTL.IsActive(command.EntryVersion) {
			request.DefaultTtlMs = drawFrom[uint64](t, "default_ttl", 0, 0, 5, 2*hourMs)
		}
		for range rapid.IntRange(0, 12).Draw(t, "operation_count") {
			if rapid.IntRange(0, 2).Draw(t, "is_read") == 2 {
				request.Operations = append(request.Operations, s.drawRead(t))
			} else {
				request.Operations = append(request.Operations, s.drawWrite(t))
			}
		}
		command.Requests = append(command.Requests, request)
	}
	return command
}

func (s *propertyState) applyBatch(t *rapid.T) {
	batch := s.leader.shard.NewBatch()
	for range rapid.IntRange(1, 3).Draw(t, "command_count") {
		command := s.drawCommand(t)
		s.log = append(s.log, command)
		results, err := batch.Apply(uint64(len(s.log)), 1, command, true)
		requireNoError(t, err)
		s.model.advanceTime(command.TimeMs)
		for requestIndex, request := range command.Requests {
			s.model.defaultTTLMs = request.DefaultTtlMs
			for index, operation := range request.Operations {
				s.compareResult(t, request.NamespaceId, operation, results[requestIndex][index])
			}
		}
	}
	requireNoError(t, batch.Commit())
}

func (s *propertyState) compareReads(t *rapid.T) {
	calls := s.leader.newCalls(rapid.SliceOfN(rapid.Custom(s.drawRead), 1, 30).Draw(t, "reads")...)
	for index := range calls {
		calls[index].NowMs = s.model.timeMs
	}
	requireNoError(t, s.leader.store.Read(nil, testNamespaceID, calls, wire.MaxResponseBytes))
	for _, call := range calls {
		s.compareResult(t, testNamespaceID, call.Operation, call.Result)
	}
}

func (s *propertyState) compareResult(t *rapid.T, namespaceID uint32, operation *wire.Operation, result *wire.Result) {
	actual := result.CloneVT()
	if outcome := actual.GetDetail().GetOutcome(); outcome != nil {
		outcome.RecordName = nil
	}
	for _, candidate := range []*wire.Result{actual, actual.GetDetail().GetOutcome().GetResult()} {
		if candidate.GetCode() != wire.CodeOK {
			candidate.Detail = nil
		}
	}
	if expected := s.model.execute(namespaceID, operation); !actual.EqualVT(expected) {
		t.Fatalf("operation %v: result = %v, expected %v", operation, result, expected)
	}
}

func (s *propertyState) exerciseFollower(t *rapid.T) {
	switch drawFrom(t, "event", "delete expired", "snapshot", "crash", "flush") {
	case "delete expired":
		s.follower.deleteExpired()
	case "snapshot":
		requireNoError(t, s.follower.installChunks(s.leader.shard.State(), s.leader.readChunks(drawFrom(t, "chunk_bytes", 1, 300, 1<<20))))
	case "crash":
		s.follower = s.follower.crash()
	case "flush":
		requireNoError(t, s.follower.store.Flush())
	}
	batch := s.follower.shard.NewBatch()
	for index := s.follower.shard.State().AppliedIndex; index < uint64(len(s.log)); index++ {
		_, err := batch.Apply(index+1, 1, s.log[index], false)
		requireNoError(t, err)
	}
	requireNoError(t, batch.Commit())
	if actual, expected := s.follower.computeChecksum(), s.leader.computeChecksum(); actual != expected {
		t.Fatalf("follower checksum = %#x, expected the leader's %#x", actual, expected)
	}
}
