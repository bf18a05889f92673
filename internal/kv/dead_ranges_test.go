package kv

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/kiwave/kvgate/internal/wire"
)

const deadRowCount = 5000

func formatFields(value string) string {
	var fields strings.Builder
	for index := range deadRowCount {
		fmt.Fprint(&fields, " ", formatSortKey(index), " ", value)
	}
	return fields.String()
}

// listDeadRowCauses returns ways to leave many dead keys in the hash k, whose one live field is z. Each
// returns the operations that must precede the measured ones in their entry.
func listDeadRowCauses() map[string]func(f *fixture) []*wire.Operation {
	fill, remove := newProgram(0, "hset k"+formatFields("v")+" z v"), newProgram(0, "hdel k"+formatFields(""))
	return map[string]func(f *fixture) []*wire.Operation{
		"deleted":                       func(f *fixture) []*wire.Operation { f.apply(fill); f.apply(remove); return nil },
		"deleted in this entry":         func(f *fixture) []*wire.Operation { f.apply(fill); return []*wire.Operation{remove} },
		"put and deleted in this entry": func(*fixture) []*wire.Operation { return []*wire.Operation{fill, remove} },
		"range deleted": func(f *fixture) []*wire.Operation {
			f.apply(fill)
			f.apply(newProgram(0, "del k", "hset k z v"))
			return nil
		},
		"range deleted in this entry": func(f *fixture) []*wire.Operation {
			f.apply(fill)
			return []*wire.Operation{newProgram(0, "del k", "hset k z v")}
		},
		"expired": func(f *fixture) []*wire.Operation {
			f.apply(fill, newProgram(0, "pexpire k 1"), newPut("k", "z", "v"))
			f.advanceTime(time.Second)
			return nil
		},
		"large values": func(f *fixture) []*wire.Operation {
			f.apply(newProgram(0, "hset k a "+strings.Repeat("v", 1<<20)), newProgram(0, "pexpire k 1"), newPut("k", "z", "v"))
			f.advanceTime(time.Second)
			return nil
		},
		"old versions": func(f *fixture) []*wire.Operation {
			for range deadRowCount / 2 {
				f.apply(newPut("k", "a", "v"), newPut("k", "z", "v"))
				f.apply(newOperation(wire.OpDelete, "k", "a"))
			}
			return nil
		},
	}
}

func TestCommandCostDoesNotGrowWithDeadRows(t *testing.T) {
	if testing.Short() {
		t.Skip("uses one goroutine, and is slow with the race detector")
	}
	const commandCount, maxStepsPerCommand = 300, 2 * minDeadRangeSteps
	repeat := func(commands ...string) []string { return slices.Repeat(commands, commandCount/len(commands)) }
	var additions []string
	for index := range commandCount {
		additions = append(additions, fmt.Sprint("hset k zz", index, " v"))
	}
	scans := generateOperations(commandCount, func(index int) *wire.Operation {
		return withOptions(newOperation(wire.OpScan, "k", ""), &wire.OperationOptions{Reverse: index%2 == 0, ResumeAfter: []byte("key-1"[:5*(1-index%2)])})
	})
	workloads := map[string]func(f *fixture, prefix []*wire.Operation){
		"transaction": func(f *fixture, prefix []*wire.Operation) {
			requireCode(t, f.apply(append(prefix, newProgram(wire.RedisTransaction, additions...))...)[len(prefix)], wire.CodeOK)
		},
		"scans in the log": func(f *fixture, prefix []*wire.Operation) { f.apply(append(prefix, scans...)...) },
		"separate entries": func(f *fixture, prefix []*wire.Operation) {
			f.apply(prefix...)
			for _, command := range repeat("hset k a v", "hlen k", "hdel k a") {
				f.apply(newProgram(0, command))
			}
		},
		"range deletes": func(f *fixture, prefix []*wire.Operation) {
			f.apply(prefix...)
			for range commandCount {
				f.apply(newOperation(wire.OpDeleteRange, "k", ""), newPut("k", "z", "v"))
			}
		},
		"reads": func(f *fixture, prefix []*wire.Operation) {
			f.apply(prefix...)
			for range commandCount / 2 {
				requireReplies(t, f.read(newProgram(0, "hgetall k", "type k")), "%1 $1 z $1 v +hash")
			}
		},
	}
	for cause, prepare := range listDeadRowCauses() {
		for name, run := range workloads {
			f := newUnflushedFixture(t)
			snapshot := f.shard.NewSnapshot()
			prefix := prepare(f)
			before := f.store.CountScanSteps()
			run(f, prefix)
			// A dead key and the version below it may be passed once, by the stored and by the merged cursor.
			if steps, limit := f.store.CountScanSteps()-before, uint64(4*deadRowCount+commandCount*maxStepsPerCommand); steps > limit {
				t.Errorf("%s, %s: step_count=%d, expected at most %d", cause, name, steps, limit)
			}
			snapshot.Close()
			requireNoError(t, f.store.Close())
		}
	}
}

