//go:build !linux

package eventloop

// GetIdleWaiter returns nil, because only Linux has one.
func GetIdleWaiter() func() { return nil }
