package history

import (
	"testing"
	"testing/synctest"
	"time"
)

// buildStaleReadHistories returns a writer that overwrites a key, and a reader on another machine that
// starts gap after the overwrite's acknowledgement and gets the first value.
func buildStaleReadHistories(gap time.Duration) []*History {
	const duration = time.Millisecond
	buildPut := func(start time.Duration, value string, version uint64) *Operation {
		return &Operation{
			Start: start, End: start + duration, Result: Result{Code: CodeOK, Version: version},
			Request: &Request{Kind: KindPut, Partition: "p", Key: "a0", Value: value, RequestID: "id-" + value},
		}
	}
	readStart := time.Second + duration + gap
	return []*History{
		{IsSettled: true, Operations: []*Operation{buildPut(0, "1", 1), buildPut(time.Second, "2", 2)}},
		{IsSettled: true, Operations: []*Operation{{
			Client: 1, Start: readStart, End: readStart + duration,
			Request: &Request{Kind: KindGet, Partition: "p", Key: "a0"}, Result: Result{Code: CodeOK, Value: "1", Version: 1},
		}}},
	}
}

func TestMergeIsUndecidedIfOnePartIsNotSettled(t *testing.T) {
	parts := buildStaleReadHistories(-time.Millisecond)
	parts[1].IsSettled = false
	if report := Check(Merge(parts)); len(report.Violations) != 1 || report.Violations[0].Promise != PromiseUndecided {
		t.Errorf("violations=%v, expected one of %s", report.Violations, PromiseUndecided)
	}
}

func TestSharingGroupsEveryRecorderInEveryEpoch(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const recorderCount, groupSize, epochCount = 11, 4, 5
		var keyspaces []*keyspace
		for index := range recorderCount {
			sharing := &Sharing{Index: index, Count: recorderCount, GroupSize: groupSize, Origin: time.Now()}
			keyspaces = append(keyspaces, NewRecorder(Options{Seed: 1, Prefix: "run", KeyCount: len(sortKeys), Sharing: sharing}).keyspace)
		}
		recorderCounts := map[string]int{}
		for range epochCount {
			for _, keys := range keyspaces {
				keys.shared.rotatePartitions(keys.prefix, keys.active)
				recorderCounts[keys.active[0].name]++
			}
			time.Sleep(keyspaces[0].shared.epochDuration)
		}
		for name, count := range recorderCounts {
			if count < groupSize || count >= 2*groupSize {
				t.Errorf("partition=%q has %d recorders, expected %d to %d", name, count, groupSize, 2*groupSize-1)
			}
		}
	})
}
