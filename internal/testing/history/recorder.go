package history

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"
)

// Options configures a Recorder. The zero value of each field selects its default.
type Options struct {
	// Seed determines each client's random choices.
	Seed uint64
	// Prefix starts every partition key and opaque request ID, and must be new to the cluster. The
	// default is derived from Seed and the current time.
	Prefix string
	// KeyCount is the number of keys in use at one time, six per partition. The default is 144.
	// A partition admits 8 concurrent operations, so KeyCount should exceed the number of clients.
	KeyCount int
	// ThinkTime is the mean pause between a client's operations. The default is 2 ms. A negative
	// value means no pause, which needs a network with latency inside a synctest bubble.
	ThinkTime time.Duration
	// Timeout is the deadline of an operation, except for the deliberately short ones. The default
	// is 1 s.
	Timeout time.Duration
	// ClockSlack is the tolerated error of an expiry time. It covers message delays, not clock
	// faults, which the cluster has to mask. The default is 1 s.
	ClockSlack time.Duration
	// AccurateClocks states that no node's clock is stepped, except as passed to RecordClockFault. Every other
	// operation must then see expired keys as absent, and no others.
	// Otherwise a clock fault may delay an expiry until Settle.
	AccurateClocks bool
	// LargeValueBytes is the maximum size of the occasional large value. The default is 256 KiB.
	LargeValueBytes int
	// SharesShardKeys ends each partition key with a third field, separated by "/", that several partitions have.
	SharesShardKeys bool
	// Sharing, if set, makes this one of several recorders whose histories Merge combines.
	Sharing *Sharing
}

func (o Options) withDefaults(now time.Time) Options {
	o.Prefix = cmp.Or(o.Prefix, fmt.Sprintf("history-%d-%s", o.Seed, strconv.FormatInt(now.UnixNano(), 36)))
	o.KeyCount = cmp.Or(o.KeyCount, 144)
	o.ThinkTime = cmp.Or(o.ThinkTime, 2*time.Millisecond)
	o.Timeout = cmp.Or(o.Timeout, time.Second)
	o.ClockSlack = cmp.Or(o.ClockSlack, time.Second)
	o.LargeValueBytes = cmp.Or(o.LargeValueBytes, 256<<10)
	return o
}

// Recorder issues operations and records them. It is safe for concurrent use.
type Recorder struct {
	options   Options
	startedAt time.Time
	keyspace  *keyspace

	lastTimestamp          atomic.Int64
	lastSequence           atomic.Int64
	operationCount         atomic.Int64
	acknowledgedWriteCount atomic.Int64

	mutex       sync.Mutex
	operations  []*Operation
	notes       []Note
	clockFaults []Period
	isSettled   bool
}

// NewRecorder returns a recorder with an empty history. It starts no goroutine.
func NewRecorder(options Options) *Recorder {
	now := time.Now()
	options = options.withDefaults(now)
	recorder := &Recorder{options: options, startedAt: now, keyspace: newKeyspace(options.Prefix, options.KeyCount, options.SharesShardKeys)}
	if options.Sharing != nil {
		recorder.applySharing(now)
	}
	return recorder
}

// Note adds an event, such as a fault, to the history.
func (r *Recorder) Note(text string) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.notes = append(r.notes, Note{Time: r.takeTimestamp(), Text: text})
}

// RecordClockFault suspends AccurateClocks for the last duration, and for as long as a peer may use a reading of that clock.
func (r *Recorder) RecordClockFault(duration time.Duration) {
	const maxClockReadingAge = 3 * time.Second
	r.mutex.Lock()
	defer r.mutex.Unlock()
	now := r.takeTimestamp()
	r.clockFaults = append(r.clockFaults, Period{Start: now - duration, End: now + maxClockReadingAge})
}

// OperationCount returns the number of recorded operations that Check can examine, which excludes
// reads, lookups and resolves without an answer.
func (r *Recorder) OperationCount() int64 { return r.operationCount.Load() }

// AcknowledgedWriteCount returns the number of write calls that have succeeded.
func (r *Recorder) AcknowledgedWriteCount() int64 { return r.acknowledgedWriteCount.Load() }

// History returns the operations that have ended so far.
func (r *Recorder) History() *History {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return &History{
		Seed:           r.options.Seed,
		ClockSlack:     r.options.ClockSlack,
		AccurateClocks: r.options.AccurateClocks,
		ClockFaults:    slices.Clone(r.clockFaults),
		IsSettled:      r.isSettled,
		Notes:          slices.Clone(r.notes),
		Operations:     slices.Clone(r.operations),
	}
}

// takeTimestamp returns the elapsed time, increased if necessary to exceed every earlier timestamp.
// Equal timestamps would make consecutive operations count as concurrent under a simulated clock.
func (r *Recorder) takeTimestamp() time.Duration {
	elapsed := int64(time.Since(r.startedAt))
	for {
		previous := r.lastTimestamp.Load()
		if next := max(elapsed, previous+1); r.lastTimestamp.CompareAndSwap(previous, next) {
			return time.Duration(next)
		}
	}
}

func (r *Recorder) recordOperation(operation *Operation) {
	if operation.isCheckable() {
		r.operationCount.Add(1)
	}
	if operation.Request.Kind.isWrite() && operation.Result.Code == CodeOK {
		r.acknowledgedWriteCount.Add(1)
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.operations = append(r.operations, operation)
	r.isSettled = false
}
