package integration

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/kiwave/kvgate/client"
)

const (
	cachedPartitionPrefix = "cached-"
	// operationsPerPartition makes the clients move to a new partition often, so that its load into the cache races with writes.
	operationsPerPartition = 30
	// fillerKeyCount exceeds the number of keys that a range delete removes one by one.
	fillerKeyCount  = 300
	fillerKeyPrefix = "range-unread-"
	// uncachedValueBytes exceeds the largest value that the partition cache holds.
	uncachedValueBytes = 40 << 10
)

var (
	// pairedSortKeys are only written together.
	pairedSortKeys   = []string{"range-pair-0", "range-pair-1"}
	rangeSortKeys    = append([]string{"range-a", "range-b"}, pairedSortKeys...)
	cachedSortKeys   = append([]string{counterKey, "single"}, rangeSortKeys...)
	registerSortKeys = []string{"single", "range-a", "range-b"}
)

type sdkWorkload struct {
	*promiseRecord
	clients        []*client.Client
	operationCount atomic.Int64
}

// sdkWrite is one request ID. Its events are parallel to sortKeys and to the results of send.
type sdkWrite struct {
	partition string
	sortKeys  []string
	event     keyEvent
	send      func(ctx context.Context, kv *client.Client, requestID client.WriteOption) ([]client.Result, error)
}

func newSDKWorkload(record *promiseRecord) *sdkWorkload {
	w := &sdkWorkload{promiseRecord: record}
	config := client.Config{CAFile: record.security.CAFile, TokenFile: record.security.TokenFile}
	for _, gateway := range record.gateways {
		config.Seeds = append(config.Seeds, gateway.Address)
	}
	for range 2 {
		kv, err := client.Dial(record.ctx, config)
		requireNoError(record.t, err)
		record.t.Cleanup(func() { _ = kv.Close() })
		w.clients = append(w.clients, kv)
	}
	return w
}

func isIndefiniteError(err error) bool {
	return errors.Is(err, client.ErrRefused) || errors.Is(err, client.ErrOutcomeUnknown) || errors.Is(err, context.DeadlineExceeded)
}

func (w *sdkWorkload) repeatUntilDefinite(call func() error) error {
	for {
		if err := call(); !isIndefiniteError(err) || !w.isRunning() {
			return err
		}
		time.Sleep(5 * time.Millisecond)
	}
}

func formatResults(results []client.Result, err error) string {
	if failure, isFailure := errors.AsType[*client.Error](err); isFailure {
		return fmt.Sprintf("code=%v", failure.Code)
	}
	description := ""
	for _, result := range results {
		description += fmt.Sprintf("version=%d value=%q;", result.Version, result.Value)
	}
	return description
}

// executeWrite abandons a refused write, and decides an unknown one by a retry, with or without a resolve before it.
func (w *sdkWorkload) executeWrite(random *rand.Rand, write sdkWrite) {
	partition, requestID := write.partition, client.NewRequestID(write.partition)
	ctx, cancel := context.WithTimeout(w.ctx, []time.Duration{2, 20, 300, 1000}[random.IntN(4)]*time.Millisecond)
	defer cancel()
	write.event.start = w.readClock()
	results, err := write.send(ctx, w.clients[random.IntN(len(w.clients))], client.WithRequestID(requestID))
	if errors.Is(err, client.ErrRefused) {
		w.addRecheck("SDK refused writes", func() { w.checkOutcome(requestID, partition, client.Outcome{}) })
		time.Sleep(5 * time.Millisecond)
		return
	}
	if errors.Is(err, client.ErrOutcomeUnknown) {
		w.addCount("SDK unknown outcomes", 1)
		results, err = w.decideWrite(random, write, requestID)
	}
	write.event.end = w.readClock()
	w.addWriteEvents(write, results, err)
	expectedOutcome, expectedResults := client.Outcome{Applied: err == nil, Final: true}, formatResults(results, err)
	w.addRecheck("SDK decided writes", func() { w.checkOutcome(requestID, partition, expectedOutcome) })
	// Retaining the large values would take gigabytes.
	if len(write.event.value) < uncachedValueBytes {
		w.addRecheck("SDK repeatable writes", func() {
			if actual := formatResults(w.repeatWrite(write, requestID)); actual != expectedResults && w.isRunning() {
				w.t.Errorf("at most once: request_id=%s returned %.200s, then %.200s", requestID, expectedResults, actual)
			}
		})
	}
}

