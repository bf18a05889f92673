package resp

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/kiwave/kvgate/internal/admission"
	"github.com/kiwave/kvgate/internal/wire"
)

func TestPipelineIsOneRequestWithOneOperationPerPartition(t *testing.T) {
	f := newFixture(t, Options{OrdersByPartition: true})
	f.dial().exchange("incr a;incr b;ping;incr a;set {c}1 x;get {c}1;select 0;get a", ":1", ":1", "+PONG", ":2", "+OK", "$1", "x", "+OK", "$1", "2")
	if f.executor.setIntercept(nil); !slices.Equal(f.executor.roundSizes, []int{3}) {
		t.Errorf("round_sizes=%v, expected [3]", f.executor.roundSizes)
	}
}

// The values grow past what a record keeps, so programs also stop early.
func TestPipelineKeepsOrderWhenOperationsAreSkipped(t *testing.T) {
	checkOrderWhenOperationsAreSkipped(t, Options{})
	checkOrderWhenOperationsAreSkipped(t, Options{OrdersByPartition: true})
}

func checkOrderWhenOperationsAreSkipped(t *testing.T, options Options) {
	f := newFixture(t, options)
	skips, random := rand.New(rand.NewPCG(1, 0)), rand.New(rand.NewPCG(2, 0))
	f.executor.setIntercept(func(*wire.Operation) *wire.Result {
		if skips.IntN(3) == 0 {
			return &wire.Result{Code: wire.CodeResponseFull}
		}
		return nil
	})
	var commands, expected []string
	values := map[string]string{}
	for index := range 2000 {
		key := fmt.Sprint("key", random.IntN(5))
		if values[key] != "" && random.IntN(3) == 0 {
			commands, expected = append(commands, "get "+key), append(expected, "$", values[key]+"\r")
			continue
		}
		command := fmt.Sprintf("append %s %020d", key, index)
		if values[key] += fmt.Sprintf("%020d", index); random.IntN(20) == 0 {
			command = fmt.Sprintf("kvgate.once id%d %s", index, command)
		}
		commands, expected = append(commands, command), append(expected, ":"+strconv.Itoa(len(values[key]))+"\r")
	}
	f.dial().exchange(strings.Join(commands, ";"), expected...)
}

func TestRefusalCoversTheRestOfItsPartitionOnly(t *testing.T) {
	f := newFixture(t, Options{OrdersByPartition: true})
	f.executor.setIntercept(func(operation *wire.Operation) *wire.Result {
		if string(operation.RequestId) == "refused" {
			return wire.NewRefusal(wire.CodeOverloaded, 40*time.Millisecond, "busy\r\n+OK")
		}
		return nil
	})
	c := f.dial()
	c.exchange("kvgate.once refused incr a;incr a;incr b", "-OVERLOADED retry_after_ms=40 not applied: busy  +OK", "-OVERLOADED", ":1")
	c.exchange("get a", "$-1")
}

func TestUnknownWriteCannotOvertakeALaterCommand(t *testing.T) {
	f := newFixture(t, Options{})
	var delayed *wire.Operation
	f.executor.setIntercept(func(operation *wire.Operation) *wire.Result {
		if delayed == nil {
			delayed = operation.CloneVT()
		}
		return wire.NewUnanswered(operation, "no answer")
	})
	c := f.dial()
	lines := c.exchange("get a;set a old", "-TIMEOUT", "-OUTCOMEUNKNOWN request_id=kv1_")
	fields := strings.Fields(lines[1])
	if fields[2] != "index=1" {
		t.Errorf("error=%q, expected index=1", lines[1])
	}
	c.exchange("set a new", "-UNAVAILABLE")
	f.executor.setIntercept(nil)
	c.exchange("set a new", "+OK")
	if result := f.executor.ExecuteIndependent([]*wire.Operation{delayed}, 0, admission.Decision{}, nil)[0]; result.Code != wire.CodeRequestFenced {
		t.Errorf("the delayed write got %v, expected a fence", result)
	}
	c.exchange("get a;kvgate.lookup "+strings.TrimPrefix(fields[1], "request_id=")+" a",
		"$3", "new", "*6", "$", "outcome", "$", "not_applied", "$", "final", ":1", "$", "replies", "*0")
}

