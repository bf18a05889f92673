package backup

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kiwave/kvgate/internal/backup/objectstore"
)

// version1Directory holds a backup from the first release of the format. It must stay readable.
const version1Directory = "testdata/version1"

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func copyBackup(t *testing.T) objectstore.Store {
	t.Helper()
	directory := t.TempDir()
	requireNoError(t, os.CopyFS(directory, os.DirFS(version1Directory)))
	store, err := objectstore.Open(directory, "")
	requireNoError(t, err)
	return store
}

func verifyBackup(t *testing.T, store objectstore.Store) (Counts, error) {
	reader, err := Open(t.Context(), store)
	if err != nil {
		return Counts{}, err
	}
	defer reader.Close()
	var progress Progress
	err = reader.Verify(t.Context(), Worker{}, 2, &progress)
	return progress.GetStatus().Counts, err
}

func requireDamage(t *testing.T, store objectstore.Store, name, problemPart string) {
	t.Helper()
	_, err := verifyBackup(t, store)
	if damage, ok := errors.AsType[*DamageError](err); !ok || damage.Path != store.FormatPath(name) || !strings.Contains(damage.Problem, problemPart) {
		t.Fatalf("error=%v, expected damage of %s with %q", err, name, problemPart)
	}
}

func TestVersion1BackupIsReadable(t *testing.T) {
	if counts, err := verifyBackup(t, copyBackup(t)); err != nil || counts.RowCount != 8 || counts.RecordCount != 8 {
		t.Fatalf("counts=%+v, error=%v", counts, err)
	}
}

func TestEveryDamageNamesItsFile(t *testing.T) {
	store := copyBackup(t)
	requireNoError(t, fs.WalkDir(os.DirFS(version1Directory), ".", func(name string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() || name == headerName {
			return err
		}
		path := store.FormatPath(name)
		original, err := os.ReadFile(filepath.Join(version1Directory, name))
		requireNoError(t, err)
		for offset := 0; offset < len(original); offset += 7 {
			flipped := slices.Clone(original)
			flipped[offset] ^= 1
			for _, damaged := range [][]byte{flipped, original[:offset]} {
				requireNoError(t, os.WriteFile(path, damaged, 0o600))
				requireDamage(t, store, name, "")
			}
		}
		requireNoError(t, os.Remove(path))
		requireDamage(t, store, name, "missing")
		return os.WriteFile(path, original, 0o600)
	}))
}

func TestManifestMustListEveryPartInAKnownVersion(t *testing.T) {
	store := copyBackup(t)
	var original manifest
	requireNoError(t, readDocument(t.Context(), store, manifestName, &original))
	for _, parts := range [][]*part{nil, original.Parts[1:], original.Parts[:1], append(slices.Clone(original.Parts), original.Parts[0])} {
		changed := original
		changed.Parts = parts
		requireNoError(t, writeDocument(t.Context(), store, manifestName, changed))
		requireDamage(t, store, manifestName, "part")
	}
	original.BackupID++
	requireNoError(t, writeDocument(t.Context(), store, manifestName, original))
	requireDamage(t, store, original.Parts[0].getIndexName(), "does not describe")
	requireNoError(t, store.Put(t.Context(), manifestName, []byte(`{"format_version": 5}`)))
	requireDamage(t, store, manifestName, "format_version=5")
}

func TestVersionFloorExceedsEarlierRestores(t *testing.T) {
	startedAt := time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC)
	for _, lastVersion := range []uint64{5, 1 << 60} {
		first, second := computeVersionFloor(lastVersion, startedAt, startedAt.Add(time.Hour)), computeVersionFloor(lastVersion, startedAt, startedAt.Add(2*time.Hour))
		const writesPerHour = 3600 * 999_999
		if first <= lastVersion+writesPerHour || second <= first+writesPerHour || computeVersionFloor(lastVersion, startedAt, time.Time{}) < lastVersion {
			t.Errorf("last_version=%d: the floors are %d and %d", lastVersion, first, second)
		}
	}
}

// Release v0.3.0 wrote this backup after 300 GETEX of 200 KB. Its data file has 72 MB of entries.
func TestDataFileAbove64MiBIsReadable(t *testing.T) {
	store, err := objectstore.Open("testdata/large_file", "")
	requireNoError(t, err)
	if counts, err := verifyBackup(t, store); err != nil || counts.RowCount != 7 || counts.RecordCount != 305 {
		t.Fatalf("counts=%+v, error=%v", counts, err)
	}
}
