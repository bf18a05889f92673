package sidecar

import (
	"bytes"
	"context"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

const (
	removedPassword = "removed-password-012"
	addedPassword   = "#added-password-0123"
)

func writePasswords(t *testing.T, path, content string) {
	if err := os.WriteFile(path, []byte(content), 0o600); err != nil {
		t.Fatal(err)
	}
}

func loadRemovedPassword(t *testing.T) *Passwords {
	path := filepath.Join(t.TempDir(), "passwords")
	writePasswords(t, path, removedPassword)
	passwords, err := LoadPasswords(path)
	if err != nil {
		t.Fatal(err)
	}
	return passwords
}

func TestRemovedPasswordEndsWhateverReplacesIt(t *testing.T) {
	const comment = "# " + removedPassword
	for _, test := range []struct {
		content                          string
		isDeleted, acceptsAdded, isValid bool
	}{{}, {isDeleted: true}, {content: "short\n" + addedPassword, acceptsAdded: true}, {content: comment + "\n#\n" + addedPassword, acceptsAdded: true, isValid: true}} {
		synctest.Test(t, func(t *testing.T) {
			passwords := loadRemovedPassword(t)
			ctx, cancel := context.WithTimeout(t.Context(), 5*reloadInterval/2)
			defer cancel()
			if writePasswords(t, passwords.path, test.content); test.isDeleted {
				_ = os.Remove(passwords.path)
			}
			var log bytes.Buffer
			passwords.Watch(ctx, slog.New(slog.NewTextHandler(&log, nil)))
			for password, expected := range map[string]bool{removedPassword: false, comment: false, "short": false, addedPassword: test.acceptsAdded} {
				if passwords.Check([]byte(password), time.Now()) != expected {
					t.Errorf("test=%+v, password=%q: expected is_accepted=%t", test, password, expected)
				}
			}
			if strings.Contains(log.String(), "password file is invalid") == test.isValid || strings.Contains(log.String(), "short") {
				t.Errorf("test=%+v: log=%q, expected a warning, without the line, only for an invalid file", test, log.String())
			}
		})
	}
}

func TestConcurrentChecksWaitForTheReload(t *testing.T) {
	for range 50 {
		passwords, start := loadRemovedPassword(t), make(chan struct{})
		writePasswords(t, passwords.path, addedPassword)
		var checks sync.WaitGroup
		for range 8 {
			checks.Go(func() {
				if <-start; passwords.Check([]byte(removedPassword), time.Now()) {
					t.Error("the removed password is accepted")
				}
			})
		}
		close(start)
		checks.Wait()
	}
}
