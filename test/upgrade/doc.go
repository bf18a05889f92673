// Package upgrade tests a rolling upgrade from the previous release, and that the data which earlier releases wrote opens whole.
// The archives in testdata come from testdata/generate and the executable of such a release, so they must never be regenerated
// with a later one.
package upgrade
