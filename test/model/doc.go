// Package model checks a model of one shard's replication protocol: Raft as internal/storage drives
// it, plus the rules for old and empty disks. It shares no code with the implementation, so a change
// to those rules needs the same change here. journal/old-disks.md has the results.
//
// Properties: a term has at most one leader; no committed entry is lost or changed; no confirmed
// read or quorum read is stale; and from every reachable state, once faults stop and all nodes are up, a leader
// commits its whole log on every member.
//
// Abstractions:
//   - A request and its response are one step, unless one of them is dropped or delayed.
//     scope.delayedCount bounds the messages that are delayed at the same time.
//   - A follower syncs as it handles a message. A candidate or leader syncs in a separate step.
//   - Every write is to one key, and nothing expires.
//   - Entries apply as they commit, except that a quorum read sees a leader apply later. A snapshot is an append from index 0.
//   - Any replica may campaign at any time, which covers timeouts, pre-votes and transfers.
//   - A wiped node has a new identity, so the shard sees a node whose messages are all dropped. The
//     empty disk here is the harder case: the same identity, from before the replica existed.
//   - A node has one host with a witness. A process on any other host has none, and a reboot stands for
//     a move to a host with a new one.
//
// Run the large scopes with -large, and search for the recorded counterexamples again with -update.
package model
