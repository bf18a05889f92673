// Package redis tests the sidecar of a cluster of real processes: with unmodified Redis clients, against
// a real Valkey, and under faults. A test skips if a program that it needs is not on PATH;
// `make redis-clients` installs them.
package redis
