package redis

import (
	"errors"
	"net/url"
	"slices"
	"strconv"
	"testing"

	"github.com/kiwave/kvgate/internal/backup/redisimport"
)

// The eviction leaves the source half empty.
func testLargeKeyEviction(t *testing.T, f importFixture) {
	f.writeSource(t, []string{"setrange", "page:1", "3000000", "x"}, []string{"setrange", "page:2", "3000000", "x"})
	maxBytes := strconv.Itoa(f.readSourceStatistic(t, "used_memory") - 1<<19)
	f.writeSource(t, []string{"config", "set", "maxmemory", maxBytes, "maxmemory-policy", "allkeys-lru", "lazyfree-lazy-eviction", "no"}, []string{"ping"})
	f.requireImport(t, 2, "may have evicted keys for the first connection", f.sourceAddress)
	f.writeSource(t, []string{"config", "resetstat"})
	f.requireImport(t, 0, "Copied 1 keys.", f.sourceAddress)
}

// Each case changes the source and the copy between the first two parts, as the write of another run would.
func testChangedCopies(t *testing.T, f importFixture) {
	const key, expiresAtMs = "{tag}:changed", "4000000000000"
	store, address := f.dialGateway(t), &url.URL{Scheme: "redis", Host: f.sourceAddress}
	buildHash := func(value string) []string {
		command := []string{"hset", key}
		for index := range 5000 {
			command = append(command, strconv.Itoa(index), value)
		}
		return command
	}
	hashReads := [][]string{{"hlen", key}, {"hmget", key, "0", "1000", "2000", "3000", "4000", "4999"}, {"pexpiretime", key}}
	for name, test := range map[string]struct {
		initial       []string
		change, reads [][]string
	}{
		"values":       {buildHash("old"), [][]string{buildHash("new")}, hashReads},
		"smaller hash": {buildHash("old"), [][]string{{"del", key}, {"hset", key, "0", "old"}}, hashReads},
		"deletion":     {buildHash("old"), [][]string{{"del", key}}, hashReads},
		"list element": {
			append([]string{"rpush", key}, slices.Repeat([]string{"old"}, 5000)...),
			[][]string{{"lset", key, "0", "new"}, {"lset", key, "4900", "new"}}, // The copy lacks the second index.
			[][]string{{"lrange", key, "0", "-1"}},
		},
		"expiring hash": {buildHash("old"), [][]string{buildHash("new"), {"pexpireat", key, expiresAtMs}}, hashReads},
	} {
		f.writeSource(t, []string{"del", key}, test.initial)
		applyChange := func() {
			_, sourceErr := f.source.runPipeline(test.change...)
			_, destinationErr := f.destination.runPipeline(test.change...)
			if err := errors.Join(sourceErr, destinationErr); err != nil {
				t.Error(err)
			}
		}
		result, err := f.importKeys(t, &pausingExecutor{Executor: store, pause: applyChange}, address, "checkpoint")
		if err != nil || result.SkippedCount > 0 {
			t.Fatalf("%s: result=%+v and error=%v, expected no skipped key", name, result, err)
		}
		f.requireEqualReplies(t, test.reads...)
	}

	f.writeSource(t, []string{"del", key}, buildHash("old"))
	addField := func() {
		if _, err := f.destination.runPipeline([]string{"hset", key, "foreign", "1"}); err != nil {
			t.Error(err)
		}
	}
	if result, err := f.importKeys(t, hookedExecutor{store, addField}, address, "checkpoint"); err != nil || result != (redisimport.Result{SkippedCount: 1}) {
		t.Errorf("result=%+v and error=%v, expected 1 skipped key", result, err)
	}
}
