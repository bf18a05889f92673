package main

import (
	"context"
	cryptorand "crypto/rand"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/kiwave/kvgate/client"
)

const userCount, userKeyCount, guardCount = 3000, 8, 4

var (
	bulkPartitionCount = flag.Int("bulk-partitions", 500, "partitions of the large values")
	bulkWorkerCount    = flag.Int("bulk-workers", 8, "writers of large values, each of up to 2 MiB/s")
	idleAfter          = flag.Duration("idle-after", time.Hour, "time after which only large values are written")
)

type actionCall struct {
	key        client.Key
	operation  string
	result     client.Result
	start, end time.Duration
}

// sendAction sends gets, increments and scans of many partitions as single calls, an ordered or an unordered batch.
func (r *recorder) sendAction() {
	calls, hasWrites := make([]actionCall, 10+rand.N(60)), rand.N(2) == 0
	for index := range calls {
		calls[index].key = client.Key{Partition: r.getPartition("user", rand.N(1+rand.N(pickRandom([]int{4, 60, userCount})))), Sort: strconv.Itoa(rand.N(userKeyCount))}
		if draw := rand.N(30); draw == 0 {
			calls[index].operation = "scan"
		} else if hasWrites && draw < 8 {
			calls[index].operation = "increment"
		}
	}
	ctx, cancel := newCallContext()
	defer cancel()
	style := pickRandom([]string{"single", "single", "ordered", "unordered"})
	if style == "single" {
		runConcurrently(len(calls), func(index int) {
			call, callContext := &calls[index], ctx
			if rand.N(20) == 0 {
				var cancelCall context.CancelFunc
				callContext, cancelCall = context.WithCancel(ctx)
				time.AfterFunc(rand.N(3*time.Millisecond), cancelCall)
			}
			call.start = r.getOffset()
			switch call.operation {
			case "scan":
				page, err := r.sdk.db.ScanPage(callContext, call.key.Partition, client.ScanOptions{Limit: 20})
				call.result = client.Result{Items: page.Items, NextCursor: page.NextCursor, Err: err}
			case "increment":
				value, version, err := r.sdk.db.Increment(callContext, call.key, 1)
				call.result = client.Result{Value: strconv.AppendInt(nil, value, 10), Version: version, Err: err}
			default:
				item, err := r.sdk.db.Get(callContext, call.key)
				call.result = client.Result{Value: item.Value, Version: item.Version, Err: err}
			}
			call.end = r.getOffset()
		})
	} else {
		batch := client.Batch{Unordered: style == "unordered"}
		for _, call := range calls {
			switch call.operation {
			case "scan":
				batch.ScanPage(call.key.Partition, client.ScanOptions{Limit: 20})
			case "increment":
				batch.Increment(call.key, 1)
			default:
				batch.Get(call.key)
			}
		}
		start := r.getOffset()
		results, _ := r.sdk.db.Do(ctx, &batch)
		end := r.getOffset()
		for index := range calls {
			calls[index].result, calls[index].start, calls[index].end = results[index], start, end
		}
	}
	r.addEvent(event{Kind: "action", Protocol: style})
	// The results are parsed later, so that a reuse of their memory shows.
	time.Sleep(5 * time.Millisecond)
	for _, call := range calls {
		result, prefix := call.result, call.key.Partition+"/"
		switch {
		case call.operation == "increment":
			w, answer := write{operation: "increment", partition: call.key.Partition, sortKeys: []string{call.key.Sort}}, newAppliedReply([]client.Result{result})
			if callError, isError := errors.AsType[*client.Error](result.Err); isError {
				w.requestID, answer = callError.RequestID, reply{outcome: classifySDKError(callError), detail: callError.Error()}
			}
			if answer.outcome == unknown {
				answer = r.decideWrite(r.sdk, w, false)
				call.end = r.getOffset()
			}
			recorded := r.newWriteEvent(r.sdk, w, call.start, answer)
			recorded.End = call.end
			r.addEvent(recorded)
		case call.operation == "scan" && result.Err == nil && result.NextCursor == "":
			rows := make([]row, userKeyCount)
			for _, item := range result.Items {
				rows[parseOrder(item.SortKey)] = row{item.SortKey, string(item.Value), item.Version, true}
			}
			for index, item := range rows {
				r.addRead(r.sdk, prefix+strconv.Itoa(index), call.start, call.end, item)
			}
		case call.operation == "" && (result.Err == nil || errors.Is(result.Err, client.ErrNotFound)):
			r.addRead(r.sdk, prefix+call.key.Sort, call.start, call.end, convertResult(result))
		}
	}
}

