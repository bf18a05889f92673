package main

import (
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"math/rand/v2"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/google/uuid"

	"github.com/kiwave/kvgate/client"
)

const (
	counterCount, groupCount, registerCount, pairCount, ledgerCount, toggleCount = 48, 8, 12, 4, 4, 8
	hotCounterCount, ledgerLength, maxSampleCount                                = 4, 150, 6000
)

var groupSortKeys = []string{"a", "b", "c"}

type decidedWrite struct {
	protocol protocol
	write    write
	reply    reply
}

type recorder struct {
	prefix, foreignNamespace string
	sdk                      sdkProtocol
	http                     httpProtocol
	redis                    redisProtocol
	startTime, decideUntil   time.Time
	ledgerIndexes            [ledgerCount]atomic.Int64

	mutex        sync.Mutex
	events       []event
	samples      []decidedWrite
	decidedCount int
}

func pickRandom[T any](choices []T) T { return choices[rand.N(len(choices))] }

func runConcurrently(count int, function func(index int)) {
	var group sync.WaitGroup
	for index := range count {
		group.Go(func() { function(index) })
	}
	group.Wait()
}

func (r *recorder) getOffset() time.Duration { return time.Since(r.startTime) }

func (r *recorder) addEvent(e event) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.events = append(r.events, e)
}

func (r *recorder) getPartition(kind string, index int) string {
	return r.prefix + ":" + kind + ":" + strconv.Itoa(index)
}

func (r *recorder) pickProtocol() protocol {
	return pickRandom([]protocol{r.sdk, r.sdk, r.http, r.redis})
}

func (r *recorder) pickVersionedProtocol() protocol { return pickRandom([]protocol{r.sdk, r.http}) }

func newCallContext() (context.Context, context.CancelFunc) {
	timeout := 1500 * time.Millisecond
	if rand.N(10) == 0 {
		timeout = 2*time.Millisecond + rand.N(15*time.Millisecond)
	}
	return context.WithTimeout(client.WithAction(context.Background(), client.WithPriority(rand.Int32N(3)-1)), timeout)
}

func (r *recorder) newRequestID(partition string) string {
	switch rand.N(3) {
	case 0:
		return r.sdk.db.NewRequestID(partition)
	case 1:
		return uuid.Must(uuid.NewV7()).String()
	}
	return "opaque-" + strconv.Itoa(rand.Int())
}

func parseOrder(value string) int64 {
	order, err := strconv.ParseInt(value, 10, 64)
	if err != nil && value != "" {
		return -1
	}
	return order
}

func summarizeValue(value string) string {
	return fmt.Sprintf("%.40s/%d/%x", value, len(value), crc32.ChecksumIEEE([]byte(value)))
}

// addComparison records values that must be equal (kindEqual), or must never decrease (kindAscending).
func (r *recorder) addComparison(kind, promise, key string, values ...int64) {
	r.addEvent(event{Kind: kind, Promise: promise, Key: key, End: r.getOffset(), Values: values})
}

func (w write) returnsOrder() bool {
	return w.operation == "increment" || w.operation == "push" || w.operation == "pop"
}

// listResultValues returns the part of a reply that a repetition must reproduce.
func listResultValues(w write, answer reply) (values []int64) {
	values = []int64{0, 0, 0}
	if answer.outcome == applied {
		values[0] = 1
		if w.returnsOrder() {
			values[1] = parseOrder(answer.rows[0].value)
		}
		if !strings.HasPrefix(w.operation, "delete") {
			values[2] = int64(answer.rows[0].version)
		}
	}
	return values
}

func (r *recorder) compareReplies(promise string, w write, first, second reply) {
	r.addComparison(kindRepeated, promise, w.partition+" request_id="+w.requestID, append(listResultValues(w, first), listResultValues(w, second)...)...)
}

// decideWrite repeats or resolves w until its outcome is final, or until r.decideUntil.
func (r *recorder) decideWrite(p protocol, w write, mayRepeat bool) reply {
	r.addEvent(event{Kind: kindUnknown, Protocol: p.getName(), End: r.getOffset()})
	for time.Now().Before(r.decideUntil) {
		ctx, cancel := newCallContext()
		var answer reply
		if mayRepeat && rand.N(2) == 0 {
			// A repetition that was rejected before execution says nothing about the first attempt.
			if answer = p.sendWrite(ctx, w); strings.HasPrefix(answer.detail, "EXECABORT") || strings.HasPrefix(answer.detail, "status=408") {
				answer.outcome = refused
			}
		} else {
			answer = p.resolveWrite(ctx, w)
		}
		cancel()
		if answer.outcome != unknown && answer.outcome != refused {
			return answer
		}
		time.Sleep(rand.N(100 * time.Millisecond))
	}
	return reply{outcome: unknown}
}

