package transport

import (
	"fmt"
	"os"
	"strings"
)

// ReadTokenFile returns the token at path, without a byte order mark and the whitespace around it. No error quotes the content.
func ReadTokenFile(path string) (string, error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return "", fmt.Errorf("TokenFile: %w", err)
	}
	token := strings.TrimSpace(strings.TrimPrefix(string(content), "\ufeff"))
	switch {
	case token == "":
		return "", fmt.Errorf("TokenFile=%q is empty", path)
	case strings.Contains(token, "\x00"):
		return "", fmt.Errorf("TokenFile=%q is UTF-16 or binary, expected UTF-8", path)
	case len(strings.Fields(token)) > 1:
		return "", fmt.Errorf("TokenFile=%q has several words or lines, expected only the token", path)
	}
	return token, nil
}
