//go:build !linux || !amd64

package teardown

// StartCleanupProcess does nothing on this platform.
func StartCleanupProcess() error { return nil }
