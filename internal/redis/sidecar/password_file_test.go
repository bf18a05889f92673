package sidecar

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

// Such a line would otherwise count as one password that no client has.
func TestPasswordFileOfAnotherEncodingOrLineEndIsRejected(t *testing.T) {
	const password = "0123456789abcdef"
	path := filepath.Join(t.TempDir(), "passwords")
	for content, expected := range map[string]string{
		password + "\r" + password + "\r":                              "line 1 contains a CR",
		"# passwords\r" + password + "\r":                              "line 1 contains a CR",
		"\xff\xfe" + strings.Join(strings.Split(password, ""), "\x00"): "line 1 is UTF-16 or binary",
	} {
		if err := os.WriteFile(path, []byte(content), 0o600); err != nil {
			t.Fatal(err)
		}
		if digests, err := readPasswords(path); len(digests) > 0 || err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("content=%q: password_count=%d and error=%v, expected 0 and %q", content, len(digests), err, expected)
		}
	}
}
