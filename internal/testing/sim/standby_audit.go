package sim

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kiwave/kvgate/client"
	"github.com/kiwave/kvgate/internal/backup"
	"github.com/kiwave/kvgate/internal/testing/history"
	"github.com/kiwave/kvgate/internal/wire"
)

const (
	standbyCounterCount = 9
	standbyWorkerCount  = 2
	// standbyShortTTL is about the time for which a fault delays the copy, so that renewals arrive after an expiry.
	standbyShortTTL = 1500 * time.Millisecond
)

// A StandbyPair is two clusters that replicate the namespace of the first one's clients.
type StandbyPair struct {
	// Clusters starts with the first primary.
	Clusters  [2]*Cluster
	Clients   [2]*client.Client
	Namespace string
}

// NewStandbyPair starts no worker.
func NewStandbyPair(source, target *Cluster) *StandbyPair {
	name := source.getClientNamespace()
	return &StandbyPair{
		Clusters: [2]*Cluster{source, target}, Namespace: name,
		Clients: [2]*client.Client{source.NewClient("pair"), target.NewClient("pair").WithNamespace(name)},
	}
}

// Connect returns the connections of a command.
func (p *StandbyPair) Connect(ctx context.Context) (connections [2]*backup.Cluster, err error) {
	for index, cluster := range p.Clusters {
		if connections[index], err = backup.Connect(ctx, cluster.Pool, cluster.StorageAddresses(), backup.Options{}); err != nil {
			break
		}
	}
	return connections, err
}

// RunWorker is 'kvgate replicate'.
func (p *StandbyPair) RunWorker(ctx context.Context, worker backup.Worker) error {
	connections, err := p.Connect(ctx)
	if err != nil {
		return err
	}
	return backup.Replicate(ctx, connections[0], connections[1], backup.ReplicateOptions{
		Namespace: p.Namespace, Worker: worker, Report: func(message string) { p.Clusters[1].logger.Info("worker", "message", message) },
	}, &backup.Progress{})
}

// SwitchOver makes the cluster at index the primary.
func (p *StandbyPair) SwitchOver(ctx context.Context, index int) error {
	connections, err := p.Connect(ctx)
	if err != nil {
		return err
	}
	return backup.SwitchOver(ctx, connections[1-index], connections[index], p.Namespace, &backup.Progress{})
}

// ForcePromotion does not use the other cluster.
func (p *StandbyPair) ForcePromotion(ctx context.Context, index int) (backup.Loss, error) {
	connection, err := backup.Connect(ctx, p.Clusters[index].Pool, p.Clusters[index].StorageAddresses(), backup.Options{})
	if err != nil {
		return backup.Loss{}, err
	}
	return backup.ForcePromotion(ctx, connection, p.Namespace, &backup.Progress{})
}

// A rowDescriber is a backup.RowSink that keeps the rows of lists too.
type rowDescriber struct {
	rowCollector
	described map[string]string
}

func (d *rowDescriber) Commit() error {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for _, row := range d.pending {
		key := fmt.Sprintf("%q %t %q", row.PartitionKey, wire.IsListNamespace(row.NamespaceId), row.SortKey)
		d.described[key] = fmt.Sprintf("%q %d %d %t", row.Value, row.Version, row.ExpiresAtMs, row.IsHashExpiry)
	}
	d.pending = nil
	return nil
}

// CompareRows returns an error unless both clusters have the same live rows, with the same versions and expiry times.
func (p *StandbyPair) CompareRows(ctx context.Context) error {
	connections, err := p.Connect(ctx)
	if err != nil {
		return err
	}
	rows := [2]map[string]string{{}, {}}
	for index, connection := range connections {
		config, err := connection.FetchConfig(ctx)
		if err != nil || config.FindNamespace(p.Namespace) == nil {
			return errors.Join(err, fmt.Errorf("cluster %d has no namespace=%s", index, p.Namespace))
		}
		names, mutex := map[uint32]string{config.FindNamespace(p.Namespace).Id: p.Namespace}, &sync.Mutex{}
		newSink := func() backup.RowSink { return &rowDescriber{rowCollector{mutex: mutex}, rows[index]} }
		if err := connection.VisitRows(ctx, names, &backup.Progress{}, newSink); err != nil {
			return err
		}
	}
	for _, key := range slices.Concat(slices.Collect(maps.Keys(rows[0])), slices.Collect(maps.Keys(rows[1]))) {
		if rows[0][key] != rows[1][key] {
			return fmt.Errorf("key=%s has row=%.100s in cluster 1, expected %.100s as in cluster 0", key, rows[1][key], rows[0][key])
		}
	}
	return nil
}

