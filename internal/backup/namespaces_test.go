package backup

import (
	"errors"
	"testing"

	"github.com/kiwave/kvgate/internal/backup/objectstore"
	"github.com/kiwave/kvgate/internal/wire"
)

func TestBackupHasOnlyTheNamespacesOfItsStart(t *testing.T) {
	config := &wire.ClusterConfig{
		Namespaces: []*wire.Namespace{{Name: "a", Id: 1}, {Name: "b", Id: 2}}, NextNamespaceId: 5,
		Restores: []*wire.NamespaceRestore{{Namespaces: []*wire.RestoredNamespace{{Namespace: &wire.Namespace{Name: "restored", Id: 4}}}}},
	}
	filter, entries := newNamespaceFilter(config, ""), &wire.BackupEntries{}
	for id := range uint32(6) {
		entries.Rows = append(entries.Rows, &wire.BackupRow{NamespaceId: id | wire.ListNamespaceBit})
		entries.Records = append(entries.Records, &wire.BackupRecord{NamespaceId: id})
	}
	// The IDs 0 and 3 are lost, 4 is reserved, and 5 is later.
	if deletedCount, lostCount := filter.deleteExcluded(entries); deletedCount != 8 || lostCount != 4 {
		t.Fatalf("deleted_count=%d and lost_count=%d, expected 8 and 4", deletedCount, lostCount)
	}
	config.Namespaces[1] = &wire.Namespace{Name: "restored", Id: 4}
	if _, err := filter.restrictConfig(config, ""); !errors.Is(err, ErrConflict) {
		t.Fatalf("error=%v, expected a conflict for the lost namespace", err)
	}
	config.DroppedNamespaces = wire.NewNamespaceSet(2)
	config.Access = &wire.AccessPolicy{Tokens: []*wire.Token{{Namespaces: []string{"b"}}, {Namespaces: []string{"a", "restored"}}}}
	expected := &wire.ClusterConfig{
		Namespaces: config.Namespaces[:1], NextNamespaceId: 5, DroppedNamespaces: config.DroppedNamespaces,
		Access: &wire.AccessPolicy{Tokens: []*wire.Token{{Namespaces: []string{"a"}}}},
	}
	if actual, err := filter.restrictConfig(config, ""); !actual.EqualVT(expected) {
		t.Fatalf("config=%v and error=%v, expected %v", actual, err, expected)
	}
}

// Release v0.3.0 wrote this backup after one put through a gateway and one directly to a storage node.
func TestBackupWithEntriesOfNoNamespaceIsReadable(t *testing.T) {
	store, err := objectstore.Open("testdata/no_namespace", "")
	requireNoError(t, err)
	reader, err := Open(t.Context(), store)
	requireNoError(t, err)
	defer reader.Close()
	var progress Progress
	requireNoError(t, reader.Verify(t.Context(), Worker{}, 1, &progress))
	if count := progress.GetStatus().OmittedCount; count != 2 {
		t.Fatalf("omitted_count=%d, expected a row and its record", count)
	}
}
