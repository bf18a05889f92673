package sim_test

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/kiwave/kvgate/internal/node"
	"github.com/kiwave/kvgate/internal/testing/sim"
	"github.com/kiwave/kvgate/internal/wire"
)

// batchExecutor is the SDK's or a gateway's entry point, which the HTTP API calls.
type batchExecutor func(context.Context, *wire.Request) *wire.Response

func (s *scenario) listBatchExecutors() map[string]batchExecutor {
	gateway := s.Gateway("g0").Gateway()
	executeOnGateway := func(ctx context.Context, request *wire.Request) *wire.Response {
		response := gateway.Execute(ctx, request)
		for _, result := range response.Results {
			// A gateway leaves the items encoded.
			var items []*wire.Item
			for item := range result.Detail.IterateItems() {
				items = append(items, item.CloneVT())
			}
			if len(items) > 0 {
				result.Detail = &wire.ResultDetail{Items: items, ResumeAfter: result.Detail.ResumeAfter}
			}
		}
		return response
	}
	return map[string]batchExecutor{"sdk": s.kv.Execute, "gateway": executeOnGateway}
}

func TestReadSkippedForSizePrecedesLaterWrite(t *testing.T) {
	if testing.Short() {
		t.Skip("replicates and reads 4 MiB values")
	}
	runScenario(t, sim.Options{}, func(t *testing.T, s *scenario) {
		partition := []byte("partition")
		large := &wire.Operation{Type: wire.OpGet, PartitionKey: partition, SortKey: []byte("large")}
		s.kv.Execute(t.Context(), &wire.Request{Operations: []*wire.Operation{
			{Type: wire.OpPut, PartitionKey: partition, SortKey: large.SortKey, Value: make([]byte, wire.MaxValueBytes)},
		}, TimeoutUs: uint32(wire.MaxTimeout.Microseconds())})
		for name, execute := range s.listBatchExecutors() {
			response := execute(t.Context(), &wire.Request{Namespace: "default", Operations: []*wire.Operation{
				{Type: wire.OpPut, PartitionKey: partition, SortKey: []byte("k"), Value: []byte(name)},
				// The write of the large key puts its reads and those of k into one log entry.
				{Type: wire.OpDelete, PartitionKey: partition, SortKey: large.SortKey, Options: &wire.OperationOptions{IfAbsent: true}},
				large, large, large, large,
				{Type: wire.OpGet, PartitionKey: partition, SortKey: []byte("k")},
				{Type: wire.OpScan, PartitionKey: partition, SortKey: []byte("k")},
				{Type: wire.OpDeleteRange, PartitionKey: partition, SortKey: []byte("k")},
			}})
			if sizeBytes := len(response.ResultAt(5).Value); sizeBytes != wire.MaxValueBytes {
				t.Fatalf("%s: the large value has %d bytes, in result=%.200v", name, sizeBytes, response.ResultAt(5).String())
			}
			if get, scan := response.Results[6], response.Results[7]; string(get.Value) != name || len(scan.GetDetail().GetItems()) != 1 {
				t.Errorf("%s: get=%v and scan=%v, expected both to find k", name, get, scan)
			}
		}
	})
}

// Each executor has its own cluster. One batch fills about six of the simulation's 128 KiB memtables, so storage
// refuses a second batch until they are flushed, and only the SDK retries that refusal.
func TestLongAlternatingBatchFinishesWithinDefaultTimeout(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"sdk", "gateway"} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, sim.Options{}, func(t *testing.T, s *scenario) {
				request := &wire.Request{Namespace: "default"}
				for range wire.MaxBatchOperations / 2 {
					request.Operations = append(request.Operations,
						&wire.Operation{Type: wire.OpIncrement, PartitionKey: []byte(name), Options: &wire.OperationOptions{Delta: 1}},
						&wire.Operation{Type: wire.OpGet, PartitionKey: []byte(name)})
				}
				response := s.listBatchExecutors()[name](t.Context(), request)
				for index := 1; index < len(request.Operations); index += 2 {
					if get := response.ResultAt(index); string(get.Value) != fmt.Sprint(index/2+1) || get.Version != response.ResultAt(index-1).Version {
						t.Fatalf("results[%d]=%v after %v", index, get, response.ResultAt(index-1))
					}
				}
			})
		})
	}
}

