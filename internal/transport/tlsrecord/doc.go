// Package tlsrecord protects the records of an accepted TLS 1.3 connection (RFC 8446, section 5) in buffers of its caller.
//
// A tls.Conn keeps input buffers of up to 40 KiB each, at the peer's choice, and has no API that frees them. Accept therefore
// uses it only for the handshake, and returns a Session with the traffic keys. See journal/tls-records.md.
//
// Invariants:
//   - Package tls reads no byte past the handshake's last record.
//   - No sequence number is used twice with one key. The Session continues after the records that package tls has sent.
//   - No plaintext is returned before its record is authenticated, and none after an error.
//   - A Session performs no I/O, and its reader never waits for its writer.
package tlsrecord
