// Package resend recognizes a pipeline that a Redis client sends again after it has given up on the replies.
//
// The bytes of a resend are those of any repeated pipeline. But its client has closed the first connection with replies unread,
// which the kernel reports whether or not the sidecar was running. Each connection has a Tracker, and the Trackers of a server
// share a Guard. journal/bugs/long-pipeline-outlasts-client-timeout.md has the design.
//
// Invariants:
//   - A pipeline gets no verdict while a connection that has started the same one may have been given up.
//   - A connection whose client has read every reply causes no refusal.
//
// The package asks the kernel about sockets, but neither reads nor writes them.
package resend