// A standbyCounter has one writer, which repeats each increment in both clusters until one applies it. So the nth must return n, which
// a lost write, a repeated one and two writable clusters all contradict.
type standbyCounter struct {
	key client.Key
	// requestIDs has one for each increment that has started, and acknowledgedAt one for each that has returned.
	requestIDs     []string
	acknowledgedAt []time.Time
	startedCount   atomic.Int64
}

// A standbyAudit checks a StandbyPair against the acknowledged history of its counters.
type standbyAudit struct {
	*StandbyPair
	seed     uint64
	counters []*standbyCounter
	// readCount is the number of checked reads, in both clusters.
	readCount atomic.Int64
}

func newStandbyAudit(pair *StandbyPair) *standbyAudit {
	a := &standbyAudit{StandbyPair: pair, seed: pair.Clusters[0].options.Seed}
	for index := range standbyCounterCount {
		a.counters = append(a.counters, &standbyCounter{key: client.Key{Partition: getCounterPartition(index), Sort: counterSortKey}})
	}
	return a
}

func (a *standbyAudit) reportViolation(format string, arguments ...any) {
	a.Clusters[0].t.Errorf("promise=%s is violated: %s", history.PromiseStandby, fmt.Sprintf(format, arguments...))
}

// startLoops calls each of iterations repeatedly, with a generator of its own, until the result is called.
func (a *standbyAudit) startLoops(iterations ...func(context.Context, *rand.Rand)) (stop func()) {
	ctx, cancel := context.WithCancel(a.Clusters[0].t.Context())
	var group sync.WaitGroup
	for index, iterate := range iterations {
		random := rand.New(rand.NewPCG(a.seed, uint64(time.Now().UnixMilli())+uint64(index)))
		group.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(drawDuration(random, 10*time.Millisecond, 500*time.Millisecond)) {
				iterate(ctx, random)
			}
		})
	}
	stop = func() { cancel(); group.Wait() }
	a.Clusters[0].t.Cleanup(stop)
	return stop
}

// startWorkers runs one of them twice, and kills each at random.
func (a *standbyAudit) startWorkers() (stop func()) {
	var workers []func(context.Context, *rand.Rand)
	for index := range standbyWorkerCount + 1 {
		workers = append(workers, func(ctx context.Context, random *rand.Rand) {
			process, kill := context.WithTimeout(ctx, drawDuration(random, 0, 20*time.Second))
			defer kill()
			err := a.RunWorker(process, backup.Worker{Number: index%standbyWorkerCount + 1, Count: standbyWorkerCount})
			if err != nil && process.Err() == nil {
				a.Clusters[0].t.Errorf("a worker has failed: %v", err)
			}
			time.Sleep(drawDuration(random, 0, 4*time.Second))
		})
	}
	return a.startLoops(workers...)
}

// startClients writes and reads in both clusters.
func (a *standbyAudit) startClients() (stop func()) {
	var clients []func(context.Context, *rand.Rand)
	for _, counter := range a.counters {
		var lastValues [2]int64
		clients = append(clients, func(ctx context.Context, random *rand.Rand) { a.attemptIncrement(ctx, counter, random.IntN(2)) })
		clients = append(clients, func(ctx context.Context, random *rand.Rand) {
			index := random.IntN(2)
			value, err := a.readCounter(ctx, counter, index)
			if err != nil {
				return
			}
			if a.readCount.Add(1); value < lastValues[index] || value > counter.startedCount.Load() {
				a.reportViolation("key=%v has count=%d in cluster %d, expected %d to %d", counter.key, value, index, lastValues[index],
					counter.startedCount.Load())
			}
			lastValues[index] = value
		})
	}
	for range 2 {
		for _, kv := range a.Clients {
			clients = append(clients, func(ctx context.Context, random *rand.Rand) { a.writeMixed(ctx, kv, random) })
		}
	}
	return a.startLoops(clients...)
}

func (a *standbyAudit) writeMixed(ctx context.Context, kv *client.Client, random *rand.Rand) {
	operation := DrawMixedWrite(random, standbyShortTTL)
	// The comparison of the rows covers whatever has applied.
	switch random.IntN(60) {
	case 0:
		_ = kv.DeletePartition(ctx, string(operation.PartitionKey), client.WithPurge())
	case 1, 2:
		_, _, _ = kv.Append(ctx, string(operation.PartitionKey), "log/", []byte("entry"))
	default:
		kv.Execute(ctx, &wire.Request{Namespace: a.Namespace, Operations: []*wire.Operation{operation}})
	}
}