func (w *sdkWorkload) decideWrite(random *rand.Rand, write sdkWrite, requestID string) ([]client.Result, error) {
	if random.IntN(2) == 0 {
		return w.repeatWrite(write, requestID)
	}
	resolved := w.fetchOutcome(w.clients[0].Resolve, requestID, write.partition)
	results, err := w.repeatWrite(write, requestID)
	w.compareOutcome(requestID, resolved, client.Outcome{Applied: err == nil, Final: true})
	return results, err
}

func (w *sdkWorkload) repeatWrite(write sdkWrite, requestID string) (results []client.Result, err error) {
	err = w.repeatUntilDefinite(func() error {
		results, err = write.send(w.ctx, w.clients[1], client.WithRequestID(requestID))
		return err
	})
	return results, err
}

func (w *sdkWorkload) addWriteEvents(write sdkWrite, results []client.Result, err error) {
	event := write.event
	switch {
	case err == nil:
		event.status = http.StatusOK
	case errors.Is(err, client.ErrConditionFailed):
		event.status = http.StatusPreconditionFailed
	default:
		if !errors.Is(err, client.ErrRequestFenced) && w.isRunning() {
			w.t.Errorf("%s %s/%v: %v", event.method, write.partition, write.sortKeys, err)
		}
		return
	}
	for index, sortKey := range write.sortKeys {
		if err == nil && event.method != http.MethodDelete {
			if event.version = results[index].Version; event.method == http.MethodPost {
				event.value = string(results[index].Value)
			}
		}
		w.addEvent(write.partition, sortKey, event)
	}
}

type outcomeCall func(ctx context.Context, requestID, partition string) (client.Outcome, error)

func (w *sdkWorkload) fetchOutcome(call outcomeCall, requestID, partition string) (outcome client.Outcome) {
	err := w.repeatUntilDefinite(func() (err error) {
		outcome, err = call(w.ctx, requestID, partition)
		return err
	})
	if err != nil && w.isRunning() {
		w.t.Errorf("outcome of request_id=%s: %v", requestID, err)
	}
	return outcome
}

func (w *sdkWorkload) compareOutcome(requestID string, actual, expected client.Outcome) {
	if (actual.Applied != expected.Applied || actual.Final != expected.Final) && w.isRunning() {
		w.t.Errorf("lookup: request_id=%s has outcome=%+v, expected %+v", requestID, actual, expected)
	}
}

func (w *sdkWorkload) checkOutcome(requestID, partition string, expected client.Outcome) {
	w.compareOutcome(requestID, w.fetchOutcome(w.clients[0].Lookup, requestID, partition), expected)
}

// generateValue returns content that differs at every offset, so that a misplaced fragment changes its checksum.
func generateValue(random *rand.Rand, sizeBytes int) []byte {
	value := make([]byte, 0, sizeBytes+13)
	for word := random.Uint64(); len(value) < sizeBytes; word++ {
		value = strconv.AppendUint(value, word, 32)
	}
	return value[:sizeBytes]
}

func (w *sdkWorkload) putValue(random *rand.Rand, key client.Key, value []byte, ifVersion uint64) {
	w.executeWrite(random, sdkWrite{key.Partition, []string{key.Sort}, keyEvent{method: http.MethodPut, value: string(value), ifVersion: ifVersion},
		func(ctx context.Context, kv *client.Client, requestID client.WriteOption) ([]client.Result, error) {
			options := []client.WriteOption{requestID}
			if ifVersion != 0 {
				options = append(options, client.IfVersion(ifVersion))
			}
			version, err := kv.Put(ctx, key, value, options...)
			return []client.Result{{Version: version}}, err
		}})
}

