// Package gatewaycache searches every state of a small model of the gateway cache. It shares no code with the implementation, so a
// change to its rules needs the same change here. journal/gateway-cache.md has the results, and where the code is stricter.
//
// Both Raft groups are abstract. The home shard has one leader per term, and a deposed leader keeps its state and its marks,
// answers fills and sends records, but commits nothing. A split is an election. The invalidation log is a committed sequence. Every
// message is a separate transition, so it can have any delay or be lost. Acknowledgements arrive at once, which only makes records
// effective earlier. There is no clock. The model omits batch order, expiry, Redis, restores, generations and liveness.
//
// A write is linearized when it commits. The invariant is that each value that a gateway may return was current at some instant
// after the read started, and that both values of a read of two keys were current at the same instant.
//
// Run the large scopes with -large.
package gatewaycache