// executeWrite sends w, one time in ten twice at once, and returns its event without Key and Order.
func (r *recorder) executeWrite(p protocol, w write) (event, reply) {
	w.requestID = r.newRequestID(w.partition)
	start, replies := r.getOffset(), make([]reply, 1+rand.N(10)/9)
	runConcurrently(len(replies), func(index int) {
		ctx, cancel := newCallContext()
		defer cancel()
		replies[index] = p.sendWrite(ctx, w)
	})
	if len(replies) == 2 && replies[0].outcome == applied && replies[1].outcome == applied {
		r.compareReplies("at-most-once", w, replies[0], replies[1])
	}
	precedence := []string{unexpected, applied, unknown, notApplied, refused}
	answer := slices.MinFunc(replies, func(a, b reply) int { return slices.Index(precedence, a.outcome) - slices.Index(precedence, b.outcome) })
	if answer.outcome == unknown {
		answer = r.decideWrite(p, w, true)
	}
	result := r.newWriteEvent(p, w, start, answer)
	if answer.outcome != unknown && len(w.value) < 1024 {
		r.mutex.Lock()
		if r.decidedCount++; len(r.samples) < maxSampleCount {
			r.samples = append(r.samples, decidedWrite{p, w, answer})
		} else if index := rand.N(r.decidedCount); index < maxSampleCount {
			r.samples[index] = decidedWrite{p, w, answer}
		}
		r.mutex.Unlock()
	}
	if answer.outcome == refused {
		time.Sleep(20 * time.Millisecond)
	}
	return result, answer
}

func (r *recorder) newWriteEvent(p protocol, w write, start time.Duration, answer reply) event {
	result := event{
		Kind: kindWrite, Key: w.partition + "/" + w.sortKeys[0], Protocol: p.getName(), Start: start, End: r.getOffset(),
		Outcome: answer.outcome, RequestID: w.requestID,
	}
	if answer.outcome != applied {
		result.Detail = answer.detail
	} else if values := listResultValues(w, answer); w.returnsOrder() {
		result.Order, result.Version = values[1], uint64(values[2])
	} else {
		result.Version = uint64(values[2])
	}
	return result
}

func (r *recorder) incrementKeys(partition string, sortKeys ...string) {
	r.incrementKeysWith(r.pickProtocol(), partition, sortKeys...)
}

func (r *recorder) incrementKeysWith(p protocol, partition string, sortKeys ...string) {
	result, answer := r.executeWrite(p, write{operation: "increment", partition: partition, sortKeys: sortKeys})
	if r.addEvent(result); len(sortKeys) > 1 && answer.outcome == applied {
		r.compareGroup(partition, answer.rows)
	}
}

func (r *recorder) compareGroup(partition string, rows []row) {
	values := make([]int64, max(len(rows), len(groupSortKeys)))
	for index, item := range rows {
		values[index] = parseOrder(item.value)
	}
	r.addComparison(kindEqual, "atomicity", partition, values...)
}

func (r *recorder) addRead(p protocol, key string, start, end time.Duration, item row) {
	result := event{Kind: kindRead, Key: key, Protocol: p.getName(), Start: start, End: end, Version: item.version, IsAbsent: !item.exists}
	if isRegister(key) {
		result.Order, result.Detail = int64(item.version), summarizeValue(item.value)
	} else if item.exists {
		result.Order = parseOrder(item.value)
	}
	r.addEvent(result)
}

func (r *recorder) readKeys(p protocol, partition string, sortKeys ...string) ([]row, bool) {
	ctx, cancel := newCallContext()
	defer cancel()
	start := r.getOffset()
	rows, err := p.getRows(ctx, partition, sortKeys)
	end := r.getOffset()
	if err != nil {
		time.Sleep(10 * time.Millisecond)
		return nil, false
	}
	for index, item := range rows {
		r.addRead(p, partition+"/"+sortKeys[index], start, end, item)
	}
	return rows, true
}

// readGroup uses an SDK page or HGETALL, each of which is one snapshot.
func (r *recorder) readGroup(partition string) {
	ctx, cancel := newCallContext()
	defer cancel()
	p, start := pickRandom([]protocol{r.sdk, r.redis}), r.getOffset()
	if rows, err := p.scanRows(ctx, partition, client.ScanOptions{}); err == nil {
		r.addRead(p, partition+"/a", start, r.getOffset(), append(rows, row{})[0])
		r.compareGroup(partition, rows)
	}
}

