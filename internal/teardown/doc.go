// Package teardown makes the sockets of a killed or crashed process close before its memory is freed.
//
// Linux frees an exiting process's address space first, at about 250 ms per GiB of small pages, and its
// peers see no reset until then. StartCleanupProcess starts a second process that shares the address space, so the
// work falls to that one (journal/failover.md).
//
// Invariants:
//   - The second process touches no memory, handles no signal and holds only its end of a pipe.
//   - It exits as soon as the first has closed its descriptors. Killing it only restores the usual order.
package teardown