func (a *standbyAudit) readCounter(ctx context.Context, counter *standbyCounter, index int) (int64, error) {
	item, err := a.Clients[index].Get(ctx, counter.key)
	if errors.Is(err, client.ErrNotFound) {
		return 0, nil
	}
	return parseCounter(feedRow{value: string(item.Value)}), err
}

// attemptIncrement sends the counter's unfinished increment, or a new one, to the cluster at index.
func (a *standbyAudit) attemptIncrement(ctx context.Context, counter *standbyCounter, index int) {
	number := len(counter.acknowledgedAt)
	if number == len(counter.requestIDs) {
		requestID := fmt.Sprint("opaque-", number)
		if number%2 == 0 {
			requestID = a.Clients[index].NewRequestID(counter.key.Partition)
		}
		counter.requestIDs = append(counter.requestIDs, requestID)
		counter.startedCount.Add(1)
	}
	if a.sendIncrement(ctx, counter, index, number) == nil {
		counter.acknowledgedAt = append(counter.acknowledgedAt, time.Now())
	}
}

func (a *standbyAudit) sendIncrement(ctx context.Context, counter *standbyCounter, index, number int) error {
	value, _, err := a.Clients[index].Increment(ctx, counter.key, 1, client.WithRequestID(counter.requestIDs[number]))
	if err == nil && value != int64(number+1) {
		a.reportViolation("increment %d of key=%v returned count=%d in cluster %d, expected the same", number+1, counter.key, value, index)
	}
	return err
}

// retryIncrements sends every request ID again, in order. The cluster at index must be the primary, and the clients stopped.
func (a *standbyAudit) retryIncrements(index int) (retryCount int) {
	cluster := a.Clusters[index]
	for _, counter := range a.counters {
		for number := range counter.requestIDs {
			cluster.WaitUntil(servingTimeout, func() error { return a.sendIncrement(cluster.t.Context(), counter, index, number) })
		}
		for len(counter.acknowledgedAt) < len(counter.requestIDs) {
			counter.acknowledgedAt = append(counter.acknowledgedAt, time.Now())
		}
		retryCount += len(counter.requestIDs)
	}
	a.requireCounters(index)
	return retryCount
}

// requireCounters reads through the gateways, whose caches the clients have filled.
func (a *standbyAudit) requireCounters(index int) {
	for _, counter := range a.counters {
		if value := a.waitForCounter(counter, index); value != int64(len(counter.requestIDs)) {
			a.reportViolation("key=%v has count=%d in cluster %d, expected %d", counter.key, value, index, len(counter.requestIDs))
		}
	}
}

func (a *standbyAudit) waitForCounter(counter *standbyCounter, index int) (value int64) {
	a.Clusters[index].WaitUntil(servingTimeout, func() (err error) {
		value, err = a.readCounter(a.Clusters[index].t.Context(), counter, index)
		return err
	})
	return value
}

// checkLoss compares the report of the forced promotion of the cluster at index with what it lacks. It returns the lost increments.
func (a *standbyAudit) checkLoss(index int, loss backup.Loss) (lostCount int) {
	source, lostCounts := a.Clusters[1-index], map[string]int64{}
	cursor := client.ChangeCursor(loss.Cursor.Encode())
	source.WaitUntil(settleTimeout, func() error {
		page, err := a.Clients[1-index].ReadChanges(source.t.Context(), cursor)
		if err != nil {
			return err
		}
		for _, change := range page.Changes {
			lostCounts[change.Partition]++
		}
		if cursor = page.NextCursor; !page.IsCaughtUp {
			return errors.New("the feed has more changes")
		}
		return nil
	})
	for _, counter := range a.counters {
		hash := a.Clusters[0].namespace.GetShardKey().HashPartition([]byte(counter.key.Partition))
		resolvedTimeMs, _ := wire.FindEarliestTimes(wire.ClipStandbyPositions(loss.Positions, &wire.HashRange{First: hash, Last: hash}))
		promisedCount, _ := slices.BinarySearchFunc(counter.acknowledgedAt, time.UnixMilli(int64(resolvedTimeMs)), time.Time.Compare)
		kept, listed := a.waitForCounter(counter, index), lostCounts[counter.key.Partition]
		if written := a.waitForCounter(counter, 1-index); kept < int64(promisedCount) || kept+listed != written {
			a.reportViolation("key=%v has count=%d and %d lost changes, expected at least %d and a sum of %d", counter.key, kept, listed,
				promisedCount, written)
		}
		lostCount += int(listed)
	}
	return lostCount
}
