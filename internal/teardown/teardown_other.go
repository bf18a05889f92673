//go:build !linux || !amd64

package teardown

// Defer does nothing on this platform.
func Defer() error { return nil }
