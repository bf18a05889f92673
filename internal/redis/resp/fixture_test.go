package resp

import (
	"bufio"
	"io"
	"math"
	"net"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kiwave/kvgate/internal/admission"
	"github.com/kiwave/kvgate/internal/kv"
	"github.com/kiwave/kvgate/internal/transport"
	"github.com/kiwave/kvgate/internal/wire"
)

// A storeExecutor runs operations on the real state machine, in reverse order since they are independent.
type storeExecutor struct {
	mutex sync.Mutex
	store *kv.Store
	shard *kv.Shard
	// intercept, if set, may return a result in place of an operation's execution.
	intercept func(*wire.Operation) *wire.Result
	// runScript, if set, is the leader. Otherwise the cluster rejects scripts, as during an upgrade, and the sidecar runs them.
	runScript func(*wire.Operation) *wire.Result
	// roundSizes has the number of operations of each call.
	roundSizes []int
}

func (e *storeExecutor) ExecuteIndependent(operations []*wire.Operation, _ time.Duration, _ admission.Decision, results []*wire.Result) []*wire.Result {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.roundSizes = append(e.roundSizes, len(operations))
	if failure := wire.ValidateRequest(&wire.Request{Operations: operations}); failure != nil {
		panic(failure.String())
	}
	answers := make([]*wire.Result, len(operations))
	for index := len(operations) - 1; index >= 0; index-- {
		operation := operations[index]
		if operation.IsWrite() && operation.RequestId == nil {
			operation.RequestId = wire.NewRequestID(time.Now(), operation.RoutingHash(nil))
		}
		answers[index] = wire.ValidateOperation(operation)
		switch isScript := operation.HasRedisEnvelope(wire.RedisScriptEnvelope); {
		case answers[index] != nil:
		case isScript && e.runScript != nil:
			answers[index] = e.runScript(operation)
		case isScript:
			answers[index] = kv.ValidateOperation(1, operation)
		case e.intercept != nil:
			answers[index] = e.intercept(operation)
		}
		if answers[index] == nil {
			answers[index] = e.applyLocked(operation)
		}
	}
	return append(results, answers...)
}

func (e *storeExecutor) CountRefusedAction() {}

func (e *storeExecutor) FindShedding(time.Time, []byte) admission.Shedding {
	return admission.Shedding{}
}

func (e *storeExecutor) StartAction(uint64, int32) ActionExecutor {
	return e.ExecuteIndependent
}

func (e *storeExecutor) applyLocked(operation *wire.Operation) *wire.Result {
	if !operation.IsWrite() {
		reads := []kv.ReadCall{{Shard: e.shard, Hash: operation.RoutingHash(nil), Operation: operation, Result: &wire.Result{}}}
		if err := e.store.Read(nil, 1, reads, wire.MaxResponseBytes); err != nil {
			panic(err)
		}
		if !reads[0].NeedsLog {
			return reads[0].Result
		}
	}
	batch := e.shard.NewBatch()
	results, err := batch.Apply(e.shard.State().AppliedIndex+1, 1, &wire.Command{
		EntryVersion: wire.MaxEntryVersion,
		TimeMs:       uint64(time.Now().UnixMilli()), Requests: []*wire.Request{{NamespaceId: 1, Operations: []*wire.Operation{operation.CloneVT()}}},
	}, true)
	if err != nil || batch.Commit() != nil {
		panic("the in-memory store failed")
	}
	return results[0][0]
}

func (e *storeExecutor) setIntercept(intercept func(*wire.Operation) *wire.Result) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.intercept = intercept
}

type fixture struct {
	t        *testing.T
	executor *storeExecutor
	server   *Server
	address  string
}

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func newFixture(t *testing.T, options Options) *fixture {
	store, err := kv.Open("store", kv.Options{FS: vfs.NewMem()})
	requireNoError(t, err)
	t.Cleanup(func() { requireNoError(t, store.Close()) })
	shards, err := store.CreateShards([]*wire.ShardState{{Shard: &wire.ShardDescriptor{ShardId: 1, HashRange: &wire.HashRange{First: 1, Last: math.MaxUint64}}}})
	requireNoError(t, err)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	requireNoError(t, err)
	f := &fixture{t: t, executor: &storeExecutor{store: store, shard: shards[0]}, address: listener.Addr().String()}
	f.server = NewServer(f.executor, options)
	go func() { _ = f.server.Serve(transport.AddTimestamps(listener)) }()
	t.Cleanup(f.server.Close)
	return f
}

type testClient struct {
	t *testing.T
	net.Conn
	reader *bufio.Reader
}

func (f *fixture) dial() *testClient {
	socket, err := net.Dial("tcp", f.address)
	requireNoError(f.t, err)
	f.t.Cleanup(func() { _ = socket.Close() })
	requireNoError(f.t, socket.SetDeadline(time.Now().Add(time.Minute)))
	return &testClient{f.t, socket, bufio.NewReader(socket)}
}

// exchange sends commands, separated by semicolons, in one write. Each of expected is the start of a reply line.
func (c *testClient) exchange(commands string, expected ...string) (lines []string) {
	c.t.Helper()
	_, err := io.WriteString(c, strings.ReplaceAll(commands, ";", "\r\n")+"\r\n")
	requireNoError(c.t, err)
	return c.expectLines(expected...)
}

func (c *testClient) expectLines(expected ...string) (lines []string) {
	c.t.Helper()
	for index, prefix := range expected {
		line, err := c.reader.ReadString('\n')
		if lines = append(lines, strings.TrimSpace(line)); err != nil || !strings.HasPrefix(line, prefix) {
			c.t.Fatalf("line %d is %.200q with error=%v, expected the prefix %.200q", index, line, err, prefix)
		}
	}
	return lines
}

func (c *testClient) expectClosed() {
	c.t.Helper()
	if rest, err := io.ReadAll(c.reader); len(rest) > 0 || isTimeout(err) {
		c.t.Fatalf("read %.200q with error=%v, expected the connection to be closed", rest, err)
	}
}

func waitUntil(t *testing.T, description string, condition func() bool) {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); !condition(); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("timed out waiting until %s", description)
		}
	}
}
