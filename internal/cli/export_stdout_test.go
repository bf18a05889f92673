package cli

import (
	"bytes"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestExportToPathOfStdoutWritesOnlyRows(t *testing.T) {
	directory := createSavedReplica(t)
	_, expected, _ := runLine(t, "export --saved-replica "+directory, "")
	for name, openStdout := range map[string]func() (reader, writer *os.File, err error){
		"pipe": os.Pipe,
		"file": func() (reader, writer *os.File, err error) {
			if writer, err = os.Create(filepath.Join(t.TempDir(), "rows.jsonl")); err == nil {
				reader, err = os.Open(writer.Name())
			}
			return reader, writer, err
		},
	} {
		reader, writer, err := openStdout()
		if err != nil {
			t.Fatal(err)
		}
		var stderr bytes.Buffer
		arguments := []string{"export", "--saved-replica", directory, fmt.Sprintf("/dev/fd/%d", writer.Fd())}
		exitCode := Run(t.Context(), arguments, strings.NewReader(""), writer, &stderr)
		writer.Close()
		stdout, err := io.ReadAll(reader)
		reader.Close()
		if err != nil || exitCode != exitOK || expected == "" || string(stdout) != expected {
			t.Errorf("%s: exit_code=%d, error=%v, stdout=%s, stderr=%s, expected stdout=%s", name, exitCode, err, stdout, &stderr, expected)
		}
	}
}