func (r *recorder) pickBulkKey() (partition, sortKey string) {
	index := rand.N(4000)
	return r.getPartition("bulk", index%*bulkPartitionCount), strconv.Itoa(index) + "/register"
}

func (r *recorder) writeBulkValue() {
	partition, sortKey := r.pickBulkKey()
	value := make([]byte, 1024+rand.N(80<<10))
	cryptorand.Read(value)
	w := write{operation: "put", partition: partition, sortKeys: []string{sortKey}, value: fmt.Sprintf("%040d%s", rand.Int(), value)}
	result, _ := r.executeWrite(r.sdk, w)
	if result.Outcome == applied {
		result.Order, result.Detail, result.Values = int64(result.Version), summarizeValue(w.value), []int64{int64(len(w.value))}
	}
	r.addEvent(result)
}

// setString puts value in the empty sort key of partition, or deletes that key if value is empty.
func (r *recorder) setString(ctx context.Context, partition, value string) bool {
	w := write{operation: "put", partition: partition, sortKeys: []string{""}, value: value}
	if value == "" {
		w.operation = "delete"
	}
	for ctx.Err() == nil {
		if result, _ := r.executeWrite(r.sdk, w); result.Outcome == applied || result.Outcome == unknown {
			return result.Outcome == applied
		}
	}
	return false
}

// writeGuardedKeys keeps "left" or "right" present at all times, and both while "guard" is even.
func (r *recorder) writeGuardedKeys(ctx context.Context, index int) {
	guard, left, right := r.getPartition("guard", index), r.getPartition("left", index), r.getPartition("right", index)
	for order := 2; ; order += 2 {
		even, odd := strconv.Itoa(order), strconv.Itoa(order+1)
		for _, step := range [][2]string{{left, even}, {right, even}, {guard, even}, {guard, odd}, {right, ""}, {right, odd}, {left, ""}} {
			if !r.setString(ctx, step[0], step[1]) {
				return
			}
			if rand.N(3) == 0 {
				time.Sleep(rand.N(time.Duration(1+index*index*10) * time.Millisecond))
			}
		}
	}
}

func (r *recorder) readGuardedKeys(index int) {
	guard, left, right := r.getPartition("guard", index), r.getPartition("left", index), r.getPartition("right", index)
	ctx, cancel := context.WithTimeout(context.Background(), 3*time.Second)
	defer cancel()
	commands := [][]any{{"MGET", guard, left, right, guard}}
	if rand.N(2) == 0 {
		commands = [][]any{{"GET", guard}, {"GET", left}, {"GET", right}, {"GET", guard}}
	}
	var values []int64
	for _, command := range r.redis.sendPipeline(ctx, commands...) {
		for _, item := range convertRedisReply(command).rows {
			values = append(values, parseOrder(item.value))
		}
	}
	if len(values) != 4 || values[0] == 0 {
		time.Sleep(10 * time.Millisecond)
		return
	}
	r.addComparison(kindAscending, "guarded-pipeline", guard, values[0], values[3])
	if values[0] == values[3] && values[0]%2 == 0 {
		r.addComparison(kindEqual, "guarded-pipeline", guard, values...)
	}
	if len(commands) == 1 {
		r.addComparison(kindAscending, "atomic-mget", guard, values[0]-1, max(values[1], values[2]), values[0]+1)
	}
}

