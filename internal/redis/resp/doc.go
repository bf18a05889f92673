// Package resp adapts the Redis protocol (RESP2 and RESP3) of docs/redis.md to an Executor.
//
// One goroutine per connection parses every command that has arrived, executes them together and
// writes their replies. It passes the commands of a named action to a segment, which does that instead.
// Package rediscmd defines the commands that touch data.
//
// A session reads the commands, its clientState interprets them, and a sequencer executes the calls and writes the replies.
// These types decide without I/O:
//   - continuation: which inputs form one pipeline.
//   - inputTiming: when an input arrived, and whether it has waited too long behind other callers.
//   - resend.Tracker: whether a pipeline has run on a connection that its client gave up.
//   - refusalSet: which commands would overtake a failed one.
//   - callWindow and batchWindow: how many operations may wait for the cluster, and how many form a batch.
//
// Invariants:
//   - Replies are in command order. A connection has at most one operation in flight per partition, so
//     its commands on one partition take effect in order, whatever the executor retries.
//   - Unless the user has asked for ordering by partition, so do its commands on different partitions:
//     one after another, or together in a preparedBatch.
//   - No command overtakes a failed one that it must follow, whatever parts their pipeline is executed in.
//   - A connection whose client reads gets a reply to each well-formed command of a pipeline before it closes,
//     or else a protocol error, after which it does not send the pipeline again.
//   - A pipeline that a client with a known timeout sends again, after it has closed a connection without the replies, does not run.
//   - These orders hold among the commands of one action, and among those outside actions.
//   - A command fails if it depends on connection state that the client has tried in vain to set.
//   - A command is atomic or gets an error, unless the user has asked for splitting across partitions.
//   - Memory is bounded: connections by their count, and buffers per connection and by shared pools.
package resp
