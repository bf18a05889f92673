package resp

import (
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kiwave/kvgate/internal/admission"
	"github.com/kiwave/kvgate/internal/wire"
)

const goRedisHandshake = "CLIENT SETINFO LIB-NAME go-redis(,go1.26);CLIENT SETINFO LIB-VER "

// A delayingExecutor answers each round after delay, or with an unknown outcome at its timeout.
type delayingExecutor struct {
	queueExecutor
	delay time.Duration
}

func (e *delayingExecutor) ExecuteIndependent(
	operations []*wire.Operation, timeout time.Duration, _ admission.Decision, results []*wire.Result,
) []*wire.Result {
	time.Sleep(min(e.delay, timeout))
	for _, operation := range operations {
		result := &wire.Result{Value: []byte(":1\r\n")}
		if timeout < e.delay {
			result = wire.NewUnanswered(operation, "timed out")
		}
		results = append(results, result)
	}
	return results
}

func (e *delayingExecutor) StartAction(uint64, int32) ActionExecutor {
	return e.ExecuteIndependent
}

// formatIncrements returns writes whose request IDs give each a round trip of its own.
func formatIncrements(count int) string {
	var commands strings.Builder
	for index := range count {
		fmt.Fprintf(&commands, "KVGATE.ONCE id INCR key%d\r\n", index)
	}
	return commands.String()
}

func TestPipelineEndsBeforeClientTimeout(t *testing.T) {
	const commandCount, delay = 100, 110 * time.Millisecond
	for _, test := range []struct {
		handshake            string
		option               time.Duration
		expectedAppliedCount int
	}{
		{"CLIENT NO-EVICT ON", 0, commandCount},
		{goRedisHandshake + "9.21.0", 0, 17},
		{goRedisHandshake + "9.22.0-beta.1", 0, 28},
		{goRedisHandshake + "9.24.0;KVGATE.ACTION id", 0, 28},
		{goRedisHandshake + "9.24.0;KVGATE.ACTION id TIMEOUT 60000", 0, commandCount},
		{goRedisHandshake + "9.24.0;KVGATE.CLIENTTIMEOUT 0", 0, commandCount},
		{goRedisHandshake + "9.24.0;KVGATE.CLIENTTIMEOUT 10000", time.Second, 55},
		{goRedisHandshake + "9.24.0", NoClientTimeout, commandCount},
		{"CLIENT NO-EVICT ON", 2 * time.Second, 11},
		{"hello 4", 0, 17},
		{"HELLO 4", 0, commandCount},
		{"hello 4;CLIENT SETINFO LIB-NAME ioredis", 0, commandCount},
		{"CLIENT SETINFO LIB-NAME redis-py;CLIENT SETINFO LIB-VER 8.0.0", 0, commandCount},
	} {
		t.Run(test.handshake, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				server := NewServer(&delayingExecutor{delay: delay}, Options{ClientTimeout: test.option})
				defer server.Close()
				c := connectThroughPipe(t, server)
				c.exchange(test.handshake, make([]string, strings.Count(test.handshake, ";")+1)...)
				// Neither an idle time nor an earlier pipeline counts toward the next one.
				for range 2 {
					time.Sleep(time.Second)
					c.send(formatIncrements(commandCount))
					for index := range commandCount {
						if index < test.expectedAppliedCount {
							c.expectLines(":1")
						} else {
							c.expectLines("-UNAVAILABLE")
						}
					}
				}
			})
		})
	}
}

func TestRoundTripEndsBeforeClientTimeout(t *testing.T) {
	for handshake, timeout := range map[string]time.Duration{
		goRedisHandshake + "9.7.3": 3 * time.Second, "CLIENT SETINFO LIB-NAME redis-py;CLIENT SETINFO LIB-VER 8.0.0": 5 * time.Second,
	} {
		synctest.Test(t, func(t *testing.T) {
			server := NewServer(&delayingExecutor{delay: time.Minute}, Options{Timeout: 30 * time.Second})
			defer server.Close()
			c := connectThroughPipe(t, server)
			c.exchange(handshake, "+OK", "+OK")
			requireNoError(t, c.SetReadDeadline(time.Now().Add(timeout)))
			c.exchange("INCR a;INCR b", "-OUTCOMEUNKNOWN", "-UNAVAILABLE")
		})
	}
}

func TestInvalidClientTimeoutFailsLaterCommands(t *testing.T) {
	c := newFixture(t, Options{}).dial()
	c.exchange("KVGATE.CLIENTTIMEOUT 5s;INCR a;KVGATE.CLIENTTIMEOUT 5000;INCR a", `-ERR timeout="5s"`, "-ERR an earlier KVGATE.CLIENTTIMEOUT", "+OK", ":1")
}

func TestScriptRunsWithinClientTimeoutFarBelowTimeout(t *testing.T) {
	c := newFixture(t, Options{Timeout: time.Minute, ClientTimeout: 10 * time.Second}).dial()
	c.exchange(incrementScript+"k", ":1")
}

// The three round trips of a prepared batch share the pipeline's deadline.
func TestPreparedBatchEndsBeforeClientTimeout(t *testing.T) {
	const commandCount, clientTimeout = 100, time.Second
	synctest.Test(t, func(t *testing.T) {
		server := NewServer(&delayingExecutor{delay: 450 * time.Millisecond}, Options{ClientTimeout: clientTimeout})
		defer server.Close()
		c, startedAt := connectThroughPipe(t, server), time.Now()
		c.send(strings.ReplaceAll(formatIncrements(commandCount), "KVGATE.ONCE id ", ""))
		c.expectLines(make([]string, commandCount)...)
		if elapsed := time.Since(startedAt); elapsed >= clientTimeout {
			t.Errorf("the replies took %s, expected less than client_timeout=%s", elapsed, clientTimeout)
		}
	})
}
