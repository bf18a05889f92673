package kv

import (
	"bytes"
	"fmt"
	"runtime"
	"slices"
	"testing"

	"github.com/kiwave/kvgate/internal/redis/rediscmd"
	"github.com/kiwave/kvgate/internal/wire"
)

// The commit is held after its rows are visible to uncached reads, and before it updates the caches.
func TestCachedRedisReadIsNotOlderThanVisibleCommit(t *testing.T) {
	f := newListFixture(t)
	f.apply(newProgram(0, "hset key field old"))
	// A script fetches its rows with this command, which scans without a get before.
	page := newProgram(0, "get key")
	page.Value = rediscmd.AppendCommand(rediscmd.AppendProgramHeader(nil, 0), [][]byte{[]byte("kvgate.page"), nil, []byte("1000")})
	programs := []*wire.Operation{newProgram(0, "hget key field"), newProgram(0, "hgetall key"), page}
	for _, program := range programs {
		for range 3 {
			f.read(program)
		}
		if !f.isReadCached(program) {
			t.Fatalf("setup: program=%q is not cached", program.Value)
		}
	}
	batch := f.shard.NewBatch()
	_, err := batch.Apply(f.shard.State().AppliedIndex+1, 1, f.newCommand(newProgram(0, "hset key field new")), false)
	requireNoError(t, err)
	batch.memory.cacheUpdate.Start(f.shard.cache)
	requireNoError(t, batch.commitChanges())
	for _, program := range programs {
		if replies := f.read(program).Value; !bytes.Contains(replies, []byte("new")) {
			t.Errorf("stale read: program=%q has replies=%q, expected the new value", program.Value, replies)
		}
	}
}

// On several threads, a program nearly always meets a commit in progress, which is a cache miss. On one thread, each
// commit runs whole while the reader is preempted, which is nearly always between two of its rows.
func TestCachedRedisReadSeesWholeCommits(t *testing.T) {
	const commitCount, readCount = 30, 2000
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	f := newListFixture(t)
	f.apply(newProgram(0, "set key 100"))
	program := newProgram(wire.RedisTransaction, slices.Repeat([]string{"get key"}, readCount)...)
	if f.read(program); !f.isReadCached(program) {
		t.Fatal("setup: the program is not cached")
	}
	reader := *f
	stop, done := make(chan struct{}), make(chan struct{})
	go func() {
		defer close(done)
		for {
			select {
			case <-stop:
				return
			default:
			}
			replies := reader.read(program).Value
			if last := replies[len(replies)-len("$3\r\n100\r\n"):]; bytes.Count(replies, last) != readCount {
				t.Errorf("torn read: %d of %d replies of one transaction are %q", bytes.Count(replies, last), readCount, last)
				return
			}
		}
	}()
	for index := range commitCount {
		runtime.Gosched()
		f.apply(newProgram(0, fmt.Sprint("set key ", 101+index)))
	}
	close(stop)
	<-done
}
