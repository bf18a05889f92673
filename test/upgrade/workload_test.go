package upgrade

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/kiwave/kvgate/client"
	"github.com/kiwave/kvgate/internal/localcluster"
)

const (
	partitionsPerWorker = 8
	rowsPerPartition    = 20
	// progressStepCount is the number of steps that every worker takes with each mix of releases.
	progressStepCount = 100
	// largeValueBytes makes a write take several log entries.
	largeValueBytes = 1_500_000
)

// A workload has one worker for each interface of each gateway and sidecar. A worker alone uses its partitions, and retries each
// write with its request ID until it has an outcome. So it knows the only correct result of every call.
type workload struct {
	store      *client.Client
	workers    []*worker
	isStopping atomic.Bool
	group      sync.WaitGroup
}

// A call has the result that each of its attempts must have, however late.
type call struct {
	description, expected string
	send                  func(context.Context) (string, error)
}

type worker struct {
	name   string
	rows   rowClient
	random *rand.Rand
	// expectedRows has the value of each row, by partition key and sort key.
	expectedRows map[string]map[string]string
	// expectedExpiries has the expiry time of each Redis hash that has one, and expectedList the elements of the worker's Redis list.
	expectedExpiries map[string]string
	expectedList     []string
	writes           []call
	stepCount        atomic.Int64
}

func startWorkload(t *testing.T, manifest *localcluster.Manifest) *workload {
	dialClient := func(config client.Config) *client.Client {
		store, err := client.Dial(t.Context(), config)
		requireNoError(t, err)
		t.Cleanup(func() { _ = store.Close() })
		return store
	}
	w := &workload{store: dialClient(client.Config{Seeds: manifest.Addresses(localcluster.RoleGateway)})}
	w.addWorker("sdk", sdkClient{w.store})
	for _, node := range manifest.Nodes {
		if node.Role == localcluster.RoleGateway {
			w.addWorker("sdk-"+node.Name, sdkClient{dialClient(client.Config{Seeds: []string{node.Address}, DisableDiscovery: true})})
		}
		if node.HTTPAddress != "" {
			w.addWorker("http-"+node.Name, httpClient{node.HTTPAddress})
		}
		if node.RedisAddress != "" {
			connection := redis.NewClient(&redis.Options{Addr: node.RedisAddress, MaxRetries: -1})
			t.Cleanup(func() { _ = connection.Close() })
			w.addWorker("redis-"+node.Name, redisClient{connection})
		}
	}
	t.Cleanup(w.group.Wait)
	for _, current := range w.workers {
		w.group.Go(func() {
			for !w.isStopping.Load() {
				if err := current.runStep(t.Context()); err != nil {
					if t.Context().Err() == nil {
						t.Errorf("worker=%s: %v", current.name, err)
					}
					return
				}
				current.stepCount.Add(1)
				time.Sleep(2 * time.Millisecond)
			}
		})
	}
	return w
}

func (w *workload) addWorker(name string, rows rowClient) {
	added := &worker{
		name: name, rows: rows, random: rand.New(rand.NewPCG(1, uint64(len(w.workers)))),
		expectedRows: map[string]map[string]string{}, expectedExpiries: map[string]string{},
	}
	for index := range partitionsPerWorker {
		added.expectedRows[fmt.Sprint(name, "-", index)] = map[string]string{}
	}
	w.workers = append(w.workers, added)
}

func (w *workload) waitForProgress(t *testing.T) {
	t.Helper()
	var expectedCounts []int64
	for _, current := range w.workers {
		expectedCounts = append(expectedCounts, current.stepCount.Load()+progressStepCount)
	}
	deadline := time.Now().Add(stepTimeout)
	for index, current := range w.workers {
		for current.stepCount.Load() < expectedCounts[index] {
			if t.Failed() || time.Now().After(deadline) {
				t.Fatalf("worker=%s has step_count=%d, expected %d", current.name, current.stepCount.Load(), expectedCounts[index])
			}
			time.Sleep(10 * time.Millisecond)
		}
	}
}

// stopAndVerify sends every write again, and then compares every key.
func (w *workload) stopAndVerify(t *testing.T) {
	w.isStopping.Store(true)
	w.group.Wait()
	for _, current := range w.workers {
		w.group.Go(func() {
			if err := current.verifyData(t.Context(), w.store); err != nil {
				t.Errorf("worker=%s: %v", current.name, err)
			}
			t.Logf("worker=%s: step_count=%d, write_count=%d", current.name, current.stepCount.Load(), len(current.writes))
		})
	}
	w.group.Wait()
}

func (c call) checkResult(ctx context.Context) error {
	return retryWhileTransient(ctx, func(ctx context.Context) error {
		result, err := c.send(ctx)
		if err != nil {
			return fmt.Errorf("%s: %w", c.description, err)
		}
		if result != c.expected {
			return fmt.Errorf("%s has result=%.80q, expected %.80q", c.description, result, c.expected)
		}
		return nil
	})
}

