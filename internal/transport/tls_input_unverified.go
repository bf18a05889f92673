//go:build go1.27

package transport

import "crypto/tls"

// getSessionInput returns nil, because the private fields of tls.Conn are verified only for Go 1.26.
func getSessionInput(*tls.Conn) *sessionInput { return nil }
