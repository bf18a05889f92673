// Package distributed runs one schedule from many generators and merges their results.
//
// Generators never communicate. Each derives its share of the users, clients, arrivals and observed
// servers from its index, starts at a common wall-clock time and writes one Result.
//
// Invariants:
//   - Merged percentiles equal those of one histogram of all actions.
//   - Only clocks that were measured order the operations of two generators: each probes the same few
//     gateways, whose answers carry a monotonic time.
//   - Merge accepts only the results of one run, each once, and names the generators that are
//     missing or have failed.
package distributed