func (r *recorder) writeRegister(partition string) {
	w := write{operation: "put", partition: partition, sortKeys: []string{"register"}, value: strconv.Itoa(rand.Int())}
	if rand.N(100) == 0 {
		w.value = strings.Repeat(w.value, rand.N(40000)+1)
	}
	if rand.N(2) == 0 {
		if rows, isRead := r.readKeys(r.pickVersionedProtocol(), partition, "register"); isRead {
			w.ifVersion = rows[0].version
		}
	}
	result, _ := r.executeWrite(r.pickVersionedProtocol(), w)
	if result.Outcome == applied {
		result.Order, result.Detail, result.IfVersion = int64(result.Version), summarizeValue(w.value), w.ifVersion
	}
	r.addEvent(result)
}

// writeUntilApplied records a write of a key with one writer, which knows its order.
func (r *recorder) writeUntilApplied(ctx context.Context, w write, key string, order int64) (event, bool) {
	for ctx.Err() == nil {
		result, _ := r.executeWrite(r.pickVersionedProtocol(), w)
		result.Key, result.Order, result.IsAbsent = key, order, w.operation != "put"
		if w.precedesTTLChange {
			result.Version = 0
		}
		if r.addEvent(result); result.Outcome == applied || result.Outcome == unknown {
			return result, result.Outcome == applied
		}
	}
	return event{}, false
}

// toggleKey alternates a put with a delete, a range delete or an expiry, which the put or a TTL change sets.
func (r *recorder) toggleKey(ctx context.Context, partition string, interval time.Duration) {
	key := partition + "/toggle"
	for order := int64(1); ; order += 2 {
		w := write{operation: "put", partition: partition, sortKeys: []string{"toggle"}, value: strconv.FormatInt(order, 10)}
		ttl := time.Duration(100+rand.N(900)) * time.Millisecond
		switch rand.N(4) {
		case 0:
			w.ttl = ttl
		case 1:
			w.precedesTTLChange = true
		}
		put, isApplied := r.writeUntilApplied(ctx, w, key, order)
		if isApplied && w.precedesTTLChange {
			w.ttl = ttl
			put, isApplied = r.setTTLUntilApplied(ctx, w)
		}
		if !isApplied {
			return
		}
		if w.ttl != 0 {
			r.addEvent(event{Kind: kindExpiry, Key: key, Order: order + 1, IsAbsent: true, Start: put.Start + w.ttl - 2*time.Millisecond, End: put.End + w.ttl})
			time.Sleep(w.ttl + rand.N(time.Second))
			continue
		}
		time.Sleep(rand.N(interval))
		w.operation, w.value = pickRandom([]string{"delete", "delete_range"}), ""
		if _, isApplied = r.writeUntilApplied(ctx, w, key, order+1); !isApplied {
			return
		}
		time.Sleep(rand.N(interval))
	}
}

func (r *recorder) getLedger(writerIndex int, ledgerIndex int64) string {
	return r.getPartition("ledger", int(ledgerIndex)*ledgerCount+writerIndex)
}

func formatLedgerKey(order int64) string { return fmt.Sprintf("%04d", order) }

// appendLedgers puts the keys 1 to ledgerLength of one partition after another, each once.
func (r *recorder) appendLedgers(ctx context.Context, writerIndex int) {
	for ; ; r.ledgerIndexes[writerIndex].Add(1) {
		partition := r.getLedger(writerIndex, r.ledgerIndexes[writerIndex].Load())
		for order := int64(1); order <= ledgerLength; order++ {
			w := write{operation: "put", partition: partition, sortKeys: []string{formatLedgerKey(order)}, value: strconv.FormatInt(order, 10)}
			if _, isApplied := r.writeUntilApplied(ctx, w, partition, order); !isApplied {
				return
			}
			time.Sleep(10 * time.Millisecond)
		}
	}
}

