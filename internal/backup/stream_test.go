package backup

import (
	"testing"

	"github.com/kiwave/kvgate/internal/wire"
)

// A log that the decoder accepts must not make a restore panic.
func FuzzApplyChangeLog(f *testing.F) {
	list := []byte("\x80\x00\x00\x00\x00\x00\x00\x00")
	encoded, err := (&wire.ChangeLog{Changes: []*wire.LoggedChange{{
		Hash: 7,
		Change: &wire.Change{PartitionKey: []byte("p"), Version: 2, Mutations: []*wire.Mutation{
			{Type: wire.MutationPut, SortKey: []byte("f")}, {Type: wire.MutationExpireHash}, {Type: wire.MutationDeletePrefix,
				SortKey: list},
		}},
		Details: &wire.ChangeDetails{
			ListMutations: []*wire.Mutation{{Type: wire.MutationPut, Value: []byte("short")}, {Type: wire.MutationPut, SortKey: list}},
			Records:       []*wire.BackupRecord{{Keyed: &wire.KeyedRecord{HashRange: &wire.HashRange{First: 7, Last: 7}}}},
		},
	}}}).MarshalVT()
	if err != nil {
		f.Fatal(err)
	}
	f.Add(encoded)
	f.Add(encoded[:len(encoded)/2])
	effects, err := openEffectStore(1)
	if err != nil {
		f.Fatal(err)
	}
	defer effects.close()
	f.Fuzz(func(t *testing.T, encoded []byte) {
		changes, err := decodeChangeLog(encoded, newFullRange())
		if err != nil {
			return
		}
		requireNoError(t, effects.addChanges(changes))
		for _, logged := range changes {
			hashRange := &wire.HashRange{First: logged.Hash, Last: logged.Hash}
			requireNoError(t, effects.visitEntries(t.Context(), hashRange, func(*wire.BackupEntries) error { return nil }))
		}
	})
}
