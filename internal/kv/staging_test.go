package kv

import (
	"slices"
	"testing"

	"github.com/kiwave/kvgate/internal/wire"
)

func newStagedFixture(t *testing.T, payloads ...string) *fixture {
	f := newFixture(t)
	batch := f.shard.NewBatch()
	for index, payload := range payloads {
		batch.StageFragment(uint32(index), []byte(payload))
	}
	requireNoError(t, batch.Commit())
	return f
}

func TestSnapshotCarriesStagedFragments(t *testing.T) {
	expected := []string{"first", "second"}
	source, target := newStagedFixture(t, expected...), newEmptyFixture(t)
	requireNoError(t, target.installChunks(source.shard.State(), source.readChunks(1<<10)))
	var actual []string
	_, err := target.shard.NewBatch().TakeFragments(func(payload []byte) { actual = append(actual, string(payload)) })
	if err != nil || !slices.Equal(actual, expected) {
		t.Errorf("fragments=%q, error=%v, expected %q", actual, err, expected)
	}
}

func TestBackupOmitsStagedFragments(t *testing.T) {
	f := newStagedFixture(t, "first")
	f.apply(newPut("partition", "key", "value"))
	snapshot := f.shard.NewSnapshot()
	defer snapshot.Close()
	reader, err := snapshot.NewRangeReader(&wire.OpenRangeRequest{HashRange: f.shard.State().Shard.HashRange})
	requireNoError(t, err)
	if response, err := reader.ReadEntries(nil, 1<<10); err != nil || response.RowCount != 1 {
		t.Errorf("response=%v, error=%v, expected one row", response, err)
	}
}
