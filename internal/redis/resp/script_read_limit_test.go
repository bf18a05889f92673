package resp

import (
	"bytes"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/kiwave/kvgate/internal/redis/rediscmd"
	"github.com/kiwave/kvgate/internal/wire"
)

const countFieldsScript = `eval "local count = redis.call('hlen', KEYS[1]) redis.call('incr', KEYS[2]) return count" 2 {t}hash {t}runs`

func newHashFixture(t *testing.T, fieldCount, valueBytes int) (*fixture, *testClient) {
	if testing.Short() {
		t.Skip("large values are slow under the race detector")
	}
	f := newFixture(t, Options{Timeout: time.Minute})
	client := f.dial()
	for index := range fieldCount {
		client.send(encodeCommand("hset", "{t}hash", fmt.Sprintf("%04d", index), strings.Repeat("v", valueBytes)))
		client.expectLines(":1")
	}
	return f, client
}

func TestScriptReadsHashUpToTheLimit(t *testing.T) {
	for _, test := range []struct {
		fieldCount, valueBytes int
		expected               string
	}{{300, 15_000, ":300"}, {295, 28_000, ":295"}, {2, 4_000_000, ":2"}, {570, 15_000, "-ERR the script was not applied"}} {
		_, client := newHashFixture(t, test.fieldCount, test.valueBytes)
		client.exchange(countFieldsScript, test.expected)
	}
}

func TestScriptValidatesRowsOfOmittedPages(t *testing.T) {
	fetchCount := 0
	isLastFetch := func(operation *wire.Operation) bool {
		if bytes.Contains(operation.Value, []byte("kvgate.page")) {
			fetchCount++
		}
		return fetchCount == 4
	}
	for _, matches := range []func(*wire.Operation) bool{isCommit, isLastFetch} {
		for _, field := range []string{"0000", "0299"} {
			f, client := newHashFixture(t, 300, 15_000)
			fetchCount = 0
			f.writeBefore(1, matches, "hdel {t}hash "+field)
			client.exchange(countFieldsScript+";get {t}runs", ":299", "$1", "1")
		}
	}
}

// The field has another value during the last fetch only, so the smaller pages are valid again at the commit.
func TestScriptWithinTheLimitSurvivesARevertedChange(t *testing.T) {
	f, client := newHashFixture(t, 295, 28_000)
	fetchCount := 0
	f.executor.setIntercept(func(operation *wire.Operation) *wire.Result {
		if bytes.Contains(operation.Value, []byte("kvgate.page")) {
			fetchCount++
		}
		if letter, isChanged := map[int]string{4: "w", 5: "v"}[fetchCount]; isChanged {
			command := [][]byte{[]byte("hset"), []byte("{t}hash"), []byte("0000"), bytes.Repeat([]byte(letter), 28_000)}
			program := rediscmd.AppendCommand(rediscmd.AppendProgramHeader(nil, rediscmd.FindCommand(command[0]).GetFlags(command)), command)
			f.executor.applyLocked(&wire.Operation{Type: wire.OpRedisWrite, PartitionKey: rediscmd.GetPartitionKey(command[1]), Value: program})
		}
		return nil
	})
	client.exchange(countFieldsScript+";get {t}runs", ":295", "$1", "1")
}
