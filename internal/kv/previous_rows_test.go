package kv

import (
	"strings"
	"testing"

	"github.com/kiwave/kvgate/internal/wire"
)

func newIncrement(sortKey string) *wire.Operation {
	return withOptions(newOperation(wire.OpIncrement, "user", sortKey), &wire.OperationOptions{Delta: 1})
}

// The follower's stored rows differ from the leader's, which shows whose rows it has used.
func TestAttachedRowsAreUsedOnlyIfCurrent(t *testing.T) {
	for _, testCase := range []struct {
		name string
		// committed and pending precede the increment, in an earlier batch and in the same one.
		committed, pending *wire.Operation
		expected           string
	}{
		{name: "no change", expected: "11"},
		{name: "other key in the batch", pending: newPut("user", "other", "30"), expected: "11"},
		{name: "same key in the batch", pending: newPut("user", "count", "30"), expected: "31"},
		{name: "range deletion in the batch", pending: newOperation(wire.OpDeleteRange, "user", ""), expected: "1"},
		{name: "earlier batch", committed: newPut("user", "other", "30"), expected: "21"},
	} {
		t.Run(testCase.name, func(t *testing.T) {
			leader, follower := newFixture(t), newFixture(t)
			leader.apply(newPut("user", "count", "10"))
			follower.apply(newPut("user", "count", "20"))
			command := leader.newCommand(newPut("user", "blind", "value"), newIncrement("count"))
			requireNoError(t, leader.shard.AttachPreviousRows(command))
			if testCase.committed != nil {
				follower.apply(testCase.committed)
			}
			batch := follower.shard.NewBatch()
			if testCase.pending != nil {
				_, err := batch.Apply(2, 1, follower.newCommand(testCase.pending), false)
				requireNoError(t, err)
			}
			results, err := batch.Apply(3, 1, command, true)
			requireNoError(t, err)
			if actual := string(results[0][1].Value); actual != testCase.expected {
				t.Fatalf("increment returned value=%s, expected %s", actual, testCase.expected)
			}
		})
	}
}

// The value starts with the longest integer, so a shorter excerpt of it would parse.
func TestAttachedRowOmitsLargeValue(t *testing.T) {
	f := newFixture(t)
	f.apply(newPut("user", "text", "-9223372036854775808"+strings.Repeat("0", 1000)))
	command := f.newCommand(newIncrement("text"), newOperation(wire.OpDelete, "user", "text"))
	requireNoError(t, f.shard.AttachPreviousRows(command))
	results, err := f.commitCommand(command)
	requireNoError(t, err)
	requireCode(t, results[0][0], wire.CodeNotAnInteger)
	if sizeBytes := len(command.PreviousRows); sizeBytes == 0 || sizeBytes > 40 || results[0][1].Version != 1 {
		t.Fatalf("previous_rows has %d bytes and the delete found version=%d, expected 1 to 40 and 1", sizeBytes, results[0][1].Version)
	}
}
