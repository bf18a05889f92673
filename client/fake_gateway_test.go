package client_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kiwave/kvgate/client"
	"github.com/kiwave/kvgate/internal/testing/simnet"
	"github.com/kiwave/kvgate/internal/transport"
	"github.com/kiwave/kvgate/internal/wire"
)

// fakeStore is an in-memory store with request records, shared by all fake gateways.
type fakeStore struct {
	mutex       sync.Mutex
	items       map[client.Key]*wire.Item
	records     map[string]*wire.Result
	lastVersion uint64
}

func newFakeStore() *fakeStore {
	return &fakeStore{items: map[client.Key]*wire.Item{}, records: map[string]*wire.Result{}}
}

func (s *fakeStore) execute(request *wire.Request) *wire.Response {
	response := &wire.Response{}
	for _, operation := range request.Operations {
		response.Results = append(response.Results, s.executeOperation(operation))
	}
	return response
}

func (s *fakeStore) executeOperation(operation *wire.Operation) *wire.Result {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	requestID, partition := string(operation.RequestId), string(operation.PartitionKey)
	record := s.records[requestID]
	switch {
	case operation.Type == wire.OpLookup || operation.Type == wire.OpResolve:
		if record == nil && operation.Type == wire.OpResolve {
			record = &wire.Result{Code: wire.CodeRequestFenced}
			s.records[requestID] = record
		}
		outcome := &wire.RequestOutcome{Final: record != nil, Applied: record != nil && record.Code == wire.CodeOK, Result: record}
		return &wire.Result{Detail: &wire.ResultDetail{Outcome: outcome}}
	case !operation.IsWrite():
		return s.applyLocked(partition, operation)
	case record == nil:
		record = s.applyLocked(partition, operation)
		s.records[requestID] = record
	}
	return record
}

func (s *fakeStore) applyLocked(partition string, operation *wire.Operation) *wire.Result {
	key, options := client.Key{Partition: partition, Sort: string(operation.SortKey)}, operation.GetOptions()
	item := s.items[key]
	if (options.GetIfAbsent() && item != nil) || (options.GetIfVersion() != 0 && options.IfVersion != item.GetVersion()) {
		return wire.NewFailure(wire.CodeConditionFailed, "version=%d", item.GetVersion())
	}
	result := &wire.Result{}
	switch operation.Type {
	case wire.OpGet:
		if item == nil {
			return &wire.Result{Code: wire.CodeNotFound}
		}
		result.Value, result.Version = item.Value, item.Version
	case wire.OpPut:
		result.Version = s.storeLocked(key, operation.Value)
	case wire.OpIncrement:
		current, _ := strconv.ParseInt(string(item.GetValue()), 10, 64)
		result.Value = strconv.AppendInt(nil, current+options.GetDelta(), 10)
		result.Version = s.storeLocked(key, result.Value)
	case wire.OpDelete:
		delete(s.items, key)
	case wire.OpDeleteRange:
		maps.DeleteFunc(s.items, func(other client.Key, _ *wire.Item) bool { return hasPrefix(other, key) })
	case wire.OpScan:
		result.Detail = s.scanLocked(key, options)
	case wire.OpAtomicBatch:
		result.Detail = &wire.ResultDetail{}
		for _, nested := range options.Operations {
			result.Detail.Results = append(result.Detail.Results, s.applyLocked(partition, nested))
		}
	}
	return result
}

func hasPrefix(key, prefix client.Key) bool {
	return key.Partition == prefix.Partition && strings.HasPrefix(key.Sort, prefix.Sort)
}

func (s *fakeStore) storeLocked(key client.Key, value []byte) uint64 {
	s.lastVersion++
	s.items[key] = &wire.Item{SortKey: []byte(key.Sort), Value: value, Version: s.lastVersion}
	return s.lastVersion
}

func (s *fakeStore) scanLocked(prefix client.Key, options *wire.OperationOptions) *wire.ResultDetail {
	direction := 1
	if options.GetReverse() {
		direction = -1
	}
	page, resumeAfter := &wire.ResultDetail{}, options.GetResumeAfter()
	for key, item := range s.items {
		if hasPrefix(key, prefix) && (resumeAfter == nil || direction*bytes.Compare(item.SortKey, resumeAfter) > 0) {
			page.Items = append(page.Items, item)
		}
	}
	slices.SortFunc(page.Items, func(a, b *wire.Item) int { return direction * bytes.Compare(a.SortKey, b.SortKey) })
	if limit := int(options.GetLimit()); limit > 0 && len(page.Items) > limit {
		page.Items, page.ResumeAfter = page.Items[:limit], page.Items[limit-1].SortKey
	}
	return page
}

// receivedRequest is one METHOD_EXECUTE frame. index counts the frames of the whole cluster.
type receivedRequest struct {
	*wire.Request
	index      int
	gateway    string
	receivedAt time.Time
}

// responder returns the response to a request, or nil to leave it unanswered. It may sleep.
type responder func(received receivedRequest) *wire.Response

// fakeCluster is a set of fake gateways over one fakeStore.
type fakeCluster struct {
	network  *simnet.Network
	store    *fakeStore
	handlers sync.WaitGroup

	mutex       sync.Mutex
	respond     responder
	requests    []receivedRequest
	probeCount  int
	list        *wire.GatewayList
	listChanged chan struct{}
}