// TestBatchOrderSurvivesResends sends random batches, each to a new partition, while responses are lost,
// leaders change and the gateways refuse calls. Their results must be those of a sequential execution.
func TestBatchOrderSurvivesResends(t *testing.T) {
	for seed := range uint64(3) {
		if testing.Short() && seed > 0 {
			break
		}
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			options := sim.Options{Seed: seed, GatewayCount: 3, ConfigureGateway: func(_ string, config *node.GatewayConfig) {
				config.Limits.Calls, config.MaxParkTime = 24, 150*time.Millisecond
			}}
			runScenario(t, options, func(t *testing.T, s *scenario) {
				var batches sync.Map
				var stops []func()
				var batchCount atomic.Uint64
				for name, execute := range s.listBatchExecutors() {
					for range 3 {
						stops = append(stops, s.startLoop(10*time.Millisecond, func() {
							number := batchCount.Add(1)
							request := newRandomBatch(rand.New(rand.NewPCG(seed, number)), fmt.Sprint(name, "-", number))
							batches.Store(request, execute(t.Context(), request))
						}))
					}
				}
				s.interruptResponses(rand.New(rand.NewPCG(seed, 0)))
				for _, stop := range stops {
					stop()
				}
				s.WaitHealthy(recoveryTimeout)
				time.Sleep(time.Second)
				codeCounts := map[wire.Code]int{}
				for key, value := range batches.Range {
					request, response := key.(*wire.Request), value.(*wire.Response)
					final, err := s.Execute("g0", &wire.Operation{Type: wire.OpScan, PartitionKey: request.Operations[0].PartitionKey})
					if err != nil || final.Code != wire.CodeOK {
						t.Fatalf("final scan: result=%v, error=%v", final, err)
					}
					if !isSequential(map[string]string{}, request.Operations, 0, response, final) {
						t.Fatalf("no sequential execution explains operations=%v\nresponse=%v\nfinal=%v", request.Operations, response, final)
					}
					for index := range request.Operations {
						codeCounts[response.ResultAt(index).Code]++
					}
				}
				if codeCounts[wire.CodeOK] < 500 || codeCounts[wire.CodeOverloaded]+codeCounts[wire.CodeUnavailable] == 0 {
					t.Errorf("codes=%v, expected 500 successes and a refusal", codeCounts)
				}
			})
		})
	}
}

// interruptResponses lets requests execute while their responses cannot arrive.
func (s *scenario) interruptResponses(random *rand.Rand) {
	for range 30 {
		storageName, gatewayName := s.StorageNames()[random.IntN(3)], s.GatewayNames()[random.IntN(3)]
		link := [][2]string{{gatewayName, "c0"}, {storageName, gatewayName}, {storageName, "g0"}}[random.IntN(3)]
		s.Network.Block(link[0], link[1])
		if random.IntN(6) == 0 {
			s.Network.Isolate(storageName)
			time.Sleep(400 * time.Millisecond)
		}
		time.Sleep(time.Duration(random.IntN(60)) * time.Millisecond)
		s.Network.ResetConnections(link[0], link[1])
		s.Network.Heal()
		time.Sleep(30 * time.Millisecond)
	}
}

func newRandomBatch(random *rand.Rand, partition string) *wire.Request {
	types := []wire.OperationType{wire.OpGet, wire.OpGet, wire.OpScan, wire.OpPut, wire.OpPut, wire.OpPut, wire.OpDelete, wire.OpDeleteRange}
	request := &wire.Request{Namespace: "default"}
	request.SetTimeout([]time.Duration{40 * time.Millisecond, time.Second}[random.IntN(2)])
	for index := range 10 {
		operation := &wire.Operation{Type: types[random.IntN(len(types))], PartitionKey: []byte(partition), SortKey: []byte([]string{"a", "ab", "b"}[random.IntN(3)])}
		if operation.Type == wire.OpPut {
			operation.Value = fmt.Append(nil, index)
		}
		request.Operations = append(request.Operations, operation)
	}
	return request
}

// isSequential reports whether executing operations from index on rows gives their results and then final.
// A write with an unknown outcome may apply in its turn, or not at all.
func isSequential(rows map[string]string, operations []*wire.Operation, index int, response *wire.Response, final *wire.Result) bool {
	if index == len(operations) {
		return formatRows(rows, "") == formatItems(final)
	}
	operation, result := operations[index], response.ResultAt(index)
	sortKey, isSkippable := string(operation.SortKey), result.Code.IsRetryable()
	if isSkippable && isSequential(rows, operations, index+1, response, final) {
		return true
	}
	if isSkippable && result.Code != wire.CodeOutcomeUnknown {
		return false
	}
	rows, isExpected := maps.Clone(rows), true
	switch operation.Type {
	case wire.OpGet:
		isExpected = rows[sortKey] == string(result.Value)
	case wire.OpScan:
		isExpected = formatRows(rows, sortKey) == formatItems(result)
	case wire.OpPut:
		rows[sortKey] = string(operation.Value)
	case wire.OpDelete:
		delete(rows, sortKey)
	default:
		maps.DeleteFunc(rows, func(key, _ string) bool { return strings.HasPrefix(key, sortKey) })
	}
	return isExpected && isSequential(rows, operations, index+1, response, final)
}

func formatRows(rows map[string]string, prefix string) (text string) {
	for _, sortKey := range slices.Sorted(maps.Keys(rows)) {
		if strings.HasPrefix(sortKey, prefix) {
			text += sortKey + "=" + rows[sortKey] + " "
		}
	}
	return text
}

func formatItems(scan *wire.Result) (text string) {
	for _, item := range scan.GetDetail().GetItems() {
		text += string(item.SortKey) + "=" + string(item.Value) + " "
	}
	return text
}
