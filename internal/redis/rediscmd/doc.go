// Package rediscmd defines Redis's string, hash and expiry commands over the rows of one partition.
// The sidecar uses it to validate and encode commands, and the state machine to run them, so that
// each is one atomic storage operation. docs/redis.md describes how keys map to rows.
//
// Invariants:
//
//   - The replies and writes of a program depend only on the program, the live rows and the time that
//     the caller passes. Programs are stored in the Raft log, so the meaning of an encoded command
//     may change only with a new entry version.
//   - A command that replies with an error has changed nothing.
//   - Replies are RESP3, whatever the client speaks.
package rediscmd
