package redis

import (
	"net/url"
	"strconv"
	"testing"
	"time"

	"github.com/kiwave/kvgate/internal/backup/redisimport"
	"github.com/kiwave/kvgate/internal/wire"
)

// Before each query of expiry times, one command gives all fields a new time, with or without a new value.
func testOverwrittenFields(t *testing.T, f importFixture) {
	const baseMs = 4_000_000_000_000
	store := f.dialGateway(t)
	for _, test := range []struct {
		fieldCount   int
		changesValue bool
	}{{1, true}, {600, true}, {600, false}} {
		getValue := func(timeMs uint64) string {
			if test.changesValue {
				return strconv.FormatUint(timeMs, 10)
			}
			return "constant"
		}
		timeMs := uint64(baseMs)
		overwriteFields := func() {
			timeMs++
			command := []string{"hsetex", "seats", "pxat", strconv.FormatUint(timeMs, 10), "fields", strconv.Itoa(test.fieldCount)}
			for index := range test.fieldCount {
				command = append(command, strconv.Itoa(index), getValue(timeMs))
			}
			if _, err := f.source.runPipeline(command); err != nil {
				t.Error(err)
			}
		}
		overwriteFields()
		address := &url.URL{Scheme: "redis", Host: startCommandProxy(t, f.sourceAddress, "HPEXPIRETIME", overwriteFields)}
		if result, err := f.importKeys(t, store, address, "checkpoint"); err != nil || result != (redisimport.Result{CopiedCount: 1}) {
			t.Fatalf("%+v: result=%+v and error=%v, expected 1 copied key", test, result, err)
		}
		request := &wire.Request{}
		for index := range test.fieldCount {
			request.Operations = append(request.Operations, &wire.Operation{Type: wire.OpGet, PartitionKey: []byte("seats"), SortKey: []byte(strconv.Itoa(index))})
		}
		response := store.Execute(newTestContext(t), request)
		expectedMs := response.ResultAt(0).ExpiresAtMs
		for index := range test.fieldCount {
			if result := response.ResultAt(index); result.ExpiresAtMs <= baseMs || result.ExpiresAtMs != expectedMs || string(result.Value) != getValue(expectedMs) {
				t.Errorf("%+v: field=%d has result=%v, expected value=%s and expires_at_ms=%d", test, index, result, getValue(expectedMs), expectedMs)
				break
			}
		}
	}
}

// In turn, each command that reads a time is late, as behind another client's slow command.
func testExpiryWithDelayedCommands(t *testing.T, f importFixture) {
	const expiresAtMs = "4000000000000"
	f.writeSource(t, []string{"hset", "delayed", "field", "value"}, []string{"pexpireat", "delayed", expiresAtMs})
	store := f.dialGateway(t)
	for _, commandName := range []string{"TIME", "PTTL", "PEXPIRETIME"} {
		address := startCommandProxy(t, f.sourceAddress, commandName, func() { time.Sleep(20 * time.Millisecond) })
		if result, err := f.importKeys(t, store, &url.URL{Scheme: "redis", Host: address}, "checkpoint"); err != nil || result != (redisimport.Result{CopiedCount: 1}) {
			t.Fatalf("delayed command=%s: result=%+v and error=%v, expected 1 copied key", commandName, result, err)
		}
		if actual := f.destination.runCommand(t, "pexpiretime", "delayed").Text; actual != expiresAtMs {
			t.Errorf("delayed command=%s: expires_at_ms=%s, expected %s", commandName, actual, expiresAtMs)
		}
	}
}
