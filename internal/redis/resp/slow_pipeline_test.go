package resp

import (
	"bytes"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kiwave/kvgate/internal/admission"
	"github.com/kiwave/kvgate/internal/wire"
)

const (
	slowRoundTripTime = DefaultTimeout / 4
	slowCommandCount  = 40
)

// slowExecutor takes slowRoundTripTime for each round. Keys that start with "changing" have a new version in each.
type slowExecutor struct {
	queueExecutor
	roundCount atomic.Uint64
}

func (e *slowExecutor) ExecuteIndependent(operations []*wire.Operation, _ time.Duration, _ admission.Decision, results []*wire.Result) []*wire.Result {
	roundNumber := e.roundCount.Add(1)
	time.Sleep(slowRoundTripTime)
	for _, operation := range operations {
		result := &wire.Result{Value: []byte("*1\r\n:1\r\n"), Version: 1}
		if bytes.HasPrefix(operation.PartitionKey, []byte("changing")) {
			result.Version = roundNumber
		}
		results = append(results, result)
	}
	return results
}

func (e *slowExecutor) StartAction(uint64, int32) ActionExecutor {
	return e.ExecuteIndependent
}

// runWithSlowPipelines sends, for each kind of command, a write, slowCommandCount such commands and "ECHO end".
func runWithSlowPipelines(t *testing.T, run func(*testing.T, *slowExecutor, *Server, *testClient)) {
	for _, format := range []string{
		"KVGATE.ONCE id INCR key%d", "GET changing%d", "MGET a%d b", "WATCH {a}%d\r\nUNWATCH", "KEYS %d", "SCAN 0 MATCH %d", "HSCAN key%d 0",
		"KVGATE.LOOKUP id%d key", "KVGATE.RESOLVE id%d key",
	} {
		for _, prefix := range []string{"", "KVGATE.ACTION id\r\n"} {
			t.Run(prefix+format, func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					executor := &slowExecutor{}
					server := NewServer(executor, Options{})
					defer server.Close()
					var commands strings.Builder
					for index := range slowCommandCount {
						fmt.Fprintf(&commands, format+"\r\n", index)
					}
					c := connectThroughPipe(t, server)
					c.send(prefix + "INCR counter\r\n" + commands.String() + "ECHO end\r\n")
					run(t, executor, server, c)
				})
			})
		}
	}
}

// readUntilEnd fails if one read takes longer than DefaultTimeout.
func (c *testClient) readUntilEnd() {
	c.t.Helper()
	for line := ""; line != "end"; line = c.expectLines("")[0] {
		_ = c.SetReadDeadline(time.Now().Add(DefaultTimeout)) // This fails once the sidecar has closed, but replies can remain buffered.
	}
}

func TestSlowPipelineSendsRepliesWithinTimeout(t *testing.T) {
	runWithSlowPipelines(t, func(t *testing.T, executor *slowExecutor, _ *Server, c *testClient) {
		if c.readUntilEnd(); executor.roundCount.Load() < slowCommandCount {
			t.Errorf("round_count=%d, expected at least %d", executor.roundCount.Load(), slowCommandCount)
		}
	})
}

func TestSlowPipelineOfClosedConnectionStops(t *testing.T) {
	runWithSlowPipelines(t, func(t *testing.T, executor *slowExecutor, _ *Server, c *testClient) {
		requireNoError(t, c.Close())
		if time.Sleep(time.Minute); executor.roundCount.Load() > 4 {
			t.Errorf("round_count=%d, expected at most 4", executor.roundCount.Load())
		}
	})
}

func TestShutdownRefusesRestOfSlowPipeline(t *testing.T) {
	runWithSlowPipelines(t, func(t *testing.T, _ *slowExecutor, server *Server, c *testClient) {
		synctest.Wait()
		stopped, startedAt := make(chan error, 1), time.Now()
		go func() { stopped <- server.Shutdown(t.Context()) }()
		if c.readUntilEnd(); time.Since(startedAt) > drainTimeout+slowRoundTripTime {
			t.Errorf("the last reply took %s, expected at most %s", time.Since(startedAt), drainTimeout+slowRoundTripTime)
		}
		requireNoError(t, <-stopped)
	})
}
