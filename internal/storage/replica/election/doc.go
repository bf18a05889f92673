// Package election decides when a replica campaigns, whether it still trusts its leader, and when a leader sends
// heartbeats. It does no I/O and reads no clock: every time is an uptime that the caller passes in.
//
// Followers never tick Raft. They campaign when the failure detector loses their leader's node, so an idle shard
// needs almost no messages and a busy one cannot time out. Raft is safe under any election, so these decisions affect only
// how long a shard has no leader. The zero value of each type is its initial state.
package election