// putAtomically writes value to sortKeys, and to fillerCount keys that nobody reads.
func (w *sdkWorkload) putAtomically(random *rand.Rand, partition string, sortKeys []string, value []byte, fillerCount int) {
	w.executeWrite(random, sdkWrite{partition, sortKeys, keyEvent{method: http.MethodPut, value: string(value)},
		func(ctx context.Context, kv *client.Client, requestID client.WriteOption) ([]client.Result, error) {
			var batch client.AtomicBatch
			for _, sortKey := range sortKeys {
				batch.Put(sortKey, value)
			}
			for index := range fillerCount {
				batch.Put(fillerKeyPrefix+strconv.Itoa(index), nil)
			}
			return kv.Atomic(ctx, partition, &batch, requestID)
		}})
}

// addGets follows the gets of sortKeys with absent keys that no cache has seen. Those of partition make the
// storage node load all of it, and those of other partitions leave time for a commit during the read.
func addGets(random *rand.Rand, batch *client.Batch, partition string, sortKeys []string) *client.Batch {
	for _, sortKey := range sortKeys {
		batch.Get(client.Key{Partition: partition, Sort: sortKey})
	}
	for range []int{0, 3, 16}[random.IntN(3)] {
		batch.Get(client.Key{Partition: partition, Sort: "absent-" + strconv.FormatUint(random.Uint64(), 36)})
	}
	for range []int{0, 500}[random.IntN(2)] {
		batch.Get(client.Key{Partition: "absent-" + strconv.FormatUint(random.Uint64(), 36)})
	}
	return batch
}

// readKeys records a batch with a scan of the counter and then gets. A repeated key must not go backwards.
// It returns the last version read.
func (w *sdkWorkload) readKeys(random *rand.Rand, partition string, sortKeys []string) (version uint64) {
	start := w.readClock()
	var batch client.Batch
	batch.ScanPage(partition, client.ScanOptions{Prefix: counterKey})
	results, err := w.clients[random.IntN(len(w.clients))].Do(w.ctx, addGets(random, &batch, partition, sortKeys))
	if err != nil {
		w.t.Errorf("batch of gets: %v", err)
		return 0
	}
	versions := map[string]uint64{}
	for _, item := range results[0].Items {
		versions[item.SortKey] = item.Version
	}
	if isIndefiniteError(results[0].Err) {
		time.Sleep(5 * time.Millisecond)
	}
	for index, result := range results[1:] {
		switch {
		case isIndefiniteError(result.Err) || w.ctx.Err() != nil:
		case result.Err != nil && !errors.Is(result.Err, client.ErrNotFound), index >= len(sortKeys) && result.Err == nil:
			w.t.Errorf("get %d of %s/%v: version=%d, error=%v", index, partition, sortKeys, result.Version, result.Err)
		case index < len(sortKeys):
			if version = result.Version; version != 0 && version < versions[sortKeys[index]] {
				w.t.Errorf("batch order: %s/%s had version=%d, then %d", partition, sortKeys[index], versions[sortKeys[index]], version)
			}
			versions[sortKeys[index]] = version
			w.addRead(partition, sortKeys[index], start, string(result.Value), version)
		}
	}
	w.addCount("SDK batches of gets", 1)
	return version
}

// checkSnapshot requires one page to have both keys of an atomic batch or neither.
func (w *sdkWorkload) checkSnapshot(random *rand.Rand, partition string) {
	start := w.readClock()
	page, err := w.clients[0].ScanPage(w.ctx, partition, client.ScanOptions{Prefix: "range-pair-", Reverse: random.IntN(2) == 0})
	if err != nil || page.NextCursor != "" {
		return
	}
	if len(page.Items) != 0 && (len(page.Items) != 2 || !slices.Equal(page.Items[0].Value, page.Items[1].Value)) {
		w.t.Errorf("atomic batch: a page of %s has item_count=%d, the first with version=%d, expected two equal values or none",
			partition, len(page.Items), page.Items[0].Version)
	}
	for _, item := range page.Items {
		w.addRead(partition, item.SortKey, start, string(item.Value), item.Version)
	}
	w.addCount("SDK snapshots", 1)
}