func TestRequestID(t *testing.T) {
	f := newFixture(t, Options{})
	f.executor.setIntercept(func(operation *wire.Operation) *wire.Result { return wire.NewUnanswered(operation, "no answer") })
	c := f.dial()
	c.exchange("kvgate.once id incr a", "-OUTCOMEUNKNOWN request_id=id index=0")
	f.executor.setIntercept(nil)
	c.exchange("kvgate.once id incr a;KVGATE.ONCE id INCR a;kvgate.once id decr a", ":1", ":1", "-IDCONFLICT")
	for range 2 {
		c.exchange("multi;incr a;ping;kvgate.once second exec", "+OK", "+QUEUED", "+QUEUED", "*2", ":2", "+PONG")
	}
	c.exchange("kvgate.resolve third a;kvgate.once third incr a", "*6", "$", "outcome", "$", "not_applied", "$", "final", ":1", "$", "replies", "*0", "-FENCED")
	c.exchange(`kvgate.once id get a;kvgate.once "" incr a;kvgate.once id del a b`, "-ERR KVGATE.ONCE needs a write", "-ERR request_id is 0 bytes", "-CROSSSLOT")
	c.exchange(`kvgate.once id ZADD a 1 b;kvgate.once id ping`, "-ERR unknown command 'zadd'", "-ERR KVGATE.ONCE needs a write")
}

func TestWritesAcrossPartitions(t *testing.T) {
	f := newFixture(t, Options{})
	c := f.dial()
	c.exchange("mset a 1 b 2;del a b;multi;set a 1;set b 2;exec;get a", "-CROSSSLOT", "-CROSSSLOT", "+OK", "+QUEUED", "-CROSSSLOT", "-EXECABORT", "$-1")
	c.exchange("kvgate.crosspartition split;mset a 1 b 2;msetnx c 1 d 2;exists a b a c", "+OK", "+OK", "-CROSSSLOT", ":3")
	f.executor.setIntercept(func(operation *wire.Operation) *wire.Result {
		if string(operation.PartitionKey) == "a" {
			return wire.NewRefusal(wire.CodeUnavailable, 0, "no leader")
		}
		return nil
	})
	c.exchange("del a b;set c 1", "-PARTIAL the command failed in 1 of 2", "-UNAVAILABLE")
	c.exchange("get b;get c;mget b a", "$-1", "$-1", "-UNAVAILABLE")
}

// A token moves around a ring between the reads of one MGET: the next key is created before the current
// one is deleted. Independent reads could find no token, and so could two equal ones.
func TestMGetAcrossPartitionsIsAtomic(t *testing.T) {
	const keyCount = 3
	f := newFixture(t, Options{})
	c, random, position := f.dial(), rand.New(rand.NewPCG(1, 0)), 0
	c.exchange("set 0 token", "+OK")
	f.executor.setIntercept(func(*wire.Operation) *wire.Result {
		for random.IntN(2) == 0 {
			current, next := strconv.Itoa(position), strconv.Itoa((position+1)%keyCount)
			f.executor.applyLocked(&wire.Operation{Type: wire.OpPut, PartitionKey: []byte(next), Value: []byte("token")})
			f.executor.applyLocked(&wire.Operation{Type: wire.OpDelete, PartitionKey: []byte(current)})
			position = (position + 1) % keyCount
		}
		return nil
	})
	snapshotCount := 0
	for range 500 {
		if strings.HasPrefix(c.exchange("mget 0 1 2", "")[0], "-UNAVAILABLE") {
			continue
		}
		tokenCount := 0
		for range keyCount {
			if c.expectLines("$")[0] != "$-1" {
				tokenCount += len(c.expectLines("token"))
			}
		}
		if snapshotCount++; tokenCount != 1 {
			t.Fatalf("token_count=%d, expected 1", tokenCount)
		}
	}
	if snapshotCount < 100 {
		t.Errorf("snapshot_count=%d, expected at least 100", snapshotCount)
	}
}

func TestMGetToleratesOneHotPartition(t *testing.T) {
	f := newFixture(t, Options{})
	readCount := uint64(0)
	f.executor.setIntercept(func(operation *wire.Operation) *wire.Result {
		if operation.PartitionKey[0] != 'h' {
			return &wire.Result{Value: []byte("*1\r\n_\r\n"), Version: 1}
		}
		readCount++
		return &wire.Result{Value: fmt.Appendf(nil, "*1\r\n$1\r\n%d\r\n", readCount%10), Version: readCount}
	})
	// Only the second of the three reads lies within the time for which the other key is known.
	f.dial().exchange("mget hot cold;mget hot1 hot2", "*2", "$1", "2", "$-1", "-UNAVAILABLE")
}

func TestHScanCursorBelongsToItsKey(t *testing.T) {
	c := newFixture(t, Options{}).dial()
	cursor := c.exchange("hset {t}h a 1 b 2;set {t}hh x;hscan {t}h 0 count 1", ":2", "+OK", "*2", "$", "", "*2", "$", "a", "$", "1")[4]
	c.exchange("hscan {t}h "+cursor+" novalues;hscan {t}hh "+cursor+";hscan {t}h 5", "*2", "$1", "0", "*1", "$1", "b", "-ERR invalid cursor", "-ERR invalid cursor")
}
