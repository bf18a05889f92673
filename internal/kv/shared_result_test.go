package kv

import (
	"bytes"
	"math"
	"strings"
	"testing"
	"time"

	"github.com/kiwave/kvgate/internal/wire"
)

func TestEqualLargeRepliesAreStoredOnce(t *testing.T) {
	const requestCount, valueBytes = 50, 100_000
	source, value := newFixture(t).raiseEntryVersion(), strings.Repeat("v", valueBytes)
	source.apply(newProgram(0, "set k "+value))
	requests := generateOperations(requestCount, func(index int) *wire.Operation {
		return withRequestID(newProgram(0, "getex k ex 60"), []string{newNativeID(startTimeMs, "k"), newTimedID(startTimeMs, index)}[index%2])
	})
	source.apply(requests[:requestCount/2]...)
	source.apply(requests[requestCount/2:]...)
	source.apply(newProgram(0, "del k"))

	follower := newEmptyFixture(t)
	requireNoError(t, follower.installChunks(source.shard.State(), source.readChunks(1<<20)))
	entries := source.readRange(&wire.HashRange{First: 1, Last: math.MaxUint64})
	if len(entries.Records) != requestCount {
		t.Fatalf("the backup has record_count=%d, expected %d", len(entries.Records), requestCount)
	}
	restored := newFixture(t).raiseEntryVersion()
	for _, step := range []*wire.RestoreStep{newLock(&wire.RestoreLock{}), newLoad(entries), newUnlock()} {
		restored.requireStep(wire.CodeOK, testBackupID, step)
	}
	for _, f := range []*fixture{source, follower, restored} {
		if storedBytes := len(bytes.Join(f.readChunks(1<<20), nil)); storedBytes > 3*valueBytes {
			t.Errorf("stored_bytes=%d, expected one value for each kind of ID", storedBytes)
		}
		for _, retry := range requests[:2] {
			requireReplies(t, f.apply(retry)[0], "$100000 "+value)
			requireReplies(t, f.read(newSearch(string(retry.RequestId), f.shard.State().Shard.HashRange)).Detail.Outcome.Result, "$100000 "+value)
		}
	}
	if source.advanceTime(wire.RequestIDRetention + 2*time.Hour); source.countStoredKeys() != 0 {
		t.Errorf("key_count=%d after the records have expired, expected 0", source.countStoredKeys())
	}
}
