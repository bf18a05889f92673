package resp

import "testing"

func TestUnauthenticatedConnectionsGiveWayAtTheLimit(t *testing.T) {
	f := newFixture(t, Options{MaxConnections: 2, CheckPassword: func(password []byte) bool { return string(password) == "secret" }})
	first := f.dial()
	first.exchange("auth secret", "+OK")
	f.dial().exchange("ping", "-NOAUTH Authentication required.")
	f.dial().exchange("auth secret;ping", "+OK", "+PONG")
	first.exchange("ping", "+PONG")
}
