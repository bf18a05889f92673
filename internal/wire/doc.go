// Package wire defines the messages that kvgate processes exchange and persist, their error codes
// and their limits.
//
// Field numbers, enum values and ShardKey.HashPartition are part of the on-disk format and never change.
// The package imports no other kvgate package.
package wire