func (w *sdkWorkload) selectPartition(random *rand.Rand) string {
	count := w.operationCount.Add(1)
	partition := cachedPartitionPrefix + strconv.FormatInt(count/operationsPerPartition, 10)
	if count%operationsPerPartition == 0 {
		recheckRandom := rand.New(rand.NewPCG(random.Uint64(), 0))
		w.addRecheck("SDK partitions", func() { w.readKeys(recheckRandom, partition, cachedSortKeys) })
	}
	if random.IntN(4) == 0 {
		// This partition stays cached across leader changes, splits and snapshots.
		return cachedPartitionPrefix + "permanent-" + strconv.Itoa(random.IntN(partitionCount))
	}
	return partition
}

func (w *sdkWorkload) runRandomOperation(random *rand.Rand) {
	partition := w.selectPartition(random)
	register := client.Key{Partition: partition, Sort: registerSortKeys[random.IntN(len(registerSortKeys))]}
	value := generateValue(random, []int{13, 13, 13, 13, 13, 13, 2 << 10, uncachedValueBytes}[random.IntN(8)])
	switch choice := random.IntN(20); {
	case choice < 10:
		sortKeys := make([]string, 3+random.IntN(4))
		for index := range sortKeys {
			sortKeys[index] = cachedSortKeys[random.IntN(len(cachedSortKeys))]
		}
		w.readKeys(random, partition, sortKeys)
	case choice < 12:
		w.putValue(random, register, value, 0)
	case choice < 13:
		w.putValue(random, register, value, w.readKeys(random, partition, []string{register.Sort}))
	case choice < 15:
		w.executeWrite(random, sdkWrite{partition, []string{counterKey}, keyEvent{method: http.MethodPost},
			func(ctx context.Context, kv *client.Client, requestID client.WriteOption) ([]client.Result, error) {
				count, version, err := kv.Increment(ctx, client.Key{Partition: partition, Sort: counterKey}, 1, requestID)
				return []client.Result{{Value: strconv.AppendInt(nil, count, 10), Version: version}}, err
			}})
	case choice < 17:
		w.putAtomically(random, partition, pairedSortKeys, value, fillerKeyCount*(random.IntN(8)/7))
	case choice < 18:
		w.executeWrite(random, sdkWrite{partition, rangeSortKeys, keyEvent{method: http.MethodDelete},
			func(ctx context.Context, kv *client.Client, requestID client.WriteOption) ([]client.Result, error) {
				return nil, kv.DeleteRange(ctx, partition, "range-", requestID)
			}})
	case choice < 19:
		w.checkSnapshot(random, partition)
	default:
		w.readKey(partition, register.Sort)
	}
}

// accessLargeValue writes more than one log entry holds, or reads it. HTTP clients use the same shards.
func (w *sdkWorkload) accessLargeValue(random *rand.Rand) {
	partition := "large-" + strconv.Itoa(random.IntN(4))
	switch random.IntN(4) {
	case 0:
		w.putValue(random, client.Key{Partition: partition, Sort: "single"}, generateValue(random, 4<<20-random.IntN(3<<20)), 0)
	case 1:
		w.putAtomically(random, partition, pairedSortKeys, generateValue(random, 1<<20-random.IntN(1<<19)), 0)
	case 2:
		w.readKeys(random, partition, append([]string{"single"}, pairedSortKeys...))
	default:
		w.checkSnapshot(random, partition)
	}
	w.addCount("SDK large values", 1)
	time.Sleep(10 * time.Millisecond)
}

// checkExpiry follows a key in a cached partition, which the other clients write.
func (w *sdkWorkload) checkExpiry(random *rand.Rand) {
	w.followExpiringKey(random, w.selectPartition(random), func(partition, sortKey string) (value string, isAbsent bool) {
		err := w.repeatUntilDefinite(func() error {
			results, err := w.clients[0].Do(w.ctx, addGets(random, &client.Batch{}, partition, []string{sortKey}))
			if err != nil {
				return err
			}
			value = string(results[0].Value)
			return results[0].Err
		})
		return value, errors.Is(err, client.ErrNotFound)
	})
}
