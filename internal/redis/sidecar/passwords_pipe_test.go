package sidecar

import (
	"errors"
	"fmt"
	"os"
	"testing"
	"time"
)

func TestPasswordFromPipeStaysValid(t *testing.T) {
	reader, writer, err := os.Pipe()
	if err != nil {
		t.Fatal(err)
	}
	defer reader.Close()
	_, writeErr := writer.WriteString(addedPassword)
	closeErr := writer.Close()
	passwords, err := LoadPasswords(fmt.Sprintf("/dev/fd/%d", reader.Fd()))
	if err := errors.Join(writeErr, closeErr, err); err != nil {
		t.Fatal(err)
	}
	for reloadCount := range 4 {
		if !passwords.Check([]byte(addedPassword), time.Now().Add(time.Duration(reloadCount)*reloadInterval)) {
			t.Fatalf("reload_count=%d: the password is rejected", reloadCount)
		}
	}
}