// readUsers reads several hashes in one Redis pipeline.
func (r *recorder) readUsers() {
	var commands [][]any
	for range 2 + rand.N(8) {
		commands = append(commands, []any{"HGET", r.getPartition("user", rand.N(1+rand.N(100))), strconv.Itoa(rand.N(userKeyCount))})
	}
	ctx, cancel := context.WithTimeout(context.Background(), 3*time.Second)
	defer cancel()
	start := r.getOffset()
	replies := r.redis.sendPipeline(ctx, commands...)
	end := r.getOffset()
	for index, command := range replies {
		if answer := convertRedisReply(command); answer.outcome == applied {
			r.addRead(r.redis, fmt.Sprint(commands[index][1], "/", commands[index][2]), start, end, answer.rows[0])
		}
	}
}

func (r *recorder) runWideWorkload(bulkContext context.Context) {
	ctx, cancel := context.WithTimeout(bulkContext, *idleAfter)
	defer cancel()
	var group sync.WaitGroup
	repeatAction := func(ctx context.Context, workerCount int, interval time.Duration, action func()) {
		for range workerCount {
			group.Go(func() {
				for ; ctx.Err() == nil; time.Sleep(rand.N(2 * interval)) {
					action()
				}
			})
		}
	}
	group.Go(func() { r.runWorkload(ctx) })
	repeatAction(ctx, 12, 30*time.Millisecond, r.sendAction)
	repeatAction(ctx, 4, 10*time.Millisecond, r.readUsers)
	repeatAction(ctx, 8, 4*time.Millisecond, func() { r.readGuardedKeys(rand.N(guardCount)) })
	repeatAction(ctx, 6, 10*time.Millisecond, r.readProfilesInPipeline)
	repeatAction(ctx, 4, 10*time.Millisecond, func() {
		r.readProfileInTransaction(r.getProfile(pickProfileIndex(profileCount)), 2+rand.N(1+rand.N(50)))
	})
	for index := range profileWriterCount {
		pickIndex := func() int { return pickProfileIndex(profileCount/profileWriterCount)*profileWriterCount + index }
		group.Go(func() { r.writeProfiles(ctx, 20*time.Millisecond, pickIndex) })
	}
	for index := range busyProfileCount {
		group.Go(func() { r.writeProfiles(ctx, time.Millisecond, func() int { return profileCount + index }) })
		repeatAction(ctx, 2, 10*time.Millisecond, func() { r.readProfileInTransaction(r.getProfile(profileCount+index), busyCommandCount) })
	}
	repeatAction(bulkContext, *bulkWorkerCount, 20*time.Millisecond, r.writeBulkValue)
	repeatAction(bulkContext, 2, 20*time.Millisecond, func() { partition, sortKey := r.pickBulkKey(); r.readKeys(r.sdk, partition, sortKey) })
	for index := range guardCount {
		group.Go(func() { r.writeGuardedKeys(ctx, index) })
	}
	group.Wait()
}

// printRefusals prints the written volume, and the count and latency of refused writes by protocol and cause.
func printRefusals(events []event) {
	latencies, byteCount := map[string][]time.Duration{}, int64(0)
	for _, e := range events {
		if e.Outcome == applied && len(e.Values) == 1 {
			byteCount += e.Values[0]
		} else if e.Outcome == refused {
			name := e.Protocol + " other"
			if strings.Contains(strings.ToLower(e.Detail), "overloaded") {
				name = e.Protocol + " overloaded"
			}
			latencies[name] = append(latencies[name], e.End-e.Start)
		}
	}
	fmt.Printf("large_value_mib=%d hintless_refusals_of_ended_contexts=%d\n", byteCount>>20, hintlessCount.Load())
	for name, values := range latencies {
		slices.Sort(values)
		fmt.Printf("refusals %s: count=%d p50=%v p99=%v\n", name, len(values), values[len(values)/2], values[len(values)*99/100])
	}
}
