// Package admission decides which user actions start while the cluster is overloaded.
//
// Every gateway and storage node has a Controller. It compares the time that requests spend in the
// server with a target, divides the throughput among the flows of traffic, and publishes the result as
// a Report of levels. A gateway applies the highest level of any report to an action's first request,
// and the SDK's ShedLevelCache repeats that decision without sending. docs/overload.md describes the design.
//
// Invariants:
//   - An action is admitted or refused at its first request. Its later requests are refused only after
//     its flow has kept a server above the limit for over a second, although hardly any new action was admitted.
//   - Every process gives an action the same rank, so all of them refuse the same actions.
//   - Work is charged to the flow that started the action, wherever the work lands.
//   - Flows that have not grown are not shed beside one that has, unless they alone exceed the capacity or their fair share.
//   - A report fades within ReportLifetime, and every flow keeps a share, so refusals cannot sustain themselves.
//
// The package does no I/O and reads no clock. Limits on calls and bytes belong to package quota.
package admission