// A commit precedes the end of every read, so no read may publish what it has found.
func TestCommitsVerifyTheDeadRangesOfOutdatedReads(t *testing.T) {
	f := newTombstoneFixture(t)
	readOutdated := func() uint64 {
		call := f.newCalls(newProgram(wire.RedisTransaction, "hlen user", "hlen user", "hlen user"))[0]
		step := readStep{call: &call, state: f.shard.State(), cacheEpoch: f.shard.cache.GetEpoch(call.Hash)}
		f.apply(newPut("user", "z", "v"))
		requireNoError(t, f.shard.buffer.Drain())
		before, rows := f.store.CountScanSteps(), view{db: f.store.db}
		requireNoError(t, rows.closeIterator(rows.executeRead(testNamespaceID, step, &responseBudget{})))
		requireReplies(t, call.Result, "*3 :1 :1 :1")
		return f.store.CountScanSteps() - before
	}
	if steps := readOutdated(); steps > 7*maxScanSkippedRows {
		t.Fatalf("step_count=%d, expected one read to pass each dead key once", steps)
	}
	for range 5 {
		f.apply()
	}
	if steps := readOutdated(); steps > 3*minDeadRangeSteps {
		t.Errorf("step_count=%d after the commits, expected at most %d", steps, 3*minDeadRangeSteps)
	}
}

// Runs of rows are put, deleted and expired, also in transactions that fail. Scans in both directions,
// inside and outside the batch, must return exactly the live ones.
func TestScansOverDeadRangesMatchModel(t *testing.T) {
	if testing.Short() {
		t.Skip("uses one goroutine, and is slow with the race detector")
	}
	const keyCount = 600
	f, random, expiryTimes := newFixture(t), rand.New(rand.NewPCG(1, 0)), map[string]uint64{}
	formatKey := func(index int) string { return fmt.Sprintf("%03d", index) }
	checkScans := func(execute func(*wire.Operation) *wire.Result) {
		t.Helper()
		maps.DeleteFunc(expiryTimes, func(_ string, timeMs uint64) bool { return timeMs != 0 && timeMs <= f.timeMs })
		expected, reverse := slices.Sorted(maps.Keys(expiryTimes)), random.IntN(2) == 0
		if reverse {
			slices.Reverse(expected)
		}
		if actual, _ := scanAllPages(execute, &wire.OperationOptions{Limit: uint32(1 + random.IntN(100)), Reverse: reverse}); !slices.Equal(actual, expected) {
			t.Fatalf("reverse=%t: sort_keys=%v, expected %v", reverse, actual, expected)
		}
		requireReplies(t, execute(newProgram(0, "hlen user")), ":"+strconv.Itoa(len(expected)))
	}
	for range 400 {
		batch, index := f.shard.NewBatch(), f.shard.State().AppliedIndex
		execute := func(operation *wire.Operation) *wire.Result {
			index++
			results, err := batch.Apply(index, 1, f.newCommand(operation), true)
			requireNoError(t, err)
			return results[0][0]
		}
		for range 1 + random.IntN(4) {
			f.timeMs += uint64(random.IntN(2))
			first, length, kind := random.IntN(keyCount), []int{1, 1, 3, 100, 400}[random.IntN(5)], random.IntN(8)
			switch kind {
			case 0:
				prefix := formatKey(first)[:random.IntN(3)]
				execute(newOperation(wire.OpDeleteRange, "user", prefix))
				maps.DeleteFunc(expiryTimes, func(key string, _ uint64) bool { return strings.HasPrefix(key, prefix) })
			case 1:
				requireCode(t, execute(newProgram(wire.RedisTransaction, "del user", "hlen user", "setrange user 4194304 x")), wire.CodeTooLarge)
			}
			for keyIndex := first; kind > 1 && keyIndex < min(first+length, keyCount); keyIndex++ {
				switch key := formatKey(keyIndex); kind {
				case 2, 3:
					expiryTimes[key] = 0
					execute(newPut("user", key, ""))
				case 4:
					expiryTimes[key] = f.timeMs + 2
					execute(withOptions(newPut("user", key, ""), &wire.OperationOptions{TtlMs: 2}))
				default:
					delete(expiryTimes, key)
					execute(newOperation(wire.OpDelete, "user", key))
				}
			}
			if random.IntN(2) == 0 {
				checkScans(execute)
			}
		}
		requireNoError(t, batch.Commit())
		checkScans(f.read)
	}
}

// Each commit moves a block of rows, so every consistent read counts exactly one block.
func TestReadsDuringCommitsSkipNoLiveRow(t *testing.T) {
	const blockSize, blockCount = maxPointDeletions + 1, 3
	f := newFixture(t)
	moveBlock := func(from, to int) {
		operations := []*wire.Operation{newOperation(wire.OpDeleteRange, "user", strconv.Itoa(from))}
		if from%2 == 0 {
			operations = generateOperations(blockSize, func(index int) *wire.Operation { return newOperation(wire.OpDelete, "user", fmt.Sprint(from, index)) })
		}
		f.apply(append(operations, generateOperations(blockSize, func(index int) *wire.Operation { return newPut("user", fmt.Sprint(to, index), "") })...)...)
	}
	moveBlock(blockCount-1, 0)
	var readers sync.WaitGroup
	stopped := make(chan struct{})
	for range 2 {
		readers.Go(func() {
			for calls := f.newCalls(newProgram(0, "hlen user")); !t.Failed(); {
				err := f.store.Read(nil, testNamespaceID, calls, wire.MaxResponseBytes)
				if actual := string(calls[0].Result.Value); err != nil || actual != fmt.Sprintf(":%d\r\n", blockSize) {
					t.Errorf("reply=%q with error=%v, expected %d", actual, err, blockSize)
				}
				select {
				case <-stopped:
					return
				default:
				}
			}
		})
	}
	for step := range 300 {
		moveBlock(step%blockCount, (step+1)%blockCount)
	}
	close(stopped)
	readers.Wait()
}
