// Package batchorder makes the operations on one key take effect in batch order, however often the SDK
// or a gateway sends them again. It divides a batch into stages, and a stage starts only when every
// operation of the earlier stages has its final result.
//
// Invariants:
//   - A read and a write that share a key are in different stages. A read leaves no record, so a copy
//     of it that is sent again must not find a later write. The exception is a derived get, which is
//     never sent: the write before it determines its result, and it takes effect together with that write.
//   - Writes that share a key may share a stage. Gateways and storage nodes accept or refuse the writes
//     of one partition in a request together, so the first copy that executes applies all of them in
//     order, and every other copy finds their request records.
//   - Reads that share a key may share a stage, and the later one is never in an earlier stage. One attempt
//     serves both in order, or else ReadOrder makes the later one follow the other into its next attempt.
//   - An operation is not sent if an earlier stage left a conflicting operation unfinished. A write
//     with an unknown outcome could otherwise apply after it.
package batchorder
