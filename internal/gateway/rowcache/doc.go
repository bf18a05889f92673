// Package rowcache is a gateway's cache of the rows of declared partitions. It applies the invalidation log that storage responses
// carry, and decides which rows may be stored and returned. It performs no I/O and reads no clock. See journal/gateway-cache.md.
//
// Invariants:
//   - A row is stored only if no invalidation of it has been applied since its read was sent, and stays only until the next one.
//   - A row is returned only after the cache has caught up with both nodes of a pair that is listed at its own position, and only
//     if those nodes sampled their positions after the read arrived.
//   - A gap in the log, or a new generation, empties the cache and cancels every fill.
package rowcache
