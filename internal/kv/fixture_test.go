package kv

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.uber.org/goleak"

	"github.com/kiwave/kvgate/internal/wire"
)

func TestMain(m *testing.M) {
	goleak.VerifyTestMain(m)
}

const (
	testNamespaceID = 1
	testDirectory   = "node/state"
	// startTimeMs is a whole hour in 2027.
	startTimeMs = 500_000 * hourMs
)

// A reporter is a *testing.T, a *testing.B or a *rapid.T.
type reporter interface {
	Helper()
	Fatalf(format string, arguments ...any)
	Cleanup(func())
}

var testNamespace = namespace{id: testNamespaceID}

func requireNoError(t reporter, err error) {
	t.Helper()
	if err != nil {
		t.Fatalf("unexpected error: %v", err)
	}
}

func requireCode(t reporter, result *wire.Result, expected wire.Code) {
	t.Helper()
	if result.Code != expected {
		t.Fatalf("result = %v, expected code %v", result, expected)
	}
}

func openStore(t reporter, options Options) *Store {
	t.Helper()
	if options.CacheBytes == 0 {
		options.CacheBytes = 2 << 20
	}
	store, err := Open(testDirectory, options)
	requireNoError(t, err)
	t.Cleanup(func() { requireNoError(t, store.Close()) })
	return store
}

func newState(shardID, first, last uint64) *wire.ShardState {
	return &wire.ShardState{Shard: &wire.ShardDescriptor{ShardId: shardID, HashRange: &wire.HashRange{First: first, Last: last}}}
}

// A fixture drives one shard, with one command per batch.
type fixture struct {
	t      reporter
	fs     *vfs.MemFS
	store  *Store
	shard  *Shard
	timeMs uint64
	// namespace is that of every request.
	namespace namespace
}

// newEmptyFixture returns a fixture without a shard.
func newEmptyFixture(t reporter) *fixture {
	fs := vfs.NewCrashableMem()
	return &fixture{t: t, fs: fs, store: openStore(t, Options{FS: fs}), timeMs: startTimeMs, namespace: testNamespace}
}

func newFixture(t reporter) *fixture {
	return newEmptyFixture(t).withShard(1, 1, math.MaxUint64)
}

// withShard returns a fixture for a new shard in the same store.
func (f fixture) withShard(shardID, first, last uint64) *fixture {
	shards, err := f.store.CreateShards([]*wire.ShardState{newState(shardID, first, last)})
	requireNoError(f.t, err)
	f.shard = shards[0]
	return &f
}

// crash returns a fixture for the first shard, if any, of what a power loss would leave.
func (f fixture) crash() *fixture {
	f.fs = f.fs.CrashClone(vfs.CrashCloneCfg{})
	f.store, f.shard = openStore(f.t, Options{FS: f.fs}), nil
	if shards := f.store.Shards(); len(shards) > 0 {
		f.shard = shards[0]
	}
	return &f
}

func (f *fixture) newCommand(operations ...*wire.Operation) *wire.Command {
	request := &wire.Request{NamespaceId: f.namespace.id, ShardKey: f.namespace.shardKey, Operations: operations}
	return &wire.Command{TimeMs: f.timeMs, Requests: []*wire.Request{request}}
}

func (f *fixture) commitCommand(command *wire.Command) ([][]*wire.Result, error) {
	batch := f.shard.NewBatch()
	results, err := batch.Apply(f.shard.State().AppliedIndex+1, 1, command, true)
	if err != nil {
		return nil, err
	}
	return results, batch.Commit()
}

func (f *fixture) apply(operations ...*wire.Operation) []*wire.Result {
	f.t.Helper()
	results, err := f.commitCommand(f.newCommand(operations...))
	requireNoError(f.t, err)
	return results[0]
}

func (f *fixture) advanceTime(duration time.Duration) {
	f.timeMs += uint64(duration.Milliseconds())
	f.apply()
}

func (f *fixture) newCalls(operations ...*wire.Operation) []ReadCall {
	calls := make([]ReadCall, len(operations))
	for index, operation := range operations {
		hash := operation.RoutingHash(f.namespace.shardKey)
		calls[index] = ReadCall{Shard: f.shard, Hash: hash, Operation: operation, NowMs: f.timeMs, Result: &wire.Result{}}
	}
	return calls
}

func (f *fixture) read(operation *wire.Operation) *wire.Result {
	f.t.Helper()
	calls := f.newCalls(operation)
	requireNoError(f.t, f.store.Read(nil, f.namespace.id, calls, wire.MaxResponseBytes))
	if calls[0].NeedsLog {
		f.t.Fatalf("read of %v needs the log, expected a result", operation)
	}
	return calls[0].Result
}

