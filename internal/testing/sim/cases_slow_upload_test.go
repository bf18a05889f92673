package sim_test

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/kiwave/kvgate/internal/backup"
	"github.com/kiwave/kvgate/internal/backup/objectstore"
	"github.com/kiwave/kvgate/internal/testing/sim"
)

// A slowStore takes longer for a data file than a node keeps an unused snapshot.
type slowStore struct {
	objectstore.Store
	t *testing.T
	// uploadCount is the number of data files so far, and maxUploadCount the number that the backup has.
	uploadCount, maxUploadCount int
}

func (s *slowStore) Put(ctx context.Context, name string, content []byte) error {
	if strings.HasPrefix(name, "data/") {
		if s.uploadCount++; s.uploadCount > s.maxUploadCount {
			s.t.Errorf("name=%s is upload number %d, expected at most %d", name, s.uploadCount, s.maxUploadCount)
			return context.Canceled
		}
		time.Sleep(80 * time.Second)
	}
	return s.Store.Put(ctx, name, content)
}

func TestBackupKeepsItsSnapshotDuringSlowUpload(t *testing.T) {
	if testing.Short() {
		t.Skip("large values are slow with the race detector")
	}
	runScenario(t, sim.Options{}, func(t *testing.T, s *scenario) {
		s.putValues(40, 512<<10, 100*time.Millisecond)
		store, err := objectstore.Open(t.TempDir(), "")
		s.requireNoError(err)
		_, err = backup.Create(t.Context(), s.connectBackup(backup.Options{Parallelism: 1}),
			&slowStore{Store: store, t: t, maxUploadCount: 2}, backup.CreateOptions{}, &backup.Progress{})
		s.requireNoError(err)
	}, useLargeEntries)
}
