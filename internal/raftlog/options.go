package raftlog

import (
	"cmp"
	"fmt"
	"log/slog"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	defaultSegmentBytes = 64 << 20
	defaultRetainBytes  = 1 << 30
	defaultCacheBytes   = 64 << 20

	// maxSegmentBytes plus maxRecordBytes must fit in the 32-bit offset of a position.
	maxSegmentBytes = 1 << 30
)

// Options configures a Store. The zero value of each field selects its default.
type Options struct {
	// FS defaults to the operating system's file system.
	FS vfs.FS
	// SegmentBytes is the size at which a new segment starts. The default is 64 MiB.
	SegmentBytes int64
	// RetainBytes is the total size above which the oldest segments are dropped. The default is 1 GiB.
	RetainBytes int64
	// CacheBytes bounds the durable entries that all logs keep in memory. The default is 64 MiB.
	CacheBytes int64
	// Logger defaults to discarding.
	Logger *slog.Logger
	// FlushState makes every index passed to SetApplied before the call durable in the state
	// machine. It runs on a background goroutine and may block. An error fails the store.
	FlushState func() error
	// GetFlushedIndex, if set, returns the applied index that is durable in a replica's state machine, or 0.
	// After Open, entries up to that index may be absent until a background goroutine has read them. Later that
	// goroutine calls it to avoid FlushState.
	GetFlushedIndex func(shardID, replicaID uint64) uint64
	// OnFailure runs once, on the goroutine that met the error. It must not block or call Close.
	OnFailure func(error)
	// AfterCallbacks runs on the writer goroutine after the callbacks of each group that has any.
	AfterCallbacks func()
	// ObserveSync, if set, gets the time that each group took to become durable. It must not block.
	ObserveSync func(time.Duration)
}

func (o Options) withDefaults() Options {
	o.SegmentBytes = cmp.Or(o.SegmentBytes, defaultSegmentBytes)
	o.RetainBytes = cmp.Or(o.RetainBytes, defaultRetainBytes)
	o.CacheBytes = cmp.Or(o.CacheBytes, defaultCacheBytes)
	if o.FS == nil {
		o.FS = vfs.Default
	}
	if o.Logger == nil {
		o.Logger = slog.New(slog.DiscardHandler)
	}
	if o.FlushState == nil {
		o.FlushState = func() error { return nil }
	}
	if o.OnFailure == nil {
		o.OnFailure = func(error) {}
	}
	if o.AfterCallbacks == nil {
		o.AfterCallbacks = func() {}
	}
	return o
}

func (o Options) validate() error {
	switch {
	case o.SegmentBytes < 0 || o.SegmentBytes > maxSegmentBytes:
		return fmt.Errorf("SegmentBytes=%d must be between 0 and %d", o.SegmentBytes, maxSegmentBytes)
	case o.RetainBytes < 0:
		return fmt.Errorf("RetainBytes=%d must not be negative", o.RetainBytes)
	case o.CacheBytes < 0:
		return fmt.Errorf("CacheBytes=%d must not be negative", o.CacheBytes)
	}
	return nil
}
