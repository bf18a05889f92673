package resp

import (
	"fmt"
	"io"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kiwave/kvgate/internal/admission"
	"github.com/kiwave/kvgate/internal/wire"
)

// failFirstOperation makes the next operation on the partition "data" fail with code.
func (f *fixture) failFirstOperation(code wire.Code) {
	hasFailed := false
	f.executor.setIntercept(func(operation *wire.Operation) *wire.Result {
		if hasFailed || string(operation.PartitionKey) != "data" {
			return nil
		}
		hasFailed = true
		return wire.NewFailure(code, "injected")
	})
}

func TestWriteCannotOvertakeFailureInEarlierPartOfPipeline(t *testing.T) {
	for name, between := range map[string][]string{
		"MGET": {"mget a b"}, "HSCAN": {"hscan a 0"}, "WATCH": {"watch a"}, "KEYS": {"keys *"}, "LOOKUP": {"kvgate.lookup id"},
		"many commands": slices.Repeat([]string{"ping"}, 3*maxPendingCalls), "long command": {"set a " + strings.Repeat("x", 3*baseBufferBytes)},
		// The first read ends exactly after a command.
		"full buffer": {"set a " + strings.Repeat("x", baseBufferBytes-len("select 0\r\nset data 1\r\nset a \r\n"))},
	} {
		for _, test := range []struct {
			prefix, lastKey string
			code            wire.Code
		}{
			{"select 0", "ready", wire.CodeUnavailable}, {"select 0", "ready", wire.CodeOutcomeUnknown},
			{"kvgate.ordering partition", "data", wire.CodeOverloaded}, {"kvgate.action id ordering partition", "data", wire.CodeUnavailable},
		} {
			t.Run(name+"/"+test.prefix, func(t *testing.T) {
				f := newFixture(t, Options{})
				f.failFirstOperation(test.code)
				c := f.dial()
				c.exchange(strings.Join(slices.Concat([]string{test.prefix, "set data 1"}, between, []string{"incr " + test.lastKey, "echo end"}), ";"), "+OK", "-")
				var lines []string
				for !slices.Contains(lines[max(len(lines)-1, 0):], "end") {
					lines = append(lines, c.expectLines("")...)
				}
				if reply := lines[len(lines)-3]; !strings.Contains(reply, "an earlier command") {
					t.Errorf("the last write got %q, expected a refusal", reply)
				}
				c.exchange(test.prefix+";incr "+test.lastKey, "+OK", ":1")
			})
		}
	}
}

func TestWriteThatArrivesBeforeRefusalIsRefused(t *testing.T) {
	for _, prefix := range []string{"select 0", "kvgate.action id"} {
		f := newFixture(t, Options{})
		started, sent := make(chan struct{}), make(chan struct{})
		f.executor.setIntercept(func(operation *wire.Operation) *wire.Result {
			if string(operation.PartitionKey) != "data" {
				return nil
			}
			close(started)
			<-sent
			return wire.NewRefusal(wire.CodeUnavailable, 0, "no leader")
		})
		c := f.dial()
		c.exchange(prefix + ";set data 1")
		<-started
		c.exchange("incr ready")
		waitUntil(t, "the second write has arrived", func() bool {
			f.server.mutex.Lock()
			defer f.server.mutex.Unlock()
			for open := range f.server.sessions {
				return open.continuation.latestInputNumber.Load() == 2 || prefix == "select 0" && hasSocketData(findSocket(open.connection))
			}
			return false
		})
		close(sent)
		c.expectLines("+OK", "-UNAVAILABLE", "-UNAVAILABLE")
		c.exchange("incr ready", ":1")
	}
}

// firstRefusalExecutor refuses its first request, and answers the others with OK.
type firstRefusalExecutor struct {
	queueExecutor
	requestCount atomic.Int64
}

func (e *firstRefusalExecutor) ExecuteIndependent(operations []*wire.Operation, _ time.Duration, _ admission.Decision, results []*wire.Result) []*wire.Result {
	result := &wire.Result{Value: okReply}
	if e.requestCount.Add(1) == 1 {
		result = shedRefusal
	}
	return append(results, slices.Repeat([]*wire.Result{result}, len(operations))...)
}

func (e *firstRefusalExecutor) StartAction(uint64, int32) ActionExecutor {
	return e.ExecuteIndependent
}

func TestRefusalSpansPausesOfSenderButEnds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		server := NewServer(&firstRefusalExecutor{}, Options{})
		defer server.Close()
		c := connectThroughPipe(t, server)
		const gap = maxInputGap / 2
		const commandCount = 2 * int(maxTotalInputGap/gap)
		go func() {
			for index := range commandCount {
				_, _ = fmt.Fprintf(c, "set %d %s\r\n", index, strings.Repeat("x", minSplitBytes))
				time.Sleep(gap)
			}
		}()
		lines := c.expectLines(make([]string, commandCount)...)
		if refusedCount := slices.Index(lines, "+OK"); refusedCount < commandCount/2 || refusedCount > commandCount/2+1 {
			t.Errorf("refused_count=%d, expected about %d", refusedCount, commandCount/2)
		}
		time.Sleep(gap)
	})
}

func TestFailedReadOfSeveralPartitionsRefusesLaterWriteOfItsKeys(t *testing.T) {
	f := newFixture(t, Options{OrdersByPartition: true})
	f.failFirstOperation(wire.CodeUnavailable)
	f.dial().exchange("mget data other;set other 1;set unrelated 1", "-UNAVAILABLE", "-UNAVAILABLE", "+OK")
}

func TestRejectedExecEndsTransaction(t *testing.T) {
	c := newFixture(t, Options{}).dial()
	for _, exec := range []string{
		"exec now", `kvgate.once "" exec`, "kvgate.once " + strings.Repeat("x", wire.MaxRequestIDBytes+1) + " EXEC", "kvgate.once id exec now",
		strings.TrimSuffix(encodeCommand("kvgate.once", strings.Repeat("x", wire.MaxValueBytes+1), "exec"), "\r\n"),
	} {
		c.exchange("multi;incr a;"+exec+";kvgate.action next;get a", "+OK", "+QUEUED", "-EXECABORT Transaction discarded because of: ", "+OK", "$-1")
	}
}

func encodeCommand(arguments ...string) string {
	var encoded strings.Builder
	fmt.Fprintf(&encoded, "*%d\r\n", len(arguments))
	for _, argument := range arguments {
		fmt.Fprintf(&encoded, "$%d\r\n%s\r\n", len(argument), argument)
	}
	return encoded.String()
}

func (c *testClient) send(input string) {
	c.t.Helper()
	_, err := io.WriteString(c, input)
	requireNoError(c.t, err)
}