// scanLedger records the row count as a read, and compares it with the length of the sequence 1, 2, 3 in the rows.
func (r *recorder) scanLedger(partition string) bool {
	ctx, cancel := newCallContext()
	defer cancel()
	p, options, start := r.pickProtocol(), client.ScanOptions{Limit: 10 + rand.N(90), Reverse: rand.N(2) == 0}, r.getOffset()
	rows, err := p.scanRows(ctx, partition, options)
	if err != nil {
		return false
	}
	r.addEvent(event{Kind: kindRead, Key: partition, Protocol: p.getName(), Start: start, End: r.getOffset(), Order: int64(len(rows))})
	if options.Reverse {
		slices.Reverse(rows)
	}
	var length int64
	for length < int64(len(rows)) && parseOrder(rows[length].value) == length+1 && parseOrder(rows[length].sortKey) == length+1 {
		length++
	}
	r.addComparison(kindEqual, "scan", partition, length, int64(len(rows)))
	return true
}

// scanLedgerRange requires a scan between two keys of a finished ledger to return exactly that range.
func (r *recorder) scanLedgerRange(writerIndex int) {
	finishedCount, first := r.ledgerIndexes[writerIndex].Load(), 1+rand.N(ledgerLength)
	if finishedCount == 0 {
		return
	}
	ctx, cancel := newCallContext()
	defer cancel()
	partition, expectedCount := r.getLedger(writerIndex, rand.N(finishedCount)), 1+rand.N(ledgerLength+1-first)
	options := client.ScanOptions{Start: fmt.Sprintf("%04d", first), End: fmt.Sprintf("%04d", first+expectedCount), Limit: 5 + rand.N(50), Reverse: rand.N(2) == 0}
	rows, err := r.pickVersionedProtocol().scanRows(ctx, partition, options)
	if err != nil {
		return
	}
	if options.Reverse {
		slices.Reverse(rows)
	}
	var correctCount int64
	for index, item := range rows {
		if parseOrder(item.value) == int64(first+index) {
			correctCount++
		}
	}
	r.addComparison(kindEqual, "scan-range", partition, int64(expectedCount), int64(len(rows)), correctCount)
}

// sendOrderedBatch mixes gets and increments of one counter in an SDK batch with automatic request IDs.
func (r *recorder) sendOrderedBatch(partition string) {
	var batch client.Batch
	key, isWrite := client.Key{Partition: partition, Sort: "n"}, make([]bool, 2+rand.N(5))
	for index := range isWrite {
		if isWrite[index] = rand.N(2) == 0; isWrite[index] {
			batch.Increment(key, 1)
		} else {
			batch.Get(key)
		}
	}
	ctx, cancel := newCallContext()
	defer cancel()
	start := r.getOffset()
	results, _ := r.sdk.db.Do(ctx, &batch)
	end := r.getOffset()
	// An increment to value n has position 2n, and a get of n has 2n+1.
	var positions []int64
	for index, result := range results {
		if !isWrite[index] {
			if result.Err == nil {
				r.addRead(r.sdk, partition+"/n", start, end, convertResult(result))
				positions = append(positions, 2*parseOrder(string(result.Value))+1)
			}
			continue
		}
		w, answer := write{operation: "increment", partition: partition, sortKeys: []string{"n"}}, newAppliedReply(results[index:index+1])
		if callError, isError := errors.AsType[*client.Error](result.Err); isError {
			w.requestID, answer = callError.RequestID, reply{outcome: classifySDKError(callError), detail: callError.Error()}
		}
		if answer.outcome == unknown {
			answer = r.decideWrite(r.sdk, w, false)
		}
		recorded := r.newWriteEvent(r.sdk, w, start, answer)
		if r.addEvent(recorded); answer.outcome == applied {
			positions = append(positions, 2*recorded.Order)
		}
	}
	r.addComparison(kindAscending, "batch-order", partition, positions...)
}

// writePair increments "data" and then "ready", which are in different partitions, in one Redis pipeline.
func (r *recorder) writePair(index int) {
	partitions := []string{r.getPartition("data", index), r.getPartition("ready", index)}
	ctx, cancel := context.WithTimeout(context.Background(), 15*time.Second)
	defer cancel()
	start := r.getOffset()
	commands := r.redis.sendPipeline(ctx, []any{"HINCRBY", partitions[0], "n", 1}, []any{"HINCRBY", partitions[1], "n", 1})
	for position, command := range commands {
		w, answer := write{operation: "increment", partition: partitions[position], sortKeys: []string{"n"}}, convertRedisReply(command)
		if match := redisUnknownPattern.FindStringSubmatch(answer.detail); match != nil {
			w.requestID = match[1]
			answer = r.decideWrite(r.redis, w, false)
		}
		r.addEvent(r.newWriteEvent(r.redis, w, start, answer))
	}
}

