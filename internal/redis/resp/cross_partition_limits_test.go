package resp

import (
	"slices"
	"strconv"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kiwave/kvgate/internal/admission"
	"github.com/kiwave/kvgate/internal/wire"
)

func encodeMGet(keyCount int) string {
	arguments := []string{"mget"}
	for index := range keyCount {
		arguments = append(arguments, "key"+strconv.Itoa(index))
	}
	return encodeCommand(arguments...)
}

func TestMGetTakesKeysUpToArgumentLimit(t *testing.T) {
	if testing.Short() {
		t.Skip("reads 65,535 partitions twice")
	}
	const keyCount = wire.MaxRedisArguments - 1
	c := newFixture(t, Options{}).dial()
	c.exchange("set key"+strconv.Itoa(keyCount-1)+" last", "+OK")
	c.send(encodeMGet(keyCount))
	c.expectLines(slices.Concat([]string{"*65535"}, slices.Repeat([]string{"$-1"}, keyCount-1), []string{"$4", "last"})...)
}

// A changingExecutor takes a second for each request, and finds every key changed.
type changingExecutor struct{ queueExecutor }

func (*changingExecutor) ExecuteIndependent(operations []*wire.Operation, _ time.Duration, _ admission.Decision, results []*wire.Result) []*wire.Result {
	time.Sleep(time.Second)
	return append(results, slices.Repeat([]*wire.Result{{Value: []byte("*1\r\n_\r\n")}}, len(operations))...)
}

func TestMGetOfChangingKeysEndsSoonAfterTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		server := NewServer(&changingExecutor{}, Options{})
		defer server.Close()
		c, startedAt := connectThroughPipe(t, server), time.Now()
		c.exchange("mget a b", "-UNAVAILABLE")
		if elapsed := time.Since(startedAt); elapsed != minSnapshotReads*time.Second {
			t.Errorf("elapsed=%s, expected %d reads", elapsed, minSnapshotReads)
		}
	})
}

func TestLongMGetWaitsForMemory(t *testing.T) {
	f := newFixture(t, Options{Timeout: 50 * time.Millisecond})
	c := f.dial()
	requireNoError(t, f.server.splitMemory.Acquire(t.Context(), maxSplitBytes))
	c.exchange("mget a b", "*2", "$-1", "$-1")
	c.send(encodeMGet(unchargedArgumentCount) + "set key0 1\r\n")
	c.expectLines("-OVERLOADED", "-OVERLOADED")
	f.server.splitMemory.Release(maxSplitBytes)
	c = f.dial()
	c.send(encodeMGet(unchargedArgumentCount))
	c.expectLines("*256", "$-1")
	waitUntil(t, "the memory is released", func() bool { return f.server.splitMemory.TryAcquire(maxSplitBytes) })
}
