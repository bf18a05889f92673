// Package security authenticates and authorizes the callers of kvgate's ports, and issues their
// credentials. docs/security.md is the manual.
//
// A process loads one directory with Load. A nil *Credentials is valid and means no security: its
// methods return their plain arguments.
//
// Invariants:
//   - A method or an admin endpoint that is not listed for a role is denied to it.
//   - A binary connection is authenticated once. It is closed when its credential is revoked, before
//     SetPolicy returns, and within ReloadInterval when it expires or loses its authority.
//   - The cluster stores only hashes of tokens. No error or log line contains a token or a key.
//   - Invalid files never replace valid credentials.
package security