func (r *recorder) readPair(index int) {
	ready, data := r.getPartition("ready", index), r.getPartition("data", index)
	ctx, cancel := newCallContext()
	defer cancel()
	start := r.getOffset()
	commands := r.redis.sendPipeline(ctx, []any{"HGET", ready, "n"}, []any{"HGET", data, "n"})
	end, first, second := r.getOffset(), convertRedisReply(commands[0]), convertRedisReply(commands[1])
	if first.outcome == applied && second.outcome == applied {
		r.addRead(r.redis, ready+"/n", start, end, first.rows[0])
		r.addRead(r.redis, data+"/n", start, end, second.rows[0])
		r.addComparison(kindAscending, "connection-order", ready, parseOrder(first.rows[0].value), parseOrder(second.rows[0].value))
	}
}

// probeForeignNamespace counts the calls that a namespace outside the token's executes, which must be 0.
func (r *recorder) probeForeignNamespace() {
	ctx, cancel := newCallContext()
	defer cancel()
	key, foreign := client.Key{Partition: r.getPartition("hot", 0), Sort: "0"}, r.sdk.db.WithNamespace(r.foreignNamespace)
	_, getError := foreign.Get(ctx, key)
	_, _, incrementError := foreign.Increment(ctx, key, 1)
	status := r.http.sendRequest(ctx, http.MethodGet, "/v1/kv/"+r.foreignNamespace+"/"+key.Partition+"/0", url.Values{}, http.Header{}, nil).Status
	var executedCount int64
	if getError == nil || errors.Is(getError, client.ErrNotFound) || incrementError == nil || status == http.StatusOK || status == http.StatusNotFound {
		executedCount++
	}
	r.addComparison(kindEqual, "tenant-separation", key.Partition, 0, executedCount)
}

func (r *recorder) runWorkload(ctx context.Context) {
	var group sync.WaitGroup
	repeatAction := func(workerCount int, interval time.Duration, action func()) {
		for range workerCount {
			group.Go(func() {
				for ; ctx.Err() == nil; time.Sleep(rand.N(2 * interval)) {
					action()
				}
			})
		}
	}
	pickPartition := func(kind string, count int) string { return r.getPartition(kind, rand.N(count)) }
	const interval = 10 * time.Millisecond
	// Each counter has its own writer, so that a shard without a leader delays no other shard's writes.
	for index := range counterCount {
		partition := r.getPartition("counter", index)
		repeatAction(1, 6*interval, func() { r.incrementKeys(partition, "n"); r.readKeys(r.pickProtocol(), partition, "n") })
	}
	repeatAction(8, interval, func() { r.incrementKeys(pickPartition("counter", 4), "n") })
	repeatAction(32, interval, func() { r.readKeys(r.pickProtocol(), pickPartition("counter", 1+rand.N(counterCount)), "n") })
	repeatAction(4, interval, func() { r.sendOrderedBatch(pickPartition("counter", 8)) })
	repeatAction(6, interval, func() { r.incrementKeys(pickPartition("group", groupCount), groupSortKeys...) })
	repeatAction(6, interval, func() { r.readGroup(pickPartition("group", groupCount)) })
	repeatAction(6, interval, func() { r.writeRegister(pickPartition("value", registerCount)) })
	repeatAction(6, interval, func() { r.readKeys(r.pickVersionedProtocol(), pickPartition("value", registerCount), "register") })
	repeatAction(4, interval, func() { r.writePair(rand.N(pairCount)) })
	repeatAction(6, interval, func() { r.readPair(rand.N(pairCount)) })
	repeatAction(8, interval, func() { r.readKeys(r.pickProtocol(), pickPartition("lease", toggleCount), "toggle") })
	repeatAction(2, 500*time.Millisecond, func() { r.incrementKeys(pickPartition("hot", 2), strconv.Itoa(rand.N(hotCounterCount))) })
	// A gateway caches a partition only if it has about a tenth of the calls, so each read repeats the keys.
	hotSortKeys := slices.Repeat([]string{"0", "1", "2", "3", "toggle"}, 4)
	repeatAction(20, interval, func() { r.readKeys(r.pickProtocol(), pickPartition("hot", 2), hotSortKeys...) })
	repeatAction(1, 10*interval, r.probeForeignNamespace)
	repeatAction(6, 2*interval, func() { r.incrementOptimistically(pickPartition("optimistic", 4)) })
	repeatAction(2, interval, func() { r.readGroupWithScript(pickPartition("optimistic", 4)) })
	repeatAction(1, interval, func() { r.readGroup(pickPartition("optimistic", 4)) })
	repeatAction(6, interval, r.incrementWithSharedCommit)
	repeatAction(6, 2*interval, func() { r.pushElement(pickPartition("list", listCount)) })
	repeatAction(2, interval, func() { r.readList(pickPartition("list", listCount), -20) })
	repeatAction(2, interval, func() { r.renewRegister(pickPartition("value", registerCount)) })
	repeatAction(1, 2*interval, func() { r.scanLedgerRange(rand.N(ledgerCount)) })
	repeatAction(1, 20*interval, func() { r.scanLedgerKeys(ctx) })
	for index := range queueCount {
		group.Go(func() { r.runQueue(ctx, r.getPartition("queue", index)) })
	}
	for index := range 2 {
		group.Go(func() { r.incrementWithInitialTTL(ctx, r.getPartition("limiter", index)) })
		group.Go(func() { r.toggleKey(ctx, r.getPartition("hot", index), time.Second) })
	}
	for index := range toggleCount {
		group.Go(func() { r.toggleKey(ctx, r.getPartition("lease", index), 10*interval) })
	}
	for index := range ledgerCount {
		group.Go(func() { r.appendLedgers(ctx, index) })
		repeatAction(1, 2*interval, func() { r.scanLedger(r.getLedger(index, r.ledgerIndexes[index].Load())) })
	}
	group.Wait()
}

