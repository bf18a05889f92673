// Package sim runs the real storage, controller, gateway and SDK code in one testing/synctest bubble,
// on an in-memory network and on file systems that lose unsynced writes.
//
// Cluster is the harness for scripted scenarios. RunSeed draws a cluster and a schedule of overlapping
// faults from a seed, and checks the guarantees. The seed fixes the shape, the schedule and the
// workload, but not goroutine scheduling, map order, node IDs or the product's jitter: a rerun
// makes a failure likely, not certain, which is why a failure keeps its logs and history.
//
// Virtual time advances only when every goroutine is durably blocked. A goroutine that waits for a
// mutex or spins is not, so a sleep under a contended mutex, or a busy retry loop, freezes the run.
package sim