func newFakeCluster() *fakeCluster {
	cluster := &fakeCluster{store: newFakeStore(), list: &wire.GatewayList{}, listChanged: make(chan struct{})}
	cluster.respond = func(received receivedRequest) *wire.Response { return cluster.store.execute(received.Request) }
	return cluster
}

// runWithCluster runs test in virtual time, with gateways "gateway-0:1" and so on and a round trip
// of 1 ms. The bubble fails the test if Close leaves a goroutine behind.
func runWithCluster(t *testing.T, gatewayCount int, config client.Config, test func(*testing.T, *fakeCluster, *client.Client)) {
	synctest.Test(t, func(t *testing.T) {
		cluster := newFakeCluster()
		cluster.network = simnet.New(1)
		cluster.network.SetLatency(500*time.Microsecond, 0)
		t.Cleanup(cluster.handlers.Wait)
		var addresses []string
		for index := range gatewayCount {
			addresses = append(addresses, cluster.startGateway(t, fmt.Sprint("gateway-", index)))
		}
		cluster.setList(addresses...)
		if config.Seeds == nil {
			config.Seeds = addresses[:1]
		}
		config.Network = cluster.network.Host("client")
		db, err := client.Dial(t.Context(), config)
		requireNoError(t, err)
		defer db.Close()
		time.Sleep(100 * time.Millisecond)
		test(t, cluster, db)
	})
}

func (c *fakeCluster) startGateway(t *testing.T, name string) (address string) {
	listener, err := c.network.Host(name).Listen(name + ":1")
	requireNoError(t, err)
	server := transport.NewServer(c.newHandler(name), transport.ServerOptions{})
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(server.Close)
	return name + ":1"
}

func (c *fakeCluster) newHandler(name string) transport.Handler {
	return func(call *transport.Call) {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		switch call.Method {
		case wire.Method_METHOD_PROBE:
			c.probeCount++
			call.Reply(&wire.Load{})
		case wire.Method_METHOD_WATCH_GATEWAYS:
			c.watchListLocked(call)
		default:
			received := receivedRequest{&wire.Request{}, len(c.requests), name, call.ReceivedAt}
			if err := received.UnmarshalVT(call.Payload); err != nil {
				panic(err)
			}
			c.requests = append(c.requests, received)
			respond := c.respond
			c.handlers.Go(func() {
				if response := respond(received); response != nil {
					call.Reply(response)
				}
			})
		}
	}
}

func (c *fakeCluster) watchListLocked(call *transport.Call) {
	request := &wire.WatchGatewaysRequest{}
	if err := request.UnmarshalVT(call.Payload); err != nil {
		panic(err)
	}
	if request.KnownDigest != c.list.Digest {
		call.Reply(c.list)
		return
	}
	changed := c.listChanged
	c.handlers.Go(func() {
		select {
		case <-changed:
		case <-call.Context().Done():
		case <-time.After(time.Duration(request.MaxWaitMs) * time.Millisecond):
		}
		call.Reply(&wire.GatewayList{Digest: request.KnownDigest})
	})
}

func (c *fakeCluster) setList(addresses ...string) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.list = &wire.GatewayList{Digest: c.list.Digest + 1, ClusterId: 1, Addresses: addresses}
	close(c.listChanged)
	c.listChanged = make(chan struct{})
}

func (c *fakeCluster) setResponder(respond responder) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.respond = respond
}

// setServiceTime makes every gateway execute each request after delay.
func (c *fakeCluster) setServiceTime(delay time.Duration) {
	c.setResponder(func(received receivedRequest) *wire.Response {
		time.Sleep(delay)
		return c.store.execute(received.Request)
	})
}

func (c *fakeCluster) getRequests() []receivedRequest {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return slices.Clone(c.requests)
}

func (c *fakeCluster) getProbeCount() int {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.probeCount
}

func newOverloadedResponse(hint time.Duration) *wire.Response {
	return &wire.Response{Failure: wire.NewRefusal(wire.CodeOverloaded, hint, "queue is full")}
}

func newKey(index int) client.Key {
	return client.Key{Partition: fmt.Sprint("user-", index), Sort: "key"}
}

func newTimeoutContext(t *testing.T, timeout time.Duration) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), timeout)
	t.Cleanup(cancel)
	return ctx
}

func runConcurrently(goroutineCount int, run func(index int)) {
	var group sync.WaitGroup
	for index := range goroutineCount {
		group.Go(func() { run(index) })
	}
	group.Wait()
}

func requireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatalf("unexpected error: %v", err)
	}
}

// expectError checks that err matches every target, and never both outcome classes.
func expectError(t *testing.T, err error, targets ...error) {
	t.Helper()
	for _, target := range targets {
		if !errors.Is(err, target) {
			t.Errorf("error=%v, expected it to match %q", err, target)
		}
	}
	if errors.Is(err, client.ErrRefused) && errors.Is(err, client.ErrOutcomeUnknown) {
		t.Errorf("error=%v matches both ErrRefused and ErrOutcomeUnknown", err)
	}
	if failure, isCallError := errors.AsType[*client.Error](err); isCallError && errors.Is(err, client.ErrRefused) && failure.RetryAfter <= 0 {
		t.Errorf("error=%v is a refusal without a retry hint", err)
	}
}

func expectEqual[T comparable](t *testing.T, name string, actual, expected T) {
	t.Helper()
	if actual != expected {
		t.Errorf("%s=%v, expected %v", name, actual, expected)
	}
}
