// Package health decides when a storage node gives up its leaderships, and when it may have them
// again. It does no I/O and reads no clock: times are durations since the start of the process.
//
// Each gateway runs a Prober, which times a suspected node against that node's peers and sends its
// verdict to those peers. Each storage node runs a Monitor, which judges its own disk from local
// signals, its own links from the heartbeats, and its peers from the gateways' verdicts. No decision
// needs the controller or the metadata shard. docs/health.md describes the whole.
package health
