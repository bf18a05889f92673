package engine

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestRemovalTruncatesOnlyATableWithoutOtherLinks(t *testing.T) {
	const sizeBytes = 3 * removalStepBytes
	for _, test := range []struct {
		name          string
		isLinked      bool
		expectedBytes int64
	}{{"1.sst", false, removalStepBytes}, {"2.sst", true, sizeBytes}, {"MANIFEST", false, sizeBytes}} {
		path := filepath.Join(t.TempDir(), test.name)
		requireNoError(t, os.WriteFile(path, make([]byte, sizeBytes), 0o600))
		if test.isLinked {
			requireNoError(t, os.Link(path, path+".checkpoint"))
		}
		observer, err := os.Open(path)
		requireNoError(t, err)
		requireNoError(t, gradualRemovalFS{vfs.Default}.Remove(path))
		info, err := observer.Stat()
		requireNoError(t, errors.Join(err, observer.Close()))
		if info.Size() != test.expectedBytes {
			t.Errorf("%s: size=%d before the last close, expected %d", test.name, info.Size(), test.expectedBytes)
		}
		if err := (gradualRemovalFS{vfs.Default}).Remove(path); !errors.Is(err, fs.ErrNotExist) {
			t.Errorf("%s: error=%v from a second removal, expected that the file does not exist", test.name, err)
		}
	}
}
