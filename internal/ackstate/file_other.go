//go:build !linux

package ackstate

import "errors"

// DefaultDirectory is empty, because only Linux has a directory that is known to end with the boot.
const DefaultDirectory = ""

// CheckDirectory always fails.
func CheckDirectory(string) error { return errors.New("witnesses need Linux") }

// OpenFile always fails.
func OpenFile(directory string, _ uint64, _ string) (Memory, error) {
	return nil, CheckDirectory(directory)
}

// RemoveFiles does nothing.
func RemoveFiles(string, ...string) {}
