package backup

import (
	"context"
	"errors"
	"testing"

	"github.com/kiwave/kvgate/internal/backup/objectstore"
	"github.com/kiwave/kvgate/internal/wire"
)

func TestEntriesOfUnknownNamespacesAreLeftOut(t *testing.T) {
	config := &wire.ClusterConfig{Namespaces: []*wire.Namespace{{Id: 1}}}
	set := &namespaceSet{exists: map[uint32]bool{}, fetchConfig: func(context.Context) (*wire.ClusterConfig, error) { return config, nil }}
	requireDeletedCount := func(expected int, rowNamespaceID, recordNamespaceID uint32) {
		t.Helper()
		count, err := set.deleteUnknown(t.Context(), &wire.BackupEntries{
			Rows: []*wire.BackupRow{{NamespaceId: rowNamespaceID}}, Records: []*wire.BackupRecord{{NamespaceId: recordNamespaceID}},
		})
		if requireNoError(t, err); count != expected {
			t.Fatalf("deleted_count=%d for namespace IDs %d and %d, expected %d", count, rowNamespaceID, recordNamespaceID, expected)
		}
	}
	requireDeletedCount(0, 1|wire.ListNamespaceBit, 1)
	requireDeletedCount(2, 0, 9)
	config.Namespaces = append(config.Namespaces, &wire.Namespace{Id: 2})
	requireDeletedCount(0, 2, 2)
	requireNoError(t, set.checkConfig(config))
	if config.Namespaces = config.Namespaces[:1]; !errors.Is(set.checkConfig(config), ErrConflict) {
		t.Fatal("a configuration that has lost a namespace is accepted")
	}
}

// Commit bddeed1 wrote this backup after one put through a gateway and one directly to a storage node.
func TestBackupWithEntriesOfNoNamespaceIsReadable(t *testing.T) {
	store, err := objectstore.Open("testdata/no_namespace", "")
	requireNoError(t, err)
	reader, err := Open(t.Context(), store)
	requireNoError(t, err)
	defer reader.Close()
	var progress Progress
	requireNoError(t, reader.Verify(t.Context(), 1, &progress))
	if count := progress.GetStatus().OmittedCount; count != 2 {
		t.Fatalf("omitted_count=%d, expected a row and its record", count)
	}
}