func (f *fixture) computeChecksum() uint64 {
	f.t.Helper()
	snapshot := f.shard.NewSnapshot()
	defer snapshot.Close()
	checksum, err := snapshot.Checksum(context.Background())
	requireNoError(f.t, err)
	return checksum
}

func (f *fixture) readChunks(maxBytes int) (chunks [][]byte) {
	f.t.Helper()
	snapshot := f.shard.NewSnapshot()
	defer snapshot.Close()
	for {
		chunk, err := snapshot.NextChunk(nil, maxBytes)
		if errors.Is(err, io.EOF) {
			return chunks
		}
		requireNoError(f.t, err)
		chunks = append(chunks, chunk)
	}
}

func (f *fixture) installChunks(state *wire.ShardState, chunks [][]byte) error {
	receiver, err := f.store.NewSnapshotReceiver(state)
	if err != nil {
		return err
	}
	defer receiver.Abort()
	for _, chunk := range chunks {
		if err := receiver.Write(chunk); err != nil {
			return err
		}
	}
	if err := receiver.Finish(); err != nil {
		return err
	}
	shard, err := receiver.Install()
	if err == nil {
		f.shard = shard
	}
	return err
}

// startFullSweep returns a sweep that examines every key, whatever requests are due.
func (f *fixture) startFullSweep() *ExpirySweep {
	sweep := f.shard.NewExpirySweep()
	sweep.indexCursor = []byte{}
	return sweep
}

// findExpired returns the first step of a full sweep.
func (f *fixture) findExpired() *ExpiryStep {
	step, err := f.startFullSweep().FindExpired()
	requireNoError(f.t, err)
	return step
}

func (f *fixture) completeStep(step *ExpiryStep) {
	for !step.IsComplete() {
		requireNoError(f.t, step.DeleteExpired(64))
	}
}

// runSweep runs until nothing is due, and returns the headers that a leader would propose to delete.
func (f *fixture) runSweep(sweep *ExpirySweep) (unusedHeaders [][]byte) {
	for {
		step, err := sweep.FindExpired()
		if requireNoError(f.t, err); step == nil {
			return unusedHeaders
		}
		f.completeStep(step)
		unusedHeaders = append(unusedHeaders, step.UnusedHashHeaders...)
	}
}

func (f *fixture) deleteExpired() {
	f.runSweep(f.startFullSweep())
}

func (f *fixture) countStoredKeys() (keyCount int) {
	requireNoError(f.t, f.store.engine.DrainBuffers())
	iterator, err := f.store.db.NewIter(nil)
	requireNoError(f.t, err)
	for isValid := iterator.SeekGE([]byte{tableRows}); isValid; isValid = iterator.Next() {
		keyCount++
	}
	requireNoError(f.t, iterator.Close())
	return keyCount
}

func newOperation(operationType wire.OperationType, partitionKey, sortKey string) *wire.Operation {
	return &wire.Operation{Type: operationType, PartitionKey: []byte(partitionKey), SortKey: []byte(sortKey)}
}

func newPut(partitionKey, sortKey, value string) *wire.Operation {
	operation := newOperation(wire.OpPut, partitionKey, sortKey)
	operation.Value = []byte(value)
	return operation
}

func withOptions(operation *wire.Operation, options *wire.OperationOptions) *wire.Operation {
	operation.Options = options
	return operation
}

func withRequestID(operation *wire.Operation, id string) *wire.Operation {
	operation.RequestId = []byte(id)
	return operation
}

// newSearch returns a lookup without a partition key.
func newSearch(id string, hashRange *wire.HashRange) *wire.Operation {
	return withOptions(withRequestID(newOperation(wire.OpLookup, "", ""), id), &wire.OperationOptions{HashRange: hashRange})
}

func newNativeID(timeMs uint64, partitionKey string) string {
	return string(wire.NewRequestID(time.UnixMilli(int64(timeMs)), wire.HashKey([]byte(partitionKey))))
}

func newTimedID(timeMs uint64, serial int) string {
	return fmt.Sprintf("%08x-%04x-7000-8000-%012x", timeMs>>16, timeMs&0xffff, serial)
}

func formatSortKey(index int) string {
	return fmt.Sprintf("key-%08d", index)
}

// generateOperations returns one operation for each index below count.
func generateOperations(count int, generate func(index int) *wire.Operation) []*wire.Operation {
	operations := make([]*wire.Operation, count)
	for index := range operations {
		operations[index] = generate(index)
	}
	return operations
}
