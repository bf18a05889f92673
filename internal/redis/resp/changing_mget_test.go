package resp

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kiwave/kvgate/internal/admission"
	"github.com/kiwave/kvgate/internal/wire"
)

// A settlingExecutor takes 10 ms for each request. Every key changes between any two of them until settlesAt.
type settlingExecutor struct {
	queueExecutor
	settlesAt time.Time
}

func (e *settlingExecutor) ExecuteIndependent(operations []*wire.Operation, _ time.Duration, _ admission.Decision, results []*wire.Result) []*wire.Result {
	time.Sleep(10 * time.Millisecond)
	result := &wire.Result{Value: []byte("*1\r\n$7\r\nsettled\r\n"), Version: 1}
	if now := time.Now(); now.Before(e.settlesAt) {
		result = &wire.Result{Value: []byte("*1\r\n$8\r\nchanging\r\n"), Version: uint64(now.UnixNano())}
	}
	return append(results, slices.Repeat([]*wire.Result{result}, len(operations))...)
}

func TestMGetOfChangingKeysUsesItsWholeTimeout(t *testing.T) {
	const timeout = 2 * time.Second
	for changeDuration, expectedLines := range map[time.Duration][]string{
		timeout - 100*time.Millisecond: {"*2", "$7", "settled", "$7", "settled"},
		timeout + 100*time.Millisecond: {"-UNAVAILABLE"},
	} {
		synctest.Test(t, func(t *testing.T) {
			server := NewServer(&settlingExecutor{settlesAt: time.Now().Add(changeDuration)}, Options{Timeout: timeout})
			defer server.Close()
			connectThroughPipe(t, server).exchange("mget a b", expectedLines...)
		})
	}
}

// A touchingExecutor gives every key a new version in each request.
type touchingExecutor struct {
	queueExecutor
	requestCount uint64
	buildResult  func(requestCount uint64) (value string, valueFingerprint uint64)
}

func (e *touchingExecutor) ExecuteIndependent(operations []*wire.Operation, _ time.Duration, _ admission.Decision, results []*wire.Result) []*wire.Result {
	time.Sleep(10 * time.Millisecond)
	e.requestCount++
	value, valueFingerprint := e.buildResult(e.requestCount)
	result := &wire.Result{Value: []byte("*1\r\n$1\r\n" + value + "\r\n"), Version: e.requestCount, ValueFingerprint: valueFingerprint}
	return append(results, slices.Repeat([]*wire.Result{result}, len(operations))...)
}

func TestMGetAcceptsKeysOfWhichOnlyTheTTLChanges(t *testing.T) {
	refusal := []string{"-UNAVAILABLE"}
	for name, test := range map[string]struct {
		buildResult   func(uint64) (string, uint64)
		expectedLines []string
	}{
		"touched":            {func(uint64) (string, uint64) { return "v", 1 }, []string{"*2", "$1", "v", "$1", "v"}},
		"stored again":       {func(count uint64) (string, uint64) { return "v", count }, refusal},
		"other replies":      {func(count uint64) (string, uint64) { return "vw"[count%2:][:1], 1 }, refusal},
		"an earlier release": {func(uint64) (string, uint64) { return "v", 0 }, refusal},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				server := NewServer(&touchingExecutor{buildResult: test.buildResult}, Options{})
				defer server.Close()
				connectThroughPipe(t, server).exchange("mget a b", test.expectedLines...)
			})
		})
	}
}
