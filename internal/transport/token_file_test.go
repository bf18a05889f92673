package transport

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestReadTokenFileNamesTheDefectButNotTheToken(t *testing.T) {
	path := filepath.Join(t.TempDir(), "token")
	for content, expectedError := range map[string]string{
		"secret":                     "",
		"\ufeff secret \r\n\r\n":     "",
		"\n":                         "is empty",
		"\xff\xfes\x00e\x00c\x00":    "is UTF-16",
		"Bearer secret\n":            "several words or lines",
		"#the-chat-tenant\nsecret\n": "several words or lines",
	} {
		if err := os.WriteFile(path, []byte(content), 0o600); err != nil {
			t.Fatal(err)
		}
		token, err := ReadTokenFile(path)
		if expectedError == "" {
			if token != "secret" || err != nil {
				t.Errorf("content=%q: token=%q and error=%v, expected the token", content, token, err)
			}
		} else if err == nil || !strings.Contains(err.Error(), expectedError) || strings.Contains(err.Error(), "secret") {
			t.Errorf("content=%q: error=%v, expected %q without the token", content, err, expectedError)
		}
	}
}
