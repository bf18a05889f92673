// Package mutation shows that the simulation's checks can fail. It builds internal/testing/sim with one bug
// at a time, through the -overlay flag of the go command, so no bug is ever in the source tree.
//
// A mutation is detected only if the history checker reports one of the expected promises, and does
// not report it for the same seed without the mutation. A build error, a panic, a timeout or a failure
// to recover does not count. Rules of quorum reads, recovery and the data path also have a mutation that one named test must detect.
// Run it with "make test-mutations".
package mutation