func (r *recorder) collectWrittenKeys() map[string]bool {
	keySet := map[string]bool{}
	for _, e := range r.events {
		if e.Kind == kindWrite {
			keySet[e.Key] = true
		}
	}
	return keySet
}

// readBack reads every key after the last write, and then repeats or resolves a sample of the writes.
func (r *recorder) readBack() {
	keySet := r.collectWrittenKeys()
	tasks := make(chan func() bool, len(keySet)+len(r.samples))
	for key := range keySet {
		tasks <- func() bool {
			partition, sortKey, hasSortKey := strings.Cut(key, "/")
			switch {
			case !hasSortKey:
				return r.scanLedger(partition)
			case sortKey == "list":
				return r.readList(partition, 0)
			case sortKey == "profile":
				return r.readProfileInTransaction(partition, profileFieldCount)
			case sortKey == "queue":
				// runQueue has popped every element.
				return true
			}
			_, isRead := r.readKeys(r.sdk, partition, sortKey)
			return isRead
		}
	}
	for _, sample := range r.samples {
		tasks <- func() bool {
			ctx, cancel := context.WithTimeout(context.Background(), 2*time.Second)
			defer cancel()
			promise, send := "lookup", sample.protocol.resolveWrite
			if sample.reply.outcome == applied && rand.N(2) == 0 {
				promise, send = "at-most-once", sample.protocol.sendWrite
			}
			answer := send(ctx, sample.write)
			if answer.outcome == unknown || answer.outcome == refused {
				return false
			}
			r.compareReplies(promise, sample.write, sample.reply, answer)
			return true
		}
	}
	close(tasks)
	runConcurrently(32, func(int) {
		for task := range tasks {
			for !task() {
				if time.Sleep(50 * time.Millisecond); time.Now().After(r.decideUntil) {
					r.addComparison(kindEqual, "service-resumes", "read-back timed out", 0, 1)
					return
				}
			}
		}
	})
}

// sendFlood overloads the cluster with unrecorded batches. A fifth of their gets go to the hot partitions.
func (r *recorder) sendFlood(ctx context.Context, workerCount int) {
	var servedCount, failedCount atomic.Int64
	value := make([]byte, 200)
	runConcurrently(workerCount, func(int) {
		var batch client.Batch
		for ctx.Err() == nil {
			batch.Reset()
			for index := range 100 {
				switch key := (client.Key{Partition: r.getPartition("flood", rand.N(100000))}); {
				case index < 40:
					batch.Put(key, value)
				case index < 80:
					batch.Get(key)
				default:
					batch.Get(client.Key{Partition: r.getPartition("hot", 0), Sort: "0"})
				}
			}
			callContext, cancel := context.WithTimeout(client.WithAction(ctx), time.Second)
			results, _ := r.sdk.db.Do(callContext, &batch)
			if cancel(); results[0].Err == nil {
				servedCount.Add(1)
			} else {
				failedCount.Add(1)
				time.Sleep(rand.N(100 * time.Millisecond))
			}
		}
	})
	fmt.Printf("flood: served_batches=%d failed_batches=%d\n", servedCount.Load(), failedCount.Load())
}
