package main

import (
	"context"
	"math/rand/v2"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

const listCount, queueCount = 4, 3

func (r *recorder) pickListProtocol() protocol {
	return pickRandom([]protocol{r.redis, r.redis, scriptProtocol{r.redis}})
}

// pushElement appends a unique element. Its order is the length that RPUSH returns.
func (r *recorder) pushElement(partition string) {
	w := write{operation: "push", partition: partition, sortKeys: []string{"list"}, value: strconv.Itoa(rand.Int())}
	result, _ := r.executeWrite(r.pickListProtocol(), w)
	if result.Outcome == applied {
		result.Detail = w.value
	}
	r.addEvent(result)
}

// readList records the length of a list, and its elements from startIndex to the end.
func (r *recorder) readList(partition string, startIndex int) bool {
	ctx, cancel := newCallContext()
	defer cancel()
	start := r.getOffset()
	answer := convertRedisReply(r.redis.sendPipeline(ctx, []any{"MULTI"}, []any{"LLEN", partition}, []any{"LRANGE", partition, startIndex, -1}, []any{"EXEC"})[3])
	if answer.outcome != applied {
		return false
	}
	result := event{Kind: kindRead, Key: partition + "/list", Protocol: "list", Start: start, End: r.getOffset(), Order: parseOrder(answer.rows[0].value)}
	for _, element := range answer.rows[1:] {
		result.Values, result.Detail = append(result.Values, parseOrder(element.value)), element.value
	}
	expectedCount := result.Order
	if startIndex < 0 {
		expectedCount = min(expectedCount, int64(-startIndex))
	}
	r.addEvent(result)
	r.addComparison(kindEqual, "list", partition, expectedCount, int64(len(result.Values)))
	return true
}

// runQueue pushes 1, 2, 3 and so on while two consumers pop, so the popped elements must behave like a counter's values.
func (r *recorder) runQueue(ctx context.Context, partition string) {
	var pushCount, popCount atomic.Int64
	popElement := func() (isEmpty bool) {
		result, answer := r.executeWrite(r.pickListProtocol(), write{operation: "pop", partition: partition, sortKeys: []string{"queue"}})
		if answer.outcome == applied {
			if !answer.rows[0].exists {
				return true
			}
			popCount.Add(1)
		}
		r.addEvent(result)
		return false
	}
	var consumers sync.WaitGroup
	for range 2 {
		consumers.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(rand.N(80 * time.Millisecond)) {
				popElement()
			}
		})
	}
	for ; ctx.Err() == nil; time.Sleep(rand.N(40 * time.Millisecond)) {
		w := write{operation: "push", partition: partition, sortKeys: []string{"queue"}, value: strconv.FormatInt(pushCount.Load()+1, 10)}
		if result, _ := r.executeWrite(r.pickListProtocol(), w); result.Outcome == applied {
			pushCount.Add(1)
		} else {
			r.addEvent(result)
		}
	}
	consumers.Wait()
	for isEmpty := false; !isEmpty && time.Now().Before(r.decideUntil); {
		isEmpty = popElement()
	}
	r.addComparison(kindEqual, "queue", partition, pushCount.Load(), popCount.Load())
}

// scanLedgerKeys requires one complete SCAN to return every ledger that was finished before it.
func (r *recorder) scanLedgerKeys(ctx context.Context) {
	missingKeys, sidecar := map[string]bool{}, pickRandom(r.redis.sidecars)
	for writerIndex := range ledgerCount {
		for ledgerIndex := range r.ledgerIndexes[writerIndex].Load() {
			missingKeys[r.getLedger(writerIndex, ledgerIndex)] = true
		}
	}
	for cursor, hasKeys := uint64(0), len(missingKeys) > 0; hasKeys && ctx.Err() == nil; time.Sleep(20 * time.Millisecond) {
		keys, nextCursor, err := sidecar.Scan(ctx, cursor, r.prefix+":ledger:*", 500+rand.Int64N(3000)).Result()
		if err != nil && strings.HasPrefix(err.Error(), "ERR") {
			// A restarted sidecar rejects a cursor that points inside a partition.
			return
		} else if err != nil {
			continue
		}
		for _, key := range keys {
			delete(missingKeys, key)
		}
		if cursor = nextCursor; cursor == 0 {
			r.addComparison(kindEqual, "key-listing", r.prefix, 0, int64(len(missingKeys)))
			return
		}
	}
}