func (w *worker) runStep(ctx context.Context) error {
	key := client.Key{
		Partition: fmt.Sprint(w.name, "-", w.random.IntN(partitionsPerWorker)), Sort: fmt.Sprint("row-", w.random.IntN(rowsPerPartition)),
	}
	switch draw := w.random.IntN(10); {
	case draw < 2:
		send := func(ctx context.Context) (string, error) { return w.rows.getRow(ctx, key) }
		return call{fmt.Sprint("get of key=", key), w.expectedRows[key.Partition][key.Sort], send}.checkResult(ctx)
	case draw < 4 && len(w.writes) > 0:
		// An earlier mix of releases has applied most of these.
		return w.writes[w.random.IntN(len(w.writes))].checkResult(ctx)
	}
	requestID := fmt.Sprint("opaque-", len(w.writes))
	if w.random.IntN(2) == 0 {
		requestID = fmt.Sprintf("%08x-%04x-7000-8000-%012x", time.Now().UnixMilli()>>16, 0, len(w.writes))
	}
	write := w.planWrite(key, requestID)
	write.description += fmt.Sprintf(" in partition_key=%s with request_id=%s", key.Partition, requestID)
	w.writes = append(w.writes, write)
	return write.checkResult(ctx)
}

// planWrite returns a random write, and applies it to the expected data.
func (w *worker) planWrite(key client.Key, requestID string) call {
	rows, draw := w.expectedRows[key.Partition], w.random.IntN(500)
	redisRows, isRedis := w.rows.(redisClient)
	switch {
	case isRedis && draw < 50:
		w.expectedList = append(w.expectedList, requestID)
		return redisRows.newCall(strconv.Itoa(len(w.expectedList)), "KVGATE.ONCE", requestID, "RPUSH", w.name+"-list", requestID)
	case isRedis && draw < 60 && rows["counter"] != "":
		// The counter is never deleted, so the hash keeps this expiry.
		expiry := strconv.FormatInt(time.Now().Add(time.Hour).UnixMilli(), 10)
		w.expectedExpiries[key.Partition] = expiry
		return redisRows.newCall("1", "KVGATE.ONCE", requestID, "PEXPIREAT", key.Partition, expiry)
	case draw < 250:
		key.Sort = "counter"
		count, _ := strconv.Atoi(rows[key.Sort]) // An absent row counts as 0.
		rows[key.Sort] = strconv.Itoa(count + 1)
		return call{"increment", rows[key.Sort], func(ctx context.Context) (string, error) { return w.rows.incrementRow(ctx, key, requestID) }}
	case draw < 300:
		delete(rows, key.Sort)
	case draw == 300:
		rows[key.Sort] = requestID + strings.Repeat("x", largeValueBytes)
	default:
		rows[key.Sort] = requestID
	}
	value := rows[key.Sort]
	return call{"put of " + key.Sort, "", func(ctx context.Context) (string, error) { return "", w.rows.putRow(ctx, key, value, requestID) }}
}

func (c redisClient) newCall(expected string, arguments ...any) call {
	return call{fmt.Sprintf("command=%v", arguments), expected, func(ctx context.Context) (string, error) { return c.runCommand(ctx, arguments...) }}
}

// verifyData repeats the writes in reverse order, in which one that applied again would leave another value.
func (w *worker) verifyData(ctx context.Context, store *client.Client) error {
	for index := len(w.writes) - 1; index >= 0; index-- {
		if err := w.writes[index].checkResult(ctx); err != nil {
			return err
		}
	}
	var errs []error
	for partitionKey, expected := range w.expectedRows {
		errs = append(errs, retryWhileTransient(ctx, func(ctx context.Context) error {
			rows := map[string]string{}
			for item, err := range store.Scan(ctx, partitionKey, client.ScanOptions{}) {
				if err != nil {
					return classifySDKError(err)
				}
				rows[item.SortKey] = string(item.Value)
			}
			if !maps.Equal(rows, expected) {
				return fmt.Errorf("partition_key=%s has rows=%.50q, expected %.50q", partitionKey, rows, expected)
			}
			return nil
		}))
	}
	if redisRows, isRedis := w.rows.(redisClient); isRedis {
		errs = append(errs, redisRows.newCall(fmt.Sprint(w.expectedList), "LRANGE", w.name+"-list", 0, -1).checkResult(ctx))
		for partitionKey, expiry := range w.expectedExpiries {
			errs = append(errs, redisRows.newCall(expiry, "PEXPIRETIME", partitionKey).checkResult(ctx))
		}
	}
	return errors.Join(errs...)
}
